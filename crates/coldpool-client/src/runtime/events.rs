//! Applies the events of the guest's userfaultfds, also those that a thread causes while it holds the client's lock.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use coldpool_linux::sync::Mutex;
use coldpool_linux::thread::DescriptorKeeper;
use coldpool_linux::userfaultfd::Event;

use crate::error::abort_process;
use crate::memory::KernelHandles;
use crate::runtime::shared::Shared;
use crate::runtime::state::ClientState;
use crate::shard::Shard;
use crate::store::loader::Loader;

const POLL_INTERVAL: Duration = Duration::from_micros(50);

/// Empties `events`, which were read from shard `index` at `event_time`. Their faults are then pending.
pub fn apply_events(
    shared: &Shared,
    index: usize,
    shard: &mut Shard,
    events: &mut Vec<Event>,
    event_time: Instant,
) {
    let handles = &shared.handles[index];
    if events.iter().any(|event| matches!(event, Event::Remove(_))) {
        handles.record_discard();
    }
    if events.iter().any(|event| matches!(event, Event::Remap { .. } | Event::Unmap(_))) {
        // A worker's own loader may hold the page of a finished task.
        let mut loader = Loader::for_faults(shared.checksum_key)
            .unwrap_or_else(|error| abort_process(format_args!("cannot follow an mremap: {error}")));
        shard.follow_remaps(&handles.guest_faults, &mut loader, events);
    }
    shard.release_grown_mappings(&handles.guest_faults, events);
    shard.record_events(events.drain(..), event_time);
}

/// Ends the waits of the deferred faults of shard `index` that have timed out by `now`.
pub fn expire_speculation(state: &mut ClientState, index: usize, now: Instant) {
    state.shards.get_shard_mut(index).faults.wake_deferred_faults(|_, wake_time| wake_time <= now);
}

/// Calls `unmap` while `keeper` reads the events of each shard into its entry of `events`. Unmapping a region waits until its event is read, and no
/// worker can do that while the caller holds the client's lock.
pub fn read_events_during<T>(
    keeper: &DescriptorKeeper,
    handles: &[Arc<KernelHandles>],
    events: &mut Vec<Vec<Event>>,
    unmap: impl FnOnce() -> T,
) -> T {
    let state =
        Arc::new((handles.to_vec(), AtomicBool::new(false), Mutex::new(vec![Vec::new(); handles.len()])));
    let keeper_state = Arc::clone(&state);
    keeper.submit_task(move || {
        let (handles, has_returned, events) = &*keeper_state;
        while !has_returned.load(Ordering::Acquire) {
            handles.iter().zip(&mut *events.lock()).for_each(|(handles, events)| handles.read_events(events));
            thread::sleep(POLL_INTERVAL);
        }
    });
    let result = unmap();
    state.1.store(true, Ordering::Release);
    while Arc::strong_count(&state) > 1 {
        thread::sleep(POLL_INTERVAL);
    }
    events.append(&mut state.2.lock());
    result
}
