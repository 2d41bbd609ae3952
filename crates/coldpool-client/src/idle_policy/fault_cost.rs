//! Estimates what the faults of fine probes cost a guest, which varies tenfold with the load of the host.
//!
//! A guest thread is blocked for about 2.5 times as long as the fault thread takes to handle its fault.

use std::time::{Duration, Instant};

/// With this handling time, the full rate of fine probes costs a busy thread about 1.5%.
pub const FULL_RATE_HANDLING_DURATION: Duration = Duration::from_micros(60);

#[derive(Default)]
pub struct FaultCost {
    /// Sums in which each burst halves the weight of the earlier ones.
    fault_count: f64,
    handling_seconds: f64,
    /// The time of the latest burst, and the CPU time of the process until then.
    burst_times: Option<(Instant, Duration)>,
}

impl FaultCost {
    pub fn record_faults(&mut self, fault_count: usize, handling_duration: Duration) {
        self.fault_count += fault_count as f64;
        self.handling_seconds += handling_duration.as_secs_f64();
    }

    /// Returns the fraction of a full burst that the guest can afford. `cpu_time` is that of the process.
    pub fn begin_burst(&mut self, now: Instant, cpu_time: Duration) -> f64 {
        let Some((last_time, last_cpu_time)) = self.burst_times.replace((now, cpu_time)) else { return 1.0 };
        // A guest that leaves a core partly idle makes up for a delay.
        let utilization = cpu_time.saturating_sub(last_cpu_time).div_duration_f64(now - last_time).min(1.0);
        let mean_seconds = self.handling_seconds / self.fault_count.max(1.0);
        self.fault_count /= 2.0;
        self.handling_seconds /= 2.0;
        (FULL_RATE_HANDLING_DURATION.as_secs_f64() / (mean_seconds * utilization)).min(1.0)
    }
}
