//! Runs the client's own fault workers, locks, shards, core and allowance under the schedules that shuttle draws.
//!
//! All model threads share one thread of the process, and the guest's pages are real memory behind real userfaultfds.
//! Only the waits are simulated: an access to an absent page fails, queues its event, and is repeated once it is woken.
//! `tools/check-planted-bugs` has the errors that these tests must find.

mod background;
mod guest;
mod scenarios;
pub mod scheduling;
mod vm;
