//! Explores every interleaving of the two halves of the budget: the service's `Budget` and the client's
//! `AllowanceController`, both as they ship. Only the sockets, the ledger, the disk and the guest are modelled.
//!
//! A paused process is one that takes no step while the service's timeouts expire. A connection that ends loses
//! whatever its peer has not read. The first VM is isolated and owns its segments. The second shares them.
//! `tools/check-planted-bugs` shows that bugs in either half fail this test.

mod fairness;
mod progress;
mod restored_clients;
mod scarce_disk;

use std::collections::VecDeque;
use std::time::Duration;

use coldpool_client::allowance::{AllowanceController, ReclaimKind, SpillStatus};
use coldpool_protocol::ServiceMessage;
use coldpool_protocol::footprint::Footprint;
use coldpool_segment::{DomainId, PAGE_SIZE};
use coldpool_service::core::budget::{Budget, Limits, Resource, Usage};
use coldpool_service::core::{ClientKey, Outbox, Output};
use stateright::{Checker, HasDiscoveries, Model, Property};

const MIB: usize = 1 << 20;
const REGION_BYTES: usize = 16 * MIB;
/// Holds one VM whole, but not two.
const BUDGET_BYTES: usize = 35 * MIB;
/// Less than the minimums of both VMs.
const LOWERED_BUDGET_BYTES: usize = 16 * MIB;
const RESERVE_BYTES: usize = SEGMENT_BYTES;
const SEGMENT_RESERVATION_BYTES: usize = 2 * MIB;
const SEGMENT_BYTES: usize = MIB;
const DOMAIN: DomainId = DomainId(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Request {
    Hello { allowance_bytes: usize },
    Report { usage: Usage, returned_bytes: usize, answers_reclaim: bool },
    Admit(Usage),
    Publish,
    Unpooled(usize),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Answer {
    Grant(usize),
    Reclaim(usize, ReclaimKind),
    Admission(bool),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Vm {
    allowance: AllowanceController,
    footprint: Footprint,
    is_connected: bool,
    requests: VecDeque<Request>,
    answers: VecDeque<Answer>,
    /// Its allowance and its unpooled memory in the ledger.
    recorded_bytes: usize,
    recorded_unpooled_bytes: usize,
    /// Resident memory outside the pool, which its next admission offers.
    unpooled_bytes: usize,
}

/// How many more times each thing may happen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Bounds {
    crash_count: u8,
    disconnection_count: u8,
    timeout_count: u8,
    admission_count: u8,
    touch_count: u8,
    publication_count: u8,
    output_reservation_count: u8,
    full_disk_count: u8,
    growth_count: u8,
    unpooled_count: u8,
    budget_change_count: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Host {
    budget: Budget,
    vms: [Vm; 2],
    segment_bytes: usize,
    budget_bytes: usize,
    /// The reachable memory after the last event that the service could not refuse.
    inherited_bytes: usize,
    has_refused_join: bool,
    bounds: Bounds,
    has_protocol_violation: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    /// The service dies and is restarted. What it has sent can still be read.
    Crash,
    Timeout,
    HandleRequest(usize),
    HandleAnswer(usize),
    Disconnect(usize),
    Connect(usize),
    Admit(usize),
    /// The guest touches all of its memory.
    Touch(usize),
    Publish(usize),
    /// Compaction grants the first VM the allowance for a new segment, and the round ends before it is returned.
    ReserveOutput,
    /// Like `ReserveOutput`, but the new segment replaces none, as when a base is retired.
    GrowSegments,
    /// Lowers the budget, or restores it.
    ChangeBudget,
    /// The VM reports a region's worth of resident memory outside the pool.
    AddUnpooledMemory(usize),
    FillDisk(usize),
}

struct BudgetModel {
    bounds: Bounds,
}

fn build_limits(budget_bytes: usize) -> Limits {
    Limits {
        budget_bytes,
        reserve_bytes: RESERVE_BYTES,
        can_spill: true,
        max_guest_bytes: usize::MAX,
        ..Limits::default()
    }
}

/// Each of `records` has an allowance and the unpooled memory.
fn start_budget(budget_bytes: usize, records: [(usize, usize); 2], segment_bytes: usize) -> Budget {
    let mut budget = Budget::default();
    budget.set_limits(build_limits(budget_bytes));
    budget.set_quota(DOMAIN, None, [].into_iter());
    budget.set_spill_space(Some(isize::MAX));
    let _segments = budget.charge(DOMAIN, Resource::Segments, segment_bytes);
    for (key, (allowance_bytes, unpooled_bytes)) in (0..).zip(records) {
        budget.open_account(ClientKey(key), DOMAIN, allowance_bytes, unpooled_bytes);
    }
    budget
}

impl Vm {
    fn get_usage(&self) -> Usage {
        let needs = self.allowance.get_needs(&self.footprint);
        let Footprint { region_bytes, spilled_bytes, .. } = self.footprint;
        Usage {
            region_bytes,
            spilled_bytes,
            owned_segment_bytes: self.footprint.owned_segment_bytes.unwrap_or(0),
            is_under_pressure: spilled_bytes > 0,
            can_spill_records: true,
            ..Usage::default().with_needs(needs)
        }
    }

    fn send_report(&mut self) {
        let (returned_bytes, answers_reclaim) = self.allowance.take_report();
        self.requests.push_back(Request::Report { usage: self.get_usage(), returned_bytes, answers_reclaim });
    }

    fn resize_spill_file(&mut self) {
        self.allowance.set_reserved_spill_bytes(self.allowance.get_spill_target(&self.footprint));
    }

    fn spill_pages(&mut self, bytes: usize) {
        let bytes = bytes.min(self.footprint.charged_bytes);
        self.footprint.charged_bytes -= bytes;
        self.footprint.spilled_bytes += bytes;
        self.footprint.spill_slot_count = self.footprint.spilled_bytes.div_ceil(PAGE_SIZE);
    }

    /// Moves the records of a segment to the disk, where each takes a whole slot at worst. Returns false without one.
    fn spill_segment(&mut self) -> bool {
        let footprint = &mut self.footprint;
        let Some(owned_bytes @ 1..) = footprint.owned_segment_bytes else { return false };
        let absent_bytes =
            footprint.region_bytes.saturating_sub(footprint.charged_bytes + footprint.spilled_bytes);
        footprint.owned_segment_bytes = Some(owned_bytes.saturating_sub(SEGMENT_BYTES));
        footprint.spilled_bytes += absent_bytes.min(2 * SEGMENT_BYTES);
        footprint.spill_slot_count = footprint.spilled_bytes.div_ceil(PAGE_SIZE);
        true
    }

    fn handle_answer(&mut self, answer: Answer) {
        match answer {
            Answer::Grant(bytes) => {
                self.allowance.add_grant(bytes);
                return self.resize_spill_file();
            }
            Answer::Reclaim(bytes, kind) => {
                self.allowance.begin_reclaim(bytes, kind);
                self.resize_spill_file();
                while self.allowance.must_spill_segments(&self.footprint) && self.spill_segment() {}
                if kind == ReclaimKind::InUse {
                    self.spill_pages(self.allowance.get_reclaim_shortfall(&self.footprint));
                }
                self.allowance.advance_reclaim(&self.footprint, 0);
                self.allowance.finish_reclaim();
            }
            Answer::Admission(is_admitted) => {
                self.allowance.mark_admitted();
                self.resize_spill_file();
                if is_admitted
                    && self.allowance.has_pending_region()
                    && self.allowance.is_covered(&self.footprint)
                {
                    self.footprint.region_bytes = REGION_BYTES;
                    self.footprint.charged_bytes = std::mem::take(&mut self.unpooled_bytes);
                    self.spill_pages(
                        self.footprint.get_used_bytes().saturating_sub(self.allowance.get_bytes()),
                    );
                }
                self.allowance.end_admission();
            }
        }
        self.send_report();
    }
}

impl BudgetModel {
    fn handle_request(&self, host: &mut Host, index: usize) {
        let (key, now, mut outbox, budget) =
            (ClientKey(index as u64), Duration::ZERO, Outbox::default(), &mut host.budget);
        match host.vms[index].requests.pop_front() {
            None => {}
            Some(Request::Hello { allowance_bytes }) => {
                budget.raise_claim_limit(key, 1 << 40);
                budget.begin_session(key, allowance_bytes, index == 0);
                outbox.changed_records.insert(key);
            }
            Some(Request::Report { usage, returned_bytes, answers_reclaim }) => {
                let result =
                    budget.apply_report(key, usage, returned_bytes, answers_reclaim, now, &mut outbox);
                host.has_protocol_violation |= result.is_err();
            }
            Some(Request::Admit(Usage {
                minimum_bytes,
                used_bytes,
                demand_bytes,
                is_under_pressure,
                ..
            })) => {
                let needs = coldpool_protocol::MemoryNeeds {
                    minimum_bytes,
                    used_bytes,
                    demand_bytes,
                    is_under_pressure,
                };
                let is_join = budget.get_unpooled_bytes(key) > 0;
                budget.request_admission(key, needs, &[], now, &mut outbox);
                host.has_refused_join |= is_join && !budget.is_admission_pending(key);
            }
            Some(Request::Unpooled(bytes)) => {
                budget.report_unpooled_memory(key, bytes, now, &mut outbox);
                budget.charge_unpooled_memory(key, host.vms[index].unpooled_bytes, &mut outbox);
                if bytes > 0 {
                    host.inherited_bytes = host.get_reachable_bytes();
                }
            }
            Some(Request::Publish) => {
                host.has_protocol_violation |=
                    budget.begin_segment_reservation(key, SEGMENT_RESERVATION_BYTES).is_err();
                let _segment = budget.charge(DOMAIN, Resource::Segments, SEGMENT_BYTES);
                budget.end_segment_reservation(
                    key,
                    SEGMENT_RESERVATION_BYTES,
                    SEGMENT_RESERVATION_BYTES - SEGMENT_BYTES,
                    &mut outbox,
                );
                host.segment_bytes += SEGMENT_BYTES;
            }
        }
        self.rebalance(host, outbox);
    }

    fn rebalance(&self, host: &mut Host, mut outbox: Outbox) {
        assert!(!host.budget.rebalance(Duration::ZERO, 100, &mut outbox), "the rebalancing does not end");
        for key in outbox.changed_records {
            let vm = &mut host.vms[usize::try_from(key.0).unwrap()];
            (vm.recorded_bytes, vm.recorded_unpooled_bytes) =
                (host.budget.get_allowance_bytes(key), host.budget.get_unpooled_bytes(key));
        }
        for output in outbox.outputs {
            let Output::Message(key, message, _) = output else { continue };
            host.vms[usize::try_from(key.0).unwrap()].answers.push_back(match message {
                ServiceMessage::Grant { bytes } => Answer::Grant(bytes),
                ServiceMessage::Reclaim { bytes, may_spill: false } => {
                    Answer::Reclaim(bytes, ReclaimKind::Unused)
                }
                ServiceMessage::Reclaim { bytes, may_spill: true } => {
                    Answer::Reclaim(bytes, ReclaimKind::InUse)
                }
                ServiceMessage::ReclaimByCompression { bytes } => {
                    Answer::Reclaim(bytes, ReclaimKind::ByCompression)
                }
                ServiceMessage::Admitted => Answer::Admission(true),
                ServiceMessage::AdmissionRefused(_) => Answer::Admission(false),
                message => panic!("the model does not handle {message:?}"),
            });
        }
    }

    fn deliver_messages(&self, host: &mut Host) {
        let steps = [0, 1].map(|index| [Step::HandleRequest(index), Step::HandleAnswer(index)]).concat();
        let is_endless = (0..200).all(|_| steps.iter().any(|step| self.apply_step(host, *step).is_some()));
        assert!(!is_endless, "the messages do not end: {host:?}");
    }

    fn apply_step(&self, host: &mut Host, step: Step) -> Option<()> {
        let consume = |count: &mut u8| count.checked_sub(1).map(|rest| *count = rest);
        let Host { vms, bounds, budget, .. } = host;
        let owned_bytes = vms[0].footprint.owned_segment_bytes.unwrap_or(0);
        match step {
            Step::Crash => {
                consume(&mut bounds.crash_count)?;
                *budget = start_budget(
                    host.budget_bytes,
                    vms.each_ref().map(|vm| (vm.recorded_bytes, vm.recorded_unpooled_bytes)),
                    host.segment_bytes,
                );
                vms.iter_mut().for_each(|vm| vm.is_connected = false);
            }
            Step::Timeout => {
                budget.get_deadline().and_then(|_| consume(&mut bounds.timeout_count))?;
                let mut outbox = Outbox::default();
                budget.rebalance(Duration::from_secs(3600), 0, &mut outbox);
                self.rebalance(host, outbox);
            }
            Step::HandleRequest(index) if vms[index].is_connected && !vms[index].requests.is_empty() => {
                self.handle_request(host, index)
            }
            Step::HandleAnswer(index) => {
                let answer = vms[index].answers.pop_front()?;
                vms[index].handle_answer(answer);
            }
            Step::Disconnect(index) if vms[index].is_connected => {
                consume(&mut bounds.disconnection_count)?;
                vms[index].is_connected = false;
                budget.end_session(ClientKey(index as u64));
                self.rebalance(host, Outbox::default());
            }
            Step::Connect(index) if !vms[index].is_connected => {
                let vm = &mut vms[index];

                vm.answers.clear();
                vm.allowance.reset_connection();
                vm.allowance.end_admission();
                vm.requests.push_back(Request::Hello { allowance_bytes: vm.allowance.get_bytes() });
                vm.is_connected = true;
                vm.send_report();
                vm.requests.extend((vm.unpooled_bytes > 0).then_some(Request::Unpooled(vm.unpooled_bytes)));
            }
            Step::Admit(index)
                if vms[index].footprint.region_bytes == 0 && !vms[index].allowance.has_pending_region() =>
            {
                consume(&mut bounds.admission_count)?;
                let vm = &mut vms[index];
                vm.allowance.begin_admission(REGION_BYTES, vm.unpooled_bytes);
                vm.requests.extend((vm.unpooled_bytes > 0).then_some(Request::Unpooled(0)));
                vm.requests.push_back(Request::Admit(vm.get_usage()));
            }
            Step::Touch(index)
                if vms[index].footprint.region_bytes > 0 && vms[index].footprint.charged_bytes == 0 =>
            {
                consume(&mut bounds.touch_count)?;
                let vm = &mut vms[index];
                (vm.footprint.charged_bytes, vm.footprint.spilled_bytes) = (REGION_BYTES, 0);
                vm.spill_pages(vm.footprint.get_used_bytes().saturating_sub(vm.allowance.get_bytes()));
                vm.send_report();
            }
            Step::ReserveOutput => {
                consume(&mut bounds.output_reservation_count)?;
                let mut outbox = Outbox::default();
                let reservation = budget
                    .begin_output_reservation(ClientKey(0), SEGMENT_BYTES, owned_bytes, &mut outbox)
                    .filter(|reservation| reservation.get_amount() > 0)?;
                budget.end_output_reservation(reservation);
                self.rebalance(host, outbox);
            }
            Step::GrowSegments if vms[0].answers.is_empty() && vms[0].requests.is_empty() => {
                consume(&mut bounds.growth_count)?;
                let (mut growth, mut outbox) =
                    (budget.reserve_growth(DOMAIN, Some(ClientKey(0)), SEGMENT_BYTES), Outbox::default());
                let bytes = growth.get_limit_bytes();
                let reservation = budget.begin_output_reservation(
                    ClientKey(0),
                    bytes,
                    owned_bytes + bytes - growth.get_paid_bytes(),
                    &mut outbox,
                )?;
                budget.limit_growth(&mut growth, 0);
                budget.end_output_reservation(reservation);
                let is_accepted =
                    vms[0].footprint.get_used_bytes() + bytes <= budget.get_allowance_bytes(ClientKey(0));
                vms[0]
                    .footprint
                    .owned_segment_bytes
                    .iter_mut()
                    .for_each(|total| *total += bytes * usize::from(is_accepted));
                vms[0].send_report();
                self.rebalance(host, outbox);
            }
            Step::ChangeBudget => {
                consume(&mut bounds.budget_change_count)?;
                host.budget_bytes = BUDGET_BYTES + LOWERED_BUDGET_BYTES - host.budget_bytes;
                budget.set_limits(build_limits(host.budget_bytes));
                host.inherited_bytes = host.get_reachable_bytes();
                self.rebalance(host, Outbox::default());
            }
            Step::AddUnpooledMemory(index)
                if vms[index].requests.is_empty()
                    && vms[index].unpooled_bytes == 0
                    && vms[index].is_connected
                    && !vms.iter().any(|vm| vm.allowance.has_pending_region()) =>
            {
                consume(&mut bounds.unpooled_count)?;
                vms[index].unpooled_bytes = REGION_BYTES;
                vms[index].requests.push_back(Request::Unpooled(REGION_BYTES));
                self.handle_request(host, index);
            }
            Step::Publish(0) => {
                consume(&mut bounds.publication_count)?;
                budget.check_segment_headroom(ClientKey(0), owned_bytes == 0).ok()?;
                let vm = &mut vms[0];
                vm.footprint.charged_bytes = vm.footprint.charged_bytes.checked_sub(2 * SEGMENT_BYTES)?;
                vm.allowance.can_own_segment(&vm.footprint, SEGMENT_BYTES, 0).then_some(())?;
                vm.footprint.owned_segment_bytes =
                    vm.footprint.owned_segment_bytes.map(|bytes| bytes + SEGMENT_BYTES);
                vm.send_report();
            }
            Step::Publish(index) if vms[index].footprint.region_bytes > 0 => {
                consume(&mut bounds.publication_count)?;
                let vm = &mut vms[index];
                vm.allowance.expect_segment(SEGMENT_RESERVATION_BYTES);
                vm.resize_spill_file();
                vm.allowance.reserve_segment(&vm.footprint, SEGMENT_RESERVATION_BYTES).then_some(())?;
                vm.allowance.expect_segment(0);
                vm.requests.push_back(Request::Publish);
            }
            Step::FillDisk(index) => {
                consume(&mut bounds.full_disk_count)?;
                vms[index].allowance.set_spill_status(SpillStatus::Full);
            }
            _ => return None,
        }
        // What a client sends on a connection that has ended makes no difference.
        host.vms.iter_mut().filter(|vm| !vm.is_connected).for_each(|vm| vm.requests.clear());
        Some(())
    }
}

impl Host {
    fn get_grant_bytes(vm: &Vm) -> usize {
        vm.answers.iter().map(|answer| if let Answer::Grant(bytes) = answer { *bytes } else { 0 }).sum()
    }

    /// What the clients could use if each read its grants and woke up with the service dead.
    fn get_reachable_bytes(&self) -> usize {
        let get_vm_bytes = |vm: &Vm| match vm.allowance.get_bytes() + Self::get_grant_bytes(vm) {
            // During an admission, the allowance is for the memory that joins.
            bytes if vm.allowance.has_pending_region() => bytes.max(vm.unpooled_bytes),
            bytes if vm.requests.contains(&Request::Publish) => bytes + SEGMENT_RESERVATION_BYTES,
            bytes => bytes + vm.unpooled_bytes,
        };
        let vm_bytes: usize = self.vms.iter().map(get_vm_bytes).sum();
        vm_bytes + self.segment_bytes + self.budget.get_service_bytes()
    }
}

impl Model for BudgetModel {
    type State = Host;
    type Action = Step;

    /// The first VM is admitted, and the second has connected.
    fn init_states(&self) -> Vec<Host> {
        let mut vm = Vm::default();
        vm.allowance.set_spill_status(SpillStatus::Usable);
        let bounds = Bounds { admission_count: self.bounds.admission_count + 1, ..self.bounds };
        let mut host = Host {
            budget: start_budget(BUDGET_BYTES, [(0, 0); 2], 0),
            budget_bytes: BUDGET_BYTES,
            inherited_bytes: 0,
            has_refused_join: false,
            vms: [Vm { footprint: Footprint::new(0, true), ..vm.clone() }, vm],
            segment_bytes: 0,
            bounds,
            has_protocol_violation: false,
        };
        [Step::Connect(0), Step::Connect(1), Step::Admit(0)]
            .into_iter()
            .for_each(|step| self.apply_step(&mut host, step).unwrap());
        self.deliver_messages(&mut host);
        assert_eq!(host.vms[0].footprint.region_bytes, REGION_BYTES);
        vec![host]
    }

    fn actions(&self, _: &Host, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([Crash, Timeout, ReserveOutput, GrowSegments, ChangeBudget]);
        for create_step in [
            HandleRequest,
            HandleAnswer,
            Disconnect,
            Connect,
            Admit,
            Touch,
            Publish,
            FillDisk,
            AddUnpooledMemory,
        ] {
            steps.extend([0, 1].map(create_step));
        }
    }

    fn next_state(&self, host: &Host, step: Step) -> Option<Host> {
        let mut host = host.clone();
        self.apply_step(&mut host, step).map(|()| host)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("the budget holds", |_, host: &Host| {
                host.get_reachable_bytes() <= host.budget_bytes.max(host.inherited_bytes + RESERVE_BYTES)
            }),
            Property::always("every deficit is reclaimed", Self::are_deficits_reclaimed),
            Property::always("every accepted admission is funded", Self::are_admissions_answered),
            Property::always("charged memory can always join", |_, host: &Host| !host.has_refused_join),
            Property::always("every VM is covered and within its allowance", |_, host: &Host| {
                host.vms.iter().filter(|vm| vm.footprint.region_bytes > 0).all(|vm| {
                    vm.allowance.is_covered(&vm.footprint)
                        && vm.footprint.spilled_bytes <= vm.allowance.get_usable_spill_bytes()
                        && vm.footprint.get_used_bytes() <= vm.allowance.get_bytes() + MIB
                })
            }),
            Property::always("the ledger covers every allowance", |_, host: &Host| {
                host.vms
                    .iter()
                    .all(|vm| vm.allowance.get_bytes() + Host::get_grant_bytes(vm) <= vm.recorded_bytes)
            }),
            Property::always("no client violates the protocol", |_, host: &Host| {
                !host.has_protocol_violation
            }),
            Property::sometimes("both VMs run after every permitted event", |_, host: &Host| {
                host.bounds == Bounds::default() && host.vms.iter().all(|vm| vm.footprint.region_bytes > 0)
            }),
        ]
    }
}

/// The second VM asks for admission, and one guest touches all of its memory.
const WORKLOAD: Bounds = Bounds {
    crash_count: 0,
    disconnection_count: 0,
    timeout_count: 0,
    admission_count: 1,
    touch_count: 1,
    publication_count: 0,
    output_reservation_count: 0,
    full_disk_count: 0,
    growth_count: 0,
    unpooled_count: 0,
    budget_change_count: 0,
};

fn assert_properties(bounds: Bounds) {
    let checker = BudgetModel { bounds }
        .checker()
        .threads(2)
        .finish_when(HasDiscoveries::AnyFailures)
        .spawn_dfs()
        .join();
    println!("{bounds:?}: {} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn budget_holds_through_a_crash_and_a_pause() {
    assert_properties(Bounds { crash_count: 1, timeout_count: 1, ..WORKLOAD });
}

#[test]
fn budget_holds_through_lost_messages_and_a_pause() {
    assert_properties(Bounds { disconnection_count: 1, timeout_count: 1, ..WORKLOAD });
}

#[test]
fn budget_holds_through_a_crash_lost_messages_and_a_pause_during_an_admission() {
    assert_properties(Bounds {
        crash_count: 1,
        disconnection_count: 1,
        timeout_count: 1,
        touch_count: 0,
        ..WORKLOAD
    });
}

#[test]
fn budget_holds_through_a_crash_during_a_publication() {
    assert_properties(Bounds { crash_count: 1, publication_count: 1, ..WORKLOAD });
}

#[test]
fn budget_holds_through_a_crash_between_reservations() {
    assert_properties(Bounds { crash_count: 1, output_reservation_count: 2, ..WORKLOAD });
}

#[test]
fn budget_holds_when_the_disk_fills() {
    assert_properties(Bounds { full_disk_count: 1, publication_count: 1, timeout_count: 1, ..WORKLOAD });
}

#[test]
fn rounds_and_publications_add_nothing_under_a_lowered_budget() {
    assert_properties(Bounds {
        budget_change_count: 1,
        publication_count: 1,
        output_reservation_count: 2,
        ..WORKLOAD
    });
}

#[test]
fn segments_grow_only_into_free_memory_while_the_budget_changes() {
    assert_properties(Bounds { budget_change_count: 2, growth_count: 2, ..WORKLOAD });
}

#[test]
fn unpooled_memory_is_funded_and_joins() {
    assert_properties(Bounds { unpooled_count: 2, ..WORKLOAD });
}

/// The ledger is lost, and a paused VM that may hold the rest of the budget is charged by an estimate.
#[test]
fn reservations_do_not_accumulate_beside_an_unknown_client() {
    let (mut budget, client, mut outbox) =
        (start_budget(BUDGET_BYTES, [(8 * MIB, 0), (0, 0)], 0), ClientKey(0), Outbox::default());
    let _estimate = budget.charge(DOMAIN, Resource::UnknownClients, BUDGET_BYTES);
    budget.raise_claim_limit(client, 1 << 40);
    budget.begin_session(client, 8 * MIB, true);
    for _ in 0..4 {
        let usage = Usage {
            used_bytes: budget.get_allowance_bytes(client),
            demand_bytes: REGION_BYTES,
            ..Usage::default()
        };
        budget.apply_report(client, usage, 0, false, Duration::ZERO, &mut outbox).unwrap();
        let reservation = budget.begin_output_reservation(client, SEGMENT_BYTES, 0, &mut outbox);
        reservation.into_iter().for_each(|reservation| budget.end_output_reservation(reservation));
        budget.rebalance(Duration::ZERO, 100, &mut outbox);
    }
    assert_eq!(budget.get_allowance_bytes(client), 8 * MIB);
}

#[test]
fn admissible_size_includes_the_disk_space_that_a_quota_requires() {
    let mut budget = start_budget(1024 * MIB, [(0, 0); 2], 0);
    budget.set_quota(DOMAIN, Some(256 * MIB), [0, 1].map(ClientKey).into_iter());
    budget.set_spill_space(Some((128 * MIB).cast_signed()));
    let admissible_bytes = budget.get_admissible_bytes(DOMAIN, true);
    assert!((256 * MIB..384 * MIB).contains(&admissible_bytes), "{admissible_bytes}");
}
