//! What spill files need from a file system: a reservation that later writes can rely on, and writes during a freeze.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::path::Path;

use linux_raw_sys::general as kernel;
use rustix::fs::{AtFlags, IFlags, Mode, OFlags, StatxFlags};
use rustix::mm::{Advice, MapFlags, ProtFlags};

use crate::direct_io::PINNING_FILE_SYSTEMS;
use crate::guarded_copy::copy_to_mapping;
use crate::mapping::{MappedRange, advise};

#[derive(Debug, thiserror::Error)]
pub enum SpillDirectoryError {
    #[error("it is on tmpfs or ramfs, so it would use the RAM that spilling must free")]
    InMemory,
    /// Elsewhere `fallocate` may reserve nothing, and the open file would stop its client from evicting.
    #[error("its file system (type {0:#x}) is not ext4, XFS, btrfs or F2FS")]
    UnsupportedFileSystem(u32),
    #[error(
        "it is on btrfs, where a balance or a snapshot voids reserved space; use ext4, XFS or F2FS, or set spill_thin"
    )]
    UnreliableReservation,
    #[error("its files cannot bypass the page cache with 4096-byte writes, as on ext4 with data=journal")]
    Buffered,
    #[error("its block size of {0} bytes exceeds the page size, so a freeze of it could deadlock a VM")]
    LargeBlocks(u64),
    #[error("cannot create an O_TMPFILE | O_DIRECT file in it: {0}")]
    Io(#[from] io::Error),
}

/// Creates a file that has no name, can never get one, bypasses the page cache, and is overwritten in place.
/// The call blocks for as long as the disk hangs.
pub fn create_spill_file(directory: &Path) -> Result<File, SpillDirectoryError> {
    let file_system = rustix::fs::statfs(directory).map_err(io::Error::from)?.f_type;
    match u32::try_from(file_system).unwrap_or(0) {
        kernel::TMPFS_MAGIC | kernel::RAMFS_MAGIC => Err(SpillDirectoryError::InMemory),
        magic if PINNING_FILE_SYSTEMS.contains(&magic) => {
            let file = check_direct_io(open_temporary_file(directory, magic)?)?;
            check_block_size(&file).map(|()| file)
        }
        magic => Err(SpillDirectoryError::UnsupportedFileSystem(magic)),
    }
}

/// A file system can accept `O_DIRECT` and buffer all the same. Spilled pages would then stay in RAM.
fn check_direct_io(file: File) -> Result<File, SpillDirectoryError> {
    let status =
        rustix::fs::statx(&file, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN).map_err(io::Error::from)?;
    let is_known = status.stx_mask & StatxFlags::DIOALIGN.bits() != 0;
    if is_known && !(1..=4096).contains(&status.stx_dio_offset_align) {
        Err(SpillDirectoryError::Buffered)
    } else {
        Ok(file)
    }
}

/// In [`write_through_mapping`], the writeback of a larger block could undo a direct write to a neighbouring page.
fn check_block_size(file: &File) -> Result<(), SpillDirectoryError> {
    match rustix::fs::fstatvfs(file).map_err(io::Error::from)?.f_frsize {
        bytes if bytes > rustix::param::page_size() as u64 => Err(SpillDirectoryError::LargeBlocks(bytes)),
        _ => Ok(()),
    }
}

/// Fails if space that is allocated in `directory` can be missing at a later write. Blocks while the disk hangs.
pub fn check_reservation_support(directory: &Path) -> Result<(), SpillDirectoryError> {
    match u32::try_from(rustix::fs::statfs(directory).map_err(io::Error::from)?.f_type) {
        Ok(kernel::BTRFS_SUPER_MAGIC) => Err(SpillDirectoryError::UnreliableReservation),
        _ => Ok(()),
    }
}

/// Writes whole pages within the length of `file` to its disk without `write`, and leaves none in the page cache.
pub fn write_through_mapping(file: &File, bytes: &[u8], offset: u64) -> io::Result<()> {
    // A service of an earlier release does not check its files.
    check_block_size(file).map_err(io::Error::other)?;
    let start = usize::try_from(offset).map_err(io::Error::other)?;
    let protection = ProtFlags::READ | ProtFlags::WRITE;
    let mut mapping = MappedRange::map_file(file, start..start + bytes.len(), protection, MapFlags::SHARED)?;
    let advise_file =
        |advice| rustix::fs::fadvise(file, offset, (bytes.len() as u64).try_into().ok(), advice);
    // SAFETY: neither advice changes the content of memory.
    let advise_mapping = |advice| unsafe { advise(mapping.get_addresses(), advice) };
    // Without readahead, no folio includes a neighbouring slot.
    advise_mapping(Advice::Random)?;
    advise_file(rustix::fs::Advice::WillNeed)?;
    // A store that must first read its page is retried with the mmap lock.
    let result =
        advise_mapping(Advice::LinuxPopulateRead).and_then(|()| copy_to_mapping(&mut mapping, bytes));
    drop(mapping);
    let writeback_result = write_back_range(file, offset, bytes.len());
    advise_file(rustix::fs::Advice::DontNeed)?;
    result.and(writeback_result)
}

/// Like a direct write, and unlike `msync`, it neither commits the journal nor flushes the disk's cache.
fn write_back_range(file: &File, offset: u64, length: usize) -> io::Result<()> {
    let flags =
        libc::SYNC_FILE_RANGE_WAIT_BEFORE | libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER;
    let (offset, length) = (offset.cast_signed(), (length as u64).cast_signed());
    // SAFETY: the call accesses no memory.
    match unsafe { libc::sync_file_range(file.as_raw_fd(), offset, length, flags) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

fn open_temporary_file(directory: &Path, file_system: u32) -> io::Result<File> {
    let flags = OFlags::TMPFILE | OFlags::EXCL | OFlags::RDWR | OFlags::DIRECT | OFlags::CLOEXEC;
    let file = rustix::fs::open(directory, flags, Mode::RUSR | Mode::WUSR)?;
    if file_system == kernel::BTRFS_SUPER_MAGIC {
        // `fallocate` covers only the first write of a copy-on-write block. The flag excludes compression.
        rustix::fs::ioctl_setflags(&file, IFlags::NOCOW)?;
    }
    Ok(file.into())
}
