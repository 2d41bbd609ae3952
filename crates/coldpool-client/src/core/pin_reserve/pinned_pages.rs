//! Takes back the pages of the reserve that a transfer has pinned.
//!
//! A guest reuses its buffers, so the next transfer can pin them again microseconds later, without a fault. They are
//! therefore polled, and staged in the first moment without a pin. A fault on them then waits for its turn.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use coldpool_segment::PAGE_SIZE;

use crate::core::page_probe::PageProbe;
use crate::fault::{Fault, PROTECTED_FAULT_COUNT};

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(1);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Long-term pins never end, so the interval grows as this fraction of the newest pin's age.
const POLL_AGE_DIVISOR: u32 = 1000;
/// Limit on the remembered pages that were staged again: twice the largest reserve.
const MAX_UNPINNED_COUNT: usize = 4096;

/// The pages of the reserve that one thread was seen to pin, and that are still mapped.
struct PinnedPages {
    thread_id: usize,
    start_time: Instant,
    /// The latest fault of its thread, or when its successor got the reserve.
    use_time: Instant,
    /// In the order in which they were pinned.
    addresses: Vec<usize>,
}

impl PinnedPages {
    /// The first thread that began to wait after the last use of the pages. If they are still pinned, it has probably
    /// pinned them again.
    fn find_successor(&self, faults: &[Fault]) -> Option<usize> {
        let later_faults = faults.iter().filter(|fault| fault.wait_start_time > Some(self.use_time));
        later_faults.min_by_key(|fault| fault.wait_start_time).map(|fault| fault.thread_id)
    }
}

#[derive(Default)]
pub struct PinTracker {
    /// One per thread, oldest first.
    entries: Vec<PinnedPages>,
    /// The pages that have left an entry since there last was none.
    unpinned_addresses: BTreeSet<usize>,
}

impl PinTracker {
    pub fn record_pin(&mut self, thread_id: usize, address: usize, fault_time: Instant) {
        let Some(entry) = self.entries.iter_mut().find(|entry| entry.thread_id == thread_id) else {
            let addresses = vec![address];
            return self.entries.push(PinnedPages {
                thread_id,
                start_time: fault_time,
                use_time: fault_time,
                addresses,
            });
        };
        entry.use_time = fault_time;
        if entry.addresses.last() != Some(&address) {
            entry.addresses.push(address);
        }
    }

    pub fn has_pins(&self, thread_id: usize) -> bool {
        self.entries.iter().any(|entry| entry.thread_id == thread_id)
    }

    pub fn has_pins_of_other_threads(&self, thread_id: usize) -> bool {
        self.entries.iter().any(|entry| entry.thread_id != thread_id)
    }

    /// Returns `None` if no page is pinned.
    pub fn get_oldest_pin_time(&self) -> Option<Instant> {
        self.entries.first().map(|entry| entry.start_time)
    }

    pub fn was_unpinned(&self, address: usize) -> bool {
        self.unpinned_addresses.contains(&address)
    }

    /// Whether a contiguous transfer would have pinned one of the pages just before the one at `address`.
    pub fn has_pin_before(&self, address: usize) -> bool {
        let preceding_pages = address.saturating_sub(PROTECTED_FAULT_COUNT * PAGE_SIZE)..address;
        self.entries.iter().flat_map(|entry| &entry.addresses).any(|page| preceding_pages.contains(page))
    }

    /// The threads of `faults` that have probably pinned the pages of an earlier transfer again.
    pub fn list_successors(&self, faults: &[Fault]) -> Vec<usize> {
        self.entries.iter().filter_map(|entry| entry.find_successor(faults)).collect()
    }

    /// Records that `thread_id`, one of the threads of `faults`, gets the reserve.
    pub fn record_owner(&mut self, thread_id: usize, faults: &[Fault], now: Instant) {
        let entries = self.entries.iter_mut().filter(|entry| entry.find_successor(faults) == Some(thread_id));
        entries.for_each(|entry| entry.use_time = now);
    }

    /// Stages the pages of each transfer that has ended, and returns the threads of those transfers.
    pub fn stage_unpinned_pages(&mut self, pages: &mut impl PageProbe) -> Vec<usize> {
        let mut thread_ids = Vec::new();
        for entry in &mut self.entries {
            // Once the first page has left the region, a new transfer stops there, before it pins the others.
            pages.stage_pages(&entry.addresses[..1]);
            if !pages.is_page_mapped(entry.addresses[0]) {
                pages.stage_pages(&entry.addresses[1..]);
                self.unpinned_addresses
                    .extend(entry.addresses.extract_if(.., |address| !pages.is_page_mapped(*address)));
                thread_ids.push(entry.thread_id);
            }
        }
        self.entries.retain(|entry| !entry.addresses.is_empty());
        if self.entries.is_empty() || self.unpinned_addresses.len() > MAX_UNPINNED_COUNT {
            self.unpinned_addresses.clear();
        }
        thread_ids
    }

    /// When to call [`Self::stage_unpinned_pages`] again.
    pub fn get_poll_time(&self, now: Instant) -> Option<Instant> {
        let age = now - self.entries.last()?.start_time;
        Some(now + (age / POLL_AGE_DIVISOR).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL))
    }

    #[cfg(test)]
    pub fn record_unpinned_page(&mut self, address: usize) {
        self.unpinned_addresses.insert(address);
    }
}
