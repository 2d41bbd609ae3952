//! Writes pages into a new segment in the fast tier, and seals segments.

use std::io;
use std::sync::Arc;

use coldpool_linux::memfd::{SealedFile, create_memfd};
use coldpool_segment::{
    Appender, Base, BaseLocation, BaseMatcher, BlockEncoder, DenseEncoder, DomainId, EncodingSet, FastCodec,
    FastEncoder, Fingerprint, GROUP_PAGES, Page, Record, SegmentFormat, SegmentWriter,
};

/// Limit on the pages that a worker holds at once.
pub const BUFFER_PAGES: usize = 64;

pub fn create_writer(encodings: EncodingSet) -> io::Result<SegmentWriter> {
    Ok(SegmentWriter::new(create_memfd("coldpool-segment")?, SegmentFormat::select(encodings)))
}

/// Appends the tables, writes the header and seals the file. Every appender must have been flushed.
pub fn seal_writer(
    writer: SegmentWriter,
    identity: DomainId,
    is_recompressed: bool,
) -> io::Result<SealedFile> {
    writer.seal(identity, is_recompressed)
}

/// Returns those of `items` whose page no base has.
pub fn select_other_pages<T: Copy>(items: &[T], base_pages: &[Option<BaseLocation>]) -> Vec<T> {
    items.iter().zip(base_pages).filter(|(_, base_page)| base_page.is_none()).map(|(item, _)| *item).collect()
}

enum Encoder {
    Records(FastEncoder),
    /// With the buffer for a payload.
    DenseRecords(Box<DenseEncoder>, Vec<u8>),
    Blocks(BlockEncoder),
}

/// Encodes the pages of requests for clients that decode the given encodings.
pub struct RequestEncoder {
    pub matcher: BaseMatcher,
    encoder: Encoder,
}

impl RequestEncoder {
    pub fn new(encodings: EncodingSet, codec: FastCodec, bases: &[Arc<Base>]) -> Self {
        let encoder = match SegmentFormat::select(encodings) {
            SegmentFormat::Records if codec == FastCodec::Dense => {
                Encoder::DenseRecords(Box::new(DenseEncoder::new(bases, BUFFER_PAGES)), Vec::new())
            }
            SegmentFormat::Records => Encoder::Records(FastEncoder::new(codec)),
            SegmentFormat::Blocks => Encoder::Blocks(BlockEncoder::default()),
        };
        Self { matcher: BaseMatcher::new(encodings, bases), encoder }
    }

    /// Appends one page for each of `base_pages`, which [`Self::matcher`] has found for the claimed `fingerprints`.
    /// Each `None` takes one of `other_pages`, and gets the fingerprint of those bytes.
    pub fn append_pages(
        &mut self,
        (writer, appender): (&SegmentWriter, &mut Appender),
        base_pages: &[Option<BaseLocation>],
        fingerprints: &mut [Fingerprint],
        mut other_pages: &[Page],
    ) -> io::Result<()> {
        for (base_pages, fingerprints) in
            base_pages.chunks(GROUP_PAGES).zip(fingerprints.chunks_mut(GROUP_PAGES))
        {
            let group_pages = other_pages;
            for (base_page, fingerprint) in base_pages.iter().zip(&mut *fingerprints) {
                let page =
                    base_page.is_none().then(|| other_pages.split_off_first().expect("the page was read"));
                *fingerprint = page.map_or(*fingerprint, Fingerprint::compute);
                let record = match (&mut self.encoder, page) {
                    (Encoder::Blocks(_), _) => continue,
                    (_, None) => Record::from_base_page(base_page.expect("there is a page or a base page")),
                    (Encoder::Records(encoder), Some(page)) => encoder.encode_page(page),
                    (Encoder::DenseRecords(encoder, payload), Some(page)) => {
                        payload.clear();
                        // The client may have changed its request since, so only the encoder's own copies can be references.
                        let record = encoder.encode_page(
                            appender.get_next_index(),
                            page,
                            0,
                            &mut |_, _| false,
                            payload,
                        );
                        Record::from_dense_payload(page, record.references, payload)
                    }
                };
                appender.append_record(writer, &record, *fingerprint)?;
            }
            if let Encoder::Blocks(encoder) = &mut self.encoder {
                let block =
                    encoder.encode_block(base_pages, &group_pages[..group_pages.len() - other_pages.len()]);
                appender.append_block(writer, block, fingerprints)?;
            }
        }
        Ok(())
    }
}
