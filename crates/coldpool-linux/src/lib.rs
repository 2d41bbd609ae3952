//! Thin wrappers around the Linux interfaces that coldpool needs.

#![allow(unsafe_code)]

pub mod cancellation;
pub mod child;
pub mod closing_process;
pub mod direct_io;
pub mod directory;
pub mod exit_helper;
pub mod file_system_type;
mod guarded_copy;
pub mod interruption;
pub mod kernel;
pub mod kvm;
pub mod mapping;
pub mod memfd;
pub mod memory_errors;
pub mod memory_map;
pub mod memory_policy;
pub mod pagemap;
pub mod private_descriptors;
pub mod process;
pub mod program_exit;
pub mod shared_buffer;
pub mod signals;
pub mod socket;
pub mod spill_directory;
pub mod sync;
pub mod thread;
pub mod thread_states;
pub mod userfaultfd;
pub mod waker;

/// Size of a transparent huge page on hosts with 4 KiB pages.
pub const HUGE_PAGE_SIZE: usize = 2 << 20;
