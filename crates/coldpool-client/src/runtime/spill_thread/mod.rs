//! The thread that reserves and writes the spill file, and empties it when memory is available. It holds no lock during
//! a call, so a disk that hangs blocks neither the control thread nor a fault that a grant can serve.

mod batches;
mod disk_calls;
mod freeze;
mod records;
mod reservation;
mod tasks;

#[cfg(test)]
pub use self::batches::{begin_batch, finish_batch};
pub use self::disk_calls::{SPILL_THREAD_NAME, close_in_background, should_abandon_call};
pub use self::freeze::{get_stall_deadline, spill_during_freeze};
#[cfg(test)]
pub use self::records::RecordMover;
#[cfg(test)]
pub use self::tasks::run_task;
pub use self::tasks::{plan_spill_task, replace_spill_thread, resume_spill_thread};
