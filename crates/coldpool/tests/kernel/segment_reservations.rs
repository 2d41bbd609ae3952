//! A client pays for its segments with allowance, and the service may die before it grants any back.

use std::thread;

use coldpool_protocol::{MemoryNeeds, Refusal, RefusalReason, ServiceMessage};
use coldpool_segment::get_max_segment_size;

use crate::support::*;

/// The part of `minimum_bytes` that a client may reserve for segments.
const RESERVABLE_BYTES: usize = 512 << 10;

#[test]
fn segment_reservations_use_part_of_the_minimum_allowance_and_never_its_floor() {
    run_isolated(|| {
        let spill_file = tempfile::tempfile_in(env!("CARGO_TARGET_TMPDIR"))?;
        let mut needs = MemoryNeeds::default();
        let (mut service, vm) = MockService::start_with_admission(8192, Some(spill_file), |service| {
            needs = service.receive_admission_request()?;
            service.peer.send_message(&ServiceMessage::Grant { bytes: needs.demand_bytes })?;
            service.peer.send_message(&ServiceMessage::Admitted)
        })?;
        let mut allowance_bytes = needs.demand_bytes;
        thread::scope(|scope| {
            scope.spawn(|| vm.evict_pages(vm.get_all_pages()).unwrap());
            while let (pages, segment_reservation_bytes @ 1..) =
                service.receive_request_and_reservation(true)?
            {
                assert!(segment_reservation_bytes >= get_max_segment_size(pages.len()));
                allowance_bytes -= segment_reservation_bytes;
                assert!(
                    allowance_bytes >= needs.minimum_bytes - RESERVABLE_BYTES,
                    "{allowance_bytes}, {needs:?}"
                );
                service.publish_pages(&pages)?;
            }
            let refusal = Refusal { reason: RefusalReason::Internal, detail: String::new() };
            service.peer.send_message(&ServiceMessage::Refused(refusal))
        })?;
        assert!(allowance_bytes < needs.minimum_bytes, "{allowance_bytes}, {needs:?}");
        drop(service);
        vm.rewrite_pages(vm.get_all_pages())?;
        assert!(vm.client.get_statistics().spilled_bytes > 0);
        Ok(vm.client.discard_region(vm.get_region())?)
    });
}
