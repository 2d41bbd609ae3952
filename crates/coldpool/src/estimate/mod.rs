//! Predicts from RAM dumps what the pool would store, and how many VMs then fit a host.

mod capacity;
mod content;
mod storage;

pub use capacity::{Capacity, CapacityModel};
pub use content::DumpContent;
pub use storage::{DomainPlan, measure_stored_bytes};
