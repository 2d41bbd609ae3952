//! A reusable memfd that only its creator can write, and that other processes can read.

use std::fs::File;
use std::io;
use std::ops::{Deref, DerefMut};
use std::os::fd::{AsFd, OwnedFd};

use rustix::fs::SealFlags;
use rustix::mm::{Advice, MapFlags, ProtFlags};

use crate::mapping::{MappedRange, advise};
use crate::memfd::create_memfd;
use crate::private_descriptors::make_private;

const SIZE_SEALS: SealFlags = SealFlags::SHRINK.union(SealFlags::GROW);

pub struct SharedBuffer {
    file: File,
    range: MappedRange,
    populated_length: usize,
}

impl SharedBuffer {
    /// The buffer costs no RAM until it is written.
    pub fn new(name: &str, length: usize) -> io::Result<Self> {
        let file = File::from(make_private(create_memfd(name)?.into()));
        file.set_len(length as u64)?;
        let protection = ProtFlags::READ | ProtFlags::WRITE;
        let range = MappedRange::map_file(&file, 0..length, protection, MapFlags::SHARED)?;
        // SAFETY: the advice does not change the content of memory.
        unsafe { advise(range.get_addresses(), Advice::LinuxDontFork) }?;
        range.exclude_from_core_dumps()?;
        rustix::fs::fcntl_add_seals(&file, SIZE_SEALS | SealFlags::FUTURE_WRITE | SealFlags::SEAL)?;
        Ok(Self { file, range, populated_length: 0 })
    }

    /// Allocates the first `length` bytes, a whole number of pages, in one call instead of one fault per page.
    pub fn populate(&mut self, length: usize) -> io::Result<()> {
        let (start, length) = (self.range.get_addresses().start, length.min(self.len()));
        if length > self.populated_length {
            // SAFETY: the range lies in the mapping, and populating does not change the content of memory.
            unsafe { advise(start + self.populated_length..start + length, Advice::LinuxPopulateWrite) }?;
            self.populated_length = length;
        }
        Ok(())
    }

    pub fn duplicate_descriptor(&self) -> io::Result<OwnedFd> {
        Ok(self.file.try_clone()?.into())
    }
}

/// Returns the size of another process's buffer, or `None` unless it is a memfd of fixed size.
/// Reading such a file cannot block. Its content can change at any time.
pub fn get_fixed_size(file: impl AsFd) -> Option<usize> {
    rustix::fs::fcntl_get_seals(&file).ok().filter(|seals| seals.contains(SIZE_SEALS))?;
    rustix::fs::fstat(file).ok()?.st_size.try_into().ok()
}

impl Deref for SharedBuffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        // SAFETY: the range is mapped until drop. The seals fix the size, and allow no other way to write.
        unsafe { &*self.range.as_ptr() }
    }
}

impl DerefMut for SharedBuffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        // SAFETY: as in `deref`, and `&mut self` makes the borrow exclusive.
        unsafe { &mut *self.range.as_ptr() }
    }
}
