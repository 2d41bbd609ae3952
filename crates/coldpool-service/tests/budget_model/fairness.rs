//! Guests with working sets share a full host, in simulated time.

use std::time::Duration;

use coldpool_protocol::ServiceMessage;
use coldpool_protocol::footprint::Footprint;
use coldpool_service::core::budget::{Budget, Charge, Resource, Usage};
use coldpool_service::core::{ClientKey, Outbox, Output};

use crate::{DOMAIN, MIB, start_budget};

const TICK: Duration = Duration::from_millis(10);
/// What a guest can fault in per tick.
const FAULT_BYTES: usize = MIB;
/// The ticks that a client needs to compress or spill for a reclaim.
const RECLAIM_TICK_COUNT: usize = 10;
const COMPRESSION_RATIO: usize = 3;
const QUIET_VM_COUNT: usize = 7;

/// It touches its working set uniformly, and loses pages outside it first.
#[derive(Clone, Default)]
struct Vm {
    region_bytes: usize,
    working_set_bytes: usize,
    is_incompressible: bool,
    shares_segments: bool,
    /// Other VMs hold each of its shared segments too.
    has_other_holders: bool,
    /// Stall per tick that does not depend on its allowance.
    background_stall_microseconds: usize,
    /// It finishes no reclaim, as on saturated cores.
    is_slow: bool,
    is_admitted: bool,
    allowance_bytes: usize,
    resident_bytes: usize,
    evicted_bytes: usize,
    spilled_bytes: usize,
    stall_microseconds: usize,
    /// For how long it goes on reporting pressure.
    pressure_tick_count: usize,
    /// The remaining ticks, the bytes, and whether it may compress and spill.
    reclaim: Option<(usize, usize, bool, bool)>,
    /// The pages of its working set that it has had to give up.
    lost_bytes: usize,
}

impl Vm {
    fn new(region_mib: usize, working_set_mib: usize) -> Self {
        Self { region_bytes: region_mib * MIB, working_set_bytes: working_set_mib * MIB, ..Self::default() }
    }

    fn get_usage(&self) -> Usage {
        let segment_bytes = self.evicted_bytes / COMPRESSION_RATIO;
        let footprint = Footprint {
            charged_bytes: self.resident_bytes,
            spilled_bytes: self.spilled_bytes,
            owned_segment_bytes: (!self.shares_segments).then_some(segment_bytes),
            ..Footprint::new(self.region_bytes, true)
        };
        Usage {
            region_bytes: self.region_bytes,
            owned_segment_bytes: footprint.owned_segment_bytes.unwrap_or(0),
            shared_segment_bytes: if self.shares_segments { segment_bytes } else { 0 },
            exclusive_segment_bytes: if self.shares_segments && !self.has_other_holders {
                segment_bytes
            } else {
                0
            },
            spilled_bytes: self.spilled_bytes,
            stall_microseconds: self.stall_microseconds,
            is_under_pressure: self.pressure_tick_count > 0,
            can_spill_records: true,
            ..Usage::default().with_needs(footprint.get_needs_with_record_spilling(usize::MAX / 2))
        }
    }

    /// Frees pages until the use is at most `limit_bytes`, or only the resident floor is left.
    fn free_memory(&mut self, limit_bytes: usize, may_spill: bool) {
        while self.get_usage().used_bytes > limit_bytes {
            let can_compress = !self.is_incompressible && self.resident_bytes > 8 * MIB;
            if may_spill && !can_compress && !self.shares_segments && self.evicted_bytes >= MIB {
                self.evicted_bytes -= MIB;
                self.spilled_bytes += MIB;
                continue;
            }
            if !can_compress && !may_spill || self.resident_bytes < MIB {
                break;
            }
            self.lost_bytes += if self.resident_bytes <= self.working_set_bytes { MIB / 4 } else { 0 };
            self.resident_bytes -= MIB / 4;
            *(if can_compress { &mut self.evicted_bytes } else { &mut self.spilled_bytes }) += MIB / 4;
        }
    }

    fn spill_records(&mut self, segment_bytes: usize) {
        let bytes = self.evicted_bytes.min(segment_bytes * COMPRESSION_RATIO);
        (self.evicted_bytes, self.spilled_bytes) = (self.evicted_bytes - bytes, self.spilled_bytes + bytes);
    }

    /// Its records are idle if its whole working set is resident.
    fn spill_idle_records(&mut self, segment_bytes: usize) {
        if self.resident_bytes >= self.working_set_bytes {
            self.spill_records(segment_bytes);
        }
    }

    fn run_guest(&mut self) {
        let bytes = self.working_set_bytes.saturating_sub(self.resident_bytes).min(FAULT_BYTES);
        let absent_bytes = self.evicted_bytes + self.spilled_bytes;
        let is_refault = bytes > 0 && self.resident_bytes + absent_bytes >= self.working_set_bytes;
        if is_refault {
            let disk_bytes = bytes.min(self.spilled_bytes);
            self.spilled_bytes -= disk_bytes;
            self.evicted_bytes -= bytes - disk_bytes;
        }
        self.stall_microseconds += self.background_stall_microseconds + if is_refault { 5000 } else { 0 };
        self.resident_bytes += bytes;
        let is_short = bytes > 0 && self.get_usage().used_bytes + 4 * MIB > self.allowance_bytes;
        self.pressure_tick_count = if is_short { 100 } else { self.pressure_tick_count.saturating_sub(1) };
        self.free_memory(self.allowance_bytes, true);
        // Records return from the disk when there is room.
        let has_room =
            self.get_usage().used_bytes + 8 * MIB <= self.allowance_bytes && self.reclaim.is_none();
        if has_room && !self.is_incompressible && !self.shares_segments {
            let bytes = self.spilled_bytes.min(MIB);
            (self.evicted_bytes, self.spilled_bytes) =
                (self.evicted_bytes + bytes, self.spilled_bytes - bytes);
        }
    }

    /// Returns the bytes that it gives up, once its reclaim has ended.
    fn advance_reclaim(&mut self) -> Option<usize> {
        let (tick_count, _, may_compress, may_spill) = self.reclaim.as_mut().filter(|_| !self.is_slow)?;
        // Like the real client, it keeps what it compresses under pressure for its own faults.
        *tick_count -= usize::from(self.pressure_tick_count == 0 || *may_spill || !*may_compress);
        let (_, bytes, may_compress, may_spill) = self.reclaim.take_if(|reclaim| reclaim.0 == 0)?;
        let target_bytes = self.allowance_bytes.saturating_sub(bytes);
        if may_compress {
            self.free_memory(target_bytes, may_spill);
        }
        let Usage { minimum_bytes, used_bytes, .. } = self.get_usage();
        let returned_bytes =
            self.allowance_bytes.saturating_sub(target_bytes.max(minimum_bytes).max(used_bytes));
        self.allowance_bytes -= returned_bytes;
        Some(returned_bytes)
    }
}

struct Host {
    budget: Budget,
    vms: Vec<Vm>,
    shared_segments: Charge,
    now: Duration,
}

impl Host {
    fn start(budget_mib: usize, quota_mib: Option<usize>) -> Self {
        let mut budget = start_budget(budget_mib * MIB, [(0, 0); 2], 0);
        (0..2).for_each(|key| budget.close_account(ClientKey(key)));
        budget.set_quota(DOMAIN, quota_mib.map(|mib| mib * MIB), [].into_iter());
        let shared_segments = budget.charge(DOMAIN, Resource::Segments, 0);
        Self { budget, vms: Vec::new(), shared_segments, now: Duration::ZERO }
    }

    /// Each quiet VM has its working set of 200 MiB in RAM, within a share of 450 MiB or more.
    fn start_with_quiet_vms(budget_mib: usize, quota_mib: Option<usize>) -> Self {
        let mut host = Self::start(budget_mib, quota_mib);
        (0..QUIET_VM_COUNT).for_each(|_| host.start_vm(Vm { evicted_bytes: 312 * MIB, ..Vm::new(512, 200) }));
        host.run_for(60);
        host.vms.iter_mut().for_each(|vm| vm.lost_bytes = 0);
        host
    }

    fn start_vm(&mut self, vm: Vm) {
        let (key, mut outbox) = (ClientKey(self.vms.len() as u64), Outbox::default());
        self.budget.open_account(key, DOMAIN, 0, 0);
        self.budget.raise_claim_limit(key, 1 << 40);
        self.budget.begin_session(key, 0, !vm.shares_segments);
        let Usage { minimum_bytes, used_bytes, demand_bytes, is_under_pressure, .. } = vm.get_usage();
        let needs =
            coldpool_protocol::MemoryNeeds { minimum_bytes, used_bytes, demand_bytes, is_under_pressure };
        self.vms.push(vm);
        self.budget.request_admission(key, needs, &[], self.now, &mut outbox);
        self.rebalance(outbox);
    }

    fn rebalance(&mut self, mut outbox: Outbox) {
        assert!(!self.budget.rebalance(self.now, 1000, &mut outbox), "the rebalancing does not end");
        for output in outbox.outputs {
            let Output::Message(ClientKey(key), message, _) = output else { continue };
            let vm = &mut self.vms[usize::try_from(key).unwrap()];
            match message {
                ServiceMessage::Grant { bytes } => vm.allowance_bytes += bytes,
                ServiceMessage::Admitted => vm.is_admitted = true,
                ServiceMessage::Reclaim { bytes, may_spill: false } => {
                    vm.reclaim = Some((1, bytes, false, false))
                }
                ServiceMessage::Reclaim { bytes, .. } => {
                    vm.reclaim = Some((RECLAIM_TICK_COUNT, bytes, true, true))
                }
                ServiceMessage::ReclaimByCompression { bytes } => {
                    vm.reclaim = Some((RECLAIM_TICK_COUNT, bytes, true, false))
                }
                ServiceMessage::ReclaimIdleRecords { bytes } => {
                    vm.spill_idle_records(bytes);
                    vm.reclaim = Some((RECLAIM_TICK_COUNT, bytes, false, false))
                }
                ServiceMessage::ReclaimSharedRecords { bytes } => {
                    vm.spill_records(bytes);
                    vm.reclaim = Some((RECLAIM_TICK_COUNT, 0, false, false))
                }
                message => panic!("the test does not handle {message:?}"),
            }
        }
    }

    fn run_tick(&mut self) {
        self.now += TICK;
        let mut outbox = Outbox::default();
        for (key, vm) in (0..).map(ClientKey).zip(&mut self.vms).filter(|(_, vm)| vm.is_admitted) {
            vm.run_guest();
            let answer = vm.advance_reclaim();
            let (usage, bytes) = (vm.get_usage(), answer.unwrap_or(0));
            self.budget.apply_report(key, usage, bytes, answer.is_some(), self.now, &mut outbox).unwrap();
        }
        let segment_bytes = self.vms.iter().map(|vm| vm.get_usage().shared_segment_bytes).sum();
        self.budget.resize(&mut self.shared_segments, segment_bytes);
        self.rebalance(outbox);
    }

    fn run_for(&mut self, second_count: u32) {
        let end_time = self.now + Duration::from_secs(second_count.into());
        while self.now < end_time {
            self.run_tick();
        }
    }

    fn list_lost_mebibytes(&self) -> Vec<usize> {
        self.vms.iter().map(|vm| vm.lost_bytes.div_ceil(MIB)).collect()
    }

    /// Fails unless the quiet VMs have lost nothing, and the others have most of the remaining `limit_mib`.
    fn assert_quiet_vms_are_unaffected(&self, limit_mib: usize) {
        assert_eq!(self.list_lost_mebibytes()[..QUIET_VM_COUNT], [0; QUIET_VM_COUNT]);
        let used_bytes: usize = self.vms.iter().map(|vm| vm.get_usage().used_bytes).sum();
        let used_mib = (used_bytes + self.shared_segments.get_amount()) / MIB;
        assert!((limit_mib * 97 / 100..=limit_mib).contains(&used_mib), "{used_mib} MiB are in use");
    }
}

fn create_thrashing_vm() -> Vm {
    Vm::new(4096, 4096)
}

fn create_incompressible_vm() -> Vm {
    Vm { is_incompressible: true, ..create_thrashing_vm() }
}

#[test]
fn vms_within_their_shares_keep_their_working_sets_beside_a_thrashing_one() {
    for (budget_mib, quota_mib) in [(4096, None), (16384, Some(4096))] {
        let mut host = Host::start_with_quiet_vms(budget_mib, quota_mib);
        host.start_vm(create_thrashing_vm());
        host.run_for(120);
        host.assert_quiet_vms_are_unaffected(4096);
    }
}

#[test]
fn vms_within_their_shares_keep_their_working_sets_beside_an_incompressible_one() {
    let mut host = Host::start_with_quiet_vms(4096, None);
    host.start_vm(create_incompressible_vm());
    host.run_for(120);
    host.assert_quiet_vms_are_unaffected(4096);
}

/// Its segments alone come to exceed the memory that the others leave.
#[test]
fn vms_within_their_shares_keep_their_working_sets_beside_a_growing_one() {
    for shares_segments in [false, true] {
        let mut host = Host::start_with_quiet_vms(4096, None);
        host.start_vm(Vm { shares_segments, ..Vm::new(if shares_segments { 4608 } else { 8192 }, 0) });
        while host.vms[QUIET_VM_COUNT].working_set_bytes < host.vms[QUIET_VM_COUNT].region_bytes {
            host.vms[QUIET_VM_COUNT].working_set_bytes += 64 * MIB;
            host.run_for(1);
        }
        host.run_for(30);
        host.assert_quiet_vms_are_unaffected(4096);
    }
}

#[test]
fn vms_boot_on_a_full_host_at_the_expense_of_the_one_beyond_its_share() {
    for neighbor in [create_thrashing_vm(), create_incompressible_vm(), Vm::new(4096, 2100)] {
        let mut host = Host::start_with_quiet_vms(4096, None);
        host.start_vm(neighbor);
        host.run_for(60);
        (0..2).for_each(|_| host.start_vm(Vm::new(1024, 150)));
        host.run_for(10);
        for vm in &host.vms[QUIET_VM_COUNT + 1..] {
            assert_eq!(vm.resident_bytes, vm.working_set_bytes);
        }
        host.assert_quiet_vms_are_unaffected(4096);
    }
}

/// All working sets fit, but not beside the records of the quiet VMs.
#[test]
fn idle_records_make_room_for_a_working_set_beyond_its_share_and_only_as_far_as_needed() {
    let mut host = Host::start_with_quiet_vms(4096, None);
    host.start_vm(Vm::new(4096, 1200));
    host.run_for(30);
    assert!(host.vms.iter().all(|vm| vm.spilled_bytes == 0));
    host.vms[QUIET_VM_COUNT].working_set_bytes = 2100 * MIB;
    host.run_for(60);
    host.vms[QUIET_VM_COUNT].lost_bytes = 0;
    host.run_for(60);
    assert_eq!(host.list_lost_mebibytes(), [0; QUIET_VM_COUNT + 1]);
    assert_eq!(host.vms[QUIET_VM_COUNT].resident_bytes, 2100 * MIB);
    assert!(host.vms.iter().map(|vm| vm.evicted_bytes).sum::<usize>() > 256 * MIB);
}

#[test]
fn vm_that_begins_to_thrash_during_a_reclaim_does_not_pass_for_stalled() {
    let mut host = Host::start_with_quiet_vms(4096, None);
    host.start_vm(Vm::new(4096, 2100));
    host.run_for(60);
    host.vms[0].working_set_bytes = 400 * MIB;
    while !matches!(host.vms[QUIET_VM_COUNT].reclaim, Some((_, _, true, false))) {
        assert!(host.now < Duration::from_secs(200), "the VM was not asked to compress");
        host.run_tick();
    }
    (host.vms[QUIET_VM_COUNT].working_set_bytes, host.vms[QUIET_VM_COUNT].pressure_tick_count) =
        (4096 * MIB, 100);
    host.run_for(5);
    host.start_vm(Vm::new(1024, 150));
    host.run_for(10);
    assert_eq!(host.list_lost_mebibytes()[1..QUIET_VM_COUNT], [0; QUIET_VM_COUNT - 1]);
}

#[test]
fn vms_within_their_shares_pay_for_a_slow_thrashing_one_only_after_a_timeout() {
    for (slow_second_count, should_pay) in [(7, false), (12, true)] {
        let mut host = Host::start_with_quiet_vms(4096, None);
        host.start_vm(create_thrashing_vm());
        host.run_for(60);
        host.vms[QUIET_VM_COUNT].is_slow = true;
        host.start_vm(Vm::new(1024, 150));
        host.run_for(slow_second_count);
        host.vms[QUIET_VM_COUNT].is_slow = false;
        host.run_for(10);
        assert_eq!(host.list_lost_mebibytes()[..QUIET_VM_COUNT].iter().any(|mib| *mib > 0), should_pay);
        assert_eq!(host.vms[QUIET_VM_COUNT + 1].resident_bytes, 150 * MIB);
    }
}

#[test]
fn known_issue_segments_of_several_holders_take_from_vms_within_their_shares() {
    let mut host = Host::start_with_quiet_vms(4096, None);
    host.start_vm(Vm { shares_segments: true, has_other_holders: true, ..Vm::new(8192, 8192) });
    host.run_for(150);
    assert!(host.list_lost_mebibytes()[..QUIET_VM_COUNT].iter().any(|mib| *mib > 0), "the issue is fixed");
}

#[test]
fn vm_that_boots_beside_the_segments_of_a_large_one_takes_nothing_from_vms_within_their_shares() {
    for shares_segments in [false, true] {
        let mut host = Host::start_with_quiet_vms(4096, None);
        host.start_vm(Vm { shares_segments, ..Vm::new(8192, 8192) });
        host.run_for(150);
        assert_eq!(host.list_lost_mebibytes()[..QUIET_VM_COUNT], [0; QUIET_VM_COUNT]);
        host.start_vm(Vm::new(1024, 150));
        host.run_for(10);
        assert_eq!(host.vms[QUIET_VM_COUNT + 1].resident_bytes, 150 * MIB);
        host.assert_quiet_vms_are_unaffected(4096);
    }
}

#[test]
fn vm_that_wakes_within_its_share_gets_memory_before_it_must_evict_its_own_pages() {
    for neighbor in [create_thrashing_vm(), create_incompressible_vm()] {
        let mut host = Host::start_with_quiet_vms(4096, None);
        host.start_vm(neighbor);
        host.run_for(60);
        host.vms[0].working_set_bytes = 400 * MIB;
        host.run_for(3);
        assert_eq!(host.vms[0].resident_bytes, 400 * MIB);
        // It has no headroom, and its first faults precede the first grant.
        assert!(host.vms[0].lost_bytes <= 4 * FAULT_BYTES, "{:?}", host.list_lost_mebibytes());
        assert_eq!(host.list_lost_mebibytes()[1..QUIET_VM_COUNT], [0; QUIET_VM_COUNT - 1]);
    }
}

#[test]
fn vm_beyond_its_share_with_the_least_stall_per_byte_gives_first() {
    let mut host = Host::start(3072, None);
    host.start_vm(Vm { background_stall_microseconds: 50, ..Vm::new(2048, 1500) });
    host.start_vm(Vm::new(2048, 1300));
    host.run_for(400);
    host.vms[1].working_set_bytes = 100 * MIB;
    host.start_vm(Vm::new(2048, 300));
    host.run_for(20);
    assert_eq!(host.list_lost_mebibytes()[..2], [0, 0]);
    assert_eq!(host.vms[2].resident_bytes, 300 * MIB);
}

/// Without a memory of its stall, it would be made to compress whenever it has got its working set back.
#[test]
fn vm_beyond_its_share_seldom_loses_its_working_set_to_a_larger_one() {
    let mut host = Host::start_with_quiet_vms(4608, None);
    host.start_vm(Vm::new(1024, 700));
    host.run_for(20);
    host.start_vm(create_thrashing_vm());
    host.run_for(30);
    let initial_microseconds = host.vms[QUIET_VM_COUNT].stall_microseconds;
    host.run_for(200);
    let stall_percent = (host.vms[QUIET_VM_COUNT].stall_microseconds - initial_microseconds) as f64 / 2e6;
    assert!(stall_percent < 4.0, "{stall_percent}%");
}

#[test]
fn thrashing_vms_beyond_their_shares_converge_on_equal_memory() {
    let mut host = Host::start_with_quiet_vms(6144, None);
    for _ in 0..2 {
        host.start_vm(Vm::new(3072, 3072));
        host.run_for(90);
    }
    let [first, second] = [0, 1].map(|index| host.vms[QUIET_VM_COUNT + index].resident_bytes / MIB);
    assert!(first.abs_diff(second) < first.max(second) / 5, "{first} and {second} MiB");
    host.assert_quiet_vms_are_unaffected(6144);
}
