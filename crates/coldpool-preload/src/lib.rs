//! Attaches an unmodified program to the pool by taking over `madvise(MADV_MERGEABLE)`.
//!
//! The kernel tells a userfaultfd too late, or not at all, that a mapping changes. So the library also
//! interposes the C functions that change or pin mappings, and releases the affected pages first.
//! Only the registration thread waits for the service, and it holds no lock meanwhile.

#![allow(unsafe_code)]

mod advised_ranges;
mod attachment;
mod connection;
mod interposers;
mod process_state;
mod range_filter;
mod restriction;

use std::fmt;
use std::io::{self, Write};

fn print_warning(message: fmt::Arguments<'_>) {
    let _ = io::stderr().write_all(format!("coldpool: {message}\n").as_bytes());
}
