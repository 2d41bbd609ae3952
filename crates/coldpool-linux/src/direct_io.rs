//! Finds direct I/O that `UFFDIO_MOVE` cannot see.
//!
//! `UFFDIO_MOVE` refuses pinned pages. Block devices and the local file systems pin the buffer of an
//! `O_DIRECT` transfer; NFS and others take plain references, so the device could write to a page
//! after its content was copied. So does vhost-scsi, without any `O_DIRECT` descriptor.

use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{BorrowedFd, OwnedFd, RawFd};

use linux_raw_sys::general as kernel;
use rustix::fs::{FileType, OFlags, RawDir, SealFlags, SeekFrom};
use rustix::path::DecInt;

use crate::directory::open_confined_directory;

/// File systems whose direct I/O pins user pages.
pub(crate) const PINNING_FILE_SYSTEMS: [u32; 4] =
    [kernel::EXT4_SUPER_MAGIC, kernel::XFS_SUPER_MAGIC, kernel::BTRFS_SUPER_MAGIC, kernel::F2FS_SUPER_MAGIC];

/// The open descriptors of this process.
pub struct DescriptorDirectory(OwnedFd);

impl DescriptorDirectory {
    /// The descriptor stays usable after `chroot` and a change of uid.
    pub fn open() -> io::Result<Self> {
        open_confined_directory("/proc/self/fd".as_ref(), OFlags::RDONLY).map(Self)
    }

    /// The kernel reports the number as the size of the directory.
    pub fn count_descriptors(&self) -> usize {
        rustix::fs::fstat(&self.0).map_or(0, |status| status.st_size.try_into().unwrap_or(0))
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
            if self.is_unpinned_direct_io(descriptor) {
                return Ok(Some(number));
            }
        }
        Ok(None)
    }

    /// Whether `descriptor` is one that [`Self::find_unpinned_direct_io`] would return.
    pub fn is_unpinned_direct_io(&self, descriptor: BorrowedFd<'_>) -> bool {
        is_direct_file_without_pinning(descriptor) || self.is_vhost_scsi(descriptor)
    }

    /// The device's minor number is dynamic, so only its name identifies it.
    fn is_vhost_scsi(&self, descriptor: BorrowedFd<'_>) -> bool {
        rustix::fs::readlinkat(&self.0, DecInt::from_fd(descriptor), Vec::new()).is_ok_and(|target| {
            let path = target.as_bytes();
            path.strip_suffix(b" (deleted)").unwrap_or(path).ends_with(b"/vhost-scsi")
        })
    }
}

fn is_direct_file_without_pinning(descriptor: BorrowedFd<'_>) -> bool {
    // tmpfs copies instead of using the pages.
    let is_safe = |magic| magic == kernel::TMPFS_MAGIC || PINNING_FILE_SYSTEMS.contains(&magic);
    // A query that fails, as it does when a file server is unreachable, is no proof of safety.
    rustix::fs::fcntl_getfl(descriptor).is_ok_and(|flags| flags.contains(OFlags::DIRECT))
        && !rustix::fs::fstatfs(descriptor)
            .is_ok_and(|status| u32::try_from(status.f_type).is_ok_and(is_safe))
        && !rustix::fs::fstat(descriptor)
            .is_ok_and(|status| FileType::from_raw_mode(status.st_mode) != FileType::RegularFile)
}
