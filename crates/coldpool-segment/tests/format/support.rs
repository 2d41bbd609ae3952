//! Builds and reads whole segments in memory. The fuzz target and the mock service share this file.

use std::io::{self, Cursor};
use std::sync::Arc;

use coldpool_segment::{
    Base, BaseBuilder, BaseCodec, BaseError, BaseId, BasePageEncoder, BlockEncoder, BlockEntry,
    CompressionProfile, DomainId, Encoding, EncodingSet, Fingerprint, HEADER_SIZE, Page, PageIndex,
    PageReader, ReadError, SegmentId, SegmentSource, SegmentTables, read_base_ids, read_header,
};
use zerocopy::IntoBytes;

pub const SEGMENT_ID: SegmentId = SegmentId(0x0102_0304_0506_0708);
pub const DOMAIN_ID: DomainId = DomainId(0x1112_1314_1516_1718_2122_2324_2526_2728);

pub struct StoredBlock {
    pub encoding: Encoding,
    pub bytes: Vec<u8>,
    /// One for each page that the block claims to hold.
    pub fingerprints: Vec<Fingerprint>,
}

pub fn encode_blocks(
    profile: CompressionProfile,
    encodings: EncodingSet,
    pages: &[Page],
) -> Vec<StoredBlock> {
    encode_blocks_with(BlockEncoder::new(profile, encodings), profile, pages)
}

pub fn encode_blocks_with(
    mut encoder: BlockEncoder,
    profile: CompressionProfile,
    pages: &[Page],
) -> Vec<StoredBlock> {
    let encode_block = |pages: &[Page]| {
        let (encoding, bytes) = encoder.encode_block(pages);
        let fingerprints = pages.iter().map(Fingerprint::compute).collect();
        StoredBlock { encoding, bytes: bytes.to_vec(), fingerprints }
    };
    pages.chunks(profile.get_pages_per_block()).map(encode_block).collect()
}

/// Lays out `blocks` with valid checksums, whether or not their bytes decode.
pub fn assemble_segment(
    id: SegmentId,
    domain_id: DomainId,
    profile: CompressionProfile,
    blocks: &[StoredBlock],
) -> Vec<u8> {
    let mut segment = vec![0; HEADER_SIZE];
    let mut tables = SegmentTables::new(profile);
    for (block_index, block) in blocks.iter().enumerate() {
        let entry = BlockEntry::new(segment.len(), block.encoding, block.fingerprints.len(), &block.bytes);
        tables.set_block(block_index, entry, &block.fingerprints);
        tables.add_bases(block.encoding, &block.bytes);
        segment.extend(&block.bytes);
    }
    let header = tables.build_header(id, domain_id, segment.len());
    segment[..HEADER_SIZE].copy_from_slice(header.as_bytes());
    segment.extend(tables.get_trailer().concat());
    segment
}

/// Returns the result of reading each page index, or the error that rejects the header.
pub fn read_segment(segment: &[u8]) -> Result<Vec<Result<Page, ReadError>>, ReadError> {
    read_segment_with_bases(segment, &[])
}

/// A segment with the bases that it lists, as a client holds it.
pub struct PinnedSegment<'a> {
    bytes: &'a [u8],
    bases: Vec<&'a Base>,
}

impl<'a> PinnedSegment<'a> {
    pub fn open(
        bytes: &'a [u8],
        bases: &'a [Arc<Base>],
    ) -> Result<(Self, coldpool_segment::Header), ReadError> {
        let header = read_header(bytes, bytes.len(), SEGMENT_ID, DOMAIN_ID)?;
        let ids = read_base_ids(bytes, &header)?;
        let bases = bases.iter().map(Arc::as_ref).filter(|base| ids.contains(&base.get_id())).collect();
        Ok((Self { bytes, bases }, header))
    }
}

impl SegmentSource for PinnedSegment<'_> {
    fn read_bytes(&self, offset: usize, buffer: &mut [u8]) -> io::Result<()> {
        self.bytes.read_bytes(offset, buffer)
    }

    fn find_base(&self, id: BaseId) -> Option<&Base> {
        self.bases.iter().copied().find(|base| base.get_id() == id)
    }
}

pub fn read_segment_with_bases(
    segment: &[u8],
    bases: &[Arc<Base>],
) -> Result<Vec<Result<Page, ReadError>>, ReadError> {
    let (segment, header) = PinnedSegment::open(segment, bases)?;
    let mut reader = PageReader::default();
    let indexes = (0..header.get_index_count()).map(PageIndex::from_usize);
    Ok(indexes.map(|index| reader.read_page(&segment, &header, index).copied()).collect())
}

pub fn build_base(codec: BaseCodec, pages: &[Page]) -> Vec<u8> {
    let (mut bytes, mut encoder) = (Vec::new(), BasePageEncoder::new(codec));
    let mut builder = BaseBuilder::new(Cursor::new(&mut bytes), codec).unwrap();
    pages.iter().for_each(|page| builder.add_page(&encoder.encode_page(page)).unwrap());
    builder.finish().unwrap();
    bytes
}

pub fn open_base(bytes: &[u8]) -> Result<Arc<Base>, BaseError> {
    Ok(Arc::new(Base::open(bytes.to_vec(), bytes.len())?))
}

/// The encodings that this build knows.
pub fn list_encodings() -> Vec<Encoding> {
    (0..=u8::MAX).filter_map(Encoding::from_code).collect()
}
