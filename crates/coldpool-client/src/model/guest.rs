//! The guest's accesses and discards, what the kernel does for them, and which content each page may have.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Mutex, MutexGuard};

use coldpool_linux::mapping::advise;
use coldpool_linux::memfd::create_memfd;
use coldpool_linux::userfaultfd::Event;
use coldpool_segment::{PAGE_SIZE, Page};
use rustix::mm::Advice;

use super::scheduling::{allow_switch, wait_until};
use crate::addresses::get_page_range;
use crate::memory::KernelHandles;

/// Version 0 is zeros. Every fourth repeats one word, and so needs no segment.
pub fn build_page(version: u32) -> Page {
    let mut page = coldpool_segment::build_filled_page(version.to_le_bytes());
    page[PAGE_SIZE - 1] ^= u8::from(!version.is_multiple_of(4));
    page
}

pub struct GuestPage {
    pub address: usize,
    pub shard_index: usize,
    version: u32,
    /// The discards that have begun and not returned.
    discard_count: usize,
    /// A discard has returned that need not have dropped the content, and no write has followed.
    may_be_dropped: bool,
    wake_count: u64,
    waiter_count: usize,
}

/// No thread switches while it holds the lock.
#[derive(Default)]
pub struct GuestState {
    pub pages: Vec<GuestPage>,
    /// The shards whose userfaultfd has become readable since the epoll set last reported it.
    pub ready_shards: Vec<usize>,
    last_version: u32,
}

pub struct Guest {
    handles: Vec<Arc<KernelHandles>>,
    /// The kernel copies pages to and from it, and fails where a thread would wait.
    buffer: File,
    state: Mutex<GuestState>,
}

impl Guest {
    /// `pages` has the address and the shard of each page that the guest uses.
    pub fn new(handles: Vec<Arc<KernelHandles>>, pages: impl Iterator<Item = (usize, usize)>) -> Self {
        let create_page = |(address, shard_index)| GuestPage {
            address,
            shard_index,
            version: 0,
            discard_count: 0,
            may_be_dropped: false,
            wake_count: 0,
            waiter_count: 0,
        };
        let state = GuestState { pages: pages.map(create_page).collect(), ..GuestState::default() };
        Self { handles, buffer: create_memfd("guest").unwrap(), state: Mutex::new(state) }
    }

    pub fn lock_state(&self) -> MutexGuard<'_, GuestState> {
        self.state.lock().unwrap_or_else(|error| error.into_inner())
    }

    pub fn is_mapped(&self, address: usize) -> bool {
        // SAFETY: populating does not change the content of memory.
        unsafe { advise(get_page_range(address), Advice::LinuxPopulateRead) }.is_ok()
    }

    /// Wakes the waiters of the pages that the client has woken or mapped.
    pub fn deliver_wake_ups(&self) {
        for (shard_index, handles) in self.handles.iter().enumerate() {
            let ranges = std::mem::take(&mut *handles.woken_ranges.lock());
            for page in self.lock_state().pages.iter_mut().filter(|page| page.shard_index == shard_index) {
                let is_woken = ranges.iter().any(|range| range.contains(&page.address));
                page.wake_count +=
                    u64::from(page.waiter_count > 0 && (is_woken || self.is_mapped(page.address)));
            }
        }
    }

    fn queue_event(&self, state: &mut GuestState, page_index: usize, event: Event) {
        let shard_index = state.pages[page_index].shard_index;
        self.handles[shard_index].injected_events.lock().push(event);
        state.ready_shards.retain(|other| *other != shard_index);
        state.ready_shards.push(shard_index);
    }

    /// Checks the content of a page, and then replaces it if `is_write`. With `is_interrupted`, a signal ends the first
    /// wait at once, which leaves a duplicate event.
    pub fn access_page(&self, page_index: usize, is_write: bool, mut is_interrupted: bool) {
        loop {
            allow_switch();
            let mut state = self.lock_state();
            if self.try_access(&mut state, page_index, is_write) {
                return;
            }
            let page = &mut state.pages[page_index];
            let (address, wake_count) = (page.address, page.wake_count);
            page.waiter_count += 1;
            self.queue_event(
                &mut state,
                page_index,
                Event::Fault { address, is_write, thread_id: std::process::id() as usize },
            );
            drop(state);
            allow_switch();
            if !std::mem::take(&mut is_interrupted) {
                wait_until("a page", || {
                    (self.lock_state().pages[page_index].wake_count != wake_count).then_some(())
                });
            }
            self.lock_state().pages[page_index].waiter_count -= 1;
        }
    }

    fn try_access(&self, state: &mut GuestState, page_index: usize, is_write: bool) -> bool {
        let page = &mut state.pages[page_index];
        // SAFETY: only the kernel accesses the memory, and no other thread of the process runs model code.
        let memory = unsafe { std::slice::from_raw_parts_mut(page.address as *mut u8, PAGE_SIZE) };
        if self.buffer.write_all_at(memory, 0).is_err() {
            return false;
        }
        let mut content = [0; PAGE_SIZE];
        self.buffer.read_exact_at(&mut content, 0).unwrap();
        if (page.discard_count > 0 || page.may_be_dropped) && content == build_page(0) {
            page.version = 0;
        }
        assert!(
            content == build_page(page.version),
            "page {page_index} has wrong bytes: {:?}, not version {}",
            &content[..4],
            page.version
        );
        if is_write {
            state.last_version += 1;
            (page.version, page.may_be_dropped) = (state.last_version, false);
            self.buffer.write_all_at(&build_page(page.version), 0).unwrap();
            self.buffer.read_exact_at(memory, 0).unwrap();
        }
        true
    }

    /// Like `madvise`: raises the event, waits until it is read, and only then drops the page or marks it as free.
    pub fn discard_page(&self, page_index: usize, is_lazy: bool) {
        let mut state = self.lock_state();
        let page = &mut state.pages[page_index];
        let (range, handles) = (get_page_range(page.address), &self.handles[page.shard_index]);
        page.discard_count += 1;
        let initial_version = page.version;
        self.queue_event(&mut state, page_index, Event::Remove(range.clone()));
        drop(state);
        allow_switch();
        let is_unread = |event: &Event| matches!(event, Event::Remove(addresses) if *addresses == range);
        wait_until("the read of a discard", || {
            (!handles.injected_events.lock().iter().any(is_unread)).then_some(())
        });
        allow_switch();
        // SAFETY: the page holds no Rust value.
        unsafe { advise(range, if is_lazy { Advice::LinuxFree } else { Advice::LinuxDontNeed }) }.unwrap();
        let page = &mut self.lock_state().pages[page_index];
        page.discard_count -= 1;
        // A write during the call may count as a later one.
        page.may_be_dropped = is_lazy || page.version != initial_version;
        page.version = if page.may_be_dropped { page.version } else { 0 };
    }

    pub fn is_discarding(&self) -> bool {
        self.lock_state().pages.iter().any(|page| page.discard_count > 0)
    }
}
