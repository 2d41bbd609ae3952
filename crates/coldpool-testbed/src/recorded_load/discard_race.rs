//! The thread of a recorded load that discards evicted pages while the client loads them, and then reads them.
//!
//! The client loads a page outside the pager's lock, and must not map it if it was discarded meanwhile. The random
//! operations of the guest threads rarely expose that race. `journal/parallel-faults.md` has the measurements.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use coldpool_client::Client;
use parking_lot::RwLock;
use rand::RngExt;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};

use super::{DISCARD_RACE_THREAD_INDEX, EVICTION_TIMEOUT, Recorder, WrittenContent, check_client_result};
use crate::history::Operation;

/// The streams of the other threads and of the phases count up from 0.
const GENERATOR_STREAM_INDEX: u64 = u64::MAX;
/// Limit on the raced pages, as a fraction of `pages_per_second`. A discard can erase the evidence of another bug.
const PAGE_RATE_FRACTION: f64 = 0.1;
/// The delay from the trigger to the discard is roughly log-uniform up to this, which covers loads of 1 to 128 pages.
const MAX_DISCARD_DELAY: Duration = Duration::from_millis(1);
/// Lets the loads in progress finish. An earlier read would map zeros, and the kernel would refuse the stale page.
const READ_DELAY: Duration = Duration::from_millis(3);
/// A prefetch race triggers its discard within this many accesses to pages that have not been prefetched yet.
const PREFETCH_TRIGGER_ACCESS_COUNT: usize = 8;

/// How the client is made to load the pages. A VM below 64 MiB has no worker for readahead or prefetching.
#[derive(Clone, Copy, PartialEq, Eq)]
enum LoadKind {
    Fault,
    Readahead,
    Prefetch,
    ExplicitRestore,
}

impl LoadKind {
    const ALL: [Self; 4] = [Self::Fault, Self::Readahead, Self::Prefetch, Self::ExplicitRestore];

    fn get_page_count(self) -> usize {
        match self {
            Self::Fault => 8,
            Self::Readahead | Self::ExplicitRestore => 128,
            // Prefetching begins after more than 128 refaults that are not sequential.
            Self::Prefetch => 512,
        }
    }
}

struct DiscardRace {
    kind: LoadKind,
    pages: Range<usize>,
    /// The page indexes that the loading thread reads. Empty for [`LoadKind::ExplicitRestore`].
    access_order: Vec<usize>,
    /// The index in `access_order` at which the loading thread triggers the discard.
    trigger_index: usize,
    discard_delay: Duration,
}

impl DiscardRace {
    fn new(generator: &mut SmallRng, vm_page_count: usize) -> Self {
        let kind = *LoadKind::ALL.choose(generator).expect("LoadKind::ALL is not empty");
        let page_count = kind.get_page_count().min(vm_page_count);
        let first_page = generator.random_range(0..=vm_page_count - page_count);
        let pages = first_page..first_page + page_count;
        let mut access_order: Vec<_> = pages.clone().collect();
        let trigger_indexes = match kind {
            LoadKind::Fault => {
                access_order.shuffle(generator);
                0..page_count
            }
            LoadKind::Readahead => 0..page_count,
            // The first part starts the prefetcher, and the first faults in the second part queue its windows.
            LoadKind::Prefetch => {
                let split_index = page_count * 3 / 4;
                access_order[..split_index].shuffle(generator);
                access_order[split_index..].shuffle(generator);
                split_index..page_count.min(split_index + PREFETCH_TRIGGER_ACCESS_COUNT)
            }
            LoadKind::ExplicitRestore => {
                access_order.clear();
                0..1
            }
        };
        let trigger_index = generator.random_range(trigger_indexes);
        let discard_delay = MAX_DISCARD_DELAY / (1 << generator.random_range(0..8));
        Self { kind, pages, access_order, trigger_index, discard_delay }
    }
}

impl Recorder<'_> {
    pub(super) fn run_discard_race_thread(&self, client: &Client) -> Result<()> {
        let generator = &mut self.create_generator(GENERATOR_STREAM_INDEX);
        let pages_per_second = f64::from(self.load.pages_per_second) * PAGE_RATE_FRACTION;
        while !self.is_stopping.load(Ordering::Relaxed) {
            let (race, start_time) = (DiscardRace::new(generator, self.all_pages.len()), Instant::now());
            let addresses = self.memory.get_addresses(race.pages.clone());
            check_client_result(client.evict_range(addresses, EVICTION_TIMEOUT).map(drop))?;
            self.run_discard_race(client, &race)?;
            // Leaving the pages discarded would lower the round's memory pressure.
            let version = generator.random();
            self.write_pages(DISCARD_RACE_THREAD_INDEX, race.pages.clone(), WrittenContent::Image, version)?;
            let race_interval = Duration::from_secs_f64(race.pages.len() as f64 / pages_per_second);
            thread::sleep(race_interval.saturating_sub(start_time.elapsed()));
        }
        Ok(())
    }

    fn run_discard_race(&self, client: &Client, race: &DiscardRace) -> Result<()> {
        let (trigger_sender, trigger_receiver) = mpsc::channel();
        let is_discarding = &AtomicBool::new(false);
        thread::scope(|scope| {
            // Held until the read, so that no other thread overwrites or discards a stale page.
            let guards: Vec<_> = self.get_locks(&race.pages).iter().map(RwLock::write).collect();
            let loading_thread =
                scope.spawn(move || self.load_raced_pages(client, race, &trigger_sender, is_discarding));
            trigger_receiver.recv()?;
            thread::sleep(race.discard_delay);
            is_discarding.store(true, Ordering::Relaxed);
            self.record_event(DISCARD_RACE_THREAD_INDEX, race.pages.start, || {
                self.memory.discard_pages(race.pages.clone())?;
                Ok(Operation::Discard { page_count: race.pages.len() })
            })?;
            thread::sleep(READ_DELAY);
            self.read_locked_pages(DISCARD_RACE_THREAD_INDEX, race.pages.clone())?;
            // An explicit restore can wait seconds for its allowance, which must not block the guest threads.
            drop(guards);
            loading_thread.join().expect("a panic aborts the process")
        })
    }

    /// Records nothing, because a read that overlaps the discard may return either content.
    fn load_raced_pages(
        &self,
        client: &Client,
        race: &DiscardRace,
        trigger_sender: &mpsc::Sender<()>,
        is_discarding: &AtomicBool,
    ) -> Result<()> {
        if race.kind == LoadKind::ExplicitRestore {
            trigger_sender.send(())?;
            return check_client_result(client.restore_range(self.memory.get_addresses(race.pages.clone())));
        }
        for (access_index, page_index) in race.access_order.iter().enumerate() {
            if access_index == race.trigger_index {
                trigger_sender.send(())?;
            }
            if is_discarding.load(Ordering::Relaxed) {
                break;
            }
            self.memory.load_first_word(*page_index);
        }
        Ok(())
    }
}
