//! Attaches an unmodified program to the pool by taking over `madvise(MADV_MERGEABLE)`.
//!
//! The kernel tells a userfaultfd too late, or not at all, that a mapping changes. So the library also
//! interposes the C functions that change mappings, and releases the affected regions first.

#![allow(unsafe_code)]

mod advised_ranges;
mod attachment;
mod interposers;
mod process_state;
mod range_filter;
