//! Finds direct I/O that `UFFDIO_MOVE` cannot see.
//!
//! `UFFDIO_MOVE` refuses pinned pages. Block devices and the local file systems pin the buffer of an
//! `O_DIRECT` transfer; NFS and others take plain references, so the device could write to a page
//! after its content was copied. So does vhost-scsi, without any `O_DIRECT` descriptor.

use std::ffi::CStr;
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{BorrowedFd, OwnedFd, RawFd};

use linux_raw_sys::general as kernel;
use rustix::fs::{FileType, OFlags, RawDir, SealFlags, SeekFrom};

use crate::directory::open_confined_directory;

/// File systems whose direct I/O pins user pages, or copies instead of using them (tmpfs).
const SAFE_FILE_SYSTEMS: [u32; 5] = [
    kernel::EXT4_SUPER_MAGIC,
    kernel::XFS_SUPER_MAGIC,
    kernel::BTRFS_SUPER_MAGIC,
    kernel::F2FS_SUPER_MAGIC,
    kernel::TMPFS_MAGIC,
];

/// The open descriptors of this process.
pub struct DescriptorDirectory(OwnedFd);

impl DescriptorDirectory {
    /// The descriptor stays usable after `chroot` and a change of uid.
    pub fn open() -> io::Result<Self> {
        open_confined_directory("/proc/self/fd".as_ref(), OFlags::RDONLY).map(Self)
    }

    /// Returns a descriptor of vhost-scsi, or one with `O_DIRECT` on a file system not known to pin pages.
    pub fn find_unpinned_direct_io(&mut self) -> io::Result<Option<RawFd>> {
        rustix::fs::seek(&self.0, SeekFrom::Start(0))?;
        let mut buffer = [MaybeUninit::uninit(); 4096];
        let mut entries = RawDir::new(&self.0, &mut buffer);
        while let Some(entry) = entries.next() {
            let entry = entry?;
            let Ok(number @ 0..) = entry.file_name().to_string_lossy().parse::<RawFd>() else { continue };
            // SAFETY: the descriptor is only queried. If its owner closes it meanwhile, the queries fail or
            // describe another file, and neither has an effect.
            let descriptor = unsafe { BorrowedFd::borrow_raw(number) };
            // Most descriptors are segments, and this is the cheapest way to recognize a memfd.
            if rustix::fs::fcntl_get_seals(descriptor).is_ok_and(|seals| seals.contains(SealFlags::SHRINK)) {
                continue;
            }
            if is_unpinned_direct_io(descriptor).unwrap_or(false) || self.is_vhost_scsi(entry.file_name()) {
                return Ok(Some(number));
            }
        }
        Ok(None)
    }

    /// The device's minor number is dynamic, so only its name identifies it.
    fn is_vhost_scsi(&self, link_name: &CStr) -> bool {
        rustix::fs::readlinkat(&self.0, link_name, Vec::new()).is_ok_and(|target| {
            let path = target.as_bytes();
            path.strip_suffix(b" (deleted)").unwrap_or(path).ends_with(b"/vhost-scsi")
        })
    }
}

fn is_unpinned_direct_io(descriptor: BorrowedFd<'_>) -> io::Result<bool> {
    if !rustix::fs::fcntl_getfl(descriptor)?.contains(OFlags::DIRECT)
        || FileType::from_raw_mode(rustix::fs::fstat(descriptor)?.st_mode) != FileType::RegularFile
    {
        return Ok(false);
    }
    let file_system = rustix::fs::fstatfs(descriptor).map(|status| u32::try_from(status.f_type));
    Ok(!matches!(file_system, Ok(Ok(magic)) if SAFE_FILE_SYSTEMS.contains(&magic)))
}
