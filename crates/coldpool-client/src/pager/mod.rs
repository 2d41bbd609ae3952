//! The state behind the client's lock. Each method changes the address space and the page table together,
//! so the two agree whenever the lock is free.

mod accounting;
mod bypass;
mod clean_pages;
mod failures;
mod faults;
mod huge_pages;
mod memory_limit;
mod pin_reserve;
mod prefetching;
mod refaults;
mod regions;
mod remainders;
mod remapping;
mod restoring;
mod spilling;
mod staging;
#[cfg(test)]
mod tests;
mod victims;
mod worker_counts;
mod zero_pages;

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use coldpool_linux::direct_io::DescriptorDirectory;
use coldpool_linux::kernel::bugs::DISCARD_DURING_MAPPING_SPLIT;
use coldpool_linux::kernel::get_kernel;
use coldpool_protocol::ClientStatistics;

use self::faults::FaultQueue;
pub use self::faults::{FaultTask, FaultWork};
pub use self::huge_pages::allocate_huge_page;
use self::memory_limit::MemoryWaiters;
use self::pin_reserve::PinReserve;
use self::refaults::RefaultTracker;
use self::regions::UnconfirmedDiscard;
use self::remainders::RemainderPages;
pub use self::restoring::{InstallError, RestoreError, RestorePlan};
use self::spilling::SpillState;
pub use self::spilling::{SpillBatch, SpillTask, UNSPILL_BATCH_PAGES};
use self::victims::VictimClock;
use self::worker_counts::WorkerCounts;
use self::zero_pages::ZeroPageQueue;
use crate::FailureAction;
use crate::addresses::{Addresses, get_page_range, iterate_pages};
use crate::allowance::AllowanceController;
use crate::heuristics::prefetch::Prefetcher;
use crate::heuristics::readahead::Readahead;
use crate::page_state::{PageState, Transition};
use crate::shard::page_table::{PageTable, Region};
use crate::standard_error::DeferredLines;
use crate::store::segment_table::SegmentTable;
use crate::store::spill_file::SpillFile;

pub struct Pager {
    pub table: PageTable,
    pub segments: SegmentTable,
    pub spill_file: Option<SpillFile>,
    pub spill: SpillState,
    pub faults: FaultQueue,
    pub readahead: Readahead,
    pub prefetcher: Prefetcher,
    /// The number of times that speculation was cancelled.
    speculation_epoch: u64,
    /// The event counters; [`Self::get_statistics`] adds the sizes.
    pub counters: ClientStatistics,
    pub allowance: AllowanceController,
    /// Memory that restores in progress are waiting for.
    pub awaited_bytes: usize,
    /// The size of a region that is being released beyond the allowance. So many charged bytes do not count.
    pub exempt_bytes: usize,
    /// Ranges outside the regions whose discard was reported, and whose pages the kernel may have yet to drop.
    unconfirmed_discards: Vec<UnconfirmedDiscard>,
    /// The faults outside the regions since a region was last removed.
    outside_fault_count: usize,
    /// The chunks that a discard may have left with part of a huge page, by their first address.
    unsplit_chunks: BTreeSet<usize>,
    remainder_pages: RemainderPages,
    buffer_bytes: usize,
    /// Use at which the client asks for a larger allowance.
    pressure_threshold_bytes: usize,
    pressure_time: Option<Instant>,
    /// When a fault last needed memory.
    growth_time: Option<Instant>,
    has_unreported_changes: bool,
    has_unreported_pressure: bool,
    has_reported_pressure: bool,
    has_wake_request: bool,
    memory_waiters: MemoryWaiters,
    pin_reserve: PinReserve,
    refaults: RefaultTracker,
    victim_clock: VictimClock,
    zero_pages: ZeroPageQueue,
    /// Memory that is read again within this time is not cold.
    pub reuse_period: Duration,
    /// When a read-only pass last left pages behind.
    pass_time: Option<Instant>,
    workers: WorkerCounts,
    /// The allowance of the pages that are being loaded.
    reserved_bytes: usize,
    /// Chunks that are not registered with the userfaultfd at the moment.
    bypassed_chunks: Option<Addresses>,
    descriptors: DescriptorDirectory,
    pub deferred_lines: DeferredLines,
    failure_action: FailureAction,
    /// Set from the first failed page until it is reported.
    failure_report_deadline: Option<Instant>,
}

impl Pager {
    /// `descriptors` serves the fault path, which cannot wait for another thread.
    pub fn new(descriptors: DescriptorDirectory, failure_action: FailureAction) -> Self {
        Self {
            table: PageTable::default(),
            segments: SegmentTable::default(),
            spill_file: None,
            spill: SpillState::default(),
            readahead: Readahead::new(!get_kernel().has_bug(&DISCARD_DURING_MAPPING_SPLIT)),
            prefetcher: Prefetcher::default(),
            speculation_epoch: 0,
            counters: ClientStatistics::default(),
            allowance: AllowanceController::default(),
            awaited_bytes: 0,
            exempt_bytes: 0,
            unconfirmed_discards: Vec::new(),
            outside_fault_count: 0,
            unsplit_chunks: BTreeSet::new(),
            remainder_pages: RemainderPages::default(),
            buffer_bytes: 0,
            pressure_threshold_bytes: usize::MAX,
            pressure_time: None,
            growth_time: None,
            has_unreported_changes: false,
            has_unreported_pressure: false,
            has_reported_pressure: false,
            has_wake_request: false,
            memory_waiters: MemoryWaiters::default(),
            pin_reserve: PinReserve::default(),
            refaults: RefaultTracker::default(),
            victim_clock: VictimClock::default(),
            zero_pages: ZeroPageQueue::default(),
            faults: FaultQueue::default(),
            reuse_period: Duration::ZERO,
            pass_time: None,
            workers: WorkerCounts::new(),
            reserved_bytes: 0,
            bypassed_chunks: None,
            descriptors,
            deferred_lines: DeferredLines::default(),
            failure_action,
            failure_report_deadline: None,
        }
    }

    /// Applies `transition` to one page. Returns whether the state changed.
    pub fn apply(&mut self, address: usize, transition: Transition) -> bool {
        self.apply_to_uniform_run(&get_page_range(address), transition)
    }

    /// Applies `transition` to each page of `addresses`, which must be registered.
    pub fn apply_to_range(&mut self, addresses: &Addresses, transition: Transition) {
        let mut remaining = addresses.clone();
        while let Some(run) = self.table.find_uniform_prefix(&remaining) {
            self.apply_to_uniform_run(&run, transition);
            remaining.start = run.end;
        }
    }

    /// Changes the state of `run`, with the references that its pages gain and lose.
    fn apply_to_uniform_run(&mut self, run: &Addresses, transition: Transition) -> bool {
        let Some((old_state, new_state)) = self.table.update_state(run, |state| state.apply(transition))
        else {
            return false;
        };
        let has_reference = |state: PageState| state.is_stored() || state.get_segment_location().is_some();
        if has_reference(old_state) || has_reference(new_state) {
            iterate_pages(run).for_each(|address| self.update_references(address, old_state, new_state));
        }
        self.mark_changed();
        true
    }

    fn update_references(&mut self, address: usize, old_state: PageState, new_state: PageState) {
        self.segments.update_references(old_state, new_state);
        if let (PageState::Spilled(location), Some(spill_file)) = (old_state, &mut self.spill_file) {
            spill_file.free_slot(location);
        }
        if old_state.is_stored() && matches!(new_state, PageState::Resident | PageState::Kept(_)) {
            self.get_region_mut(address).get_chunk_mut(address).probe.record_refault(address);
        }
    }

    /// For an address that was found registered since the lock was taken.
    fn get_region_mut(&mut self, address: usize) -> &mut Region {
        self.table.get_region_mut(address).expect("the address is registered")
    }
}
