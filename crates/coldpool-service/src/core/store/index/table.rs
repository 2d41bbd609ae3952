//! A hash table of 32-bit values that stores no keys and reads one cache line per probe.
//!
//! An index is far larger than the caches, so its speed is that of its cache and TLB misses. Buckets lie
//! on huge pages, and [`Table::prefetch`] lets the misses of several probes overlap.

use coldpool_linux::mapping::advise_huge_pages;

const SLOT_COUNT: usize = 10;
/// Mean entries per bucket of a full table.
const MAX_LOAD: usize = 8;
const EMPTY_TAG: u16 = 0;

#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Bucket {
    tags: [u16; SLOT_COUNT],
    values: [u32; SLOT_COUNT],
    /// Entries whose probe passed this bucket. A search ends at zero, so a removal needs no tombstone.
    overflow_count: u32,
}

/// The position of an entry, until the table is replaced.
#[derive(Clone, Copy)]
pub struct Slot {
    bucket_index: usize,
    offset: usize,
}

/// Uses the low 48 bits of a hash.
#[derive(Default)]
pub struct Table {
    buckets: Vec<Bucket>,
    entry_count: usize,
}

fn get_tag(hash: u64) -> u16 {
    (((hash >> 32) & 0xffff) as u16).max(EMPTY_TAG + 1)
}

impl Table {
    pub fn with_capacity(capacity: usize) -> Self {
        let bucket_count = capacity.div_ceil(MAX_LOAD);
        let mut buckets = Vec::with_capacity(bucket_count);
        advise_huge_pages(buckets.spare_capacity_mut());
        buckets.resize(bucket_count, Bucket::default());
        Self { buckets, entry_count: 0 }
    }

    pub fn get_entry_count(&self) -> usize {
        self.entry_count
    }

    pub fn get_capacity(&self) -> usize {
        self.buckets.len() * MAX_LOAD
    }

    pub fn get_memory_bytes(&self) -> usize {
        size_of_val(self.buckets.as_slice())
    }

    fn get_home_index(&self, hash: u64) -> usize {
        (((hash & 0xffff_ffff) * self.buckets.len() as u64) >> 32) as usize
    }

    /// Yields each bucket index once, in the order in which `hash` probes them.
    fn iterate_probes(&self, hash: u64) -> impl Iterator<Item = usize> + use<> {
        let home_index = self.get_home_index(hash);
        (home_index..self.buckets.len()).chain(0..home_index)
    }

    /// Loads the first bucket of `hash` into the cache.
    pub fn prefetch(&self, hash: u64) {
        std::hint::black_box(self.buckets.get(self.get_home_index(hash)).map(|bucket| bucket.overflow_count));
    }

    pub fn find(&self, hash: u64, is_match: impl Fn(u32) -> bool) -> Option<Slot> {
        let tag = get_tag(hash);
        for bucket_index in self.iterate_probes(hash) {
            let bucket = &self.buckets[bucket_index];
            let is_entry = |offset: &usize| bucket.tags[*offset] == tag && is_match(bucket.values[*offset]);
            if let Some(offset) = (0..SLOT_COUNT).find(is_entry) {
                return Some(Slot { bucket_index, offset });
            }
            if bucket.overflow_count == 0 {
                break;
            }
        }
        None
    }

    pub fn get_value(&self, slot: Slot) -> u32 {
        self.buckets[slot.bucket_index].values[slot.offset]
    }

    pub fn set_value(&mut self, slot: Slot, value: u32) {
        self.buckets[slot.bucket_index].values[slot.offset] = value;
    }

    /// The table must have fewer entries than its capacity.
    pub fn insert(&mut self, hash: u64, value: u32) {
        assert!(self.entry_count < self.get_capacity());
        self.entry_count += 1;
        for bucket_index in self.iterate_probes(hash) {
            let bucket = &mut self.buckets[bucket_index];
            if let Some(offset) = bucket.tags.iter().position(|tag| *tag == EMPTY_TAG) {
                (bucket.tags[offset], bucket.values[offset]) = (get_tag(hash), value);
                return;
            }
            bucket.overflow_count += 1;
        }
    }

    /// `slot` must have been found with `hash`.
    pub fn remove(&mut self, hash: u64, slot: Slot) {
        self.entry_count -= 1;
        self.buckets[slot.bucket_index].tags[slot.offset] = EMPTY_TAG;
        for bucket_index in self.iterate_probes(hash).take_while(|index| *index != slot.bucket_index) {
            self.buckets[bucket_index].overflow_count -= 1;
        }
    }

    pub fn iterate_values(&self) -> impl Iterator<Item = u32> {
        let slots = self.buckets.iter().flat_map(|bucket| bucket.tags.iter().zip(bucket.values));
        slots.filter(|(tag, _)| **tag != EMPTY_TAG).map(|(_, value)| value)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use twox_hash::XxHash3_64;

    use super::*;

    /// Inserts and removes pseudo-random values, and compares the table with a set after each step.
    fn compare_with_set(compute_hash: impl Fn(u32) -> u64) {
        const VALUE_COUNT: u32 = 200;
        let (mut table, mut expected) = (Table::with_capacity(VALUE_COUNT as usize / 2), HashSet::new());
        let find_value = |table: &Table, value| table.find(compute_hash(value), |other| other == value);
        for step in 0..5000_u32 {
            let value =
                u32::try_from(XxHash3_64::oneshot(&step.to_be_bytes()) % u64::from(VALUE_COUNT)).unwrap();
            if expected.remove(&value) {
                table.remove(compute_hash(value), find_value(&table, value).unwrap());
            } else if expected.len() < table.get_capacity() {
                expected.insert(value);
                table.insert(compute_hash(value), value);
            }
            assert!(
                (0..VALUE_COUNT)
                    .all(|value| find_value(&table, value).is_some() == expected.contains(&value))
            );
        }
        assert_eq!(table.iterate_values().collect::<HashSet<_>>(), expected);
        for value in expected {
            table.remove(compute_hash(value), find_value(&table, value).unwrap());
        }
        assert!(table.buckets.iter().all(|bucket| bucket.overflow_count == 0));
    }

    #[test]
    fn table_behaves_like_a_set() {
        compare_with_set(|value| XxHash3_64::oneshot(&value.to_le_bytes()));
    }

    #[test]
    fn colliding_entries_wrap_around_the_last_bucket() {
        compare_with_set(|_| u64::from(u32::MAX));
    }
}
