//! The client's steps. Each is one hold of the client's lock, or work that is done without the lock.
//!
//! A step under the lock is atomic here, because it makes at most one system call that races the guest.
//! The model allows more than the client does: two batches at once, and every step at any time.

use coldpool_segment::PageIndex;

use crate::guest::Content;
use crate::kernel::{Discard, Entry, Frame, Kernel};
use crate::page_state::{
    FaultAction, PageState, SegmentLocation, SegmentSlot, SpillLocation, Ticket, Transition,
};
use crate::seeded_bugs::SeededBug;

const MAX_BATCH_COUNT: usize = 2;
const MAX_SLOT_COUNT: usize = 3;
const MAX_HELD_FAULTS: u8 = 2;
const MAX_WORKER_COUNT: usize = 2;
/// No state names it once its write is finished, so one ticket serves every write.
const SPILL_TICKET: Ticket = Ticket(MAX_BATCH_COUNT as u64);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ClientStep {
    ReadFault,
    /// Resolves a fault at once, drops it as a duplicate, or plans its restore.
    BeginFault {
        worker: usize,
    },
    /// `BeginFault` and `FinishTask` in one step.
    ResolveFault,
    /// The kernel answers `EAGAIN`.
    FailFault,
    ReadDiscard,
    /// The state change of `ReadDiscard`, if a bug separates the two.
    ApplyDiscard,
    ConfirmAbsence,
    Stage,
    /// Stages the shared zero page, and drops it.
    UnmapZeros,
    /// A read fault or readahead maps the shared zero page.
    MapZeros,
    Unstage,
    Fill,
    Restore,
    /// Copies the staged page for the spill thread, which writes it without the lock.
    BeginSpill,
    FinishSpill {
        is_written: bool,
    },
    /// Drops the stored copy of a kept page.
    Forget,
    Publish {
        batch: usize,
    },
    /// The service delivers a segment with any content.
    ReceiveSegment {
        slot: u8,
        content: Content,
    },
    ValidateAnswer {
        batch: usize,
        slot: u8,
    },
    /// Commits a validated batch, and aborts any other.
    FinishBatch {
        batch: usize,
    },
    ValidateRelocation {
        from: u8,
        to: u8,
    },
    Relocate,
    ReleaseSegments,
    /// Readahead or an explicit restore loads the page without the lock.
    PlanRestore {
        worker: usize,
    },
    /// A worker loads the stored copy of a staged page without the lock.
    PlanComparison {
        worker: usize,
    },
    /// The spill slot was reused before the worker read it.
    FailStaleLoad {
        worker: usize,
    },
    /// With `keeps_copy`, the access may be a read.
    FinishTask {
        worker: usize,
        keeps_copy: bool,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Batch {
    ticket: Ticket,
    request: Content,
    validated_slot: Option<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum TaskKind {
    Fault,
    Readahead,
    Comparison,
}

/// The work of one worker outside the lock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Task {
    kind: TaskKind,
    state: PageState,
    /// `None` if the load failed.
    content: Option<Content>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Client {
    pub state: PageState,
    /// Faults that were read and not yet resolved. Their threads may have been woken since.
    pub held_fault_count: u8,
    pub segments: [Option<Content>; MAX_SLOT_COUNT],
    pub has_aborted: bool,
    spilled_content: Option<Content>,
    batches: [Option<Batch>; MAX_BATCH_COUNT],
    relocation: Option<(u8, u8)>,
    tasks: [Option<Task>; MAX_WORKER_COUNT],
    spill_in_flight: Option<Content>,
    has_unapplied_discard: bool,
}

fn get_location(slot: u8) -> SegmentLocation {
    SegmentLocation { slot: SegmentSlot(slot.into()), page: PageIndex(0) }
}

impl Client {
    pub const INITIAL: Self = Self {
        state: PageState::Unpopulated,
        held_fault_count: 0,
        segments: [None; MAX_SLOT_COUNT],
        has_aborted: false,
        spilled_content: None,
        batches: [None; MAX_BATCH_COUNT],
        relocation: None,
        tasks: [None; MAX_WORKER_COUNT],
        spill_in_flight: None,
        has_unapplied_discard: false,
    };

    pub fn count_fault_tasks(&self) -> usize {
        self.tasks.iter().flatten().filter(|task| task.kind == TaskKind::Fault).count()
    }

    pub fn has_stale_spill(&self) -> bool {
        self.spill_in_flight.is_some() && self.state != PageState::Publishing(SPILL_TICKET)
    }
}

pub struct Executor<'a> {
    pub client: &'a mut Client,
    pub kernel: &'a mut Kernel,
    pub bug: Option<SeededBug>,
}

impl Executor<'_> {
    /// Returns `None` if `step` is not enabled.
    pub fn execute(&mut self, step: ClientStep) -> Option<()> {
        match step {
            ClientStep::ReadFault => {
                (self.client.held_fault_count < MAX_HELD_FAULTS).then_some(())?;
                self.kernel.unread_waiter_count = self.kernel.unread_waiter_count.checked_sub(1)?;
                self.kernel.read_waiter_count += 1;
                self.client.held_fault_count += 1;
            }
            ClientStep::BeginFault { worker } => {
                self.client.held_fault_count = self.client.held_fault_count.checked_sub(1)?;
                self.begin_fault(worker)?;
            }
            ClientStep::ResolveFault => {
                let worker = MAX_WORKER_COUNT - 1;
                self.execute(ClientStep::BeginFault { worker })?;
                self.execute(ClientStep::FinishTask { worker, keeps_copy: false });
            }
            ClientStep::FailFault if self.has_bug(SeededBug::DropFaultOnRetry) => {
                self.client.held_fault_count = self.client.held_fault_count.checked_sub(1)?;
            }
            ClientStep::FailFault => {}
            ClientStep::ReadDiscard => {
                let Discard::Unread(advice) = self.kernel.discard else { return None };
                self.kernel.discard = Discard::Released(advice);
                self.client.has_unapplied_discard = true;
                if !self.has_bug(SeededBug::ReadDiscardWithoutLock) {
                    self.execute(ClientStep::ApplyDiscard)?;
                }
            }
            ClientStep::ApplyDiscard => {
                std::mem::take(&mut self.client.has_unapplied_discard).then_some(())?;
                self.apply_transition(Transition::Discard)?;
            }
            ClientStep::ConfirmAbsence => {
                (self.kernel.entry == Entry::Missing).then_some(())?;
                self.apply_transition(Transition::FindAbsent)?;
            }
            ClientStep::Stage => {
                let Entry::Mapped(frame) = std::mem::take(&mut self.kernel.entry) else { return None };
                self.apply_transition(Transition::Stage)?;
                // The client dirties the page after the move.
                let is_reclaimable = frame.is_reclaimable && self.has_bug(SeededBug::StageReclaimableFrame);
                self.kernel.staging = Some(Frame { is_reclaimable, ..frame });
            }
            ClientStep::MapZeros => {
                (self.load_frame(self.client.state)?.content == Content::Zeros).then_some(())?;
                self.kernel.fill_entry(Entry::Mapped(Frame::new(Content::Zeros))).then_some(())?;
                self.apply_transition(Transition::MapZeros)?;
            }
            ClientStep::UnmapZeros => {
                let Entry::Mapped(frame) = std::mem::take(&mut self.kernel.entry) else { return None };
                (frame.content == Content::Zeros || self.has_bug(SeededBug::UnmapCopiedZeroPage))
                    .then_some(())?;
                self.apply_transition(Transition::UnmapZeros)?;
            }
            ClientStep::Unstage => {
                self.client.state.is_probed().then_some(())?;
                self.install_frame(self.kernel.staging?, Transition::Install);
            }
            ClientStep::Fill => {
                self.apply_transition(Transition::Fill(self.kernel.staging?.content.find_fill_pattern()?))?
            }
            ClientStep::Restore => self.apply_transition(Transition::Restore)?,
            ClientStep::Forget => self.apply_transition(Transition::Forget)?,
            ClientStep::BeginSpill => {
                self.client.spill_in_flight.replace(self.kernel.staging?.content).is_none().then_some(())?;
                if let PageState::Publishing(ticket) = self.client.state {
                    self.apply_transition(Transition::Abort(ticket))?;
                }
                self.apply_transition(Transition::Publish(SPILL_TICKET))?;
            }
            ClientStep::FinishSpill { is_written } => self.finish_spill(is_written)?,
            ClientStep::Publish { batch } => {
                // A batch index stands for its ticket: no state names it once the batch is finished.
                let ticket = Ticket(batch as u64);
                let request = Some(self.kernel.staging?.content)
                    .filter(|content| content.find_fill_pattern().is_none())?;
                self.client.batches[batch]
                    .replace(Batch { ticket, request, validated_slot: None })
                    .is_none()
                    .then_some(())?;
                self.apply_transition(Transition::Publish(ticket))?;
            }
            ClientStep::ReceiveSegment { slot, content } => {
                self.client.segments[usize::from(slot)].replace(content).is_none().then_some(())?;
            }
            ClientStep::ValidateAnswer { batch, slot } => {
                let is_valid = self.is_equal(slot, self.client.batches[batch]?.request)?;
                self.client.batches[batch].as_mut()?.validated_slot = is_valid.then_some(slot);
            }
            ClientStep::FinishBatch { batch } => {
                let Batch { ticket, request, validated_slot } = self.client.batches[batch].take()?;
                let _ = self.apply_transition(validated_slot.map_or(Transition::Abort(ticket), |slot| {
                    Transition::Commit { ticket, location: get_location(slot), checksum: request as u32 }
                }));
            }
            ClientStep::ValidateRelocation { from, to } => {
                (from != to).then_some(())?;
                let is_valid = self.is_equal(to, self.client.segments[usize::from(from)]?)?;
                self.client.relocation = is_valid.then_some((from, to));
            }
            ClientStep::Relocate => {
                let (from, to) = self.client.relocation.take()?;
                let _ = self.apply_transition(Transition::Relocate {
                    from: get_location(from),
                    to: get_location(to),
                });
            }
            ClientStep::ReleaseSegments => self.release_segments()?,
            ClientStep::PlanRestore { worker } => {
                (!self.client.state.is_charged() && self.client.state != PageState::Poisoned).then_some(())?;
                self.plan_task(worker, TaskKind::Readahead, self.client.state)?;
            }
            ClientStep::PlanComparison { worker } => {
                self.plan_task(
                    worker,
                    TaskKind::Comparison,
                    self.client.state.apply_transition(Transition::Revert)?,
                )?;
            }
            ClientStep::FailStaleLoad { worker } => {
                let task = self.client.tasks[worker].as_mut()?;
                (matches!(task.state, PageState::Spilled(_)) && task.state != self.client.state)
                    .then_some(())?;
                task.content = None;
            }
            ClientStep::FinishTask { worker, keeps_copy } => {
                let task = self.client.tasks[worker].take()?;
                self.finish_task(task, if keeps_copy { Transition::Keep } else { Transition::Install });
            }
        }
        Some(())
    }

    fn has_bug(&self, bug: SeededBug) -> bool {
        self.bug == Some(bug)
    }

    /// Runs the real transition, and frees what the old state occupied.
    fn apply_transition(&mut self, transition: Transition) -> Option<()> {
        let old_state = self.client.state;
        let wrong_state = self.bug.and_then(|bug| bug.override_transition(old_state, transition));
        let new_state = wrong_state.or(old_state.apply_transition(transition))?;
        self.client.state = PageState::unpack(new_state.pack());
        self.kernel.staging.take_if(|_| old_state.is_staged() && !new_state.is_staged());
        self.client.spilled_content.take_if(|_| !matches!(new_state, PageState::Spilled(_)));
        Some(())
    }

    fn is_equal(&self, slot: u8, expected: Content) -> Option<bool> {
        Some(self.client.segments[usize::from(slot)]? == expected || self.has_bug(SeededBug::SkipValidation))
    }

    /// The frame that the real `plan_fault` prescribes, unless it cannot be restored.
    fn load_frame(&self, state: PageState) -> Option<Frame> {
        let content = match state.plan_fault() {
            FaultAction::InstallZeros => Content::Zeros,
            FaultAction::InstallPattern(pattern) => Content::from_fill_pattern(pattern),
            FaultAction::Unstage => return self.kernel.staging,
            FaultAction::Decode { location, checksum } => self.client.segments[usize::from(location.slot.0)]
                .filter(|content| *content as u32 == checksum || self.has_bug(SeededBug::SkipChecksum))?,
            FaultAction::ReadSpill(_) => self.client.spilled_content?,
            FaultAction::Poison => return None,
        };
        Some(Frame::new(content))
    }

    fn begin_fault(&mut self, worker: usize) -> Option<()> {
        let state = self.client.state;
        let is_duplicate = |task: &Task| task.kind == TaskKind::Fault && task.state == state;
        match state.plan_fault() {
            _ if self.client.tasks.iter().flatten().any(is_duplicate) => {}
            FaultAction::Unstage | FaultAction::Poison => {
                match self.load_frame(state) {
                    Some(frame) => self.install_frame(frame, Transition::Install),
                    None => self.poison_page(),
                }
                self.kernel.wake_waiters();
            }
            _ => self.plan_task(worker, TaskKind::Fault, state)?,
        }
        Some(())
    }

    /// The task loads the content of `source`.
    fn plan_task(&mut self, worker: usize, kind: TaskKind, source: PageState) -> Option<()> {
        let task = Task {
            kind,
            state: self.client.state,
            content: self.load_frame(source).map(|frame| frame.content),
        };
        self.client.tasks[worker].replace(task).is_none().then_some(())
    }

    fn finish_task(&mut self, task: Task, transition: Transition) {
        let is_current = task.state == self.client.state;
        match (task.kind, task.content) {
            (TaskKind::Comparison, _) if is_current => {
                let is_clean = task.content == self.kernel.staging.map(|frame| frame.content)
                    || self.has_bug(SeededBug::RevertWithoutComparing);
                self.apply_transition(if is_clean { Transition::Revert } else { Transition::Forget });
            }
            (TaskKind::Comparison, _) => {}
            (_, Some(content)) if is_current || self.has_bug(SeededBug::InstallWithoutRecheck) => {
                self.install_frame(Frame::new(content), transition);
            }
            (TaskKind::Fault, None) if is_current || self.has_bug(SeededBug::PoisonStaleLoad) => {
                self.poison_page()
            }
            _ => {}
        }
        if task.kind == TaskKind::Fault && (is_current || !self.has_bug(SeededBug::ForgetWaiterOfStalePlan)) {
            self.kernel.wake_waiters();
        }
    }

    fn poison_page(&mut self) {
        self.apply_transition(Transition::Poison);
        self.kernel.fill_entry(Entry::PoisonMarker);
    }

    fn install_frame(&mut self, frame: Frame, transition: Transition) {
        if self.kernel.fill_entry(Entry::Mapped(frame)) {
            self.apply_transition(transition);
        } else {
            self.client.has_aborted |= self.client.state.is_stored() || self.client.state.is_staged();
        }
    }

    fn finish_spill(&mut self, is_written: bool) -> Option<()> {
        let has_ticket = !self.client.has_stale_spill() || self.has_bug(SeededBug::SpillWithoutTicket);
        let content = self.client.spill_in_flight.take()?;
        // A real generation never repeats. Here it only differs from those that a task still names.
        let is_unused = |location: &SpillLocation| {
            self.has_bug(SeededBug::ReuseSpillLocation)
                || self.client.tasks.iter().flatten().all(|task| task.state != PageState::Spilled(*location))
        };
        let location = (0..).map(|generation| SpillLocation { slot: 0, generation }).find(is_unused)?;
        if is_written && has_ticket && self.apply_transition(Transition::Spill(location)).is_some() {
            self.client.spilled_content = Some(content);
        } else {
            self.apply_transition(Transition::Abort(SPILL_TICKET));
        }
        Some(())
    }

    /// The control thread closes unreferenced segments, but never between a validation and its commit.
    fn release_segments(&mut self) -> Option<()> {
        let is_validating = self.client.batches.iter().flatten().any(|batch| batch.validated_slot.is_some());
        (!is_validating && self.client.relocation.is_none()).then_some(())?;
        for (slot, segment) in (0..).zip(&mut self.client.segments) {
            let is_referenced = self.client.state.get_segment_location() == Some(get_location(slot))
                && (self.client.state.is_stored() || self.bug != Some(SeededBug::ReleaseKeptSegment));
            segment.take_if(|_| !is_referenced);
        }
        Some(())
    }
}
