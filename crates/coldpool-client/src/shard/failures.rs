//! Decides whether a failed restore is a race or the end of the page, and stops a VM that has lost one.

use std::time::{Duration, Instant};

use coldpool_linux::process::terminate_process;

use super::errors::{InstallError, KernelBusy, RestoreError};
use super::state::{Shard, ShardEvent};

use crate::addresses::{Addresses, get_page_range, iterate_pages};
use crate::error::{FailureAction, abort_process};
use crate::page_state::{PageState, Transition};
use crate::store::loader::LoadError;

/// How long the first failed page waits for the control thread to send a report, before the process may die of it.
const FAILURE_REPORT_TIMEOUT: Duration = Duration::from_millis(500);

impl Shard {
    /// Handles the failure to restore the registered page at `address`. Unless it was a race, the page is poisoned.
    pub fn handle_restore_error(&mut self, address: usize, error: &RestoreError) -> Result<(), KernelBusy> {
        let state = self.table.expect_region_mut(address).get_state(address);
        match error {
            RestoreError::Install(InstallError::Busy) => Err(KernelBusy),
            RestoreError::Install(InstallError::Unmapped) => Ok(()),
            RestoreError::Install(InstallError::Present) if !state.is_stored() && !state.is_staged() => {
                Ok(())
            }
            _ if state == PageState::Poisoned
                || matches!(error, RestoreError::Install(InstallError::Present)) =>
            {
                abort_process(format_args!("cannot restore or poison the page at {address:#x}: {error}"))
            }
            _ => {
                if self.counters.poisoned_page_count == 0 {
                    self.failure_report_deadline = Some(Instant::now() + FAILURE_REPORT_TIMEOUT);
                    self.events.push(ShardEvent::PageLost);
                }
                self.fail_page(address, error);
                self.poison_page(address)
            }
        }
    }

    /// Makes every access to a page in the `Poisoned` state raise `SIGBUS`.
    pub(super) fn poison_page(&mut self, address: usize) -> Result<(), KernelBusy> {
        if self.failure_report_deadline.is_some_and(|time| Instant::now() < time)
            || self.messages.is_printing()
        {
            return Err(KernelBusy);
        }
        self.apply_failure_action();
        match self.table.expect_region_mut(address).memory.poison_page(address) {
            Ok(_) => Ok(()),
            Err(errno) => self.handle_restore_error(address, &InstallError::from(errno).into()),
        }
    }

    /// Records that the page is lost. The VM runs on until it accesses the page.
    pub fn fail_page(&mut self, address: usize, error: &RestoreError) {
        self.messages.push_message(format!("cannot restore the page at {address:#x}: {error}"));
        let state = self.table.expect_region_mut(address).get_state(address);
        if let (PageState::Evicted { location, .. }, RestoreError::Load(LoadError::Segment(_))) =
            (state, error)
        {
            self.store.segments.mark_suspect(location.slot);
        }
        self.counters.poisoned_page_count += 1;
        self.table.apply_transition(address, Transition::Poison);
        self.free_unused_staging(&get_page_range(address));
    }

    /// Call it before reading the staged pages of `addresses`, since a load from a damaged one kills the process.
    pub(super) fn fail_damaged_pages(&mut self, addresses: &Addresses) {
        let mut remaining = addresses.clone();
        while let Some(run) = self.table.find_run(&remaining, PageState::is_staged) {
            if self.table.expect_region_mut(run.start).memory.has_damaged_staged_page(&run) {
                for address in iterate_pages(&run) {
                    if self
                        .table
                        .expect_region_mut(address)
                        .memory
                        .has_damaged_staged_page(&get_page_range(address))
                    {
                        self.fail_page(address, &RestoreError::Damaged);
                    }
                }
            }
            remaining.start = run.end;
        }
    }

    /// The report can stop the VM, so it follows the line on standard error.
    pub fn has_unreported_failure(&self) -> bool {
        self.failure_report_deadline.is_some() && !self.messages.is_printing()
    }

    /// The service has been sent the first failure, or cannot be sent it now.
    pub fn finish_failure_report(&mut self) {
        self.failure_report_deadline = None;
        self.apply_failure_action();
    }

    fn apply_failure_action(&self) {
        if self.failure_action == FailureAction::TerminateProcess {
            terminate_process();
        }
    }
}
