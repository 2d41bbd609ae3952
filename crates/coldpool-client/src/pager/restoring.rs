//! The one way in which an absent page returns: plan it and reserve its allowance under the lock, load it
//! outside, and map it if its state has not changed meanwhile.

use std::sync::Arc;
use std::time::Instant;

use coldpool_segment::{PAGE_SIZE, Page};
use rustix::io::Errno;

use super::Pager;
use crate::addresses::Addresses;
use crate::page_state::{Access, FaultAction, PageState, StoredCopy, Transition};
use crate::runtime::restorer::{LoadError, PlannedPage, Source};

/// Pages in ascending order, with the allowance for them.
#[must_use = "the allowance stays reserved until the plan is finished or cancelled"]
pub struct RestorePlan {
    pub pages: Vec<PlannedPage>,
    access: Access,
    reserved_bytes: usize,
    /// `None` if a thread has asked for the pages.
    speculation_epoch: Option<u64>,
}

/// Why the kernel did not map a page into a region.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum InstallError {
    /// A discard is in progress, or memory is short. No event will say when that ends.
    #[error("the kernel cannot map it now")]
    Busy,
    /// The range was unmapped or unregistered, or the process is exiting.
    #[error("it is not registered")]
    Unmapped,
    /// The fault was a late duplicate, or a discard has yet to drop the page.
    #[error("the kernel maps it already")]
    Present,
    #[error("the kernel refused to map it: {0}")]
    Refused(Errno),
}

impl From<Errno> for InstallError {
    fn from(errno: Errno) -> Self {
        match errno {
            Errno::AGAIN | Errno::NOMEM | Errno::INTR => Self::Busy,
            Errno::NOENT | Errno::SRCH => Self::Unmapped,
            Errno::EXIST => Self::Present,
            _ => Self::Refused(errno),
        }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum RestoreError {
    #[error(transparent)]
    Load(#[from] LoadError),
    #[error("a memory error has damaged it")]
    Damaged,
    #[error(transparent)]
    Install(#[from] InstallError),
}

impl Pager {
    /// Plans those of `addresses` that are neither staged nor poisoned. The caller has checked that they fit.
    pub fn plan_restore(
        &mut self,
        addresses: impl IntoIterator<Item = usize>,
        access: Access,
    ) -> RestorePlan {
        let pages: Vec<_> =
            addresses.into_iter().filter_map(|address| self.plan_page(address, access)).collect();
        let reserved_bytes = pages.iter().filter(|page| !page.state.is_charged()).count() * PAGE_SIZE;
        self.reserved_bytes += reserved_bytes;
        RestorePlan { pages, access, reserved_bytes, speculation_epoch: None }
    }

    /// Like [`Self::plan_restore`], for pages that no thread has asked for.
    pub fn plan_speculation(&mut self, mut addresses: Vec<usize>, access: Access) -> RestorePlan {
        addresses.retain(|address| self.may_speculate(*address));
        RestorePlan {
            speculation_epoch: Some(self.speculation_epoch),
            ..self.plan_restore(addresses, access)
        }
    }

    fn may_speculate(&self, address: usize) -> bool {
        let region = self.table.get_region(address);
        region.is_some_and(|region| {
            region.get_state(address) != PageState::Unpopulated || region.may_prefill(address)
        })
    }

    fn plan_page(&self, address: usize, access: Access) -> Option<PlannedPage> {
        let state = self.table.get_state(address)?;
        let source = match state.plan_fault() {
            FaultAction::InstallZeros | FaultAction::InstallPattern([0, 0, 0, 0])
                if access == Access::Read =>
            {
                Source::SharedZeros
            }
            FaultAction::InstallZeros => Source::Pattern([0; 4]),
            FaultAction::InstallPattern(pattern) => Source::Pattern(pattern),
            FaultAction::Decode { location, checksum } => {
                self.get_copy_source(StoredCopy::Segment { location, checksum })
            }
            FaultAction::ReadSpill(location) => {
                Source::Spill(self.spill_file.as_ref()?.plan_read(address, location))
            }
            FaultAction::Unstage | FaultAction::Poison => return None,
        };
        Some(PlannedPage { address, state, source, error: None })
    }

    pub(super) fn get_copy_source(&self, copy: StoredCopy) -> Source {
        match copy {
            StoredCopy::Pattern(pattern) => Source::Pattern(pattern),
            StoredCopy::Segment { location, checksum } => {
                let segment = self.segments.get_segment(location.slot).clone();
                Source::Segment { segment, page: location.page, checksum }
            }
        }
    }

    pub fn cancel_restore(&mut self, plan: RestorePlan) {
        self.reserved_bytes -= plan.reserved_bytes;
    }

    /// Maps the loaded `contents` of the pages whose state is still the planned one, and wakes their waiters.
    /// Returns those of them that failed.
    pub fn finish_restore(&mut self, plan: RestorePlan, contents: &mut [Page]) -> Vec<(usize, RestoreError)> {
        self.reserved_bytes -= plan.reserved_bytes;
        let (mut failures, mut loaded_pages) = (Vec::new(), Vec::with_capacity(plan.pages.len()));
        // A discard leaves an `Unpopulated` page in that state.
        let is_current = |page: &PlannedPage| {
            self.is_current(page)
                && plan
                    .speculation_epoch
                    .is_none_or(|epoch| epoch == self.speculation_epoch && self.may_speculate(page.address))
        };
        for (index, page) in plan.pages.into_iter().enumerate().filter(|(_, page)| is_current(page)) {
            match page.error {
                Some(error) => failures.push((page.address, error.into())),
                None => loaded_pages.push((index, page.address, matches!(page.source, Source::SharedZeros))),
            }
        }
        for mut run in
            loaded_pages.chunk_by(|first, second| first.1 + PAGE_SIZE == second.1 && first.2 == second.2)
        {
            while let [(index, address, is_shared_zeros), ..] = *run {
                let result = if is_shared_zeros {
                    self.install_zero_pages(address, run.len())
                } else {
                    self.install_contents(address, &mut contents[index..][..run.len()], plan.access)
                };
                let byte_count = result.unwrap_or_else(|error| {
                    failures.push((address, error.into()));
                    PAGE_SIZE
                });
                run = &run[byte_count / PAGE_SIZE..];
            }
        }
        failures
    }

    /// Equal states imply equal content: a spill location is never used twice, and a segment never changes.
    pub(super) fn is_current(&self, page: &PlannedPage) -> bool {
        self.table.get_state(page.address) == Some(page.state)
            && match (page.state.get_segment_location(), &page.source) {
                (Some(location), Source::Segment { segment, .. }) => {
                    Arc::ptr_eq(segment, self.segments.get_segment(location.slot))
                }
                _ => true,
            }
    }

    pub(super) fn install_zero_pages(
        &mut self,
        address: usize,
        page_count: usize,
    ) -> Result<usize, InstallError> {
        let memory = &self.get_region_mut(address).memory;
        let byte_count = memory.install_zero_pages(&(address..address + page_count * PAGE_SIZE))?;
        if self.faults.may_unmap_zero_pages() {
            self.limit_zero_pages(byte_count);
        }
        self.record_zero_pages(&(address..address + byte_count));
        Ok(byte_count)
    }

    fn install_contents(
        &mut self,
        address: usize,
        contents: &mut [Page],
        access: Access,
    ) -> Result<usize, InstallError> {
        let byte_count = self.get_region_mut(address).memory.transfer_pages(address, contents)?;
        let run = address..address + byte_count;
        // A wake-up is slow, and the woken thread can preempt the holder of the lock.
        self.faults.mark_ready(run.clone());
        self.apply_to_range(
            &run,
            if access == Access::Write { Transition::Install } else { Transition::Keep },
        );
        if access != Access::Write {
            self.record_returned_pages(&run);
            self.get_region_mut(address).get_chunk_mut(address).keep_time = Instant::now();
        }
        Ok(byte_count)
    }

    /// Lists the pages of `addresses`, in one region, whose state satisfies `predicate`.
    pub fn list_pages(&self, addresses: &Addresses, predicate: impl Fn(PageState) -> bool) -> Vec<usize> {
        self.table
            .iterate_states(addresses)
            .filter(|(_, state)| predicate(*state))
            .map(|(address, _)| address)
            .collect()
    }
}
