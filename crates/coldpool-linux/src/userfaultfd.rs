//! The userfaultfd interface, including `UFFDIO_MOVE` and `UFFDIO_POISON`.

use std::ffi::c_void;
use std::io;
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, OwnedFd};

use linux_raw_sys::general as kernel;
use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;
use rustix::ioctl::{Opcode, Updater, ioctl, opcode};
use rustix::mm::UserfaultfdFlags;

use crate::kernel::bugs::WHOLE_MOVE_DURING_MIGRATION;
use crate::kernel::{MIN_VERSION, split_to_avoid};
use crate::mapping::get_address_limit;
use crate::pagemap::Pagemap;

const UFFDIO: u8 = 0xAA;
const IOC_NEW: Opcode = opcode::none(UFFDIO, 0x00);
const REGISTER: Opcode = opcode::read_write::<kernel::uffdio_register>(UFFDIO, 0x00);
const UNREGISTER: Opcode = opcode::read::<kernel::uffdio_range>(UFFDIO, 0x01);
const WAKE: Opcode = opcode::read::<kernel::uffdio_range>(UFFDIO, 0x02);
const COPY: Opcode = opcode::read_write::<kernel::uffdio_copy>(UFFDIO, 0x03);
const ZEROPAGE: Opcode = opcode::read_write::<kernel::uffdio_zeropage>(UFFDIO, 0x04);
const MOVE: Opcode = opcode::read_write::<kernel::uffdio_move>(UFFDIO, 0x05);
const WRITEPROTECT: Opcode = opcode::read_write::<kernel::uffdio_writeprotect>(UFFDIO, 0x06);
const CONTINUE: Opcode = opcode::read_write::<kernel::uffdio_continue>(UFFDIO, 0x07);
const POISON: Opcode = opcode::read_write::<kernel::uffdio_poison>(UFFDIO, 0x08);
const API: Opcode = opcode::read_write::<kernel::uffdio_api>(UFFDIO, 0x3F);
const COPY_MODE_DONTWAKE: u64 = 1;
const WRITEPROTECT_MODE_WP: u64 = 1;
const EVENT_FEATURES: u32 =
    kernel::UFFD_FEATURE_EVENT_REMOVE | kernel::UFFD_FEATURE_EVENT_REMAP | kernel::UFFD_FEATURE_THREAD_ID;

/// The usual `vm.mmap_min_addr`, below which some kernels refuse every range.
pub(crate) const MIN_ADDRESS: usize = 64 << 10;

/// Upper bound of the events that one [`Userfaultfd::read_events`] returns.
pub const MAX_EVENTS_PER_READ: usize = 64;

/// Which accesses to a missing page reach the handler.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum FaultScope {
    /// Loads, stores, system calls and KVM. Needs a privilege.
    #[default]
    Full,
    /// Loads and stores only; system calls and KVM get `EFAULT`.
    UserModeOnly,
}

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error(
        "cannot create a userfaultfd (system call: {system_call}; /dev/userfaultfd: {device}); give this user \
         read and write access to /dev/userfaultfd, grant CAP_SYS_PTRACE, or set vm.unprivileged_userfaultfd=1"
    )]
    Denied { system_call: io::Error, device: io::Error },
    #[error("the kernel lacks UFFDIO_MOVE or UFFDIO_POISON ({0}); Linux {MIN_VERSION} or later is required")]
    MissingFeature(io::Error),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// A thread waits for the page at `address`. It can be a kernel thread, whose `thread_id` may be 0.
    Fault { address: usize, is_write: bool, thread_id: usize },
    /// `MADV_DONTNEED` or `MADV_FREE` on an address range. The kernel drops the pages after the read.
    Remove(Range<usize>),
    /// `mremap` has moved the pages and the registration. The mapping may have grown beyond `destination`.
    Remap { source: Range<usize>, destination: Range<usize> },
    /// A call has unmapped an address range, or has tried to and failed.
    Unmap(Range<usize>),
}

/// Bytes that an operation completed, which may be fewer than requested but never zero.
pub type Progress = Result<usize, Errno>;

pub struct Userfaultfd(OwnedFd);

impl Userfaultfd {
    /// Opens a non-blocking userfaultfd that reports faults, discards and moves.
    pub fn open_with_events(scope: FaultScope) -> Result<Self, OpenError> {
        Self::open(scope, EVENT_FEATURES)
    }

    /// Like [`Self::open_with_events`]. Unmapping a registered range also waits until its event is read.
    pub fn open_with_unmap_events(scope: FaultScope) -> Result<Self, OpenError> {
        Self::open(scope, EVENT_FEATURES | kernel::UFFD_FEATURE_EVENT_UNMAP)
    }

    /// Opens a userfaultfd that only serves as the destination of moves. It reports nothing, and an
    /// access to a missing page raises `SIGBUS` instead of waiting for a handler that does not exist.
    pub fn open_without_events() -> Result<Self, OpenError> {
        Self::open(FaultScope::UserModeOnly, kernel::UFFD_FEATURE_SIGBUS)
    }

    /// Opens a userfaultfd that nobody reads. Any access that it traps waits for [`Self::wake`].
    pub fn open_for_blocking() -> Result<Self, OpenError> {
        Self::open(FaultScope::Full, 0)
    }

    fn open(scope: FaultScope, extra_features: u32) -> Result<Self, OpenError> {
        let mut flags = UserfaultfdFlags::CLOEXEC | UserfaultfdFlags::NONBLOCK;
        if scope == FaultScope::UserModeOnly {
            flags |= UserfaultfdFlags::from_bits_retain(kernel::UFFD_USER_MODE_ONLY);
        }
        // SAFETY: a new userfaultfd affects no memory until a range is registered.
        let descriptor = unsafe { rustix::mm::userfaultfd(flags) }.or_else(|system_call| {
            open_through_device(flags)
                .map_err(|device| OpenError::Denied { system_call: system_call.into(), device })
        })?;
        let features = kernel::UFFD_FEATURE_MOVE | kernel::UFFD_FEATURE_POISON | extra_features;
        let mut request =
            kernel::uffdio_api { api: kernel::UFFD_API.into(), features: features.into(), ioctls: 0 };
        let userfaultfd = Self(descriptor);
        // SAFETY: API takes a `uffdio_api` and changes only the descriptor.
        unsafe { userfaultfd.call::<API, _>(&mut request) }
            .map_err(|errno| OpenError::MissingFeature(errno.into()))?;
        Ok(userfaultfd)
    }

    /// Traps accesses to the missing pages of `addresses`.
    ///
    /// # Safety
    /// The holder of this descriptor decides the content of those pages, so no Rust value may live in them.
    pub unsafe fn register(&self, addresses: Range<usize>) -> Result<(), Errno> {
        let mode = kernel::UFFDIO_REGISTER_MODE_MISSING.into();
        let mut request = kernel::uffdio_register { range: convert_range(addresses), mode, ioctls: 0 };
        // SAFETY: REGISTER takes a `uffdio_register`; the caller vouches for the range.
        unsafe { self.call::<REGISTER, _>(&mut request) }
    }

    /// Traps writes to the mapped pages of `addresses`, until [`Self::unregister`] and [`Self::wake`].
    /// Only an error that leaves nothing to undo is returned.
    pub fn block_writes(&self, addresses: Range<usize>) -> Result<(), Errno> {
        let (range, mode) = (convert_range(addresses), kernel::UFFDIO_REGISTER_MODE_WP.into());
        // SAFETY: the requests take these arguments, and neither changes the content of memory.
        unsafe {
            self.call::<REGISTER, _>(&mut kernel::uffdio_register { range, mode, ioctls: 0 })?;
            let _ = self.call::<WRITEPROTECT, _>(&mut kernel::uffdio_writeprotect {
                range,
                mode: WRITEPROTECT_MODE_WP,
            });
        }
        Ok(())
    }

    /// Fails with `ENOENT` unless the anonymous `addresses` lie in one mapping that a userfaultfd has registered.
    /// In either case the kernel gives that mapping its `anon_vma`, as a first write would.
    pub fn probe_registration(&self, addresses: Range<usize>) -> Result<(), Errno> {
        match self.continue_pages(addresses) {
            Err(Errno::NOENT) => Err(Errno::NOENT),
            _ => Ok(()),
        }
    }

    /// Returns the longest prefix of `addresses` that lies in one registered mapping. It may be empty.
    /// Fails with `EAGAIN` while the kernel has an event to report.
    pub fn find_registered_mapping(&self, addresses: Range<usize>) -> Result<Range<usize>, Errno> {
        let (page_size, start) = (rustix::param::page_size(), addresses.start);
        let is_registered = |length| match self.continue_pages(start..start + length) {
            Err(Errno::AGAIN) => Err(Errno::AGAIN),
            result => Ok(result != Err(Errno::NOENT)),
        };
        let (max_length, mut length) =
            (addresses.end.min(get_address_limit() - page_size).saturating_sub(start), 0);
        if max_length > 0 && is_registered(page_size)? {
            for step in (page_size.ilog2()..=max_length.ilog2()).rev().map(|exponent| 1 << exponent) {
                if length + step <= max_length && is_registered(length + step)? {
                    length += step;
                }
            }
        }
        Ok(start..start + length)
    }

    /// Whether any task still uses the address space for which this userfaultfd was opened.
    pub(crate) fn has_address_space(&self) -> bool {
        self.continue_pages(MIN_ADDRESS..MIN_ADDRESS + rustix::param::page_size()) != Err(Errno::SRCH)
    }

    fn continue_pages(&self, addresses: Range<usize>) -> Result<(), Errno> {
        let mut request = kernel::uffdio_continue { range: convert_range(addresses), mode: 0, mapped: 0 };
        // SAFETY: CONTINUE takes a `uffdio_continue`, and the kernel refuses it for anonymous memory.
        unsafe { self.call::<CONTINUE, _>(&mut request) }
    }

    /// Stops trapping `addresses` and wakes their waiters. Missing pages then read as zeros.
    pub fn unregister(&self, addresses: Range<usize>) -> Result<(), Errno> {
        // SAFETY: UNREGISTER takes a `uffdio_range` and changes no present page.
        unsafe { self.call::<UNREGISTER, _>(&mut convert_range(addresses)) }
    }

    /// Makes the threads that wait on `addresses` repeat their access.
    pub fn wake(&self, addresses: Range<usize>) -> Result<(), Errno> {
        // SAFETY: WAKE takes a `uffdio_range` and changes no memory.
        unsafe { self.call::<WAKE, _>(&mut convert_range(addresses)) }
    }

    /// Fills missing pages at `destination` with `source` and wakes their waiters.
    pub fn copy_pages(&self, destination: usize, source: &[u8]) -> Progress {
        self.copy_with_mode(destination, source, 0)
    }

    /// Like [`Self::copy_pages`], but the waiters sleep until [`Self::wake`].
    pub fn copy_pages_without_wake(&self, destination: usize, source: &[u8]) -> Progress {
        self.copy_with_mode(destination, source, COPY_MODE_DONTWAKE)
    }

    fn copy_with_mode(&self, destination: usize, source: &[u8], mode: u64) -> Progress {
        let (dst, src, len) = (destination as u64, source.as_ptr() as u64, source.len() as u64);
        let mut request = kernel::uffdio_copy { dst, src, len, mode, copy: 0 };
        // SAFETY: COPY takes a `uffdio_copy`, reads `source`, and fills only missing pages of registered ranges.
        let result = unsafe { self.call::<COPY, _>(&mut request) };
        convert_progress(result, request.copy)
    }

    /// Maps the shared zero page at the missing pages of `addresses` and wakes their waiters.
    pub fn map_zero_pages(&self, addresses: Range<usize>) -> Progress {
        let mut request = kernel::uffdio_zeropage { range: convert_range(addresses), mode: 0, zeropage: 0 };
        // SAFETY: ZEROPAGE takes a `uffdio_zeropage` and fills only missing pages of registered ranges.
        let result = unsafe { self.call::<ZEROPAGE, _>(&mut request) };
        convert_progress(result, request.zeropage)
    }

    /// Makes every access to the missing pages of `addresses` raise `SIGBUS`.
    pub fn poison_pages(&self, addresses: Range<usize>) -> Progress {
        let mut request = kernel::uffdio_poison { range: convert_range(addresses), mode: 0, updated: 0 };
        // SAFETY: POISON takes a `uffdio_poison` and marks only missing pages of registered ranges.
        let result = unsafe { self.call::<POISON, _>(&mut request) };
        convert_progress(result, request.updated)
    }

    /// Moves the pages of `source` to `destination`, which this userfaultfd has registered, and wakes
    /// the waiters there. Fails with `EBUSY` at a pinned or shared page and with `ENOENT` at a hole.
    ///
    /// # Safety
    /// `source` loses its pages, so no Rust reference may point into it.
    pub unsafe fn move_pages(&self, destination: usize, source: Range<usize>) -> Progress {
        let mut moved_bytes = 0;
        for part in split_to_avoid(&WHOLE_MOVE_DURING_MIGRATION, source) {
            let (dst, src, len) = ((destination + moved_bytes) as u64, part.start as u64, part.len() as u64);
            let mut request = kernel::uffdio_move { dst, src, len, mode: 0, move_: 0 };
            // SAFETY: MOVE takes a `uffdio_move`; the caller vouches for `source`.
            let result = unsafe { self.call::<MOVE, _>(&mut request) };
            match convert_progress(result, request.move_) {
                Ok(byte_count) if byte_count == part.len() => moved_bytes += byte_count,
                progress if moved_bytes == 0 => return progress,
                progress => return Ok(moved_bytes + progress.unwrap_or(0)),
            }
        }
        Ok(moved_bytes)
    }

    /// Like [`Self::move_pages`], but the progress includes the pages that the kernel moved without saying so.
    ///
    /// When a page table entry changes during a move, kernels with commit 50944692052b and without its fix move
    /// some pages, try them again, and stop there with `EEXIST`. The destination must be empty beforehand.
    ///
    /// # Safety
    /// As for [`Self::move_pages`].
    pub unsafe fn move_pages_checked(
        &self,
        destination: usize,
        source: Range<usize>,
        pagemap: &Pagemap,
    ) -> Progress {
        // SAFETY: the caller vouches for `source`.
        let progress = unsafe { self.move_pages(destination, source.clone()) };
        let reported_bytes = progress.unwrap_or(0);
        if reported_bytes == source.len() || progress.is_err_and(|errno| errno != Errno::EXIST) {
            return progress;
        }
        let (from, to) = (source.start + reported_bytes, destination + reported_bytes);
        let count_moved_bytes = || -> io::Result<usize> {
            let mut filled_end = to;
            pagemap.visit_populated_pages(to..destination + source.len(), |run| {
                if run.addresses.start == filled_end {
                    filled_end = run.addresses.end;
                }
            })?;
            let mut vacated_end = from + (filled_end - to);
            pagemap.visit_populated_pages(from..vacated_end, |run| {
                vacated_end = vacated_end.min(run.addresses.start)
            })?;
            Ok(vacated_end - from)
        };
        match count_moved_bytes() {
            Ok(moved_bytes @ 1..) => {
                let _ = self.wake(to..to + moved_bytes);
                Ok(reported_bytes + moved_bytes)
            }
            _ => progress,
        }
    }

    /// Appends the pending events to `events`, without blocking.
    pub fn read_events(&self, events: &mut Vec<Event>) -> Result<(), Errno> {
        // A `uffd_msg` is four words: the event code in the first byte, then three arguments.
        let mut messages = [[0_usize; 4]; MAX_EVENTS_PER_READ];
        let length = match rustix::io::read(&self.0, zerocopy::IntoBytes::as_mut_bytes(&mut messages)) {
            Err(Errno::AGAIN | Errno::INTR) => 0,
            result => result?,
        };
        for &[code, first, second, third] in &messages[..length / size_of::<kernel::uffd_msg>()] {
            events.push(match u32::from(code.to_ne_bytes()[0]) {
                kernel::UFFD_EVENT_PAGEFAULT => Event::Fault {
                    address: second,
                    thread_id: third,
                    is_write: first & kernel::UFFD_PAGEFAULT_FLAG_WRITE as usize != 0,
                },
                kernel::UFFD_EVENT_REMOVE => Event::Remove(first..second),
                kernel::UFFD_EVENT_UNMAP => Event::Unmap(first..second),
                kernel::UFFD_EVENT_REMAP => {
                    Event::Remap { source: first..first + third, destination: second..second + third }
                }
                _ => return Err(Errno::PROTO),
            });
        }
        Ok(())
    }

    /// # Safety
    /// `T` must be the argument type of `OPCODE`, and the operation must be sound for its values.
    unsafe fn call<const OPCODE: Opcode, T>(&self, argument: &mut T) -> Result<(), Errno> {
        // SAFETY: the caller guarantees both conditions.
        unsafe { ioctl(&self.0, Updater::<OPCODE, T>::new(argument)) }
    }
}

impl From<OwnedFd> for Userfaultfd {
    fn from(descriptor: OwnedFd) -> Self {
        Self(descriptor)
    }
}

impl AsFd for Userfaultfd {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

fn open_through_device(flags: UserfaultfdFlags) -> io::Result<OwnedFd> {
    let device = rustix::fs::open("/dev/userfaultfd", OFlags::RDWR | OFlags::CLOEXEC, Mode::empty())?;
    // SAFETY: IOC_NEW takes the flags by value and touches no memory.
    let descriptor =
        unsafe { libc::ioctl(device.as_raw_fd(), IOC_NEW as _, flags.bits() as usize as *mut c_void) };
    if descriptor < 0 {
        return Err(io::Error::last_os_error());
    }
    // SAFETY: the call returned a new descriptor that nothing else owns.
    Ok(unsafe { OwnedFd::from_raw_fd(descriptor) })
}

fn convert_range(addresses: Range<usize>) -> kernel::uffdio_range {
    kernel::uffdio_range { start: addresses.start as u64, len: addresses.len() as u64 }
}

/// The kernel reports partial progress as `EAGAIN` with a positive byte count.
fn convert_progress(result: Result<(), Errno>, byte_count: i64) -> Progress {
    match usize::try_from(byte_count) {
        Ok(byte_count @ 1..) => Ok(byte_count),
        _ => Err(result.err().unwrap_or(Errno::AGAIN)),
    }
}
