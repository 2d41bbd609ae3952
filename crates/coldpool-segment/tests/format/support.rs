//! Builds and reads whole segments in memory. The fuzz target and the mock service share this file.

use std::cell::RefCell;
use std::io::{self, Cursor};
use std::sync::Arc;

use coldpool_segment::{
    Appender, Base, BaseBuilder, BaseCodec, BaseError, BaseId, BaseMatcher, BasePageEncoder, BlockEncoder,
    DenseEncoder, DomainId, Encoding, EncodingSet, FastCodec, FastEncoder, Fingerprint, GROUP_PAGES, Header,
    Page, PageIndex, PageReader, ReadError, Record, SegmentFormat, SegmentId, SegmentSink, SegmentSource,
    SegmentWriter, read_base_ids, read_header,
};

pub const SEGMENT_ID: SegmentId = SegmentId(0x0102_0304_0506_0708);
pub const DOMAIN_ID: DomainId = DomainId(0x1112_1314_1516_1718_2122_2324_2526_2728);

pub const IDENTITY: (SegmentId, DomainId) = (SEGMENT_ID, DOMAIN_ID);

/// The ways in which this build stores pages.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tier {
    Blocks,
    Lz4,
    Zstd,
    Dense,
}

pub const TIERS: &[Tier] = &[Tier::Blocks, Tier::Lz4, Tier::Zstd, Tier::Dense];

#[derive(Default)]
pub struct Buffer(RefCell<Vec<u8>>);

impl SegmentSink for Buffer {
    fn write_bytes(&self, offset: usize, bytes: &[u8]) -> io::Result<()> {
        let mut cursor = Cursor::new(self.0.take());
        cursor.set_position(offset as u64);
        io::Write::write_all(&mut cursor, bytes).map(|()| drop(self.0.replace(cursor.into_inner())))
    }
}

/// Lays out records or blocks with valid checksums, whether or not their bytes decode.
pub struct SegmentBuilder {
    writer: SegmentWriter<Buffer>,
    appender: Appender,
}

impl SegmentBuilder {
    pub fn new(format: SegmentFormat) -> Self {
        Self { writer: SegmentWriter::new(Buffer::default(), format), appender: Appender::new(0, &[]) }
    }

    pub fn add_record(&mut self, record: &Record<'_>, fingerprint: Fingerprint) -> PageIndex {
        self.appender.append_record(&self.writer, record, fingerprint).unwrap()
    }

    pub fn add_block(&mut self, block: (Encoding, &[u8]), fingerprints: &[Fingerprint]) {
        self.appender.append_block(&self.writer, block, fingerprints).unwrap();
    }

    pub fn finish(mut self, (id, domain_id): (SegmentId, DomainId), is_recompressed: bool) -> Vec<u8> {
        self.appender.flush(&self.writer).unwrap();
        self.writer.finish(id, domain_id, is_recompressed).unwrap().0.0.into_inner()
    }
}

pub fn encode_segment(
    identity: (SegmentId, DomainId),
    tier: Tier,
    bases: &[Arc<Base>],
    pages: &[Page],
) -> Vec<u8> {
    let encodings = if tier == Tier::Blocks { EncodingSet::BLOCKS } else { EncodingSet::SUPPORTED };
    let mut builder = SegmentBuilder::new(SegmentFormat::select(encodings));
    builder.appender = Appender::new(0, bases);
    let fingerprints: Vec<_> = pages.iter().map(Fingerprint::compute).collect();
    let base_pages = BaseMatcher::new(encodings, bases).find_equal_pages(&fingerprints);
    if tier == Tier::Blocks {
        for (index, base_pages) in (0..).step_by(GROUP_PAGES).zip(base_pages.chunks(GROUP_PAGES)) {
            let other_pages =
                pages[index..].iter().zip(base_pages).filter(|(_, base_page)| base_page.is_none());
            let other_pages: Vec<_> = other_pages.map(|(page, _)| *page).collect();
            let fingerprints = &fingerprints[index..][..base_pages.len()];
            builder.add_block(BlockEncoder::default().encode_block(base_pages, &other_pages), fingerprints);
        }
        return builder.finish(identity, false);
    }
    let mut fast_encoder = FastEncoder::new(if tier == Tier::Lz4 { FastCodec::Lz4 } else { FastCodec::Zstd });
    let mut dense_encoder = (tier == Tier::Dense).then(|| DenseEncoder::new(bases, pages.len()));
    for (index, page) in pages.iter().enumerate() {
        let mut payload = Vec::new();
        let record = match (base_pages[index], &mut dense_encoder) {
            (Some(location), _) => Record::from_base_page(location),
            (None, None) => fast_encoder.encode_page(page),
            (None, Some(encoder)) => {
                let mut read_earlier = |index: PageIndex, page: &mut Page| {
                    *page = pages[index.to_usize()];
                    true
                };
                let references = encoder
                    .encode_page(PageIndex::from_usize(index), page, 0, &mut read_earlier, &mut payload)
                    .references;
                Record::from_dense_payload(page, references, &payload)
            }
        };
        builder.add_record(&record, fingerprints[index]);
    }
    builder.finish(identity, tier == Tier::Dense)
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
    pub fn open(bytes: &'a [u8], bases: &'a [Arc<Base>]) -> Result<(Self, Header), ReadError> {
        Self::open_with_id(bytes, SEGMENT_ID, bases)
    }

    pub fn open_with_id(
        bytes: &'a [u8],
        id: SegmentId,
        bases: &'a [Arc<Base>],
    ) -> Result<(Self, Header), ReadError> {
        let header = read_header(bytes, bytes.len(), id, DOMAIN_ID)?;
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
