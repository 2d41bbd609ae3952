//! Estimates what faults cost the guest, and among how many threads that cost is divided.

use std::time::Duration;

use coldpool_policy::StallMeter;

use crate::fault::Fault;
use crate::page_state::Access;

/// The client sees a fault only from reading its event to waking its thread. The trap and two wake-ups come on top.
/// They take longer when the handling does, since both depend on the host's load.
const UNSEEN_FACTOR: u32 = 1;
const MIN_UNSEEN_DURATION: Duration = Duration::from_micros(30);
const MAX_UNSEEN_DURATION: Duration = Duration::from_micros(150);
/// A prime, so that thread IDs at any fixed distance have different slots.
pub(super) const THREAD_SLOT_COUNT: usize = 251;

pub struct StallRecorder {
    /// Since the last [`Self::take_meter`].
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

    /// Returns the stall since the last call.
    pub(super) fn take_meter(&mut self) -> StallMeter {
        self.taken_duration += self.meter.get_total();
        std::mem::take(&mut self.meter)
    }

    /// Adds the recent faults of each thread slot to `counts`.
    pub(super) fn add_thread_fault_counts(&self, counts: &mut [f64; THREAD_SLOT_COUNT]) {
        counts.iter_mut().zip(self.thread_fault_counts).for_each(|(total, count)| *total += f64::from(count));
    }

    pub(super) fn halve_thread_fault_counts(&mut self) {
        self.thread_fault_counts.iter_mut().for_each(|count| *count /= 2);
    }
}
