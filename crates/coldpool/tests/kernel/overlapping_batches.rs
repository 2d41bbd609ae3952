//! A client publishes its next batch before it validates the last one, if the credit arrives in time.
//! Every expectation here also holds if the credit is late.

use coldpool_protocol::{ClientMessage, RoundId, ServiceMessage};

use crate::support::*;

const BATCH_PAGES: usize = 8;
const PAGE_COUNT: usize = 4 * BATCH_PAGES;
const CREDIT: ServiceMessage =
    ServiceMessage::Credit { page_count: BATCH_PAGES, needs_segment_reservation: false };

fn receive_batch(service: &mut MockService) -> Result<Publication> {
    let is_request = |message| matches!(message, ClientMessage::RequestCredit { .. });
    service.peer.receive_until(|message, _| is_request(message).then_some(()))?;
    service.peer.send_message(&CREDIT)?;
    service.receive_publication()
}

fn serve_batches(service: &mut MockService, batch_count: usize) -> Result<()> {
    (0..batch_count).try_for_each(|_| {
        let pages = receive_batch(service)?.pages;
        service.publish_pages(&pages).map(drop)
    })
}

#[test]
fn mismatch_is_retried_without_deduplication_despite_a_batch_behind_it() {
    run_isolated(|| {
        let (mut service, vm) = MockService::start(PAGE_COUNT)?;
        let evicted_count = evict_with(&vm, 0..PAGE_COUNT, || {
            let first_pages = receive_batch(&mut service)?.pages;
            let wrong_pages: Vec<_> = first_pages.iter().map(|page| page.map(|byte| !byte)).collect();
            service.publish_pages(&wrong_pages)?;
            let mut batch = receive_batch(&mut service)?;
            if batch.may_deduplicate {
                service.publish_pages(&batch.pages)?;
                batch = receive_batch(&mut service)?;
            }
            assert!(!batch.may_deduplicate && batch.pages == first_pages);
            service.publish_pages(&batch.pages)?;
            serve_batches(&mut service, 3)
        })?;
        assert_eq!((evicted_count, vm.client.get_statistics().rejected_delivery_count), (PAGE_COUNT, 1));
        assert_eq!(list_segments(std::process::id())?.len(), 4);
        vm.verify_all()
    });
}

#[test]
fn liveness_query_right_after_an_answer_finds_the_delivered_pages_live() {
    run_isolated(|| {
        let (mut service, vm) = MockService::start(PAGE_COUNT)?;
        let evicted_count = evict_with(&vm, 0..PAGE_COUNT, || {
            let pages = receive_batch(&mut service)?.pages;
            let segments = vec![service.publish_pages(&pages)?];
            service.peer.send_message(&ServiceMessage::LivenessQuery { round: RoundId(1), segments })?;
            let mut has_request = false;
            let bitmap = service.peer.receive_until(|message, _| {
                has_request |= matches!(message, ClientMessage::RequestCredit { .. });
                if let ClientMessage::LivePages { bitmap, .. } = message { Some(bitmap) } else { None }
            })?;
            assert_eq!((bitmap, has_request), (vec![0xff], true));
            service.peer.send_message(&CREDIT)?;
            let pages = service.receive_publication()?.pages;
            service.publish_pages(&pages)?;
            serve_batches(&mut service, 2)
        })?;
        assert_eq!(evicted_count, PAGE_COUNT);
        vm.verify_all()
    });
}

/// Compaction could otherwise free no descriptor until a long eviction ends.
#[test]
fn unreferenced_segment_is_closed_between_two_batches() {
    run_isolated(|| {
        let (mut service, vm) = MockService::start(PAGE_COUNT)?;
        let evicted_count = evict_with(&vm, 0..PAGE_COUNT, || {
            let pages = receive_batch(&mut service)?.pages;
            let first_id = service.publish_pages(&pages)?;
            serve_batches(&mut service, 1)?;
            let pages = receive_batch(&mut service)?.pages;
            vm.guest.discard_pages(0..BATCH_PAGES)?;
            service.publish_pages(&pages)?;
            let pages = receive_batch(&mut service)?.pages;
            assert!(list_segments(std::process::id())?.iter().all(|(_, inode)| *inode != first_id.0));
            service.publish_pages(&pages).map(drop)
        })?;
        assert_eq!(evicted_count, PAGE_COUNT);
        vm.verify_all()
    });
}

#[test]
fn page_that_returns_before_a_retry_is_counted_once() {
    run_isolated(|| {
        let (mut service, vm) = MockService::start(BATCH_PAGES)?;
        let evicted_count = evict_with(&vm, 0..BATCH_PAGES, || {
            let mut pages = receive_batch(&mut service)?.pages;
            pages[BATCH_PAGES - 1][0] ^= 1;
            service.publish_pages(&pages)?;
            let is_request = |message| matches!(message, ClientMessage::RequestCredit { .. });
            service.peer.receive_until(|message, _| is_request(message).then_some(()))?;
            vm.verify_all()?;
            service.peer.send_message(&CREDIT)?;
            let pages = service.receive_publication()?.pages;
            service.publish_pages(&pages).map(drop)
        })?;
        assert_eq!(evicted_count, BATCH_PAGES);
        vm.verify_all()
    });
}
