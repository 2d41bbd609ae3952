//! Predicts the guest's accesses from its faults. It does no I/O and reads no clock.

pub mod idle_policy;
pub mod prefetch;
pub mod readahead;
pub mod speculation;
mod sweep;
