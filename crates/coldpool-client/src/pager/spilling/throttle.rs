//! Delays a guest that keeps a reclaim from freeing memory.
//!
//! A page that is touched during its write stays in RAM. A guest that saturates the disk and touches all of its pages
//! can so undo every write. Its faults on staged pages are then deferred, for no longer than those writes took.

use std::time::{Duration, Instant};

use crate::allowance::ReclaimKind;
use crate::pager::Pager;

/// The total duration of futile writes that starts a throttle, and the duration of that throttle.
const THROTTLE_DURATION: Duration = Duration::from_millis(500);
/// How soon a deferred fault is repeated, since the reclaim may end earlier.
const RETRY_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct ReclaimThrottle {
    futile_duration: Duration,
    end_time: Option<Instant>,
}

impl Pager {
    /// Records a write from `start_time` to `now`, during which the guest took back most of the pages.
    pub(super) fn record_futile_write(&mut self, start_time: Instant, now: Instant) {
        if self.is_spilling_for_reclaim() {
            let throttle = &mut self.spill.throttle;
            throttle.futile_duration += now - start_time;
            if throttle.futile_duration >= THROTTLE_DURATION {
                *throttle = ReclaimThrottle { end_time: Some(now + THROTTLE_DURATION), ..Default::default() };
            }
        }
    }

    /// Until when a fault on a staged page is deferred. `None` if the guest is not throttled.
    pub fn get_throttle_deadline(&self, now: Instant) -> Option<Instant> {
        let end_time = self.spill.throttle.end_time.filter(|time| now < *time)?;
        self.is_spilling_for_reclaim().then(|| end_time.min(now + RETRY_INTERVAL))
    }

    fn is_spilling_for_reclaim(&self) -> bool {
        self.allowance.get_reclaim_kind() == Some(ReclaimKind::InUse)
            && self.has_reclaim_shortfall()
            && self.can_spill()
    }
}

#[cfg(test)]
mod tests {
    use coldpool_linux::userfaultfd::Event;
    use coldpool_protocol::footprint::SPILL_BATCH_PAGES;
    use coldpool_segment::PAGE_SIZE;

    use super::*;
    use crate::addresses::{Addresses, iterate_pages};
    use crate::allowance::AllowanceController;
    use crate::runtime::shared::Shared;
    use crate::store::spill_file::SpillWriter;
    use crate::test_support::{add_spill_file, create_shared, fill_page};

    /// Returns a client whose resident pages exceed its allowance by `excess_bytes`, and those pages.
    fn create_full_vm(excess_bytes: usize) -> (Shared, Addresses) {
        let (shared, mapping) = create_shared(8);
        drop(add_spill_file(&shared));
        let (mut pager, region) = (shared.pager.lock(), mapping.get_addresses());
        let resident = region.start..region.end - PAGE_SIZE;
        iterate_pages(&resident).for_each(|address| fill_page(&mut pager, address));
        let used_bytes = pager.get_footprint().get_used_bytes();
        pager.allowance = AllowanceController::default();
        pager.allowance.add_grant(used_bytes - excess_bytes);
        pager.allowance.set_reserved_spill_bytes(2 * region.len());
        pager.record_spill_recovery();
        drop(pager);
        (shared, resident)
    }

    /// Returns whether a fault on the page at `address` has mapped it or has a task.
    fn access_page(pager: &mut Pager, address: usize) -> bool {
        pager.record_events(
            [Event::Fault { address, is_write: true, thread_id: 0 }].into_iter(),
            Instant::now(),
        );
        pager.begin_next_fault().is_some() || pager.is_page_mapped(address)
    }

    /// Writes a batch for `duration`, during which the guest takes back all of its pages.
    fn run_futile_write(pager: &mut Pager, duration: Duration) {
        pager.stage_next_chunk(true);
        let (mut batch, mut writer) = (pager.select_spill_batch().unwrap(), SpillWriter::new().unwrap());
        assert_eq!(batch.addresses.len(), SPILL_BATCH_PAGES);
        batch.start_time -= duration;
        writer.begin_batch().unwrap();
        assert!(pager.copy_spill_batch(&batch, &mut writer));
        assert!(batch.addresses.iter().all(|address| access_page(pager, *address)));
        pager.finish_spill_batch(&batch, &mut writer, true);
    }

    #[test]
    fn guest_that_undoes_the_writes_of_a_reclaim_is_throttled_until_its_end() {
        let (shared, resident) = create_full_vm(0);
        let (mut pager, start_time) = (shared.pager.lock(), Instant::now());
        run_futile_write(&mut pager, THROTTLE_DURATION);
        pager.allowance.begin_reclaim(4 << 20, ReclaimKind::InUse);
        assert_eq!(pager.get_throttle_deadline(start_time), None);

        run_futile_write(&mut pager, THROTTLE_DURATION);
        assert!(pager.get_throttle_deadline(start_time).is_some());
        assert_eq!(pager.get_throttle_deadline(Instant::now() + THROTTLE_DURATION), None);
        // The throttle must last however slowly the test runs.
        pager.spill.throttle.end_time = Some(start_time + Duration::from_secs(3600));
        let staged_page = pager.table.find_run(&resident, |state| state.is_staged()).unwrap().start;
        assert!(!access_page(&mut pager, staged_page));
        assert!(pager.faults.get_next_wake_time().is_some());
        pager.finish_reclaim();
        assert!(access_page(&mut pager, staged_page));
    }

    #[test]
    fn futile_write_gives_faults_no_memory_beyond_the_allowance() {
        let (shared, resident) = create_full_vm(2 << 20);
        let mut pager = shared.pager.lock();
        run_futile_write(&mut pager, Duration::ZERO);
        assert!(!access_page(&mut pager, resident.end));
    }
}
