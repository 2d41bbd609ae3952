//! Answers the core's questions about single pages from the shards.

use std::fs::File;
use std::io::Read;

use rustix::fs::{Mode, OFlags};

use crate::addresses::{CHUNK_SIZE, get_page_range, iterate_runs, split_aligned};
use crate::core::PageProbe;
use crate::page_state::PageState;
use crate::shard::ShardSet;

/// The memory that the process has registered with io_uring or RDMA. Direct I/O does not count.
pub fn read_long_term_pinned_bytes() -> Option<usize> {
    // The C library's `open` may be interposed, and then takes the client's lock.
    let file = rustix::fs::open("/proc/thread-self/status", OFlags::CLOEXEC, Mode::empty()).ok()?;
    let mut status = String::new();
    File::from(file).read_to_string(&mut status).ok()?;
    let value = status.lines().find_map(|line| line.strip_prefix("VmPin:")?.strip_suffix("kB"))?;
    Some(value.trim().parse::<usize>().ok()? << 10)
}

impl PageProbe for ShardSet {
    fn get_state(&self, address: usize) -> Option<PageState> {
        self[address].get_table().get_state(address)
    }

    fn has_outstanding_fault(&self, address: usize) -> bool {
        self[address].faults.is_outstanding(address)
    }

    fn stage_pages(&mut self, addresses: &[usize]) {
        for part in iterate_runs(addresses).flat_map(|run| split_aligned(&run, CHUNK_SIZE)) {
            self[&part].stage_range(&part);
        }
    }

    fn probe_pin(&mut self, address: usize) -> bool {
        if !self.is_page_mapped(address) {
            return false;
        }
        let page = get_page_range(address);
        self[address].stage_range(&page);
        let is_pinned = self.is_page_mapped(address);
        // After an error, the page returns on its next access.
        let _ = self[address].unstage_range(&page);
        is_pinned
    }

    fn read_long_term_pinned_bytes(&self) -> Option<usize> {
        read_long_term_pinned_bytes()
    }
}
