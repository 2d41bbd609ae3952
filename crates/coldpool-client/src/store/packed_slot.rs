//! The plaintext of a spill slot that holds the records of several pages of one segment. It is a sequence of entries:
//!
//! ```text
//! page    = 1 | page index (4) | guest address (8) | page checksum (4)
//! record  = 2 + kind | page index (4) | reference count (1) | reference* | payload length (2) | payload
//! reference = position of the base in the segment's list, or 255 (1) | page index (4)
//! ```
//!
//! A slot has every record that its pages refer to. So a fault reads one slot, and pages never occupy more slots than
//! their number: the reservation for raw pages also covers records, however many have died.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use coldpool_linux::mapping::MappedArray;
use coldpool_protocol::footprint::SPILL_BATCH_PAGES;
use coldpool_segment::{
    Base, BaseId, BaseLocation, Header, PAGE_SIZE, Page, PageIndex, PageReader, Record, RecordKind,
    Reference, References, SegmentSource,
};

const PAGE_TAG: u8 = 1;
const PAGE_ENTRY_SIZE: usize = 17;
/// The kinds that fit in a slot, with their tags.
const KINDS: [(RecordKind, u8); 4] =
    [(RecordKind::Lz4, 2), (RecordKind::Zstd, 3), (RecordKind::BasePage, 4), (RecordKind::Dense, 5)];
const NO_BASE: u8 = u8::MAX;
// A slot's count of pages has 8 bits.
const _: () = assert!(PAGE_SIZE / PAGE_ENTRY_SIZE <= u8::MAX as usize);

/// What stays in RAM of a segment whose records are on the disk.
#[derive(Clone)]
pub struct RecordOrigin {
    pub header: Header,
    /// Every base that its pages refer to, in the order of its list, so that none can be closed before them.
    pub bases: Vec<Arc<Base>>,
}

impl RecordOrigin {
    pub fn find_base(&self, id: BaseId) -> Option<&Base> {
        self.bases.iter().map(Arc::as_ref).find(|base| base.get_id() == id)
    }
}

enum Entry<'a> {
    Page { address: usize, checksum: u32 },
    Record(Record<'a>),
}

pub struct PackedSlot<'a> {
    pub content: &'a Page,
    pub origin: &'a RecordOrigin,
}

impl<'a> PackedSlot<'a> {
    /// Decodes the guest page at `address`, and returns it with the checksum that it must have.
    pub fn read_page<'r>(&self, reader: &'r mut PageReader, address: usize) -> Option<(&'r Page, u32)> {
        let (index, checksum) = self.iterate_entries().find_map(|(index, entry)| match entry {
            Entry::Page { address: other, checksum } if other == address => Some((index, checksum)),
            _ => None,
        })?;
        Some((reader.read_reference(self, &self.origin.header, Reference::Segment(index)).ok()?, checksum))
    }

    fn iterate_entries(&self) -> impl Iterator<Item = (PageIndex, Entry<'a>)> {
        let mut bytes = &self.content[..];
        std::iter::from_fn(move || self.parse_entry(&mut bytes))
    }

    fn parse_entry(&self, bytes: &mut &'a [u8]) -> Option<(PageIndex, Entry<'a>)> {
        let ([tag], index) = (take_bytes(bytes)?, PageIndex(u32::from_le_bytes(take_bytes(bytes)?)));
        if tag == PAGE_TAG {
            let (address, checksum) = (take_bytes(bytes)?, take_bytes(bytes)?);
            return Some((
                index,
                Entry::Page {
                    address: usize::from_le_bytes(address),
                    checksum: u32::from_le_bytes(checksum),
                },
            ));
        }
        let (kind, _) = KINDS.into_iter().find(|(_, other)| *other == tag)?;
        let ([reference_count], mut references) = (take_bytes(bytes)?, References::new());
        for _ in 0..reference_count {
            let ([position], page) = (take_bytes(bytes)?, PageIndex(u32::from_le_bytes(take_bytes(bytes)?)));
            let reference = match position {
                NO_BASE => Reference::Segment(page),
                _ => Reference::Base(BaseLocation {
                    base: self.origin.bases.get(usize::from(position))?.get_id(),
                    page,
                }),
            };
            references.try_push(reference).ok()?;
        }
        let length = u16::from_le_bytes(take_bytes(bytes)?);
        Some((index, Entry::Record(Record { kind, references, payload: bytes.split_off(..length.into())? })))
    }
}

fn take_bytes<const N: usize>(bytes: &mut &[u8]) -> Option<[u8; N]> {
    bytes.split_off(..N)?.try_into().ok()
}

impl SegmentSource for PackedSlot<'_> {
    fn read_bytes(&self, _: usize, _: &mut [u8]) -> io::Result<()> {
        Err(io::ErrorKind::NotFound.into())
    }

    fn find_base(&self, id: BaseId) -> Option<&Base> {
        self.origin.find_base(id)
    }

    fn find_record(&self, index: PageIndex) -> Option<Record<'_>> {
        self.iterate_entries().find_map(|(other, entry)| match entry {
            Entry::Record(record) if other == index => Some(record),
            _ => None,
        })
    }
}

/// The entries of the records that one page needs. They fit in a slot beside the page's own entry.
pub struct RecordClosure {
    bytes: MappedArray<u8>,
    records: Vec<(PageIndex, Range<usize>)>,
}

impl RecordClosure {
    pub fn new() -> io::Result<Self> {
        Ok(Self { bytes: MappedArray::new(PAGE_SIZE - PAGE_ENTRY_SIZE)?, records: Vec::new() })
    }

    pub fn clear(&mut self) {
        self.records.clear();
    }

    pub fn contains(&self, index: PageIndex) -> bool {
        self.records.iter().any(|(other, _)| *other == index)
    }

    /// Returns `None` if the record does not fit.
    pub fn add_record(&mut self, index: PageIndex, record: &Record<'_>, origin: &RecordOrigin) -> Option<()> {
        let (_, tag) = KINDS.into_iter().find(|(kind, _)| *kind == record.kind)?;
        let start = self.records.last().map_or(0, |(_, range)| range.end);
        let mut end = start;
        let mut append = |fields: &[&[u8]]| append_fields(&mut self.bytes, &mut end, fields);
        append(&[&[tag], &index.0.to_le_bytes(), &[record.references.len().try_into().ok()?]])?;
        for reference in &record.references {
            let (position, page) = match reference {
                Reference::Segment(page) => (NO_BASE, page),
                Reference::Base(BaseLocation { base, page }) => {
                    ((0..NO_BASE).zip(&origin.bases).find(|(_, other)| other.get_id() == *base)?.0, page)
                }
            };
            append(&[&[position], &page.0.to_le_bytes()])?;
        }
        append(&[&u16::try_from(record.payload.len()).ok()?.to_le_bytes(), record.payload])?;
        self.records.push((index, start..end));
        Some(())
    }
}

fn append_fields(buffer: &mut [u8], end: &mut usize, fields: &[&[u8]]) -> Option<()> {
    fields.iter().try_for_each(|field| {
        buffer.get_mut(*end..*end + field.len())?.copy_from_slice(field);
        *end += field.len();
        Some(())
    })
}

/// The pages of one slot.
#[derive(Default)]
pub struct SlotPages {
    pub addresses: Vec<usize>,
    /// Empty if the slot is the content of its only page.
    record_indexes: Vec<PageIndex>,
    used_bytes: usize,
}

impl SlotPages {
    pub fn is_packed(&self) -> bool {
        !self.record_indexes.is_empty()
    }

    /// The bytes that a page with `closure` would add.
    fn count_missing_bytes(&self, closure: &RecordClosure) -> usize {
        let records = closure.records.iter().filter(|(index, _)| !self.record_indexes.contains(index));
        PAGE_ENTRY_SIZE + records.map(|(_, range)| range.len()).sum::<usize>()
    }
}

/// Fills the slots of one batch, from one segment.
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

    /// Adds the guest page at `address`, which is page `index` of `closure`, to the first of the slots to which it adds
    /// the least. The packer must not be full.
    pub fn add_records(&mut self, address: usize, checksum: u32, index: PageIndex, closure: &RecordClosure) {
        let candidates = self.slots.iter().enumerate().filter_map(|(position, slot)| {
            let bytes = slot.count_missing_bytes(closure);
            (slot.used_bytes + bytes <= PAGE_SIZE).then_some((bytes, position))
        });
        let position = candidates.min().map_or(self.slots.len(), |(_, position)| position);
        if position == self.slots.len() {
            self.contents[position].fill(0);
            self.slots.push(SlotPages::default());
        }
        let SlotPages { addresses, record_indexes, used_bytes } = &mut self.slots[position];
        let mut append = |fields: &[&[u8]]| {
            append_fields(&mut self.contents[position], used_bytes, fields).expect("the slot has room")
        };
        append(&[&[PAGE_TAG], &index.0.to_le_bytes(), &address.to_le_bytes(), &checksum.to_le_bytes()]);
        for (index, range) in &closure.records {
            if !record_indexes.contains(index) {
                append(&[&closure.bytes[range.clone()]]);
                record_indexes.push(*index);
            }
        }
        addresses.push(address);
    }

    /// Gives an incompressible page a slot of its own. The packer must not be full.
    pub fn add_page(&mut self, address: usize, page: &Page) {
        self.contents[self.slots.len()] = *page;
        self.slots.push(SlotPages {
            addresses: vec![address],
            record_indexes: Vec::new(),
            used_bytes: PAGE_SIZE,
        });
    }

    /// Yields each slot with its content, and empties the packer.
    pub fn drain_slots(&mut self) -> impl Iterator<Item = (SlotPages, &Page)> {
        self.slots.drain(..).zip(self.contents.iter())
    }
}
