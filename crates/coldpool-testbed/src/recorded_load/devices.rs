//! The threads of a recorded load that pin pages for direct I/O, and that plug, unpool and unplug memory.

use std::ops::Range;
use std::path::Path;
use std::sync::atomic::Ordering;
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use coldpool_client::{Client, Error};
use coldpool_segment::{PAGE_SIZE, Page};
use parking_lot::RwLock;
use rand::RngExt;

use super::{
    DIRECT_IO_THREAD_INDEX, EVICTION_TIMEOUT, HOTPLUG_THREAD_INDEX, Recorder, check_client_result,
    choose_range,
};
use crate::disk_image::{DiskImage, run_parallel_requests};
use crate::guest_memory::GuestMemory;
use crate::history::Operation;
use crate::{PageClass, SyntheticContent};

const DIRECT_IO_STREAM_INDEX: u64 = u64::MAX - 1;
const HOTPLUG_STREAM_INDEX: u64 = u64::MAX - 2;
const MAX_REQUEST_COUNT: usize = 16;
const MAX_REQUEST_PAGES: usize = 256;
const STEP_INTERVAL: Duration = Duration::from_millis(200);
/// The pages of a DIMM that are written. Nothing limits unpooled memory, so they must fit in a client's margins.
const USED_DIMM_PAGES: Range<usize> = 0..64;

impl Recorder<'_> {
    pub(super) fn run_direct_io_thread(&self, directory: &Path) -> Result<()> {
        let generator = &mut self.create_generator(DIRECT_IO_STREAM_INDEX);
        let image = DiskImage::create(directory, MAX_REQUEST_COUNT * MAX_REQUEST_PAGES)?;
        while !self.is_stopping.load(Ordering::Relaxed) {
            let requests: Vec<_> = (0..generator.random_range(1..=MAX_REQUEST_COUNT))
                .map(|_| choose_range(generator, &(0..self.all_pages.end / 2), MAX_REQUEST_PAGES))
                .map(|pairs| 2 * pairs.start..2 * pairs.end)
                .collect();
            run_parallel_requests(requests.len(), |index| {
                self.copy_first_half(&image, requests[index].clone(), index * MAX_REQUEST_PAGES)
            })?;
            thread::sleep(STEP_INTERVAL);
        }
        Ok(())
    }

    /// Copies the first half of `pages` to the second through the disk, and reads both.
    fn copy_first_half(&self, image: &DiskImage, pages: Range<usize>, first_disk_page: usize) -> Result<()> {
        let _guards: Vec<_> = self.get_locks(&pages).iter().map(RwLock::write).collect();
        let middle = pages.start.midpoint(pages.end);
        self.record_event(DIRECT_IO_THREAD_INDEX, middle, || {
            // A lost page only fails the transfer, so an access must stop the VM.
            image
                .copy_pages(self.memory, pages.start..middle, middle..pages.end, first_disk_page)
                .inspect_err(|_| pages.clone().for_each(|index| _ = self.memory.load_first_word(index)))?;
            Ok(Operation::Write(self.compute_digests(pages.start..middle)))
        })?;
        self.read_locked_pages(DIRECT_IO_THREAD_INDEX, pages)
    }

    pub(super) fn run_hotplug_thread(&self, client: &Client) -> Result<()> {
        let generator = &mut self.create_generator(HOTPLUG_STREAM_INDEX);
        let dimm = GuestMemory::new(self.all_pages.end, false)?;
        while !self.is_stopping.load(Ordering::Relaxed) {
            let pages = 0..(self.all_pages.end >> generator.random_range(0..6)).max(USED_DIMM_PAGES.end);
            match dimm.register_pages(client, pages.clone()) {
                Ok(()) => self.record_event(HOTPLUG_THREAD_INDEX, 0, || {
                    self.use_dimm(client, &dimm, pages, generator.random(), generator.random())
                })?,
                Err(Error::NotConnected | Error::Refused { .. } | Error::Uncovered { .. }) => {}
                Err(error) => return Err(error.into()),
            }
            thread::sleep(STEP_INTERVAL);
        }
        Ok(())
    }

    /// Writes and evicts the registered `pages` of `dimm`, checks them, and removes them.
    fn use_dimm(
        &self,
        client: &Client,
        dimm: &GuestMemory,
        pages: Range<usize>,
        version: u32,
        should_unpool: bool,
    ) -> Result<Operation> {
        let (region, content) = (dimm.get_addresses(pages), SyntheticContent::new(self.load.seed));
        let generate_page = |index| {
            let mut page = [0; PAGE_SIZE];
            content.generate_page(index, PageClass::Private, version, &mut page);
            page
        };
        replace_pages(dimm, |_| [0; PAGE_SIZE], generate_page)?;
        check_client_result(client.evict_range(region.clone(), EVICTION_TIMEOUT).map(drop))?;
        if should_unpool {
            client.set_unpooled_memory(USED_DIMM_PAGES.len() * PAGE_SIZE, "a device maps it")?;
            check_client_result(client.unregister_region(region.clone()))?;
        }
        thread::sleep(STEP_INTERVAL);
        replace_pages(dimm, generate_page, |index| generate_page(index + 1))?;
        let was_unpooled = !client.get_regions().contains(&region);
        if was_unpooled {
            dimm.discard_pages(self.all_pages.clone())?;
        } else {
            check_client_result(client.evict_range(region.clone(), EVICTION_TIMEOUT).map(drop))?;
            client.discard_region(region)?;
        }
        client.set_unpooled_memory(0, "")?;
        Ok(Operation::Unplug { was_unpooled })
    }
}

fn replace_pages(
    dimm: &GuestMemory,
    get_expected: impl Fn(usize) -> Page,
    get_new: impl Fn(usize) -> Page,
) -> Result<()> {
    let mut previous_page = [0; PAGE_SIZE];
    // Descending order starts no readahead, which would populate more of the DIMM.
    for index in USED_DIMM_PAGES.rev() {
        dimm.replace_page(index, &get_new(index), &mut previous_page);
        ensure!(
            previous_page == get_expected(index),
            "P1 is violated: page {index} of the DIMM has wrong bytes"
        );
    }
    Ok(())
}
