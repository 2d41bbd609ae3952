//! The working sets, stall and memory use of the last day, from samples of the status. It does no I/O and reads no clock.

mod daily_peak;
mod history;
#[cfg(test)]
mod tests;

pub use self::history::LoadHistory;
