//! Moves pages between a region and its staging area, and reads and frees them there.

use std::slice;

use coldpool_linux::mapping::{advise, unshare_page};
use coldpool_linux::memory_policy::MemoryPolicy;
use coldpool_linux::userfaultfd::Progress;
use coldpool_segment::{PAGE_SIZE, Page};
use rustix::io::Errno;
use rustix::mm::Advice;

use super::guest_memory::{GuestMemory, retry_with_one_page};
use super::livelock::has_split_livelock;
use crate::addresses::{Addresses, CHUNK_SIZE, get_page_range, iterate_pages};
use crate::error::abort_process;

impl GuestMemory {
    pub fn stage_pages(&mut self, addresses: &Addresses) -> Progress {
        // NUMA balancing and swap-in place a staged page by the policy of the staging area.
        let policy = MemoryPolicy::get_at(addresses.start);
        if policy != *self.staging_policy && policy.apply_to(self.staging.get_addresses()).is_ok() {
            *self.staging_policy = policy;
        }
        // Some kernels map a wrong frame when they move the huge zero page whole. Moving one page splits it.
        let is_huge_zero_page = addresses.len() == CHUNK_SIZE
            && self.may_be_mapped_as(addresses.start, |run| run.is_huge && run.is_zero_page);
        let addresses = if is_huge_zero_page { &get_page_range(addresses.start) } else { addresses };
        let addresses = &self.split_before_staging(addresses)?;
        let move_pages =
            |memory: &mut Self| memory.watch_move(addresses, |memory| memory.move_to_staging(addresses));
        match move_pages(self) {
            // The page is pinned, or a `fork` before the registration shared it and probably the following ones.
            Err(Errno::BUSY) => {
                unshare_page(addresses.start);
                move_pages(self)
                    .inspect(|byte_count| self.unshare_pages(addresses.start + byte_count..addresses.end))
            }
            result => result,
        }
    }

    pub(super) fn move_to_staging(&self, addresses: &Addresses) -> Progress {
        let destination = self.translate_to_staging(addresses).start;
        // SAFETY: the range was adopted, and an access to a moved page waits until the client returns it.
        retry_with_one_page(addresses, |source| unsafe {
            // An unseen call may have replaced the mapping. A page that left the new one would read as zeros.
            self.handles.guest_faults.probe_registration(source.clone())?;
            self.handles.staging_faults.move_pages_checked(destination, source, &self.handles.pagemap)
        })
    }

    fn unshare_pages(&self, addresses: Addresses) {
        let _ = self.handles.pagemap.visit_populated_pages(addresses, |run| {
            iterate_pages(&run.addresses).filter(|_| !run.is_zero_page).for_each(unshare_page);
        });
    }

    /// Cancels `MADV_FREE` on staged pages, which a move preserves, so that reclaim cannot drop them.
    /// Returns the pages that it has dropped already.
    pub fn dirty_staged_pages(&self, addresses: &Addresses) -> Vec<usize> {
        // SAFETY: populating does not change the content of memory, and fails at a missing staged page.
        let dirty_pages = |staged: Addresses| unsafe { advise(staged, Advice::LinuxPopulateWrite) }.is_ok();
        if dirty_pages(self.translate_to_staging(addresses)) {
            return Vec::new();
        }
        let is_dropped = |address: &usize| {
            let (staged, mut is_populated) = (self.translate_to_staging(&get_page_range(*address)), false);
            !dirty_pages(staged.clone())
                && self.visit_populated_pages(&staged, |_| is_populated = true).is_ok()
                && !is_populated
        };
        iterate_pages(addresses).filter(is_dropped).collect()
    }

    /// Whether the kernel has taken a staged page of `addresses` away after a memory error.
    pub fn has_damaged_staged_page(&self, addresses: &Addresses) -> bool {
        let (staged, mut present_bytes) = (self.translate_to_staging(addresses), 0);
        // A damaged page is not present. Populating would mark every page as accessed, under the lock of the LRU lists.
        let _ = self.handles.pagemap.visit_populated_pages(staged.clone(), |run| {
            present_bytes += if run.is_swapped { 0 } else { run.addresses.len() }
        });
        if present_bytes == staged.len() {
            return false;
        }
        // SAFETY: populating does not change the content of memory.
        let result = unsafe { advise(staged, Advice::LinuxPopulateRead) };
        result.is_err_and(|error| error.raw_os_error() == Some(Errno::HWPOISON.raw_os_error()))
    }

    /// Returns staged pages to the region, and wakes their waiters.
    pub fn unstage_pages(&mut self, addresses: &Addresses) -> Progress {
        if has_split_livelock() {
            self.split_before_return(addresses)?;
        }
        self.unstage_base_pages(addresses)
    }

    /// Like [`Self::unstage_pages`], from a chunk whose staging area has a hole, and so no huge page. It saves a scan.
    pub fn unstage_base_pages(&mut self, addresses: &Addresses) -> Progress {
        let staged = self.translate_to_staging(addresses);
        // SAFETY: `&mut self` excludes the references that `get_staged_pages` returns.
        unsafe {
            self.handles.guest_faults.move_pages_checked(addresses.start, staged, &self.handles.pagemap)
        }
    }

    /// Like [`Self::unstage_pages`], but the region gets new physical pages.
    pub fn unstage_pages_by_copy(&mut self, addresses: &Addresses) -> Progress {
        let byte_count = self.install_pages(addresses.start, self.get_staged_pages(addresses))?;
        self.free_staged_pages(&(addresses.start..addresses.start + byte_count));
        Ok(byte_count)
    }

    /// Every page of `addresses` must be staged; reading any other raises `SIGBUS`.
    pub fn get_staged_pages(&self, addresses: &Addresses) -> &[Page] {
        let staged = self.translate_to_staging(addresses);
        // SAFETY: the range lies in the staging area, which no guest thread or device can reach. Pages leave
        // it only through `&mut self`, and a move into it never replaces a page.
        unsafe { slice::from_raw_parts(staged.start as *const Page, staged.len() / PAGE_SIZE) }
    }

    pub fn free_staged_pages(&mut self, addresses: &Addresses) {
        // SAFETY: `&mut self` excludes the references that `get_staged_pages` returns.
        if let Err(error) = unsafe { advise(self.translate_to_staging(addresses), Advice::LinuxDontNeed) } {
            abort_process(format_args!("cannot free the staged pages of {addresses:#x?}: {error}"));
        }
    }

    /// Returns the first run of `addresses` that occupies the staging area, as guest addresses.
    pub fn find_occupied_staging(&self, addresses: &Addresses) -> Option<Addresses> {
        let mut first_run = None;
        let _ = self.visit_populated_pages(&self.translate_to_staging(addresses), |run| {
            _ = first_run.get_or_insert(run)
        });
        first_run.map(|run| self.translate_to_region(&run))
    }

    pub fn split_staged_huge_page(&self, address: usize) -> bool {
        self.split_huge_page(self.translate_to_staging(&get_page_range(address)).start)
    }

    pub fn list_staged_zero_pages(&self, addresses: &Addresses) -> Vec<Addresses> {
        self.list_zero_pages(&self.translate_to_staging(addresses))
            .iter()
            .map(|run| self.translate_to_region(run))
            .collect()
    }
}
