//! The stall of all shards together.

use coldpool_policy::StallMeter;

use super::set::ShardSet;
use super::stall::THREAD_SLOT_COUNT;

/// Fewer faults say nothing about the number of threads.
const MIN_SAMPLE_FAULT_COUNT: f64 = 256.0;

impl ShardSet {
    /// Returns the stall since the last call.
    pub fn take_stall_meter(&mut self) -> StallMeter {
        let mut total = StallMeter::default();
        self.iterate_shards_mut().for_each(|shard| total.merge(shard.stall.take_meter()));
        total
    }

    /// Returns all recent faults divided by those of the thread that had the most, and halves their weight. An
    /// objective for so many vCPUs holds for each thread. Returns `None` after too few faults.
    pub fn estimate_thread_count(&mut self) -> Option<f64> {
        let mut counts = [0.0; THREAD_SLOT_COUNT];
        self.iterate_shards().for_each(|shard| shard.stall.add_thread_fault_counts(&mut counts));
        let total_count =
            Some(counts.iter().sum::<f64>()).filter(|count| *count >= MIN_SAMPLE_FAULT_COUNT)?;
        self.iterate_shards_mut().for_each(|shard| shard.stall.halve_thread_fault_counts());
        Some(total_count / counts.into_iter().fold(0.0, f64::max))
    }
}
