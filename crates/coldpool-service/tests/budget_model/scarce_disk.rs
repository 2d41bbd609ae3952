//! A second VM joins an idle one, on a disk that holds their reservations with a fifth to spare.

use std::time::Duration;

use coldpool_protocol::ServiceMessage;
use coldpool_protocol::footprint::Footprint;
use coldpool_service::core::budget::{Budget, Usage};
use coldpool_service::core::{ClientKey, Outbox, Output};

use crate::{MIB, start_budget};

const GUEST_BYTES: usize = 4096 * MIB;
const FREE_BYTES: usize = 5200 * MIB;

fn create_usage() -> Usage {
    let needs = Footprint::new(GUEST_BYTES, true).get_needs(usize::MAX / 2);
    Usage { region_bytes: GUEST_BYTES, spill_reserved_bytes: 128 * MIB, ..Usage::default() }.with_needs(needs)
}

/// The first VM holds all memory, so the connection of the second causes a reclaim.
fn start_host() -> Budget {
    let mut budget = start_budget(4112 * MIB, [(4096 * MIB, 0), (0, 0)], 0);
    for (client, bytes) in [(ClientKey(0), 4096 * MIB), (ClientKey(1), 0)] {
        budget.raise_claim_limit(client, 1 << 40);
        budget.begin_session(client, bytes, true);
    }
    budget
        .apply_report(ClientKey(0), create_usage(), 0, false, Duration::ZERO, &mut Outbox::default())
        .unwrap();
    budget.set_spill_space(Some(FREE_BYTES.cast_signed()));
    budget
}

fn request_admission(budget: &mut Budget) {
    let needs = Footprint::new(GUEST_BYTES, true).get_needs(usize::MAX / 2);
    budget.request_admission(ClientKey(1), needs, &[], Duration::ZERO, &mut Outbox::default());
    assert!(budget.is_admission_pending(ClientKey(1)), "the VM was refused");
}

/// Returns the size of the first VM's next reclaim, or zero.
fn get_next_reclaim(budget: &mut Budget) -> usize {
    let mut outbox = Outbox::default();
    budget.rebalance(Duration::ZERO, 100, &mut outbox);
    let get_bytes = |output| match output {
        Output::Message(ClientKey(0), ServiceMessage::Reclaim { bytes, .. }, _) => Some(bytes),
        _ => None,
    };
    outbox.outputs.into_iter().find_map(get_bytes).unwrap_or(0)
}

#[test]
fn reclaims_leave_a_new_vm_the_disk_space_that_it_is_reserving() {
    let (mut budget, mut usage) = (start_host(), create_usage());
    request_admission(&mut budget);
    while let bytes @ 1.. = get_next_reclaim(&mut budget) {
        usage.spill_reserved_bytes += bytes;
        budget
            .apply_report(ClientKey(0), usage, bytes, true, Duration::ZERO, &mut Outbox::default())
            .unwrap();
    }
    assert!(budget.get_allowance_bytes(ClientKey(1)) >= usage.minimum_bytes);
    assert!(usage.spill_reserved_bytes + usage.demand_bytes <= FREE_BYTES, "{usage:?}");

    // Headroom moves once the reservation is complete.
    let usage = Usage { spill_reserved_bytes: usage.demand_bytes, ..usage };
    budget.apply_report(ClientKey(1), usage, 0, false, Duration::ZERO, &mut Outbox::default()).unwrap();
    assert!((64 * MIB..512 * MIB).contains(&get_next_reclaim(&mut budget)));
}

#[test]
fn reservation_that_is_measured_before_its_report_refuses_no_vm() {
    let mut budget = start_host();
    let bytes = get_next_reclaim(&mut budget);
    assert!(bytes > 256 * MIB, "{bytes}");
    budget.set_spill_space(Some((FREE_BYTES - bytes).cast_signed()));
    request_admission(&mut budget);
}
