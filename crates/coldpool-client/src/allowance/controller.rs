//! The client's half of the budget, as a state machine without I/O or a clock.
//!
//! The allowance rises by grants, and falls by reclaims and segment reservations, but only as far as the spill
//! space that is reserved and usable at that moment covers the VM's demand. The caller brings the spill file to
//! [`AllowanceController::get_spill_target`] and reports the result, so no step waits for the disk.

use coldpool_protocol::MemoryNeeds;
use coldpool_protocol::footprint::{Footprint, PUBLICATION_MARGIN, RESIDENT_FLOOR, get_segment_limit};
use coldpool_segment::PAGE_SIZE;

use crate::page_state::MAX_SPILL_SLOTS;

const MAX_SPILL_BYTES: usize = MAX_SPILL_SLOTS * PAGE_SIZE;
/// Guest memory that buffers leave. A request stays charged until its answer, which no fault may wait for.
const MIN_GUEST_BYTES: usize = RESIDENT_FLOOR / 4;

/// The lowest allowance with which faults proceed beside the present buffers and segments.
/// It includes the metadata of the pages that have yet to be spilled.
fn get_fault_floor(footprint: &Footprint) -> usize {
    let charged_bytes = MIN_GUEST_BYTES.min(footprint.region_bytes);
    let floor =
        Footprint { charged_bytes, spill_slot_count: footprint.get_max_spill_slot_count(), ..*footprint };
    floor.get_used_bytes().min(footprint.get_demand_bytes())
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum SpillStatus {
    /// The client has no spill file.
    #[default]
    Absent,
    Usable,
    /// The reservation is usable, but cannot grow.
    Full,
    /// The disk returned an error or does not answer, so the reservation covers nothing.
    Failed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum ReclaimKind {
    /// Takes only allowance that is not in use.
    Unused,
    /// Also takes what compressing pages frees.
    ByCompression,
    /// Also takes what writing idle records to the disk frees.
    IdleRecords,
    /// Also takes what compressing or spilling pages frees.
    InUse,
    /// Takes unused allowance that a failed spill file cannot cover, for another VM that is blocked without it.
    Uncovered,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Reclaim {
    /// What the client has yet to give up.
    bytes: usize,
    kind: ReclaimKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct PendingRegion {
    bytes: usize,
    populated_bytes: usize,
    is_admitted: bool,
}

/// Each method that takes a `footprint` expects that of the registered regions.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct AllowanceController {
    bytes: usize,
    /// The part of `bytes` that no service has granted. The next grants repay it.
    borrowed_bytes: usize,
    /// Given up since the last report.
    returned_bytes: usize,
    reclaim: Option<Reclaim>,
    is_reclaim_answer_due: bool,
    pending_region: Option<PendingRegion>,
    /// The next segment reservation, which the spill file covers in advance.
    expected_segment_bytes: usize,
    spill_status: SpillStatus,
    reserved_spill_bytes: usize,
    /// A transfer could write to a page that has left the region, so no page may be spilled.
    has_unpinned_io: bool,
    /// The service would take the room of the segments for unused, so the minimum includes them.
    has_segments_in_minimum: bool,
    min_resident_bytes: usize,
    /// Guest memory that is registered with io_uring or RDMA.
    long_term_pinned_bytes: usize,
    /// The allowance that no reclaim takes, because guest memory is about to leave the pool.
    release_minimum_bytes: usize,
}

impl AllowanceController {
    pub fn get_bytes(&self) -> usize {
        self.bytes
    }

    pub fn add_grant(&mut self, bytes: usize) {
        let repaid_bytes = bytes.min(self.borrowed_bytes);
        self.borrowed_bytes -= repaid_bytes;
        self.bytes = self.bytes.saturating_add(bytes - repaid_bytes).min(usize::MAX / 2);
    }

    /// The allowance as the service knows it.
    pub fn get_granted_bytes(&self) -> usize {
        self.bytes - self.borrowed_bytes
    }

    /// Raises the allowance to the lowest one with which the VM can run beside its pending region.
    pub fn borrow_floor(&mut self, footprint: &Footprint) {
        let footprint = self.add_pending_region(footprint);
        let floor_bytes = footprint.get_floor_bytes(MAX_SPILL_BYTES).max(get_fault_floor(&footprint));
        let missing_bytes = floor_bytes.saturating_sub(self.bytes);
        self.borrowed_bytes += missing_bytes;
        self.bytes += missing_bytes;
    }

    pub fn get_borrowed_bytes(&self) -> usize {
        self.borrowed_bytes
    }

    /// Gives up the borrowed allowance that the floor no longer needs, as after the removal of a region.
    /// The VM then spills what it uses beyond the rest. Returns whether the allowance fell.
    pub fn return_excess_borrowed_bytes(&mut self, footprint: &Footprint) -> bool {
        let excess_bytes = self.bytes.saturating_sub(self.get_spillable_floor(footprint));
        let repaid_bytes = excess_bytes.min(self.borrowed_bytes);
        self.borrowed_bytes -= repaid_bytes;
        self.bytes -= repaid_bytes;
        repaid_bytes > 0
    }

    /// The next `Hello` states the allowance in full, and its service knows of no reclaim.
    pub fn reset_connection(&mut self) {
        (self.returned_bytes, self.reclaim, self.is_reclaim_answer_due) = (0, None, false);
    }

    pub fn get_needs(&self, footprint: &Footprint) -> MemoryNeeds {
        self.get_needs_with(footprint, self.get_spill_limit())
    }

    fn get_needs_with(&self, footprint: &Footprint, spill_limit_bytes: usize) -> MemoryNeeds {
        let footprint = self.add_pending_region(footprint);
        let (needs, kept) = match self.has_segments_in_minimum {
            true => (footprint.get_needs(spill_limit_bytes), footprint),
            false => {
                (footprint.get_needs_with_record_spilling(spill_limit_bytes), footprint.without_segments())
            }
        };
        let charged_bytes = self.min_resident_bytes.min(footprint.region_bytes);
        let protected_bytes = Footprint { charged_bytes, buffer_bytes: 0, ..kept }.get_used_bytes();
        // The service may admit the region and then never answer a request that it holds.
        let admission_bytes = self.pending_region.map_or(0, |_| get_fault_floor(&footprint));
        let pinned_floor_bytes = self.get_pinned_floor(&footprint);
        let minimum_bytes = protected_bytes
            .max(admission_bytes)
            .max(pinned_floor_bytes)
            .max(self.release_minimum_bytes)
            .clamp(needs.minimum_bytes, needs.demand_bytes);
        MemoryNeeds { minimum_bytes, ..needs }
    }

    /// Set it for a service without `Capabilities::RECORD_SPILLING`.
    pub fn set_segments_in_minimum(&mut self, has_segments_in_minimum: bool) {
        self.has_segments_in_minimum = has_segments_in_minimum;
    }

    pub fn get_min_resident_bytes(&self) -> usize {
        self.min_resident_bytes
    }

    /// No reclaim takes the allowance that `bytes` of resident guest memory need.
    pub fn set_min_resident_bytes(&mut self, bytes: usize) {
        self.min_resident_bytes = bytes;
    }

    /// Raises the minimum so that `bytes` more of guest memory fit in RAM, or with 0 ends that. Eviction continues.
    pub fn expect_release(&mut self, footprint: &Footprint, bytes: usize) {
        // The restore frees the owned segments, but each only after its last page.
        let guest_bytes = footprint.charged_bytes + footprint.owned_segment_bytes.unwrap_or(0) + bytes;
        let charged_bytes = guest_bytes.min(footprint.region_bytes);
        let owned_segment_bytes = footprint.owned_segment_bytes.map(|_| footprint.largest_segment_bytes);
        let restored = Footprint { charged_bytes, owned_segment_bytes, buffer_bytes: 0, ..*footprint };
        self.release_minimum_bytes = if bytes == 0 { 0 } else { restored.get_used_bytes() };
    }

    pub fn get_long_term_pinned_bytes(&self) -> usize {
        self.long_term_pinned_bytes
    }

    pub fn set_long_term_pinned_bytes(&mut self, bytes: usize) {
        self.long_term_pinned_bytes = bytes;
    }

    /// The allowance that keeps a resident floor beside the long-term pins. That floor grows with them, since the search
    /// for victims visits all pinned pages once per turnover of the others.
    fn get_pinned_floor(&self, footprint: &Footprint) -> usize {
        match self.long_term_pinned_bytes {
            0 => 0,
            bytes => footprint.get_needs(MAX_SPILL_BYTES).minimum_bytes + bytes + bytes / 32,
        }
    }

    /// Whether the allowance and usable spill space cover all that the VM can touch, with its pending region.
    pub fn is_covered(&self, footprint: &Footprint) -> bool {
        self.add_pending_region(footprint).get_required_spill_bytes(self.bytes)
            <= self.get_usable_spill_bytes()
    }

    /// The allowance below which [`Self::is_covered`] would not hold, or spilling could not serve a fault.
    fn get_spillable_floor(&self, footprint: &Footprint) -> usize {
        let footprint = self.add_pending_region(footprint);
        footprint.get_floor_bytes(self.get_usable_spill_bytes()).max(get_fault_floor(&footprint))
    }

    /// The same, but borrowed bytes cannot be returned to the service.
    fn get_covered_floor(&self, footprint: &Footprint) -> usize {
        self.get_spillable_floor(footprint).max(self.borrowed_bytes)
    }

    /// What buffers may add, even if all other memory is free.
    pub fn get_buffer_capacity(&self, footprint: &Footprint) -> usize {
        if self.bytes >= footprint.get_demand_bytes() {
            return usize::MAX;
        }
        self.bytes.saturating_sub(get_fault_floor(&self.add_pending_region(footprint)))
    }

    /// Counts a region of `bytes` in the needs until [`Self::end_admission`].
    pub fn begin_admission(&mut self, bytes: usize, populated_bytes: usize) {
        self.pending_region = Some(PendingRegion { bytes, populated_bytes, is_admitted: false });
        // The service judges the request by the allowance, so it must know what a reclaim has given up so far.
        self.finish_reclaim();
    }

    /// The service has granted the pending region's share, so spill space must cover the rest.
    pub fn mark_admitted(&mut self) {
        self.pending_region.iter_mut().for_each(|region| region.is_admitted = true);
    }

    pub fn has_pending_region(&self) -> bool {
        self.pending_region.is_some()
    }

    pub fn end_admission(&mut self) {
        self.pending_region = None;
    }

    fn add_pending_region(&self, footprint: &Footprint) -> Footprint {
        self.pending_region.map_or(*footprint, |region| Footprint {
            region_bytes: footprint.region_bytes + region.bytes,
            charged_bytes: footprint.charged_bytes + region.populated_bytes,
            ..*footprint
        })
    }

    pub fn begin_reclaim(&mut self, bytes: usize, kind: ReclaimKind) {
        self.reclaim = Some(Reclaim { bytes, kind });
    }

    pub fn get_reclaim_kind(&self) -> Option<ReclaimKind> {
        self.reclaim.map(|reclaim| reclaim.kind)
    }

    /// Gives up as much of the reclaim as is safe now, and keeps `spare_bytes` above what is in use. The reclaim
    /// finishes unless more spill space or fewer resident pages would let it continue.
    pub fn advance_reclaim(&mut self, footprint: &Footprint, spare_bytes: usize) {
        let Some(reclaim) = self.reclaim else { return };
        let used_bytes = self.add_pending_region(footprint).get_used_bytes() + spare_bytes;
        let floor_bytes = if self.may_become_uncovered() {
            get_fault_floor(footprint).max(self.borrowed_bytes)
        } else {
            self.get_covered_floor(footprint)
        };
        let returned_bytes =
            self.bytes.saturating_sub(self.get_reclaim_target(footprint).max(floor_bytes).max(used_bytes));
        self.bytes -= returned_bytes;
        self.returned_bytes += returned_bytes;
        self.reclaim = Some(Reclaim { bytes: reclaim.bytes - returned_bytes, ..reclaim });
        if !self.is_awaiting_spill_space(footprint) && self.get_reclaim_shortfall(footprint) == 0 {
            self.finish_reclaim();
        }
    }

    /// The memory that must leave RAM before the reclaim can take all that it may.
    pub fn get_reclaim_shortfall(&self, footprint: &Footprint) -> usize {
        if matches!(self.get_reclaim_kind(), None | Some(ReclaimKind::Unused | ReclaimKind::Uncovered)) {
            return 0;
        }
        let target_bytes = self.get_covered_reclaim_target(footprint);
        // The minimum omits buffers, for which no protected page may leave.
        let is_protected = (1..=self.min_resident_bytes).contains(&footprint.charged_bytes);
        if self.bytes <= target_bytes || is_protected {
            0
        } else {
            footprint.get_used_bytes().max(self.get_covered_floor(footprint)).saturating_sub(target_bytes)
        }
    }

    /// Whether the reclaim in progress leaves the owned segments no room, however many pages are spilled.
    pub fn must_spill_segments(&self, footprint: &Footprint) -> bool {
        self.get_reclaim_shortfall(footprint) > 0
            && self.get_covered_reclaim_target(footprint) < self.get_covered_floor(footprint)
    }

    /// The allowance that the reclaim can reach with the present spill space.
    fn get_covered_reclaim_target(&self, footprint: &Footprint) -> usize {
        let may_spill =
            matches!(self.get_reclaim_kind(), Some(ReclaimKind::InUse | ReclaimKind::IdleRecords));
        let floor_bytes =
            self.get_covered_floor(&if may_spill { footprint.without_segments() } else { *footprint });
        self.get_reclaim_target(footprint).max(floor_bytes)
    }

    /// Ends the reclaim with what it has given up so far.
    pub fn finish_reclaim(&mut self) {
        self.is_reclaim_answer_due |= self.reclaim.take().is_some();
    }

    fn get_reclaim_target(&self, footprint: &Footprint) -> usize {
        let spill_limit = if self.may_become_uncovered() { MAX_SPILL_BYTES } else { self.get_spill_limit() };
        let minimum_bytes = self.get_needs_with(footprint, spill_limit).minimum_bytes;
        self.bytes
            .saturating_sub(self.reclaim.map_or(0, |reclaim| reclaim.bytes))
            .max(minimum_bytes)
            .min(self.bytes)
    }

    fn may_become_uncovered(&self) -> bool {
        self.get_reclaim_kind() == Some(ReclaimKind::Uncovered)
            && self.spill_status == SpillStatus::Failed
            && !self.has_unpinned_io
    }

    pub fn is_reclaim_answer_due(&self) -> bool {
        self.is_reclaim_answer_due
    }

    /// Returns `returned_bytes` and `answers_reclaim` for a report.
    pub fn take_report(&mut self) -> (usize, bool) {
        (std::mem::take(&mut self.returned_bytes), std::mem::take(&mut self.is_reclaim_answer_due))
    }

    /// Announces the size of the next [`Self::reserve_segment`], or 0 if none will follow.
    pub fn expect_segment(&mut self, bytes: usize) {
        self.expected_segment_bytes = bytes;
    }

    pub fn get_segment_reservation_limit(&self, footprint: &Footprint) -> usize {
        self.bytes.saturating_sub(self.get_covered_floor(footprint))
    }

    /// Gives up `bytes` to pay for a segment of a shared domain, if that is safe. Returns whether it did.
    pub fn reserve_segment(&mut self, footprint: &Footprint, bytes: usize) -> bool {
        let is_safe = bytes <= self.get_segment_reservation_limit(footprint)
            && footprint.get_used_bytes() + bytes <= self.bytes + PUBLICATION_MARGIN * 3 / 4;
        if is_safe {
            self.bytes -= bytes;
        }
        is_safe
    }

    /// The size of a segment that leaves the guest half of its resident floor.
    /// The other half lets a VM at its minimum evict cold pages while the service can grant nothing.
    pub fn get_max_segment_reservation(&self, footprint: &Footprint) -> usize {
        let limit_bytes = get_segment_limit(footprint.region_bytes);
        if self.bytes >= footprint.get_demand_bytes() {
            return limit_bytes;
        }
        limit_bytes
            .min((self.bytes + RESIDENT_FLOOR / 2).saturating_sub(footprint.get_floor_bytes(MAX_SPILL_BYTES)))
    }

    /// The allowance above the lowest one with which the VM can run.
    pub fn get_bytes_above_floor(&self, footprint: &Footprint) -> usize {
        self.bytes.saturating_sub(footprint.get_floor_bytes(MAX_SPILL_BYTES))
    }

    /// Whether a segment of `bytes` may join the owned ones. `reserved_bytes` of the buffers are kept for it.
    pub fn can_own_segment(&self, footprint: &Footprint, bytes: usize, reserved_bytes: usize) -> bool {
        let next = Footprint {
            buffer_bytes: footprint.buffer_bytes - reserved_bytes.min(bytes),
            owned_segment_bytes: Some(footprint.owned_segment_bytes.unwrap_or(0) + bytes),
            largest_segment_bytes: footprint.largest_segment_bytes.max(bytes),
            ..*footprint
        };
        bytes <= self.get_max_segment_reservation(footprint)
            && bytes.saturating_sub(reserved_bytes) <= self.get_buffer_capacity(footprint)
            && next.get_used_bytes() <= footprint.get_used_bytes().max(self.bytes + PUBLICATION_MARGIN / 2)
            && next.get_segment_headroom() >= 0
    }

    pub fn get_spill_status(&self) -> SpillStatus {
        self.spill_status
    }

    pub fn set_spill_status(&mut self, status: SpillStatus) {
        self.spill_status = status;
    }

    pub fn has_unpinned_io(&self) -> bool {
        self.has_unpinned_io
    }

    pub fn set_unpinned_io(&mut self, has_unpinned_io: bool) {
        self.has_unpinned_io = has_unpinned_io;
    }

    pub fn get_reserved_spill_bytes(&self) -> usize {
        self.reserved_spill_bytes
    }

    /// Call after the spill file has grown, and before it shrinks.
    pub fn set_reserved_spill_bytes(&mut self, bytes: usize) {
        self.reserved_spill_bytes = bytes;
    }

    pub fn get_usable_spill_bytes(&self) -> usize {
        self.get_spill_limit().min(self.reserved_spill_bytes)
    }

    pub fn can_extend_spill_file(&self) -> bool {
        self.get_spill_limit() == MAX_SPILL_BYTES
    }

    /// The largest spill file that the client can count on.
    fn get_spill_limit(&self) -> usize {
        match self.spill_status {
            SpillStatus::Usable if !self.has_unpinned_io => MAX_SPILL_BYTES,
            SpillStatus::Full if !self.has_unpinned_io => self.reserved_spill_bytes,
            _ => 0,
        }
    }

    /// The size that the spill file should have: what the allowance requires after the changes in progress.
    /// It keeps an excess of up to 1/32, so that small grants cost no system call.
    pub fn get_spill_target(&self, footprint: &Footprint) -> usize {
        let is_admitted = self.pending_region.is_some_and(|region| region.is_admitted);
        let covered = if is_admitted { self.add_pending_region(footprint) } else { *footprint };
        let planned_bytes = self
            .get_reclaim_target(footprint)
            .saturating_sub(self.expected_segment_bytes + self.borrowed_bytes);
        let floor_bytes = covered.without_segments().get_floor_bytes(MAX_SPILL_BYTES).min(self.bytes);
        let required_bytes = covered
            .get_required_spill_bytes(planned_bytes.max(floor_bytes))
            .max(footprint.spill_slot_count * PAGE_SIZE);
        let reserved_bytes = self.reserved_spill_bytes;
        if required_bytes > reserved_bytes {
            required_bytes.min(self.get_spill_limit()).max(reserved_bytes)
        } else if reserved_bytes - required_bytes > required_bytes / 32
            && self.expected_segment_bytes == 0
            && self.spill_status != SpillStatus::Failed
        {
            required_bytes
        } else {
            reserved_bytes
        }
    }

    pub fn is_awaiting_spill_space(&self, footprint: &Footprint) -> bool {
        self.get_spill_target(footprint) > self.reserved_spill_bytes
    }
}

#[cfg(test)]
mod tests;
