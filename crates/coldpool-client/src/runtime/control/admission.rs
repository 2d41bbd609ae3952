//! Adds a region once memory and usable spill space together cover all of it.

use std::sync::mpsc::SyncSender;
use std::time::{Duration, Instant};

use coldpool_protocol::Refusal;

use super::connection::Connection;
use crate::allowance::SpillStatus;
use crate::error::Error;
use crate::runtime::shared::Shared;
use crate::runtime::state::ClientState;
use crate::shard::StripedRegion;

/// Longer than a service takes to give its result or to announce it.
const ADMISSION_TIMEOUT: Duration = Duration::from_secs(15);
/// How long a hotplug waits for its result. A prompt grant saves the reservation of spill space.
const HOTPLUG_RESULT_TIMEOUT: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    /// The request waits for a spill file, which lowers the minimum, and for the result on an earlier one.
    Preparing,
    AwaitingResult,
    AwaitingSpillSpace,
    /// The region is added, but was populated beyond the allowance.
    SpillingExcess,
}

pub struct Admission {
    /// `None` once it is added.
    region: Option<StripedRegion>,
    region_bytes: usize,
    reply: SyncSender<Result<(), Error>>,
    phase: Phase,
    deadline: Instant,
    /// Why the first attempt could not be covered. The second one asks for memory instead of spill space.
    cover_error: Option<Error>,
    refusal: Option<Refusal>,
    start_time: Instant,
    /// Spill space alone may cover the region, which the guest will use whatever the result.
    /// See `journal/bugs/plugged-ram-before-its-admission.md`.
    may_skip_result: bool,
    /// When the region is added without a result.
    skip_time: Option<Instant>,
    /// False for a hotplug, since the next backend is unlimited until this registration ends.
    awaits_spilled_excess: bool,
    pub has_skipped_result: bool,
}

impl Admission {
    pub fn begin(
        shared: &Shared,
        region: StripedRegion,
        populated_bytes: usize,
        may_skip_result: bool,
        reply: SyncSender<Result<(), Error>>,
    ) -> Self {
        let region_bytes = region.addresses.len();
        let _ = shared.check_direct_io();
        shared.lock().core.account.allowance.begin_admission(region_bytes, populated_bytes);
        let start_time = Instant::now();
        Self {
            region: Some(region),
            region_bytes,
            reply,
            phase: Phase::Preparing,
            deadline: start_time + ADMISSION_TIMEOUT,
            cover_error: None,
            refusal: None,
            start_time,
            may_skip_result,
            skip_time: None,
            awaits_spilled_excess: !may_skip_result,
            has_skipped_result: false,
        }
    }

    /// The other phases end with an event of the spill thread, or with its timeout.
    pub fn get_deadline(&self) -> Option<Instant> {
        matches!(self.phase, Phase::Preparing | Phase::AwaitingResult)
            .then_some(self.skip_time.map_or(self.deadline, |time| time.min(self.deadline)))
    }

    /// Whether only the service, or [`ADMISSION_TIMEOUT`], can end the present phase.
    pub fn depends_on_service(&self) -> bool {
        self.get_deadline().is_some() && self.skip_time.is_none()
    }

    /// The service has announced a result, possibly on an earlier request.
    pub fn restart_timeout(&mut self) {
        self.deadline = Instant::now() + ADMISSION_TIMEOUT;
    }

    pub fn handle_admission_result(&mut self, shared: &Shared, result: Result<(), Refusal>) {
        match result {
            _ if self.phase != Phase::AwaitingResult => {}
            Ok(()) => {
                shared.lock().core.account.allowance.mark_admitted();
                (self.phase, self.may_skip_result) = (Phase::AwaitingSpillSpace, false);
            }
            Err(refusal) => self.refusal = Some(refusal),
        }
    }

    /// Returns the result once there is one. [`Self::finish`] must follow.
    pub fn advance_phase(
        &mut self,
        shared: &Shared,
        mut connection: Option<&mut Connection>,
    ) -> Option<Result<(), Error>> {
        let mut state = shared.lock();
        self.skip_result_if_due(&mut state, connection.as_deref());
        if let Some(refusal) = self.refusal.take() {
            let cause = self.cover_error.take().or_else(|| {
                let is_caused_by_io =
                    refusal.reason.is_out_of_capacity() && state.core.account.allowance.has_unpinned_io();
                is_caused_by_io.then(|| self.build_cover_error(&state))
            });
            return Some(Err(cause.unwrap_or(refusal.into())));
        }
        if self.phase == Phase::AwaitingSpillSpace
            && let Err(error) = self.add_region_if_covered(&mut state)
        {
            return Some(Err(error));
        }
        match (self.phase, &mut connection) {
            (Phase::AwaitingSpillSpace, _) => None,
            (Phase::SpillingExcess, _) => (!self.awaits_spilled_excess
                || !state.core.account.exceeds_allowance()
                || !state.core.can_spill())
            .then_some(Ok(())),
            (_, None) => Some(Err(self.cover_error.take().unwrap_or(Error::NotConnected))),
            _ if self.deadline <= Instant::now() => Some(Err(Error::NotConnected)),
            (Phase::Preparing, Some(connection))
                if !connection.is_awaiting_spill_file && !connection.is_awaiting_admission_result =>
            {
                self.phase = Phase::AwaitingResult;
                let needs = state.core.get_needs();
                drop(state);
                connection.request_admission(needs);
                None
            }
            _ => None,
        }
    }

    fn skip_result_if_due(&mut self, state: &mut ClientState, connection: Option<&Connection>) {
        let skip_time = match connection.filter(|_| self.refusal.is_none()) {
            None => self.start_time,
            // The request may be that of an earlier region, which has waited already.
            Some(connection) if connection.is_awaiting_admission_result => {
                connection.admit_time.min(self.start_time) + HOTPLUG_RESULT_TIMEOUT
            }
            Some(_) => self.start_time + HOTPLUG_RESULT_TIMEOUT,
        };
        let may_skip = self.may_skip_result
            && matches!(self.phase, Phase::Preparing | Phase::AwaitingResult)
            && matches!(
                state.core.account.allowance.get_spill_status(),
                SpillStatus::Usable | SpillStatus::Full
            )
            && !state.core.account.allowance.has_unpinned_io();
        self.skip_time = may_skip.then_some(skip_time);
        if self.skip_time.take_if(|time| *time <= Instant::now()).is_some() {
            // A disk that was full for an earlier reservation may have room for this one, which is the test.
            if state.core.account.allowance.get_spill_status() == SpillStatus::Full {
                state.core.record_spill_recovery();
            }
            state.core.account.allowance.mark_admitted();
            self.refusal = None;
            (self.phase, self.may_skip_result, self.has_skipped_result) =
                (Phase::AwaitingSpillSpace, false, true);
        }
    }

    fn add_region_if_covered(&mut self, state: &mut ClientState) -> Result<(), Error> {
        let footprint = state.core.account.get_footprint();
        if state.core.account.allowance.is_covered(&footprint) {
            let region = self.region.take().expect("the region is added once");

            if self.has_skipped_result {
                state.core.account.allowance.borrow_floor(&footprint);
            }
            state.core.account.allowance.end_admission();
            state.shards.add_region(region)?;

            self.phase = Phase::SpillingExcess;
        } else if !state.core.account.allowance.is_awaiting_spill_space(&footprint) {
            let error = self.build_cover_error(state);
            if self.cover_error.is_some() {
                return Err(error);
            }
            (self.cover_error, self.phase, self.has_skipped_result) = (Some(error), Phase::Preparing, false);
        }
        Ok(())
    }

    fn build_cover_error(&self, state: &ClientState) -> Error {
        Error::Uncovered {
            bytes: self.region_bytes,
            cause: std::io::Error::other(state.core.describe_missing_spill_space()),
        }
    }

    /// Calls `send_report` before the caller receives the result, so that a status query sees its effect.
    pub fn finish(self, shared: &Shared, result: Result<(), Error>, send_report: impl FnOnce()) {
        shared.lock().core.account.allowance.end_admission();
        drop(self.region);
        send_report();
        let _ = self.reply.send(result);
    }
}
