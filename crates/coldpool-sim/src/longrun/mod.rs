//! Scenarios for what decays over months: garbage in segments, descriptors and leaks.
//!
//! Each takes a [`Scale`], checks every byte that it reads, and returns figures from the kernel.

mod host;
mod soak;

pub use host::{Host, Scale};
pub use soak::{SoakSample, draw_soak_charts, run_soak};

const MIB: f64 = 1024.0 * 1024.0;
