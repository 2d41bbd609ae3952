//! Keeps the discarded part of a huge page charged until a split has returned its memory to the kernel.

use std::collections::BTreeMap;
use std::sync::Arc;

use coldpool_segment::PAGE_SIZE;

use crate::addresses::{Addresses, CHUNK_PAGES, CHUNK_SIZE, get_chunk_start};
use crate::allowance::{Gauge, MemoryUsage};

/// The discarded pages of huge pages whose split has failed. They are charged apart from the page table, because a
/// write to their address allocates another page.
pub struct RemainderPages {
    /// By the first address of the chunk.
    is_allocated: BTreeMap<usize, [bool; CHUNK_PAGES]>,
    usage: Arc<MemoryUsage>,
}

impl RemainderPages {
    pub fn new(usage: Arc<MemoryUsage>) -> Self {
        Self { is_allocated: BTreeMap::new(), usage }
    }

    pub fn add_page(&mut self, address: usize) {
        let pages = self.is_allocated.entry(get_chunk_start(address)).or_insert([false; CHUNK_PAGES]);
        if !std::mem::replace(&mut pages[address % CHUNK_SIZE / PAGE_SIZE], true) {
            self.usage.update_gauge(Gauge::RemainderBytes, 0, PAGE_SIZE);
        }
    }

    /// Uncharges the pages of the chunks that start in `addresses`.
    pub fn remove_chunks(&mut self, addresses: &Addresses) {
        let chunks = self.is_allocated.extract_if(addresses.clone(), |_, _| true);
        let page_count = chunks.flat_map(|(_, pages)| pages).filter(|is_allocated| *is_allocated).count();
        if page_count > 0 {
            self.usage.update_gauge(Gauge::RemainderBytes, page_count * PAGE_SIZE, 0);
            self.usage.mark_changed();
        }
    }
}
