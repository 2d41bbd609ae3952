//! Predicts the guest's accesses from its faults. It does no I/O and reads no clock.

pub mod prefetch;
pub mod readahead;
pub mod speculation;
mod sweep;
