//! Queries which pages of this process exist, through `PAGEMAP_SCAN`.

use std::fs::File;
use std::io;
use std::ops::Range;

use linux_raw_sys::general as kernel;
use rustix::ioctl::{Opcode, opcode};

const PAGEMAP_SCAN: Opcode = opcode::read_write::<kernel::pm_scan_arg>(b'f', 16);

/// Consecutive populated pages with the same properties.
#[derive(Clone, Debug)]
pub struct PageRun {
    pub addresses: Range<usize>,
    pub is_huge: bool,
    pub is_zero_page: bool,
}

pub struct Pagemap(File);

impl Pagemap {
    /// The descriptor stays usable after `chroot` and a change of uid.
    pub fn open() -> io::Result<Self> {
        File::open("/proc/self/pagemap").map(Self)
    }

    /// Calls `visit` for the pages of `addresses` that are in RAM or in swap, in address order.
    #[expect(clippy::cast_possible_truncation, reason = "the kernel returns addresses of this process")]
    pub fn visit_populated_pages(
        &self,
        addresses: Range<usize>,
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
                category_mask: 0,
                category_anyof_mask: (kernel::PAGE_IS_PRESENT | kernel::PAGE_IS_SWAPPED).into(),
                return_mask: (kernel::PAGE_IS_HUGE | kernel::PAGE_IS_PFNZERO).into(),
            };
            let descriptor = std::os::fd::AsRawFd::as_raw_fd(&self.0);
            // SAFETY: the call writes only `request` and at most `vec_len` elements of `runs`.
            let result = unsafe { libc::ioctl(descriptor, PAGEMAP_SCAN as _, &raw mut request) };
            let run_count = usize::try_from(result).map_err(|_| io::Error::last_os_error())?;
            for run in &runs[..run_count] {
                visit(PageRun {
                    addresses: run.start as usize..run.end as usize,
                    is_huge: run.categories & u64::from(kernel::PAGE_IS_HUGE) != 0,
                    is_zero_page: run.categories & u64::from(kernel::PAGE_IS_PFNZERO) != 0,
                });
            }
            start = request.walk_end;
        }
        Ok(())
    }
}
