//! Writes a new memfd from several threads. `pwrite` holds the inode's lock while it allocates and copies, which a
//! write through a mapping does not. For one thread, `pwrite` takes a third less time.

use std::fs::File;
use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::FileExt;

use rustix::mm::{Advice, MapFlags, ProtFlags};

use crate::mapping::{MappedRange, advise};

pub struct MemfdWriter {
    file: File,
    mapping: Option<MappedRange>,
}

impl MemfdWriter {
    /// `file` is empty. Its first `mapped_bytes` are written through a mapping, and it gets that size.
    pub fn new(file: File, mapped_bytes: usize) -> io::Result<Self> {
        if mapped_bytes == 0 {
            return Ok(Self { file, mapping: None });
        }
        file.set_len(mapped_bytes as u64)?;
        let protection = ProtFlags::READ | ProtFlags::WRITE;
        let mapping = MappedRange::map_file(&file, 0..mapped_bytes, protection, MapFlags::SHARED)?;
        // SAFETY: the advice does not change the content of memory.
        unsafe { advise(mapping.get_addresses(), Advice::LinuxDontFork) }?;
        mapping.exclude_from_core_dumps()?;
        Ok(Self { file, mapping: Some(mapping) })
    }

    pub fn write_at(&self, offset: usize, bytes: &[u8]) -> io::Result<()> {
        let addresses = self.mapping.as_ref().map_or(0..0, MappedRange::get_addresses);
        if bytes.is_empty() || offset.saturating_add(bytes.len()) > addresses.len() {
            return self.file.write_all_at(bytes, offset as u64);
        }
        let start = addresses.start + offset;
        // SAFETY: the range lies in the mapping, to which no reference points: like the file, it is only written. Populating
        // does not change its content, and returns the errors for which a store would raise `SIGBUS`.
        unsafe {
            advise(
                start - start % rustix::param::page_size()..start + bytes.len(),
                Advice::LinuxPopulateWrite,
            )?;
            std::ptr::copy_nonoverlapping(bytes.as_ptr(), start as *mut u8, bytes.len());
        }
        Ok(())
    }
}

impl AsFd for MemfdWriter {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.file.as_fd()
    }
}

/// Ends the mapping, which would prevent a seal.
impl From<MemfdWriter> for File {
    fn from(writer: MemfdWriter) -> Self {
        writer.file
    }
}
