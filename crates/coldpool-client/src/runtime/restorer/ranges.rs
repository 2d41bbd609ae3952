//! Brings whole ranges back into RAM, and waits for the allowance that they need.

use std::thread;
use std::time::{Duration, Instant};

use coldpool_linux::thread::Yielder;
use coldpool_segment::PAGE_SIZE;

use super::parallel_pass::restore_in_parallel;
use crate::addresses::{Addresses, CHUNK_SIZE, STEP_PAGES, STEP_SIZE, split_aligned};
use crate::allowance::{Purpose, Reservation};
use crate::core::Claimant;
use crate::error::{Context, Error};
use crate::page_state::{Access, PageState};
use crate::runtime::shared::Shared;
use crate::runtime::state::ClientState;
use crate::runtime::worker_counts::WorkerKind;
use crate::shard::{InstallError, RestoreError, RestorePlan};
use crate::store::loader::{LoadError, Loader};

/// How long an explicit restore waits for a larger allowance.
pub const ALLOWANCE_TIMEOUT: Duration = Duration::from_secs(3);
/// A restore regains this much of its timeout with each page, so it fails if grants average less than 4 MiB/s.
const PAGE_GRANT_DURATION: Duration = Duration::from_millis(1);
/// What that rate grants within [`ALLOWANCE_TIMEOUT`].
const MIN_GRANT_BYTES: usize = 12 << 20;
/// How long the operator's restore waits for the next grant. A VM that spills for it can stall behind its disk.
const NEXT_GRANT_TIMEOUT: Duration = Duration::from_secs(10);
/// How long an explicit restore waits for one owned segment to be freed, which needs no service.
const HEADROOM_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a restore that would fail waits for idle bulk workers to return their memory.
const WORKER_EXIT_TIMEOUT: Duration = Duration::from_secs(2);
/// After this much, the threads of a parallel pass wait for each other, and the calling thread restores what they left.
const WINDOW_SIZE: usize = 256 << 20;
/// Limit on the spilled pages that are sorted together. Their list takes 256 KiB.
const MAX_SORTED_PAGES: usize = 16384;

/// Loads and maps the pages of `plan`. `handle_failures` gets those that failed, under the same hold of the lock.
pub fn restore_pages<T>(
    shared: &Shared,
    loader: &mut Loader,
    yielder: &mut Yielder,
    mut plan: RestorePlan,
    handle_failures: impl FnOnce(&mut ClientState, Vec<(usize, RestoreError)>) -> T,
) -> T {
    loader.load_pages(&mut plan.pages);
    shared.run_step(yielder, |state| {
        let failures = state.shards.finish_restore(plan, loader.get_pages());
        handle_failures(state, failures)
    })
}

/// Keeps eviction away from a region for as long as the guard exists.
pub struct RestoreGuard<'a> {
    shared: &'a Shared,
    /// The whole region, each of whose parts inherits its `restore_count` in a split.
    addresses: Addresses,
}

impl<'a> RestoreGuard<'a> {
    pub fn new(shared: &'a Shared, address: usize) -> Self {
        let addresses = shared.lock().shards.protect_region(address);
        Self { shared, addresses }
    }
}

impl Drop for RestoreGuard<'_> {
    fn drop(&mut self) {
        self.shared.lock().shards.unprotect_regions(&self.addresses);
    }
}

/// Brings every page of `ranges`, each of which lies in one region, back into RAM. Zero pages stay absent.
pub fn restore_ranges(shared: &Shared, ranges: &[Addresses]) -> Result<(), Error> {
    run_restore_passes(shared, ranges, |range| restore_range_while_granted(shared, range))
}

/// Like [`restore_ranges`], but waits for as long as the allowance grows, however slowly. No thread of the program
/// waits for the operator's command.
pub fn restore_ranges_for_operator(shared: &Shared, ranges: &[Addresses]) -> Result<(), Error> {
    run_restore_passes(shared, ranges, |range| {
        let mut restore = RangeRestore::begin(shared, range, Instant::now())?;
        restore.next_grant_timeout = Some(NEXT_GRANT_TIMEOUT);
        restore.run_pass(range, Instant::now())
    })
}

fn run_restore_passes(
    shared: &Shared,
    ranges: &[Addresses],
    restore_range: impl Fn(&Addresses) -> Result<(), Error>,
) -> Result<(), Error> {
    const MAX_PASS_COUNT: usize = 4;
    let _guards: Vec<_> = ranges.iter().map(|range| RestoreGuard::new(shared, range.start)).collect();
    let mut missing_bytes = 0;
    // A shortage can spill pages that were just restored, and a discard can keep the kernel from mapping one.
    for _ in 0..MAX_PASS_COUNT {
        ranges.iter().try_for_each(&restore_range)?;
        missing_bytes = ranges.iter().map(|range| unstage_and_count_missing_bytes(shared, range)).sum();
        if missing_bytes == 0 {
            return Ok(());
        }
    }
    Err(Error::OutOfMemory(missing_bytes))
}

/// A pass waits for all of its memory before it begins, which can take the other VMs longer than one timeout.
fn restore_range_while_granted(shared: &Shared, addresses: &Addresses) -> Result<(), Error> {
    let get_allowance_bytes =
        || shared.run_step(&mut Yielder::default(), |state| state.core.account.allowance.get_bytes());
    loop {
        let expected_bytes = get_allowance_bytes() + MIN_GRANT_BYTES;
        match restore_range_until(shared, addresses, Instant::now() + ALLOWANCE_TIMEOUT) {
            Err(Error::OutOfMemory(_)) if get_allowance_bytes() >= expected_bytes => {}
            result => return result,
        }
    }
}

/// One pass of [`restore_ranges`] over `addresses`, which waits for a larger allowance until `grant_deadline`.
pub fn restore_range_until(
    shared: &Shared,
    addresses: &Addresses,
    grant_deadline: Instant,
) -> Result<(), Error> {
    let _guard = RestoreGuard::new(shared, addresses.start);
    RangeRestore::begin(shared, addresses, grant_deadline)?.run_pass(addresses, grant_deadline)
}

/// A shortage stages pages behind a restore too, and those of a spill batch are about to be missing.
fn unstage_and_count_missing_bytes(shared: &Shared, addresses: &Addresses) -> usize {
    let mut yielder = Yielder::default();
    for part in split_aligned(addresses, CHUNK_SIZE) {
        shared.run_step(&mut yielder, |state| _ = state.shards[&part].unstage_all(&part));
    }
    count_missing_bytes(shared, addresses)
}

fn count_missing_bytes(shared: &Shared, addresses: &Addresses) -> usize {
    let mut yielder = Yielder::default();
    let count_pages = |part| {
        shared.run_step(&mut yielder, |state| {
            state.shards[&part].get_table().list_pages(&part, PageState::needs_loading).len()
        })
    };
    split_aligned(addresses, CHUNK_SIZE).map(count_pages).sum::<usize>() * PAGE_SIZE
}

/// An explicit restore in progress.
struct RangeRestore<'a> {
    shared: &'a Shared,
    loader: Loader,
    yielder: Yielder,
    /// The pages that it has yet to load.
    pending: Reservation,
    /// How long the next group of pages waits for a larger allowance.
    grant_timeout: Duration,
    max_grant_timeout: Duration,
    /// Replaces the deadline of each wait, and restarts whenever the allowance reaches a new maximum.
    next_grant_timeout: Option<Duration>,
}

impl<'a> RangeRestore<'a> {
    fn begin(shared: &'a Shared, addresses: &Addresses, grant_deadline: Instant) -> Result<Self, Error> {
        let loader =
            Loader::for_background(shared.checksum_key, STEP_PAGES).context("map a restore buffer")?;
        let mut yielder = Yielder::default();
        let grant_timeout = grant_deadline.saturating_duration_since(Instant::now());
        let missing_bytes = count_missing_bytes(shared, addresses);
        let pending = shared.run_step(&mut yielder, |state| {
            state.core.account.mark_changed();
            state.core.account.reserve_bytes(Purpose::PendingRestore, missing_bytes)
        });
        Ok(Self {
            shared,
            loader,
            yielder,
            pending,
            grant_timeout,
            max_grant_timeout: grant_timeout,
            next_grant_timeout: None,
        })
    }

    fn run_pass(&mut self, addresses: &Addresses, grant_deadline: Instant) -> Result<(), Error> {
        self.wait_for_memory(self.estimate_growth(), grant_deadline)?;
        self.restore_spilled_pages(addresses)?;
        split_aligned(addresses, WINDOW_SIZE).try_for_each(|window| {
            let restored_count = restore_in_parallel(self.shared, &window, &mut self.pending);
            self.set_grant_timeout(self.grant_timeout, restored_count);
            split_aligned(&window, STEP_SIZE).try_for_each(|step| self.restore_step(&step))
        })
    }

    /// Adds what `page_count` restored pages regain to `remaining_timeout`.
    fn set_grant_timeout(&mut self, remaining_timeout: Duration, page_count: usize) {
        let regained_duration = PAGE_GRANT_DURATION.mul_f64(page_count as f64);
        self.grant_timeout = (remaining_timeout + regained_duration).min(self.max_grant_timeout);
    }

    /// The awaited memory, less the share of the segments that restoring it empties.
    fn estimate_growth(&self) -> usize {
        let state = self.shared.lock();
        let segment_bytes = self.shared.store.segments.sum_bytes();
        let page_bytes = segment_bytes.checked_div(state.core.account.get_page_counts().evicted).unwrap_or(0);
        // Only the service can turn a shared segment into allowance.
        let is_freed = self.shared.store.segments.is_owned() || self.shared.is_connected();
        let freed_bytes =
            if is_freed { segment_bytes.min(self.pending.get_bytes() / PAGE_SIZE * page_bytes) } else { 0 };
        self.pending.get_bytes().saturating_sub(freed_bytes)
    }

    fn wait_for_memory(&mut self, bytes: usize, mut deadline: Instant) -> Result<(), Error> {
        let mut max_allowance_bytes = None;
        // The memory of the bulk workers may be all that is missing.
        let worker_exit_deadline = Instant::now() + WORKER_EXIT_TIMEOUT;
        let find_shortage = |state: &mut ClientState| {
            let is_short = state.try_reserve(Claimant::Restore, bytes).is_none();
            is_short.then(|| state.workers.get_count(WorkerKind::Bulk) > 0)
        };
        while bytes > 0
            && let Some(has_bulk_workers) = self.shared.run_step(&mut self.yielder, find_shortage)
        {
            if let Some(timeout) = self.next_grant_timeout
                && let allowance_bytes = Some(self.shared.lock().core.account.allowance.get_bytes())
                && allowance_bytes > max_allowance_bytes
            {
                (max_allowance_bytes, deadline) = (allowance_bytes, Instant::now() + timeout);
            }
            let awaits_workers = has_bulk_workers && Instant::now() < worker_exit_deadline;
            if !awaits_workers && (Instant::now() >= deadline || !self.shared.is_connected()) {
                return Err(Error::OutOfMemory(self.pending.get_bytes().max(bytes)));
            }
            thread::sleep(Duration::from_millis(5));
        }
        Ok(())
    }

    /// Restores spilled pages in file order, so that one read serves many. Freed slots are reused, so
    /// neighbouring pages of a VM that has spilled for a while lie all over the file.
    fn restore_spilled_pages(&mut self, addresses: &Addresses) -> Result<(), Error> {
        let mut parts = split_aligned(addresses, CHUNK_SIZE).peekable();
        while parts.peek().is_some() && self.shared.lock().core.account.get_page_counts().spilled > 0 {
            let mut pages = Vec::with_capacity(MAX_SORTED_PAGES);
            while let Some(part) =
                parts.next_if(|part| pages.len() + part.len() / PAGE_SIZE <= MAX_SORTED_PAGES)
            {
                self.shared.run_step(&mut self.yielder, |state| {
                    pages.extend(state.shards[&part].get_table().iterate_states(&part).filter_map(
                        |(address, state)| match state {
                            PageState::Spilled(location) => Some((location.slot, address)),
                            _ => None,
                        },
                    ));
                });
            }
            pages.sort_unstable();
            for group in pages.chunks_mut(STEP_PAGES) {
                group.sort_unstable_by_key(|(_, address)| *address);
                self.restore_group(group.iter().map(|(_, address)| *address))?;
            }
        }
        Ok(())
    }

    fn restore_step(&mut self, step: &Addresses) -> Result<(), Error> {
        // A batch in progress must not commit pages after they were found in RAM.
        self.shared.run_step(&mut self.yielder, |state| _ = state.shards[step].unstage_all(step));
        while self.restore_group(step.clone().step_by(PAGE_SIZE))? {}
        self.shared.run_step(&mut self.yielder, |state| {
            // The caller finds the pages that stay staged.
            let _ = state.shards[step].unstage_all(step);
            state.shards[step].mark_restored(step).map_or(Ok(()), |address| Err(Error::Unrestorable(address)))
        })
    }

    /// Restores the stored ones of at most [`STEP_PAGES`] ascending `addresses`. Returns whether one was
    /// relocated during its load, and is therefore still evicted.
    fn restore_group(&mut self, addresses: impl Iterator<Item = usize> + Clone) -> Result<bool, Error> {
        let headroom_deadline = Instant::now() + HEADROOM_TIMEOUT;
        // The control thread frees the owned segments that the restore has emptied.
        let lacks_headroom = |state: &mut ClientState| !state.core.request_segment_headroom(STEP_SIZE);
        while self.pending.get_bytes() > 0 && self.shared.run_step(&mut self.yielder, lacks_headroom) {
            if Instant::now() >= headroom_deadline {
                return Err(Error::OutOfMemory(self.pending.get_bytes()));
            }
            thread::sleep(Duration::from_millis(1));
        }
        let grant_deadline = Instant::now() + self.grant_timeout;
        let plan = loop {
            match self.plan_group(addresses.clone()) {
                Ok(plan) => break plan,
                Err(bytes) => self.wait_for_memory(bytes, grant_deadline)?,
            }
        };
        self.set_grant_timeout(grant_deadline.saturating_duration_since(Instant::now()), plan.pages.len());
        let planned_states: Vec<_> = plan.pages.iter().map(|page| (page.address, page.state)).collect();
        restore_pages(self.shared, &mut self.loader, &mut self.yielder, plan, |state, failures| {
            let Some((address, error)) = failures
                .iter()
                .find(|(_, error)| !matches!(error, RestoreError::Install(InstallError::Busy)))
            else {
                return Ok(planned_states.iter().any(|(address, planned_state)| {
                    let current_state = state.shards[*address].get_table().get_state(*address);
                    matches!(current_state, Some(PageState::Evicted { .. }))
                        && current_state != Some(*planned_state)
                }));
            };
            // The disk may recover before the guest needs the page.
            if !matches!(error, RestoreError::Load(LoadError::Spill(_))) {
                let _ = state.shards[*address].handle_restore_error(*address, error);
            } else {
                state.shards[*address]
                    .messages
                    .push_message(format!("the page at {address:#x} stays on the spill disk: {error}"));
            }
            Err(Error::Unrestorable(*address))
        })
    }

    /// Plans the stored ones of `addresses`, or returns their size if they do not fit.
    fn plan_group(&mut self, addresses: impl Iterator<Item = usize>) -> Result<RestorePlan, usize> {
        self.shared.run_step(&mut self.yielder, |state| {
            let pages: Vec<_> = addresses
                .filter(|address| {
                    state.shards[*address]
                        .get_table()
                        .get_state(*address)
                        .is_some_and(PageState::needs_loading)
                })
                .collect();
            let bytes = pages.len() * PAGE_SIZE;
            let reservation = match bytes {
                0 => Reservation::default(),
                _ => state.try_reserve(Claimant::Restore, bytes).ok_or(bytes)?,
            };
            self.pending.release_bytes(bytes);
            Ok(state.shards.plan_restore(pages, Access::Write, reservation))
        })
    }
}

impl Drop for RangeRestore<'_> {
    fn drop(&mut self) {
        self.shared.run_step(&mut self.yielder, |state| {
            self.pending.shrink_to(0);
            state.core.account.mark_changed();
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::{create_shared, fill_page};

    #[test]
    fn last_check_of_a_restore_takes_pages_out_of_a_spill_batch() {
        let (shared, mapping) = create_shared(1);
        let (mut state, region) = (shared.lock(), mapping.get_addresses());
        fill_page(&mut state, region.start);
        state.shards[&region].stage_range(&region);
        state.shards[region.start].publish_page(region.start, crate::page_state::Ticket(1)).unwrap();
        drop(state);
        assert_eq!(unstage_and_count_missing_bytes(&shared, &region), 0);
        assert_eq!(
            shared.lock().shards[region.start].get_table().get_state(region.start),
            Some(PageState::Resident)
        );
    }
}
