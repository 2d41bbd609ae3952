//! Restores pages in bulk: for readahead, and for the calls that bring a range back into RAM.

mod clean_pages;
mod huge_pages;
mod parallel_pass;
mod ranges;

pub use self::clean_pages::{Candidates, evict_clean_pages, evict_clean_parts};
pub use self::huge_pages::restore_huge_page;
pub use self::ranges::{
    ALLOWANCE_TIMEOUT, RestoreGuard, restore_pages, restore_range_until, restore_ranges,
    restore_ranges_for_operator,
};
