//! Keeps the content of a region that an unannounced `mremap` has moved, and forgets what an unannounced call has
//! unmapped. See `journal/bugs/unseen-unmapping.md`.
//!
//! The pages are restored at their new addresses, which then become ordinary memory. That happens under the lock,
//! disk reads included, because reading the event has released the caller, and no other thread may read later ones.

use std::thread;

use coldpool_linux::userfaultfd::{Event, Progress, Userfaultfd};
use coldpool_segment::PAGE_SIZE;
use rustix::io::Errno;

use super::state::Shard;
use crate::addresses::{Addresses, get_page_range, iterate_pages};
use crate::error::abort_process;
use crate::memory::allow_inheritance;
use crate::page_state::{Access, PageState, Transition};
use crate::store::loader::Loader;

/// More than the faults that can be queued while a region is being unregistered, which is one per CPU.
const MAX_STALE_FAULT_COUNT: usize = 4096;

/// Returns where the page at `address` is after `event`, or `None` if its content is gone.
fn translate_address(address: usize, event: &Event) -> Option<usize> {
    match event {
        Event::Remap { source, destination } if source.contains(&address) => {
            Some(address - source.start + destination.start)
        }
        Event::Remap { destination: dropped, .. } | Event::Remove(dropped) | Event::Unmap(dropped)
            if dropped.contains(&address) =>
        {
            None
        }
        _ => Some(address),
    }
}

/// The events that were read in one hold of the lock.
struct EventQueue<'a> {
    userfaultfd: &'a Userfaultfd,
    events: &'a mut Vec<Event>,
}

impl EventQueue<'_> {
    /// Ends the changes of mappings that wait for their events to be read.
    fn read_pending_events(&mut self) {
        thread::yield_now();
        if let Err(errno) = self.userfaultfd.read_events(self.events) {
            abort_process(format_args!("cannot read the userfaultfd: {errno}"));
        }
    }

    /// Whether the page at `address` is registered, and no `mremap` after the event at `index` has put it there.
    fn is_still_registered(&mut self, index: usize, address: usize) -> bool {
        let is_replacement = |event: &Event| matches!(event, Event::Remap { destination, .. } if destination.contains(&address));
        loop {
            match self.userfaultfd.find_registered_mapping(get_page_range(address)) {
                Ok(mapping) => {
                    return !mapping.is_empty() && !self.events[index..].iter().any(is_replacement);
                }
                Err(_) => self.read_pending_events(),
            }
        }
    }

    /// Calls `fill` with the present address of the page that was at `address` before the event at `index`.
    fn fill_page(
        &mut self,
        index: usize,
        address: usize,
        fill: impl Fn(usize) -> Progress,
    ) -> Result<(), Errno> {
        while let Some(destination) = self.events[index..].iter().try_fold(address, translate_address) {
            // A call that overlaps an `mremap` finds no mapping. Only the next one shows that an event is pending.
            let result = fill(destination);
            match if result == Err(Errno::NOENT) { fill(destination) } else { result } {
                Err(Errno::AGAIN) => self.read_pending_events(),
                // The program has unmapped the page.
                Ok(_) | Err(Errno::NOENT) => break,
                Err(errno) => return Err(errno),
            }
        }
        Ok(())
    }
}

impl Shard {
    /// Handles the remap and unmap events among `events`, which it may extend. Call it before [`Self::record_events`].
    pub fn follow_remaps(&mut self, userfaultfd: &Userfaultfd, loader: &mut Loader, events: &mut Vec<Event>) {
        let mut queue = EventQueue { userfaultfd, events };
        let (mut index, mut destinations, mut is_inherited) = (0, Vec::new(), false);
        loop {
            while let Some(event) = queue.events.get(index).cloned() {
                match event {
                    Event::Remap { source, destination } => {
                        let region = self.table.get_region(source.start);
                        is_inherited |= region.is_some_and(|region| region.memory.properties.is_inherited);
                        self.check_vacated_source(&mut queue, index, &source);
                        self.restore_moved_pages(&mut queue, index, &source, loader);
                        self.forget_pages(&source);
                        self.forget_pages(&destination);
                        destinations.push(destination);
                    }
                    Event::Unmap(addresses) => self.forget_unmapped_pages(&mut queue, index, &addresses),
                    Event::Remove(addresses) => self.discard_range(&addresses),
                    Event::Fault { .. } => {}
                }
                index += 1;
            }
            match destinations
                .iter()
                .try_for_each(|range| self.release_mappings(userfaultfd, range, is_inherited))
            {
                Ok(()) => return queue.events.retain(|event| matches!(event, Event::Fault { .. })),
                Err(_) => queue.read_pending_events(),
            }
        }
    }

    /// `MREMAP_DONTUNMAP` leaves `source` registered and empty. A page there was filled after the move, and the caller,
    /// which runs again, may have used it.
    fn check_vacated_source(&self, queue: &mut EventQueue, index: usize, source: &Addresses) {
        let Some(region) = self.table.get_region(source.start) else { return };
        let mut first_address = None;
        let _ = region.memory.visit_populated_pages(source, |run| _ = first_address.get_or_insert(run.start));
        if let Some(address) = first_address.filter(|address| queue.is_still_registered(index, *address)) {
            abort_process(format_args!(
                "mremap has moved the page at {address:#x} while it was being restored"
            ));
        }
    }

    /// A mapping that has grown again over `addresses` cannot be told from one that a failed call has left intact.
    fn forget_unmapped_pages(&mut self, queue: &mut EventQueue, index: usize, addresses: &Addresses) {
        if let Some(run) = self.table.find_run(addresses, PageState::needs_restore)
            && queue.is_still_registered(index, run.start)
        {
            abort_process(format_args!("cannot tell whether a system call has unmapped {addresses:#x?}"));
        }
        self.forget_pages(addresses);
    }

    fn restore_moved_pages(
        &mut self,
        queue: &mut EventQueue,
        index: usize,
        source: &Addresses,
        loader: &mut Loader,
    ) {
        let is_absent = |state: PageState| {
            state.needs_restore() || state.is_unmapped_zeros() || state == PageState::Poisoned
        };
        let mut remaining = source.clone();
        while let Some(run) = self.table.find_run(&remaining, is_absent) {
            for address in iterate_pages(&run) {
                if let Err(error) = self.restore_moved_page(queue, index, address, loader) {
                    abort_process(format_args!(
                        "mremap has moved the page at {address:#x}, which is lost: {error}"
                    ));
                }
            }
            remaining.start = run.end;
        }
    }

    fn restore_moved_page(
        &mut self,
        queue: &mut EventQueue,
        index: usize,
        address: usize,
        loader: &mut Loader,
    ) -> Result<(), Box<dyn std::error::Error>> {
        let (userfaultfd, page) = (queue.userfaultfd, get_page_range(address));
        let state = self.table.expect_region_mut(address).get_state(address);
        if state.is_unmapped_zeros() {
            let map_zeros = |destination| userfaultfd.map_zero_pages(get_page_range(destination));
            return Ok(queue.fill_page(index, address, map_zeros)?);
        }
        let content = if state.is_staged() {
            if self.may_be_referenced(&page) {
                return Err("a transfer may still write to it".into());
            }
            &self.get_staged_pages(&page)[0]
        } else {
            let mut page = self.store.plan_load(address, state, Access::Write).ok_or("it was lost before")?;
            loader.load_pages(std::slice::from_mut(&mut page));
            page.error.map_or(Ok(()), Err)?;
            &loader.get_pages()[0]
        };
        Ok(queue.fill_page(index, address, |destination| userfaultfd.copy_pages(destination, content))?)
    }

    fn forget_pages(&mut self, addresses: &Addresses) {
        self.discard_range(addresses);
        let mut remaining = addresses.clone();
        while let Some(run) = self.table.find_run(&remaining, PageState::is_charged) {
            self.table.apply_to_range(&run, Transition::FindAbsent);
            remaining.start = run.end;
        }
        self.forget_discards(addresses);
    }

    /// Unregisters the mappings at `destination`, with the part by which they have grown. No event gives its length.
    fn release_mappings(
        &self,
        userfaultfd: &Userfaultfd,
        destination: &Addresses,
        is_inherited: bool,
    ) -> Result<(), Errno> {
        let mut address = destination.start;
        while address < destination.end {
            let mapping = userfaultfd.find_registered_mapping(address..usize::MAX)?;
            address = mapping.end.max(address + PAGE_SIZE);
            if mapping.is_empty() {
                continue;
            }
            if self.table.find_run(&mapping, PageState::needs_restore).is_some() {
                abort_process(format_args!("mremap has replaced or joined the region at {mapping:#x?}"));
            }
            if is_inherited {
                allow_inheritance(mapping.clone());
            }
            let _ = userfaultfd.unregister(mapping);
        }
        Ok(())
    }

    /// Unregisters the part by which `mremap` has grown a region in place, whose faults would repeat forever.
    /// A fault outside the regions can also be stale, and its mapping may have another userfaultfd by now.
    pub fn release_grown_mappings(&mut self, userfaultfd: &Userfaultfd, events: &[Event]) {
        for event in events {
            let &Event::Fault { address, .. } = event else { continue };
            let next_region = self.table.find_next_region(address);
            let limit = next_region.map_or(usize::MAX, |region| region.get_addresses().start);
            self.outside_fault_count += usize::from(address < limit);
            if address < limit
                && self.outside_fault_count > MAX_STALE_FAULT_COUNT
                && let Ok(mapping) = userfaultfd.find_registered_mapping(address..limit)
            {
                let _ = userfaultfd.unregister(mapping);
            }
        }
    }
}
