//! The client trusts nothing that the service delivers, and the guest may act between request and answer.

use std::ops::Range;
use std::thread;

use coldpool_protocol::{ClientMessage, PageReference, RefusalReason, RoundId, ServiceMessage};
use coldpool_segment::{DomainId, HEADER_SIZE, Page, PageIndex, SegmentId};
use rustix::mm::Advice;

use crate::support::*;

const PAGE_COUNT: usize = 20;

/// Gives the request and its one retry the same invalid answer. All pages must stay, and eviction must
/// work afterwards.
#[track_caller]
fn assert_delivery_is_refused(answer: impl Fn(&mut MockService, Vec<Page>) -> Result<SegmentId>) -> Outcome {
    let outcome = observe_isolated(|| {
        let (mut service, vm) = MockService::start(PAGE_COUNT)?;
        let evicted_count = evict_with(&vm, 0..PAGE_COUNT, || {
            (0..2).try_for_each(|_| {
                service.receive_request().and_then(|pages| answer(&mut service, pages)).map(drop)
            })
        })?;
        assert_eq!((evicted_count, vm.client.get_statistics().rejected_delivery_count), (0, 2));
        assert_eq!(count_populated_pages(vm.get_region())?, PAGE_COUNT);
        assert_eq!(list_segments(std::process::id())?, []);
        vm.verify_all()?;
        assert_eq!(service.evict_pages(&vm, 0..PAGE_COUNT)?, PAGE_COUNT);
        vm.verify_all()
    });
    outcome.assert_success();
    outcome
}

#[track_caller]
fn assert_segment_is_refused(expected_message: &str, damage: impl Fn(&mut SegmentDraft)) {
    let outcome = assert_delivery_is_refused(|service, pages| {
        let mut draft = SegmentDraft::new(&pages)?;
        damage(&mut draft);
        service.publish_segment(draft, create_references(0..PAGE_COUNT))
    });
    assert!(outcome.get_log().contains(expected_message), "{}", outcome.get_log());
}

#[test]
fn unsealed_segment_is_refused() {
    assert_segment_is_refused("seals", |draft| draft.is_sealed = false);
}

#[test]
fn truncated_segment_is_refused() {
    assert_segment_is_refused("its header implies", |draft| _ = draft.bytes.pop());
}

#[test]
fn empty_segment_is_refused() {
    assert_segment_is_refused("cannot read the segment", |draft| draft.bytes.clear());
}

#[test]
fn segment_of_a_later_format_version_is_refused() {
    assert_segment_is_refused("version 3", |draft| draft.bytes[8] = 3);
}

#[test]
fn segment_that_claims_the_identity_of_another_is_refused() {
    assert_segment_is_refused("the header names segment", |draft| draft.bytes[32] ^= 1);
}

#[test]
fn segment_of_another_domain_is_refused() {
    let outcome = assert_delivery_is_refused(|service, pages| {
        service.publish_segment(
            SegmentDraft::with_domain(&pages, DomainId(7))?,
            create_references(0..PAGE_COUNT),
        )
    });
    assert!(outcome.get_log().contains("belongs to domain"), "{}", outcome.get_log());
}

#[test]
fn valid_segment_with_one_wrong_bit_per_page_is_refused() {
    assert_delivery_is_refused(|service, mut pages| {
        pages.iter_mut().for_each(|page| page[PAGE_SIZE - 1] ^= 1);
        service.publish_pages(&pages)
    });
}

#[test]
fn references_to_other_or_missing_pages_are_refused() {
    assert_delivery_is_refused(|service, pages| {
        let mut references = create_references(1..PAGE_COUNT + 1);
        references[0].page = PageIndex(u32::MAX);
        references[1] = PageReference { segment_index: u8::MAX, page: PageIndex(1) };
        service.publish_segment(SegmentDraft::new(&pages)?, references)
    });
}

#[test]
fn answer_with_too_few_references_is_refused() {
    assert_delivery_is_refused(|service, pages| {
        service.publish_segment(SegmentDraft::new(&pages)?, create_references(0..PAGE_COUNT - 1))
    });
}

#[test]
fn references_to_a_segment_that_was_never_sent_are_refused() {
    assert_delivery_is_refused(|service, _| {
        let (id, references) = (SegmentId(1), create_references(0..PAGE_COUNT));
        service.peer.send_message(&ServiceMessage::Published { segments: vec![id], references }).map(|()| id)
    });
}

#[test]
fn only_the_page_of_a_corrupt_record_is_requested_again() {
    run_isolated(|| {
        let (mut service, vm) = MockService::start(PAGE_COUNT)?;
        let evicted_count = evict_with(&vm, 0..PAGE_COUNT, || {
            let pages = service.receive_request()?;
            let mut draft = SegmentDraft::new(&pages)?;
            draft.bytes[HEADER_SIZE + 20] ^= 1;
            service.publish_segment(draft, create_references(0..PAGE_COUNT))?;
            let retried_pages = service.receive_request()?;
            assert!(retried_pages == pages[..1]);
            service.publish_pages(&retried_pages).map(drop)
        })?;
        assert_eq!(evicted_count, PAGE_COUNT);
        vm.verify_all()
    });
}

/// Damages the byte at `offset` of a delivered segment, which the client must report before it releases it.
fn assert_damage_is_reported(offset: usize) {
    run_isolated(|| {
        let (mut service, vm) = MockService::start(PAGE_COUNT)?;
        // With one page, the client keeps no reference to the segment.
        let evicted_count = evict_with(&vm, 0..1, || {
            let mut draft = SegmentDraft::new(&service.receive_request()?)?;
            draft.bytes[offset] ^= 1;
            let id = service.publish_segment(draft, create_references(0..1))?;
            let is_reported = service.peer.receive_until(|message, _| match message {
                ClientMessage::SuspectSegment { segment } if segment == id => Some(true),
                ClientMessage::Release { segments } if segments.contains(&id) => Some(false),
                _ => None,
            })?;
            assert!(is_reported, "the damage at offset {offset} was not reported");
            let retried_pages = service.receive_request()?;
            service.publish_pages(&retried_pages).map(drop)
        })?;
        assert_eq!(evicted_count, 1);
        vm.verify_all()
    });
}

#[test]
fn damaged_header_of_a_delivery_is_reported() {
    assert_damage_is_reported(0);
}

#[test]
fn damaged_record_of_a_delivery_is_reported() {
    assert_damage_is_reported(HEADER_SIZE + 20);
}

#[test]
fn access_between_request_and_answer_cancels_only_its_own_page() {
    run_isolated(|| {
        let (mut service, vm) = MockService::start(PAGE_COUNT)?;
        let evicted_count = evict_with(&vm, 0..PAGE_COUNT, || {
            let pages = service.receive_request()?;
            assert_eq!(count_populated_pages(vm.get_region())?, 0);
            vm.guest.verify_page(17)?;
            vm.rewrite_pages(9..10)?;
            vm.guest.discard_pages(3..4)?;
            assert_eq!(count_populated_pages(vm.get_region())?, 2);
            service.publish_pages(&pages).map(drop)
        })?;
        assert_eq!(evicted_count, PAGE_COUNT - 3);
        vm.verify_all()
    });
}

#[test]
fn late_answer_never_commits_a_page_that_was_registered_again_and_changed() {
    run_isolated(|| {
        let (mut service, vm) = MockService::start(PAGE_COUNT)?;
        let evicted_count = evict_with(&vm, 0..PAGE_COUNT, || {
            let pages = service.receive_request()?;
            vm.client.unregister_region(vm.get_region())?;
            vm.rewrite_pages(0..PAGE_COUNT)?;
            thread::scope(|scope| {
                scope.spawn(|| vm.register_region(vm.get_region()).unwrap());
                service.admit_region()
            })?;
            service.publish_pages(&pages).map(drop)
        })?;
        assert_eq!(evicted_count, 0);
        vm.verify_all()
    });
}

#[test]
fn pages_are_requested_again_after_an_answer_that_timed_out() {
    run_isolated(|| {
        let (mut service, vm) = MockService::start(PAGE_COUNT)?;
        let evicted_count = service.evict_pages_after(&vm, 0..PAGE_COUNT, |service| {
            let pages = service.receive_request()?;
            coldpool_sim::wait_until(TIMEOUT, "the return of the staged pages", || {
                Ok(count_populated_pages(vm.get_region())? == PAGE_COUNT)
            })?;
            service.publish_pages(&pages).map(drop)
        })?;
        assert_eq!(evicted_count, PAGE_COUNT);
        vm.verify_all()
    });
}

#[test]
fn refusal_and_disconnection_return_the_staged_pages() {
    run_isolated(|| {
        let (mut service, vm) = MockService::start(PAGE_COUNT)?;
        let refusal = ServiceMessage::Refused(RefusalReason::Internal.with_detail("test"));
        assert_eq!(
            evict_with(&vm, 0..PAGE_COUNT, || service
                .receive_request()
                .and_then(|_| service.peer.send_message(&refusal)))?,
            0
        );
        assert_eq!(count_populated_pages(vm.get_region())?, PAGE_COUNT);
        let evicted_count = evict_with(&vm, 0..PAGE_COUNT, || {
            service.receive_request()?;
            service.peer.get_socket().send_packet(b"\x01\x00\xff malformed", &[])?;
            while service.peer.receive_message()?.is_some() {}
            let mut service = service.reconnect()?;
            assert_eq!(count_populated_pages(vm.get_region())?, PAGE_COUNT);
            service.receive_request()?;
            service.peer.send_message(&refusal)
        })?;
        assert_eq!(evicted_count, 0);
        assert_eq!(count_populated_pages(vm.get_region())?, PAGE_COUNT);
        vm.verify_all()
    });
}

/// Offers to move page `n` of `source` to `references[n]` of `target`, and returns the segments held afterwards.
fn relocate_pages(
    service: &mut MockService,
    source: SegmentId,
    target: SegmentDraft,
    references: Vec<PageReference>,
) -> Result<Vec<SegmentId>> {
    let segments = vec![service.send_segment(target)?];
    let moves = (0..).map(PageIndex).zip(references).collect();
    service.peer.send_message(&ServiceMessage::Relocate { source, segments, moves })?;
    service.peer.send_message(&ServiceMessage::EndRelocation { round: RoundId(1) })?;
    service.peer.receive_until(|message, _| {
        matches!(message, ClientMessage::RelocationFinished { .. }).then_some(())
    })?;
    let mut ids: Vec<_> =
        list_segments(std::process::id())?.into_iter().map(|(_, inode)| SegmentId(inode)).collect();
    ids.sort();
    Ok(ids)
}

#[test]
fn wrong_relocations_leave_the_references_in_the_old_segment() {
    run_isolated(|| {
        let (mut service, vm) = MockService::start(PAGE_COUNT)?;
        let pages: Vec<Page> = read_memory(vm.get_region()).as_chunks().0.to_vec();
        let source = service.evict_into_segment(&vm, 0..PAGE_COUNT)?;
        let references = || create_references(0..PAGE_COUNT);
        let wrong_pages: Vec<Page> = pages.iter().map(|page| page.map(|byte| byte ^ 1)).collect();
        let mut assert_ignored = |target, references| {
            assert_eq!(relocate_pages(&mut service, source, target, references).unwrap(), [source]);
        };
        assert_ignored(SegmentDraft::new(&wrong_pages)?, references());
        assert_ignored(SegmentDraft::new(&pages)?, create_references(1..PAGE_COUNT + 1));
        assert_ignored(SegmentDraft::with_domain(&pages, DomainId(7))?, references());
        assert_ignored(SegmentDraft { is_sealed: false, ..SegmentDraft::new(&pages)? }, references());

        let partly_wrong = SegmentDraft::new(&[&pages[..10], &wrong_pages[10..]].concat())?;
        let partly_wrong_id = partly_wrong.id;
        let mut expected = [source, partly_wrong_id];
        expected.sort();
        assert_eq!(relocate_pages(&mut service, source, partly_wrong, references())?, expected);
        assert!(
            !relocate_pages(&mut service, source, SegmentDraft::new(&pages)?, references())?
                .contains(&source)
        );
        vm.verify_all()
    });
}

#[test]
fn restore_brings_back_pages_that_are_relocated_during_their_load() {
    run_isolated(|| {
        let (mut service, vm) = MockService::start(PAGE_COUNT)?;
        let pages: Vec<Page> = read_memory(vm.get_region()).as_chunks().0.to_vec();
        let source = service.evict_into_segment(&vm, 0..PAGE_COUNT)?;
        let gate: &ReadGate = Box::leak(Box::new(ReadGate::new(list_segments(std::process::id())?[0].0)?));
        thread::scope(|scope| {
            let restore = scope.spawn(|| vm.client.restore_range(vm.get_region()));
            let first_read = gate.wait_for_read()?;
            thread::spawn(|| while gate.wait_for_read().and_then(|read| gate.release_read(read)).is_ok() {});
            relocate_pages(
                &mut service,
                source,
                SegmentDraft::new(&pages)?,
                create_references(0..PAGE_COUNT),
            )?;
            gate.release_read(first_read)?;
            anyhow::Ok(restore.join().unwrap()?)
        })?;
        assert_eq!(count_populated_pages(vm.get_region())?, PAGE_COUNT);
        vm.verify_all()
    });
}

/// The kernel applies `MADV_FREE` some time after its event, so it can mark a page that the client has
/// mapped since. Reclaim may then take that page out of the staging area.
#[test]
fn reclaim_of_a_freed_page_in_the_staging_area_does_not_stop_the_vm() {
    const LARGE_PAGE_COUNT: usize = 32_768;
    const TAIL: Range<usize> = LARGE_PAGE_COUNT - 64..LARGE_PAGE_COUNT;
    run_isolated(|| {
        let (mut service, vm) = MockService::start(LARGE_PAGE_COUNT)?;
        service.evict_pages(&vm, TAIL)?;
        thread::scope(|scope| {
            scope.spawn(|| advise_memory(vm.get_region(), Advice::LinuxFree).unwrap());
            vm.wait_for_discard_event();
            // Descending order starts no readahead, whose thread creation would wait for the `madvise`.
            TAIL.rev().try_for_each(|page_index| vm.guest.fill_page(page_index).map(drop))
        })?;
        evict_with(&vm, TAIL, || {
            service.receive_request()?;
            for addresses in list_userfaultfd_mappings()? {
                advise_memory(addresses, Advice::LinuxPageOut)?;
            }
            service.peer.send_message(&ServiceMessage::Refused(RefusalReason::Internal.with_detail("test")))
        })?;
        TAIL.into_iter().try_for_each(|page_index| vm.verify_freed_page(page_index).map(drop))
    });
}

#[test]
fn answer_that_crosses_the_release_of_its_segment_is_not_counted_as_rejected() {
    run_isolated(|| {
        let (mut service, vm) = MockService::start(PAGE_COUNT)?;
        let segments = vec![service.evict_into_segment(&vm, 0..PAGE_COUNT)?];
        vm.client.restore_range(vm.get_region())?;
        service
            .peer
            .receive_until(|message, _| matches!(message, ClientMessage::Release { .. }).then_some(()))?;
        let evicted_count = service.evict_pages_after(&vm, 0..PAGE_COUNT, |service| {
            service.receive_request()?;
            let references = create_references(0..PAGE_COUNT);
            service.peer.send_message(&ServiceMessage::Published { segments, references })
        })?;
        assert_eq!((evicted_count, vm.client.get_statistics().rejected_delivery_count), (PAGE_COUNT, 0));
        vm.verify_all()
    });
}
