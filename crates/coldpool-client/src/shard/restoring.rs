//! The one way in which an absent page returns: plan it and reserve its allowance under the lock, load it
//! outside, and map it if its state has not changed meanwhile.

use std::sync::Arc;
use std::time::Instant;

use coldpool_segment::{PAGE_SIZE, Page};
use smallvec::SmallVec;

use super::errors::{InstallError, RestoreError};
use super::state::Shard;
use crate::addresses::Addresses;
use crate::allowance::Reservation;
use crate::page_state::{Access, PageState, Transition};
use crate::store::copy_cache::CopyCache;
use crate::store::loader::{Loader, PlannedPage, Source};

#[derive(Clone, Copy)]
pub(super) struct InstallOptions {
    access: Access,
    /// `None` if a thread has asked for all pages.
    speculation_epoch: Option<u64>,
    /// The page of the fault that the others accompany.
    fault_address: Option<usize>,
    /// The copy itself wakes the waiters, which saves a system call. The woken thread can preempt the holder of the lock.
    pub wakes_under_lock: bool,
}

/// Pages in ascending order, with the allowance for them. Dropping it cancels the restore.
#[must_use]
pub struct RestorePlan {
    pub pages: SmallVec<[PlannedPage; 1]>,
    pub(super) options: InstallOptions,
    /// Gets copies of the loaded pages.
    pub copy_cache: Option<Arc<CopyCache>>,
    reservation: Reservation,
}

impl RestorePlan {
    pub(super) fn new(
        pages: impl Iterator<Item = PlannedPage>,
        access: Access,
        mut reservation: Reservation,
    ) -> Self {
        let pages: SmallVec<[_; 1]> = pages.collect();
        reservation.shrink_to(pages.iter().filter(|page| !page.state.is_charged()).count() * PAGE_SIZE);
        let options =
            InstallOptions { access, speculation_epoch: None, fault_address: None, wakes_under_lock: false };
        Self { pages, options, copy_cache: None, reservation }
    }

    /// Adds the `speculation` for other addresses to the plan of one fault.
    pub(super) fn append_speculation(&mut self, speculation: Self) {
        self.options.fault_address = self.pages.first().map(|page| page.address);
        self.options.speculation_epoch = speculation.options.speculation_epoch;
        self.pages.extend(speculation.pages);
        self.pages.sort_unstable_by_key(|page| page.address);
        self.reservation.absorb(speculation.reservation);
    }

    pub fn load_pages(&mut self, loader: &mut Loader) {
        loader.load_pages(&mut self.pages);
        if let Some(cache) = self.copy_cache.take() {
            loader.insert_copies(&self.pages, &cache);
        }
    }
}

impl Shard {
    /// Plans those of `addresses` that are neither staged nor poisoned. `reservation` must cover the uncharged ones,
    /// and its excess is released.
    pub fn plan_restore(
        &self,
        addresses: impl IntoIterator<Item = usize>,
        access: Access,
        reservation: Reservation,
    ) -> RestorePlan {
        RestorePlan::new(
            addresses.into_iter().filter_map(|address| self.plan_page(address, access)),
            access,
            reservation,
        )
    }

    pub(super) fn plan_page(&self, address: usize, access: Access) -> Option<PlannedPage> {
        self.store.plan_load(address, self.table.get_state(address)?, access)
    }

    /// Like [`Self::plan_restore`], for pages that no thread has asked for.
    pub fn plan_speculation(
        &self,
        addresses: Vec<usize>,
        access: Access,
        reservation: Reservation,
    ) -> RestorePlan {
        let addresses = addresses.into_iter().filter(|address| self.may_speculate(*address));
        let mut plan = self.plan_restore(addresses, access, reservation);
        plan.options.speculation_epoch = Some(self.speculation_epoch);
        plan
    }

    /// The speculative plans that are being loaded will map no page.
    pub fn cancel_speculation(&mut self) {
        self.speculation_epoch += 1;
    }

    fn may_speculate(&self, address: usize) -> bool {
        let region = self.table.get_region(address);
        region.is_some_and(|region| {
            region.get_state(address) != PageState::Unpopulated || region.may_prefill(address)
        })
    }

    /// Maps the loaded `contents` of the pages whose state is still the planned one, and wakes their waiters.
    /// Returns those of them that failed.
    pub fn finish_restore(
        &mut self,
        mut plan: RestorePlan,
        contents: &mut [Page],
    ) -> Vec<(usize, RestoreError)> {
        self.install_planned_pages(&mut plan.pages, plan.options, contents)
    }

    /// The reservation for `pages` must last until the return, when they are charged.
    pub(super) fn install_planned_pages(
        &mut self,
        pages: &mut [PlannedPage],
        options: InstallOptions,
        contents: &mut [Page],
    ) -> Vec<(usize, RestoreError)> {
        let (mut failures, mut loaded_pages) = (Vec::new(), SmallVec::<[_; 1]>::with_capacity(pages.len()));
        // A discard leaves an `Unpopulated` page in that state.
        let is_current = |page: &PlannedPage| {
            self.is_current(page)
                && options
                    .speculation_epoch
                    .filter(|_| options.fault_address != Some(page.address))
                    .is_none_or(|epoch| epoch == self.speculation_epoch && self.may_speculate(page.address))
        };
        for (index, page) in pages.iter_mut().enumerate().filter(|(_, page)| is_current(page)) {
            match page.error.take() {
                Some(error) => failures.push((page.address, error.into())),
                None => loaded_pages.push((index, page.address, matches!(page.source, Source::SharedZeros))),
            }
        }
        // A thread that is woken before the last run is mapped would fault on that.
        let is_one_run = loaded_pages.is_sorted_by(|first, second| first.1 + PAGE_SIZE == second.1);
        let options = InstallOptions { wakes_under_lock: options.wakes_under_lock && is_one_run, ..options };
        let mut mapped_bounds = None::<Addresses>;
        for mut run in
            loaded_pages.chunk_by(|first, second| first.1 + PAGE_SIZE == second.1 && first.2 == second.2)
        {
            while let [(index, address, is_shared_zeros), ..] = *run {
                let result = if is_shared_zeros {
                    self.install_zero_pages(address, run.len())
                } else {
                    self.install_contents(address, &mut contents[index..][..run.len()], options)
                };
                if let (Ok(byte_count), false) = (&result, is_shared_zeros || options.wakes_under_lock) {
                    mapped_bounds.get_or_insert(address..address).end = address + byte_count;
                }
                let byte_count = result.unwrap_or_else(|error| {
                    failures.push((address, error.into()));
                    PAGE_SIZE
                });
                run = &run[byte_count / PAGE_SIZE..];
            }
        }
        mapped_bounds.into_iter().for_each(|bounds| self.faults.mark_ready(bounds));
        failures
    }

    fn install_contents(
        &mut self,
        address: usize,
        contents: &mut [Page],
        InstallOptions { access, fault_address, wakes_under_lock, .. }: InstallOptions,
    ) -> Result<usize, InstallError> {
        let memory = &self.table.expect_region_mut(address).memory;
        let byte_count = if wakes_under_lock {
            memory.install_pages(address, contents)
        } else {
            memory.transfer_pages(address, contents, fault_address.is_none())
        }?;
        let run = address..address + byte_count;
        self.table.apply_to_range(
            &run,
            if access == Access::Write { Transition::Install } else { Transition::Keep },
        );
        if access != Access::Write {
            self.table.expect_region_mut(address).get_chunk_mut(address).keep_time = Instant::now();
        }
        Ok(byte_count)
    }

    /// Whether what was loaded for `page` is still its content.
    pub(super) fn is_current(&self, page: &PlannedPage) -> bool {
        self.table.get_state(page.address) == Some(page.state) && self.store.is_source_current(page)
    }

    /// Records that an explicit restore has passed `addresses`, which then need no stored copy. Returns the first page
    /// that is lost.
    pub fn mark_restored(&mut self, addresses: &Addresses) -> Option<usize> {
        self.table.apply_to_range(addresses, Transition::Restore);
        self.table.find_run(addresses, |state| state == PageState::Poisoned).map(|run| run.start)
    }
}
