//! The position of the search for pages that can leave RAM, and the pages that it must pass over.

use std::cmp::Reverse;
use std::time::Instant;

use super::chunk_index::ChunkFilter;
use super::page_table::PageTable;
use crate::addresses::Addresses;
use crate::fault::PROTECTED_FAULT_COUNT;

pub struct ColdChunk {
    pub addresses: Addresses,
    pub staged_count: usize,
    pub stage_time: Instant,
}

#[derive(Default)]
pub struct VictimClock {
    hand: usize,
    /// Chunks with staged pages, and when they were staged; the oldest is last. Later ones wait for the next list.
    candidates: Vec<(Instant, usize)>,
    /// The clock never stages these.
    recent_faults: [usize; PROTECTED_FAULT_COUNT],
    fault_count: usize,
}

impl VictimClock {
    pub fn is_protected(&self, address: usize) -> bool {
        self.recent_faults.contains(&address)
    }

    pub fn protect_page(&mut self, address: usize) {
        self.recent_faults[self.fault_count % self.recent_faults.len()] = address;
        self.fault_count += 1;
    }

    /// The longest prefix of `run` without a protected page.
    pub fn trim_run(&self, run: &Addresses) -> Addresses {
        run.start
            ..self.recent_faults.into_iter().filter(|address| run.contains(address)).min().unwrap_or(run.end)
    }

    /// Moves the hand past the next chunk that has resident pages and no staged one, and returns that chunk.
    pub fn take_next_chunk(&mut self, table: &PageTable) -> Option<Addresses> {
        let (addresses, _) = table.find_chunks_from(ChunkFilter::Unstaged, self.hand).next()?;
        self.hand = addresses.end;
        Some(addresses)
    }

    /// Returns the chunk whose pages have been staged for the longest time. It remains the
    /// result until it has no staged page, or until [`Self::skip_coldest_chunk`].
    pub fn find_coldest_chunk(&mut self, table: &PageTable) -> Option<ColdChunk> {
        self.find_listed_chunk(table).or_else(|| {
            let staged_chunks = table.find_chunks(ChunkFilter::Staged, 0..usize::MAX);
            let mut candidates: Vec<_> = staged_chunks
                .map(|(addresses, chunk)| (chunk.history.probe.get_stage_time(), addresses.start))
                .collect();
            candidates.sort_unstable_by_key(|candidate| Reverse(*candidate));
            self.candidates = candidates;
            self.find_listed_chunk(table)
        })
    }

    pub fn skip_coldest_chunk(&mut self) {
        self.candidates.pop();
    }

    fn find_listed_chunk(&mut self, table: &PageTable) -> Option<ColdChunk> {
        while let Some(&(stage_time, address)) = self.candidates.last() {
            if let Some(region) = table.get_region(address)
                && let chunk = region.get_chunk(address)
                && chunk.counts.staged > 0
                && chunk.history.probe.get_stage_time() == stage_time
            {
                let (addresses, staged_count) = (region.get_chunk_range(address), chunk.counts.staged);
                return Some(ColdChunk { addresses, staged_count, stage_time });
            }
            self.skip_coldest_chunk();
        }
        None
    }
}
