//! Builds one segment from blocks that several workers encode at the same time.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use coldpool_linux::memfd::{SealedFile, create_memfd};
use coldpool_linux::thread::Yielder;
use coldpool_segment::{
    BlockEncoder, BlockEntry, DomainId, Effort, Encoding, EncodingSet, Fingerprint, HEADER_SIZE, Page,
    PageIndex, PageReader, SegmentId, SegmentTables,
};
use parking_lot::Mutex;
use zerocopy::IntoBytes;

use crate::segment_file::SegmentFile;

/// Limit on the pages that a worker holds at once.
pub const GROUP_PAGES: usize = 64;

/// The bytes of blocks that some writers may still write. It keeps them within what the budget has set aside.
#[derive(Clone)]
pub struct WriteLimit(Arc<AtomicUsize>);

impl WriteLimit {
    pub fn new(bytes: usize) -> Self {
        Self(Arc::new(AtomicUsize::new(bytes)))
    }

    fn consume(&self, bytes: usize) -> io::Result<()> {
        let result =
            self.0.try_update(Ordering::Relaxed, Ordering::Relaxed, |remaining| remaining.checked_sub(bytes));
        result.map(drop).map_err(|_| {
            io::Error::new(io::ErrorKind::QuotaExceeded, "the segment outgrew its reserved memory")
        })
    }
}

struct EncodedBlock {
    encoding: Encoding,
    /// The block's bytes within the output of its group.
    range: Range<usize>,
    fingerprints: Vec<Fingerprint>,
}

/// Collects the consecutive blocks that one call writes.
#[derive(Default)]
struct GroupBuilder {
    output: Vec<u8>,
    blocks: Vec<EncodedBlock>,
    yielder: Yielder,
}

impl GroupBuilder {
    fn append_block(&mut self, encoding: Encoding, bytes: &[u8], fingerprints: Vec<Fingerprint>) {
        let start = self.output.len();
        self.output.extend_from_slice(bytes);
        self.blocks.push(EncodedBlock { encoding, range: start..self.output.len(), fingerprints });
        self.yielder.yield_if_due();
    }
}

pub struct SegmentWriter {
    file: File,
    id: SegmentId,
    domain_id: DomainId,
    effort: Effort,
    limit: WriteLimit,
    end_offset: AtomicUsize,
    tables: Mutex<SegmentTables>,
}

impl SegmentWriter {
    pub fn create(domain_id: DomainId, effort: Effort, limit: WriteLimit) -> io::Result<Self> {
        let file = create_memfd("coldpool-segment")?;
        let id = SegmentId(file.metadata()?.ino());
        let tables = Mutex::new(SegmentTables::new(effort));
        Ok(Self { file, id, domain_id, effort, limit, end_offset: AtomicUsize::new(HEADER_SIZE), tables })
    }

    pub fn get_id(&self) -> SegmentId {
        self.id
    }

    /// Encodes `blocks` as the blocks from `first_block_index` on. Each element names one page, and
    /// `load_pages` fetches up to [`GROUP_PAGES`] of them at a time.
    pub fn write_blocks<T: Copy>(
        &self,
        encodings: EncodingSet,
        first_block_index: usize,
        blocks: &[impl AsRef<[T]>],
        mut load_pages: impl FnMut(&[T], &mut [Page]) -> io::Result<()>,
        buffer: &mut [Page],
    ) -> io::Result<()> {
        let mut encoder = BlockEncoder::new(self.effort, encodings);
        self.write_groups(first_block_index, blocks, |group, builder| {
            let sources: Vec<T> = group.iter().flat_map(AsRef::as_ref).copied().collect();
            load_pages(&sources, &mut buffer[..sources.len()])?;
            let mut remaining = &*buffer;
            for block in group {
                let pages =
                    remaining.split_off(..block.as_ref().len()).expect("the buffer holds the whole group");
                let fingerprints = pages.iter().map(Fingerprint::compute).collect();
                let (encoding, bytes) = encoder.encode_block(pages);
                builder.append_block(encoding, bytes, fingerprints);
            }
            Ok(())
        })
    }

    /// Whether the blocks of `file` are valid blocks of this segment, whose holders decode `encodings`.
    pub fn can_copy_from(&self, file: &SegmentFile, encodings: EncodingSet) -> bool {
        file.header.is_settled() == (self.effort == Effort::Dense)
            && file.header.get_pages_per_block() == self.effort.get_pages_per_block()
            && encodings.contains_all(file.header.get_encodings())
    }

    /// Like [`Self::write_blocks`], for blocks that are encoded already. Each of `blocks` is a file that
    /// satisfies [`Self::can_copy_from`], and the first page of a block in it.
    pub fn copy_blocks(
        &self,
        first_block_index: usize,
        blocks: &[(&SegmentFile, PageIndex)],
        reader: &mut PageReader,
    ) -> io::Result<()> {
        self.write_groups(first_block_index, blocks, |group, builder| {
            for (file, first_page) in group {
                let page = reader
                    .read_encoded_page(file.file.get_file(), &file.header, *first_page)
                    .map_err(io::Error::other)?;
                let fingerprints = &file.get_fingerprints()[first_page.to_usize()..][..page.block_page_count];
                builder.append_block(page.encoding, page.block_bytes, fingerprints.to_vec());
            }
            Ok(())
        })
    }

    /// Writes `blocks` in groups of up to [`GROUP_PAGES`]. `build_group` must append one block per element.
    fn write_groups<B>(
        &self,
        first_block_index: usize,
        blocks: &[B],
        mut build_group: impl FnMut(&[B], &mut GroupBuilder) -> io::Result<()>,
    ) -> io::Result<()> {
        let (mut block_index, mut builder) = (first_block_index, GroupBuilder::default());
        for group in blocks.chunks(GROUP_PAGES / self.effort.get_pages_per_block()) {
            build_group(group, &mut builder)?;
            let GroupBuilder { output, blocks: encoded_blocks, .. } = &mut builder;
            self.limit.consume(output.len())?;
            let offset = self.end_offset.fetch_add(output.len(), Ordering::Relaxed);
            // Writers of one file exclude each other in the kernel, so a group takes one call.
            self.file.write_all_at(output, offset as u64)?;
            for EncodedBlock { encoding, range, fingerprints } in encoded_blocks.drain(..) {
                let entry =
                    BlockEntry::new(offset + range.start, encoding, fingerprints.len(), &output[range]);
                self.tables.lock().set_block(block_index, entry, &fingerprints);
                block_index += 1;
            }
            output.clear();
        }
        Ok(())
    }

    /// Appends the tables, writes the header and seals the file. Every `write_blocks` must have succeeded.
    pub fn seal(self) -> io::Result<SegmentFile> {
        let (tables, table_offset) = (self.tables.into_inner(), self.end_offset.into_inner());
        let [block_table, fingerprints] = tables.get_trailer();
        self.file.write_all_at(block_table, table_offset as u64)?;
        self.file.write_all_at(fingerprints, (table_offset + block_table.len()) as u64)?;
        self.file.write_all_at(tables.build_header(self.id, self.domain_id, table_offset).as_bytes(), 0)?;
        SegmentFile::open(SealedFile::seal(self.file)?, self.domain_id).map_err(io::Error::other)
    }
}
