//! The new segments of a round, and their limits.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use coldpool_segment::{
    Appender, Base, CompressionProfile, Encoding, Fingerprint, GROUP_PAGES, OpenSegment, PageIndex,
    ReadError, Record, SegmentWriter,
};
use parking_lot::Mutex;

use crate::core::{Location, Rewrite, SegmentKey};
use crate::runtime::segment_file::SegmentFile;
use crate::runtime::segment_writer::{create_writer, seal_writer};

/// Why a page was not appended.
pub enum AppendError {
    /// It needs another segment.
    SegmentFull,
    /// The round has used its memory or its descriptors.
    RoundFull,
    Read(ReadError),
    Io(io::Error),
}

impl From<ReadError> for AppendError {
    fn from(error: ReadError) -> Self {
        Self::Read(error)
    }
}

#[derive(Default)]
pub struct Outputs {
    /// A segment is `None` until it is sealed.
    segments: Mutex<Vec<Option<SegmentFile>>>,
    total_bytes: AtomicUsize,
    max_bytes: usize,
    is_full: AtomicBool,
}

impl Outputs {
    pub fn new(max_bytes: usize) -> Self {
        Self { max_bytes, ..Self::default() }
    }

    /// Whether a page did not fit, so that some have no new location.
    pub fn is_full(&self) -> bool {
        self.is_full.load(Ordering::Relaxed)
    }

    pub fn build_limit_error(&self, rewrite: &Rewrite) -> io::Error {
        io::Error::other(format!(
            "{} bytes in {} new segments exceed the reserved {} bytes or {} descriptors",
            self.total_bytes.load(Ordering::Relaxed),
            self.segments.lock().len(),
            self.max_bytes,
            rewrite.max_output_count
        ))
    }

    /// Returns the segments in the order of their keys. Each must have been sealed.
    pub fn take_segments(&self) -> Vec<SegmentFile> {
        self.segments.lock().drain(..).map(|segment| segment.expect("each output was sealed")).collect()
    }

    /// Space is reserved once a record's size is known, so no output passes a limit whatever its content.
    fn reserve_bytes(&self, bytes: usize) -> Result<(), AppendError> {
        self.require(self.total_bytes.fetch_add(bytes, Ordering::Relaxed) + bytes <= self.max_bytes)
    }

    fn require(&self, is_within_limit: bool) -> Result<(), AppendError> {
        if !is_within_limit {
            self.is_full.store(true, Ordering::Relaxed);
        }
        is_within_limit.then_some(()).ok_or(AppendError::RoundFull)
    }
}

/// The file of a segment that one task writes. It gets that and its key with its first page.
#[derive(Default)]
pub struct OutputFile {
    /// Its position among the outputs, and its writer.
    writer: Option<(usize, SegmentWriter)>,
    appender: Appender,
}

/// Appends to an open segment within the limits of its round.
pub struct Output<'a> {
    pub rewrite: &'a Rewrite,
    pub outputs: &'a Outputs,
    pub bases: &'a [Arc<Base>],
    pub segment: &'a mut OpenSegment<OutputFile>,
}

impl Output<'_> {
    /// # Panics
    /// Before the first page.
    pub fn get_location(&self, index: PageIndex) -> Location {
        let (position, _) = self.segment.content.writer.as_ref().expect("a page was appended");
        (SegmentKey(self.rewrite.first_key.0 + *position as u64), index)
    }

    fn reserve(
        &mut self,
        bytes: usize,
        index_count: usize,
    ) -> Result<(&SegmentWriter, &mut Appender), AppendError> {
        let Self { rewrite, outputs, bases, segment } = self;
        if !segment.has_capacity(bytes, index_count) {
            return Err(AppendError::SegmentFull);
        }
        outputs.reserve_bytes(segment.predict_size(bytes, index_count) - segment.predict_size(0, 0))?;
        segment.add_records(bytes, index_count);
        let OutputFile { writer, appender } = &mut segment.content;
        if writer.is_none() {
            let segments = &mut *outputs.segments.lock();
            outputs.require(segments.len() < rewrite.max_output_count)?;
            *writer = Some((segments.len(), create_writer(rewrite.encodings).map_err(AppendError::Io)?));
            *appender = Appender::new(0, bases);
            segments.push(None);
        }
        Ok((&writer.as_ref().expect("it was just created").1, appender))
    }

    pub fn append_record(
        &mut self,
        record: &Record<'_>,
        fingerprint: Fingerprint,
    ) -> Result<PageIndex, AppendError> {
        let (writer, appender) = self.reserve(record.get_size(), 1)?;
        appender.append_record(writer, record, fingerprint).map_err(AppendError::Io)
    }

    pub fn append_block(
        &mut self,
        block: (Encoding, &[u8]),
        fingerprints: &[Fingerprint],
    ) -> Result<PageIndex, AppendError> {
        let (writer, appender) = self.reserve(block.1.len(), GROUP_PAGES)?;
        appender.append_block(writer, block, fingerprints).map_err(AppendError::Io)
    }

    /// Seals the segment if it has a page.
    pub fn seal(self) -> io::Result<()> {
        let OutputFile { writer, mut appender } = std::mem::take(&mut self.segment.content);
        let Some((position, writer)) = writer else { return Ok(()) };
        appender.flush(&writer)?;
        let file =
            seal_writer(writer, self.rewrite.identity, self.rewrite.profile == CompressionProfile::Dense)?;
        let file = SegmentFile::open(file, self.rewrite.identity)?;
        self.outputs.segments.lock()[position] = Some(file);
        Ok(())
    }
}
