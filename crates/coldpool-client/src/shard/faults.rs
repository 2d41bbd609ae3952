//! The steps of a fault that change a page. The runtime decides between them whether the fault waits.

use std::sync::Arc;
use std::time::{Duration, Instant};

use coldpool_linux::userfaultfd::Event;
use coldpool_segment::Page;

use super::errors::{InstallError, KernelBusy, RestoreError};
use super::fault_queue::Claim;
use super::region_policy::read_policy_clock;
use super::restoring::RestorePlan;
use super::state::Shard;
use crate::addresses::{Addresses, DISK_RUN_PAGES, RUN_PAGES, get_page_range, intersect};
use crate::allowance::Reservation;
use crate::fault::Fault;
use crate::memory::ZeroedChunk;
use crate::page_state::{Access, FaultAction, PageState};
use crate::store::copy_cache::CopyCache;

/// How soon a fault is repeated after the kernel could not take its page.
const RETRY_INTERVAL: Duration = Duration::from_micros(20);

/// The work of one fault outside the lock.
#[expect(clippy::large_enum_variant, reason = "a fault on one page allocates nothing")]
pub enum FaultWork {
    Restore(RestorePlan),
    /// Allocate a huge page for the untouched chunk.
    AllocateChunk(Reservation),
}

pub struct FaultTask {
    fault: Fault,
    claim: Claim,
    pub work: FaultWork,
}

impl FaultTask {
    pub fn get_address(&self) -> usize {
        self.fault.address
    }

    /// Whether [`Shard::extend_task`] applies.
    pub fn can_extend(&self) -> bool {
        matches!(self.work, FaultWork::Restore(_))
    }

    /// The slot that the fault must read, if its page is spilled.
    pub fn get_spill_slot(&self) -> Option<u32> {
        if let PageState::Spilled(location) = self.claim.state { Some(location.slot) } else { None }
    }

    /// Limit on the pages that it restores.
    pub fn get_max_page_count(&self) -> usize {
        if self.fault.may_block { DISK_RUN_PAGES } else { RUN_PAGES }
    }
}

impl Shard {
    /// Reading a discard event releases its caller, so the caller read `events` under this hold of the lock.
    pub fn record_events(&mut self, events: impl Iterator<Item = Event>, event_time: Instant) {
        for event in events {
            match event {
                Event::Remove(addresses) => {
                    self.discard_range(&addresses);
                    self.faults.record_discard(&addresses, event_time);
                }
                Event::Remap { .. } | Event::Unmap(_) => unreachable!("follow_remaps removes these events"),
                Event::Fault { address, is_write, thread_id } => {
                    let access = match is_write {
                        false => Access::Read,
                        true if self.own_threads.is_own_thread(thread_id) => Access::Write,
                        true => Access::ReadOrWrite,
                    };
                    self.faults.push_fault(Fault::new(address, thread_id, access, event_time));
                }
            }
        }
    }

    /// Returns the state for which to resolve `fault`. Outside the regions, it wakes the thread instead.
    pub fn inspect_fault(&mut self, fault: &Fault) -> Option<PageState> {
        self.discards.confirm_discard_of_page(&mut self.table, fault.address);
        let state = self.table.get_state(fault.address);
        if state.is_none() {
            self.faults.mark_ready(get_page_range(fault.address));
        }
        state
    }

    /// Records the access, and handles `fault` if that needs no memory: it moves a staged page back, poisons a lost one,
    /// or queues the fault for a disk worker. Returns whether it has.
    pub fn handle_fault_without_memory(&mut self, fault: Fault, state: PageState, is_in_pass: bool) -> bool {
        let address = fault.address;
        // A touch proves a page hot, unless a read-only pass reads it a second time, or it was staged before the access
        // that brought it back had completed.
        if matches!(state, PageState::StagedKept(_)) && !is_in_pass && !self.victims.is_protected(address) {
            self.drop_stored_copy(address);
        }
        self.victims.protect_page(address);
        match state.plan_fault() {
            FaultAction::Unstage => match self.return_touched_page(address) {
                Ok(()) => self.stall.record_fault(&fault),
                Err(error) => self.end_failed_fault(fault, &error.into()),
            },
            FaultAction::Poison => {
                let result = self.poison_page(address);
                self.wake_unless_busy(fault, result);
            }
            FaultAction::ReadSpill(_) if !fault.may_block => self.faults.push_disk_fault(fault),
            _ => return false,
        }
        true
    }

    /// Claims the page of `fault`, which has `state`. [`Self::finish_fault`] must follow.
    pub fn begin_page_task(&mut self, fault: Fault, state: PageState, reservation: Reservation) -> FaultTask {
        let work = FaultWork::Restore(self.plan_restore([fault.address], fault.access, reservation));
        self.begin_task(fault, Claim { addresses: get_page_range(fault.address), state }, work)
    }

    /// Like [`Self::begin_page_task`], for the fresh huge chunk in which `fault` lies.
    pub fn begin_chunk_task(&mut self, fault: Fault, reservation: Reservation) -> FaultTask {
        let addresses = self.table.expect_region_mut(fault.address).get_chunk_range(fault.address);
        self.begin_task(
            fault,
            Claim { addresses, state: PageState::Unpopulated },
            FaultWork::AllocateChunk(reservation),
        )
    }

    /// Makes `task` also restore the other `pages` of its chunk, which `reservation` covers.
    pub fn extend_task(
        &self,
        task: &mut FaultTask,
        pages: Vec<usize>,
        reservation: Reservation,
        copy_cache: Option<Arc<CopyCache>>,
    ) {
        if let FaultWork::Restore(plan) = &mut task.work {
            plan.append_speculation(self.plan_speculation(pages, task.fault.access, reservation));
            plan.copy_cache = copy_cache;
        }
    }

    fn begin_task(&mut self, fault: Fault, claim: Claim, work: FaultWork) -> FaultTask {
        self.faults.add_claim(claim.clone());
        FaultTask { fault, claim, work }
    }

    /// Maps what the worker has loaded into `contents` or allocated in `zeros`. Returns a chunk that got base pages,
    /// which the caller should collapse without the lock.
    pub fn finish_fault(
        &mut self,
        task: FaultTask,
        contents: &mut [Page],
        zeros: &mut Option<ZeroedChunk>,
    ) -> Option<Addresses> {
        let FaultTask { fault, claim, work } = task;
        self.faults.remove_claim(&claim);
        let is_unchanged = |shard: &Self| shard.table.get_state(fault.address) == Some(claim.state);
        match work {
            FaultWork::Restore(mut plan) => {
                plan.options.wakes_under_lock = self.faults.get_summary().count_outstanding() == [0, 0];
                let was_unchanged = is_unchanged(self);
                // Any other page that fails is left for its own fault to report.
                let mut failures = self.finish_restore(plan, contents).into_iter();
                if let Some((_, error)) = failures.find(|(address, _)| *address == fault.address) {
                    self.end_failed_fault(fault, &error);
                } else if !was_unchanged || is_unchanged(self) {
                    self.faults.mark_ready(claim.addresses);
                } else if claim.state.is_stored() {
                    self.stall.record_fault(&fault);
                    self.counters.refault_count += 1;
                    self.counters.refault_latency.record(fault.event_time.elapsed());
                }
                None
            }
            FaultWork::AllocateChunk(_reservation) => {
                let needs_collapse = self.install_fresh_chunk(&claim.addresses, fault.address, zeros);
                if is_unchanged(self) {
                    self.faults.push_fault(Fault { may_map_huge_page: false, ..fault });
                }
                self.faults.mark_ready(claim.addresses.clone());
                needs_collapse.then_some(claim.addresses)
            }
        }
    }

    /// Moves back the page at `address`, and the neighbours that the policy gives up with it.
    fn return_touched_page(&mut self, address: usize) -> Result<(), InstallError> {
        self.counters.probe_fault_count += 1;
        let region = self.table.expect_region_mut(address);
        if matches!(region.get_state(address), PageState::Publishing(_)) {
            return Ok(self.unstage_run(&get_page_range(address)).map(drop)?);
        }
        let chunk = region.get_chunk_mut(address);
        chunk.is_hot_huge_page |= chunk.is_staged_huge;
        let page_index = region.policy.get_page_index(address);
        let pages = region.policy.record_touch(page_index, read_policy_clock());
        let addresses = intersect(&region.policy.get_addresses(pages), &region.get_addresses());
        Ok(self.unstage_range(&addresses)?)
    }

    /// Wakes the waiters of a page that was not mapped, now or after a delay.
    fn end_failed_fault(&mut self, fault: Fault, error: &RestoreError) {
        let result = self.handle_restore_error(fault.address, error);
        self.wake_unless_busy(fault, result);
    }

    fn wake_unless_busy(&mut self, fault: Fault, result: Result<(), KernelBusy>) {
        match result {
            Ok(()) => self.faults.mark_ready(get_page_range(fault.address)),
            Err(KernelBusy) => self.faults.defer_fault(fault, Instant::now() + RETRY_INTERVAL),
        }
    }
}
