//! Predicts the guest's accesses from its faults. It does no I/O and reads no clock.
//! `journal/prefetching.md` has the measurements behind the constants.

mod dense_blocks;
mod passes;
mod run_lengths;
mod sequences;
pub mod speculation;
#[cfg(test)]
mod tests;
mod working_set;
