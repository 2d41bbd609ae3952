//! Requests to an idle guest: mostly the same pages each time, in another order.

use std::ops::Range;

use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};

use crate::trace::RUN_OFFSET_PAGES;
use crate::truncate_count;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct RequestModel {
    /// Share of the guest's pages that one request touches.
    pub touched_share: f64,
    /// Share of a request's runs that all requests have. Each request draws its others anew.
    pub repeated_share: f64,
    /// Length of a run of adjacent pages. Runs are not aligned to huge pages.
    pub run_pages: u32,
}

impl RequestModel {
    /// Returns the number of runs of each request.
    pub fn count_runs(&self, page_count: u32) -> u32 {
        truncate_count((self.touched_share * f64::from(self.count_positions(page_count))).round())
    }

    fn count_positions(&self, page_count: u32) -> u32 {
        page_count.saturating_sub(RUN_OFFSET_PAGES) / self.run_pages
    }

    /// Returns disjoint ranges of page indexes, in the order of access.
    pub fn draw_runs(&self, guest_seed: u64, page_count: u32, request_index: u64) -> Vec<Range<u32>> {
        let run_count = self.count_runs(page_count);
        let repeated_count = truncate_count((self.repeated_share * f64::from(run_count)).round());
        let mut positions = Vec::from_iter(0..self.count_positions(page_count));
        positions.shuffle(&mut SmallRng::seed_from_u64(guest_seed));
        let mut generator = SmallRng::seed_from_u64(guest_seed ^ (request_index + 1) << 32);
        positions[repeated_count as usize..].shuffle(&mut generator);
        positions.truncate(run_count as usize);
        positions.shuffle(&mut generator);
        let starts = positions.into_iter().map(|position| RUN_OFFSET_PAGES + position * self.run_pages);
        starts.map(|start| start..start + self.run_pages).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn requests_share_most_pages_and_not_their_order() {
        let model = RequestModel { touched_share: 0.1, repeated_share: 0.9, run_pages: 4 };
        let [first_runs, second_runs] = [0, 1].map(|request_index| model.draw_runs(1, 40_200, request_index));
        assert!(first_runs.iter().zip(&second_runs).filter(|(first, second)| first == second).count() < 10);
        let [first_pages, second_pages] =
            [first_runs, second_runs].map(|runs| BTreeSet::from_iter(runs.into_iter().flatten()));
        assert_eq!((first_pages.len(), second_pages.len()), (4_000, 4_000));
        assert!(first_pages.last() < Some(&40_200));
        assert!((3_600..3_650).contains(&first_pages.intersection(&second_pages).count()));
    }
}
