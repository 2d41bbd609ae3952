//! Replaces private memory by a shared mapping of a file, while threads and devices use it. See
//! `journal/deferred-sharing.md`.
//!
//! Each chunk is trapped, moved to a staging area, written to the file and mapped. A pinned page refuses the move, so
//! no transfer can write to a page that has been copied.

use std::ffi::c_void;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{io, ptr, thread};

use coldpool_linux::direct_io::{DescriptorDirectory, ScanNumber};
use coldpool_linux::kernel::get_kernel;
use coldpool_linux::memory_map::MappingProperties;
use coldpool_linux::memory_policy::MemoryPolicy;
use coldpool_linux::pagemap::PageRun;
use coldpool_linux::thread::spawn_critical_thread;
use coldpool_linux::userfaultfd::Userfaultfd;
use coldpool_segment::PAGE_SIZE;
use rustix::fs::FallocateFlags;
use rustix::io::Errno;
use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};

use super::guest_memory::{AdoptedRange, GuestMemory};
use super::kernel_handles::KernelHandles;
use super::livelock::has_split_livelock;
use crate::addresses::{Addresses, CHUNK_SIZE, get_chunk_start, intersect};
use crate::error::{Context, Error, abort_process};

/// How long one page may stay pinned or referenced. A guest's own timeout for a disk is usually the same.
const PIN_TIMEOUT: Duration = Duration::from_secs(30);
/// The first wait for a pinned page after which all writers are paused, and the length of that pause. It doubles.
const MIN_PAUSE: Duration = Duration::from_millis(10);
const MAX_PAUSE: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_micros(50);
const SCAN_TIMEOUT: Duration = Duration::from_millis(100);
const GUARD_INTERVAL: Duration = Duration::from_millis(100);
const READ_WRITE: ProtFlags = ProtFlags::READ.union(ProtFlags::WRITE);

/// Memory that becomes a shared mapping of `file`, whose offset 0 is at its start.
pub struct ConversionTarget {
    pub addresses: Addresses,
    /// The part below this address maps the file. The file has no data above it.
    pub shared_end: usize,
    pub file: File,
}

/// The descriptors for conversions. Open it while the process has the privileges for that.
pub struct MemoryConverter(Arc<KernelHandles>);

impl MemoryConverter {
    pub fn open() -> Result<Self, Error> {
        get_kernel().check_pooling()?;
        if rustix::param::page_size() != PAGE_SIZE {
            return Err(Error::PageSize(rustix::param::page_size()));
        }
        let handles = KernelHandles::from_userfaultfds(vec![Userfaultfd::open_for_blocking()?])?.remove(0);
        handles.pagemap.visit_populated_pages(0..PAGE_SIZE, |_| {}).context("scan with PAGEMAP_SCAN")?;
        Ok(Self(handles))
    }

    /// Advances `target.shared_end` to the end of the target. After an error, the rest is private memory with all of its
    /// content. Writes to `guest_ranges` are paused while they keep a page pinned.
    ///
    /// # Safety
    /// The rest is private anonymous memory that is readable, writable and in no region, and holds no Rust value.
    /// No other thread changes its mappings or discards its pages meanwhile.
    pub unsafe fn convert_memory(
        &self,
        target: &mut ConversionTarget,
        guest_ranges: &[Addresses],
    ) -> Result<(), Error> {
        if target.shared_end == target.addresses.end {
            return Ok(());
        }
        // SAFETY: the caller's guarantee.
        let range = unsafe { AdoptedRange::new(target.shared_end..target.addresses.end) };
        let properties = MappingProperties { uses_huge_pages: false, is_inherited: false };
        let mut conversion = Conversion {
            memory: GuestMemory::new(range, properties, self.0.clone())?,
            target,
            descriptors: DescriptorDirectory::open(SCAN_TIMEOUT).ok(),
        };
        let _guard =
            has_split_livelock().then(|| self.spawn_guard()).transpose().context("start a thread")?;
        while conversion.target.shared_end < conversion.target.addresses.end {
            conversion.await_progress(guest_ranges)?;
        }
        Ok(())
    }

    /// Ends moves that spin, until the result is dropped.
    fn spawn_guard(&self) -> io::Result<mpsc::Sender<()>> {
        let (handles, (sender, receiver)) = (self.0.clone(), mpsc::channel());
        let watch_moves = move || {
            while receiver.recv_timeout(GUARD_INTERVAL) == Err(mpsc::RecvTimeoutError::Timeout) {
                handles.interrupt_spinning_move();
            }
        };
        spawn_critical_thread("coldpool-share", watch_moves).map(|_| sender)
    }
}

/// Makes every write to some ranges wait until it is dropped. A guest then submits no more transfers.
struct WritePause<'a> {
    handles: Arc<KernelHandles>,
    ranges: Vec<&'a Addresses>,
}

impl<'a> WritePause<'a> {
    /// Leaves out the ranges that the kernel cannot protect.
    fn begin(handles: Arc<KernelHandles>, ranges: &'a [Addresses]) -> Self {
        let protect_range = |range: &&Addresses| handles.guest_faults.block_writes((*range).clone()).is_ok();
        Self { ranges: ranges.iter().filter(protect_range).collect(), handles }
    }
}

impl Drop for WritePause<'_> {
    fn drop(&mut self) {
        self.ranges.iter().for_each(|range| release_faults(&self.handles, range));
    }
}

/// Stops trapping `addresses`, and wakes their waiters.
fn release_faults(handles: &KernelHandles, addresses: &Addresses) {
    if let Err(errno) = handles.guest_faults.unregister(addresses.clone()) {
        abort_process(format_args!("cannot unregister {addresses:#x?} from userfaultfd: {errno}"));
    }
    handles.wake_faults(addresses.clone());
}

struct Conversion<'a> {
    memory: GuestMemory,
    target: &'a mut ConversionTarget,
    /// Without it, as after a `chroot`, every chunk is tested for references.
    descriptors: Option<DescriptorDirectory>,
}

impl Conversion<'_> {
    /// Converts at least one page. Transfers that overlap in time can pin a huge page for ever, so the guest is paused
    /// in turns. It also runs in turns, since a transfer can hold one page while it waits for the next.
    fn await_progress(&mut self, guest_ranges: &[Addresses]) -> Result<(), Error> {
        let (deadline, mut duration) = (Instant::now() + PIN_TIMEOUT, MIN_PAUSE);
        while Instant::now() < deadline {
            for is_paused in [false, true] {
                let _pause = is_paused.then(|| WritePause::begin(self.memory.handles.clone(), guest_ranges));
                // Some kernels refuse to change the mode of a registration.
                if is_paused {
                    release_faults(&self.memory.handles, &self.get_next_chunk());
                }
                let turn_end = Instant::now() + duration;
                loop {
                    if self.convert_next_pages()? {
                        return Ok(());
                    } else if Instant::now() >= turn_end {
                        break;
                    }
                    thread::sleep(RETRY_INTERVAL);
                }
            }
            duration = MAX_PAUSE.min(2 * duration);
        }
        Err(Errno::BUSY).context("wait for the transfers that pin guest RAM")
    }

    fn get_next_chunk(&self) -> Addresses {
        let start = self.target.shared_end;
        start..self.target.addresses.end.min(get_chunk_start(start) + CHUNK_SIZE)
    }

    fn list_populated_runs(&self, addresses: &Addresses) -> Result<Vec<PageRun>, Error> {
        let mut runs = Vec::new();
        let scan = self.memory.handles.pagemap.visit_populated_pages(addresses.clone(), |run| runs.push(run));
        scan.context("scan guest RAM with PAGEMAP_SCAN").map(|()| runs)
    }

    /// Converts the rest of a chunk, up to its first pinned page. Returns false if that is the first page.
    fn convert_next_pages(&mut self) -> Result<bool, Error> {
        let (start, chunk) = (self.target.shared_end, self.get_next_chunk());
        self.copy_policy(&chunk).context("give the shared memory the NUMA policy of guest RAM")?;
        self.memory.start_trapping(chunk.clone()).context("register guest RAM with userfaultfd")?;
        let mut staged_runs = Vec::new();
        let result = self.stage_chunk(&chunk, &mut staged_runs).and_then(|end| {
            let is_movable = end > start && !self.has_references(&staged_runs);
            if is_movable { self.map_file(start..end, &staged_runs) } else { Ok(()) }
        });
        let is_converted = self.target.shared_end > start;
        match is_converted {
            true if staged_runs.is_empty() => {}
            true => self.memory.free_staged_pages(&chunk),
            false => staged_runs.iter().for_each(|run| self.return_pages(run.clone())),
        }
        // A transfer can hold a pin while it faults on a hole, so nothing stays trapped.
        release_faults(&self.memory.handles, &chunk);
        result.map(|()| is_converted)
    }

    /// A write to the file allocates by the policy that a mapping of it was given.
    fn copy_policy(&self, chunk: &Addresses) -> io::Result<()> {
        let policy = MemoryPolicy::get_at(chunk.start);
        if policy == MemoryPolicy::default() {
            return Ok(());
        }
        let (file, offset) = (&self.target.file, (chunk.start - self.target.addresses.start) as u64);
        // SAFETY: without `MAP_FIXED`, the kernel maps only unused addresses, and nothing else uses the mapping.
        unsafe {
            let pointer =
                mmap(ptr::null_mut(), chunk.len(), ProtFlags::empty(), MapFlags::SHARED, file, offset)?;
            let result = policy.apply_to(pointer.addr()..pointer.addr() + chunk.len());
            munmap(pointer, chunk.len())?;
            result
        }
    }

    /// Moves the pages of the trapped `chunk` away, in order. Returns the address of the first one that stays.
    fn stage_chunk(&mut self, chunk: &Addresses, staged_runs: &mut Vec<Addresses>) -> Result<usize, Error> {
        for run in self.list_populated_runs(chunk)? {
            let mut rest = intersect(&run.addresses, chunk);
            // A whole huge page that turns out to have a reference might not return without a split, which would fail.
            if run.is_huge && !self.memory.split_huge_page(rest.start) {
                return Ok(rest.start);
            }
            while !rest.is_empty() {
                let byte_count = match self.memory.stage_pages(&rest) {
                    // `ENOENT`: a split has freed pages of zeros since the scan.
                    Err(Errno::BUSY | Errno::AGAIN | Errno::DEADLK | Errno::NOENT) => return Ok(rest.start),
                    progress => progress.context("move guest RAM to the staging area")?,
                };
                staged_runs.push(rest.start..rest.start + byte_count);
                rest.start += byte_count;
            }
        }
        Ok(chunk.end)
    }

    /// Whether a transfer that pins no pages may still write to one of `staged_runs`.
    fn has_references(&mut self, staged_runs: &[Addresses]) -> bool {
        let (Some(first), Some(last)) = (staged_runs.first(), staged_runs.last()) else { return false };
        self.descriptors
            .as_mut()
            .is_none_or(|descriptors| descriptors.may_have_references(ScanNumber::get_next()))
            && self.memory.has_referenced_page(&(first.start..last.end))
    }

    /// Writes `staged_runs`, which are all the pages of `addresses`, to the file, and maps it there.
    fn map_file(&mut self, addresses: Addresses, staged_runs: &[Addresses]) -> Result<(), Error> {
        let (file, start) = (&self.target.file, self.target.addresses.start);
        let get_offset = |address: usize| (address - start) as u64;
        let write_run = |run: &Addresses| {
            // A page that was only read stays a hole.
            let mut data_start = run.start;
            for zeros in
                self.memory.list_staged_zero_pages(run).into_iter().chain(std::iter::once(run.end..run.end))
            {
                let pages = self.memory.get_staged_pages(&(data_start..zeros.start));
                file.write_all_at(pages.as_flattened(), get_offset(data_start))?;
                data_start = zeros.end;
            }
            io::Result::Ok(())
        };
        let (pointer, length) = (addresses.start as *mut c_void, addresses.len());
        let (flags, offset) = (MapFlags::SHARED | MapFlags::FIXED, get_offset(addresses.start));
        let result = staged_runs.iter().try_for_each(write_run).and_then(|()| {
            // SAFETY: the range was adopted, and the file has its content.
            Ok(unsafe { mmap(pointer, length, READ_WRITE, flags, file, offset) }?)
        });
        if result.is_ok() {
            self.target.shared_end = addresses.end;
        } else if let Err(errno) = rustix::fs::fallocate(
            file,
            FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE,
            offset,
            length as u64,
        ) {
            abort_process(format_args!("cannot remove the stale copy of {addresses:#x?}: {errno}"));
        }
        result.map(drop).context("copy guest RAM to shared memory")
    }

    /// Never copies, since a transfer may refer to the pages.
    fn return_pages(&mut self, mut addresses: Addresses) {
        while !addresses.is_empty() {
            match self.memory.unstage_pages(&addresses) {
                Ok(byte_count) => addresses.start += byte_count,
                Err(Errno::AGAIN | Errno::BUSY | Errno::NOMEM) => thread::sleep(RETRY_INTERVAL),
                Err(errno) => {
                    abort_process(format_args!("cannot return the pages of {addresses:#x?}: {errno}"))
                }
            }
        }
    }
}
