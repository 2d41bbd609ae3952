//! Deliberate errors. The checker must find each, which shows that the model can fail.

use crate::page_state::{PageState, Transition};
use crate::system::{ACCESS_IS_CORRECT, MEMORY_IS_CHARGED, NO_WAITER_IS_FORGOTTEN, STAGING_AGREES};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SeededBug {
    // In the transitions.
    IgnoreTicket,
    CommitStagedPage,
    StageDiscardingPage,
    UnchargeBeforeZap,
    KeepStoredPageOnDiscard,
    RelocateAnyLocation,
    // In the code around them.
    SkipValidation,
    SkipChecksum,
    InstallWithoutRecheck,
    ReadDiscardWithoutLock,
    DropFaultOnRetry,
    StageReclaimableFrame,
    UnmapCopiedZeroPage,
    ForgetWaiterOfStalePlan,
    PoisonStaleLoad,
    ReuseSpillLocation,
    SpillWithoutTicket,
    RevertWithoutComparing,
    ReleaseKeptSegment,
}

impl SeededBug {
    /// Each bug with the property that it violates first.
    pub const ALL: [(Self, &str); 19] = [
        (Self::IgnoreTicket, ACCESS_IS_CORRECT),
        (Self::CommitStagedPage, ACCESS_IS_CORRECT),
        (Self::StageDiscardingPage, ACCESS_IS_CORRECT),
        (Self::UnchargeBeforeZap, MEMORY_IS_CHARGED),
        (Self::KeepStoredPageOnDiscard, ACCESS_IS_CORRECT),
        (Self::RelocateAnyLocation, ACCESS_IS_CORRECT),
        (Self::SkipValidation, ACCESS_IS_CORRECT),
        (Self::SkipChecksum, ACCESS_IS_CORRECT),
        (Self::InstallWithoutRecheck, ACCESS_IS_CORRECT),
        (Self::ReadDiscardWithoutLock, ACCESS_IS_CORRECT),
        (Self::DropFaultOnRetry, NO_WAITER_IS_FORGOTTEN),
        (Self::StageReclaimableFrame, STAGING_AGREES),
        (Self::UnmapCopiedZeroPage, ACCESS_IS_CORRECT),
        (Self::ForgetWaiterOfStalePlan, NO_WAITER_IS_FORGOTTEN),
        (Self::PoisonStaleLoad, ACCESS_IS_CORRECT),
        (Self::ReuseSpillLocation, ACCESS_IS_CORRECT),
        (Self::SpillWithoutTicket, ACCESS_IS_CORRECT),
        (Self::RevertWithoutComparing, ACCESS_IS_CORRECT),
        (Self::ReleaseKeptSegment, ACCESS_IS_CORRECT),
    ];

    /// Returns the wrong successor of `state`, if this bug changes that transition.
    pub fn override_transition(self, state: PageState, transition: Transition) -> Option<PageState> {
        use PageState::*;
        match (self, state, transition) {
            (Self::IgnoreTicket, Publishing(_), Transition::Commit { location, checksum, .. })
            | (Self::CommitStagedPage, Staged, Transition::Commit { location, checksum, .. }) => {
                Some(Evicted { location, checksum })
            }
            (Self::StageDiscardingPage, Discarding { .. }, Transition::Stage) => Some(Staged),
            (Self::UnchargeBeforeZap, Resident, Transition::Discard) => Some(Unpopulated),
            (Self::KeepStoredPageOnDiscard, _, Transition::Discard) if state.is_stored() => Some(state),
            (Self::RelocateAnyLocation, Evicted { checksum, .. }, Transition::Relocate { to, .. }) => {
                Some(Evicted { location: to, checksum })
            }
            _ => None,
        }
    }
}
