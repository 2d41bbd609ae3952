//! The guards against a move that spins in the kernel, because it must split a huge page that has an extra reference.
//! The caller holds the shard's lock, so the holder of that reference may be waiting for it.

use std::sync::atomic::Ordering;

use coldpool_linux::kernel::bugs::SPLIT_LIVELOCK;
use coldpool_linux::kernel::get_kernel;
use coldpool_linux::thread::ThreadCpuClock;
use coldpool_linux::userfaultfd::Progress;
use rustix::io::Errno;

use super::guest_memory::GuestMemory;
use super::kernel_handles::WatchedMove;
use crate::addresses::{Addresses, CHUNK_SIZE, get_page_range};

pub fn has_split_livelock() -> bool {
    get_kernel().has_bug(&SPLIT_LIVELOCK)
}

impl GuestMemory {
    /// Runs `move_pages`, which stages `addresses`. Gives `EDEADLK` if the first page kept it spinning.
    pub(super) fn watch_move(
        &mut self,
        addresses: &Addresses,
        move_pages: impl FnOnce(&Self) -> Progress,
    ) -> Progress {
        let (destination, clock) = (self.translate_to_staging(addresses), ThreadCpuClock::get_current());
        *self.handles.watched_move.lock() =
            Some(WatchedMove { destination, clock, initial_cpu_time: None, filled_address: None });
        let progress = move_pages(self);
        let watched_move = self.handles.watched_move.lock().take();
        let Some(filled_address) = watched_move.and_then(|watched| watched.filled_address) else {
            return progress;
        };
        self.handles.has_seen_livelock.store(true, Ordering::Relaxed);
        let filled_page = self.translate_to_region(&get_page_range(filled_address));
        self.free_staged_pages(&filled_page);
        // All pages before the filled one have moved. `progress` can include that one, if it was discarded meanwhile.
        Some(filled_page.start - addresses.start).filter(|bytes| *bytes > 0).ok_or(Errno::DEADLK)
    }

    /// Returns a prefix of `addresses` that can be staged without a split, or `EBUSY`. A failed split in another
    /// process can cause that too, so it tests nothing before a move has spun.
    pub(super) fn split_before_staging(&self, addresses: &Addresses) -> Result<Addresses, Errno> {
        let first_page = get_page_range(addresses.start);
        if !self.handles.has_seen_livelock.load(Ordering::Relaxed) || self.is_huge(addresses.start) {
            Ok(addresses.clone())
        } else if !self.split_remainders(&first_page) {
            Err(Errno::BUSY)
        } else {
            Ok(if self.split_remainders(addresses) { addresses.clone() } else { first_page })
        }
    }

    /// Splits a staged huge page if the move back of `addresses` would, and gives `EBUSY` where that would spin.
    pub(super) fn split_before_return(&self, addresses: &Addresses) -> Result<(), Errno> {
        let may_spin = self.is_huge(self.translate_to_staging(addresses).start)
            && (addresses.len() < CHUNK_SIZE || self.handles.pagemap.has_page_table(addresses.start))
            && !self.split_staged_huge_page(addresses.start);
        if may_spin { Err(Errno::BUSY) } else { Ok(()) }
    }
}

#[cfg(test)]
mod tests {
    use std::thread;
    use std::time::Duration;

    use coldpool_linux::kernel::bugs::WHOLE_MOVE_DURING_MIGRATION;
    use coldpool_linux::mapping::collapse_huge_pages;
    use coldpool_segment::PAGE_SIZE;
    use rustix::pipe::{IoSliceRaw, SpliceFlags, vmsplice};

    use super::*;
    use crate::test_support::{create_shared, fill_page, touch_page};

    /// The loop stands in for that of an affected kernel, which ends once the destination is occupied.
    #[test]
    fn interrupted_move_reports_the_pages_before_the_spinning_one_and_leaves_no_other_staged() {
        for moved_count in [0, 2] {
            let (shared, mapping) = create_shared(1);
            let start = mapping.get_addresses().start;
            let (run, spinning_address) = (start..start + 4 * PAGE_SIZE, start + moved_count * PAGE_SIZE);
            let mut state = shared.lock();
            crate::addresses::iterate_pages(&run).for_each(|address| fill_page(&mut state, address));
            let memory = &mut state.shards[0].get_table_mut().get_region_mut(start).unwrap().memory;
            let spin = |memory: &GuestMemory| {
                if moved_count > 0 {
                    memory.move_to_staging(&(start..spinning_address)).unwrap();
                }
                while memory.find_occupied_staging(&(spinning_address..run.end)).is_none() {}
                memory.move_to_staging(&(spinning_address..run.end))
            };
            let progress = thread::scope(|scope| {
                let mover = scope.spawn(|| memory.watch_move(&run, spin));
                while !mover.is_finished() {
                    shared.handles[0].interrupt_spinning_move();
                    thread::sleep(Duration::from_millis(10));
                }
                mover.join().unwrap()
            });
            assert_eq!(progress, if moved_count == 0 { Err(Errno::DEADLK) } else { Ok(2 * PAGE_SIZE) });
            assert_eq!(
                memory.find_occupied_staging(&run),
                (moved_count > 0).then_some(start..spinning_address)
            );
            assert!(memory.is_populated(&(spinning_address..run.end)));
        }
    }

    #[test]
    fn referenced_huge_page_is_refused_a_return_that_would_split_it() {
        let (shared, mapping) = create_shared(1);
        let (chunk, mut state) = (mapping.get_addresses(), shared.lock());
        let memory = &mut state.shards[0].get_table_mut().get_region_mut(chunk.start).unwrap().memory;
        memory.stop_trapping(chunk.clone()).unwrap();
        assert!(touch_page(chunk.start));
        collapse_huge_pages(chunk.clone()).unwrap();
        memory.start_trapping(chunk.clone()).unwrap();
        let (_reader, writer) = std::io::pipe().unwrap();
        // SAFETY: `vmsplice` only reads the slice, which is one byte that nothing writes.
        unsafe {
            let slice = IoSliceRaw::from_slice(std::slice::from_raw_parts(chunk.start as *const u8, 1));
            vmsplice(&writer, &[slice], SpliceFlags::empty()).unwrap();
        }
        // The other kernels stage only pages that have been split.
        if get_kernel().has_bug(&WHOLE_MOVE_DURING_MIGRATION) {
            return assert!(!memory.split_huge_page(chunk.start));
        }
        assert_eq!(memory.stage_pages(&chunk), Ok(CHUNK_SIZE));
        assert_eq!(memory.split_before_return(&chunk), Ok(()));
        assert_eq!(memory.split_before_return(&get_page_range(chunk.start)), Err(Errno::BUSY));
        // The fault fails, but leaves its page table.
        mapping.set_huge_pages(false);
        assert!(!touch_page(chunk.start));
        assert_eq!(memory.split_before_return(&chunk), Err(Errno::BUSY));
    }
}
