//! Keeps segments from using up the descriptors of the program in which the client runs.
//!
//! The client raises the soft `RLIMIT_NOFILE` by what it may need. Where the hard limit prevents that, segments
//! take at most half of the descriptors that the program leaves free.

use std::os::fd::{AsRawFd, OwnedFd, RawFd};

use coldpool_linux::direct_io::DescriptorDirectory;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// `select` cannot watch a descriptor from this number on, so the lower ones are the program's.
const FD_SETSIZE: RawFd = 1024;

#[derive(Debug, thiserror::Error)]
#[error(
    "{segment_count} segments leave the VM {free_count} free descriptors; raise its hard RLIMIT_NOFILE \
     (LimitNOFILE=, or max_files in libvirt's qemu.conf)"
)]
pub struct DescriptorShortage {
    segment_count: usize,
    free_count: usize,
}

/// Raises the limit for `segment_count` more segments and as many free descriptors, so that [`check_free_descriptors`] passes.
pub fn raise_descriptor_limit(segment_count: usize) {
    let limit = getrlimit(Resource::Nofile);
    let raise = |current: u64| (current + 2 * segment_count as u64).min(limit.maximum.unwrap_or(u64::MAX));
    let _ = setrlimit(Resource::Nofile, Rlimit { current: limit.current.map(raise), ..limit });
}

/// Fails if one more segment would leave the program fewer free descriptors than there are segments.
pub fn check_free_descriptors(
    descriptors: &DescriptorDirectory,
    segment_count: usize,
) -> Result<(), DescriptorShortage> {
    let limit = getrlimit(Resource::Nofile).current.and_then(|limit| usize::try_from(limit).ok());
    let free_count = limit.unwrap_or(usize::MAX).saturating_sub(descriptors.count_descriptors());
    if free_count > segment_count { Ok(()) } else { Err(DescriptorShortage { segment_count, free_count }) }
}

/// Renumbers `descriptor` out of the range of `select`, if the limit allows. A process with few descriptors
/// keeps its small table: growing it waits for an RCU grace period.
pub fn renumber_descriptor(descriptor: OwnedFd) -> OwnedFd {
    if descriptor.as_raw_fd() < FD_SETSIZE / 8 {
        return descriptor;
    }
    rustix::io::fcntl_dupfd_cloexec(&descriptor, FD_SETSIZE).unwrap_or(descriptor)
}
