//! Builds one segment from groups of blocks that several workers encode at the same time.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use coldpool_linux::memfd::{SealedFile, create_memfd};
use coldpool_linux::thread::Yielder;
use coldpool_segment::{
    Base, BaseLocation, BlockEncoder, BlockEntry, CompressionProfile, DomainId, Encoding, EncodingSet,
    Fingerprint, HEADER_SIZE, Page, PageIndex, PageReader, ReadError, SegmentId, SegmentTables,
};
use parking_lot::Mutex;
use zerocopy::IntoBytes;

use super::segment_file::{SegmentFile, SegmentView};

/// Limit on the pages that a worker holds at once.
pub const GROUP_PAGES: usize = 64;

/// A page that is stored as a reference, and so is never read.
#[derive(Clone, Copy)]
pub struct BasePage {
    location: BaseLocation,
    fingerprint: Fingerprint,
}

/// Returns those of `items` whose page no base has.
pub fn select_other_pages<T: Copy>(items: &[T], base_pages: &[Option<BasePage>]) -> Vec<T> {
    items.iter().zip(base_pages).filter(|(_, base_page)| base_page.is_none()).map(|(item, _)| *item).collect()
}

/// Consecutive blocks that are written with one call, because writers of one file exclude each other in the kernel.
pub struct Group {
    encoder: BlockEncoder,
    bytes: Vec<u8>,
    /// Each block's encoding, range in `bytes` and fingerprints.
    blocks: Vec<(Encoding, Range<usize>, Vec<Fingerprint>)>,
    yielder: Yielder,
}

impl Group {
    pub fn new(profile: CompressionProfile, encodings: EncodingSet, bases: &[Arc<Base>]) -> Self {
        Self {
            encoder: BlockEncoder::with_bases(profile, encodings, bases),
            bytes: Vec::new(),
            blocks: Vec::new(),
            yielder: Yielder::default(),
        }
    }

    pub fn get_byte_count(&self) -> usize {
        self.bytes.len()
    }

    pub fn find_base_pages(&mut self, fingerprints: &[Fingerprint]) -> Vec<Option<BasePage>> {
        let locations = self.encoder.find_base_pages(fingerprints).into_iter().zip(fingerprints);
        locations
            .map(|(location, &fingerprint)| Some(BasePage { location: location?, fingerprint }))
            .collect()
    }

    /// Appends a block, which consumes one of `other_pages` for each `None` in `base_pages`.
    pub fn encode_block(&mut self, base_pages: &[Option<BasePage>], other_pages: &mut &[Page]) {
        let (start, all_pages) = (self.bytes.len(), *other_pages);
        let mut hash_next_page =
            || Fingerprint::compute(other_pages.split_off_first().expect("the page was read"));
        let (locations, fingerprints): (Vec<_>, _) = base_pages
            .iter()
            .map(|page| {
                page.map_or_else(|| (None, hash_next_page()), |page| (Some(page.location), page.fingerprint))
            })
            .unzip();
        let pages = &all_pages[..all_pages.len() - other_pages.len()];
        let (encoding, bytes) = self.encoder.encode_partial_block(&locations, pages);
        self.bytes.extend_from_slice(bytes);
        self.blocks.push((encoding, start..self.bytes.len(), fingerprints));
        self.yielder.yield_if_due();
    }

    /// Appends the block of `view` that starts with `first_page`, without decoding it.
    pub fn copy_block(
        &mut self,
        view: &SegmentView<'_>,
        first_page: PageIndex,
        reader: &mut PageReader,
    ) -> Result<(), ReadError> {
        let page = reader.read_encoded_page(view, &view.segment.header, first_page)?;
        let (start, fingerprints) =
            (self.bytes.len(), &view.segment.as_ref()[first_page.to_usize()..][..page.block_page_count]);
        self.bytes.extend_from_slice(page.block_bytes);
        self.blocks.push((page.encoding, start..self.bytes.len(), fingerprints.to_vec()));
        self.yielder.yield_if_due();
        Ok(())
    }
}

pub struct SegmentWriter {
    file: File,
    identity: DomainId,
    end_offset: AtomicUsize,
    tables: Mutex<SegmentTables>,
}

impl SegmentWriter {
    pub fn create(identity: DomainId, profile: CompressionProfile) -> io::Result<Self> {
        let (file, tables) = (create_memfd("coldpool-segment")?, Mutex::new(SegmentTables::new(profile)));
        Ok(Self { file, identity, end_offset: AtomicUsize::new(HEADER_SIZE), tables })
    }

    /// Empties `group` into the blocks from `first_block_index` on.
    pub fn write_group(&self, first_block_index: usize, group: &mut Group) -> io::Result<()> {
        let offset = self.end_offset.fetch_add(group.bytes.len(), Ordering::Relaxed);
        self.file.write_all_at(&group.bytes, offset as u64)?;
        for (index, (encoding, range, fingerprints)) in group.blocks.drain(..).enumerate() {
            let bytes = &group.bytes[range.clone()];
            let entry = BlockEntry::new(offset + range.start, encoding, fingerprints.len(), bytes);
            let mut tables = self.tables.lock();
            tables.set_block(first_block_index + index, entry, &fingerprints);
            tables.add_bases(encoding, bytes);
        }
        group.bytes.clear();
        Ok(())
    }

    /// Appends the tables, writes the header and seals the file. Every `write_group` must have succeeded.
    pub fn seal(self) -> io::Result<SegmentFile> {
        let (tables, table_offset) = (self.tables.into_inner(), self.end_offset.into_inner());
        let mut offset = table_offset;
        for bytes in tables.get_trailer() {
            self.file.write_all_at(bytes, offset as u64)?;
            offset += bytes.len();
        }
        let header = tables.build_header(SegmentId(self.file.metadata()?.ino()), self.identity, table_offset);
        self.file.write_all_at(header.as_bytes(), 0)?;
        // Frees the rest of the last huge page, if tmpfs uses those.
        self.file.set_len(offset as u64)?;
        SegmentFile::open(SealedFile::seal(self.file)?, self.identity)
    }
}
