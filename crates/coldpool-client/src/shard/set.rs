//! All shards of a client, as the holder of the core's lock sees them.
//!
//! It locks a shard at its first use, and keeps it locked until the end of the hold. Any other thread holds at most one
//! shard and waits for no lock meanwhile, except the store's, so the order among the shards does not matter.

use std::cell::OnceCell;
use std::ops::{Index, IndexMut};
use std::sync::Arc;

use super::fault_queue::FaultSummary;
use super::layout::StripeLayout;
use super::state::Shard;
use crate::addresses::Addresses;
use crate::sync::{ArcMutexGuard, Mutex};

pub type ShardGuard = ArcMutexGuard<Shard>;

struct Slot {
    lock: Arc<Mutex<Shard>>,
    guard: OnceCell<ShardGuard>,
    /// As of the last hold that used the shard. A thread that queues a fault begins such a hold next.
    faults: FaultSummary,
}

impl Slot {
    fn get_shard(&self) -> &Shard {
        self.guard.get_or_init(|| self.lock.lock_arc())
    }

    fn get_shard_mut(&mut self) -> &mut Shard {
        self.get_shard();
        self.guard.get_mut().expect("the shard is locked")
    }
}

/// Indexing it with an address, or with a range within one stripe, locks the shard of that address.
pub struct ShardSet {
    slots: Vec<Slot>,
    /// `None` before the first region.
    layout: Option<StripeLayout>,
    /// The ranges that the program has registered, in ascending order. Each stripe of one is a region of a shard.
    pub(super) registered_ranges: Vec<Addresses>,
    /// The shard whose victim clock advances next.
    pub(super) victim_shard_index: usize,
}

impl ShardSet {
    pub fn new(locks: &[Arc<Mutex<Shard>>]) -> Self {
        let create_slot =
            |lock| Slot { lock: Arc::clone(lock), guard: OnceCell::new(), faults: FaultSummary::default() };
        Self {
            slots: locks.iter().map(create_slot).collect(),
            layout: None,
            registered_ranges: Vec::new(),
            victim_shard_index: 0,
        }
    }

    /// The size of the first region, `region_bytes`, fixes the layout for good.
    pub fn choose_layout(&mut self, region_bytes: usize) -> StripeLayout {
        *self.layout.get_or_insert(StripeLayout::new(self.slots.len(), region_bytes))
    }

    pub fn get_layout(&self) -> StripeLayout {
        self.layout.unwrap_or(StripeLayout::SINGLE)
    }

    pub fn get_shard_count(&self) -> usize {
        self.slots.len()
    }

    pub fn get_shard_mut(&mut self, index: usize) -> &mut Shard {
        self.slots[index].get_shard_mut()
    }

    /// Locks each shard that it yields.
    pub fn iterate_shards(&self) -> impl Iterator<Item = &Shard> {
        self.slots.iter().map(Slot::get_shard)
    }

    pub fn iterate_shards_mut(&mut self) -> impl Iterator<Item = &mut Shard> {
        self.slots.iter_mut().map(Slot::get_shard_mut)
    }

    /// Yields the shards that this hold has used, with their indexes.
    pub fn iterate_locked_shards(&mut self) -> impl Iterator<Item = (usize, &mut Shard)> {
        self.slots
            .iter_mut()
            .enumerate()
            .filter_map(|(index, slot)| Some((index, &mut **slot.guard.get_mut()?)))
    }

    /// Takes over the lock of shard `index`, which the caller took before the core's.
    pub fn adopt_guard(&mut self, index: usize, guard: ShardGuard) {
        self.slots[index].guard = OnceCell::from(guard);
    }

    /// Ends the hold.
    pub fn unlock_shards(&mut self, unlock: fn(ShardGuard)) {
        for slot in &mut self.slots {
            if let Some(guard) = slot.guard.take() {
                slot.faults = guard.faults.get_summary();
                unlock(guard);
            }
        }
    }

    /// Yields the outstanding faults of each shard, and locks none.
    pub fn iterate_fault_summaries(&self) -> impl Iterator<Item = FaultSummary> {
        self.slots.iter().map(|slot| slot.guard.get().map_or(slot.faults, |shard| shard.faults.get_summary()))
    }

    pub fn summarize_faults(&self) -> FaultSummary {
        self.iterate_fault_summaries().fold(FaultSummary::default(), FaultSummary::merge)
    }
}

impl Index<usize> for ShardSet {
    type Output = Shard;

    fn index(&self, address: usize) -> &Shard {
        self.slots[self.get_layout().get_shard_index(address)].get_shard()
    }
}

impl IndexMut<usize> for ShardSet {
    fn index_mut(&mut self, address: usize) -> &mut Shard {
        self.get_shard_mut(self.get_layout().get_shard_index(address))
    }
}

impl Index<&Addresses> for ShardSet {
    type Output = Shard;

    fn index(&self, addresses: &Addresses) -> &Shard {
        debug_assert!(
            self.get_layout().split_range(addresses).nth(1).is_none(),
            "{addresses:#x?} crosses a stripe"
        );
        &self[addresses.start]
    }
}

impl IndexMut<&Addresses> for ShardSet {
    fn index_mut(&mut self, addresses: &Addresses) -> &mut Shard {
        debug_assert!(
            self.get_layout().split_range(addresses).nth(1).is_none(),
            "{addresses:#x?} crosses a stripe"
        );
        &mut self[addresses.start]
    }
}
