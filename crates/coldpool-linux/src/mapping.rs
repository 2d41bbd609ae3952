//! Mappings that unmap on drop.

mod allocator;
mod placement;
mod reserve;

use std::ffi::c_void;
use std::io;
use std::marker::PhantomData;
use std::ops::{Deref, DerefMut, Range};
use std::os::fd::AsFd;
use std::{ptr, slice};

use rustix::mm::{
    Advice, MapFlags, MprotectFlags, ProtFlags, madvise, mmap, mmap_anonymous, mprotect, munlock, munmap,
};
use zerocopy::FromBytes;

pub use self::allocator::{MappingAllocator, is_mapped};
pub(crate) use self::placement::get_address_limit;
use self::placement::place_mapping;
pub(crate) use self::reserve::make_room_for_thread;
pub use self::reserve::{is_near_address_limit, refill_address_reserve};
use crate::HUGE_PAGE_SIZE;
use crate::kernel::bugs::PAGE_TABLE_RECLAIM_FLUSH;
use crate::kernel::split_to_avoid;
use crate::process::run_and_erase;

/// Owns a mapped address range.
pub(crate) struct MappedRange(Range<usize>);

impl MappedRange {
    pub(crate) fn map_file(
        file: impl AsFd,
        offsets: Range<usize>,
        protection: ProtFlags,
        flags: MapFlags,
    ) -> io::Result<Self> {
        // SAFETY: without `MAP_FIXED`, the kernel maps only unused addresses.
        place_mapping(offsets.len(), |address, placement| unsafe {
            mmap(address, offsets.len(), protection, flags | placement, &file, offsets.start as u64)
        })
        .map(Self)
    }

    pub(crate) fn get_addresses(&self) -> Range<usize> {
        self.0.clone()
    }

    pub(crate) fn as_ptr(&self) -> *mut [u8] {
        ptr::slice_from_raw_parts_mut(self.0.start as *mut u8, self.0.len())
    }

    pub(crate) fn exclude_from_core_dumps(&self) -> io::Result<()> {
        // SAFETY: the advice does not change the content of memory.
        unsafe { advise(self.get_addresses(), Advice::LinuxDontDump) }
    }

    /// Gives the part from `address` on, a page boundary, to a new owner.
    fn split_off(&mut self, address: usize) -> Self {
        Self(address..std::mem::replace(&mut self.0.end, address))
    }
}

impl Drop for MappedRange {
    fn drop(&mut self) {
        // SAFETY: `self` owns the range, and no borrow of it outlives `self`. An empty range is refused.
        let _ = unsafe { munmap(self.0.start as *mut c_void, self.0.len()) };
    }
}

/// Private, zero-initialized memory that costs RAM only where it is touched.
pub struct Mapping(MappedRange);

impl Mapping {
    /// At a limit on the address space, it draws on the reserve of [`refill_address_reserve`].
    pub fn new(length: usize) -> io::Result<Self> {
        reserve::make_room(length);
        Self::with_protection(length, ProtFlags::READ | ProtFlags::WRITE)
    }

    fn with_protection(length: usize, protection: ProtFlags) -> io::Result<Self> {
        Self::with_flags(length, protection, MapFlags::empty())
    }

    fn with_flags(length: usize, protection: ProtFlags, flags: MapFlags) -> io::Result<Self> {
        let flags = flags | MapFlags::PRIVATE | MapFlags::NORESERVE;
        let length = length.max(1).next_multiple_of(rustix::param::page_size());
        // SAFETY: without `MAP_FIXED`, the kernel maps only unused addresses.
        let addresses = place_mapping(length, |address, placement| unsafe {
            mmap_anonymous(address, length, protection, flags | placement)
        })?;
        Ok(Self(MappedRange(addresses)))
    }

    /// Maps `length` bytes that start `offset` bytes past a huge page boundary. An earlier `mlockall(MCL_FUTURE)`
    /// neither locks nor populates them, because they are inaccessible until they are unlocked.
    pub fn with_huge_page_offset(length: usize, offset: usize) -> io::Result<Self> {
        Self::with_offset_and_flags(length, offset, MapFlags::empty())
    }

    /// Like [`Self::with_huge_page_offset`], for pages that move here from another mapping, which `RLIMIT_DATA` counts
    /// already. The kernel leaves out only shared mappings, which take no moved page, and those that grow down.
    pub fn for_moved_pages(length: usize, offset: usize) -> io::Result<Self> {
        let has_limit = rustix::process::getrlimit(rustix::process::Resource::Data).current.is_some();
        Self::with_offset_and_flags(
            length,
            offset,
            if has_limit { MapFlags::GROWSDOWN } else { MapFlags::empty() },
        )
    }

    fn with_offset_and_flags(length: usize, offset: usize, flags: MapFlags) -> io::Result<Self> {
        let Self(mut head) = Self::with_flags(length + HUGE_PAGE_SIZE, ProtFlags::empty(), flags)?;
        let start = head.0.start + offset.wrapping_sub(head.0.start) % HUGE_PAGE_SIZE;
        let _tail = head.split_off(start + length);
        let mapping = Self(head.split_off(start));
        // SAFETY: the range is the new mapping, which nothing uses yet.
        unsafe {
            munlock(start as *mut c_void, length)?;
            mprotect(start as *mut c_void, length, MprotectFlags::READ | MprotectFlags::WRITE)?;
        }
        Ok(mapping)
    }

    pub fn get_addresses(&self) -> Range<usize> {
        self.0.get_addresses()
    }

    /// Gives the part from `address` on, a page boundary within the mapping, to a new owner.
    pub fn split_off(&mut self, address: usize) -> Self {
        assert!(self.get_addresses().contains(&address));
        Self(self.0.split_off(address))
    }

    /// Allows or forbids transparent huge pages. A kernel without them has neither to offer.
    pub fn set_huge_pages(&self, is_enabled: bool) {
        let advice = if is_enabled { Advice::LinuxHugepage } else { Advice::LinuxNoHugepage };
        // SAFETY: the range is this mapping, and the advice does not change its content.
        let _ = unsafe { advise(self.get_addresses(), advice) };
    }

    pub fn exclude_from_core_dumps(&self) -> io::Result<()> {
        self.0.exclude_from_core_dumps()
    }
}

/// Calls `madvise` on an address range.
///
/// # Safety
/// If `advice` changes the content of memory, no Rust reference may point into `addresses`.
pub unsafe fn advise(addresses: Range<usize>, advice: Advice) -> io::Result<()> {
    // SAFETY: the caller's guarantee.
    let advise_part =
        |part: Range<usize>| Ok(unsafe { madvise(part.start as *mut c_void, part.len(), advice) }?);
    match advice {
        Advice::LinuxDontNeed => {
            split_to_avoid(&PAGE_TABLE_RECLAIM_FLUSH, addresses).try_for_each(advise_part)
        }
        _ => advise_part(addresses),
    }
}

/// An OR with 0: the futex operation of [`unshare_page`], which the preload library lets fail.
pub const UNSHARE_OPERATION: i32 = libc::FUTEX_OP_OR << 28;

/// Causes a write fault on the page at `address`, which ends its sharing with a forked child.
///
/// Unlike `MADV_POPULATE_WRITE`, this fails at a missing page of a registered range instead of waiting for the
/// userfaultfd to fill it: the kernel does not let a futex operation wait there.
pub fn unshare_page(address: usize) {
    let (command, unused_word) = (libc::FUTEX_WAKE_OP | libc::FUTEX_PRIVATE_FLAG, 0_u32);
    // SAFETY: an atomic OR with 0 does not change the content of memory, and futex waiters allow spurious wake-ups.
    unsafe {
        libc::syscall(libc::SYS_futex, &raw const unused_word, command, 0, 0, address, UNSHARE_OPERATION)
    };
}

/// Asks for huge pages wherever whole ones fit into `elements`. A kernel without them ignores that.
pub fn advise_huge_pages<T>(elements: &[T]) {
    let pointers = elements.as_ptr_range();
    let start = (pointers.start as usize).next_multiple_of(HUGE_PAGE_SIZE);
    let end = pointers.end as usize / HUGE_PAGE_SIZE * HUGE_PAGE_SIZE;
    if start < end {
        // SAFETY: the advice does not change the content of memory.
        let _ = unsafe { advise(start..end, Advice::LinuxHugepage) };
    }
}

/// Asks the kernel to back `addresses` with huge pages now. The content does not change.
pub fn collapse_huge_pages(addresses: Range<usize>) -> io::Result<()> {
    let advice = linux_raw_sys::general::MADV_COLLAPSE.cast_signed();
    // SAFETY: MADV_COLLAPSE preserves the content of the range.
    match unsafe { libc::madvise(addresses.start as *mut c_void, addresses.len(), advice) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// A page-aligned, zero-initialized array. Unlike a `Vec`, it returns its memory to the kernel on drop, and no
/// core dump includes it. Every buffer that holds guest bytes is one.
pub struct MappedArray<T> {
    mapping: Mapping,
    length: usize,
    element_type: PhantomData<T>,
}

impl<T: FromBytes> MappedArray<T> {
    /// At `vm.max_map_count`, an array of the size of a worker's buffer draws on the reserve too.
    pub fn new(length: usize) -> io::Result<Self> {
        let byte_count = length.checked_mul(size_of::<T>()).ok_or(io::ErrorKind::OutOfMemory)?;
        let map_array = || {
            let mapping = Mapping::new(byte_count)?;
            mapping.set_huge_pages(false);
            mapping.exclude_from_core_dumps().map(|()| mapping)
        };
        let mapping = if byte_count <= reserve::WORKER_BYTES {
            reserve::retry_with_reserve(map_array)
        } else {
            map_array()
        }?;
        Ok(Self { mapping, length, element_type: PhantomData })
    }

    pub fn get_addresses(&self) -> Range<usize> {
        self.mapping.get_addresses()
    }

    /// Allocates the memory of `indexes` in one call instead of one fault per page. They must start at a page boundary.
    pub fn populate(&self, indexes: Range<usize>) {
        let elements = self[indexes].as_ptr_range();
        // SAFETY: the range lies in the mapping, and populating does not change the content of memory.
        let _ = unsafe { advise(elements.start as usize..elements.end as usize, Advice::LinuxPopulateWrite) };
    }
}

impl<T: FromBytes> Deref for MappedArray<T> {
    type Target = [T];

    fn deref(&self) -> &[T] {
        // SAFETY: the mapping is page-aligned and holds `length` elements, and any bytes are a valid `T`.
        unsafe { slice::from_raw_parts(self.mapping.0.as_ptr().cast(), self.length) }
    }
}

impl<T: FromBytes> DerefMut for MappedArray<T> {
    fn deref_mut(&mut self) -> &mut [T] {
        // SAFETY: as in `deref`, and `&mut self` makes the borrow exclusive.
        unsafe { slice::from_raw_parts_mut(self.mapping.0.as_ptr().cast(), self.length) }
    }
}

/// A secret in a mapping of its own, which no core dump includes.
pub struct MappedBox<T> {
    mapping: Mapping,
    value_type: PhantomData<T>,
}

impl<T> MappedBox<T> {
    /// Stores the result of `create_value`, and erases the copies that creating it left behind.
    pub fn new(create_value: impl FnOnce() -> io::Result<T>) -> io::Result<Self> {
        const { assert!(align_of::<T>() <= 4096) };
        let mapping = Mapping::new(size_of::<T>())?;
        mapping.exclude_from_core_dumps()?;
        // SAFETY: the mapping is page-aligned, holds `size_of::<T>()` bytes, and has no other user.
        let write_value = |value| unsafe { mapping.0.as_ptr().cast::<T>().write(value) };
        let result = run_and_erase(|| create_value().map(write_value));
        result.map(|()| Self { mapping, value_type: PhantomData })
    }
}

impl<T> Deref for MappedBox<T> {
    type Target = T;

    fn deref(&self) -> &T {
        // SAFETY: `new` initialized the value, and only `drop` changes it.
        unsafe { &*self.mapping.0.as_ptr().cast() }
    }
}

impl<T> Drop for MappedBox<T> {
    fn drop(&mut self) {
        // SAFETY: `new` initialized the value, and nothing uses it afterwards.
        unsafe { self.mapping.0.as_ptr().cast::<T>().drop_in_place() }
    }
}
