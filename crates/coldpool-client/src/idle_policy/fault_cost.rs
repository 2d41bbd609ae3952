//! Estimates the share of its time that a guest loses to the faults of probes. The cost of one fault varies
//! tenfold with the load of the host.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// A guest thread is blocked this many times as long as the fault thread takes to handle its fault.
pub const BLOCKED_TIME_FACTOR: f64 = 2.5;
/// The weight of one tick in the running estimate of the utilization.
const UTILIZATION_WEIGHT: f64 = 1.0 / 16.0;
/// The fraction of the reserved faults that has not occurred one tick later.
const RESERVATION_DECAY: f64 = 0.75;

/// A number of faults, and how long they blocked the guest.
#[derive(Clone, Copy, Default)]
pub struct HandledFaults {
    count: usize,
    coarse_seconds: f64,
    fine_seconds: f64,
}

impl HandledFaults {
    /// `handling_duration` is the time from reading the fault's event to waking its thread.
    pub fn record_fault(&mut self, handling_duration: Duration, is_fine: bool) {
        let seconds = if is_fine { &mut self.fine_seconds } else { &mut self.coarse_seconds };
        *seconds += handling_duration.as_secs_f64() * BLOCKED_TIME_FACTOR;
        self.count += 1;
    }

    fn add(&mut self, other: &Self) {
        self.count += other.count;
        self.coarse_seconds += other.coarse_seconds;
        self.fine_seconds += other.fine_seconds;
    }
}

#[derive(Default)]
pub struct FaultCost {
    /// The start of each tick in the window, with the faults that it collected.
    ticks: VecDeque<(Instant, HandledFaults)>,
    window: Duration,
    /// The sum over `ticks`.
    window_faults: HandledFaults,
    /// The mean in the latest window that had a fault.
    blocked_seconds_per_fault: f64,
    /// Faults that are expected from the coarse probes that began recently.
    reserved_faults: f64,
    /// The CPU time of the process at the latest tick.
    cpu_time: Duration,
    /// Running estimate of the fraction of one core that the process leaves idle.
    idle_fraction: f64,
}

impl FaultCost {
    /// `cpu_time` is that of the process. A fault counts for the length of `window`.
    pub fn begin_tick(&mut self, now: Instant, cpu_time: Duration, window: Duration) {
        if let Some((last_time, _)) = self.ticks.back() {
            let utilization = cpu_time.saturating_sub(self.cpu_time).div_duration_f64(now - *last_time);
            self.idle_fraction += UTILIZATION_WEIGHT * (1.0 - utilization.min(1.0) - self.idle_fraction);
        }
        (self.cpu_time, self.window, self.window_faults) = (cpu_time, window, HandledFaults::default());
        self.ticks.retain(|(time, _)| now < *time + window);
        self.ticks.iter().for_each(|(_, faults)| self.window_faults.add(faults));
        self.ticks.push_back((now, HandledFaults::default()));
        self.reserved_faults *= RESERVATION_DECAY;
    }

    pub fn record_faults(&mut self, faults: &HandledFaults) {
        if faults.count > 0
            && let Some((_, tick_faults)) = self.ticks.back_mut()
        {
            tick_faults.add(faults);
            self.window_faults.add(faults);
            let HandledFaults { count, coarse_seconds, fine_seconds } = self.window_faults;
            self.blocked_seconds_per_fault = (coarse_seconds + fine_seconds) / count as f64;
        }
    }

    pub fn reserve_faults(&mut self, fault_count: f64) {
        self.reserved_faults += fault_count;
    }

    /// The fraction of one core that the process uses, up to 1.
    pub fn get_utilization(&self) -> f64 {
        1.0 - self.idle_fraction
    }

    pub fn get_blocked_seconds_per_fault(&self) -> f64 {
        self.blocked_seconds_per_fault
    }

    /// The fraction of the window that the guest has lost to coarse probes, or is about to lose.
    pub fn get_coarse_loss(&self) -> f64 {
        let reserved_seconds = self.reserved_faults * self.blocked_seconds_per_fault;
        (self.window_faults.coarse_seconds + reserved_seconds) / self.window.as_secs_f64()
    }

    /// The fraction of the window that the guest has lost to fine probes.
    pub fn get_fine_loss(&self) -> f64 {
        self.window_faults.fine_seconds / self.window.as_secs_f64()
    }
}
