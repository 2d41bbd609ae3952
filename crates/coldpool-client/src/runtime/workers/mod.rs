//! The threads that restore pages. A VM has as many as it has work outstanding, and one when it is idle.

mod bulk;
mod disk;
mod fault;
mod lifecycle;
mod pacing;
mod readahead;
mod spawning;

#[cfg(test)]
pub use self::disk::run_worker as run_disk_worker;
#[cfg(test)]
pub use self::fault::FaultWorker;
pub use self::lifecycle::IDLE_TIMEOUT;
#[cfg(test)]
pub use self::readahead::{claim_step, finish_step};
pub use self::spawning::spawn_worker;
