//! The fault harness and the long-running scenarios, on top of `coldpool-testbed`, which this crate re-exports.

mod cgroup;
pub mod faults;
pub mod idle;
pub mod longrun;
pub mod loop_disk;
pub mod page_savings;
pub mod plot;
pub mod policy;

pub use coldpool_testbed::*;
