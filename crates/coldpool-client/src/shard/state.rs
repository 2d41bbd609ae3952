//! The parts of a shard, and what it tells the runtime.

use std::sync::Arc;
use std::time::Instant;

use coldpool_linux::direct_io::DescriptorDirectory;
use coldpool_linux::thread::OwnThreadCache;
use coldpool_protocol::ClientStatistics;

use super::discards::Discards;
use super::fault_queue::FaultQueue;
use super::page_table::PageTable;
use super::stall::StallRecorder;
use super::victim_clock::VictimClock;
use super::zero_page_queue::ZeroPageQueue;
use crate::allowance::MemoryUsage;
use crate::error::FailureAction;
use crate::heuristics::speculation::PassHistory;
use crate::standard_error::DeferredLines;
use crate::store::Store;
use crate::sync::Mutex;

/// A change that concerns more than the shard. It never calls the core, which precedes it in the lock order.
pub enum ShardEvent {
    /// So many bytes have got the shared zero page, for which older mappings may have to end.
    ZeroPagesMapped(usize),
    /// A region was split, merged or removed. Other regions may divide the same addresses differently.
    RegionsChanged,
    /// The first page is lost, of which the service must be told.
    PageLost,
}

pub struct Shard {
    pub faults: FaultQueue,
    pub messages: DeferredLines,
    pub stall: StallRecorder,
    pub(super) table: PageTable,
    pub(super) discards: Discards,
    pub(super) zero_pages: ZeroPageQueue,
    pub(super) victims: VictimClock,
    pub(super) own_threads: OwnThreadCache,
    pub(super) store: Arc<Store>,
    /// For the reference tests of the fault path, which cannot wait for a scan of the control thread.
    pub(super) descriptors: Arc<Mutex<DescriptorDirectory>>,
    pub(super) events: Vec<ShardEvent>,
    /// The counters of faults and of lost pages.
    pub(super) counters: ClientStatistics,
    /// The number of times that speculation was cancelled.
    pub(super) speculation_epoch: u64,
    pub(super) spill_batch_count: u64,
    /// The faults outside the regions since a region was last removed.
    pub(super) outside_fault_count: usize,
    pub(super) failure_action: FailureAction,
    /// Set from the first failed page until it is reported.
    pub(super) failure_report_deadline: Option<Instant>,
}

impl Shard {
    pub fn new(
        store: Arc<Store>,
        usage: Arc<MemoryUsage>,
        descriptors: Arc<Mutex<DescriptorDirectory>>,
        failure_action: FailureAction,
    ) -> Self {
        Self {
            faults: FaultQueue::default(),
            messages: DeferredLines::default(),
            stall: StallRecorder::default(),
            table: PageTable::new(Arc::clone(&store), Arc::clone(&usage)),
            discards: Discards::new(usage),
            zero_pages: ZeroPageQueue::default(),
            victims: VictimClock::default(),
            own_threads: OwnThreadCache::default(),
            store,
            descriptors,
            events: Vec::new(),
            counters: ClientStatistics::default(),
            speculation_epoch: 0,
            spill_batch_count: 0,
            outside_fault_count: 0,
            failure_action,
            failure_report_deadline: None,
        }
    }

    /// Only the shard changes the state of a page.
    pub fn get_table(&self) -> &PageTable {
        &self.table
    }

    /// The history of the chunk that contains `address`.
    pub fn get_history_mut(&mut self, address: usize) -> Option<&mut PassHistory> {
        self.table.get_region_mut(address).map(|region| &mut region.get_chunk_mut(address).history)
    }

    pub fn get_counters(&self) -> &ClientStatistics {
        &self.counters
    }

    pub fn drain_events(&mut self) -> impl Iterator<Item = ShardEvent> {
        self.events.drain(..)
    }

    #[cfg(test)]
    pub fn get_table_mut(&mut self) -> &mut PageTable {
        &mut self.table
    }

    #[cfg(test)]
    pub fn protect_page(&mut self, address: usize) {
        self.victims.protect_page(address);
    }
}
