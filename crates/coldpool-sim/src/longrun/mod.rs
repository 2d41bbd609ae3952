//! Scenarios for memory pressure, and for what decays over months: garbage in segments, descriptors and leaks.
//!
//! Each takes a [`Scale`], checks every byte that it reads, and returns figures from the kernel.

mod churn;
mod descriptors;
mod garbage;
mod host;
mod isolated_host;
mod pressure;
mod soak;
mod spike;

pub use churn::{ChurnRound, run_churn};
pub use descriptors::{SharingReport, TrickleReport, measure_sharing, measure_trickle};
pub use garbage::{
    FullBudgetReport, GarbageCause, GarbageReport, PausePoint, PausedHolderReport, measure_full_budget,
    measure_garbage, measure_paused_holder,
};
pub use host::Scale;
pub use pressure::{FullHostReport, PressureReport, PressureSpec, measure_full_host, measure_pressure};
pub use soak::{SoakSample, draw_soak_charts, run_soak};
pub use spike::{FaultLatency, SlowDiskReport, SpikeReport, SpikeSpec, measure_slow_disk, measure_spike};

const MIB: f64 = 1024.0 * 1024.0;
