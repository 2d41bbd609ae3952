//! A client of two shards, with its workers as model threads.

use std::collections::BTreeSet;
use std::ops::Deref;
use std::sync::Arc;
use std::time::{Duration, Instant};

use coldpool_linux::mapping::Mapping;
use coldpool_linux::userfaultfd::Userfaultfd;
use coldpool_segment::PAGE_SIZE;
use shuttle::rand::Rng;
use shuttle::thread::{self, JoinHandle};

use super::guest::Guest;
use super::scheduling::{allow_switch, run_with_switches, wait_until};
use crate::addresses::{CHUNK_SIZE, get_page_range};
use crate::error::FailureAction;
use crate::memory::KernelHandles;
use crate::page_state::PageState;
use crate::runtime::shared::Shared;
use crate::runtime::workers::{FaultWorker, run_disk_worker};
use crate::store::loader::Loader;
use crate::test_support::register_mapping;

const SHARD_COUNT: usize = 2;
const FAULT_WORKER_COUNT: usize = 2;

/// A number below `count`, which is part of the schedule.
pub fn draw_index(count: usize) -> usize {
    shuttle::rand::thread_rng().gen_range(0..count)
}

pub struct Vm {
    pub shared: Arc<Shared>,
    pub guest: Guest,
    pub page_count: usize,
    _mapping: Mapping,
}

impl Deref for Vm {
    type Target = Shared;

    fn deref(&self) -> &Shared {
        &self.shared
    }
}

impl Vm {
    /// The guest's pages alternate between the shards, and none is next to another. The client has no allowance.
    pub fn new(page_count: usize) -> Arc<Self> {
        let userfaultfds = (0..SHARD_COUNT).map(|_| Userfaultfd::open_without_events().unwrap()).collect();
        let handles = KernelHandles::from_userfaultfds(userfaultfds).unwrap();
        let shared = Arc::new(Shared::new(handles.clone(), FailureAction::RaiseSigbus).unwrap());
        let mapping = Mapping::with_huge_page_offset(SHARD_COUNT * CHUNK_SIZE, 0).unwrap();
        mapping.set_huge_pages(false);
        register_mapping(&shared, &mapping, false);
        let (layout, start) = (shared.lock().shards.get_layout(), mapping.get_addresses().start);
        let addresses =
            (0..page_count).map(|index| start + index % SHARD_COUNT * CHUNK_SIZE + 2 * index * PAGE_SIZE);
        let guest = Guest::new(handles, addresses.map(|address| (address, layout.get_shard_index(address))));
        Arc::new(Self { shared, guest, page_count, _mapping: mapping })
    }

    pub fn get_address(&self, page_index: usize) -> usize {
        self.guest.lock_state().pages[page_index].address
    }

    pub fn draw_address(&self) -> usize {
        self.get_address(draw_index(self.page_count))
    }

    pub fn spawn_thread(self: &Arc<Self>, run: impl FnOnce(&Self) + Send + 'static) -> JoinHandle<()> {
        let vm = Arc::clone(self);
        thread::spawn(move || run(&vm))
    }

    /// Runs the workers until the threads that `spawn_threads` returns have finished.
    pub fn run_threads(self: &Arc<Self>, spawn_threads: impl FnOnce() -> Vec<JoinHandle<()>>) {
        let vm = Arc::clone(self);
        run_with_switches(
            move || vm.guest.deliver_wake_ups(),
            || {
                let mut workers: Vec<_> =
                    (0..FAULT_WORKER_COUNT).map(|_| self.spawn_thread(Self::run_fault_worker)).collect();
                workers.push(self.spawn_thread(|vm| {
                    run_disk_worker(vm, Loader::for_disk_faults(vm.checksum_key).unwrap())
                }));
                spawn_threads().into_iter().for_each(|thread| thread.join().unwrap());
                // The disk worker tests the flag under the lock.
                let state = self.lock();
                self.shut_down_workers();
                drop(state);
                workers.into_iter().for_each(|thread| thread.join().unwrap());
            },
        );
    }

    /// Stands in for `epoll_wait`. The client's requests for more workers go nowhere.
    fn run_fault_worker(&self) {
        let mut worker = FaultWorker::new(Arc::clone(&self.shared)).unwrap();
        let mut wake_time = None::<Instant>;
        while !self.is_shut_down() {
            let shard_index = wait_until("an event", || {
                let ready_shard = self.guest.lock_state().ready_shards.pop();
                ready_shard.or_else(|| self.fault_poller.wait_for_event(Some(Duration::ZERO))).or_else(|| {
                    wake_time
                        .inspect(|time| std::thread::sleep(time.saturating_duration_since(Instant::now())));
                    (wake_time.is_some() || self.is_shut_down()).then_some(0)
                })
            });
            wake_time = worker.resolve_faults(shard_index);
            allow_switch();
        }
    }

    pub fn count_mapped_pages(&self) -> usize {
        (0..self.page_count).filter(|index| self.guest.is_mapped(self.get_address(*index))).count()
    }

    /// Checks that exactly the slots of spilled pages are in use. No write may be in progress.
    pub fn check_spill_slots(&self) {
        let state = self.lock();
        let get_slot = |index| match state.shards[self.get_address(index)]
            .get_table()
            .get_state(self.get_address(index))?
        {
            PageState::Spilled(location) => Some(location.slot),
            _ => None,
        };
        let slots: BTreeSet<_> = (0..self.page_count).filter_map(get_slot).collect();
        assert_eq!(
            self.store.access_spill_file(|file| file.get_used_count()),
            Some(slots.len()),
            "a slot has leaked"
        );
    }

    /// Compares the page table with the kernel's, under all locks.
    pub fn check_page_table(&self) {
        let state = self.lock();
        for address in (0..self.page_count).map(|index| self.get_address(index)) {
            let region = state.shards[address].get_table().get_region(address).unwrap();
            let page_state = region.get_state(address);
            assert!(
                page_state.is_charged() || !self.guest.is_mapped(address),
                "a mapped page is {page_state:?}"
            );
            let is_in_staging = region.memory.find_occupied_staging(&get_page_range(address)).is_some();
            assert_eq!(
                is_in_staging,
                page_state.is_staged(),
                "the staging area disagrees with {page_state:?}"
            );
        }
    }
}
