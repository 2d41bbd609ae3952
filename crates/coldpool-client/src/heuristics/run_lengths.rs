//! Learns how long a VM's runs of consecutive pages are.
//!
//! The client never sees the use of a prefetched page. It sees only whether the guest faults again where a restore
//! ended. Restores therefore end at fixed run lengths, the checkpoints, and skip those that most runs get beyond.

/// In pages. Each is at most 1.5 times the length of the shortest run that needs it, which bounds the unused pages.
const CHECKPOINTS: [usize; 18] = [1, 2, 3, 4, 6, 8, 12, 16, 24, 32, 48, 64, 96, 128, 192, 256, 384, 512];
pub const MAX_RUN_PAGES: usize = CHECKPOINTS[CHECKPOINTS.len() - 1];
/// The weight that the earlier outcomes of a checkpoint keep with each new one.
const DECAY: f32 = 7.0 / 8.0;
/// A checkpoint is not skipped before it has four outcomes.
const MIN_STOP_WEIGHT: f32 = 3.0;
/// A page is restored if a run needs it with this probability.
const MIN_PROBABILITY: f32 = 0.6;
/// The same while memory is short. Above it, the estimates also need fewer samples.
const HIGH_PROBABILITY: f32 = 0.9;
/// A sample is a run that skips no checkpoint. One is due after skips of this many pages, by this many runs.
const SAMPLE_INTERVAL: Skips = Skips { page_count: 512, run_count: 8 };
const UNCERTAIN_SAMPLE_INTERVAL: Skips = Skips { page_count: 64, run_count: 1 };

#[derive(Clone, Copy, Default)]
struct Skips {
    page_count: usize,
    run_count: usize,
}

/// Exponentially weighted counts of the restores that ended at a checkpoint, and of the runs that then continued.
#[derive(Clone, Copy, Default)]
struct Outcomes {
    stop_weight: f32,
    continuation_weight: f32,
}

impl Outcomes {
    fn estimate_continuation(self) -> f32 {
        if self.stop_weight < MIN_STOP_WEIGHT { 0.0 } else { self.continuation_weight / self.stop_weight }
    }
}

/// What the model knows of one run.
#[derive(Clone, Copy, Default)]
pub struct Run {
    /// Where its restores end for now. `None` before its first fault.
    checkpoint_index: Option<usize>,
    is_sample: bool,
}

#[derive(Default)]
pub struct RunLengths {
    outcomes: [Outcomes; CHECKPOINTS.len()],
    /// Since the latest sample.
    skips: Skips,
}

/// The first checkpoint beyond `page_count`.
pub fn find_next_checkpoint(page_count: usize) -> Option<usize> {
    CHECKPOINTS.into_iter().find(|checkpoint| *checkpoint > page_count)
}

impl RunLengths {
    /// Records a fault of `run` after `page_count` pages. Returns the length up to which to restore it, or `None`
    /// beyond [`MAX_RUN_PAGES`].
    pub fn record_fault(&mut self, run: &mut Run, page_count: usize, is_memory_short: bool) -> Option<usize> {
        if let Some(index) = run.checkpoint_index.take_if(|index| CHECKPOINTS[*index] <= page_count) {
            let outcomes = &mut self.outcomes[index];
            outcomes.continuation_weight = (outcomes.continuation_weight + 1.0).min(outcomes.stop_weight);
        }
        if run.checkpoint_index.is_none() && page_count < MAX_RUN_PAGES {
            let next_index = CHECKPOINTS.partition_point(|checkpoint| *checkpoint <= page_count);
            let min_probability = if is_memory_short { HIGH_PROBABILITY } else { MIN_PROBABILITY };
            let index = self.choose_checkpoint(run, next_index, min_probability);
            let outcomes = &mut self.outcomes[index];
            outcomes.stop_weight = outcomes.stop_weight * DECAY + 1.0;
            outcomes.continuation_weight *= DECAY;
            run.checkpoint_index = Some(index);
        }
        run.checkpoint_index.map(|index| CHECKPOINTS[index])
    }

    fn choose_checkpoint(&mut self, run: &mut Run, next_index: usize, min_probability: f32) -> usize {
        let (mut index, mut probability) = (next_index, 1.0);
        while !run.is_sample
            && index + 1 < CHECKPOINTS.len()
            && let next_probability = probability * self.outcomes[index].estimate_continuation()
            && next_probability >= min_probability
        {
            (index, probability) = (index + 1, next_probability);
        }
        if index == next_index {
            return index;
        }
        let interval =
            if probability >= HIGH_PROBABILITY { SAMPLE_INTERVAL } else { UNCERTAIN_SAMPLE_INTERVAL };
        if self.skips.page_count >= interval.page_count && self.skips.run_count >= interval.run_count {
            (run.is_sample, self.skips) = (true, Skips::default());
            return next_index;
        }
        self.skips.page_count += CHECKPOINTS[index] - CHECKPOINTS[next_index];
        self.skips.run_count += 1;
        index
    }
}
