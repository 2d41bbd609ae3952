//! VMs for tests: one inside the test process, with direct access to its client, and stand-in processes.

use std::ops::Range;
use std::os::fd::AsRawFd;
use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;
use std::{io, thread};

use anyhow::{Result, ensure};
use coldpool_client::{Client, ClientOptions};
use coldpool_sim::{
    ContentMix, ContentSource, Guest, PAGE_SIZE, PageClass, ServiceProcess, SyntheticContent, VmError,
    VmHandle, VmSpec,
};

use super::{
    DOMAIN, TIMEOUT, count_populated_pages, create_launcher, run_with_background_loops, start_service,
};

/// Describes a VM whose pages all need a segment. VMs with one `seed` have identical pages.
pub fn create_vm_spec(seed: u64, page_count: usize) -> VmSpec {
    let content =
        SyntheticContent { mix: ContentMix::only(PageClass::Private), ..SyntheticContent::new(seed) };
    VmSpec::new(format!("vm-{seed}"), page_count * PAGE_SIZE, ContentSource::Synthetic(content))
}

pub fn create_options(socket_path: &Path) -> ClientOptions {
    ClientOptions::new(socket_path, "test".parse().unwrap())
}

/// Starts a stand-in VM process, fills it and evicts all of its pages.
pub fn spawn_evicted_vm(socket_path: &Path, seed: u64, page_count: usize) -> Result<VmHandle> {
    let mut vm = VmHandle::spawn(&create_launcher(), &create_vm_spec(seed, page_count))?;
    vm.fill()?;
    vm.attach(socket_path)?;
    let evicted_count = evict_in_steps(&mut vm)?;
    ensure!(evicted_count == page_count, "VM {seed} evicted {evicted_count} of {page_count} pages");
    Ok(vm)
}

/// Evicts all of `vm`, and returns the number of pages that left RAM. Each 64 MiB have their own timeout.
pub fn evict_in_steps(vm: &mut VmHandle) -> Result<usize> {
    const STEP_PAGE_COUNT: usize = (64 << 20) / PAGE_SIZE;
    let page_count = vm.get_page_count();
    let evict_step = |start: usize| {
        let pages = start..page_count.min(start + STEP_PAGE_COUNT);
        vm.execute::<usize>(&coldpool_testbed::Command::Evict { pages, timeout: TIMEOUT })
    };
    (0..page_count).step_by(STEP_PAGE_COUNT).map(evict_step).sum()
}

pub fn create_filled_guest(spec: &VmSpec) -> Result<Guest> {
    let guest = Guest::new(spec)?;
    (0..guest.get_page_count()).try_for_each(|page_index| guest.fill_page(page_index).map(drop))?;
    Ok(guest)
}

pub struct LocalVm {
    pub client: Client,
    pub guest: Guest,
}

impl LocalVm {
    /// Starts a service and a filled VM in its domain.
    pub fn start(page_count: usize) -> Result<(ServiceProcess, Self)> {
        Self::start_with_guest(|| create_filled_guest(&create_vm_spec(1, page_count)))
    }

    /// The guest is created after the service, whose `fork` would make its pages copy-on-write.
    pub fn start_with_guest(create_guest: impl FnOnce() -> Result<Guest>) -> Result<(ServiceProcess, Self)> {
        let service = start_service()?;
        let vm = Self::attach(create_options(&service.get_socket_path(DOMAIN)), create_guest()?)?;
        Ok((service, vm))
    }

    /// Returns a VM whose pages are all evicted and whose service is gone.
    pub fn start_evicted(page_count: usize) -> Result<Self> {
        let (_service, vm) = Self::start(page_count)?;
        vm.evict_all()?;
        Ok(vm)
    }

    pub fn connect(socket_path: &Path, page_count: usize) -> Result<Self> {
        Self::attach(create_options(socket_path), create_filled_guest(&create_vm_spec(1, page_count))?)
    }

    pub fn attach(options: ClientOptions, guest: Guest) -> Result<Self> {
        let vm = Self { client: Client::connect(options)?, guest };
        vm.register_region(vm.get_region())?;
        Ok(vm)
    }

    pub fn register_region(&self, addresses: Range<usize>) -> Result<(), coldpool_client::Error> {
        // SAFETY: the tests pass guest memory, and unregister it before they unmap or move it.
        unsafe { self.client.register_region(addresses) }
    }

    pub fn get_all_pages(&self) -> Range<usize> {
        0..self.guest.get_page_count()
    }

    pub fn get_region(&self) -> Range<usize> {
        self.guest.get_addresses(self.get_all_pages())
    }

    /// Returns the number of pages that left RAM.
    pub fn evict_pages(&self, pages: Range<usize>) -> Result<usize> {
        Ok(self.client.evict_range(self.guest.get_addresses(pages), TIMEOUT)?)
    }

    /// Evicts, and checks with the kernel that no page stayed.
    pub fn evict_all(&self) -> Result<()> {
        self.evict_pages(self.get_all_pages())?;
        let (populated_count, statistics) =
            (count_populated_pages(self.get_region())?, self.client.get_statistics());
        ensure!(
            populated_count == 0 && statistics.resident_bytes == 0,
            "{populated_count} pages stayed: {statistics:?}"
        );
        Ok(())
    }

    /// Calls `run_round` while another thread evicts and restores `pages`: at least `round_count` times, and
    /// until several evictions have succeeded in part.
    pub fn race_with_eviction(
        &self,
        pages: Range<usize>,
        round_count: usize,
        mut run_round: impl FnMut(usize) -> Result<()>,
    ) -> Result<()> {
        let eviction_count = AtomicUsize::new(0);
        let evict_and_restore = || {
            let has_evicted = self.evict_pages(pages.clone())? > 0;
            if eviction_count.fetch_add(has_evicted.into(), Ordering::Relaxed).is_multiple_of(2) {
                self.client.restore_range(self.guest.get_addresses(pages.clone()))?;
            }
            Ok(())
        };
        run_with_background_loops(&[&evict_and_restore], || {
            let is_unfinished =
                |round: &usize| *round < round_count || eviction_count.load(Ordering::Relaxed) < 20;
            (0..).take_while(is_unfinished).try_for_each(|round| {
                // A pause of varying length meets each phase of an eviction.
                thread::sleep(Duration::from_micros(round as u64 % 16 * 100));
                if round < round_count {
                    super::report_progress();
                }
                run_round(round)
            })
        })
    }

    /// Spins until the client has read the event of a discard that covers all evicted pages.
    pub fn wait_for_discard_event(&self) {
        while self.client.get_statistics().evicted_bytes > 0 {
            thread::yield_now();
        }
    }

    pub fn verify_pages(&self, pages: Range<usize>) -> Result<()> {
        access_pages(pages, |page_index| self.guest.verify_page(page_index).map(drop))
    }

    /// Checks a page after `MADV_FREE`, which allows its old content or zeros. Returns whether it is zero.
    pub fn verify_freed_page(&self, page_index: usize) -> Result<bool> {
        match self.guest.verify_page(page_index) {
            Err(VmError::WrongBytes { is_all_zero: true, .. }) => Ok(true),
            result => Ok(result.map(|_| false)?),
        }
    }

    /// Reads guest memory from inside a system call.
    pub fn write_first_page_to_pipe(&self) -> io::Result<usize> {
        let (_reader, writer) = io::pipe()?;
        // SAFETY: the call only reads the first page of guest memory.
        let result = unsafe { libc::write(writer.as_raw_fd(), self.get_region().start as _, PAGE_SIZE) };
        result.try_into().map_err(|_| io::Error::last_os_error())
    }

    pub fn verify_all(&self) -> Result<()> {
        self.verify_pages(self.get_all_pages())
    }

    /// Writes new versions of `pages`, and checks the bytes that they replace.
    pub fn rewrite_pages(&self, pages: Range<usize>) -> Result<()> {
        access_pages(pages, |page_index| self.guest.write_page(page_index, PageClass::Private).map(drop))
    }
}

/// Reports progress only during the first 4 GiB of a test's accesses, so that an endless loop still times out.
fn access_pages(mut pages: Range<usize>, access_page: impl Fn(usize) -> Result<(), VmError>) -> Result<()> {
    static ACCESS_COUNT: AtomicUsize = AtomicUsize::new(1);
    pages.try_for_each(|page_index| {
        let access_count = ACCESS_COUNT.fetch_add(1, Ordering::Relaxed);
        if access_count.is_multiple_of(1 << 8) && access_count <= 1 << 20 {
            super::report_progress();
        }
        Ok(access_page(page_index)?)
    })
}

/// Runs `body` in isolation for a VM of 8 MiB, first with base pages and then with huge pages.
#[track_caller]
pub fn for_each_page_size(body: impl Fn(VmSpec) -> Result<()>) {
    super::run_isolated(|| {
        [false, true].into_iter().try_for_each(|uses_huge_pages| {
            println!("uses_huge_pages: {uses_huge_pages}");
            body(VmSpec { uses_huge_pages, ..create_vm_spec(1, 2048) })
        })
    });
}
