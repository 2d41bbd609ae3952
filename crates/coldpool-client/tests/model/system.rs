//! Combines the guest, the kernel and the client, and states the properties.

use stateright::{Model, Property};

use crate::client::{Client, ClientStep, Executor};
use crate::guest::{Content, Expectation};
use crate::kernel::{Advice, Discard, Entry, Frame, Kernel};
use crate::page_state::PageState;
use crate::seeded_bugs::SeededBug;

pub const ACCESS_IS_CORRECT: &str = "an access sees the last write, and SIGBUS only after corruption";
pub const MEMORY_IS_CHARGED: &str = "a page in RAM is charged";
pub const NO_WAITER_IS_FORGOTTEN: &str = "a waiting thread has a fault that the handler will resolve";
pub const STAGING_AGREES: &str = "the staging area holds the page exactly while its state is staged";

const SEGMENT_CONTENTS: [Content; 2] = [Content::First, Content::Second];

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Read,
    /// A write keeps the rest of the page, so it is checked as a read first.
    Write(Content),
    /// A signal ends a wait. The fault that the handler holds becomes a late duplicate.
    InterruptWaiter,
    BeginDiscard(Advice),
    FinishDiscard,
    Reclaim,
    CorruptSegment {
        slot: u8,
    },
    Client(ClientStep),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct System {
    expectation: Expectation,
    kernel: Kernel,
    client: Client,
    was_corrupted: bool,
    has_wrong_access: bool,
}

impl System {
    fn access_page(&mut self, thread_count: u8, new_content: Option<Content>) -> Option<()> {
        let kernel = &mut self.kernel;
        (kernel.unread_waiter_count + kernel.read_waiter_count < thread_count).then_some(())?;
        match kernel.entry {
            Entry::Missing => kernel.unread_waiter_count += 1,
            Entry::PoisonMarker => self.has_wrong_access |= !self.was_corrupted,
            Entry::Mapped(frame) => {
                self.has_wrong_access |= !self.expectation.record_read(frame.content);
                if let Some(content) = new_content {
                    kernel.entry = Entry::Mapped(Frame::new(content));
                    self.expectation.record_write(content, kernel.discard != Discard::Idle);
                }
            }
        }
        Some(())
    }
}

/// Bounds of one exploration. Within them, the number of steps is unlimited.
#[derive(Clone, Copy, Debug)]
pub struct Scope {
    pub thread_count: u8,
    pub worker_count: usize,
    /// A fault's load takes no time, which keeps the explorations of other features small.
    pub has_atomic_faults: bool,
    pub batch_count: usize,
    pub slot_count: u8,
    pub has_discards: bool,
    pub has_readahead: bool,
    pub has_corruption: bool,
    pub has_zero_pages: bool,
    pub has_spilling: bool,
    pub has_kept_pages: bool,
}

pub struct PageModel {
    pub scope: Scope,
    pub bug: Option<SeededBug>,
}

impl Model for PageModel {
    type State = System;
    type Action = Step;

    fn init_states(&self) -> Vec<System> {
        let (expectation, kernel) = Default::default();
        vec![System {
            expectation,
            kernel,
            client: Client::INITIAL,
            was_corrupted: false,
            has_wrong_access: false,
        }]
    }

    fn actions(&self, _: &System, steps: &mut Vec<Step>) {
        use ClientStep::*;
        steps.extend([Step::Read, Step::InterruptWaiter, Step::FinishDiscard, Step::Reclaim]);
        steps.extend(Content::WRITABLE.map(Step::Write));
        let Scope { batch_count, slot_count, has_discards, has_readahead, has_corruption, .. } = self.scope;
        if has_discards {
            steps.extend([Advice::DontNeed, Advice::Free].map(Step::BeginDiscard));
        }
        let Scope { worker_count, has_spilling, has_kept_pages, .. } = self.scope;
        let mut client_steps =
            vec![ReadFault, FailFault, ReadDiscard, ApplyDiscard, ConfirmAbsence, Relocate];
        client_steps.extend([Stage, Unstage, Fill, Restore, Forget, ReleaseSegments]);
        if self.scope.has_zero_pages {
            client_steps.extend([MapZeros, UnmapZeros]);
        }
        if has_spilling {
            client_steps.extend([
                BeginSpill,
                FinishSpill { is_written: true },
                FinishSpill { is_written: false },
            ]);
        }
        for worker in 0..worker_count {
            client_steps.push(if self.scope.has_atomic_faults {
                ResolveFault
            } else {
                BeginFault { worker }
            });
            client_steps.extend([PlanComparison { worker }, FailStaleLoad { worker }]);
            client_steps.extend([false, has_kept_pages].map(|keeps_copy| FinishTask { worker, keeps_copy }));
            client_steps.extend(has_readahead.then_some(PlanRestore { worker }));
        }
        steps.extend(client_steps.into_iter().map(Step::Client));
        for batch in 0..batch_count {
            steps.extend([Publish { batch }, FinishBatch { batch }].map(Step::Client));
        }
        for slot in 0..slot_count {
            steps.extend(has_corruption.then_some(Step::CorruptSegment { slot }));
            steps.extend((0..slot_count).map(|to| Step::Client(ValidateRelocation { from: slot, to })));
            steps.extend(SEGMENT_CONTENTS.map(|content| Step::Client(ReceiveSegment { slot, content })));
            steps.extend((0..batch_count).map(|batch| Step::Client(ValidateAnswer { batch, slot })));
        }
    }

    fn next_state(&self, previous: &System, step: Step) -> Option<System> {
        let mut system = *previous;
        let System { expectation, kernel, client, was_corrupted, .. } = &mut system;
        match step {
            Step::Read => system.access_page(self.scope.thread_count, None)?,
            Step::Write(content) => system.access_page(self.scope.thread_count, Some(content))?,
            Step::InterruptWaiter => kernel.read_waiter_count = kernel.read_waiter_count.checked_sub(1)?,
            Step::BeginDiscard(advice) => {
                (kernel.discard == Discard::Idle).then_some(())?;
                kernel.discard = Discard::Unread(advice);
                expectation.begin_discard();
            }
            Step::FinishDiscard => {
                let Discard::Released(advice) = std::mem::take(&mut kernel.discard) else { return None };
                kernel.apply_advice(advice);
                expectation.finish_discard(advice == Advice::DontNeed);
            }
            Step::Reclaim => kernel.reclaim_frames(),
            Step::CorruptSegment { slot } => {
                (!std::mem::replace(was_corrupted, true)).then_some(())?;
                let content = client.segments[usize::from(slot)].as_mut()?;
                *content = SEGMENT_CONTENTS.into_iter().find(|other| other != content)?;
            }
            Step::Client(step) => Executor { client, kernel, bug: self.bug }.execute(step)?,
        }
        (system != *previous).then_some(system)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        type Check = Property<PageModel>;
        vec![
            Check::always(ACCESS_IS_CORRECT, |_, system| !system.has_wrong_access),
            Check::always(MEMORY_IS_CHARGED, |_, system| {
                !system.kernel.uses_memory() || system.client.state.is_charged()
            }),
            Check::always(NO_WAITER_IS_FORGOTTEN, |_, system| {
                system.kernel.read_waiter_count == 0
                    || system.client.held_fault_count > 0
                    || system.client.count_fault_tasks() > 0
            }),
            Check::always(STAGING_AGREES, |_, system| {
                system.kernel.staging.is_some() == system.client.state.is_staged()
            }),
            Check::always("the client never aborts", |_, system| !system.client.has_aborted),
            // These guard against a model in which the interesting steps are never enabled.
            Check::sometimes("a page is evicted", |model, system| {
                model.scope.batch_count == 0 || matches!(system.client.state, PageState::Evicted { .. })
            }),
            Check::sometimes("a page is filled", |_, system| {
                matches!(system.client.state, PageState::Filled(_))
            }),
            Check::sometimes("a zero page is restored", |_, system| system.client.state == PageState::Zeroed),
            Check::sometimes("a page is spilled", |model, system| {
                !model.scope.has_spilling || matches!(system.client.state, PageState::Spilled(_))
            }),
            Check::sometimes("a page returns while it is written to the disk", |model, system| {
                !model.scope.has_spilling || system.client.has_stale_spill()
            }),
            Check::sometimes("a kept page is staged", |model, system| {
                !model.scope.has_kept_pages || matches!(system.client.state, PageState::StagedKept(_))
            }),
            Check::sometimes("every worker resolves a fault", |model, system| {
                model.scope.has_atomic_faults || system.client.count_fault_tasks() == model.scope.worker_count
            }),
            Check::sometimes("corruption poisons a page", |model, system| {
                !model.scope.has_corruption || system.kernel.entry == Entry::PoisonMarker
            }),
            Check::sometimes("a stale fault meets an evicted page", |_, system| {
                system.client.held_fault_count > system.kernel.read_waiter_count
                    && system.client.state.is_stored()
            }),
        ]
    }
}
