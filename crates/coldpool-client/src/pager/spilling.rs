//! The last resort at the allowance: decides when the spill thread uses the disk, and does its steps that need
//! the lock. Nothing here waits for the disk.

mod throttle;

use std::fs::File;
use std::time::{Duration, Instant};

use coldpool_protocol::SpillPolicy;
use coldpool_protocol::footprint::{PUBLICATION_MARGIN, SPILL_BATCH_PAGES};
use coldpool_segment::{PAGE_SIZE, Page, find_fill_pattern};

use self::throttle::ReclaimThrottle;
use super::{Pager, RestorePlan};
use crate::addresses::{Addresses, get_page_range, intersect, iterate_pages, iterate_runs};
use crate::allowance::SpillStatus;
use crate::page_state::{Access, PageState, Ticket, Transition};
use crate::runtime::shared::UNPINNED_IO_MESSAGE;
use crate::shard::page_table::Chunk;
use crate::store::spill_file::{SpillFile, SpillWriter};

/// How long a shortage waits for a connected service, which may grant memory or compress pages.
const SERVICE_TIMEOUT: Duration = Duration::from_millis(250);
/// The same while compression is expected to work, which is slow on saturated cores.
const COMPRESSION_TIMEOUT: Duration = Duration::from_secs(1);
/// A shortage that comes this soon after a write does not wait for the service again, and no page returns sooner.
const SPILL_PERIOD: Duration = Duration::from_secs(1);
/// A client that spills although the service runs keeps only this much free, since the service may catch up.
const SPILL_AHEAD_BYTES: usize = 2 * SPILL_BATCH_PAGES * PAGE_SIZE;
pub const UNSPILL_BATCH_PAGES: usize = 64;
/// How soon the search is repeated after no page could be spilled, as when all are pinned.
const VICTIM_RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// A shorter search says nothing about the share of pinned pages.
const MIN_SCARCE_STEP_COUNT: usize = 4;
/// A disk that takes longer for one call counts as failed until it answers again.
const DISK_TIMEOUT: Duration = Duration::from_secs(2);
/// How soon a full or failed disk is tried again.
const DISK_RETRY_INTERVAL: Duration = Duration::from_secs(5);
/// The publisher's tickets count up from 0, and never reach the spill thread's.
const FIRST_TICKET: u64 = 1 << 59;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SpillTask {
    /// Close or adopt the files that the service sent. The last close of a file writes to its disk.
    CloseOfferedFiles,
    /// Find out whether a full or failed disk is usable again.
    Retry,
    /// Bring the reservation to its target.
    Resize,
    WriteBatch,
    /// Bring spilled pages back, because memory is available again.
    ReadBatch,
}

#[derive(Default)]
pub struct SpillState {
    pub policy: Option<SpillPolicy>,
    /// Files that the service sent after the first. The last one may replace it.
    pub offered_files: Vec<File>,
    /// Why the status is `Full` or `Failed`.
    pub error: String,
    /// Set while the spill thread waits for the disk.
    pub call_start_time: Option<Instant>,
    /// The file system of that call.
    pub call_device: Option<u64>,
    /// The same for each earlier spill thread whose call still hangs.
    pub abandoned_devices: Vec<Option<u64>>,
    /// When the latest of those calls began.
    pub abandoned_call_time: Option<Instant>,
    pub is_shut_down: bool,
    /// Pages that have returned from the disk, for the publisher.
    pub restored_pages: Vec<Addresses>,
    /// A batch is between [`Pager::select_spill_batch`] and [`Pager::finish_spill_batch`].
    is_writing: bool,
    /// A page of the last batch did not return.
    has_read_failure: bool,
    /// The client may publish, and its last attempts have not failed.
    pub can_compress: bool,
    /// When a commit last freed memory.
    compression_time: Option<Instant>,
    /// No commit has followed the last write, so a service that hangs costs one [`COMPRESSION_TIMEOUT`] in all.
    has_written_since_compression: bool,
    /// Where the search for spilled pages continues.
    read_cursor: usize,
    has_wake_request: bool,
    disk_retry_time: Option<Instant>,
    shortage_start_time: Option<Instant>,
    period_end_time: Option<Instant>,
    /// Set while the last search found no page to spill.
    victim_retry_time: Option<Instant>,
    /// No page returns from the disk before then.
    read_time: Option<Instant>,
    /// The last write left less than twice the fault reserve free.
    is_in_burst: bool,
    batch_count: u64,
    throttle: ReclaimThrottle,
}

impl SpillState {
    pub(super) fn begin_shortage(&mut self, start_time: Instant) {
        self.victim_retry_time.take_if(|_| self.shortage_start_time.is_none());
        if self.shortage_start_time.is_none_or(|time| start_time < time) {
            (self.shortage_start_time, self.has_wake_request) = (Some(start_time), true);
        }
    }

    /// Without a shortage, as for an excess, a search that has failed keeps its delay.
    pub(super) fn end_shortage(&mut self) {
        if self.shortage_start_time.take().is_some() {
            (self.victim_retry_time, self.throttle) = Default::default();
        }
    }

    /// Pages may have become spillable since the last search.
    pub(super) fn repeat_victim_search(&mut self) {
        self.victim_retry_time = self.victim_retry_time.map(|_| Instant::now());
        self.has_wake_request = true;
    }

    /// The service cannot resolve a shortage now, so none waits for it.
    pub fn begin_period(&mut self, now: Instant) {
        self.period_end_time = Some(now + SPILL_PERIOD);
    }

    pub(super) fn record_compression(&mut self, now: Instant) {
        (self.period_end_time, self.compression_time, self.has_written_since_compression) =
            (None, Some(now), false);
    }

    fn expects_compression(&self) -> bool {
        self.can_compress && !self.has_written_since_compression
    }

    pub(super) fn is_compressing(&self) -> bool {
        self.expects_compression()
            && self.compression_time.is_some_and(|time| time.elapsed() < COMPRESSION_TIMEOUT)
    }

    /// When the present shortage stops waiting for the service.
    fn get_service_deadline(&self) -> Option<Instant> {
        let timeout = if self.expects_compression() { COMPRESSION_TIMEOUT } else { SERVICE_TIMEOUT };
        self.shortage_start_time.map(|time| time + timeout)
    }

    pub fn take_wake_request(&mut self) -> bool {
        std::mem::take(&mut self.has_wake_request)
    }

    /// When [`Pager::plan_spill_task`] may have another result, although no state has changed.
    pub fn get_next_deadline(&self, now: Instant) -> Option<Instant> {
        let deadlines =
            [self.disk_retry_time, self.get_service_deadline(), self.victim_retry_time, self.read_time];
        deadlines.into_iter().flatten().filter(|time| *time > now).min()
    }
}

/// Staged pages of one chunk that are on their way to the disk. A page that the guest touches loses the ticket.
pub struct SpillBatch {
    addresses: Vec<usize>,
    ticket: Ticket,
    start_time: Instant,
}

impl Pager {
    pub fn plan_spill_task(&self, now: Instant, is_connected: bool) -> Option<SpillTask> {
        let needs_allocation = self.spill_file.as_ref()?.allocated_bytes
            < self.allowance.get_reserved_spill_bytes()
            && self.spill.policy.is_some_and(|policy| !policy.is_thin)
            && self.allowance.get_spill_status() == SpillStatus::Usable;
        let target_bytes = self.allowance.get_spill_target(&self.get_footprint());
        if self.spill.offered_files.len() > usize::from(self.can_replace_spill_file()) {
            Some(SpillTask::CloseOfferedFiles)
        } else if self.spill.disk_retry_time.is_some_and(|time| time <= now) {
            Some(SpillTask::Retry)
        } else if target_bytes != self.allowance.get_reserved_spill_bytes() || needs_allocation {
            Some(SpillTask::Resize)
        } else if self.should_spill(now, is_connected) {
            Some(SpillTask::WriteBatch)
        } else {
            (is_connected && self.should_unspill(now)).then_some(SpillTask::ReadBatch)
        }
    }

    fn should_unspill(&self, now: Instant) -> bool {
        self.table.get_counts().spilled > 0
            && self.spill.read_time.is_none_or(|time| time <= now)
            && self.allowance.get_reclaim_kind().is_none()
            && self.can_unspill()
    }

    /// Pages return only while they leave the memory that compression would otherwise have to free.
    fn can_unspill(&self) -> bool {
        let bytes = UNSPILL_BATCH_PAGES * PAGE_SIZE;
        // A disk that rejects writes may still be readable, but not for long.
        !self.is_disk_call_overdue()
            && self.spill.abandoned_devices.is_empty()
            // An explicit restore reads them in file order.
            && self.awaited_bytes == 0
            && (self.get_free_bytes() >= 2 * self.get_low_watermark() + bytes || self.has_full_allowance())
            && self.get_footprint().get_segment_headroom() >= bytes.cast_signed()
    }

    /// Whether pages of `addresses` may be about to return from the disk, given a connection to the service.
    pub fn expects_unspill(&self, addresses: &Addresses) -> bool {
        let has_spilled_pages = || {
            self.table.get_counts().spilled > 0
                && self.iterate_chunks(addresses.clone()).any(|(_, chunk)| chunk.counts.spilled > 0)
        };
        self.can_unspill() && !self.spill.has_read_failure && (self.spill.is_writing || has_spilled_pages())
    }

    /// Takes the parts of [`SpillState::restored_pages`] that lie in `addresses`.
    pub fn take_restored_pages(&mut self, addresses: &Addresses) -> Vec<Addresses> {
        let overlaps = |run: &mut Addresses| !intersect(run, addresses).is_empty();
        let runs: Vec<_> = self.spill.restored_pages.extract_if(.., overlaps).collect();
        let remainders = runs.iter().flat_map(|run| [run.start..addresses.start, addresses.end..run.end]);
        self.spill.restored_pages.extend(remainders.filter(|run| !run.is_empty()));
        runs.iter().map(|run| intersect(run, addresses)).collect()
    }

    /// Plans the restore of the next spilled pages, which lie in one chunk.
    pub fn plan_unspill_batch(&mut self) -> Option<RestorePlan> {
        let cursor = self.spill.read_cursor;
        let has_spilled_pages = |(_, chunk): &(Addresses, &Chunk)| chunk.counts.spilled > 0;
        let (chunk, _) = self
            .iterate_chunks(cursor..usize::MAX)
            .chain(self.iterate_chunks(0..cursor))
            .find(has_spilled_pages)?;
        let start = if chunk.contains(&cursor) { cursor } else { chunk.start };
        let mut pages = self.list_pages(&(start..chunk.end), |state| matches!(state, PageState::Spilled(_)));
        self.spill.read_cursor = pages.get(UNSPILL_BATCH_PAGES).copied().unwrap_or(chunk.end);
        pages.truncate(UNSPILL_BATCH_PAGES);
        self.has_available_bytes(pages.len() * PAGE_SIZE).then(|| self.plan_restore(pages, Access::Write))
    }

    /// Maps the pages of `plan`, and queues them for the pool. One that cannot be read stays where it is, and
    /// only an access to it stops the VM.
    pub fn finish_unspill_batch(&mut self, plan: RestorePlan, contents: &mut [Page]) {
        let pages: Vec<_> = plan.pages.iter().map(|page| page.address).collect();
        self.spill.has_read_failure = !self.finish_restore(plan, contents).is_empty();
        if self.spill.has_read_failure {
            self.spill.read_time = Some(Instant::now() + SPILL_PERIOD);
        }
        self.spill.restored_pages.extend(iterate_runs(&pages));
    }

    fn should_spill(&self, now: Instant, is_connected: bool) -> bool {
        let SpillState { period_end_time, victim_retry_time, .. } = self.spill;
        let is_in_period = period_end_time.is_some_and(|time| now < time);
        let is_due = self
            .spill
            .get_service_deadline()
            .is_some_and(|time| time <= now || is_in_period || !is_connected);
        let reserve_bytes = self.get_fault_reserve();
        let is_restored = self.count_evictable_pages() == 0
            && self.awaited_bytes == 0
            && self.table.get_counts().spilled == 0;
        // Without the service, writes come in bursts, between which the guest collects clean pages to drop.
        let ahead_bytes = match is_connected {
            // A restored VM would spill the pages that have just returned.
            true if is_in_period && !is_restored => reserve_bytes.min(SPILL_AHEAD_BYTES),
            true => 0,
            false if self.spill.is_in_burst => 2 * reserve_bytes,
            false => reserve_bytes,
        };
        let is_ahead = self.get_free_bytes() < ahead_bytes;
        let is_short = is_due && self.has_shortage()
            || is_ahead
            || self.exceeds_allowance() && self.table.get_counts().charged > 0;
        (is_short && !self.needs_clean_eviction() || self.should_spill_for_refaults())
            && !self.is_pin_reserve_owner_running()
            && self.count_free_slots() > 0
            && victim_retry_time.is_none_or(|time| time <= now)
    }

    /// Only a region that was populated before its registration, a repaid loan or the pin reserve can cause this.
    pub fn exceeds_allowance(&self) -> bool {
        self.get_footprint().get_used_bytes() > self.allowance.get_bytes() + PUBLICATION_MARGIN
            && !self.has_full_allowance()
    }

    /// Whether the client lacks a spill file, or has a failed one that it could replace.
    pub fn needs_spill_file(&self) -> bool {
        self.spill_file.as_ref().is_none_or(|_| self.can_replace_spill_file())
            && self.spill.offered_files.is_empty()
    }

    fn can_replace_spill_file(&self) -> bool {
        self.allowance.get_spill_status() == SpillStatus::Failed
    }

    pub fn can_spill(&self) -> bool {
        self.count_free_slots() > 0 && self.spill.victim_retry_time.is_none()
    }

    pub fn describe_missing_spill_space(&self) -> String {
        match self.allowance.get_spill_status() {
            _ if self.allowance.has_unpinned_io() => UNPINNED_IO_MESSAGE.to_owned(),
            SpillStatus::Absent if self.spill.error.is_empty() => "the service has no --spill-dir".to_owned(),
            SpillStatus::Usable => "no resident page can be spilled".to_owned(),
            SpillStatus::Failed => format!("the spill disk has failed: {}", self.spill.error),
            SpillStatus::Absent | SpillStatus::Full => self.spill.error.clone(),
        }
    }

    pub(super) fn count_free_slots(&self) -> usize {
        if self.allowance.get_usable_spill_bytes() == 0 { 0 } else { self.count_reserved_free_slots() }
    }

    /// The free slots, even while the disk counts as failed.
    pub fn count_reserved_free_slots(&self) -> usize {
        let used_count = self.spill_file.as_ref().map_or(0, SpillFile::get_used_count);
        (self.allowance.get_reserved_spill_bytes() / PAGE_SIZE).saturating_sub(used_count)
    }

    /// Stops counting on more disk space, or with `Failed` on any, until a retry succeeds.
    pub fn record_spill_error(&mut self, status: SpillStatus, error: String) {
        self.spill.disk_retry_time = Some(Instant::now() + DISK_RETRY_INTERVAL);
        self.set_spill_status(status, error);
    }

    pub fn record_spill_recovery(&mut self) {
        self.spill.disk_retry_time = None;
        self.set_spill_status(SpillStatus::Usable, String::new());
    }

    fn set_spill_status(&mut self, status: SpillStatus, error: String) {
        self.allowance.set_spill_status(status);
        self.spill.error = error;
        self.mark_changed();
    }

    /// When the present disk call, or else one that starts at `next_call_time`, will count as hung.
    pub fn get_disk_deadline(&self, next_call_time: Option<Instant>) -> Option<Instant> {
        let start_time = self.spill.call_start_time.or(next_call_time)?;
        (self.allowance.get_spill_status() != SpillStatus::Failed).then_some(start_time + DISK_TIMEOUT)
    }

    pub fn is_disk_call_overdue(&self) -> bool {
        self.spill.call_start_time.is_some_and(|time| time.elapsed() >= DISK_TIMEOUT)
    }

    /// Marks a disk that hangs as failed. The spill thread tests it as soon as the call returns.
    pub fn check_disk_timeout(&mut self, now: Instant) {
        if self.get_disk_deadline(None).is_some_and(|deadline| deadline <= now) {
            self.spill.disk_retry_time = Some(now);
            self.set_spill_status(SpillStatus::Failed, format!("no answer within {DISK_TIMEOUT:?}"));
        }
    }

    /// Whether a search has found fewer pages than it has visited chunks, `step_count`, while faults wait. Nearly all
    /// pages are then pinned, and dividing such a trickle among the transfers would finish none. The pages stay
    /// staged for the next search.
    pub fn are_victims_scarce(&self, step_count: usize) -> bool {
        step_count >= MIN_SCARCE_STEP_COUNT
            && (1..step_count).contains(&self.table.get_counts().staged)
            && self.get_memory_wait_start().is_some()
    }

    /// Takes the next batch out of the coldest chunk. Returns `None` if no chunk has staged pages that can be
    /// freed one by one.
    pub fn select_spill_batch(&mut self) -> Option<SpillBatch> {
        let chunk = self.find_coldest_chunk()?.addresses;
        if !self.split_staged_chunk(chunk.start) {
            let _ = self.unstage_range(&chunk);
            return None;
        }
        let states = self.table.get_region(chunk.start)?.iterate_states(&chunk);
        let page_count = SPILL_BATCH_PAGES.min(self.count_reserved_free_slots());
        let pages: Vec<_> = states.filter(|(_, state)| state.is_staged()).take(page_count).collect();
        let ticket = Ticket(FIRST_TICKET + self.spill.batch_count);
        self.spill.batch_count += 1;
        self.spill.is_writing = true;
        for &(address, state) in &pages {
            // The service may never answer the request that has the page.
            if let PageState::Publishing(request_ticket) = state {
                self.apply(address, Transition::Abort(request_ticket));
            }
            self.apply(address, Transition::Publish(ticket));
        }
        let addresses = pages.into_iter().map(|(address, _)| address).collect();
        Some(SpillBatch { addresses, ticket, start_time: Instant::now() })
    }

    /// Copies the pages of `batch` into `writer`. Those that repeat one word need no disk.
    /// Returns false, and copies nothing, if a transfer may still write to one.
    pub fn copy_spill_batch(&mut self, batch: &SpillBatch, writer: &mut SpillWriter) -> bool {
        if batch.addresses.first().is_some_and(|address| !self.check_references(*address)) {
            return false;
        }
        iterate_runs(&batch.addresses).for_each(|run| self.fail_damaged_pages(&run));
        let mut filled_pages = Vec::new();
        for &address in &batch.addresses {
            let (Some(region), Some(spill_file)) = (self.table.get_region(address), &mut self.spill_file)
            else {
                continue;
            };
            if region.get_state(address) == PageState::Publishing(batch.ticket) {
                let page = &region.memory.get_staged_pages(&get_page_range(address))[0];
                match find_fill_pattern(page) {
                    Some(pattern) => {
                        self.apply(address, Transition::Fill(pattern));
                        filled_pages.push(address);
                    }
                    None => writer.add_page(spill_file, address, page),
                }
            }
        }
        // During the write, such a page can be restored and staged again.
        if let Some(addresses) = get_bounds(&filled_pages) {
            self.free_unused_staging(&addresses);
        }
        true
    }

    /// Frees the pages that were written and have kept their ticket. The others stay in RAM.
    pub fn finish_spill_batch(&mut self, batch: &SpillBatch, writer: &mut SpillWriter, is_written: bool) {
        self.spill.is_writing = false;
        let Some(spill_file) = &mut self.spill_file else { return };
        for (address, location) in writer.finish_batch(spill_file) {
            if is_written && self.table.get_state(address) == Some(PageState::Publishing(batch.ticket)) {
                self.apply(address, Transition::Spill(location));
            } else if let Some(spill_file) = &mut self.spill_file {
                spill_file.free_slot(location);
            }
        }
        let Some(addresses) = get_bounds(&batch.addresses) else { return };
        for address in iterate_pages(&addresses) {
            self.apply(address, Transition::Abort(batch.ticket));
        }
        self.free_unused_staging(&addresses);
        if is_written {
            (self.spill.victim_retry_time, self.spill.has_written_since_compression) = (None, true);
            self.refaults.due_page_count = self.refaults.due_page_count.saturating_sub(batch.addresses.len());
            self.spill.is_in_burst = self.get_free_bytes() < 2 * self.get_fault_reserve();
            self.spill.begin_period(Instant::now());
            self.spill.read_time = self.spill.period_end_time;
            let is_freed =
                |address: &&usize| !self.table.get_state(**address).is_some_and(PageState::is_charged);
            let freed_count = batch.addresses.iter().filter(is_freed).count();
            if 2 * freed_count < batch.addresses.len() {
                self.record_futile_write(batch.start_time, Instant::now());
            }
            self.advance_reclaim(freed_count * PAGE_SIZE);
        }
    }

    /// No page can be spilled now, so faults need the pin reserve or the service, and a reclaim gets nothing more.
    pub fn record_missing_victims(&mut self) {
        self.spill.victim_retry_time = Some(Instant::now() + VICTIM_RETRY_INTERVAL);
        self.assign_pin_reserve(Instant::now());
        self.finish_reclaim();
        self.mark_changed();
    }
}

fn get_bounds(pages: &[usize]) -> Option<Addresses> {
    Some(*pages.first()?..pages.last()? + PAGE_SIZE)
}
