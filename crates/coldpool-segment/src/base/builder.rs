//! Writes a base. Equal sequences of pages give equal files.

use std::io::{self, Seek, Write};

use ring::digest::{Context, SHA256};
use zerocopy::IntoBytes;
use zstd::zstd_safe::CCtx;

use super::BaseCodec;
use super::format::{BaseHeader, MAX_BASE_PAGES, PageEntry, compute_checksum};
use super::index::{Bucket, Features, build_index};
use crate::{Fingerprint, Page, PageIndex};

pub struct EncodedBasePage {
    fingerprint: Fingerprint,
    features: Features,
    bytes: Vec<u8>,
}

/// The slow part of building a base. Each thread needs its own.
pub struct BasePageEncoder {
    codec: BaseCodec,
    context: CCtx<'static>,
}

impl BasePageEncoder {
    pub fn new(codec: BaseCodec) -> Self {
        Self { codec, context: CCtx::create() }
    }

    pub fn encode_page(&mut self, page: &Page) -> EncodedBasePage {
        let bytes = self.codec.compress_page(&mut self.context, page);
        EncodedBasePage { fingerprint: Fingerprint::compute(page), features: Features::compute(page), bytes }
    }
}

/// Streams pages to its output, and keeps about 100 bytes per page for the tables.
pub struct BaseBuilder<W> {
    output: W,
    codec: BaseCodec,
    end_offset: u64,
    digest: Context,
    entries: Vec<PageEntry>,
    features: Vec<Features>,
}

impl<W: Write + Seek> BaseBuilder<W> {
    /// `output` must be empty, and every page must be encoded with `codec`.
    pub fn new(mut output: W, codec: BaseCodec) -> io::Result<Self> {
        output.write_all(&[0; size_of::<BaseHeader>()])?;
        let end_offset = size_of::<BaseHeader>() as u64;
        Ok(Self {
            output,
            codec,
            end_offset,
            digest: Context::new(&SHA256),
            entries: Vec::new(),
            features: Vec::new(),
        })
    }

    /// Appends `page`. The caller leaves out duplicates, which would only waste space.
    pub fn add_page(&mut self, page: &EncodedBasePage) -> io::Result<()> {
        if self.entries.len() == MAX_BASE_PAGES {
            return Err(io::Error::other("the distinct pages exceed the limit of 64 GiB for one base"));
        }
        let index = PageIndex::from_usize(self.entries.len());
        self.entries.push(PageEntry {
            fingerprint: page.fingerprint,
            offset: self.end_offset.into(),
            length: u16::try_from(page.bytes.len()).expect("at most PAGE_SIZE").into(),
            checksum: compute_checksum(self.codec, index, page.fingerprint, &page.bytes).into(),
        });
        self.features.push(page.features);
        self.append_bytes(&page.bytes)
    }

    /// Appends the tables, writes the header and flushes the output.
    pub fn finish(mut self) -> io::Result<BaseHeader> {
        let padding_length = self.end_offset.wrapping_neg() % size_of::<Bucket>() as u64;
        self.append_bytes(&(0..padding_length).map(|_| 0).collect::<Vec<_>>())?;
        let (index_offset, entries) = (self.end_offset, std::mem::take(&mut self.entries));
        let buckets = build_index(entries.iter().map(|entry| entry.fingerprint), &self.features);
        self.append_bytes(buckets.as_bytes())?;
        self.append_bytes(entries.as_bytes())?;
        let header = BaseHeader::new(self.codec, entries.len(), buckets.len(), index_offset, self.digest);
        self.output.rewind()?;
        self.output.write_all(header.as_bytes())?;
        self.output.flush()?;
        Ok(header)
    }

    fn append_bytes(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.digest.update(bytes);
        self.end_offset += bytes.len() as u64;
        self.output.write_all(bytes)
    }
}
