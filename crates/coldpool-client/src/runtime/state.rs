//! Connects the shards, the core and the heuristics, none of which knows the others.

use std::fs::File;
use std::sync::Arc;
use std::time::Duration;

use coldpool_protocol::ClientStatistics;
use coldpool_segment::PAGE_SIZE;

use super::worker_counts::{WorkerCounts, WorkerKind};
use crate::addresses::{Addresses, get_page_range, intersect};
use crate::allowance::Reservation;
use crate::core::{Claimant, Core};
use crate::heuristics::speculation::Speculation;
use crate::shard::{Shard, ShardEvent, ShardSet};
use crate::store::copy_cache::CopyCache;
use crate::store::spill_file::SpillWriter;

/// What the spill thread and the control thread hand to each other.
#[derive(Default)]
pub struct SpillThreadState {
    /// Files that the service sent after the first. The last one may replace it.
    pub offered_files: Vec<File>,
    pub is_shut_down: bool,
    /// Left for the next spill thread while none runs.
    pub idle_writer: Option<SpillWriter>,
    /// Pages that have returned from the disk, for the publisher.
    pub restored_pages: Vec<Addresses>,
    /// Where the search for spilled pages continues.
    pub read_cursor: usize,
}

impl SpillThreadState {
    /// Takes the parts of [`Self::restored_pages`] that lie in `addresses`.
    pub fn take_restored_pages(&mut self, addresses: &Addresses) -> Vec<Addresses> {
        let overlaps = |run: &mut Addresses| !intersect(run, addresses).is_empty();
        let runs: Vec<_> = self.restored_pages.extract_if(.., overlaps).collect();
        let remainders = runs.iter().flat_map(|run| [run.start..addresses.start, addresses.end..run.end]);
        self.restored_pages.extend(remainders.filter(|run| !run.is_empty()));
        runs.iter().map(|run| intersect(run, addresses)).collect()
    }
}

/// The statistics that only the control thread writes.
#[derive(Default)]
pub struct ControlCounters {
    pub observed_cold_bytes: usize,
    pub rejected_delivery_count: u64,
    /// What the policy estimates for splits, collapses and TLB misses.
    pub huge_page_stall: Duration,
}

/// The threads to wake once the lock is free.
pub struct WakeUps {
    pub fault_worker: bool,
    pub control_thread: bool,
    pub spill_thread: bool,
}

/// What the core's lock guards.
pub struct ClientState {
    pub core: Core,
    pub shards: ShardSet,
    pub speculation: Speculation,
    /// Exists only while a readahead worker does.
    pub copy_cache: Option<Arc<CopyCache>>,
    pub workers: WorkerCounts,
    pub spill_thread: SpillThreadState,
    pub counters: ControlCounters,
}

impl ClientState {
    /// Passes the shards' events on, and the core's actions back. It ends every hold of the lock.
    pub fn route_events(&mut self) -> WakeUps {
        let (mut has_lost_page, mut zero_bytes) = (false, 0);
        for event in self.shards.iterate_locked_shards().flat_map(|(_, shard)| shard.drain_events()) {
            match event {
                ShardEvent::RegionsChanged => self.speculation.cancel_queued_tasks(),
                ShardEvent::PageLost => has_lost_page = true,
                ShardEvent::ZeroPagesMapped(bytes) => zero_bytes += bytes,
            }
        }
        if zero_bytes > 0 {
            self.shards.limit_zero_pages(zero_bytes);
        }
        let actions = self.core.take_actions(&mut self.shards);
        for fault in actions.resumed_faults.iter().rev() {
            self.shards[fault.address].faults.resume_fault(*fault);
        }
        for fault in &actions.stale_faults {
            self.shards[fault.address].faults.mark_ready(get_page_range(fault.address));
        }
        WakeUps {
            fault_worker: !actions.resumed_faults.is_empty(),
            control_thread: actions.wakes_control_thread || has_lost_page,
            spill_thread: actions.wakes_spill_thread,
        }
    }

    /// Unmaps zero pages, which need no storage, until `bytes` more fit for `claimant` without pressure.
    pub fn unmap_zero_pages_for(&mut self, claimant: Claimant, bytes: usize) {
        while self.core.should_unmap_zero_pages(claimant, bytes) && self.shards.free_pages_without_storage() {
        }
    }

    /// Like [`Core::try_reserve`], but zero pages make room first.
    pub fn try_reserve(&mut self, claimant: Claimant, bytes: usize) -> Option<Reservation> {
        self.unmap_zero_pages_for(claimant, bytes);
        self.core.try_reserve(claimant, bytes)
    }

    /// Reserves twice `bytes`, since speculation must not take the memory that faults need.
    pub fn try_reserve_with_margin(&mut self, bytes: usize) -> Option<Reservation> {
        self.try_reserve(Claimant::Speculation, 2 * bytes)
    }

    /// Forgets the queued steps and windows. Those that are being loaded will map no page.
    pub fn cancel_speculation(&mut self) {
        self.speculation.end_activity();
        self.shards.iterate_shards_mut().for_each(|shard| shard.cancel_speculation());
    }

    /// Reserves one more worker if the outstanding work warrants it and it fits. The caller must start it.
    /// `extra_count` is added to the outstanding faults that need no disk.
    pub fn reserve_worker(&mut self, extra_count: isize) -> Option<WorkerKind> {
        let [fault_count, disk_fault_count] = self.shards.summarize_faults().count_outstanding();
        let fault_counts = [fault_count.saturating_add_signed(extra_count), disk_fault_count];
        let kind = WorkerKind::ALL
            .into_iter()
            .find(|kind| self.needs_worker(*kind, fault_counts) && self.make_room_for_worker(*kind));
        match kind {
            Some(kind) => self.workers.add_worker(&self.core.account, kind),
            // A worker would fit after the next eviction, and undo it with steps that the guest has long passed.
            None if self.workers.get_count(WorkerKind::Readahead) == 0 => {
                self.speculation.cancel_queued_tasks()
            }
            None => {}
        }
        kind
    }

    fn needs_worker(&self, kind: WorkerKind, [fault_count, disk_fault_count]: [usize; 2]) -> bool {
        let task_count = match kind {
            WorkerKind::Fault => fault_count,
            WorkerKind::Disk => disk_fault_count,
            WorkerKind::Bulk => self.workers.count_requested_bulk_workers(),
            WorkerKind::Readahead => self.speculation.count_steps(),
        };
        self.workers.is_worker_useful(kind, task_count)
    }

    /// Returns whether the worker fits.
    fn make_room_for_worker(&mut self, kind: WorkerKind) -> bool {
        let (bytes, now) = (self.workers.get_charge(kind), self.core.get_time());
        bytes == 0
            || !self.shards.summarize_faults().may_be_discarding(now)
                && self.workers.can_add_optional_worker(&self.core.account, kind, now)
                // A disk worker is the only way to overlap reads when memory is short.
                // Bulk workers let compression keep up with a growing guest.
                && (kind == WorkerKind::Disk
                    || kind == WorkerKind::Bulk && self.core.is_under_pressure()
                    || self.needs_evicting_worker(kind) || self.try_reserve_with_margin(bytes).is_some())
    }

    /// One readahead worker frees more than it costs if a reader has left pages behind.
    fn needs_evicting_worker(&self, kind: WorkerKind) -> bool {
        kind == WorkerKind::Readahead
            && self.workers.get_count(kind) == 0
            && self.speculation.count_eviction_steps() > 0
    }

    pub fn release_worker(&mut self, kind: WorkerKind) {
        self.workers.remove_worker(kind);
        self.copy_cache.take_if(|_| self.workers.get_count(WorkerKind::Readahead) == 0);
        self.core.account.mark_changed();
        if self.workers.get_count(WorkerKind::Disk) == 0 {
            self.shards.iterate_shards_mut().for_each(|shard| shard.faults.requeue_disk_faults());
        }
    }

    /// An estimate of the time that pooling has cost the guest.
    pub fn get_stall_duration(&self) -> Duration {
        let get_duration =
            |shard: &Shard| shard.stall.get_total_duration() + shard.faults.get_deferred_duration();
        self.shards.iterate_shards().map(get_duration).sum::<Duration>()
            + self.counters.huge_page_stall
            + self.core.waiters.get_total_duration(self.core.get_time())
    }

    pub fn get_statistics(&self) -> ClientStatistics {
        // Locking the shards first waits for the counts of the pages that they have mapped.
        let mut counters = ClientStatistics::default();
        self.shards.iterate_shards().for_each(|shard| counters.merge(shard.get_counters()));
        let (account, counts) = (&self.core.account, self.core.account.get_page_counts());
        ClientStatistics {
            region_bytes: account.get_footprint().region_bytes,
            resident_bytes: account.get_resident_bytes(),
            evicted_bytes: (counts.evicted + counts.filled) * PAGE_SIZE,
            filled_bytes: counts.filled * PAGE_SIZE,
            spilled_bytes: counts.spilled * PAGE_SIZE,
            spill_reserved_bytes: account.allowance.get_reserved_spill_bytes(),
            observed_cold_bytes: self.counters.observed_cold_bytes,
            rejected_delivery_count: self.counters.rejected_delivery_count,
            ..counters
        }
    }
}
