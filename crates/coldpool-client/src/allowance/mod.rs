//! The client's half of the budget: the limit, and what counts against it. It does no I/O and reads no clock.

mod controller;
mod page_counts;
mod reservation;
mod usage;

pub use self::controller::{AllowanceController, ReclaimKind, SpillStatus};
pub(crate) use self::page_counts::PageCounts;
pub(crate) use self::reservation::Reservation;
pub(crate) use self::usage::{Gauge, MemoryUsage, Purpose, SegmentUsage};
