//! Maps pages in bulk, for readahead and for explicit restores. Decoding happens without the lock.

mod spilled_pages;

use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{io, thread};

use coldpool_linux::mapping::MappedArray;
use coldpool_linux::thread::{ObservedThread, Yielder};
use coldpool_segment::{PAGE_SIZE, Page, PageReader, build_filled_page};

use crate::addresses::{Addresses, CHUNK_SIZE, iterate_pages, split_aligned};
use crate::error::{Context, Error};
use crate::page_state::{PageState, Transition};
use crate::pager::{FaultOutcome, Pager};
use crate::readahead::{STEP_SIZE, WORKER_BYTES};
use crate::segment_table::ValidatedSegment;
use crate::shared::Shared;

const WORKER_IDLE_TIMEOUT: Duration = Duration::from_millis(50);
/// How long an explicit restore waits for a larger allowance.
const ALLOWANCE_TIMEOUT: Duration = Duration::from_secs(3);

/// A page whose content is being prepared in the buffer.
struct PlannedPage {
    index: usize,
    state: PageState,
    segment: Option<Arc<ValidatedSegment>>,
    /// The page gets the shared zero page, and has no content in the buffer.
    is_shared_zero: bool,
}

struct Restorer {
    reader: PageReader,
    buffer: MappedArray<Page>,
    yielder: Yielder,
}

impl Restorer {
    fn new() -> io::Result<Self> {
        Ok(Self {
            reader: PageReader::default(),
            buffer: MappedArray::new(STEP_SIZE / PAGE_SIZE)?,
            yielder: Yielder::default(),
        })
    }

    /// Maps the evicted, filled and unpopulated pages of `step` that satisfy `is_selected`, as far as the
    /// allowance permits. A page that fails to decode is left for its fault to report. Returns the number of
    /// selected pages.
    fn restore_step(
        &mut self,
        shared: &Shared,
        step: &Addresses,
        is_selected: fn(PageState) -> bool,
        is_write: bool,
    ) -> usize {
        let mut pages =
            shared.run_step(&mut self.yielder, |pager| plan_pages(pager, step, is_selected, is_write));
        let page_count = pages.len();
        if page_count == 0 {
            return 0;
        }
        let mut buffer_indexes = pages.iter().filter(|page| !page.is_shared_zero).map(|page| page.index);
        if let Some(first) = buffer_indexes.next() {
            self.buffer.populate(first..buffer_indexes.next_back().unwrap_or(first) + 1);
        }
        // Decoding in segment order reads each block once.
        pages.sort_unstable_by_key(|page| match page.state {
            PageState::Evicted { location, .. } => Some(location),
            _ => None,
        });
        pages.retain(|page| page.is_shared_zero || self.prepare_page(shared, page));
        pages.sort_unstable_by_key(|page| page.index);
        shared
            .run_step(&mut self.yielder, |pager| install_pages(pager, step.start, &pages, &mut self.buffer));
        page_count
    }

    fn prepare_page(&mut self, shared: &Shared, page: &PlannedPage) -> bool {
        let content = &mut self.buffer[page.index];
        match (page.state, &page.segment) {
            (PageState::Evicted { location, checksum }, Some(segment)) => {
                self.yielder.yield_if_due();
                let result = segment.read_verified_page(
                    &mut self.reader,
                    location.page,
                    shared.checksum_key,
                    checksum,
                );
                return result.map(|decoded| *content = *decoded).is_ok();
            }
            (PageState::Filled(pattern), _) => *content = build_filled_page(pattern),
            _ => content.fill(0),
        }
        true
    }

    /// Serves the readahead queue until it stays empty.
    fn run_readahead(&mut self, shared: &Shared) {
        let mut finished_step = None;
        loop {
            let mut pager = shared.pager.lock();
            finished_step.iter().for_each(|step| pager.readahead.finish_step(step));
            if pager.readahead.get_unclaimed_bytes() == 0 {
                shared.readahead_condition.wait_for(&mut pager, WORKER_IDLE_TIMEOUT);
            }
            let Pager { readahead, table, .. } = &mut *pager;
            let Some(step) = readahead.claim_step(|start| table.is_fresh_huge_chunk(start)) else { return };
            // Speculation must not take the room that faults need.
            if !pager.has_room(2 * step.addresses.len()) {
                pager.readahead.cancel();
                shared.unlock(pager);
            } else if !step.is_huge {
                // A worker that stays busy must not leave earlier chunks charged.
                pager.end_bypass();
                shared.unlock(pager);
                self.restore_step(shared, &step.addresses, |_| true, step.is_write);
            } else {
                pager.begin_bypass(&step.addresses);
                shared.unlock(pager);
            }
            finished_step = Some(step);
        }
    }
}

fn plan_pages(
    pager: &Pager,
    step: &Addresses,
    is_selected: fn(PageState) -> bool,
    is_write: bool,
) -> Vec<PlannedPage> {
    let Some(region) = pager.table.get_region(step.start) else { return Vec::new() };
    let plan_page = |(index, (_, state))| {
        let segment = match state {
            PageState::Evicted { location, .. } => Some(pager.segments.get_segment(location.slot).clone()),
            PageState::Filled(_) | PageState::Zeroed | PageState::Unpopulated => None,
            _ => return None,
        };
        let is_shared_zero = !is_write && (state == PageState::Unpopulated || state.is_unmapped_zeros());
        is_selected(state).then_some(PlannedPage { index, state, segment, is_shared_zero })
    };
    region.iterate_states(step).enumerate().filter_map(plan_page).collect()
}

/// Maps the pages whose state is still the planned one. Equal states in the same segment imply equal content.
fn install_pages(pager: &mut Pager, start: usize, pages: &[PlannedPage], buffer: &mut [Page]) {
    let is_current = |page: &&PlannedPage| {
        pager.table.get_state(start + page.index * PAGE_SIZE) == Some(page.state)
            && match (page.state, &page.segment) {
                (PageState::Evicted { location, .. }, Some(segment)) => {
                    Arc::ptr_eq(segment, pager.segments.get_segment(location.slot))
                }
                _ => true,
            }
    };
    let pages: Vec<_> = pages.iter().filter(is_current).collect();
    for run in pages.chunk_by(|first, second| {
        first.index + 1 == second.index && first.is_shared_zero == second.is_shared_zero
    }) {
        let (address, length) = (start + run[0].index * PAGE_SIZE, run.len() * PAGE_SIZE);
        if !pager.check_room(length) {
            return;
        }
        let memory = &pager.table.get_region(address).expect("a page with a state is registered").memory;
        if run[0].is_shared_zero {
            let byte_count = memory.install_zero_pages(&(address..address + length)).unwrap_or(0);
            pager.limit_zero_pages(byte_count);
            pager.record_zero_pages(&(address..address + byte_count));
        } else {
            let progress = memory.transfer_pages(address, &mut buffer[run[0].index..][..run.len()]);
            pager.apply_to_range(&(address..address + progress.unwrap_or(0)), Transition::Install);
        }
    }
}

/// Reserves one more readahead worker if the queue warrants it. [`spawn_worker`] must follow.
pub fn reserve_worker(pager: &mut Pager) -> bool {
    let max_count = pager.get_footprint().get_readahead_limit() / WORKER_BYTES;
    let is_reserved = pager.readahead.worker_count < pager.readahead.count_useful_workers().min(max_count)
        && WORKER_BYTES <= pager.get_buffer_room(0);
    if is_reserved {
        pager.readahead.worker_count += 1;
        pager.charge_buffer(WORKER_BYTES);
    }
    is_reserved
}

/// Readahead is optional, so a failure to start a worker is not an error.
pub fn spawn_worker(shared: &Arc<Shared>) -> Option<ObservedThread> {
    let release_worker = |shared: &Shared| {
        let mut pager = shared.pager.lock();
        pager.end_bypass();
        pager.readahead.worker_count -= 1;
        pager.release_buffer(WORKER_BYTES);
        shared.unlock(pager);
    };
    let worker_shared = Arc::clone(shared);
    let spawned = ObservedThread::spawn("coldpool-ahead", move || {
        if let Ok(mut restorer) = Restorer::new() {
            restorer.run_readahead(&worker_shared);
        }
        release_worker(&worker_shared);
    });
    spawned.inspect_err(|_| release_worker(shared)).ok()
}

/// Whether the page would lose content if its region stopped being managed.
pub fn needs_restore(state: PageState) -> bool {
    state.is_staged() || state.is_stored() && !state.is_unmapped_zeros()
}

/// Keeps eviction away from a region for as long as the guard exists.
pub struct RestoreGuard<'a> {
    shared: &'a Shared,
    address: usize,
}

impl<'a> RestoreGuard<'a> {
    pub fn new(shared: &'a Shared, address: usize) -> Self {
        if let Some(region) = shared.pager.lock().table.get_region_mut(address) {
            region.restore_count += 1;
        }
        Self { shared, address }
    }
}

impl Drop for RestoreGuard<'_> {
    fn drop(&mut self) {
        if let Some(region) = self.shared.pager.lock().table.get_region_mut(self.address) {
            region.restore_count = region.restore_count.saturating_sub(1);
        }
    }
}

/// Brings every page of `addresses`, which lie in one region, back into RAM. Zero pages stay absent.
pub fn restore_range(shared: &Shared, addresses: &Addresses) -> Result<(), Error> {
    let _guard = RestoreGuard::new(shared, addresses.start);
    let mut restorer = Restorer::new().context("map a restore buffer")?;
    let count_missing_pages = |pager: &mut Pager, part: &Addresses| {
        let states = iterate_pages(part).filter_map(|address| pager.table.get_state(address));
        states.filter(|state| needs_restore(*state) && !state.is_charged()).count()
    };
    let missing_count: usize = split_aligned(addresses, CHUNK_SIZE)
        .map(|part| shared.run_step(&mut restorer.yielder, |pager| count_missing_pages(pager, &part)))
        .sum();
    let mut room = AwaitedRoom::new(shared, missing_count);
    wait_for_room(shared, missing_count * PAGE_SIZE)?;
    restorer.restore_spilled_pages(shared, addresses, &mut room);
    split_aligned(addresses, STEP_SIZE).try_for_each(|step| {
        let page_count = restorer.restore_step(shared, &step, needs_restore, true);
        shared.run_step(&mut restorer.yielder, |pager| {
            room.release_pages(pager, page_count);
            restore_remaining_pages(pager, &step)
        })
    })
}

/// One restore's part of [`Pager::awaited_bytes`].
struct AwaitedRoom<'a> {
    shared: &'a Shared,
    page_count: usize,
}

impl<'a> AwaitedRoom<'a> {
    fn new(shared: &'a Shared, page_count: usize) -> Self {
        let mut pager = shared.pager.lock();
        pager.awaited_bytes += page_count * PAGE_SIZE;
        pager.mark_changed();
        shared.unlock(pager);
        Self { shared, page_count }
    }

    fn release_pages(&mut self, pager: &mut Pager, page_count: usize) {
        let released_count = page_count.min(self.page_count);
        self.page_count -= released_count;
        pager.awaited_bytes -= released_count * PAGE_SIZE;
        pager.mark_changed();
    }
}

impl Drop for AwaitedRoom<'_> {
    fn drop(&mut self) {
        let mut pager = self.shared.pager.lock();
        self.release_pages(&mut pager, self.page_count);
        self.shared.unlock(pager);
    }
}

fn wait_for_room(shared: &Shared, bytes: usize) -> Result<(), Error> {
    let deadline = Instant::now() + ALLOWANCE_TIMEOUT;
    while bytes > 0 && !shared.run_step(&mut Yielder::default(), |pager| pager.has_room(bytes)) {
        if Instant::now() >= deadline || !shared.is_connected() {
            return Err(Error::NoRoom(bytes));
        }
        thread::sleep(Duration::from_millis(5));
    }
    Ok(())
}

/// Restores what [`Restorer::restore_step`] leaves: staged pages, those that failed to decode, and those
/// that were spilled meanwhile.
fn restore_remaining_pages(pager: &mut Pager, step: &Addresses) -> Result<(), Error> {
    let _ = pager.unstage_range(step);
    for address in iterate_pages(step) {
        match pager.table.get_state(address) {
            Some(state) if state.is_unmapped_zeros() || state.is_zero_mapped() => {
                pager.apply(address, Transition::RestoreZeros);
            }
            Some(state) if needs_restore(state) => {
                if !state.is_charged() && !pager.has_room(PAGE_SIZE) {
                    return Err(Error::NoRoom(PAGE_SIZE));
                }
                if pager.restore_page(address, true) == FaultOutcome::Obsolete {
                    return Err(Error::Unrestorable(address));
                }
            }
            _ => {}
        }
        if pager.table.get_state(address) == Some(PageState::Poisoned) {
            return Err(Error::Unrestorable(address));
        }
    }
    Ok(())
}
