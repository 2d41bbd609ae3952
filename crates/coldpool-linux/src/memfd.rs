//! Memfds that the kernel keeps immutable.

use std::fs::File;
use std::io;
use std::ops::Deref;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::sync::LazyLock;

use rustix::fs::{MemfdFlags, Mode, OFlags, SealFlags};
use rustix::io::Errno;
use rustix::mm::{Advice, MapFlags, ProtFlags};

use crate::mapping::{MappedRange, Mapping, advise};

const REQUIRED_SEALS: SealFlags =
    SealFlags::WRITE.union(SealFlags::SHRINK).union(SealFlags::GROW).union(SealFlags::SEAL);
/// Each attempt waits about 150 ms in the kernel for references to the pages to end.
const MAX_SEAL_ATTEMPTS: usize = 20;

#[derive(Debug, thiserror::Error)]
pub enum SealError {
    #[error("the file has seals {0:?}, but WRITE, SHRINK, GROW and SEAL are required")]
    MissingSeals(SealFlags),
    #[error("the file is not a sealed memfd: {0}")]
    NotMemfd(#[from] io::Error),
}

/// Creates an empty memfd that only the returned description can write.
pub fn create_memfd(name: &str) -> io::Result<File> {
    let flags = MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING | MemfdFlags::NOEXEC_SEAL;
    let descriptor = rustix::fs::memfd_create(name, flags)?;
    rustix::fs::fchmod(&descriptor, Mode::RUSR)?;
    Ok(descriptor.into())
}

/// Each read would otherwise write the inode, which all holders share. Only the file's owner is permitted to.
fn disable_access_times(file: &impl AsFd) {
    let _ = rustix::fs::fcntl_setfl(file, OFlags::NOATIME);
}

pub fn get_inode_number(file: impl AsFd) -> io::Result<u64> {
    Ok(rustix::fs::fstat(file)?.st_ino)
}

/// Call it after writing to a memfd that another thread will seal. The kernel batches new pages per core, and their
/// references would make the seal wait for a kernel thread on each of those cores.
pub fn flush_page_batch() {
    /// Never touched, so the advice finds no page and needs no TLB flush.
    static EMPTY_MAPPING: LazyLock<Option<Mapping>> =
        LazyLock::new(|| Mapping::new(rustix::param::page_size()).ok());
    if let Some(mapping) = &*EMPTY_MAPPING {
        // SAFETY: the advice does not change the content of memory.
        let _ = unsafe { advise(mapping.get_addresses(), Advice::LinuxCold) };
    }
}

/// A memfd whose size and content can no longer change.
#[derive(Debug)]
pub struct SealedFile {
    file: File,
    size: usize,
    inode_number: u64,
}

impl SealedFile {
    /// Waits while the kernel holds a reference to a page, as it does during a swap-out.
    pub fn seal(file: File) -> io::Result<Self> {
        let mut results = (0..MAX_SEAL_ATTEMPTS).map(|_| rustix::fs::fcntl_add_seals(&file, REQUIRED_SEALS));
        results.find(|result| *result != Err(Errno::BUSY)).unwrap_or(Err(Errno::BUSY))?;
        Self::inspect(file)
    }

    /// Accepts a descriptor from another process if the kernel confirms its seals.
    pub fn verify(descriptor: OwnedFd) -> Result<Self, SealError> {
        let seals = rustix::fs::fcntl_get_seals(&descriptor).map_err(io::Error::from)?;
        if !seals.contains(REQUIRED_SEALS) {
            return Err(SealError::MissingSeals(seals));
        }
        Ok(Self::inspect(descriptor.into())?)
    }

    fn inspect(file: File) -> io::Result<Self> {
        let metadata = file.metadata()?;
        disable_access_times(&file);
        let size = metadata.len().try_into().map_err(io::Error::other)?;
        Ok(Self { file, size, inode_number: metadata.ino() })
    }

    pub fn get_file(&self) -> &File {
        &self.file
    }

    /// Fills `buffer`. It bypasses the C library, whose wrapper costs a fault 1 µs with cold caches.
    pub fn read_exact_at(&self, mut buffer: &mut [u8], mut offset: usize) -> io::Result<()> {
        while !buffer.is_empty() {
            let length =
                rustix::io::retry_on_intr(|| rustix::io::pread(&self.file, &mut *buffer, offset as u64))?;
            if length == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            (buffer, offset) = (&mut buffer[length..], offset + length);
        }
        Ok(())
    }

    pub fn get_size(&self) -> usize {
        self.size
    }

    pub fn get_inode_number(&self) -> u64 {
        self.inode_number
    }

    /// The path through which this process can name the file.
    pub fn get_proc_path(&self) -> String {
        format!("/proc/self/fd/{}", self.file.as_raw_fd())
    }

    /// Opens a read-only description that shares no offset, flags or locks with any other.
    pub fn reopen(&self) -> io::Result<OwnedFd> {
        // NONBLOCK keeps a lease held by another process from stalling the call.
        let flags = OFlags::RDONLY | OFlags::CLOEXEC | OFlags::NONBLOCK;
        Ok(rustix::fs::open(self.get_proc_path(), flags, Mode::empty()).inspect(disable_access_times)?)
    }

    /// Maps the bytes from `offset` to the end of the file.
    pub fn map_tail(&self, offset: usize) -> io::Result<SealedMapping> {
        if offset > self.size {
            return Err(io::ErrorKind::InvalidInput.into());
        }
        let padding = offset % rustix::param::page_size();
        let range = MappedRange::map_file(
            &self.file,
            offset - padding..self.size,
            ProtFlags::READ,
            MapFlags::PRIVATE,
        )?;
        Ok(SealedMapping { range, padding })
    }
}

impl From<SealedFile> for OwnedFd {
    fn from(sealed: SealedFile) -> Self {
        sealed.file.into()
    }
}

/// A read-only view of part of a [`SealedFile`]. It pins the file as a descriptor does.
/// With [`crate::memory_errors`], a page that the hardware loses reads as zeros.
pub struct SealedMapping {
    range: MappedRange,
    padding: usize,
}

impl Deref for SealedMapping {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        // SAFETY: the range is mapped until drop, and the seals keep its bytes and the file's size constant.
        let bytes = unsafe { &*self.range.as_ptr() };
        &bytes[self.padding..]
    }
}
