//! Asks the kernel whether it holds a plain reference to a staged page.

use coldpool_linux::mapping::advise;
use coldpool_linux::memory_policy::migrate_pages;
use rustix::mm::Advice;

use super::guest_memory::GuestMemory;
use crate::addresses::Addresses;

impl GuestMemory {
    /// Returns false only if no staged page of `addresses` has a reference. None can gain one while it is staged.
    /// The test replaces the pages' frames, and interrupts every core.
    pub fn has_referenced_page(&self, addresses: &Addresses) -> bool {
        let staged = self.translate_to_staging(addresses);
        // A migration skips a page that reclaim has unmapped, although the swap cache keeps it for its references.
        let _ = self.handles.pagemap.visit_populated_pages(staged.clone(), |run| {
            if run.is_swapped {
                // SAFETY: populating does not change the content of memory.
                let _ = unsafe { advise(run.addresses, Advice::LinuxPopulateRead) };
            }
        });
        let migration = migrate_pages(staged.clone());
        let _ = self.staging_policy.restore_placement(staged.clone());
        let mut has_swapped_page = false;
        let scan =
            self.handles.pagemap.visit_populated_pages(staged, |run| has_swapped_page |= run.is_swapped);
        migration.is_err() || scan.is_err() || has_swapped_page
    }
}
