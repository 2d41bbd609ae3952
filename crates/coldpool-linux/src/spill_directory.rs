//! Creates spill files, on the file systems where a reservation guarantees that later writes find space.

use std::fs::File;
use std::io;
use std::path::Path;

use linux_raw_sys::general as kernel;
use rustix::fs::{IFlags, Mode, OFlags};

use crate::direct_io::PINNING_FILE_SYSTEMS;

#[derive(Debug, thiserror::Error)]
pub enum SpillDirectoryError {
    #[error("it is on tmpfs or ramfs, so it would use the RAM that spilling must free")]
    InMemory,
    /// Elsewhere `fallocate` may reserve nothing, and the open file would stop its client from evicting.
    #[error("its file system (type {0:#x}) is not ext4, XFS, btrfs or F2FS")]
    UnsupportedFileSystem(u32),
    #[error("cannot create an O_TMPFILE | O_DIRECT file in it: {0}")]
    Io(#[from] io::Error),
}

/// Creates a file that has no name, can never get one, bypasses the page cache, and is overwritten in place.
/// The call blocks for as long as the disk hangs.
pub fn create_spill_file(directory: &Path) -> Result<File, SpillDirectoryError> {
    let file_system = rustix::fs::statfs(directory).map_err(io::Error::from)?.f_type;
    match u32::try_from(file_system).unwrap_or(0) {
        kernel::TMPFS_MAGIC | kernel::RAMFS_MAGIC => Err(SpillDirectoryError::InMemory),
        magic if PINNING_FILE_SYSTEMS.contains(&magic) => Ok(open_temporary_file(directory, magic)?),
        magic => Err(SpillDirectoryError::UnsupportedFileSystem(magic)),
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
