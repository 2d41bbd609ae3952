//! Estimates what faults cost the guest, and among how many threads that cost is divided.

use std::time::Duration;

use coldpool_policy::StallMeter;

use super::set::ShardSet;
use super::state::Shard;
use crate::fault::Fault;
use crate::page_state::Access;

/// The client sees a fault only from reading its event to waking its thread. The trap and two wake-ups come on top.
/// They take longer when the handling does, since both depend on the host's load.
const UNSEEN_FACTOR: u32 = 1;
const MIN_UNSEEN_DURATION: Duration = Duration::from_micros(30);
const MAX_UNSEEN_DURATION: Duration = Duration::from_micros(150);
/// A prime, so that thread IDs at any fixed distance have different slots.
const THREAD_SLOT_COUNT: usize = 251;
/// Fewer faults say nothing about the number of threads.
const MIN_SAMPLE_FAULT_COUNT: f64 = 256.0;

pub struct StallRecorder {
    /// Since the last [`ShardSet::take_stall_meter`].
    meter: StallMeter,
    taken_duration: Duration,
    /// Recent faults by thread ID. Threads that share a slot count as one.
    thread_fault_counts: [u32; THREAD_SLOT_COUNT],
}

impl Default for StallRecorder {
    fn default() -> Self {
        Self { meter: StallMeter::default(), taken_duration: Duration::ZERO, thread_fault_counts: [0; _] }
    }
}

impl StallRecorder {
    /// Call it when the page of `fault` has been mapped.
    pub(super) fn record_fault(&mut self, fault: &Fault) {
        let duration = fault.event_time.elapsed();
        self.meter.record_fault(
            duration + (duration * UNSEEN_FACTOR).clamp(MIN_UNSEEN_DURATION, MAX_UNSEEN_DURATION),
        );
        // KVM's asynchronous faults come from any number of kernel threads.
        let slot = if fault.access == Access::ReadOrWrite { 0 } else { fault.thread_id % THREAD_SLOT_COUNT };
        self.thread_fault_counts[slot] = self.thread_fault_counts[slot].saturating_add(1);
    }

    pub(super) fn record_move(&mut self) {
        self.meter.record_move();
    }

    pub(super) fn record_mapped_pages(&mut self, page_count: usize) {
        self.meter.record_mapped_pages(page_count);
    }

    /// Records that a fault has waited for the lock, before its event could be read.
    pub fn record_wait(&mut self, duration: Duration) {
        self.meter.record_wait(duration);
    }

    pub fn get_total_duration(&self) -> Duration {
        self.taken_duration + self.meter.get_total()
    }
}

impl ShardSet {
    /// Returns the stall since the last call.
    pub fn take_stall_meter(&mut self) -> StallMeter {
        let mut total = StallMeter::default();
        for Shard { stall, .. } in self.iterate_shards_mut() {
            stall.taken_duration += stall.meter.get_total();
            total.merge(std::mem::take(&mut stall.meter));
        }
        total
    }

    /// Returns all recent faults divided by those of the thread that had the most, and halves their weight. An
    /// objective for so many vCPUs holds for each thread. Returns `None` after too few faults.
    pub fn estimate_thread_count(&mut self) -> Option<f64> {
        let count_faults =
            |slot| self.iterate_shards().map(|shard| f64::from(shard.stall.thread_fault_counts[slot])).sum();
        let counts: [f64; THREAD_SLOT_COUNT] = std::array::from_fn(count_faults);
        let total_count =
            Some(counts.iter().sum::<f64>()).filter(|count| *count >= MIN_SAMPLE_FAULT_COUNT)?;
        self.iterate_shards_mut()
            .flat_map(|shard| &mut shard.stall.thread_fault_counts)
            .for_each(|count| *count /= 2);
        Some(total_count / counts.into_iter().fold(0.0, f64::max))
    }
}
