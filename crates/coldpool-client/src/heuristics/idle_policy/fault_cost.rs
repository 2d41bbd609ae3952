//! Estimates the share of its time that a guest loses to the faults of probes. The cost of one fault varies
//! tenfold with the load of the host.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// A guest thread is blocked this many times as long as the fault thread takes to handle its fault.
pub const BLOCKED_TIME_FACTOR: f64 = 2.5;
/// A longer handling time means that the process was stopped, which says nothing about the next fault.
const MAX_HANDLING_DURATION: Duration = Duration::from_millis(50);
/// Assumed until a fault has been timed.
const INITIAL_SECONDS_PER_FAULT: f64 = 100e-6;
/// The fraction of the reserved faults that has not occurred one tick later.
const RESERVATION_DECAY: f64 = 0.75;
/// The weight of one tick in the running estimate of the utilization.
const UTILIZATION_WEIGHT: f64 = 1.0 / 16.0;

#[derive(Clone, Copy, Default)]
pub struct HandledFaults {
    count: usize,
    duration: Duration,
}

impl HandledFaults {
    pub fn record_fault(&mut self, handling_duration: Duration) {
        self.add(Self { count: 1, duration: handling_duration.min(MAX_HANDLING_DURATION) });
    }

    fn add(&mut self, other: Self) {
        self.count += other.count;
        self.duration += other.duration;
    }
}

/// The cost of one kind of probe in a sliding window.
pub struct FaultCost {
    window: Duration,
    /// The start of each tick in the window, with the faults that it collected.
    ticks: VecDeque<(Instant, HandledFaults)>,
    /// The sum over `ticks`.
    window_faults: HandledFaults,
    /// How long a fault blocked the guest, on average, in the latest window that had one.
    seconds_per_fault: f64,
    /// Faults that are expected from probes that began recently.
    reserved_faults: f64,
}

impl Default for FaultCost {
    fn default() -> Self {
        Self {
            window: Duration::ZERO,
            ticks: VecDeque::new(),
            window_faults: HandledFaults::default(),
            seconds_per_fault: INITIAL_SECONDS_PER_FAULT,
            reserved_faults: 0.0,
        }
    }
}

impl FaultCost {
    pub fn begin_tick(&mut self, now: Instant, window: Duration) {
        (self.window, self.window_faults) = (window, HandledFaults::default());
        self.ticks.retain(|(time, _)| now < *time + window);
        self.ticks.iter().for_each(|(_, faults)| self.window_faults.add(*faults));
        self.ticks.push_back((now, HandledFaults::default()));
        self.reserved_faults *= RESERVATION_DECAY;
    }

    pub fn record_faults(&mut self, faults: HandledFaults) {
        if faults.count > 0
            && let Some((_, tick_faults)) = self.ticks.back_mut()
        {
            tick_faults.add(faults);
            self.window_faults.add(faults);
            let HandledFaults { count, duration } = self.window_faults;
            self.seconds_per_fault = BLOCKED_TIME_FACTOR * duration.as_secs_f64() / count as f64;
        }
    }

    pub fn reserve_faults(&mut self, fault_count: f64) {
        self.reserved_faults += fault_count;
    }

    pub fn get_seconds_per_fault(&self) -> f64 {
        self.seconds_per_fault
    }

    /// The fraction of the window for which the guest was blocked, or is about to be.
    pub fn get_loss(&self) -> f64 {
        let fault_count = self.window_faults.count as f64 + self.reserved_faults;
        fault_count * self.seconds_per_fault / self.window.as_secs_f64()
    }
}

/// A running estimate of the fraction of one core that the process uses, up to 1. It starts at 1.
#[derive(Default)]
pub struct Utilization {
    idle_fraction: f64,
    /// The time of the latest tick, and the CPU time of the process until then.
    tick_times: Option<(Instant, Duration)>,
}

impl Utilization {
    /// Call once per tick. Returns the new estimate.
    pub fn update(&mut self, now: Instant, cpu_time: Duration) -> f64 {
        if let Some((last_time, last_cpu_time)) = self.tick_times.replace((now, cpu_time)) {
            let utilization = cpu_time.saturating_sub(last_cpu_time).div_duration_f64(now - last_time);
            self.idle_fraction += UTILIZATION_WEIGHT * (1.0 - utilization.min(1.0) - self.idle_fraction);
        }
        1.0 - self.idle_fraction
    }
}
