//! The one measure by which compaction chooses: what rewriting a segment frees, per byte that it copies.
//!
//! A segment that frees as much as it copies is always rewritten. A worse one is rewritten only while its scope has
//! too much garbage, best first, so that the others have time to lose more pages.

/// A scope may have this share of garbage, which makes it 1.16 times its compacted size. It is queried once its
/// garbage may exceed that by a third. See `journal/compaction-policy.md`.
const TOLERATED_GARBAGE_PERCENT: usize = 14;
/// The same on a full host, where a burst of refaults needs that memory. See `journal/memory-pressure.md`.
const FULL_HOST_GARBAGE_PERCENT: usize = 5;

#[derive(Clone, Copy, Debug)]
pub struct Score {
    pub size: usize,
    pub garbage_bytes: usize,
    /// The worth of a freed descriptor or of a denser encoding.
    pub bonus_bytes: usize,
}

impl Score {
    pub fn get_copied_bytes(self) -> usize {
        self.size - self.garbage_bytes
    }

    pub fn get_value(self) -> f64 {
        (self.garbage_bytes + self.bonus_bytes) as f64 / self.get_copied_bytes().max(1) as f64
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Tolerance {
    percent: usize,
    /// The garbage that the segments under consideration may keep.
    bytes: isize,
}

impl Tolerance {
    /// `max_percent` is the share of garbage that the host can afford.
    pub fn new(scope_bytes: usize, max_percent: usize) -> Self {
        let percent = max_percent.clamp(FULL_HOST_GARBAGE_PERCENT, TOLERATED_GARBAGE_PERCENT);
        Self { percent, bytes: (scope_bytes * percent / 100).cast_signed() }
    }

    /// The tolerance for estimates. It is wider, so that a query is not followed by the next at once.
    pub fn widen(self) -> Self {
        Self { bytes: self.bytes + self.bytes / 3, ..self }
    }

    /// What is left of it if `garbage_bytes` stay.
    pub fn subtract(self, garbage_bytes: usize) -> Self {
        Self { bytes: self.bytes - garbage_bytes.cast_signed(), ..self }
    }

    pub fn get_excess_bytes(self, garbage_bytes: usize) -> usize {
        garbage_bytes.saturating_add_signed(-self.bytes)
    }

    pub fn is_exceeded(self, garbage_bytes: usize) -> bool {
        garbage_bytes.cast_signed() > self.bytes
    }

    pub fn should_rewrite(self, score: Score, is_exceeded: bool) -> bool {
        score.get_value() >= 1.0 || is_exceeded && score.garbage_bytes * 100 >= score.size * self.percent
    }

    /// Returns, for each of `scores`, whether to rewrite it within `max_output_bytes`. The best one always fits.
    pub fn choose_sources(self, scores: &[Score], max_output_bytes: usize) -> Vec<bool> {
        let mut order: Vec<usize> = (0..scores.len()).collect();
        order.sort_by(|first, second| scores[*second].get_value().total_cmp(&scores[*first].get_value()));
        let mut garbage_bytes: usize = scores.iter().map(|score| score.garbage_bytes).sum();
        let (mut choices, mut copied_bytes) = (vec![false; scores.len()], 0);
        for index in order {
            let (score, is_first) = (scores[index], copied_bytes == 0);
            // Pages can compress worse among new neighbours.
            let is_within_limit =
                is_first || (copied_bytes + score.get_copied_bytes()) / 4 * 5 <= max_output_bytes;
            if is_within_limit && self.should_rewrite(score, self.is_exceeded(garbage_bytes)) {
                choices[index] = true;
                garbage_bytes -= score.garbage_bytes;
                copied_bytes += score.get_copied_bytes();
            }
        }
        choices
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn choose(garbage_sizes: &[usize], scope_bytes: usize, max_output_bytes: usize) -> Vec<bool> {
        let build_score =
            |garbage_bytes: &usize| Score { size: 1000, garbage_bytes: *garbage_bytes, bonus_bytes: 0 };
        let scores: Vec<_> = garbage_sizes.iter().map(build_score).collect();
        Tolerance::new(scope_bytes, 100).choose_sources(&scores, max_output_bytes)
    }

    #[test]
    fn scope_within_its_tolerance_loses_only_segments_that_free_what_they_copy() {
        assert_eq!(choose(&[490, 500, 200], 100_000, usize::MAX), [false, true, false]);
    }

    #[test]
    fn sparsest_segments_are_rewritten_until_the_scope_is_within_its_tolerance() {
        assert_eq!(choose(&[200, 400, 300, 100], 4000, usize::MAX), [false, true, true, false]);
    }

    #[test]
    fn best_segment_is_rewritten_even_if_its_estimate_exceeds_the_memory() {
        assert_eq!(choose(&[600, 700], 2000, 100), [false, true]);
    }
}
