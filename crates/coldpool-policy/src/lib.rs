//! The reclaim policy: which pages to stage and to evict, within one stall objective. It does no I/O and reads no
//! clock. Every `now` is the time since an epoch of the caller's choice.
//!
//! The only way to learn whether a guest uses a page is a *probe*: stage the page, and see whether it faults. A page
//! that stays staged for the idle threshold is cold. Probes, refaults and split huge pages all cost the guest time.
//!
//! - A VM has one [`StallBudget`], a token bucket whose level sets the price of that time.
//! - Each address range has a [`Stripe`], with the history of its pages. A fault touches only its stripe and a
//!   [`StallMeter`], and allocates nothing.
//! - The caller asks a stripe for its next due chunk, describes that chunk in a [`ChunkView`], and carries out the
//!   [`Action`]. Each such step takes time in proportion to one chunk and to the logarithm of the stripe's size.
//!
//! `journal/reclaim-policy.md` has the gain of each rule.

mod budget;
mod chunk;
mod deadline_tree;
mod history;
mod page_set;
mod run_sample;
mod stall;
mod stripe;
mod touch_meter;

pub use self::budget::{DEFAULT_IDLE_THRESHOLD, Objective, StallBudget};
pub use self::chunk::{Action, ChunkView, Mapping};
pub use self::page_set::PageSet;
pub use self::stall::StallMeter;
pub use self::stripe::{BYTES_PER_CHUNK, Candidates, Hand, ReturnCounts, Stripe, Visit};

/// The pages of a chunk, which is the size of a huge page.
pub const CHUNK_PAGES: usize = 512;
