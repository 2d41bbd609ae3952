//! Adds a region once memory and spill space together cover all of it.

use std::sync::mpsc::SyncSender;
use std::time::{Duration, Instant};

use coldpool_linux::thread::Yielder;
use coldpool_protocol::{ClientMessage, Refusal};
use coldpool_segment::PAGE_SIZE;

use super::ControlThread;
use crate::allowance::Footprint;
use crate::error::Error;
use crate::page_table::Region;
use crate::pager::Pager;
use crate::shared::Shared;

/// Longer than the service takes to reclaim memory from other clients or to give up.
const ADMISSION_TIMEOUT: Duration = Duration::from_secs(15);

pub struct Admission {
    region: Region,
    reply: SyncSender<Result<(), Error>>,
    deadline: Instant,
    /// Why the first attempt could not be covered. The second one asks for memory instead of spill space.
    cover_error: Option<Error>,
}

impl Admission {
    pub fn get_deadline(&self) -> Instant {
        self.deadline
    }
}

impl ControlThread {
    /// The API serializes registrations, so at most one is pending.
    pub(super) fn begin_admission(
        &mut self,
        region: Region,
        populated_bytes: usize,
        reply: SyncSender<Result<(), Error>>,
    ) {
        let region_bytes = region.get_addresses().len();
        self.escrow.pending_region =
            Footprint { region_bytes, charged_bytes: populated_bytes, ..Footprint::default() };
        self.admission = Some(Admission {
            region,
            reply,
            deadline: Instant::now() + ADMISSION_TIMEOUT,
            cover_error: None,
        });
        self.request_admission();
    }

    fn request_admission(&mut self) {
        // The service judges the request by the allowance, so it must know what a reclaim has given up so far.
        if self.escrow.reclaim.take().is_some() {
            self.answer_reclaim();
        }
        let needs = self.escrow.get_needs(&self.shared.pager.lock());
        match self.get_established_connection() {
            Some(connection) => connection.send(&ClientMessage::Admit { needs }),
            None => self.finish_admission(Err(Error::NotConnected)),
        }
    }

    pub(super) fn advance_admission(&mut self) {
        if self.admission.as_ref().is_some_and(|admission| admission.deadline <= Instant::now()) {
            self.finish_admission(Err(Error::NotConnected));
        }
    }

    pub(super) fn handle_admitted(&mut self) {
        let Some(admission) = &mut self.admission else { return };
        let allowance_bytes = self.shared.pager.lock().allowance_bytes;
        let Err(cause) = self.escrow.cover(&self.shared, allowance_bytes) else {
            return self.finish_admission(Ok(()));
        };
        let error = Error::Uncovered { bytes: self.escrow.pending_region.region_bytes, cause };
        match admission.cover_error.replace(error) {
            None => self.request_admission(),
            Some(error) => self.finish_admission(Err(error)),
        }
    }

    pub(super) fn handle_admission_refusal(&mut self, refusal: Refusal) {
        let cover_error = self.admission.as_mut().and_then(|admission| admission.cover_error.take());
        self.finish_admission(Err(cover_error.unwrap_or(refusal.into())));
    }

    pub(super) fn finish_admission(&mut self, verdict: Result<(), Error>) {
        let Some(Admission { region, reply, .. }) = self.admission.take() else { return };
        let result = verdict.and_then(|()| add_region(&self.shared, region));
        self.escrow.pending_region = Footprint::default();
        self.escrow.release_spill_space(&self.shared);
        self.send_report();
        let _ = reply.send(result);
    }
}

/// A region that is already populated beyond the allowance is spilled before the call returns.
fn add_region(shared: &Shared, region: Region) -> Result<(), Error> {
    let mut pager = shared.pager.lock();
    let addresses = region.get_addresses();
    pager.add_region(region)?;
    pager.find_zero_pages(&addresses);
    let get_excess_bytes =
        |pager: &Pager| pager.get_footprint().get_used_bytes().saturating_sub(pager.allowance_bytes);
    let max_step_count = get_excess_bytes(&pager).div_ceil(PAGE_SIZE);
    drop(pager);
    let mut yielder = Yielder::default();
    for _ in 0..max_step_count {
        if !shared.run_step(&mut yielder, |pager| {
            get_excess_bytes(pager) > 0 && (pager.free_pages_without_storage() || pager.free_coldest_pages())
        }) {
            break;
        }
    }
    Ok(())
}
