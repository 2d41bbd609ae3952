//! Applies the events of the guest's userfaultfd, also those that a thread causes while it holds the client's lock.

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
use crate::store::loader::Loader;

const POLL_INTERVAL: Duration = Duration::from_micros(50);

/// Appends the pending events to `events`. The state's lock must stay held until [`apply_events`].
pub fn read_pending_events(handles: &KernelHandles, events: &mut Vec<Event>) {
    if let Err(errno) = handles.guest_faults.read_events(events) {
        abort_process(format_args!("cannot read the userfaultfd: {errno}"));
    }
}

/// Empties `events`, which were read at `event_time`. Their faults are then pending.
pub fn apply_events(shared: &Shared, state: &mut ClientState, events: &mut Vec<Event>, event_time: Instant) {
    if events.iter().any(|event| matches!(event, Event::Remove(_))) {
        shared.handles.record_discard();
    }
    if events.iter().any(|event| matches!(event, Event::Remap { .. } | Event::Unmap(_))) {
        // A worker's own loader may hold the page of a finished task.
        let mut loader = Loader::for_faults(shared.checksum_key)
            .unwrap_or_else(|error| abort_process(format_args!("cannot follow an mremap: {error}")));
        state.shard.follow_remaps(&shared.handles.guest_faults, &mut loader, events);
    }
    state.shard.release_grown_mappings(&shared.handles.guest_faults, events);
    state.speculation.prefetcher.expire_windows(event_time);
    state.shard.record_events(events.drain(..), event_time);
    state.shard.faults.wake_deferred_faults(|address, wake_time| {
        if wake_time <= event_time {
            state.speculation.readahead.stop_awaiting(address);
        }
        wake_time <= event_time
    });
}

/// Calls `unmap` while `keeper` appends events to `events`. Unmapping a region waits until its event is read, and no
/// worker can do that while the caller holds the client's lock.
pub fn read_events_during<T>(
    keeper: &DescriptorKeeper,
    handles: &Arc<KernelHandles>,
    events: &mut Vec<Event>,
    unmap: impl FnOnce() -> T,
) -> T {
    let state = Arc::new((Arc::clone(handles), AtomicBool::new(false), Mutex::new(Vec::new())));
    let keeper_state = Arc::clone(&state);
    keeper.submit_task(move || {
        let (handles, has_returned, events) = &*keeper_state;
        while !has_returned.load(Ordering::Acquire) {
            read_pending_events(handles, &mut events.lock());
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
