//! Runs the product's reclaim policy in simulated time, beside the oracle and exact LRU.

mod command;
mod day;
mod recorded_trace;
mod shortage;
#[cfg(test)]
mod tests;
mod vm;

pub use self::command::PolicyCommand;
