//! The client's half of the budget. It does no I/O and reads no clock.

mod controller;

pub use self::controller::{AllowanceController, ReclaimKind, SpillStatus};
