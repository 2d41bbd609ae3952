//! The work of the client's other threads on single pages, in the same holds of the locks as theirs.

use std::io::ErrorKind;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use coldpool_linux::mapping::advise;
use coldpool_linux::thread::Yielder;
use coldpool_segment::{PAGE_SIZE, Page, PageIndex};
use rustix::mm::Advice;

use super::scheduling::{allow_switch, wait_until};
use super::vm::{Vm, draw_index};
use crate::addresses::{Addresses, get_page_range};
use crate::page_state::{Access, PageState, SegmentLocation, Ticket};
use crate::runtime::restorer::{Candidates, evict_clean_pages, restore_pages, restore_range_until};
use crate::runtime::spill_thread::{RecordMover, finish_batch};
use crate::shard::{GraceBoundary, ValidatedPage};
use crate::store::loader::{Loader, Source};
use crate::store::spill_file::SpillWriter;
use crate::test_support::create_segment;
use crate::test_support::segment::Tier;

/// Delivers a segment, and returns the location of its first page. Its slot stays occupied until [`release_segments`].
fn add_segment(vm: &Vm, pages: &[Page]) -> SegmentLocation {
    let segment = create_segment(Tier::Lz4, &[], pages);
    let id = segment.get_id();
    vm.store.segments.insert_segment(segment);
    SegmentLocation { slot: vm.store.segments.find_segment(id).unwrap().0, page: PageIndex(0) }
}

/// A staged page that has been copied into a request.
pub struct Publication {
    ticket: Ticket,
    content: Page,
}

/// Pauses for about as long as a few accesses take.
pub fn wait_for_guest() {
    (0..draw_index(200)).for_each(|_| allow_switch());
}

pub fn stage_page(vm: &Vm, address: usize) {
    let page = get_page_range(address);
    vm.lock().shards[&page].stage_range(&page);
}

pub fn unstage_page(vm: &Vm, address: usize) {
    let page = get_page_range(address);
    vm.lock().shards[&page].unstage_range(&page).unwrap();
}

pub fn begin_publication(vm: &Vm, address: usize) -> Option<Publication> {
    static TICKET_COUNT: AtomicU64 = AtomicU64::new(0);
    stage_page(vm, address);
    let (ticket, shard) =
        (Ticket(TICKET_COUNT.fetch_add(1, Ordering::Relaxed)), &mut vm.lock().shards[address]);
    shard.prepare_publication(&get_page_range(address))?;
    Some(Publication { ticket, content: *shard.publish_page(address, ticket)? })
}

/// Validates the answer in one hold, and commits it in another, after `run_between`.
pub fn publish_page(vm: &Vm, address: usize, run_between: impl FnOnce()) {
    let Some(Publication { ticket, content }) = begin_publication(vm, address) else { return };
    let proof = ValidatedPage {
        location: add_segment(vm, &[content]),
        checksum: vm.checksum_key.compute_checksum(&content),
    };
    let is_valid = vm.lock().shards[address].get_published_page(address, ticket) == Some(&content);
    run_between();
    let shard = &mut vm.lock().shards[address];
    shard.end_publication(address, ticket, is_valid.then_some(proof));
    shard.free_unused_staging(&get_page_range(address));
}

/// Evicts the pages in RAM into one segment. The guest must not run meanwhile.
pub fn publish_all_pages(vm: &Vm) {
    let addresses = (0..vm.page_count).map(|index| vm.get_address(index));
    let batch: Vec<_> =
        addresses.filter_map(|address| Some((address, begin_publication(vm, address)?))).collect();
    if batch.is_empty() {
        return;
    }
    let slot = add_segment(vm, &batch.iter().map(|(_, page)| page.content).collect::<Vec<_>>()).slot;
    for (index, (address, Publication { ticket, content })) in batch.into_iter().enumerate() {
        let location = SegmentLocation { slot, page: PageIndex::from_usize(index) };
        let proof = ValidatedPage { location, checksum: vm.checksum_key.compute_checksum(&content) };
        let shard = &mut vm.lock().shards[address];
        shard.end_publication(address, ticket, Some(proof));
        shard.free_unused_staging(&get_page_range(address));
    }
}

/// Copies the stored content of a page into a new segment, and switches its reference after `run_between`.
pub fn relocate_page(vm: &Vm, address: usize, run_between: impl FnOnce()) {
    let state = vm.lock();
    let Some(page_state) = state.shards[address].get_table().get_state(address) else { return };
    let (Some(from), Some(page)) =
        (page_state.get_segment_location(), vm.store.plan_load(address, page_state, Access::Write))
    else {
        return;
    };
    drop(state);
    if page_state.is_charged() {
        return;
    }
    let mut loader = Loader::for_faults(vm.checksum_key).unwrap();
    loader.load_pages(&mut [page]);
    let to = add_segment(vm, loader.get_pages());
    run_between();
    vm.lock().shards[address].relocate_page(address, from, to);
}

/// Frees slots for other segments. No publication or relocation may be between its delivery and its end.
pub fn release_segments(vm: &Vm) {
    vm.store.segments.close_unreferenced(&[]);
}

fn get_chunk(vm: &Vm, address: usize) -> Addresses {
    vm.lock().shards[address].get_table().get_region(address).unwrap().get_chunk_range(address)
}

/// Calls `run_during_write` without a lock. One write in four fails.
pub fn spill_page(vm: &Vm, address: usize, writer: &mut SpillWriter, run_during_write: impl FnOnce()) {
    stage_page(vm, address);
    writer.begin_batch().unwrap();
    let chunk = get_chunk(vm, address);
    let Some(batch) = vm.lock().shards[&chunk].select_spill_batch(&chunk, 2) else { return };
    let is_written = vm.lock().shards[&chunk].copy_spill_batch(&batch, writer) && draw_index(4) > 0;
    if is_written {
        writer.write_batch(&vm.store.access_spill_file(|file| file.get_file()).unwrap()).unwrap();
    }
    run_during_write();
    finish_batch(&mut vm.lock(), &batch, writer, is_written);
}

/// Moves the records of the segment that has the page at `address`, and calls `run_during_write` without a lock. One write
/// in four fails.
pub fn spill_records(vm: &Vm, address: usize, writer: &mut SpillWriter, run_during_write: impl FnOnce()) {
    let state = vm.lock();
    let page = state.shards[address]
        .get_table()
        .get_state(address)
        .and_then(|state| vm.store.plan_load(address, state, Access::Write));
    let Some(Source::Segment { segment, .. }) = page.map(|page| page.source) else { return };
    drop(state);
    let write_slots = |writer: &mut SpillWriter| {
        let file = vm.store.access_spill_file(|file| file.get_file()).unwrap();
        let result = if draw_index(4) > 0 { writer.write_batch(&file) } else { Err(ErrorKind::Other.into()) };
        run_during_write();
        result
    };
    let mut mover = RecordMover::new(vm, &segment).unwrap();
    drop(segment);
    let _ = mover.write_batch(vm, writer, write_slots);
}

pub fn evict_clean_page(vm: &Vm, address: usize, loader: &mut Loader) {
    evict_clean_pages(vm, Some(loader), &get_page_range(address), Candidates::All);
}

pub fn prefetch_page(vm: &Vm, address: usize, loader: &mut Loader) {
    let mut state = vm.lock();
    let reservation = state.try_reserve_with_margin(PAGE_SIZE).unwrap();
    let pages =
        state.shards[address].get_table().list_pages(&get_page_range(address), |state| !state.is_charged());
    let plan = state.shards[address].plan_speculation(
        pages,
        [Access::Read, Access::Write][draw_index(2)],
        reservation,
    );
    drop(state);
    restore_pages(vm, loader, &mut Yielder::default(), plan, |_, _| ());
}

/// Plans the load of a stored page, and installs it after `run_between`. The load comes before or after that.
pub fn load_page(vm: &Vm, address: usize, loader: &mut Loader, run_between: impl FnOnce()) {
    let mut state = vm.lock();
    if !state.shards[address].get_table().get_state(address).is_some_and(PageState::is_stored) {
        return;
    }
    let reservation = state.try_reserve_with_margin(PAGE_SIZE).unwrap();
    let mut plan = state.shards[address].plan_restore([address], Access::Write, reservation);
    drop(state);
    if draw_index(2) == 0 {
        loader.load_pages(&mut plan.pages);
        run_between();
    } else {
        run_between();
        loader.load_pages(&mut plan.pages);
    }
    assert!(vm.lock().shards[address].finish_restore(plan, loader.get_pages()).is_empty(), "a load failed");
}

pub fn restore_page(vm: &Vm, address: usize) {
    restore_range_until(vm, &get_page_range(address), Instant::now()).unwrap();
}

pub fn unmap_zero_pages(vm: &Vm, address: usize) {
    vm.lock().shards[address].expire_zero_pages(Instant::now() + Duration::from_secs(3600));
}

/// Lets the pages that were written after their discard leave RAM again.
pub fn run_grace_period(vm: &Vm, address: usize) {
    let chunk = get_chunk(vm, address);
    vm.lock().shards[&chunk].mark_grace_period(&chunk, GraceBoundary::Begin);
    wait_until("the end of a discard", || (!vm.guest.is_discarding()).then_some(()));
    vm.lock().shards[&chunk].mark_grace_period(&chunk, GraceBoundary::End);
}

/// Makes the kernel drop the page, in the region or in the staging area, if it is lazily freed.
pub fn reclaim_page(vm: &Vm, address: usize) {
    let page = get_page_range(address);
    let staged_page =
        vm.lock().shards[address].get_table().get_region(address).unwrap().memory.get_staging_range(&page);
    allow_switch();
    // SAFETY: the advice drops only content that its owner has given up.
    [page, staged_page].into_iter().for_each(|range| unsafe { advise(range, Advice::LinuxPageOut) }.unwrap());
}
