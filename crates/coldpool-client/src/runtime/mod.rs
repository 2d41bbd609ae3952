//! The client's threads, sockets and timers.

pub mod control;
pub mod endpoint;
pub mod events;
pub mod restorer;
pub mod shared;
pub mod spill_thread;
pub mod supervisor;
pub mod workers;
