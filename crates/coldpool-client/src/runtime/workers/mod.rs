//! The threads that restore pages. A VM has as many as it has work outstanding, and one when it is idle.

mod disk;
mod fault;
mod lifecycle;
mod readahead;
mod spawning;

pub use self::lifecycle::SupervisorRequest;
#[cfg(test)]
pub use self::readahead::finish_step;
pub use self::spawning::spawn_worker;
