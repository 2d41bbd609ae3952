//! A client's state without its threads, so that a test chooses the order of events.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;

use coldpool_linux::mapping::{Mapping, advise};
use coldpool_linux::memfd::{SealedFile, create_memfd};
use coldpool_linux::memory_map::MappingProperties;
use coldpool_protocol::SpillPolicy;
use coldpool_segment::{Base, PAGE_SIZE, Page, SegmentId};
use rustix::mm::Advice;

use crate::addresses::{CHUNK_SIZE, get_page_range};
use crate::core::SpillTask;
use crate::memory::{AdoptedRange, Cancellation, KernelHandles};
use crate::page_state::Transition;
use crate::runtime::shared::Shared;
use crate::runtime::spill_thread::run_task;
use crate::runtime::state::ClientState;
use crate::shard::Region;
use crate::store::segment_table::ValidatedSegment;
use crate::store::spill_file::{SpillFile, SpillWriter};
use crate::{FailureAction, FaultScope};

#[path = "../../coldpool-segment/tests/format/support.rs"]
#[expect(dead_code, reason = "the tests of the format use the rest")]
pub mod segment;

pub fn create_segment(tier: segment::Tier, bases: &[Arc<Base>], pages: &[Page]) -> ValidatedSegment {
    let mut file = create_memfd("segment").unwrap();
    let id = SegmentId(file.metadata().unwrap().ino());
    file.write_all(&segment::encode_segment((id, segment::DOMAIN_ID), tier, bases, pages)).unwrap();
    let find_base = |id| bases.iter().find(|base| base.get_id() == id).cloned();
    ValidatedSegment::validate(SealedFile::seal(file).unwrap().into(), segment::DOMAIN_ID, find_base).unwrap()
}

/// Returns a client with an unlimited allowance, and its untouched region of huge pages.
pub fn create_shared(chunk_count: usize) -> (Shared, &'static Mapping) {
    let mapping = Box::leak(Box::new(Mapping::with_huge_page_offset(chunk_count * CHUNK_SIZE, 0).unwrap()));
    mapping.set_huge_pages(true);
    let shared = Shared::new(
        KernelHandles::open_all(FaultScope::UserModeOnly, 1).unwrap(),
        FailureAction::RaiseSigbus,
    )
    .unwrap();
    shared.lock().core.account.allowance.add_grant(usize::MAX);
    register_mapping(&shared, mapping, true);
    (shared, mapping)
}

/// `mapping` must hold no Rust value, and stay mapped while `shared` is used.
pub fn register_mapping(shared: &Shared, mapping: &Mapping, uses_huge_pages: bool) {
    // SAFETY: the caller guarantees that.
    let range = unsafe { AdoptedRange::new(mapping.get_addresses()) };
    let properties = MappingProperties { uses_huge_pages, is_inherited: false };
    let region = shared.create_region(&range, properties, false, &Cancellation::default()).unwrap();
    shared.lock().shards.add_region(region).unwrap();
}

/// Gives the client a spill file that reserves nothing, and returns a function that spills one batch.
pub fn add_spill_file(shared: &Shared) -> impl FnMut() {
    let mut state = shared.lock();
    shared.store.replace_spill_file(Some(SpillFile::new(create_memfd("spill").unwrap())));
    state.core.disk.set_policy(SpillPolicy { free_floor_bytes: 0, is_thin: true });
    state.core.record_spill_recovery();
    let region_bytes = state.core.account.get_footprint().region_bytes;
    state.core.account.allowance.set_reserved_spill_bytes(region_bytes);
    let mut writer = SpillWriter::new().unwrap();
    move || _ = run_task(shared, SpillTask::WriteBatch, &mut writer)
}

pub fn get_region_mut(state: &mut ClientState, address: usize) -> &mut Region {
    state.shards[address].get_table_mut().get_region_mut(address).unwrap()
}

/// Maps content that is no fill pattern at the untouched page `address`.
pub fn fill_page(state: &mut ClientState, address: usize) {
    let mut page = [0; PAGE_SIZE];
    page[0] = 1;
    state.shards[address]
        .get_table()
        .get_region(address)
        .unwrap()
        .memory
        .install_pages(address, &[page])
        .unwrap();
    state.shards[address].get_table_mut().apply_transition(address, Transition::Install);
}

/// Writes to the page at `address` from the kernel. Returns false if that needs a userfaultfd fault.
pub fn touch_page(address: usize) -> bool {
    // SAFETY: populating does not change the content of memory.
    unsafe { advise(get_page_range(address), Advice::LinuxPopulateWrite) }.is_ok()
}

thread_local! { static ALLOCATION_COUNT: Cell<usize> = const { Cell::new(0) }; }

struct CountingAllocator;

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

// SAFETY: every call goes to `System`, and the counter needs no allocation.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        ALLOCATION_COUNT.set(ALLOCATION_COUNT.get() + 1);
        // SAFETY: this function has the same contract.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: this function has the same contract.
        unsafe { System.dealloc(pointer, layout) }
    }
}

/// Returns how often the calling thread allocates during `run`.
pub fn count_allocations(run: impl FnOnce()) -> usize {
    let initial_count = ALLOCATION_COUNT.get();
    run();
    ALLOCATION_COUNT.get() - initial_count
}
