//! Keeps the staged pages to which a transfer may still write. `UFFDIO_MOVE` refuses only pinned ones.
//!
//! A scan of the descriptors clears most processes. In the others, the kernel tests each page.

use std::collections::VecDeque;
use std::io;

use coldpool_linux::direct_io::ScanNumber;
use coldpool_segment::PAGE_SIZE;

use crate::addresses::Addresses;
use crate::page_state::PageState;
use crate::pager::Pager;

/// Bounds one hold of the lock. It is enough to find one referenced page in a chunk; more keep their neighbors too.
const MAX_TEST_COUNT: usize = 24;

impl Pager {
    pub fn reopen_descriptors(&mut self) -> io::Result<()> {
        self.descriptors.reopen()
    }

    /// Call it for the chunk of `address` before copying or dropping its staged pages, in the same hold of the lock.
    /// Moves back the pages that may have a reference, and returns false if one remains staged.
    pub fn check_references(&mut self, address: usize) -> bool {
        if !self.needs_reference_test(address) {
            return true;
        }
        let chunk = self.get_region_mut(address).get_chunk_range(address);
        let pages = self.list_pages(&chunk, PageState::is_staged);
        let get_bounds = |group: &[usize]| group[0]..group[group.len() - 1] + PAGE_SIZE;
        let mut groups: VecDeque<_> = pages.chunks(usize::MAX).collect();
        let mut referenced_groups = Vec::new();
        for _ in 0..MAX_TEST_COUNT {
            let Some(group) = groups.pop_front() else { break };
            match (self.get_region_mut(address).memory.has_referenced_page(&get_bounds(group)), group.len()) {
                (false, _) => {}
                (true, 1) => referenced_groups.push(group),
                (true, length) => groups.extend(group.chunks(length.div_ceil(2))),
            }
        }
        let is_clear = referenced_groups
            .into_iter()
            .chain(groups)
            .all(|group| self.unstage_all(&get_bounds(group)).is_ok());
        if is_clear {
            self.get_region_mut(address).get_chunk_mut(address).required_scan = ScanNumber::default();
        }
        is_clear
    }

    pub(in crate::pager) fn may_be_referenced(&mut self, run: &Addresses) -> bool {
        self.needs_reference_test(run.start) && self.get_region_mut(run.start).memory.has_referenced_page(run)
    }

    fn needs_reference_test(&mut self, address: usize) -> bool {
        let scan = self.table.get_region(address).map(|region| region.get_chunk(address).required_scan);
        scan.is_some_and(|scan| self.descriptors.may_have_references(scan))
    }
}
