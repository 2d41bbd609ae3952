//! Fetches the bytes of records with few reads: it caches parts of the group table, and reads ahead of a sequence.

use std::io;
use std::ops::Range;

use coldpool_linux::mapping::MappedArray;
use zerocopy::IntoBytes;

use super::{ReadError, SegmentSource};
use crate::record::{GroupEntry, MAX_RECORD_SIZE, verify_checksum};
use crate::{GROUP_PAGES, Header, PageIndex, Record, SegmentId};

/// One read of the table covers 512 pages, and costs hardly more than a read of one entry.
const LINE_GROUPS: usize = 64;
const LINE_COUNT: usize = 8;
const WINDOW_SIZE: usize = 32 << 10;
/// Each record that continues a sequence makes the next read this much longer.
const READAHEAD_STEP: usize = 4 << 10;

pub type RecordBuffer = [u8; MAX_RECORD_SIZE];

pub struct RecordFetcher {
    /// A direct-mapped cache of the group table, with the segment and the line number of each line.
    lines: Vec<[GroupEntry; LINE_GROUPS]>,
    line_keys: [Option<(SegmentId, usize)>; LINE_COUNT],
    window: MappedArray<u8>,
    /// The segment and the file offsets of the bytes in `window`.
    window_key: (SegmentId, Range<usize>),
    last_page: Option<(SegmentId, PageIndex)>,
    readahead_bytes: usize,
}

impl RecordFetcher {
    pub fn new() -> io::Result<Self> {
        Ok(Self {
            lines: vec![[GroupEntry::default(); _]; LINE_COUNT],
            line_keys: [None; _],
            window: MappedArray::new(WINDOW_SIZE)?,
            window_key: (SegmentId(0), 0..0),
            last_page: None,
            readahead_bytes: 0,
        })
    }

    /// Notes that the caller wants page `index`, as opposed to one that another refers to.
    pub fn record_access(&mut self, header: &Header, index: PageIndex) {
        let is_sequential = self.last_page.replace((header.get_id(), index)).is_some_and(|(id, last)| {
            id == header.get_id() && index.to_usize().wrapping_sub(last.to_usize()) <= GROUP_PAGES
        });
        self.readahead_bytes =
            if is_sequential { (self.readahead_bytes + READAHEAD_STEP).min(WINDOW_SIZE) } else { 0 };
    }

    /// Copies the record of page `index` into `buffer`, verifies its checksum and parses it.
    pub fn fetch_record<'a>(
        &mut self,
        source: &(impl SegmentSource + ?Sized),
        header: &Header,
        index: PageIndex,
        buffer: &'a mut RecordBuffer,
    ) -> Result<Record<'a>, ReadError> {
        if let Some(record) = source.find_record(index) {
            let payload = buffer.get_mut(..record.payload.len()).ok_or(ReadError::Record(index))?;
            payload.copy_from_slice(record.payload);
            return Ok(Record { kind: record.kind, references: record.references, payload });
        }
        let (entry, position) = (self.read_entry(source, header, index)?, index.to_usize() % GROUP_PAGES);
        let (descriptor, offset) = (entry.descriptors[position], entry.get_offset(position));
        let bytes = &mut buffer[..descriptor.get_record_size().into()];
        if bytes.is_empty() {
            return Err(ReadError::MissingPage(index));
        }
        let is_cached = |(id, range): &(SegmentId, Range<usize>)| {
            *id == header.get_id() && range.start <= offset && offset + bytes.len() <= range.end
        };
        let length = self.readahead_bytes.min(header.get_entry_offset(0).saturating_sub(offset));
        if !is_cached(&self.window_key)
            && self.last_page == Some((header.get_id(), index))
            && length > bytes.len()
        {
            // A memory error in the bytes of other records must not fail this one.
            let is_read = source.read_bytes(offset, &mut self.window[..length]).is_ok();
            self.window_key = (header.get_id(), offset..offset + if is_read { length } else { 0 });
        }
        if is_cached(&self.window_key) {
            bytes.copy_from_slice(&self.window[offset - self.window_key.1.start..][..bytes.len()]);
        } else {
            source.read_bytes(offset, bytes)?;
        }
        let body = verify_checksum(index, descriptor, bytes).ok_or(ReadError::RecordChecksum(index))?;
        Record::parse(index, descriptor, body, |position| source.get_base_id(header, position))
            .ok_or(ReadError::Record(index))
    }

    fn read_entry(
        &mut self,
        source: &(impl SegmentSource + ?Sized),
        header: &Header,
        index: PageIndex,
    ) -> Result<GroupEntry, ReadError> {
        if index.to_usize() >= header.get_index_count() {
            return Err(ReadError::MissingPage(index));
        }
        let group = index.to_usize() / GROUP_PAGES;
        let line_number = group / LINE_GROUPS;
        let slot = (line_number + usize::from(header.get_id().0.to_le_bytes()[0])) % LINE_COUNT;
        let (line, key) = (&mut self.lines[slot], &mut self.line_keys[slot]);
        if *key != Some((header.get_id(), line_number)) {
            let first_group = line_number * LINE_GROUPS;
            let entries = &mut line[..LINE_GROUPS.min(header.get_block_count() - first_group)];
            *key = None;
            source.read_bytes(header.get_entry_offset(first_group), entries.as_mut_bytes())?;
            *key = Some((header.get_id(), line_number));
        }
        Ok(line[group % LINE_GROUPS])
    }
}
