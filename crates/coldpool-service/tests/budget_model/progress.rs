//! What must hold once every process has run for long enough.

use std::time::Duration;

use coldpool_protocol::ServiceMessage;
use coldpool_protocol::footprint::Footprint;
use coldpool_service::core::budget::{Budget, Usage};
use coldpool_service::core::{ClientKey, Outbox, Output};

use crate::{BudgetModel, DOMAIN, Host, MIB, RESERVE_BYTES, build_limits, start_budget};

/// Longer than a declined reclaim is remembered, and shorter than any other timeout.
const RETRY_TIME: Duration = Duration::from_millis(600);

impl BudgetModel {
    /// Returns the state that an idle `host` reaches without a further event.
    fn settle_host(&self, host: &Host) -> Option<Host> {
        let is_idle =
            host.vms.iter().all(|vm| vm.is_connected && vm.requests.is_empty() && vm.answers.is_empty());
        let mut host = is_idle.then(|| host.clone())?;
        for _ in 0..3 {
            let mut outbox = Outbox::default();
            host.budget.rebalance(RETRY_TIME, 0, &mut outbox);
            self.rebalance(&mut host, outbox);
            self.deliver_messages(&mut host);
        }
        Some(host)
    }

    pub fn are_admissions_answered(&self, host: &Host) -> bool {
        self.settle_host(host).is_none_or(|host| host.vms.iter().all(|vm| !vm.allowance.has_pending_region()))
    }

    /// The whole reserve is free again, unless a deficit from elsewhere remains with every VM at its minimum.
    pub fn are_deficits_reclaimed(&self, host: &Host) -> bool {
        self.settle_host(host).is_none_or(|host| {
            let is_at_minimum =
                host.vms.iter().all(|vm| vm.allowance.get_bytes() <= vm.get_usage().minimum_bytes);
            host.get_reachable_bytes() + RESERVE_BYTES <= host.budget_bytes
                || is_at_minimum && host.get_reachable_bytes() <= host.inherited_bytes
        })
    }
}

/// Clients that compress nothing, and spill whatever is reclaimed unless they are blocked.
struct Clients {
    budget: Budget,
    usages: Vec<Usage>,
    now: Duration,
}

impl Clients {
    /// Each uses its allowance of `sizes_mib`, and together they fill the budget.
    fn start(sizes_mib: [usize; 3]) -> Self {
        let mut budget = start_budget(0, [(0, 0); 2], 0);
        let mut usages = Vec::new();
        for (key, bytes) in (0..).map(ClientKey).zip(sizes_mib.map(|mib| mib * MIB)) {
            budget.open_account(key, DOMAIN, bytes, 0);
            budget.raise_claim_limit(key, 1 << 40);
            budget.begin_session(key, bytes, false);
            budget.set_process_resident_bytes(key, bytes);
            usages.push(Usage {
                minimum_bytes: 8 * MIB,
                used_bytes: bytes,
                demand_bytes: 1 << 30,
                ..Usage::default()
            });
        }
        budget.set_limits(build_limits(budget.get_committed_bytes()));
        let mut clients = Self { budget, usages, now: Duration::ZERO };
        (0..3).for_each(|index| clients.send_report(index, None));
        clients
    }

    fn send_report(&mut self, index: usize, returned_bytes: Option<usize>) {
        let (key, bytes, outbox) =
            (ClientKey(index as u64), returned_bytes.unwrap_or(0), &mut Outbox::default());
        self.usages[index].used_bytes -= bytes;
        self.budget
            .apply_report(key, self.usages[index], bytes, returned_bytes.is_some(), self.now, outbox)
            .unwrap();
    }

    fn block_client(&mut self, index: usize) {
        self.usages[index].is_blocked = true;
        self.send_report(index, None);
    }

    /// Returns the clients that get a grant at `now`, after which a client is no longer blocked.
    fn list_receivers(&mut self, now: Duration) -> Vec<usize> {
        self.now = now;
        let mut receivers = Vec::new();
        for _ in 0..20 {
            let mut outbox = Outbox::default();
            self.budget.rebalance(now, 100, &mut outbox);
            for output in outbox.outputs {
                let Output::Message(ClientKey(key), message, _) = output else { continue };
                let index = usize::try_from(key).unwrap();
                match message {
                    ServiceMessage::Grant { bytes } => {
                        receivers.push(index);
                        self.usages[index].used_bytes += bytes;
                        self.usages[index].is_blocked = false;
                        self.send_report(index, None);
                    }
                    ServiceMessage::ReclaimByCompression { .. } => self.send_report(index, Some(0)),
                    ServiceMessage::Reclaim { bytes, .. } => {
                        self.send_report(index, Some(if self.usages[index].is_blocked { 0 } else { bytes }))
                    }
                    message => panic!("the test does not handle {message:?}"),
                }
            }
        }
        receivers
    }
}

#[test]
fn blocked_clients_are_funded_in_turns_by_a_smaller_client() {
    let mut clients = Clients::start([100, 100, 40]);
    (0..2).for_each(|index| clients.block_client(index));
    assert_eq!(clients.list_receivers(Duration::ZERO), [0]);
    clients.block_client(0);
    assert_eq!(clients.list_receivers(Duration::ZERO), [0]);
    clients.block_client(0);
    assert_eq!(clients.list_receivers(Duration::from_secs(2)), [1]);
}

#[test]
fn blocked_client_that_invents_its_use_gets_only_an_equal_share() {
    let mut clients = Clients::start([100, 100, 40]);
    clients.usages[0].used_bytes = 500 * MIB;
    clients.block_client(0);
    assert_eq!(clients.list_receivers(Duration::ZERO), [0_usize; 0]);
}

#[test]
fn larger_budget_or_an_exit_produces_a_grant_for_a_blocked_client() {
    for is_exit in [false, true] {
        let mut clients = Clients::start([8, 8, 100]);
        clients.block_client(2);
        assert_eq!(clients.list_receivers(Duration::ZERO), [0_usize; 0]);
        match is_exit {
            true => clients.budget.close_account(ClientKey(0)),
            false => clients.budget.set_limits(build_limits(clients.budget.get_committed_bytes() + 4096)),
        }
        assert_eq!(clients.list_receivers(Duration::ZERO), [2]);
    }
}

#[test]
fn vm_whose_spill_file_cannot_grow_goes_on_compressing_within_its_allowance() {
    for has_resident_minimum in [false, true] {
        let (mut budget, client) = (start_budget(206 * MIB, [(200 * MIB, 0), (0, 0)], 0), ClientKey(0));
        budget.raise_claim_limit(client, 1 << 40);
        budget.begin_session(client, 200 * MIB, true);
        let usage = Usage {
            minimum_bytes: 200 * MIB,
            demand_bytes: 420 * MIB,
            region_bytes: 400 * MIB,
            owned_segment_bytes: 100 * MIB,
            has_resident_minimum,
            ..Usage::default()
        };
        budget.apply_report(client, usage, 0, false, Duration::ZERO, &mut Outbox::default()).unwrap();
        assert_eq!(budget.check_segment_headroom(client, false).is_err(), has_resident_minimum);
    }
}

/// Returns what a second VM's segments may grow under a quota, after `update` has changed the usage of both.
fn get_growth_limit(update: impl Fn(ClientKey, Usage) -> Usage) -> usize {
    let (mut budget, clients) = (start_budget(1024 * MIB, [(16 * MIB, 0); 2], 0), [0, 1].map(ClientKey));
    budget.set_quota(DOMAIN, Some(33 * MIB), clients.into_iter());
    for client in clients {
        let footprint = Footprint { owned_segment_bytes: Some(6 * MIB), ..Footprint::new(48 * MIB, true) };
        let usage = Usage { region_bytes: 48 * MIB, owned_segment_bytes: 6 * MIB, ..Usage::default() };
        let usage = update(client, usage.with_needs(footprint.get_needs(usize::MAX / 2)));
        budget.raise_claim_limit(client, 1 << 40);
        budget.begin_session(client, 16 * MIB, true);
        budget.apply_report(client, usage, 0, false, Duration::ZERO, &mut Outbox::default()).unwrap();
    }
    budget.reserve_growth(DOMAIN, Some(clients[1]), 64 * MIB).get_limit_bytes()
}

#[test]
fn segments_that_a_slow_client_has_yet_to_report_limit_the_growth_of_others() {
    let limit_bytes = get_growth_limit(|_, usage| usage);
    assert!(limit_bytes > 3 * MIB, "{limit_bytes}");
    let add_segments = |client, usage| match client {
        ClientKey(0) => Usage { owned_segment_bytes: 9 * MIB, ..usage },
        _ => usage,
    };
    assert!(get_growth_limit(add_segments) <= limit_bytes - 3 * MIB);
}

/// Returns the admission result of a new VM and its time, while the other VM pays a deficit at `step_bytes` a second.
fn admit_beside_slow_client(step_bytes: usize) -> (bool, Duration) {
    let (mut budget, slow_client, new_client) =
        (start_budget(100 * MIB, [(160 * MIB, 0), (0, 0)], 0), ClientKey(0), ClientKey(1));
    let mut outbox = Outbox::default();
    for (client, bytes) in [(slow_client, 160 * MIB), (new_client, 0)] {
        budget.raise_claim_limit(client, 1 << 40);
        budget.begin_session(client, bytes, false);
    }
    let send_report = |budget: &mut Budget, returned_bytes, now| {
        let used_bytes = budget.get_allowance_bytes(slow_client) - returned_bytes;
        let usage = Usage { minimum_bytes: 8 * MIB, used_bytes, demand_bytes: 256 * MIB, ..Usage::default() };
        budget.apply_report(slow_client, usage, returned_bytes, false, now, &mut Outbox::default()).unwrap();
    };
    send_report(&mut budget, 0, Duration::ZERO);
    let needs = Footprint::new(32 * MIB, false).get_needs(usize::MAX / 2);
    budget.request_admission(new_client, needs, &[], Duration::ZERO, &mut outbox);
    budget.allow_admission_extensions(new_client);
    let find_result = |now| {
        budget.rebalance(now, 100, &mut outbox);
        send_report(&mut budget, step_bytes, now);
        outbox.outputs.drain(..).find_map(|output| match output {
            Output::Message(_, ServiceMessage::Admitted, _) => Some((true, now)),
            Output::Message(_, ServiceMessage::AdmissionRefused(_), _) => Some((false, now)),
            _ => None,
        })
    };
    (0..100).map(Duration::from_secs).find_map(find_result).expect("the admission has a result")
}

#[test]
fn admission_waits_for_up_to_a_minute_while_reclaims_make_progress() {
    let (is_admitted, time) = admit_beside_slow_client(2 * MIB);
    assert!(is_admitted && time > Duration::from_secs(30), "{is_admitted} at {time:?}");
    assert_eq!(admit_beside_slow_client(MIB / 2), (false, Duration::from_secs(60)));
    assert_eq!(admit_beside_slow_client(0), (false, Duration::from_secs(10)));
}

#[test]
fn failed_spill_file_does_not_raise_the_limit_on_growth() {
    let fail_spill_file =
        |_, usage: Usage| Usage { is_spill_failed: true, minimum_bytes: usage.demand_bytes, ..usage };
    assert!(get_growth_limit(fail_spill_file) <= get_growth_limit(|_, usage| usage));
}

/// Connects the second VM, whose segments and minimum take nearly all of its 64 MiB.
fn start_full_owner(budget: &mut Budget) {
    let footprint = Footprint { owned_segment_bytes: Some(50 * MIB), ..Footprint::new(256 * MIB, true) };
    let usage = Usage { region_bytes: 256 * MIB, owned_segment_bytes: 50 * MIB, ..Usage::default() };
    let usage = usage.with_needs(footprint.get_needs(usize::MAX / 2));
    budget.raise_claim_limit(ClientKey(1), 1 << 40);
    budget.begin_session(ClientKey(1), 64 * MIB, true);
    budget.apply_report(ClientKey(1), usage, 0, false, Duration::ZERO, &mut Outbox::default()).unwrap();
}

#[test]
fn allowance_of_a_client_that_has_not_reported_is_no_room_for_segments() {
    // A first segment ignores that client, but not the minimums.
    for (budget_mib, is_first_segment, has_room) in
        [(134, false, false), (144, false, true), (134, true, true), (64, true, false)]
    {
        let mut budget = start_budget(budget_mib * MIB, [(64 * MIB, 0); 2], 0);
        start_full_owner(&mut budget);
        assert_eq!(budget.check_segment_headroom(ClientKey(1), is_first_segment).is_ok(), has_room);
    }
}

#[test]
fn memory_that_a_restored_vm_has_given_up_is_no_room_for_segments() {
    let (mut budget, client) = (start_budget(124 * MIB, [(64 * MIB, 0); 2], 0), ClientKey(0));
    start_full_owner(&mut budget);
    budget.raise_claim_limit(client, 1 << 40);
    budget.begin_session(client, 64 * MIB, true);
    let send_report = |budget: &mut Budget, spilled_bytes: usize, is_restored| {
        let bytes = 64 * MIB - spilled_bytes;
        let usage = Usage {
            minimum_bytes: bytes,
            used_bytes: bytes,
            demand_bytes: 128 * MIB,
            region_bytes: 120 * MIB,
            spilled_bytes,
            is_restored,
            ..Usage::default()
        };
        let returned_bytes = budget.get_allowance_bytes(client) - bytes;
        budget
            .apply_report(client, usage, returned_bytes, true, Duration::ZERO, &mut Outbox::default())
            .unwrap();
    };
    send_report(&mut budget, 0, true);
    budget.rebalance(Duration::ZERO, 100, &mut Outbox::default());
    send_report(&mut budget, 10 * MIB, true);
    budget.set_limits(build_limits(134 * MIB));
    assert!(budget.check_segment_headroom(ClientKey(1), false).is_err());
    send_report(&mut budget, 10 * MIB, false);
    assert!(budget.check_segment_headroom(ClientKey(1), false).is_ok());
}

#[test]
fn vm_whose_restore_is_incomplete_pays_a_small_deficit_before_a_larger_restored_one() {
    let sizes = [(100 * MIB, 0), (40 * MIB, 60 * MIB)];
    let (mut budget, mut outbox) =
        (start_budget(144 * MIB, sizes.map(|(bytes, _)| (bytes, 0)), 0), Outbox::default());
    for (client, (bytes, spilled_bytes)) in (0..).map(ClientKey).zip(sizes) {
        let usage = Usage {
            minimum_bytes: bytes,
            used_bytes: bytes,
            demand_bytes: 128 * MIB,
            region_bytes: 120 * MIB,
            spilled_bytes,
            is_restored: true,
            ..Usage::default()
        };
        budget.raise_claim_limit(client, 1 << 40);
        budget.begin_session(client, bytes, true);
        budget.apply_report(client, usage, 0, false, Duration::ZERO, &mut outbox).unwrap();
    }
    budget.rebalance(Duration::ZERO, 100, &mut outbox);
    assert!(matches!(
        outbox.outputs[..],
        [Output::Message(ClientKey(1), ServiceMessage::ReclaimRestored { .. }, _)]
    ));
}
