//! Resolves one fault, with nothing but this process's own descriptors.

use std::sync::LazyLock;
use std::time::{Duration, Instant};

use coldpool_linux::mapping::{MappedArray, collapse_huge_pages};
use coldpool_segment::{PAGE_SIZE, Page};
use rustix::io::Errno;
use rustix::process::{Signal, getpid, kill_process};

use super::Pager;
use super::staging::can_move_huge_pages;
use crate::FailureAction;
use crate::addresses::{CHUNK_PAGES, CHUNK_SIZE, get_page_range};
use crate::error::{abort_process, print_error};
use crate::guest_memory::ZeroedChunk;
use crate::page_state::{FaultAction, PageState, Transition};
use crate::segment_table::SegmentError;
use crate::spill_file::SpillError;

/// How long the first failed page waits for the control thread to send a report, before the process may die of it.
const FAILURE_REPORT_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FaultOutcome {
    /// The page is mapped or poisoned, and its waiters are awake.
    Resolved,
    /// Like `Resolved`, for a fault on a stored page.
    Refaulted,
    /// Nothing is left to do but to wake the waiters.
    Obsolete,
    /// The kernel cannot take the page now, and no event will say when it can.
    Retry,
    /// The allowance is used up. The fault is woken once there is room.
    AwaitingRoom,
}

#[derive(Debug, thiserror::Error)]
enum RestoreError {
    #[error(transparent)]
    Segment(#[from] SegmentError),
    #[error(transparent)]
    Spill(#[from] SpillError),
    #[error("the allowance is used up")]
    Allowance,
    #[error("the kernel refused to map it: {0}")]
    Kernel(#[from] Errno),
}

/// As direct I/O requires.
#[repr(align(4096))]
struct AlignedPage(Page);

impl Pager {
    /// `event_time` is when the fault's event was read.
    pub fn resolve_fault(&mut self, address: usize, is_write: bool, event_time: Instant) -> FaultOutcome {
        let Some(state) = self.table.get_state(address) else { return FaultOutcome::Obsolete };
        self.victim_clock.protect_page(address);
        let outcome = self.restore_page(address, is_write);
        if outcome == FaultOutcome::Resolved && state.is_stored() {
            self.counters.refault_count += 1;
            self.counters.refault_latency.record(event_time.elapsed());
            return FaultOutcome::Refaulted;
        }
        if state == PageState::Staged {
            self.get_region_mut(address).get_chunk_mut(address).probe.record_handling(event_time.elapsed());
        }
        outcome
    }

    /// Maps the content of the registered page at `address`, or poisons it.
    pub fn restore_page(&mut self, address: usize, is_write: bool) -> FaultOutcome {
        let state = self.get_region_mut(address).get_state(address);
        match self.install_page(address, state, is_write) {
            Ok(()) => FaultOutcome::Resolved,
            Err(RestoreError::Allowance) => FaultOutcome::AwaitingRoom,
            Err(RestoreError::Kernel(Errno::AGAIN | Errno::NOMEM | Errno::INTR)) => FaultOutcome::Retry,
            // The range was unmapped, or the process is exiting.
            Err(RestoreError::Kernel(Errno::NOENT | Errno::SRCH)) => FaultOutcome::Obsolete,
            Err(RestoreError::Kernel(Errno::EXIST)) if !state.is_stored() && !state.is_staged() => {
                FaultOutcome::Obsolete
            }
            Err(error)
                if state == PageState::Poisoned || matches!(error, RestoreError::Kernel(Errno::EXIST)) =>
            {
                abort_process(format_args!("cannot restore or poison the page at {address:#x}: {error}"))
            }
            Err(error) => {
                self.fail_page(address, state, &error);
                self.restore_page(address, is_write)
            }
        }
    }

    fn install_page(&mut self, address: usize, state: PageState, is_write: bool) -> Result<(), RestoreError> {
        // As without the client, reading untouched memory allocates none.
        if is_write && state == PageState::Unpopulated && self.install_fresh_huge_page(address) {
            return Ok(());
        }
        if !state.is_charged() && state != PageState::Poisoned && !self.make_room_for_page(address) {
            return Err(RestoreError::Allowance);
        }
        let memory = &self.table.get_region(address).expect("the address is registered").memory;
        let install = |page: &Page| memory.install_pages(address, std::slice::from_ref(page));
        match state.plan_fault() {
            FaultAction::Unstage => return Ok(self.return_touched_page(address, state)?),
            FaultAction::Poison if self.failure_report_deadline.is_some_and(|time| Instant::now() < time) => {
                return Err(Errno::AGAIN.into());
            }
            FaultAction::Poison => {
                self.apply_failure_action();
                memory.poison_page(address)?
            }
            FaultAction::InstallZeros | FaultAction::InstallPattern([0, 0, 0, 0]) if !is_write => {
                memory.install_zero_pages(&get_page_range(address))?;
                self.limit_zero_pages(PAGE_SIZE);
                self.record_zero_pages(&get_page_range(address));
                return Ok(());
            }
            FaultAction::InstallZeros => install(&[0; PAGE_SIZE])?,
            FaultAction::InstallPattern(pattern) => install(&coldpool_segment::build_filled_page(pattern))?,
            FaultAction::Decode { location, checksum } => {
                let segment = self.segments.get_segment(location.slot);
                install(segment.read_verified_page(
                    &mut self.reader,
                    location.page,
                    self.checksum_key,
                    checksum,
                )?)?
            }
            FaultAction::ReadSpill(location) => {
                let spill_file = self.spill_file.as_ref().expect("a spilled page implies a spill file");
                let mut page = AlignedPage([0; PAGE_SIZE]);
                spill_file.plan_read(address, location).read_page(&mut page.0)?;
                let result = install(&page.0);
                // A core dump includes the stack.
                std::hint::black_box(&mut page.0).fill(0);
                std::hint::black_box(&page.0);
                result?
            }
        };
        self.apply(address, Transition::Install);
        Ok(())
    }

    /// Moves back the page at `address`, and the neighbours that its chunk's probe gives up with it.
    fn return_touched_page(&mut self, address: usize, state: PageState) -> Result<(), Errno> {
        self.counters.probe_fault_count += 1;
        if state != PageState::Staged {
            return self.unstage_run(&get_page_range(address)).map(drop);
        }
        let region = self.get_region_mut(address);
        let chunk = region.get_chunk_range(address);
        let addresses = region.get_chunk_mut(address).probe.record_touch(&chunk, address, Instant::now());
        self.unstage_range(&addresses)
    }

    /// Backs the untouched chunk at `address` with a huge page, if it qualifies. Returns whether `address` is mapped.
    fn install_fresh_huge_page(&mut self, address: usize) -> bool {
        if !self.get_region_mut(address).is_fresh_huge_chunk(address) || !self.check_room(CHUNK_SIZE) {
            return false;
        }
        if !can_move_huge_pages() {
            self.copy_zeroed_chunk(address);
        } else if let Ok(zeros) = ZeroedChunk::allocate(self.moved_chunk.take(), address) {
            self.moved_chunk = self.install_zeroed_chunk(address, zeros);
        }
        self.table.get_state(address) == Some(PageState::Resident)
    }

    /// Fills the fresh huge chunk at `address` without a move. If the collapse fails, it keeps its base pages.
    fn copy_zeroed_chunk(&mut self, address: usize) {
        /// Never written, so it maps only the shared zero page.
        static ZEROS: LazyLock<Option<MappedArray<Page>>> =
            LazyLock::new(|| MappedArray::new(CHUNK_PAGES).ok());
        let Some(zeros) = &*ZEROS else { return };
        let region = self.get_region_mut(address);
        let chunk = region.get_chunk_range(address);
        let byte_count = region.memory.install_pages(chunk.start, zeros).unwrap_or(0);
        self.apply_to_range(&(chunk.start..chunk.start + byte_count), Transition::Install);
        let _ = collapse_huge_pages(chunk);
    }

    /// Moves `zeros` into the chunk at `address`, which must be a fresh huge chunk. Returns it if it moved
    /// whole; any other outcome leaves pages or a page table in its mapping.
    fn install_zeroed_chunk(&mut self, address: usize, mut zeros: ZeroedChunk) -> Option<ZeroedChunk> {
        let region = self.get_region_mut(address);
        let start = region.get_chunk_range(address).start;
        let byte_count = region.memory.install_chunk(start, &mut zeros).unwrap_or(0);
        let is_moved_whole = byte_count == CHUNK_SIZE && region.memory.is_huge(start);
        self.apply_to_range(&(start..start + byte_count), Transition::Install);
        is_moved_whole.then_some(zeros)
    }

    fn fail_page(&mut self, address: usize, state: PageState, error: &RestoreError) {
        print_error(format_args!("cannot restore the page at {address:#x}: {error}"));
        if self.counters.poisoned_page_count == 0 {
            self.failure_report_deadline = Some(Instant::now() + FAILURE_REPORT_TIMEOUT);
            self.has_wake_request = true;
        }
        if let (PageState::Evicted { location, .. }, RestoreError::Segment(_)) = (state, error) {
            self.segments.mark_suspect(location.slot);
        }
        self.counters.poisoned_page_count += 1;
        self.apply(address, Transition::Poison);
        self.free_unused_staging(&get_page_range(address));
    }

    pub fn has_unreported_failure(&self) -> bool {
        self.failure_report_deadline.is_some()
    }

    /// The service has been sent the first failure, or cannot be sent it now.
    pub fn finish_failure_report(&mut self) {
        self.failure_report_deadline = None;
        self.apply_failure_action();
    }

    fn apply_failure_action(&self) {
        if self.failure_action == FailureAction::TerminateProcess {
            let _ = kill_process(getpid(), Signal::KILL);
        }
    }
}
