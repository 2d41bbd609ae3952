//! What spill files need from a file system: a reservation that later writes can rely on, and writes during a freeze.

use std::fs::File;
use std::io;
use std::path::Path;

use linux_raw_sys::general as kernel;
use rustix::fs::{AtFlags, IFlags, Mode, OFlags, StatxFlags};
use rustix::mm::{Advice, MapFlags, MsyncFlags, ProtFlags};

use crate::direct_io::PINNING_FILE_SYSTEMS;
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
    let mapping = MappedRange::map_file(file, start..start + bytes.len(), protection, MapFlags::SHARED)?;
    let source = libc::iovec { iov_base: bytes.as_ptr().cast_mut().cast(), iov_len: bytes.len() };
    let destination = libc::iovec { iov_base: mapping.as_ptr().cast(), iov_len: bytes.len() };
    // SAFETY: the calls read `bytes` and write only `mapping`, into which no reference points.
    unsafe {
        // Without readahead, each folio is one page.
        advise(mapping.get_addresses(), Advice::Random)?;
        // Where a store would raise `SIGBUS`, the kernel's copy is short.
        let length =
            libc::process_vm_writev(libc::gettid(), &raw const source, 1, &raw const destination, 1, 0);
        let result = rustix::mm::msync(destination.iov_base, bytes.len(), MsyncFlags::SYNC);
        drop(mapping);
        rustix::fs::fadvise(
            file,
            offset,
            (bytes.len() as u64).try_into().ok(),
            rustix::fs::Advice::DontNeed,
        )?;
        if length.cast_unsigned() == bytes.len() { Ok(result?) } else { Err(io::ErrorKind::WriteZero.into()) }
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
