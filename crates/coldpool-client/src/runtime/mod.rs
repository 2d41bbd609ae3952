//! The client's threads, sockets and timers.

pub mod control;
pub mod endpoint;
pub mod events;
mod fault_poller;
pub mod faults;
mod page_probe;
mod parallel;
mod prefetching;
pub mod restorer;
pub mod shared;
pub mod spill_thread;
pub mod state;
pub mod supervisor;
#[cfg(test)]
mod tests;
pub mod thread_requests;
pub mod worker_counts;
pub mod workers;
