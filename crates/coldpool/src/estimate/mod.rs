//! Predicts from RAM dumps what the pool would store, and how many VMs then fit a host.

mod capacity;
mod dump;
mod storage;

pub use capacity::{Capacity, CapacityModel};
pub use dump::Dump;
pub use storage::{DomainPlan, measure_stored_bytes};
