//! A base: a read-only set of public pages that the segments of every trust domain may refer to.
//!
//! Only [`BaseBuilder`] writes a base. [`Base`] has no interior mutability, so nothing that it returns depends on
//! earlier calls or on their callers.

mod builder;
mod cells;
mod codec;
mod format;
mod index;
mod matcher;
mod proposer;

use std::fs::File;
use std::io::{self, Read, Seek};
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

pub use self::codec::BaseCodec;
pub use builder::{BaseBuilder, BasePageEncoder, EncodedBasePage};
use coldpool_linux::memfd::{SealedFile, create_memfd};
pub use format::{BASE_FORMAT_VERSION, BaseHeader, MAX_BASE_PAGES};
use format::{PageEntry, compute_checksum};
use index::Bucket;
pub(crate) use index::Features;
pub use matcher::BaseMatcher;
pub use proposer::{BaseProposer, ProposedPage};
use ring::digest::{Context, SHA256};
use zerocopy::{FromZeros, IntoBytes};

use crate::codec::Decompressor;
use crate::reader::read_value;
use crate::{BaseId, Fingerprint, PAGE_SIZE, Page, PageIndex, SegmentSource};

/// Limit on the bases of one encoder.
pub const MAX_BASES: usize = 32;

#[derive(Debug, thiserror::Error)]
pub enum BaseError {
    #[error("cannot read the base: {0}")]
    Io(#[from] io::Error),
    #[error("the file is not a base; `coldpool base build` makes one")]
    Magic,
    #[error("base format version {0} is not supported; this build reads version {BASE_FORMAT_VERSION}")]
    Version(u16),
    #[error("the base is damaged or too new: its codec {0} is unknown")]
    Codec(u8),
    #[error("the base is truncated or damaged: it has {actual} bytes, but its header implies {expected}")]
    Size { actual: u64, expected: u64 },
    #[error("the base is damaged: its content does not match its digest")]
    Digest,
    #[error("page {} of base {id} is missing or damaged", .page.0)]
    Page { id: BaseId, page: PageIndex },
}

/// A page of a base.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BaseLocation {
    pub base: BaseId,
    pub page: PageIndex,
}

/// A base whose header matches its size. Its other bytes are checked when they are read.
///
/// `Arc<Base<S>>` coerces to `Arc<Base>`. An encoder makes many small reads, so it needs a mapped source.
pub struct Base<S: ?Sized = dyn SegmentSource + Send + Sync> {
    header: BaseHeader,
    source: S,
}

impl<S: SegmentSource> Base<S> {
    /// `source` has `size` bytes. Fails with [`BaseError::Magic`] for any other kind of file, such as a segment.
    pub fn open(source: S, size: usize) -> Result<Self, BaseError> {
        let mut header_bytes = [0; size_of::<BaseHeader>()];
        source.read_bytes(0, &mut header_bytes[..size.min(size_of::<BaseHeader>())])?;
        let header: BaseHeader = zerocopy::transmute!(header_bytes);
        header.validate(size)?;
        Ok(Self { header, source })
    }
}

impl Base<File> {
    pub fn open_file(path: &Path) -> Result<Self, BaseError> {
        // Opening a FIFO would block.
        if !path.metadata()?.is_file() {
            return Err(BaseError::Magic);
        }
        let file = File::open(path)?;
        let size = file.metadata()?.len().try_into().map_err(io::Error::other)?;
        Self::open(file, size)
    }

    /// Copies the base into a sealed memfd and verifies that copy, so the file may change at any time.
    pub fn load_into_memory(&self) -> Result<Base<SealedFile>, BaseError> {
        let (mut file, mut memfd) = (&self.source, create_memfd("coldpool-base")?);
        file.rewind()?;
        io::copy(&mut file.take(self.header.get_size() as u64), &mut memfd)?;
        let sealed_file = SealedFile::seal(memfd)?;
        let size = sealed_file.get_size();
        let base = Base::open(sealed_file, size)?;
        base.verify_digest()?;
        if base.header.get_digest() == self.header.get_digest() { Ok(base) } else { Err(BaseError::Digest) }
    }
}

impl Base<SealedFile> {
    /// Returns a view for encoders. It pins the memfd without a descriptor.
    pub fn map(&self) -> io::Result<Arc<Base>> {
        Ok(Arc::new(Base { header: self.header, source: self.source.map_tail(0)? }))
    }
}

impl<S: SegmentSource + ?Sized> Base<S> {
    pub fn get_header(&self) -> &BaseHeader {
        &self.header
    }

    pub fn get_id(&self) -> BaseId {
        self.header.get_id()
    }

    pub fn get_source(&self) -> &S {
        &self.source
    }

    /// Reads the whole base and compares it with its digest.
    pub fn verify_digest(&self) -> Result<(), BaseError> {
        let (mut context, mut buffer) = (Context::new(&SHA256), vec![0; 64 << 10]);
        for offset in (size_of::<BaseHeader>()..self.header.get_size()).step_by(buffer.len()) {
            buffer.truncate(self.header.get_size() - offset);
            self.source.read_bytes(offset, &mut buffer)?;
            context.update(&buffer);
        }
        if self.header.finish_digest(context) == self.header.get_digest() {
            Ok(())
        } else {
            Err(BaseError::Digest)
        }
    }

    /// Whether the base has a page with `fingerprint`. That page may be damaged.
    pub fn contains(&self, fingerprint: Fingerprint) -> bool {
        self.find_equal_page(fingerprint).is_some()
    }

    /// Starts to load the bucket of `key` into the CPU's cache.
    pub(crate) fn prefetch_bucket(&self, key: u64) {
        self.header.get_bucket_offset(key).inspect(|offset| self.source.prefetch_bytes(*offset));
    }

    /// Loads what [`Self::find_equal_page`] reads into the CPU's cache, so that the misses overlap.
    pub(crate) fn prefetch_pages(&self, fingerprints: &[Fingerprint]) {
        let keys = || fingerprints.iter().map(|fingerprint| fingerprint.to_u64());
        keys().for_each(|key| self.prefetch_bucket(key));
        let mut pages = Vec::new();
        keys().for_each(|key| pages.extend(self.read_bucket(key).find_pages(key)));
        let entry_offsets = pages.iter().filter_map(|page| self.header.get_entry_offset(*page));
        entry_offsets.for_each(|offset| self.source.prefetch_bytes(offset));
        let entries = pages.into_iter().filter_map(|page| self.read_entry(page));
        let offsets = entries.filter_map(|entry| entry.offset.get().try_into().ok());
        offsets.for_each(|offset| self.source.prefetch_bytes(offset));
    }

    pub(crate) fn find_equal_page(&self, fingerprint: Fingerprint) -> Option<PageIndex> {
        self.read_bucket(fingerprint.to_u64())
            .find_pages(fingerprint.to_u64())
            .find(|page| self.read_entry(*page).is_some_and(|entry| entry.fingerprint == fingerprint))
    }

    /// Returns the page that has the most of `features`, with their number.
    pub(crate) fn find_similar_page(&self, features: &Features) -> Option<(usize, PageIndex)> {
        let mut buckets = [Bucket::default(); index::FEATURE_COUNT];
        for (bucket, key) in buckets.iter_mut().zip(features.iterate_keys()) {
            *bucket = self.read_bucket(key);
        }
        index::select_candidate(
            buckets.iter().zip(features.iterate_keys()).flat_map(|(bucket, key)| bucket.find_pages(key)),
        )
    }

    /// Returns the stored bytes of page `index`, which match their checksum.
    pub(crate) fn read_encoded_page<'a>(
        &self,
        index: PageIndex,
        buffer: &'a mut Page,
    ) -> Result<&'a [u8], BaseError> {
        let read_bytes = |entry: PageEntry, buffer: &'a mut Page| {
            let bytes = buffer.get_mut(..entry.length.get().into())?;
            self.source.read_bytes(entry.offset.get().try_into().ok()?, bytes).ok()?;
            (compute_checksum(self.header.get_codec(), index, entry.fingerprint, bytes)
                == entry.checksum.get())
            .then_some(&*bytes)
        };
        let bytes = self.read_entry(index).and_then(|entry| read_bytes(entry, buffer));
        bytes.ok_or(BaseError::Page { id: self.get_id(), page: index })
    }

    /// Decodes page `index` into `page`. `buffer` is overwritten.
    pub(crate) fn read_page(
        &self,
        index: PageIndex,
        decompressor: &mut Decompressor,
        buffer: &mut Page,
        page: &mut Page,
    ) -> Result<(), BaseError> {
        let bytes = self.read_encoded_page(index, buffer)?;
        let is_decoded = self.header.get_codec().decompress_page(decompressor, bytes, page);
        is_decoded.then_some(()).ok_or(BaseError::Page { id: self.get_id(), page: index })
    }

    /// Zero if the base lacks page `index`.
    pub(crate) fn get_stored_size(&self, index: PageIndex) -> usize {
        self.read_entry(index).map_or(0, |entry| usize::from(entry.length.get()).min(PAGE_SIZE))
    }

    fn read_entry(&self, index: PageIndex) -> Option<PageEntry> {
        read_value(&self.source, self.header.get_entry_offset(index)?).ok()
    }

    /// Replaces `entries` with those of `indexes` that exist, or with none if they cannot be read.
    fn read_entries(&self, indexes: Range<usize>, entries: &mut Vec<PageEntry>) {
        let count = indexes.end.min(self.header.get_page_count()).saturating_sub(indexes.start);
        entries.resize(count, PageEntry::new_zeroed());
        let offset = self.header.get_entry_offset(PageIndex::from_usize(indexes.start));
        if offset.is_none_or(|offset| self.source.read_bytes(offset, entries.as_mut_bytes()).is_err()) {
            entries.clear();
        }
    }

    fn read_bucket(&self, key: u64) -> Bucket {
        let mut bucket = Bucket::default();
        if let Some(offset) = self.header.get_bucket_offset(key) {
            // An unreadable bucket stays empty, which only loses matches.
            let _ = self.source.read_bytes(offset, bucket.as_mut_bytes());
        }
        bucket
    }
}
