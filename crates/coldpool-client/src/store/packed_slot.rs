//! The plaintext of a spill slot that holds the records of several pages.
//!
//! ```text
//! (guest address | page checksum | payload length | kind | payload)* | zeros
//! ```
//!
//! No record refers to another or crosses a slot. So a fault reads one slot and decodes one record, and pages never
//! occupy more slots than their number: the reservation for raw pages also covers records, however many have died.

use std::io;

use coldpool_linux::mapping::MappedArray;
use coldpool_protocol::footprint::SPILL_BATCH_PAGES;
use coldpool_segment::{PAGE_SIZE, Page, Record, RecordKind};

const HEADER_SIZE: usize = 15;
/// The kinds that a slot can hold. A record's code is its index here.
const KINDS: [RecordKind; 2] = [RecordKind::Lz4, RecordKind::Zstd];
/// A slot's reference count has 8 bits.
const MAX_SLOT_RECORDS: usize = u8::MAX as usize;

/// Whether `record` decodes by itself and fits in a slot.
pub fn is_packable(record: &Record<'_>) -> bool {
    KINDS.contains(&record.kind) && HEADER_SIZE + record.payload.len() <= PAGE_SIZE
}

/// Returns the record of the guest page at `address`, and that page's checksum.
pub fn find_record(slot: &Page, address: usize) -> Option<(Record<'_>, u32)> {
    let mut bytes = &slot[..];
    loop {
        let (record_address, rest) = bytes.split_first_chunk()?;
        let (checksum, rest) = rest.split_first_chunk()?;
        let (length, rest) = rest.split_first_chunk()?;
        let (code, rest) = rest.split_first()?;
        let (payload, rest) = rest.split_at_checked(u16::from_le_bytes(*length).into())?;
        if usize::from_le_bytes(*record_address) == address {
            return Some((
                Record::new(*KINDS.get(usize::from(*code))?, payload),
                u32::from_le_bytes(*checksum),
            ));
        }
        bytes = rest;
    }
}

/// The pages of one slot.
pub struct SlotPages {
    pub addresses: Vec<usize>,
    /// False if the slot is the content of its only page.
    pub is_packed: bool,
    used_bytes: usize,
}

/// Fills the slots of one batch. Each record goes to the first slot that has room.
pub struct SlotPacker {
    contents: MappedArray<Page>,
    slots: Vec<SlotPages>,
}

impl SlotPacker {
    pub fn new() -> io::Result<Self> {
        Ok(Self { contents: MappedArray::new(SPILL_BATCH_PAGES)?, slots: Vec::new() })
    }

    /// Whether every slot is in use, so that the next page may not fit.
    pub fn is_full(&self) -> bool {
        self.slots.len() == self.contents.len()
    }

    /// `record` must be packable, and the packer not full.
    pub fn add_record(&mut self, address: usize, checksum: u32, record: &Record<'_>) {
        let size = HEADER_SIZE + record.payload.len();
        let has_room =
            |slot: &SlotPages| slot.used_bytes + size <= PAGE_SIZE && slot.addresses.len() < MAX_SLOT_RECORDS;
        let index = self.slots.iter().position(has_room).unwrap_or_else(|| {
            self.contents[self.slots.len()].fill(0);
            self.slots.push(SlotPages { addresses: Vec::new(), is_packed: true, used_bytes: 0 });
            self.slots.len() - 1
        });
        let slot = &mut self.slots[index];
        let length = u16::try_from(record.payload.len()).expect("the payload fits in a slot");
        let code = (0..).zip(KINDS).find(|(_, kind)| *kind == record.kind).expect("the record is packable").0;
        for field in [
            &address.to_le_bytes()[..],
            &checksum.to_le_bytes(),
            &length.to_le_bytes(),
            &[code],
            record.payload,
        ] {
            self.contents[index][slot.used_bytes..][..field.len()].copy_from_slice(field);
            slot.used_bytes += field.len();
        }
        slot.addresses.push(address);
    }

    /// Gives an incompressible page a slot of its own. The packer must not be full.
    pub fn add_page(&mut self, address: usize, page: &Page) {
        self.contents[self.slots.len()] = *page;
        self.slots.push(SlotPages { addresses: vec![address], is_packed: false, used_bytes: PAGE_SIZE });
    }

    /// Yields each slot with its content, and empties the packer.
    pub fn drain_slots(&mut self) -> impl Iterator<Item = (SlotPages, &Page)> {
        self.slots.drain(..).zip(self.contents.iter())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_record_is_found_in_its_slot_and_no_slot_exceeds_its_limits() {
        let lengths = [PAGE_SIZE - HEADER_SIZE, 3000, 3000, 1066, 1067].into_iter().chain([0; 600]);
        let payloads: Vec<_> =
            lengths.zip((1..=u8::MAX).cycle()).map(|(length, byte)| vec![byte; length]).collect();
        let get_record =
            |index: usize| (Record::new(KINDS[index % 2], &payloads[index]), u32::try_from(index).unwrap());
        let mut packer = SlotPacker::new().unwrap();
        for index in 0..payloads.len() {
            let (record, checksum) = get_record(index);
            packer.add_record((index + 1) * PAGE_SIZE, checksum, &record);
        }
        let mut record_counts = Vec::new();
        for (slot, content) in packer.drain_slots() {
            for address in &slot.addresses {
                assert_eq!(find_record(content, *address), Some(get_record(address / PAGE_SIZE - 1)));
            }
            assert_eq!(find_record(content, usize::MAX), None);
            record_counts.push(slot.addresses.len());
        }
        assert_eq!(record_counts, [1, 2, 73, 201, MAX_SLOT_RECORDS, 73]);
    }
}
