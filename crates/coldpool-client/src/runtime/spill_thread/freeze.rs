//! Spills while the spill thread waits for a freeze of its file system that waits for this process.
//!
//! A freeze stops new `write` calls, waits for those in progress, and only then stops writes through mappings. The
//! program's `write` from guest memory can need a fault, and that fault a spill, which therefore uses a mapping.
//! On a file system that is frozen completely, such a write waits for the thaw, and so does a `fork`. It is the last resort.

use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::thread;
use std::time::{Duration, Instant};

use coldpool_linux::spill_directory::write_through_mapping;
use coldpool_linux::thread_states::ThreadDirectory;

use super::batches::write_batch;
use super::disk_calls::{SPILL_THREAD_NAME, get_blocking_call_time};
use crate::runtime::shared::Shared;
use crate::runtime::state::ClientState;
use crate::store::spill_file::SpillWriter;

/// How long a fault first waits for a grant, and for the spill thread's call.
const STALL_DURATION: Duration = Duration::from_secs(1);
/// How long it waits if no write is seen that holds off the freeze, which may then be complete.
const UNCERTAIN_STALL_DURATION: Duration = Duration::from_secs(10);
/// How long the result of a scan of all threads holds. The scan takes longer than a batch.
const SCAN_INTERVAL: Duration = Duration::from_millis(250);
const POLL_INTERVAL: Duration = Duration::from_micros(200);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// When [`spill_during_freeze`] should start, if a fault and a disk call both last until then.
pub fn get_stall_deadline(shared: &Shared, state: &ClientState) -> Option<Instant> {
    // A fault keeps its own start if it is resumed in vain, as for the buffer of a worker that exits and starts again.
    let wait_start_time =
        state.core.waiters.get_start_time()?.min(state.core.waiters.get_oldest_start_time()?);
    Some(get_blocking_call_time(shared, state)?.max(wait_start_time) + STALL_DURATION)
}

/// Returns with the spill thread's call, or once it has not been needed for as long as its next start would take.
pub fn spill_during_freeze(shared: &Shared, mut writer: SpillWriter) {
    let (call_start_time, mut write_time) = (get_blocking_call_time(shared, &shared.lock()), Instant::now());
    let Some(file) = shared.store.access_spill_file(|file| file.get_file()) else { return };
    let Ok(device) = file.metadata().map(|metadata| metadata.dev()) else { return };
    let (mut requires_write, mut scan_time) = (true, None::<Instant>);
    while write_time.elapsed() < if requires_write { STALL_DURATION } else { UNCERTAIN_STALL_DURATION } {
        let state = shared.lock();
        if call_start_time.is_none() || get_blocking_call_time(shared, &state) != call_start_time {
            return;
        }
        scan_time.take_if(|time| time.elapsed() >= SCAN_INTERVAL);
        // Writing ahead of need lets the faults, which then read ahead, overlap with the disk.
        let is_low = scan_time.is_some()
            && state.core.account.get_free_bytes() < state.core.account.get_fault_reserve();
        let is_short =
            (is_low || state.core.waiters.is_waiting()) && state.core.account.count_reserved_free_slots() > 0;
        let stall_duration =
            get_stall_deadline(shared, &state).map(|deadline| STALL_DURATION + deadline.elapsed());
        requires_write &= stall_duration.is_none_or(|duration| duration < UNCERTAIN_STALL_DURATION);
        drop(state);
        if !is_short {
            thread::sleep(POLL_INTERVAL);
            continue;
        }
        let write_pages = |writer: &mut SpillWriter, file: &File| {
            writer.write_batch_with(|bytes, offset| write_through_mapping(file, bytes, offset))
        };
        if scan_time.is_none() {
            let may_block = |threads: &ThreadDirectory| {
                threads.may_fault_block_freeze(SPILL_THREAD_NAME, device, requires_write)
            };
            scan_time = shared.threads.as_ref().is_some_and(may_block).then(Instant::now);
        }
        if scan_time.is_some() && write_batch(shared, &mut writer, write_pages).unwrap_or(false) {
            // The batch has passed the freeze, which proves it incomplete as well as a visible write does.
            (write_time, requires_write) = (Instant::now(), false);
        } else {
            thread::sleep(RETRY_INTERVAL);
        }
    }
}
