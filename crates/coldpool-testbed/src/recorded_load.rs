//! A workload of racing guest threads and evictions, which records every operation for a checker outside the VM.

mod devices;
mod discard_race;

use std::io::{self, BufWriter, Read, Write};
use std::ops::Range;
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use coldpool_client::{Client, Error};
use coldpool_segment::{PAGE_SIZE, Page};
use parking_lot::{Mutex, RwLock};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};

use crate::guest_memory::GuestMemory;
use crate::history::{Event, Operation, PageDigest, get_monotonic_time};
use crate::{Guest, PageClass, SyntheticContent};

const GUEST_THREAD_COUNT: usize = 3;
const CLIENT_THREAD_INDEX: usize = GUEST_THREAD_COUNT;
pub const DISCARD_RACE_THREAD_INDEX: usize = CLIENT_THREAD_INDEX + 1;
pub const DIRECT_IO_THREAD_INDEX: usize = DISCARD_RACE_THREAD_INDEX + 1;
const HOTPLUG_THREAD_INDEX: usize = DIRECT_IO_THREAD_INDEX + 1;
pub(crate) const ATTACH_RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// In a VM's log, whether a fault or a client call found the page.
pub const UNRESTORABLE_MESSAGE: &str = "cannot restore the page";

const PAGES_PER_LOCK: usize = 16;
const MAX_ACCESS_PAGES: usize = 64;
const MAX_DISCARD_PAGES: usize = 1024;
const PHASE_DURATION: Duration = Duration::from_millis(200);
const IDLE_THRESHOLD: Duration = Duration::from_millis(150);
const FLUSH_INTERVAL: Duration = Duration::from_millis(5);
const EVICTION_TIMEOUT: Duration = Duration::from_millis(300);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecordedLoad {
    pub socket_path: PathBuf,
    /// Receives the events. The load reads every page once more and ends when this socket reaches its end.
    pub history_path: PathBuf,
    pub seed: u64,
    /// An upper limit, which leaves processor time for the service.
    pub pages_per_second: u32,
    /// With it, the VM also does direct I/O on a file there, and plugs and unplugs memory.
    pub image_directory: Option<PathBuf>,
}

#[derive(Clone, Copy)]
enum WrittenContent {
    /// The mix of classes that a VM boots with.
    Image,
    Class(PageClass),
    RepeatedByte,
    /// Distinct pages with one fingerprint. Only the client's validation tells them apart.
    Colliding,
}

/// What all threads of a VM do for [`PHASE_DURATION`]. A narrow window makes them race on the same pages and
/// lets the others go idle; a wide one causes refaults and spilling.
struct Phase {
    window: Range<usize>,
    write_probability: f64,
    discard_probability: f64,
    content: WrittenContent,
}

/// Chooses a part of `pages` whose length is roughly log-uniform up to `max_length`.
fn choose_range(generator: &mut SmallRng, pages: &Range<usize>, max_length: usize) -> Range<usize> {
    let limit = max_length.min(pages.len());
    let length = (limit >> generator.random_range(0..=limit.ilog2())).max(1);
    let start = generator.random_range(pages.start..=pages.end - length);
    start..start + length
}

/// Changes `page` by `variant` without changing its XXH3 hash.
///
/// XXH3 adds up each input word and the product of the halves of that word XOR its secret. A low half
/// equal to the secret's makes the product zero, and the two high halves cancel in the sum.
pub fn write_collision(page: &mut Page, variant: u32) {
    const SECRET_LOW_HALVES: [u32; 2] = [0x396c_feb8, 0x2c81_017c];
    page[..8].copy_from_slice([SECRET_LOW_HALVES[0], variant].map(u32::to_le_bytes).as_flattened());
    let opposite = [SECRET_LOW_HALVES[1], variant.wrapping_neg()];
    page[64..72].copy_from_slice(opposite.map(u32::to_le_bytes).as_flattened());
}

/// Accepts the errors that a round can cause: an exhausted allowance and a damaged spill file.
fn check_client_result(result: Result<(), Error>) -> Result<()> {
    match result {
        // The harness decides from the log whether this VM may have lost a page.
        Err(error @ Error::Unrestorable(_)) => eprintln!("{UNRESTORABLE_MESSAGE}: {error}"),
        Err(error) if Errno::from_raw_os_error(error.get_errno()) != Errno::NOMEM => return Err(error.into()),
        _ => {}
    }
    Ok(())
}

struct Recorder<'a> {
    load: &'a RecordedLoad,
    memory: &'a GuestMemory,
    all_pages: Range<usize>,
    /// Held from an access until its event is written, so that the history orders each page's changes.
    locks: Vec<RwLock<()>>,
    output: Mutex<BufWriter<&'a UnixStream>>,
    start: Instant,
    is_stopping: AtomicBool,
}

impl RecordedLoad {
    /// The threads with a lower index must make progress without the service.
    pub fn count_independent_threads(&self) -> usize {
        DIRECT_IO_THREAD_INDEX + usize::from(self.image_directory.is_some())
    }

    pub(crate) fn run(&self, guest: &Guest, client: &Client) -> Result<()> {
        let (memory, page_count) = (&guest.memory, guest.get_page_count());
        let stream = UnixStream::connect(&self.history_path)?;
        stream.set_read_timeout(Some(FLUSH_INTERVAL))?;
        client.set_idle_threshold(Some(IDLE_THRESHOLD))?;
        let recorder = &Recorder {
            load: self,
            memory,
            all_pages: 0..page_count,
            locks: (0..page_count.div_ceil(PAGES_PER_LOCK)).map(|_| RwLock::new(())).collect(),
            output: Mutex::new(BufWriter::new(&stream)),
            start: Instant::now(),
            is_stopping: AtomicBool::new(false),
        };
        // A panic aborts the process, which the harness reports with the VM's log.
        thread::scope(|scope| {
            for thread_index in 0..GUEST_THREAD_COUNT {
                scope.spawn(move || recorder.run_guest_thread(thread_index).expect("a guest thread failed"));
            }
            scope.spawn(|| recorder.run_client_thread(client).expect("a client call failed"));
            scope.spawn(|| recorder.run_discard_race_thread(client).expect("a discard race failed"));
            if let Some(directory) = &self.image_directory {
                scope.spawn(|| recorder.run_direct_io_thread(directory).expect("direct I/O failed"));
                scope.spawn(|| recorder.run_hotplug_thread(client).expect("memory hotplug failed"));
            }
            let is_timeout = |error: io::Error| {
                matches!(error.kind(), io::ErrorKind::WouldBlock | io::ErrorKind::Interrupted)
            };
            while (&stream).read(&mut [0]).is_err_and(is_timeout) {
                recorder.output.lock().flush().expect("the harness receives the history");
            }
            recorder.is_stopping.store(true, Ordering::Relaxed);
        });
        for page_index in 0..page_count {
            recorder.read_pages(0, page_index..page_index + 1)?;
        }
        Ok(recorder.output.lock().flush()?)
    }
}

impl Recorder<'_> {
    fn create_generator(&self, stream_index: u64) -> SmallRng {
        SmallRng::seed_from_u64(self.load.seed.wrapping_add(stream_index))
    }

    fn get_phase(&self) -> Phase {
        #[expect(clippy::cast_possible_truncation, reason = "the quotient is rounded down on purpose")]
        let phase_index = self.start.elapsed().div_duration_f64(PHASE_DURATION) as u64;
        let generator = &mut self.create_generator(CLIENT_THREAD_INDEX as u64 + 1 + phase_index);
        let class = *PageClass::ALL.choose(generator).expect("there are classes");
        Phase {
            window: choose_range(generator, &self.all_pages, usize::MAX),
            write_probability: [0.0, 0.02, 0.1, 0.5][generator.random_range(0..4)],
            discard_probability: [0.0, 0.001, 0.05][generator.random_range(0..3)],
            content: match generator.random_range(0..16) {
                0 => WrittenContent::Colliding,
                1 => WrittenContent::RepeatedByte,
                2..9 => WrittenContent::Class(class),
                _ => WrittenContent::Image,
            },
        }
    }

    fn run_guest_thread(&self, thread_index: usize) -> Result<()> {
        let generator = &mut self.create_generator(thread_index as u64);
        for page_index in crate::workload::split_range(&self.all_pages, thread_index, GUEST_THREAD_COUNT) {
            self.write_pages(thread_index, page_index..page_index + 1, WrittenContent::Image, 0)?;
        }
        let page_interval = GUEST_THREAD_COUNT as f64 / f64::from(self.load.pages_per_second);
        while !self.is_stopping.load(Ordering::Relaxed) {
            let (phase, burst_start) = (self.get_phase(), Instant::now());
            let mut page_count = 0;
            for _ in 0..16 {
                page_count += self.access_pages(thread_index, &phase, generator)?;
            }
            let burst_duration = Duration::from_secs_f64(page_interval * page_count as f64);
            thread::sleep(burst_duration.saturating_sub(burst_start.elapsed()));
        }
        Ok(())
    }

    /// Performs one random operation, and returns the number of pages that it read or wrote.
    fn access_pages(&self, thread_index: usize, phase: &Phase, generator: &mut SmallRng) -> Result<usize> {
        // This load takes no lock, so its fault races with the discards and writes of the other threads.
        self.memory.load_first_word(generator.random_range(phase.window.clone()));
        if generator.random_bool(phase.discard_probability) {
            let pages = choose_range(generator, &phase.window, MAX_DISCARD_PAGES);
            self.record_change(thread_index, pages.clone(), || {
                self.memory.discard_pages(pages.clone())?;
                Ok(Operation::Discard { page_count: pages.len() })
            })?;
            return Ok(0);
        }
        let pages = choose_range(generator, &phase.window, MAX_ACCESS_PAGES);
        if !generator.random_bool(phase.write_probability) {
            self.read_pages(thread_index, pages.clone())?;
        } else if generator.random_bool(0.75) {
            self.write_pages(thread_index, pages.clone(), phase.content, generator.random())?;
        } else {
            let word = generator.random();
            self.record_change(thread_index, pages.clone(), || {
                pages.clone().for_each(|page_index| self.memory.store_first_word(page_index, word));
                Ok(Operation::WriteFirstWord { word, page_count: pages.len() })
            })?;
        }
        Ok(pages.len())
    }

    fn run_client_thread(&self, client: &Client) -> Result<()> {
        let generator = &mut self.create_generator(CLIENT_THREAD_INDEX as u64);
        while !self.is_stopping.load(Ordering::Relaxed) {
            let choice = generator.random_range(0..16);
            let pages = match choice {
                0 => self.all_pages.clone(),
                1..6 => self.get_phase().window,
                _ => choose_range(generator, &self.all_pages, usize::MAX),
            };
            self.record_event(CLIENT_THREAD_INDEX, pages.start, || {
                let addresses = self.memory.get_addresses(pages.clone());
                check_client_result(match choice {
                    15 => client.restore_range(addresses),
                    _ => client.evict_range(addresses, EVICTION_TIMEOUT).map(drop),
                })?;
                Ok(Operation::ClientCall(Box::new(client.get_statistics())))
            })?;
            thread::sleep(Duration::from_millis(generator.random_range(0..40)));
        }
        Ok(())
    }

    fn get_locks(&self, pages: &Range<usize>) -> &[RwLock<()>] {
        &self.locks[pages.start / PAGES_PER_LOCK..pages.end.div_ceil(PAGES_PER_LOCK)]
    }

    fn read_pages(&self, thread_index: usize, pages: Range<usize>) -> Result<()> {
        let _guards: Vec<_> = self.get_locks(&pages).iter().map(RwLock::read).collect();
        self.read_locked_pages(thread_index, pages)
    }

    /// The caller holds the locks of `pages`.
    fn read_locked_pages(&self, thread_index: usize, pages: Range<usize>) -> Result<()> {
        self.record_event(thread_index, pages.start, || Ok(Operation::Read(self.compute_digests(pages))))
    }

    fn compute_digests(&self, pages: Range<usize>) -> Vec<PageDigest> {
        let mut page = [0; PAGE_SIZE];
        let read_page = |page_index| {
            self.memory.read_page(page_index, &mut page);
            PageDigest::compute(&page)
        };
        pages.map(read_page).collect()
    }

    fn write_pages(
        &self,
        thread_index: usize,
        pages: Range<usize>,
        content: WrittenContent,
        version: u32,
    ) -> Result<()> {
        let source = SyntheticContent::new(self.load.seed);
        let mut page = [0; PAGE_SIZE];
        let write_page = |page_index| {
            match content {
                WrittenContent::Image => {
                    source.generate_page(page_index, source.get_class(page_index), version, &mut page);
                }
                WrittenContent::Class(class) => source.generate_page(page_index, class, version, &mut page),
                WrittenContent::RepeatedByte => page.fill(version.to_le_bytes()[0]),
                WrittenContent::Colliding => {
                    source.generate_page(page_index % 8, PageClass::Shared, 0, &mut page);
                    write_collision(&mut page, version);
                }
            }
            self.memory.write_page(page_index, &page);
            PageDigest::compute(&page)
        };
        self.record_change(thread_index, pages.clone(), || {
            Ok(Operation::Write(pages.map(write_page).collect()))
        })
    }

    fn record_change(
        &self,
        thread_index: usize,
        pages: Range<usize>,
        perform_operation: impl FnOnce() -> Result<Operation>,
    ) -> Result<()> {
        let _guards: Vec<_> = self.get_locks(&pages).iter().map(RwLock::write).collect();
        self.record_event(thread_index, pages.start, perform_operation)
    }

    fn record_event(
        &self,
        thread_index: usize,
        first_page: usize,
        perform_operation: impl FnOnce() -> Result<Operation>,
    ) -> Result<()> {
        let start_time = get_monotonic_time();
        let operation = perform_operation()?;
        let event = Event { thread_index, time: start_time..get_monotonic_time(), first_page, operation };
        event.write_to(&mut *self.output.lock())
    }
}

#[cfg(test)]
mod tests {
    use coldpool_segment::Fingerprint;

    use super::*;

    #[test]
    fn colliding_pages_share_a_fingerprint_but_not_a_digest() {
        let [first, second] = [1, 2].map(|variant| {
            let mut page = [7; PAGE_SIZE];
            write_collision(&mut page, variant);
            page
        });
        assert_eq!(Fingerprint::compute(&first), Fingerprint::compute(&second));
        assert_ne!(PageDigest::compute(&first), PageDigest::compute(&second));
    }
}
