//! A restored client pays only for a deficit that nothing else ends.

use std::time::Duration;

use coldpool_protocol::ServiceMessage;
use coldpool_protocol::footprint::Footprint;
use coldpool_service::core::budget::{Budget, Resource, Usage};
use coldpool_service::core::{ClientKey, Outbox, Output};

use crate::{DOMAIN, MIB, build_limits, start_budget};

const RESTORED_CLIENT: ClientKey = ClientKey(0);
const OTHER_CLIENT: ClientKey = ClientKey(1);

/// Two clients with an allowance of 64 MiB each.
struct Host {
    budget: Budget,
    other_minimum_bytes: usize,
}

impl Host {
    fn start(other_minimum_bytes: usize, deficit_bytes: usize, is_quota: bool) -> Self {
        let mut host = Self { budget: start_budget(1024 * MIB, [(64 * MIB, 0); 2], 0), other_minimum_bytes };
        for client in [RESTORED_CLIENT, OTHER_CLIENT] {
            host.budget.raise_claim_limit(client, 1 << 40);
            host.budget.begin_session(client, 64 * MIB, false);
            host.send_report(client, 0, false, Duration::ZERO);
        }
        if is_quota {
            let quota_bytes = host.budget.get_lowest_quota_bytes(DOMAIN, usize::MAX) + 64 * MIB
                - other_minimum_bytes
                - deficit_bytes;
            host.budget.set_quota(DOMAIN, Some(quota_bytes), [RESTORED_CLIENT, OTHER_CLIENT].into_iter());
        } else {
            host.budget.set_limits(build_limits(host.budget.get_committed_bytes() - deficit_bytes));
        }
        host
    }

    fn send_report(&mut self, client: ClientKey, returned_bytes: usize, is_answer: bool, now: Duration) {
        let (used_bytes, is_restored) =
            (self.budget.get_allowance_bytes(client) - returned_bytes, client == RESTORED_CLIENT);
        let minimum_bytes = if is_restored { used_bytes } else { self.other_minimum_bytes };
        let usage =
            Usage { minimum_bytes, used_bytes, demand_bytes: 128 * MIB, is_restored, ..Usage::default() };
        self.budget
            .apply_report(client, usage, returned_bytes, is_answer, now, &mut Outbox::default())
            .unwrap();
    }

    /// Calls `run_step` once a second, and returns the second in which the restored client must first spill.
    fn find_spill_time(&mut self, mut run_step: impl FnMut(&mut Self, Duration)) -> Option<u64> {
        (0..60).find(|second| {
            let (now, mut outbox) = (Duration::from_secs(*second), Outbox::default());
            self.budget.rebalance(now, 100, &mut outbox);
            run_step(self, now);
            self.budget.rebalance(now, 100, &mut outbox);
            let is_spill = |output: &Output| {
                matches!(output, Output::Message(_, ServiceMessage::ReclaimRestored { .. }, _))
            };
            outbox.outputs.iter().any(is_spill)
        })
    }
}

#[test]
fn restored_client_does_not_pay_while_another_one_pays_in_small_steps() {
    for is_quota in [false, true] {
        let mut host = Host::start(8 * MIB, 16 * MIB, is_quota);
        let return_memory = |host: &mut Host, now| {
            if host.budget.get_allowance_bytes(OTHER_CLIENT) > 48 * MIB {
                host.send_report(OTHER_CLIENT, MIB / 2, true, now);
            }
        };
        assert_eq!(host.find_spill_time(return_memory), None);
    }
}

#[test]
fn restored_client_pays_after_a_timeout_if_another_one_keeps_declining() {
    for is_quota in [false, true] {
        let mut host = Host::start(8 * MIB, 16 * MIB, is_quota);
        let decline_reclaims = |host: &mut Host, now| {
            // First the compression, and then the spilling.
            host.send_report(OTHER_CLIENT, 0, true, now);
            if now == Duration::ZERO {
                host.budget.rebalance(now, 100, &mut Outbox::default());
                host.send_report(OTHER_CLIENT, 0, true, now);
            }
        };
        assert_eq!(host.find_spill_time(decline_reclaims), Some(10));
    }
}

#[test]
fn restored_client_pays_at_once_if_the_minimums_exceed_the_limit() {
    for is_quota in [false, true] {
        assert_eq!(Host::start(64 * MIB, 16 * MIB, is_quota).find_spill_time(|_, _| {}), Some(0));
    }
}

#[test]
fn restored_client_does_not_pay_for_the_entry_of_a_temporary_segment() {
    let (mut host, mut charge) = (Host::start(64 * MIB, 0, false), None);
    let toggle_segment = |host: &mut Host, _| match charge.take() {
        None => charge = Some(host.budget.charge(DOMAIN, Resource::SegmentCount, 1)),
        charge => host.budget.release(charge),
    };
    assert_eq!(host.find_spill_time(toggle_segment), None);
}

#[test]
fn restore_of_a_client_with_spill_slots_makes_another_one_spill_for_its_whole_demand() {
    let mut host = Host::start(8 * MIB, 0, false);
    let footprint = Footprint { spill_slot_count: 4096, ..Footprint::new(100 * MIB, true) };
    let demand_bytes = footprint.get_demand_bytes();
    let usage = Usage {
        minimum_bytes: demand_bytes,
        used_bytes: demand_bytes,
        demand_bytes,
        region_bytes: footprint.region_bytes,
        is_restored: true,
        ..Usage::default()
    };
    let (client, outbox) = (ClientKey(2), &mut Outbox::default());
    host.budget.close_account(RESTORED_CLIENT);
    host.budget.open_account(client, DOMAIN, 64 * MIB, 0);
    host.budget.raise_claim_limit(client, 1 << 40);
    host.budget.begin_session(client, 64 * MIB, true);
    host.budget.apply_report(client, usage, 0, false, Duration::ZERO, outbox).unwrap();
    host.budget.set_restore_request(client, true);
    host.budget.confirm_minimum(client, &[]);
    // The other client declines to compress.
    host.budget.rebalance(Duration::ZERO, 100, &mut Outbox::default());
    host.send_report(OTHER_CLIENT, 0, true, Duration::ZERO);
    host.budget.rebalance(Duration::ZERO, 100, outbox);
    let missing_bytes = demand_bytes - 64 * MIB;
    assert!(matches!(
        outbox.outputs[..],
        [Output::Message(OTHER_CLIENT, ServiceMessage::Reclaim { bytes, may_spill: true }, _)] if bytes == missing_bytes
    ));
}
