//! A reusable memfd that only its creator can write, and that other processes can read.

use std::ffi::c_void;
use std::fs::File;
use std::io;
use std::ops::{Deref, DerefMut, Range};
use std::os::fd::{AsFd, OwnedFd};
use std::{ptr, slice};

use rustix::fs::SealFlags;
use rustix::mm::{Advice, MapFlags, ProtFlags, mmap, munmap};

use crate::mapping::advise;
use crate::memfd::create_memfd;

const SIZE_SEALS: SealFlags = SealFlags::SHRINK.union(SealFlags::GROW);

pub struct SharedBuffer {
    file: File,
    addresses: Range<usize>,
    populated_length: usize,
}

impl SharedBuffer {
    /// The buffer costs no RAM until it is written.
    pub fn new(name: &str, length: usize) -> io::Result<Self> {
        let file = create_memfd(name)?;
        file.set_len(length as u64)?;
        let protection = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: the kernel chooses an unused address.
        let start =
            unsafe { mmap(ptr::null_mut(), length, protection, MapFlags::SHARED, &file, 0) }? as usize;
        let buffer = Self { file, addresses: start..start + length, populated_length: 0 };
        // SAFETY: the advice does not change the content of memory.
        unsafe { advise(buffer.addresses.clone(), Advice::LinuxDontFork) }?;
        rustix::fs::fcntl_add_seals(&buffer.file, SIZE_SEALS | SealFlags::FUTURE_WRITE | SealFlags::SEAL)?;
        Ok(buffer)
    }

    /// Allocates the first `length` bytes, a whole number of pages, in one call instead of one fault per page.
    pub fn populate(&mut self, length: usize) -> io::Result<()> {
        let (start, length) = (self.addresses.start, length.min(self.addresses.len()));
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
        unsafe { slice::from_raw_parts(self.addresses.start as *const u8, self.addresses.len()) }
    }
}

impl DerefMut for SharedBuffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        // SAFETY: as in `deref`, and `&mut self` makes the borrow exclusive.
        unsafe { slice::from_raw_parts_mut(self.addresses.start as *mut u8, self.addresses.len()) }
    }
}

impl Drop for SharedBuffer {
    fn drop(&mut self) {
        // SAFETY: the range is this mapping, and no borrow of it outlives `self`.
        let _ = unsafe { munmap(self.addresses.start as *mut c_void, self.addresses.len()) };
    }
}
