//! One memory backend whose mapping is private memory in place of its memfd.

use std::ffi::{CStr, c_int, c_void};
use std::fs::File;
use std::mem::ManuallyDrop;
use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd, FromRawFd, OwnedFd};
use std::{io, ptr};

use coldpool_client::{ConversionTarget, MemoryConverter};
use coldpool_linux::memory_policy::MemoryPolicy;
use coldpool_protocol::launch::PLACEHOLDER_NAME;
use rustix::fs::{
    FallocateFlags, MemfdFlags, SealFlags, Stat, fcntl_add_seals, fcntl_get_seals, memfd_create,
};
use rustix::io::{DupFlags, Errno, FdFlags};
use rustix::mm::{MapFlags, MremapFlags, ProtFlags, mmap_anonymous, mremap_fixed, munmap};
use rustix::param::page_size;

use crate::interposers::{discard_private_pages, forward_advice};

pub const MEMFD_NAME: &CStr = c"memory-backend-memfd";
/// With `WRITE`, a peer's writable mapping fails at once. Any other raises `SIGBUS`, since the file is empty.
const PLACEHOLDER_SEALS: SealFlags =
    SealFlags::SEAL.union(SealFlags::SHRINK).union(SealFlags::GROW).union(SealFlags::WRITE);

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct FileIdentity {
    device_number: u64,
    pub inode_number: u64,
}

impl From<&Stat> for FileIdentity {
    fn from(status: &Stat) -> Self {
        Self { device_number: status.st_dev, inode_number: status.st_ino }
    }
}

/// Returns the seals and the status of `descriptor` if it is a memfd. The server of any other file might hang.
pub fn inspect_memfd(descriptor: c_int) -> Option<(SealFlags, Stat)> {
    // SAFETY: the descriptor is only queried, which fails without an effect if it is closed.
    let descriptor = (descriptor >= 0).then(|| unsafe { BorrowedFd::borrow_raw(descriptor) })?;
    Some((fcntl_get_seals(descriptor).ok()?, rustix::fs::fstat(descriptor).ok()?))
}

/// Returns `None` unless `descriptor` looks like a placeholder.
pub fn read_placeholder_identity(descriptor: c_int) -> Option<FileIdentity> {
    let (seals, status) = inspect_memfd(descriptor)?;
    (seals.contains(PLACEHOLDER_SEALS) && status.st_size == 0).then(|| (&status).into())
}

/// Makes the program's `descriptor` name `file`, and keeps its close-on-exec flag.
pub fn replace_descriptor(descriptor: c_int, file: impl AsFd) -> Result<(), Errno> {
    // SAFETY: the caller has just found the descriptor open, and it is not dropped.
    let mut descriptor = ManuallyDrop::new(unsafe { OwnedFd::from_raw_fd(descriptor) });
    let is_closed_on_exec = rustix::io::fcntl_getfd(&*descriptor)?.contains(FdFlags::CLOEXEC);
    rustix::io::dup3(
        file,
        &mut descriptor,
        if is_closed_on_exec { DupFlags::CLOEXEC } else { DupFlags::empty() },
    )
}

/// The advice that has set or cleared flags of a whole mapping, in order. Each replacement of the mapping gets it too.
#[derive(Clone, Copy, Default)]
pub struct MappingFlags([Option<c_int>; 3]);

impl MappingFlags {
    pub fn record_advice(&mut self, advice: c_int) {
        let index = match advice {
            libc::MADV_HUGEPAGE | libc::MADV_NOHUGEPAGE => 0,
            libc::MADV_DONTDUMP | libc::MADV_DODUMP => 1,
            libc::MADV_DONTFORK | libc::MADV_DOFORK => 2,
            _ => return,
        };
        self.0[index] = Some(advice);
    }

    pub fn is_inherited(&self) -> bool {
        !self.0.contains(&Some(libc::MADV_DONTFORK))
    }

    /// An advice that fails has failed for the program too.
    fn apply_to(&self, addresses: &Range<usize>) {
        self.0.iter().flatten().for_each(|advice| _ = forward_advice(addresses, *advice));
    }
}

pub struct Backend {
    pub addresses: Range<usize>,
    pub placeholder: FileIdentity,
    pub flags: MappingFlags,
    /// The number by which the program knows the file.
    descriptor: c_int,
    seals: SealFlags,
    /// Set by the first attempt to share the memory. Before that, no file could show zeros for the guest's pages.
    target: Option<ConversionTarget>,
}

impl Backend {
    /// Replaces the mapping at `addresses`, and its memfd `descriptor` with the `seals`.
    ///
    /// # Safety
    /// The memfd holds no data, and nothing else maps it or uses the mapping yet.
    pub unsafe fn replace_memfd(
        addresses: Range<usize>,
        descriptor: c_int,
        seals: SealFlags,
        flags: MappingFlags,
    ) -> io::Result<Self> {
        let file = memfd_create(PLACEHOLDER_NAME, MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?;
        fcntl_add_seals(&file, PLACEHOLDER_SEALS)?;
        let (placeholder, length) = ((&rustix::fs::fstat(&file)?).into(), addresses.len());
        let (protection, policy) =
            (ProtFlags::READ | ProtFlags::WRITE, MemoryPolicy::get_at(addresses.start));
        // SAFETY: the new mapping has unused addresses until it replaces one that the caller vouches for. A failed
        // `MAP_FIXED` could have removed that.
        unsafe {
            let pointer =
                mmap_anonymous(ptr::null_mut(), length, protection, MapFlags::PRIVATE | MapFlags::NORESERVE)?;
            let new_addresses = pointer.addr()..pointer.addr() + length;
            flags.apply_to(&new_addresses);
            let result =
                if policy == MemoryPolicy::default() { Ok(()) } else { policy.apply_to(new_addresses) };
            let destination = addresses.start as *mut c_void;
            result
                .and_then(|()| Ok(mremap_fixed(pointer, length, length, MremapFlags::MAYMOVE, destination)?))
                .inspect_err(|_| _ = munmap(pointer, length))?;
        }
        replace_descriptor(descriptor, file).expect("replacing an open descriptor needs no resource");
        Ok(Self { addresses, placeholder, flags, descriptor, seals, target: None })
    }

    /// The part that is still private memory.
    pub fn get_private_range(&self) -> Range<usize> {
        self.target.as_ref().map_or(self.addresses.start, |target| target.shared_end)..self.addresses.end
    }

    /// Returns the result of an advice that must not reach private memory.
    pub fn apply_advice(&mut self, pages: &Range<usize>, advice: c_int) -> Option<Result<(), Errno>> {
        if *pages == self.addresses {
            self.flags.record_advice(advice);
        }
        match advice {
            // Shared memory keeps its content.
            libc::MADV_DONTNEED | libc::MADV_DONTNEED_LOCKED => Some(Ok(())),
            libc::MADV_REMOVE => Some(self.discard_bytes(pages.clone())),
            libc::MADV_FREE | libc::MADV_WIPEONFORK => Some(Err(Errno::INVAL)),
            _ => None,
        }
    }

    /// Has the effect of a hole in the file at `addresses`, which need not be aligned.
    pub fn discard_bytes(&self, addresses: Range<usize>) -> Result<(), Errno> {
        if let Some(target) = self.target.as_ref().filter(|_| !addresses.is_empty()) {
            let (offset, mode) = (
                addresses.start - self.addresses.start,
                FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE,
            );
            rustix::fs::fallocate(&target.file, mode, offset as u64, addresses.len() as u64)?;
        }
        let start = addresses.start.max(self.get_private_range().start).min(addresses.end);
        let pages_start = start.next_multiple_of(page_size()).min(addresses.end);
        let pages = pages_start..pages_start.max(addresses.end / page_size() * page_size());
        for edge in [start..pages.start, pages.end..addresses.end] {
            // SAFETY: the bytes lie in the backend, which is writable, and the program asked for zeros there.
            unsafe { (edge.start as *mut u8).write_bytes(0, edge.len()) };
        }
        if pages.is_empty() { Ok(()) } else { discard_private_pages(&pages) }
    }

    /// Creates the memfd, so that a lack of descriptors shows before anything is restored.
    pub fn create_file(&mut self) -> io::Result<()> {
        if self.target.is_none() {
            let file = File::from(memfd_create(MEMFD_NAME, MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?);
            file.set_len(self.addresses.len() as u64)?;
            fcntl_add_seals(&file, self.seals.difference(SealFlags::EXEC))?;
            self.target = Some(ConversionTarget {
                addresses: self.addresses.clone(),
                shared_end: self.addresses.start,
                file,
            });
        }
        Ok(())
    }

    /// Makes the memory shared after [`Self::create_file`]. The program's descriptor then names it, and so does
    /// `exported_descriptor` if it was a duplicate.
    ///
    /// # Safety
    /// No part of the backend is pooled, or will be meanwhile.
    pub unsafe fn share_memory(
        &mut self,
        converter: &MemoryConverter,
        guest_ranges: &[Range<usize>],
        exported_descriptor: Option<c_int>,
    ) -> Result<(), Box<dyn std::error::Error>> {
        let target = self.target.as_mut().expect("the file exists");
        // SAFETY: the caller's guarantee. Every call that would change or discard the memory waits for the caller's lock.
        let result = unsafe { converter.convert_memory(target, guest_ranges) };
        self.flags.apply_to(&(self.addresses.start..target.shared_end));
        result?;
        for descriptor in [self.descriptor].into_iter().chain(exported_descriptor) {
            if read_placeholder_identity(descriptor) == Some(self.placeholder) {
                replace_descriptor(descriptor, &target.file)?;
            }
        }
        Ok(())
    }
}
