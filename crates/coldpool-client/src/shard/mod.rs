//! The pages behind each userfaultfd. [`ShardSet`] divides the regions among the shards, in stripes.
//!
//! Each method of [`Shard`] changes the address space and the page table together, so
//! the two agree whenever its lock is free.
//!
//! Reading a discard event releases the `madvise` caller, so events are read, and pages are installed, under that lock.
//! A shard takes no decision about the allowance: it is handed reservations, and returns [`ShardEvent`]s.

mod bypass;
mod chunk_index;
mod chunk_set;
mod clean_pages;
mod direct_discards;
mod discards;
mod errors;
mod failures;
mod fault_queue;
mod faults;
mod huge_pages;
mod layout;
mod page_table;
mod probing;
mod publication;
mod region;
mod region_policy;
mod regions;
mod remainders;
mod remapping;
mod restoring;
mod set;
mod set_regions;
mod set_searches;
mod set_stall;
mod set_victims;
mod spilling;
mod staging;
mod stall;
mod state;
mod victim_clock;
mod victims;
mod zero_page_queue;
mod zero_pages;

pub use self::chunk_index::ChunkFilter;
pub use self::chunk_set::ChunkSet;
pub use self::errors::{InstallError, RestoreError};
pub use self::faults::{FaultTask, FaultWork};
pub use self::huge_pages::{allocate_huge_page, can_bypass};
pub use self::probing::VisitResult;
pub use self::publication::ValidatedPage;
pub use self::region::Region;
pub use self::region_policy::read_policy_clock;
pub use self::regions::GraceBoundary;
pub use self::restoring::RestorePlan;
pub use self::set::ShardSet;
pub use self::set_regions::StripedRegion;
pub use self::spilling::SpillBatch;
pub use self::state::{Shard, ShardEvent};
