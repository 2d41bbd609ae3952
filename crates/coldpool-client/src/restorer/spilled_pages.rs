//! Restores spilled pages in file order, so that one read serves many. The reads happen without the lock.
//!
//! Freed slots are reused, so neighbouring pages of a VM that has spilled for a while lie all over the file.

use coldpool_segment::{PAGE_SIZE, Page};

use super::{AwaitedRoom, Restorer};
use crate::addresses::{Addresses, CHUNK_SIZE, split_aligned};
use crate::page_state::{PageState, SpillLocation, Transition};
use crate::pager::Pager;
use crate::shared::Shared;
use crate::spill_file::{SpillFile, read_slots};

/// Limit on the pages that are sorted together. Their list takes 256 KiB.
const MAX_SORTED_PAGES: usize = 16384;
/// Reading this many slots in vain costs about as much as another request.
const MAX_SLOT_DISTANCE: u32 = 16;

struct SpilledPage {
    address: usize,
    location: SpillLocation,
}

impl Restorer {
    /// Maps the spilled pages of `addresses`. Those that fail, or that have no room, stay as they are.
    pub(super) fn restore_spilled_pages(
        &mut self,
        shared: &Shared,
        addresses: &Addresses,
        room: &mut AwaitedRoom,
    ) {
        let pager = shared.pager.lock();
        let spill_file = pager.spill_file.as_ref().filter(|_| pager.table.get_counts().spilled > 0);
        let Some(file) = spill_file.map(SpillFile::get_file) else { return };
        drop(pager);
        let mut parts = split_aligned(addresses, CHUNK_SIZE).peekable();
        while parts.peek().is_some() {
            let mut pages = Vec::with_capacity(MAX_SORTED_PAGES);
            while let Some(part) =
                parts.next_if(|part| pages.len() + part.len() / PAGE_SIZE <= MAX_SORTED_PAGES)
            {
                shared.run_step(&mut self.yielder, |pager| pages.extend(list_spilled_pages(pager, &part)));
            }
            pages.sort_unstable_by_key(|page| page.location.slot);
            let buffer_length = self.buffer.len();
            let is_same_read = |first: &SpilledPage, second: &SpilledPage| {
                let (first, second) = (first.location.slot, second.location.slot);
                second - first <= MAX_SLOT_DISTANCE
                    && first as usize / buffer_length == second as usize / buffer_length
            };
            for group in pages.chunk_by(is_same_read) {
                let buffer = &mut self.buffer[..=get_buffer_index(group, &group[group.len() - 1])];
                if read_slots(&file, group[0].location, buffer).is_ok() {
                    shared.run_step(&mut self.yielder, |pager| {
                        for page in group {
                            install_page(pager, page, &mut buffer[get_buffer_index(group, page)]);
                        }
                        room.release_pages(pager, group.len());
                    });
                }
            }
        }
    }
}

fn list_spilled_pages<'a>(pager: &'a Pager, part: &Addresses) -> impl Iterator<Item = SpilledPage> + use<'a> {
    let states = pager.table.get_region(part.start).map(|region| region.iterate_states(part));
    states.into_iter().flatten().filter_map(|(address, state)| match state {
        PageState::Spilled(location) => Some(SpilledPage { address, location }),
        _ => None,
    })
}

fn get_buffer_index(group: &[SpilledPage], page: &SpilledPage) -> usize {
    (page.location.slot - group[0].location.slot) as usize
}

/// A location is never used twice, so a page that still has the listed one kept its slot throughout the read.
fn install_page(pager: &mut Pager, &SpilledPage { address, location }: &SpilledPage, content: &mut Page) {
    if pager.table.get_state(address) == Some(PageState::Spilled(location))
        && pager.has_room(PAGE_SIZE)
        && let (Some(spill_file), Some(region)) = (&pager.spill_file, pager.table.get_region(address))
        && spill_file.plan_read(address, location).decrypt_page(content).is_ok()
        && region.memory.install_pages(address, std::slice::from_ref(content)).is_ok()
    {
        pager.apply(address, Transition::Install);
    }
}

#[cfg(test)]
mod tests {
    use parking_lot::MutexGuard;

    use super::*;
    use crate::addresses::iterate_pages;
    use crate::test_support::{add_spill_file, create_shared, fill_page};

    #[test]
    fn page_that_was_spilled_again_during_the_read_is_not_mapped() {
        let (shared, mapping) = create_shared(1);
        let mut spill_batch = add_spill_file(&shared);
        let (mut pager, region) = (shared.pager.lock(), mapping.get_addresses());
        let file = pager.spill_file.as_ref().unwrap().get_file();
        iterate_pages(&region).take(3).for_each(|address| fill_page(&mut pager, address));
        MutexGuard::unlocked(&mut pager, &mut spill_batch);
        let pages: Vec<_> = list_spilled_pages(&pager, &region).collect();
        let mut contents = [[0; PAGE_SIZE]; 3];
        read_slots(&file, pages[0].location, &mut contents).unwrap();

        // The second page moves to the first slot. Its old slot still authenticates.
        pager.discard_range(&(pages[0].address..pages[2].address));
        fill_page(&mut pager, pages[1].address);
        MutexGuard::unlocked(&mut pager, &mut spill_batch);
        pages.iter().zip(&mut contents).for_each(|(page, content)| install_page(&mut pager, page, content));
        let is_mapped = |page: &SpilledPage| pager.table.get_state(page.address) == Some(PageState::Resident);
        assert_eq!(pages.iter().map(is_mapped).collect::<Vec<_>>(), [false, false, true]);
    }
}
