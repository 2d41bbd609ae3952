//! Decides whether the disk should give memory instead of the resident pages, because evicting those would be undone.
//!
//! There are two signs. If most resident pages have just returned, the guest is waking up, and its records are older than
//! any of them. And each victim that soon returns would have stayed, had as many colder bytes been on the disk. Pages
//! that return from the disk count against that.

use coldpool_policy::ReturnCounts;
use coldpool_protocol::footprint::SPILL_BATCH_PAGES;
use coldpool_segment::PAGE_SIZE;

use super::account::Account;
use super::segment_refaults::RecordDemand;

const BATCH_BYTES: usize = SPILL_BATCH_PAGES * PAGE_SIZE;
/// A page from the disk costs about as much as this many from RAM.
const DISK_READ_COST: usize = 4;

#[derive(Default)]
pub struct RefaultBalance {
    /// During a wake-up, the records that may still go to the disk although they are being read. A guest that thrashes
    /// seems to wake up forever, and so writes no more than the records with which it began.
    wake_up_bytes: Option<usize>,
    /// The victims that have returned, less what has gone to the disk since.
    displaced_bytes: isize,
    /// A scan has read most of the latest victims. It reads each segment in one burst, so all seem cold in between.
    is_scanning: bool,
    /// The pages that had returned from the disk at the last call.
    disk_read_count: usize,
}

impl RefaultBalance {
    pub fn record_returns(&mut self, account: &Account, counts: ReturnCounts) {
        let page_counts = account.get_page_counts();
        let resident_count = page_counts.charged - page_counts.zero_mapped;
        // The lower limit keeps a guest near the upper one from beginning anew.
        if 2 * counts.recent_count > resident_count {
            self.wake_up_bytes.get_or_insert(account.get_footprint().owned_segment_bytes.unwrap_or(0));
        } else if 3 * counts.recent_count <= resident_count {
            self.wake_up_bytes = None;
        }
        if counts.victim_count > 0 {
            self.is_scanning = 2 * counts.scanned_victim_count > counts.victim_count;
        }
        let total_count = account.count_disk_reads();
        let read_count = total_count - std::mem::replace(&mut self.disk_read_count, total_count);
        let page_count = counts.victim_count.cast_signed() - (DISK_READ_COST * read_count).cast_signed();
        let max_bytes = (2 * account.get_low_watermark() + BATCH_BYTES).cast_signed();
        self.displaced_bytes =
            (self.displaced_bytes + page_count * PAGE_SIZE.cast_signed()).clamp(-max_bytes, max_bytes);
    }

    /// The disk has freed `bytes`. A segment leaves whole, so the balance can become negative.
    pub fn record_spilled_records(&mut self, bytes: usize) {
        self.wake_up_bytes = self.wake_up_bytes.map(|remaining_bytes| remaining_bytes.saturating_sub(bytes));
        if self.displaced_bytes > 0 {
            self.displaced_bytes -= bytes.cast_signed();
        }
    }

    pub fn record_spilled_pages(&mut self, page_count: usize) {
        self.displaced_bytes -= (page_count * PAGE_SIZE).cast_signed().min(self.displaced_bytes.max(0));
    }

    pub fn is_waking_up(&self) -> bool {
        self.wake_up_bytes.is_some_and(|bytes| bytes > 0)
    }

    /// The records that may replace resident pages.
    pub fn get_record_demand(&self) -> RecordDemand {
        match self.is_scanning {
            _ if self.is_waking_up() => RecordDemand::Any,
            true => RecordDemand::Idle,
            false => RecordDemand::Cold,
        }
    }

    /// Whether enough victims have returned for a write.
    pub fn has_displaced_pages(&self) -> bool {
        self.displaced_bytes >= BATCH_BYTES.cast_signed()
    }
}
