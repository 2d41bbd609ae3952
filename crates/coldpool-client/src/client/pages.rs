//! Stands in for the kernel's calls on single pages, which know nothing of staged and evicted ones.

use std::iter;
use std::ops::Range;

use coldpool_linux::signals::block_signals;
use coldpool_linux::thread::Yielder;
use coldpool_protocol::EvictionMode;
use coldpool_segment::PAGE_SIZE;

use super::Client;
use crate::addresses::{Addresses, CHUNK_SIZE, intersect, split_aligned};
use crate::error::Error;
use crate::page_state::PageState;
use crate::runtime::state::ClientState;

fn list_runs(
    state: &ClientState,
    chunk: &Addresses,
    predicate: impl Fn(PageState) -> bool,
) -> Vec<Addresses> {
    let find_run = |start| state.shards[chunk].get_table().find_run(&(start..chunk.end), &predicate);
    iter::successors(find_run(chunk.start), |run| find_run(run.end)).collect()
}

fn is_populated(state: PageState) -> bool {
    !matches!(state, PageState::Unpopulated | PageState::Discarding { .. })
}

impl Client {
    /// Sets the byte of `vector`, which has one per page of `addresses`, to 1 for each registered page that has been
    /// touched. `mincore` and the pagemap omit those that are not mapped, so a sparse snapshot calls this after them.
    pub fn mark_populated_pages(&self, addresses: Range<usize>, vector: &mut [u8]) -> Result<(), Error> {
        self.check_range(&addresses)?;
        for run in self.iterate_runs(addresses.clone(), is_populated) {
            vector[(run.start - addresses.start) / PAGE_SIZE..][..run.len() / PAGE_SIZE].fill(1);
        }
        Ok(())
    }

    /// Returns the runs of registered pages in `addresses` that are not known to hold zeros.
    pub fn iterate_data_pages(&self, addresses: Range<usize>) -> impl Iterator<Item = Range<usize>> {
        self.iterate_runs(addresses, |state| is_populated(state) && !state.is_unmapped_zeros())
    }

    /// Does for the registered pages of `addresses` what reclaim does after `MADV_FREE`: drops their content, unless
    /// a transfer may still write to them.
    pub fn drop_unpinned_pages(&self, addresses: Range<usize>) {
        let (_signals, mut yielder) = (block_signals(), Yielder::default());
        for chunk in self.iterate_chunks(addresses) {
            // The kernel refuses to move a pinned page.
            let may_drop_staged = self.shared.check_direct_io().is_ok()
                && self.shared.run_step(&mut yielder, |state| state.shards[&chunk].stage_range(&chunk))
                && self.shared.check_direct_io().is_ok();
            self.shared.run_step(&mut yielder, |state| {
                let may_drop_staged =
                    may_drop_staged && state.shards[chunk.start].check_references(chunk.start);
                let may_drop = |state: PageState| state.is_stored() || may_drop_staged && state.is_staged();
                list_runs(state, &chunk, may_drop)
                    .iter()
                    .for_each(|run| state.shards[run].discard_range(run));
            });
        }
    }

    /// Tries to do what `MADV_DONTNEED` does to a short run of registered pages, without that call's round trip through a
    /// fault worker. After false, the caller must make the call. It makes system calls that a seccomp allowlist may lack.
    pub fn try_discard_pages(&self, addresses: Range<usize>) -> bool {
        let _signals = block_signals();
        addresses.len() < CHUNK_SIZE
            && *self.shared.eviction_mode.lock() != EvictionMode::Off
            && self.shared.lock().shards[addresses.start].discard_without_event(&addresses)
    }

    fn iterate_runs(
        &self,
        addresses: Addresses,
        predicate: fn(PageState) -> bool,
    ) -> impl Iterator<Item = Addresses> {
        self.iterate_chunks(addresses)
            .flat_map(move |chunk| self.inspect_state(|state| list_runs(state, &chunk, predicate)))
    }

    fn iterate_chunks(&self, addresses: Addresses) -> impl Iterator<Item = Addresses> {
        let overlaps = self.get_regions().into_iter().map(move |region| intersect(&region, &addresses));
        overlaps.flat_map(|overlap| split_aligned(&overlap, CHUNK_SIZE))
    }
}
