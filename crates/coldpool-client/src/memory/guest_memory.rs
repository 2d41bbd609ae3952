//! One region: its registration, the scans of its pages, and their installation.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use coldpool_linux::mapping::{Mapping, advise, unshare_page};
use coldpool_linux::memory_map::MappingProperties;
use coldpool_linux::memory_policy::MemoryPolicy;
use coldpool_linux::pagemap::PageRun;
use coldpool_linux::userfaultfd::{Progress, Userfaultfd};
use coldpool_segment::Page;
use rustix::io::Errno;
use rustix::mm::Advice;

use super::kernel_handles::KernelHandles;
use super::zeroed_chunk::ZeroedChunk;
use crate::addresses::{Addresses, get_page_range, intersect, iterate_pages};
use crate::error::{Context, Error};

/// An address range that its owner has handed to the client.
pub struct AdoptedRange(Addresses);

impl AdoptedRange {
    /// # Safety
    /// The contract of [`crate::Client::register_region`].
    pub unsafe fn new(addresses: Addresses) -> Self {
        Self(addresses)
    }

    pub fn get_addresses(&self) -> Addresses {
        self.0.clone()
    }

    /// The part of the range that lies in `addresses`.
    pub fn get_part(&self, addresses: &Addresses) -> Self {
        Self(intersect(&self.0, addresses))
    }
}

/// Lets another thread withdraw a registration that waits for the service. Clones are equal, and share one flag.
#[derive(Clone, Debug, Default)]
pub struct Cancellation(Arc<AtomicBool>);

impl Cancellation {
    /// Afterwards the range is either among the client's regions already, or the client never changes it.
    pub fn cancel(&self) {
        self.0.store(true, Ordering::SeqCst);
    }
}

impl PartialEq for Cancellation {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

/// One region and its staging area, which has the same size and huge page alignment.
pub struct GuestMemory {
    addresses: Addresses,
    pub properties: MappingProperties,
    /// See [`crate::ClientOptions::preserves_holes`].
    pub preserves_holes: bool,
    pub cancellation: Cancellation,
    pub(super) staging: Mapping,
    pub(super) staging_policy: Box<MemoryPolicy>,
    pub(super) handles: Arc<KernelHandles>,
}

impl GuestMemory {
    /// Creates the staging area. The range stays as it is until [`Self::attach`].
    pub fn new(
        range: AdoptedRange,
        properties: MappingProperties,
        handles: Arc<KernelHandles>,
    ) -> Result<Self, Error> {
        let addresses = range.0;
        let staging =
            Mapping::for_moved_pages(addresses.len(), addresses.start).context("map a staging area")?;
        staging.set_huge_pages(false);
        staging.exclude_from_core_dumps().context("exclude the staging area from core dumps")?;
        // SAFETY: the advice does not change the content of memory.
        unsafe { advise(staging.get_addresses(), Advice::LinuxDontFork) }
            .context("exclude the staging area from fork")?;
        // SAFETY: the staging area holds no Rust value.
        unsafe { handles.staging_faults.register(staging.get_addresses()) }
            .context("register the staging area")?;
        Ok(Self {
            addresses,
            properties,
            preserves_holes: false,
            cancellation: Cancellation::default(),
            staging,
            staging_policy: Box::default(),
            handles,
        })
    }

    /// Starts trapping the whole range, and returns its populated runs. It maps and unmaps no page: the program may
    /// be discarding pages, and a hole that became present would never fault on the program's own userfaultfd.
    pub fn attach(&self) -> Result<Vec<Addresses>, Error> {
        if self.cancellation.0.load(Ordering::SeqCst) {
            return Err(Error::Cancelled);
        }
        // Parts of a mapping that get their first page separately never merge again, and `mremap` refuses them.
        let _ = self.handles.guest_faults.probe_registration(get_page_range(self.addresses.start));
        let attach = || {
            // SAFETY: the advice does not change the content of memory. Without it, a child would read zeros.
            unsafe { advise(self.get_addresses(), Advice::LinuxDontFork) }
                .context("exclude the region from fork")?;
            self.start_trapping(self.get_addresses()).context("register the region with userfaultfd")?;
            let mut runs = Vec::new();
            let scan = self.visit_populated_pages(&self.addresses, |run| runs.push(run));
            scan.context("scan the region with PAGEMAP_SCAN").map(|()| runs)
        };
        attach().inspect_err(|_| {
            let _ = self.stop_trapping(self.get_addresses());
            self.restore_inheritance();
        })
    }

    /// Undoes [`Self::attach`]. Afterwards, missing pages read as zeros.
    pub fn detach(&self) -> Result<(), Error> {
        self.stop_trapping(self.get_addresses()).context("unregister the region from userfaultfd")?;
        self.restore_inheritance();
        Ok(())
    }

    fn restore_inheritance(&self) {
        if self.properties.is_inherited {
            allow_inheritance(self.get_addresses());
        }
    }

    /// Wakes the threads that wait for a page of the range, also after it was unmapped.
    pub fn wake_waiters(&self) {
        self.handles.wake_faults(self.get_addresses());
    }

    /// Gives the part from `address` on, and its staging area, to a new owner.
    pub fn split_off(&mut self, address: usize) -> Self {
        let staging = self.staging.split_off(self.translate_to_staging(&get_page_range(address)).start);
        Self {
            addresses: address..std::mem::replace(&mut self.addresses.end, address),
            properties: self.properties,
            preserves_holes: self.preserves_holes,
            cancellation: self.cancellation.clone(),
            staging,
            staging_policy: self.staging_policy.clone(),
            handles: self.handles.clone(),
        }
    }

    pub fn start_trapping(&self, addresses: Addresses) -> Result<(), Errno> {
        // SAFETY: the owner of an `AdoptedRange` lets the client supply its missing pages.
        unsafe { self.handles.guest_faults.register(intersect(&addresses, &self.addresses)) }
    }

    /// Afterwards, missing pages read as zeros.
    pub fn stop_trapping(&self, addresses: Addresses) -> Result<(), Errno> {
        self.handles.guest_faults.unregister(intersect(&addresses, &self.addresses))
    }

    /// Frees the mapped pages. It raises a discard event, so call it after [`Self::detach`].
    pub fn drop_content(self) -> io::Result<()> {
        // SAFETY: the range was adopted, and its owner asked for the discard.
        unsafe { advise(self.get_addresses(), Advice::LinuxDontNeed) }
    }

    pub fn get_addresses(&self) -> Addresses {
        self.addresses.clone()
    }

    pub fn uses_huge_pages(&self) -> bool {
        self.properties.uses_huge_pages
    }

    /// Calls `visit` with each run of mapped or swapped pages.
    pub fn visit_populated_pages(
        &self,
        addresses: &Addresses,
        mut visit: impl FnMut(Addresses),
    ) -> io::Result<()> {
        self.handles.pagemap.visit_populated_pages(addresses.clone(), |run| visit(run.addresses))
    }

    /// Lists the runs of `addresses` that are known to map the shared zero page.
    pub fn list_zero_pages(&self, addresses: &Addresses) -> Vec<Addresses> {
        let mut runs = Vec::new();
        let _ = self.handles.pagemap.visit_populated_pages(addresses.clone(), |run| {
            runs.extend(run.is_zero_page.then_some(run.addresses));
        });
        runs
    }

    /// Whether every page of `addresses` is known to be mapped or swapped.
    pub fn is_populated(&self, addresses: &Addresses) -> bool {
        let mut byte_count = 0;
        let scan = self.visit_populated_pages(addresses, |run| byte_count += run.len());
        scan.is_ok() && byte_count == addresses.len()
    }

    /// Whether the page at `address` is mapped as part of a huge page.
    pub fn is_huge(&self, address: usize) -> bool {
        self.may_be_mapped_as(address, |run| run.is_huge && !run.is_zero_page)
    }

    /// Whether the page at `address` is populated and satisfies `predicate`, or cannot be examined.
    pub(super) fn may_be_mapped_as(&self, address: usize, predicate: fn(&PageRun) -> bool) -> bool {
        let mut is_match = false;
        let scan = self
            .handles
            .pagemap
            .visit_populated_pages(get_page_range(address), |run| is_match = predicate(&run));
        is_match || scan.is_err()
    }

    /// Splits the huge page at `address`, if there is one, and returns whether none remains.
    ///
    /// Freeing part of a huge page returns no memory, and moving part of one that has an extra
    /// reference can spin in the kernel. `MADV_COLD` on one page splits it, or gives up at once.
    pub fn split_huge_page(&self, address: usize) -> bool {
        let split = || {
            // SAFETY: the advice does not change the content of memory.
            let _ = unsafe { advise(get_page_range(address), Advice::LinuxCold) };
            !self.is_huge(address)
        };
        split() || {
            unshare_page(address);
            split()
        }
    }

    /// Copies `pages` to missing pages at `address`, and wakes their waiters.
    pub fn install_pages(&self, address: usize, pages: &[Page]) -> Progress {
        let bytes = pages.as_flattened();
        self.fill_missing_pages(&(address..address + bytes.len()), |userfaultfd, addresses| {
            userfaultfd.copy_pages(address, &bytes[..addresses.len()])
        })
    }

    /// Like [`Self::install_pages`], but a long run is moved if `may_move`, which leaves `pages` zeroed. The pages were
    /// allocated without the shard's lock, so several threads can restore at once. Only a copy allocates by
    /// the region's NUMA policy. The caller wakes the waiters.
    pub fn transfer_pages(&self, address: usize, pages: &mut [Page], may_move: bool) -> Progress {
        /// A move interrupts every running guest thread, which costs about as much as copying this many pages.
        const MIN_MOVE_PAGES: usize = 16;
        let source = pages.as_mut_ptr_range();
        let source = source.start as usize..source.end as usize;
        // SAFETY: the move is a write of zeros through the exclusive borrow; the kernel refuses other memory
        // than whole private anonymous pages.
        let move_pages = || unsafe {
            self.handles.guest_faults.move_pages_checked(address, source, &self.handles.pagemap)
        };
        if may_move
            && pages.len() >= MIN_MOVE_PAGES
            && MemoryPolicy::get_at(address) == MemoryPolicy::default()
            && let Ok(byte_count) = move_pages()
        {
            return Ok(byte_count);
        }
        let bytes = pages.as_flattened();
        self.fill_missing_pages(&(address..address + bytes.len()), |userfaultfd, addresses| {
            userfaultfd.copy_pages_without_wake(address, &bytes[..addresses.len()])
        })
    }

    pub fn install_zero_pages(&self, addresses: &Addresses) -> Progress {
        self.fill_missing_pages(addresses, Userfaultfd::map_zero_pages)
    }

    pub fn poison_page(&self, address: usize) -> Progress {
        self.fill_missing_pages(&get_page_range(address), Userfaultfd::poison_pages)
    }

    pub fn install_chunk(&self, address: usize, chunk: &mut ZeroedChunk) -> Progress {
        // SAFETY: the exclusive borrow excludes any reference into the chunk's mapping.
        unsafe {
            self.handles.guest_faults.move_pages_checked(
                address,
                chunk.addresses.clone(),
                &self.handles.pagemap,
            )
        }
    }

    /// Whether `chunk` has become the huge page at `address`, and so has left neither a page nor a page table behind.
    pub fn has_moved(&self, chunk: &ZeroedChunk, address: usize) -> bool {
        self.is_huge(address) && !self.may_be_mapped_as(chunk.addresses.start, |_| true)
    }

    /// The kernel answers `EAGAIN` on the guest's userfaultfd while any discard is in progress, so a
    /// balloon that inflates without pause could starve every fault. The shard's lock already orders fills
    /// against discard events, so the fill may go through the other userfaultfd, which has none. On a
    /// kernel that refuses this, `EAGAIN` stands and the caller retries. So it does in a program that has never
    /// discarded a page, where the cause may be an `mremap` that has taken the page's content elsewhere.
    fn fill_missing_pages(
        &self,
        addresses: &Addresses,
        fill: impl Fn(&Userfaultfd, Addresses) -> Progress,
    ) -> Progress {
        retry_with_one_page(addresses, |addresses| {
            match fill(&self.handles.guest_faults, addresses.clone()) {
                Err(Errno::AGAIN) if self.handles.has_seen_discard.load(Ordering::Relaxed) => {
                    match fill(&self.handles.staging_faults, addresses.clone()) {
                        Ok(byte_count) => {
                            self.handles.wake_faults(addresses);
                            Ok(byte_count)
                        }
                        Err(Errno::EXIST) => Err(Errno::EXIST),
                        Err(_) => Err(Errno::AGAIN),
                    }
                }
                result => result,
            }
        })
    }

    #[cfg(test)]
    pub fn get_staging_range(&self, addresses: &Addresses) -> Addresses {
        self.translate_to_staging(addresses)
    }

    pub(super) fn translate_to_staging(&self, addresses: &Addresses) -> Addresses {
        assert!(self.addresses.start <= addresses.start && addresses.end <= self.addresses.end);
        let start = self.staging.get_addresses().start + (addresses.start - self.addresses.start);
        start..start + addresses.len()
    }

    pub(super) fn translate_to_region(&self, staged: &Addresses) -> Addresses {
        let start = self.addresses.start + (staged.start - self.staging.get_addresses().start);
        start..start + staged.len()
    }
}

/// Undoes the `MADV_DONTFORK` of [`GuestMemory::attach`].
pub fn allow_inheritance(addresses: Addresses) {
    // SAFETY: the advice does not change the content of memory.
    let _ = unsafe { advise(addresses, Advice::LinuxDoFork) };
}

/// The kernel refuses a range that crosses a boundary between two mappings, but not its first page.
pub(super) fn retry_with_one_page(
    addresses: &Addresses,
    operation: impl Fn(Addresses) -> Progress,
) -> Progress {
    match operation(addresses.clone()) {
        Err(Errno::INVAL | Errno::NOENT) if iterate_pages(addresses).nth(1).is_some() => {
            operation(get_page_range(addresses.start))
        }
        result => result,
    }
}
