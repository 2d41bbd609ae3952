//! Builds one segment from records or blocks. Several threads can append to it at once, each to its own indexes.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use coldpool_linux::memfd::{SealedFile, get_inode_number};
use zerocopy::IntoBytes;
use zerocopy::little_endian::U32;

use crate::byte_buffer::ByteBuffer;
use crate::codec::split_base_ids;
use crate::format::narrow_offset;
use crate::record::{Descriptor, GroupEntry, MAX_SEGMENT_BASES};
use crate::{
    Base, BaseId, BlockEntry, DomainId, Encoding, EncodingSet, Fingerprint, GROUP_PAGES, HEADER_SIZE, Header,
    MAX_RECORD_SIZE, MAX_SEGMENT_PAGES, PageIndex, ProposedPage, Record, Reference, SegmentFormat, SegmentId,
};

/// Writers of one file exclude each other in the kernel, so an appender collects this much for one call.
const FLUSH_BYTES: usize = 96 << 10;

/// Where the bytes of a new segment go.
pub trait SegmentSink {
    fn write_bytes(&self, offset: usize, bytes: &[u8]) -> io::Result<()>;
}

impl SegmentSink for File {
    fn write_bytes(&self, offset: usize, bytes: &[u8]) -> io::Result<()> {
        self.write_all_at(bytes, offset as u64)
    }
}

struct Tables {
    end_offset: usize,
    encodings: EncodingSet,
    has_references: bool,
    base_ids: Vec<BaseId>,
    /// One for each of `base_ids`.
    base_savings: Vec<U32>,
    entries: Vec<u8>,
    fingerprints: Vec<Fingerprint>,
}

pub struct SegmentWriter<S = File> {
    sink: S,
    format: SegmentFormat,
    tables: Mutex<Tables>,
}

impl<S: SegmentSink> SegmentWriter<S> {
    pub fn new(sink: S, format: SegmentFormat) -> Self {
        let tables = Tables {
            end_offset: HEADER_SIZE,
            encodings: if format == SegmentFormat::Records { EncodingSet::RECORDS } else { EncodingSet(0) },
            has_references: false,
            base_ids: Vec::new(),
            base_savings: Vec::new(),
            entries: Vec::new(),
            fingerprints: Vec::new(),
        };
        Self { sink, format, tables: Mutex::new(tables) }
    }

    pub fn get_sink(&self) -> &S {
        &self.sink
    }

    fn lock_tables(&self) -> MutexGuard<'_, Tables> {
        self.tables.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Returns the position of `id` in the segment's list of bases.
    fn add_base(&self, id: BaseId) -> io::Result<u8> {
        let Tables { base_ids: ids, base_savings, .. } = &mut *self.lock_tables();
        let position = ids.iter().position(|other| *other == id).unwrap_or(ids.len());
        if position == MAX_SEGMENT_BASES {
            return Err(io::Error::other(format!("a segment refers to at most {MAX_SEGMENT_BASES} bases")));
        }
        ids.extend((position == ids.len()).then_some(id));
        base_savings.resize(ids.len(), U32::ZERO);
        Ok(position.try_into().expect("MAX_SEGMENT_BASES is below 256"))
    }

    /// Writes the tables and the header. Every appender must have been flushed without an error.
    pub fn finish(
        self,
        id: SegmentId,
        domain_id: DomainId,
        is_recompressed: bool,
    ) -> io::Result<(S, Header)> {
        let Tables {
            mut end_offset,
            encodings,
            has_references,
            base_ids,
            base_savings,
            entries,
            fingerprints,
        } = self.tables.into_inner().unwrap_or_else(PoisonError::into_inner);
        let counts =
            (base_ids.len().try_into().expect("add_base limits the bases"), fingerprints.len() / GROUP_PAGES);
        let base_savings = if self.format == SegmentFormat::Records { base_savings.as_bytes() } else { &[] };
        let table_offset = end_offset + base_savings.len() + base_ids.as_bytes().len();
        let header =
            Header::new((id, domain_id), encodings, (is_recompressed, has_references), counts, table_offset);
        for bytes in [base_savings, base_ids.as_bytes(), &entries, fingerprints.as_bytes()] {
            self.sink.write_bytes(end_offset, bytes)?;
            end_offset += bytes.len();
        }
        self.sink.write_bytes(0, header.as_bytes())?;
        Ok((self.sink, header))
    }
}

impl SegmentWriter {
    /// Like [`Self::finish`], and then seals the file, which is a memfd.
    pub fn seal(self, domain_id: DomainId, is_recompressed: bool) -> io::Result<SealedFile> {
        let id = SegmentId(get_inode_number(&self.sink)?);
        let (file, header) = self.finish(id, domain_id, is_recompressed)?;
        // Frees the rest of the last huge page, if tmpfs uses those.
        file.set_len(header.get_size() as u64)?;
        SealedFile::seal(file)
    }
}

/// Collects the records or blocks of consecutive page indexes for one [`SegmentWriter`].
#[derive(Default)]
pub struct Appender {
    /// The index of the first page that has not been flushed.
    first_index: usize,
    bytes: ByteBuffer,
    fingerprints: Vec<Fingerprint>,
    descriptors: Vec<Descriptor>,
    /// Each block's encoding, size and page count.
    blocks: Vec<(Encoding, usize, usize)>,
    /// The bases that records may refer to, and what each has saved since the last flush.
    bases: Vec<(Arc<Base>, usize)>,
    /// Saves the writer's lock for most references to a base.
    last_base: Option<(BaseId, u8)>,
    has_references: bool,
    flushed_bytes: usize,
}

impl Appender {
    /// The first page gets the first index of group `group_index`.
    pub fn new(group_index: usize, bases: &[Arc<Base>]) -> Self {
        let bases = bases.iter().map(|base| (base.clone(), 0)).collect();
        Self { first_index: group_index * GROUP_PAGES, bases, ..Self::default() }
    }

    /// Like [`Self::default`], but only for records, and no core dump includes them.
    pub fn map() -> io::Result<Self> {
        let bytes = ByteBuffer::map(FLUSH_BYTES + GROUP_PAGES * MAX_RECORD_SIZE, 0)?;
        Ok(Self { bytes, ..Self::default() })
    }

    /// Like [`Self::new`] with group 0, but keeps the buffer.
    pub fn restart(&mut self, bases: &[Arc<Base>]) {
        self.bytes.clear();
        *self = Self { bytes: std::mem::take(&mut self.bytes), ..Self::new(0, bases) };
    }

    /// Flushes, and gives the next page `index`, which is the first of a group.
    pub fn continue_at<S: SegmentSink>(
        &mut self,
        writer: &SegmentWriter<S>,
        index: PageIndex,
    ) -> io::Result<()> {
        assert!(index.to_usize().is_multiple_of(GROUP_PAGES));
        self.flush(writer).map(|()| self.first_index = index.to_usize())
    }

    pub fn get_next_index(&self) -> PageIndex {
        PageIndex::from_usize(self.first_index + self.fingerprints.len())
    }

    /// The size of all records or blocks so far.
    pub fn get_byte_count(&self) -> usize {
        self.flushed_bytes + self.bytes.len()
    }

    /// Returns the record's index. A record that only others need has [`Fingerprint::UNUSED`].
    pub fn append_record<S: SegmentSink>(
        &mut self,
        writer: &SegmentWriter<S>,
        record: &Record<'_>,
        fingerprint: Fingerprint,
    ) -> io::Result<PageIndex> {
        self.append_with_saving(writer, record, fingerprint, Base::get_stored_size)
    }

    /// Like [`Self::append_record`] for a page that equals `page`, without a read of its base.
    pub fn append_base_page<S: SegmentSink>(
        &mut self,
        writer: &SegmentWriter<S>,
        page: ProposedPage,
        fingerprint: Fingerprint,
    ) -> io::Result<PageIndex> {
        self.append_with_saving(writer, &Record::from_base_page(page.location), fingerprint, |_, _| {
            page.stored_size
        })
    }

    fn append_with_saving<S: SegmentSink>(
        &mut self,
        writer: &SegmentWriter<S>,
        record: &Record<'_>,
        fingerprint: Fingerprint,
        get_stored_size: impl Fn(&Base, PageIndex) -> usize,
    ) -> io::Result<PageIndex> {
        assert_eq!(writer.format, SegmentFormat::Records);
        let index = self.get_next_index();
        let get_position = |id| match self.last_base {
            Some((last_id, position)) if last_id == id => Ok(position),
            _ => writer.add_base(id).inspect(|position| self.last_base = Some((id, *position))),
        };
        self.descriptors.push(record.serialize(index, get_position, &mut self.bytes)?);
        self.has_references |=
            record.references.iter().any(|reference| matches!(reference, Reference::Segment(_)));
        // Without the base, the page would take about as much as the base's page does.
        if let Some(location) = record.references.iter().find_map(|reference| match reference {
            Reference::Base(location) => Some(location),
            Reference::Segment(_) => None,
        }) && let Some((base, saved_bytes)) =
            self.bases.iter_mut().find(|(base, _)| base.get_id() == location.base)
        {
            *saved_bytes += get_stored_size(base, location.page).saturating_sub(record.get_size());
        }
        self.fingerprints.push(fingerprint);
        self.flush_if_full(writer).map(|()| index)
    }

    /// Returns the index of the block's first page. `fingerprints` has one element for each of its pages.
    pub fn append_block<S: SegmentSink>(
        &mut self,
        writer: &SegmentWriter<S>,
        (encoding, bytes): (Encoding, &[u8]),
        fingerprints: &[Fingerprint],
    ) -> io::Result<PageIndex> {
        assert!(writer.format == SegmentFormat::Blocks && fingerprints.len() <= GROUP_PAGES);
        let index = self.get_next_index();
        let ids = split_base_ids(bytes).filter(|_| encoding == Encoding::BaseRelative);
        ids.into_iter().flat_map(|(ids, _)| ids).try_for_each(|id| writer.add_base(*id).map(drop))?;
        self.bytes.extend_from_slice(bytes);
        self.blocks.push((encoding, bytes.len(), fingerprints.len()));
        self.fingerprints.extend(fingerprints);
        self.fingerprints.resize(self.blocks.len() * GROUP_PAGES, Fingerprint::UNUSED);
        self.flush_if_full(writer).map(|()| index)
    }

    fn flush_if_full<S: SegmentSink>(&mut self, writer: &SegmentWriter<S>) -> io::Result<()> {
        let is_full = self.bytes.len() >= FLUSH_BYTES && self.fingerprints.len().is_multiple_of(GROUP_PAGES);
        if is_full { self.flush(writer) } else { Ok(()) }
    }

    /// Writes what has been collected. The remaining indexes of the last group stay unused.
    pub fn flush<S: SegmentSink>(&mut self, writer: &SegmentWriter<S>) -> io::Result<()> {
        if self.fingerprints.is_empty() {
            return Ok(());
        }
        self.fingerprints.resize(self.fingerprints.len().next_multiple_of(GROUP_PAGES), Fingerprint::UNUSED);
        let (end_index, entry_size) =
            (self.first_index + self.fingerprints.len(), writer.format.get_entry_size());
        assert!(end_index <= MAX_SEGMENT_PAGES);
        let mut tables = writer.lock_tables();
        let start_offset = tables.end_offset;
        tables.end_offset += self.bytes.len();
        if end_index > tables.fingerprints.len() {
            tables.fingerprints.resize(end_index, Fingerprint::UNUSED);
            tables.entries.resize(end_index / GROUP_PAGES * entry_size, 0);
        }
        tables.fingerprints[self.first_index..end_index].copy_from_slice(&self.fingerprints);
        for (base, saved_bytes) in &mut self.bases {
            if let Some(position) = tables.base_ids.iter().position(|id| *id == base.get_id()) {
                tables.base_savings[position] += narrow_offset(std::mem::take(saved_bytes));
            }
        }
        tables.has_references |= self.has_references;
        tables.encodings.0 |= self.blocks.iter().fold(0, |set, (encoding, ..)| set | 1 << *encoding as u8);
        let mut rows = tables.entries[self.first_index / GROUP_PAGES * entry_size..].chunks_mut(entry_size);
        let mut offset = start_offset;
        for (descriptors, row) in self.descriptors.chunks(GROUP_PAGES).zip(&mut rows) {
            let mut entry = GroupEntry { offset: narrow_offset(offset), ..GroupEntry::default() };
            entry.descriptors[..descriptors.len()].copy_from_slice(descriptors);
            row.copy_from_slice(entry.as_bytes());
            offset = entry.get_offset(GROUP_PAGES);
        }
        for (&(encoding, size, page_count), row) in self.blocks.iter().zip(rows) {
            let bytes = &self.bytes[offset - start_offset..][..size];
            row.copy_from_slice(BlockEntry::new(offset, encoding, page_count, bytes).as_bytes());
            offset += size;
        }
        drop(tables);
        writer.sink.write_bytes(start_offset, &self.bytes)?;
        (self.first_index, self.flushed_bytes) = (end_index, self.get_byte_count());
        self.bytes.clear();
        self.fingerprints.clear();
        self.descriptors.clear();
        self.blocks.clear();
        Ok(())
    }
}
