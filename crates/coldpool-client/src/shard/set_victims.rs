//! The choice of victims among all shards. See [`super::victims`].

use coldpool_policy::{Candidates, ReturnCounts};

use super::set::ShardSet;
use super::state::Shard;
use super::victims::ColdChunk;
use crate::addresses::Addresses;

impl ShardSet {
    /// Lets the hands replace `page_count` victims.
    pub fn record_demand(&mut self, page_count: usize) {
        let charged_count = self.iterate_shards().map(|shard| shard.get_table().get_counts().charged).sum();
        self.iterate_shards_mut().for_each(|shard| shard.record_demand(page_count, charged_count));
    }

    /// Passes a hand of the policy over one chunk, and returns false if none may advance. `taken_count` staged pages are
    /// victims already, and the next `needed_count` are staged whatever that costs.
    pub fn advance_hands(&mut self, taken_count: usize, needed_count: usize) -> bool {
        let sum = |count_pages: fn(&Shard) -> usize| self.iterate_shards().map(count_pages).sum::<usize>();
        let candidates = Candidates {
            charged_count: sum(|shard| shard.get_table().get_counts().charged),
            staged_count: sum(|shard| shard.get_table().get_counts().staged).saturating_sub(taken_count),
            doubtful_count: sum(Shard::count_doubtful_pages),
            needed_count,
        };
        self.visit_shards_in_turn(|shard| shard.advance_hands(candidates))
    }

    /// The number of steps in which [`Self::stage_next_chunk`] visits every chunk that has pages in RAM.
    pub fn count_chunks(&self) -> usize {
        self.iterate_shards().map(Shard::count_chunks).sum()
    }

    /// Calls [`Shard::stage_next_chunk`] for the next shard that lacks candidates and has such a chunk.
    pub fn stage_next_chunk(&mut self) -> bool {
        self.visit_shards_in_turn(|shard| shard.lacks_victim_candidates() && shard.stage_next_chunk())
    }

    /// Continues after the shard of the last call, until `visit` returns true or has seen every shard.
    fn visit_shards_in_turn(&mut self, mut visit: impl FnMut(&mut Shard) -> bool) -> bool {
        (0..self.get_shard_count()).any(|_| {
            self.victim_shard_index = (self.victim_shard_index + 1) % self.get_shard_count();
            visit(self.get_shard_mut(self.victim_shard_index))
        })
    }

    /// See [`Shard::find_coldest_chunk`].
    pub fn find_coldest_chunk(&self) -> Option<ColdChunk> {
        self.iterate_shards().filter_map(Shard::find_coldest_chunk).min_by_key(|chunk| chunk.idle_time)
    }

    /// See [`Shard::take_streamed_chunk`].
    pub fn take_streamed_chunk(&mut self) -> Option<Addresses> {
        self.iterate_shards_mut().find_map(Shard::take_streamed_chunk)
    }

    pub fn take_return_counts(&mut self) -> ReturnCounts {
        self.iterate_shards_mut()
            .fold(ReturnCounts::default(), |counts, shard| counts + shard.take_return_counts())
    }
}
