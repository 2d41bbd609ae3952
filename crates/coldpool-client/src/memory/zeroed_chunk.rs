//! Allocates the huge page of a first touch or a restore, which needs no lock.

use std::io;

use coldpool_linux::mapping::{Mapping, advise};
use coldpool_linux::memory_policy::MemoryPolicy;
use coldpool_segment::Page;
use rustix::mm::Advice;

use crate::addresses::{Addresses, CHUNK_PAGES, CHUNK_SIZE};

/// A newly allocated huge page of zeros, ready to be moved into a region.
pub struct ZeroedChunk {
    mapping: Mapping,
    policy: MemoryPolicy,
    /// The part of `mapping` that holds the page.
    pub(super) addresses: Addresses,
}

impl ZeroedChunk {
    /// An interleaving policy chooses the node by the address, so consecutive chunks use different ones.
    /// Every common number of nodes divides this.
    const SLOT_COUNT: usize = 24;

    /// Allocates a page under the NUMA policy of `guest_address`.
    ///
    /// Reuses the mapping of a chunk that was moved whole. A new mapping needs the mmap lock for writing,
    /// and so waits for every other thread that is zeroing a page.
    pub fn allocate(moved_chunk: Option<Self>, guest_address: usize) -> io::Result<Self> {
        let (mapping, previous_policy) = match moved_chunk {
            Some(chunk) => (chunk.mapping, chunk.policy),
            None => {
                let mapping = Mapping::with_huge_page_offset(Self::SLOT_COUNT * CHUNK_SIZE, 0)?;
                mapping.set_huge_pages(true);
                mapping.exclude_from_core_dumps()?;
                // SAFETY: the advice does not change the content of memory. A page that a child shares cannot move.
                unsafe { advise(mapping.get_addresses(), Advice::LinuxDontFork) }?;
                (mapping, MemoryPolicy::default())
            }
        };
        let policy = MemoryPolicy::get_at(guest_address);
        if policy != previous_policy {
            policy.apply_to(mapping.get_addresses())?;
        }
        let start =
            mapping.get_addresses().start + guest_address / CHUNK_SIZE % Self::SLOT_COUNT * CHUNK_SIZE;
        // SAFETY: populating does not change the content of memory.
        unsafe { advise(start..start + CHUNK_SIZE, Advice::LinuxPopulateWrite) }?;
        Ok(Self { mapping, policy, addresses: start..start + CHUNK_SIZE })
    }

    pub fn get_pages(&mut self) -> &mut [Page] {
        // SAFETY: the range lies in `mapping`, which is readable, writable and owned by `self`.
        unsafe { std::slice::from_raw_parts_mut(self.addresses.start as *mut Page, CHUNK_PAGES) }
    }
}
