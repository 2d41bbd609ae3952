//! Synthetic days: which guest touches which page when, and what an oracle saves on those accesses.
//!
//! Everything is a pure function of a seed, so the benchmark on processes and the policy simulator replay the
//! same days. Time is that of an uncompressed day at the default idle threshold, in ticks from midnight.

mod guest;
mod host;
mod oracle;
mod request;
mod statistics;
mod trace;

pub use guest::{GuestModel, Job, compute_load};
pub use host::HostLayout;
pub use oracle::{ORACLE_IDLE_TICKS, Oracle, OracleSample};
pub use request::RequestModel;
pub use statistics::{SavingSummary, compute_worst_window_mean};
pub use trace::{Tick, Trace};

pub const PAGES_PER_GIB: u32 = 1 << 18;
pub const TICK_SECONDS: f64 = 15.0;
pub const TICKS_PER_THRESHOLD: u32 = 8;
pub const TICKS_PER_HOUR: u32 = 240;
pub const TICKS_PER_DAY: u32 = 24 * TICKS_PER_HOUR;

/// Rounds toward zero, and saturates.
#[expect(clippy::cast_possible_truncation)]
fn truncate_count(value: f64) -> u32 {
    value as u32
}
