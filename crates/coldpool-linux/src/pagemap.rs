//! Queries which pages of this process exist, through `PAGEMAP_SCAN`.

use std::fs::File;
use std::io;
use std::mem::ManuallyDrop;
use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::OnceLock;

use linux_raw_sys::general as kernel;
use rustix::fs::{Mode, OFlags};
use rustix::io::{Errno, fcntl_dupfd_cloexec};
use rustix::ioctl::{Opcode, opcode};

use crate::sync::Mutex;

const PAGEMAP_SCAN: Opcode = opcode::read_write::<kernel::pm_scan_arg>(b'f', 16);

/// Consecutive populated pages with the same properties.
#[derive(Clone, Debug)]
pub struct PageRun {
    pub addresses: Range<usize>,
    pub is_huge: bool,
    pub is_zero_page: bool,
    pub is_swapped: bool,
}

/// The descriptor that [`reserve_pagemap`] has opened.
struct Reservation {
    pid: u32,
    file: ManuallyDrop<File>,
    identity: (u64, u64),
}

static RESERVATION: Mutex<Option<Reservation>> = Mutex::new(None);

impl Reservation {
    /// Returns `None` if the program has closed the descriptor.
    fn get_file(&self) -> Option<&File> {
        Some(&*self.file).filter(|file| read_identity(file) == Some(self.identity))
    }
}

fn read_identity(file: &File) -> Option<(u64, u64)> {
    rustix::fs::fstat(file).ok().map(|status| (status.st_dev, status.st_ino))
}

/// Opens the pagemap for a later client. A process that has changed its uid is not dumpable, and then only root can
/// open its pagemap. Libraries call this when they are loaded.
pub extern "C" fn reserve_pagemap() {
    renew_reservation();
    // SAFETY: the handler takes no arguments and is async-signal-safe.
    unsafe { libc::pthread_atfork(None, None, Some(renew_reservation)) };
}

extern "C" fn renew_reservation() {
    /// From 10 on, bash takes a close-on-exec descriptor for its own, and undoes a redirection of it.
    const MIN_NUMBER: i32 = 3;
    let Some(mut reservation) = RESERVATION.try_lock() else { return };
    if let Some(previous) = reservation.take().filter(|previous| previous.get_file().is_some()) {
        drop(ManuallyDrop::into_inner(previous.file));
    }
    if let Ok(file) = open_by_path().and_then(|file| fcntl_dupfd_cloexec(file, MIN_NUMBER)).map(File::from)
        && let Some(identity) = read_identity(&file)
    {
        *reservation = Some(Reservation { pid: std::process::id(), file: ManuallyDrop::new(file), identity });
    }
}

fn open_by_path() -> Result<File, Errno> {
    rustix::fs::open(c"/proc/self/pagemap", OFlags::CLOEXEC, Mode::empty()).map(File::from)
}

fn duplicate_reservation() -> Option<File> {
    let reservation = RESERVATION.lock();
    reservation
        .as_ref()
        .filter(|reservation| reservation.pid == std::process::id())?
        .get_file()?
        .try_clone()
        .ok()
}

pub struct Pagemap(OnceLock<File>);

impl Pagemap {
    /// The descriptor stays usable after `chroot` and a change of uid. Without permission, each query tries again.
    pub fn open() -> io::Result<Self> {
        let pagemap = Self(OnceLock::new());
        match pagemap.get_file() {
            Err(error) if error.kind() != io::ErrorKind::PermissionDenied => Err(error),
            _ => Ok(pagemap),
        }
    }

    /// `None` until it could be opened.
    pub fn get_descriptor(&self) -> Option<BorrowedFd<'_>> {
        self.0.get().map(File::as_fd)
    }

    fn get_file(&self) -> io::Result<&File> {
        const DENIAL: &str = "the process is not dumpable, so it cannot open /proc/self/pagemap; pool memory \
                              before changing the uid, or call prctl(PR_SET_DUMPABLE, 1)";
        if let Some(file) = self.0.get() {
            return Ok(file);
        }
        let file = match open_by_path() {
            Err(Errno::ACCESS) => duplicate_reservation()
                .ok_or_else(|| io::Error::new(io::ErrorKind::PermissionDenied, DENIAL))?,
            result => result?,
        };
        Ok(self.0.get_or_init(|| file))
    }

    /// Calls `visit` for the pages of `addresses` that are in RAM or in swap, in address order.
    pub fn visit_populated_pages(
        &self,
        addresses: Range<usize>,
        visit: impl FnMut(PageRun),
    ) -> io::Result<()> {
        let return_mask = kernel::PAGE_IS_HUGE | kernel::PAGE_IS_PFNZERO | kernel::PAGE_IS_SWAPPED;
        self.visit_pages(
            addresses,
            [0, kernel::PAGE_IS_PRESENT | kernel::PAGE_IS_SWAPPED, return_mask],
            visit,
        )
    }

    /// Whether a page table covers the absent page at `address`. A scan for nothing but written pages reports its empty
    /// entries, but not a range without one.
    pub fn has_page_table(&self, address: usize) -> bool {
        let mut is_written = false;
        let _ = self.visit_pages(
            address..address + rustix::param::page_size(),
            [kernel::PAGE_IS_WRITTEN, 0, kernel::PAGE_IS_WRITTEN],
            |_| is_written = true,
        );
        is_written
    }

    /// The masks are those of `pm_scan_arg`.
    #[expect(clippy::cast_possible_truncation, reason = "the kernel returns addresses of this process")]
    fn visit_pages(
        &self,
        addresses: Range<usize>,
        [category_mask, anyof_mask, return_mask]: [u32; 3],
        mut visit: impl FnMut(PageRun),
    ) -> io::Result<()> {
        let mut runs = [kernel::page_region { start: 0, end: 0, categories: 0 }; 64];
        let (mut start, end) = (addresses.start as u64, addresses.end as u64);
        while start < end {
            let mut request = kernel::pm_scan_arg {
                size: size_of::<kernel::pm_scan_arg>() as u64,
                flags: 0,
                start,
                end,
                walk_end: 0,
                vec: runs.as_mut_ptr() as u64,
                vec_len: runs.len() as u64,
                max_pages: 0,
                category_inverted: 0,
                category_mask: category_mask.into(),
                category_anyof_mask: anyof_mask.into(),
                return_mask: return_mask.into(),
            };
            let descriptor = std::os::fd::AsRawFd::as_raw_fd(self.get_file()?);
            // SAFETY: the call writes only `request` and at most `vec_len` elements of `runs`.
            let result = unsafe { libc::ioctl(descriptor, PAGEMAP_SCAN as _, &raw mut request) };
            let run_count = usize::try_from(result).map_err(|_| io::Error::last_os_error())?;
            for run in &runs[..run_count] {
                visit(PageRun {
                    addresses: run.start as usize..run.end as usize,
                    is_huge: run.categories & u64::from(kernel::PAGE_IS_HUGE) != 0,
                    is_zero_page: run.categories & u64::from(kernel::PAGE_IS_PFNZERO) != 0,
                    is_swapped: run.categories & u64::from(kernel::PAGE_IS_SWAPPED) != 0,
                });
            }
            start = request.walk_end;
        }
        Ok(())
    }
}
