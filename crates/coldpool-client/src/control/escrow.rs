//! Lowers the allowance only as far as reserved spill space covers the difference.

use std::fs::File;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use coldpool_linux::thread::Yielder;
use coldpool_protocol::MemoryNeeds;
use coldpool_segment::PAGE_SIZE;
use rustix::fs::FallocateFlags;

use crate::allowance::{EMERGENCY_MARGIN, Footprint};
use crate::page_state::MAX_SPILL_SLOTS;
use crate::pager::Pager;
use crate::shared::Shared;
use crate::spill_file::SpillFile;

/// How long a failed reservation keeps the client from counting on more disk space.
const DISK_FULL_DURATION: Duration = Duration::from_secs(5);
/// Each step writes one spill batch. The control thread serves its other work between two turns.
const RECLAIM_STEPS_PER_TURN: usize = 32;

/// The part of the service's `Reclaim` that the client has yet to give up.
pub struct Reclaim {
    pub bytes: usize,
    pub may_spill: bool,
}

/// The spill file's reservation. Its system calls can be slow, so they run without the pager's lock.
struct SpillSpace {
    file: Arc<File>,
    capacity_bytes: usize,
    free_floor_bytes: usize,
    is_thin: bool,
    failure_time: Option<Instant>,
}

impl SpillSpace {
    fn grow(&self, capacity_bytes: usize) -> io::Result<()> {
        if self.is_thin {
            return Ok(());
        }
        let (offset, length) = (self.capacity_bytes as u64, (capacity_bytes - self.capacity_bytes) as u64);
        // Checked again afterwards, because other clients reserve at the same time.
        self.check_floor(length)?;
        let result = rustix::fs::fallocate(&self.file, FallocateFlags::empty(), offset, length);
        result
            .map_err(io::Error::from)
            .and_then(|()| self.check_floor(0))
            .inspect_err(|_| drop(self.file.set_len(offset)))
    }

    fn check_floor(&self, additional_bytes: u64) -> io::Result<()> {
        let status = rustix::fs::fstatvfs(&self.file)?;
        if status.f_bavail * status.f_frsize < additional_bytes.saturating_add(self.free_floor_bytes as u64) {
            let message = format!("the spill directory must keep {} bytes free", self.free_floor_bytes);
            return Err(io::Error::new(io::ErrorKind::StorageFull, message));
        }
        Ok(())
    }
}

#[derive(Default)]
pub struct Escrow {
    spill: Option<SpillSpace>,
    /// Size and populated part of a region that awaits admission.
    pub pending_region: Footprint,
    /// Allowance given up since the last report.
    pub returned_bytes: usize,
    pub reclaim: Option<Reclaim>,
}

impl Escrow {
    /// Adopts `file` as the spill file, unless the client has one already.
    pub fn set_spill_file(
        &mut self,
        shared: &Shared,
        file: File,
        free_floor_bytes: usize,
        is_thin: bool,
    ) -> io::Result<()> {
        if let Some(spill) = &mut self.spill {
            spill.free_floor_bytes = free_floor_bytes;
            return Ok(());
        }
        let file = Arc::new(file);
        shared.pager.lock().spill_file = Some(SpillFile::new(file.clone())?);
        self.spill =
            Some(SpillSpace { file, capacity_bytes: 0, free_floor_bytes, is_thin, failure_time: None });
        Ok(())
    }

    fn get_footprint(&self, pager: &Pager) -> Footprint {
        let footprint = pager.get_footprint();
        Footprint {
            region_bytes: footprint.region_bytes + self.pending_region.region_bytes,
            charged_bytes: footprint.charged_bytes + self.pending_region.charged_bytes + pager.awaited_bytes,
            ..footprint
        }
    }

    fn get_spill_limit(&self) -> usize {
        match &self.spill {
            None => 0,
            Some(spill) if spill.failure_time.is_some_and(|time| time.elapsed() < DISK_FULL_DURATION) => {
                spill.capacity_bytes
            }
            Some(_) => MAX_SPILL_SLOTS * PAGE_SIZE,
        }
    }

    /// The part of the allowance above its floor.
    pub fn get_pledge_limit(&self, pager: &Pager) -> usize {
        pager
            .allowance_bytes
            .saturating_sub(self.get_footprint(pager).get_floor_bytes(self.get_spill_limit()))
    }

    pub fn get_needs(&self, pager: &Pager) -> MemoryNeeds {
        MemoryNeeds {
            is_under_pressure: pager.is_under_pressure(),
            ..self.get_footprint(pager).get_needs(self.get_spill_limit())
        }
    }

    /// Reserves the spill space that makes `allowance_bytes` safe.
    pub fn cover(&mut self, shared: &Shared, allowance_bytes: usize) -> io::Result<()> {
        let footprint = self.get_footprint(&shared.pager.lock());
        let required_bytes = footprint.get_required_spill_bytes(allowance_bytes);
        let spill = match &mut self.spill {
            _ if required_bytes == 0 => return Ok(()),
            Some(spill) if required_bytes <= spill.capacity_bytes => return Ok(()),
            Some(spill) => spill,
            None => return Err(io::Error::other("the service has no --spill-dir")),
        };
        let capacity_bytes =
            required_bytes.next_multiple_of(footprint.get_buffer_limit().next_multiple_of(PAGE_SIZE));
        spill.grow(capacity_bytes).inspect_err(|_| spill.failure_time = Some(Instant::now()))?;
        spill.capacity_bytes = set_capacity(&mut shared.pager.lock(), capacity_bytes);
        Ok(())
    }

    /// Returns disk space that the allowance has made unnecessary, if it is worth a system call.
    pub fn release_spill_space(&mut self, shared: &Shared) {
        if self.reclaim.is_some() {
            return;
        }
        let mut pager = shared.pager.lock();
        let required_bytes = self.get_footprint(&pager).get_required_spill_bytes(pager.allowance_bytes);
        if let Some(spill) = self.spill.as_mut().filter(|spill| required_bytes * 4 < spill.capacity_bytes) {
            let old_capacity_bytes =
                std::mem::replace(&mut spill.capacity_bytes, set_capacity(&mut pager, required_bytes * 2));
            drop(pager);
            if spill.capacity_bytes < old_capacity_bytes {
                let _ = spill.file.set_len(spill.capacity_bytes as u64);
            }
        }
    }

    /// Gives up `bytes` of allowance to pay for a segment. Returns `bytes`, or zero if that is not safe.
    pub fn pledge(&mut self, shared: &Shared, bytes: usize) -> usize {
        let pager = shared.pager.lock();
        if bytes > self.get_pledge_limit(&pager) {
            return 0;
        }
        let allowance_bytes = pager.allowance_bytes - bytes;
        drop(pager);
        if self.cover(shared, allowance_bytes).is_err() {
            return 0;
        }
        let mut pager = shared.pager.lock();
        if pager.get_footprint().get_used_bytes() > allowance_bytes + EMERGENCY_MARGIN * 3 / 4 {
            return 0;
        }
        pager.allowance_bytes = allowance_bytes;
        bytes
    }

    /// Gives up as much of the pending reclaim as is safe, in at most [`RECLAIM_STEPS_PER_TURN`] steps.
    /// Returns whether that has finished it.
    pub fn advance_reclaim(&mut self, shared: &Shared) -> bool {
        let Some(mut reclaim) = self.reclaim.take() else { return false };
        let get_target = |escrow: &Self| {
            let pager = shared.pager.lock();
            pager.allowance_bytes.saturating_sub(reclaim.bytes).max(escrow.get_needs(&pager).minimum_bytes)
        };
        // A failure raises the minimum to what the present reservation covers.
        let Some(target_bytes) = (0..2).find_map(|_| {
            let target_bytes = get_target(self);
            self.cover(shared, target_bytes).is_ok().then_some(target_bytes)
        }) else {
            return true;
        };
        // The allowance falls with each step. Otherwise the guest would refill what the step has freed.
        let mut run_step = |pager: &mut Pager| {
            let has_spilled = reclaim.may_spill
                && pager.get_footprint().get_used_bytes() > target_bytes
                && pager.free_coldest_pages();
            let footprint = if reclaim.may_spill { pager.get_footprint() } else { self.get_footprint(pager) };
            let returned_bytes =
                pager.allowance_bytes.saturating_sub(target_bytes.max(footprint.get_used_bytes()));
            pager.allowance_bytes -= returned_bytes;
            reclaim.bytes -= returned_bytes;
            self.returned_bytes += returned_bytes;
            has_spilled
        };
        let mut yielder = Yielder::default();
        let is_unfinished = (0..RECLAIM_STEPS_PER_TURN).all(|_| shared.run_step(&mut yielder, &mut run_step));
        self.reclaim = is_unfinished.then_some(reclaim);
        !is_unfinished
    }

    /// The service judges a reclaim by the bytes of its answer, so earlier reports carry none.
    pub fn take_returned_bytes(&mut self) -> usize {
        if self.reclaim.is_some() { 0 } else { std::mem::take(&mut self.returned_bytes) }
    }
}

fn set_capacity(pager: &mut Pager, capacity_bytes: usize) -> usize {
    pager.spill_file.as_mut().map_or(0, |spill_file| spill_file.set_capacity_bytes(capacity_bytes))
}

#[cfg(test)]
mod tests {
    use coldpool_linux::memfd::create_memfd;

    use super::*;
    use crate::addresses::{CHUNK_SIZE, iterate_pages};
    use crate::page_state::PageState;
    use crate::test_support::{create_shared, fill_page};

    #[test]
    fn reclaim_takes_bounded_turns_and_finishes_while_the_guest_refills_its_allowance() {
        const RECLAIM_BYTES: usize = 16 << 20;
        let (shared, mapping) = create_shared(2 * RECLAIM_BYTES / CHUNK_SIZE);
        let mut escrow = Escrow::default();
        escrow.set_spill_file(&shared, create_memfd("spill").unwrap(), 0, true).unwrap();
        let mut pager = shared.pager.lock();
        iterate_pages(&mapping.get_addresses()).for_each(|address| fill_page(&mut pager, address));
        pager.allowance_bytes = pager.get_footprint().get_used_bytes();
        drop(pager);

        escrow.reclaim = Some(Reclaim { bytes: RECLAIM_BYTES, may_spill: true });
        let mut turn_count = 1;
        while !escrow.advance_reclaim(&shared) {
            assert_eq!(escrow.take_returned_bytes(), 0);
            turn_count += 1;
            assert!(turn_count <= 8, "the guest undoes each turn");
            let mut pager = shared.pager.lock();
            for address in iterate_pages(&mapping.get_addresses()) {
                if pager.table.get_state(address).is_some_and(PageState::is_stored) {
                    pager.restore_page(address, true);
                }
            }
        }
        assert!(turn_count >= 4, "the reclaim took {turn_count} turns");
        assert_eq!(escrow.take_returned_bytes(), RECLAIM_BYTES);
    }
}
