//! Builds and reads whole segments in memory. The fuzz target and the mock service share this file.

use coldpool_segment::{
    BlockEncoder, BlockEntry, DomainId, Effort, Encoding, EncodingSet, Fingerprint, HEADER_SIZE, Page,
    PageIndex, PageReader, ReadError, SegmentId, SegmentTables, read_header,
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

pub fn encode_blocks(effort: Effort, encodings: EncodingSet, pages: &[Page]) -> Vec<StoredBlock> {
    let mut encoder = BlockEncoder::new(effort, encodings);
    let encode_block = |pages: &[Page]| {
        let (encoding, bytes) = encoder.encode_block(pages);
        let fingerprints = pages.iter().map(Fingerprint::compute).collect();
        StoredBlock { encoding, bytes: bytes.to_vec(), fingerprints }
    };
    pages.chunks(effort.get_pages_per_block()).map(encode_block).collect()
}

/// Lays out `blocks` with valid checksums, whether or not their bytes decode.
pub fn assemble_segment(
    id: SegmentId,
    domain_id: DomainId,
    effort: Effort,
    blocks: &[StoredBlock],
) -> Vec<u8> {
    let mut segment = vec![0; HEADER_SIZE];
    let mut tables = SegmentTables::new(effort);
    for (block_index, block) in blocks.iter().enumerate() {
        let entry = BlockEntry::new(segment.len(), block.encoding, block.fingerprints.len(), &block.bytes);
        tables.set_block(block_index, entry, &block.fingerprints);
        segment.extend(&block.bytes);
    }
    let header = tables.build_header(id, domain_id, segment.len());
    segment[..HEADER_SIZE].copy_from_slice(header.as_bytes());
    segment.extend(tables.get_trailer().concat());
    segment
}

/// Returns the result of reading each page index, or the error that rejects the header.
pub fn read_segment(segment: &[u8]) -> Result<Vec<Result<Page, ReadError>>, ReadError> {
    let header = read_header(segment, segment.len(), SEGMENT_ID, DOMAIN_ID)?;
    let mut reader = PageReader::default();
    let indexes = (0..header.get_index_count()).map(PageIndex::from_usize);
    Ok(indexes.map(|index| reader.read_page(segment, &header, index).copied()).collect())
}

/// The encodings that this build knows.
pub fn list_encodings() -> Vec<Encoding> {
    (0..=u8::MAX).filter_map(Encoding::from_code).collect()
}
