//! Attaches an unmodified program to the pool by taking over `madvise(MADV_MERGEABLE)`.
//!
//! The kernel tells a userfaultfd too late, or not at all, that a mapping changes. So the library also
//! interposes the C functions that change or pin mappings, and releases the affected pages first.
//! Only the registration thread waits for the service, and it holds no lock meanwhile.

#![allow(unsafe_code)]

mod advised_ranges;
mod allocator;
mod attachment;
mod confinement;
mod connection;
mod fork;
mod interposers;
mod launch_options;
mod memory_slots;
mod open_file;
mod outage;
mod process_state;
mod range_filter;
mod restriction;
mod sharing;
mod start_failure;
mod startup;
mod unpooled_admission;

use std::ops::Range;

use coldpool_client::print_error as print_warning;

const ALL_ADDRESSES: Range<usize> = 0..usize::MAX;

#[global_allocator]
static ALLOCATOR: allocator::LibraryAllocator = allocator::LibraryAllocator::new();

#[used]
#[unsafe(link_section = ".init_array")]
static CONSTRUCTOR: extern "C" fn() = initialize_library;

extern "C" fn initialize_library() {
    interposers::prepare_exec();
    if launch_options::get_launch_options().is_some() {
        coldpool_linux::pagemap::reserve_pagemap();
        startup::identify_program();
    }
}
