//! The disk of a stand-in VM. Like QEMU with `cache=none`, it has a thread per request, which pins guest pages.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::sync::Barrier;
use std::{io, thread};

use anyhow::Result;
use coldpool_segment::PAGE_SIZE;
use rustix::fs::{FallocateFlags, fallocate};

use crate::guest_memory::GuestMemory;

pub struct DiskImage(File);

impl DiskImage {
    pub fn create(directory: &Path, page_count: usize) -> io::Result<Self> {
        let flags = libc::O_DIRECT | libc::O_TMPFILE;
        let file = File::options().read(true).write(true).custom_flags(flags).open(directory)?;
        // The file system serializes writes that allocate blocks.
        fallocate(&file, FallocateFlags::empty(), 0, (page_count * PAGE_SIZE) as u64)?;
        Ok(Self(file))
    }

    /// Writes `source` to the disk from its page `first_disk_page` on, and reads that into `target`.
    pub fn copy_pages(
        &self,
        memory: &GuestMemory,
        source: Range<usize>,
        target: Range<usize>,
        first_disk_page: usize,
    ) -> io::Result<()> {
        memory.transfer_pages(libc::SYS_pwrite64, &self.0, source, first_disk_page * PAGE_SIZE)?;
        memory.transfer_pages(libc::SYS_pread64, &self.0, target, first_disk_page * PAGE_SIZE)
    }
}

/// Calls `run_request` with each index below `request_count`, all at once.
pub fn run_parallel_requests(
    request_count: usize,
    run_request: impl Fn(usize) -> Result<()> + Sync,
) -> Result<()> {
    let barrier = Barrier::new(request_count);
    let run_thread = &|index| {
        barrier.wait();
        run_request(index)
    };
    thread::scope(|scope| {
        let threads: Vec<_> =
            (0..request_count).map(|index| scope.spawn(move || run_thread(index))).collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("a panic aborts the process"))
    })
}
