//! The client's decisions about memory: who may have some, who waits, and when pages are compressed or spilled.
//!
//! It does no I/O and reads no clock. The runtime sets the time, reports events through the methods of [`Core`], and
//! carries out the [`waiting::Actions`]. Sizes come from the shared `MemoryUsage`, and single pages are seen only through
//! [`PageProbe`], so the tests run without a kernel and in simulated time.

mod account;
mod disk;
mod memory_waiters;
mod page_probe;
mod pin_reserve;
mod reclaim;
mod reconnection;
mod record_spill_state;
mod record_spilling;
mod refaults;
mod reservations;
mod segment_refaults;
mod shortage;
mod shortage_schedule;
mod spill_schedule;
mod spilling;
mod state;
#[cfg(test)]
mod tests;
mod throttle;
mod waiting;

pub use self::account::Account;
pub use self::disk::UNPINNED_IO_MESSAGE;
pub use self::page_probe::PageProbe;
pub use self::reconnection::ReconnectionSchedule;
pub use self::reservations::Claimant;
pub use self::shortage::{ReclaimConditions, ReclaimStep};
pub use self::spilling::{LARGE_BATCH_PAGES, SpillFileSummary, SpillTask, SpillWrite, UNSPILL_BATCH_PAGES};
pub use self::state::Core;
#[cfg(test)]
pub use self::throttle::THROTTLE_DURATION;
