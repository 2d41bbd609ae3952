//! Encodes the pages of requests on the workers, and seals their segments.
//!
//! A storm makes thousands of private segments a second, and each system call for one would take the event loop's time.
//! So the workers make all of them, and report once.

use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};

use coldpool_linux::memfd::SealedFile;
use coldpool_linux::thread::Yielder;
use coldpool_segment::{Appender, Base, DomainId, Fingerprint, GROUP_PAGES, PAGE_SIZE, Page, SegmentWriter};

use super::Service;
use super::segment_file::SegmentFile;
use super::segment_writer::{BUFFER_PAGES, RequestEncoder, create_writer, seal_writer, select_other_pages};
use super::segments::Preparation;
use super::workers::{BlockingThread, Mailbox, Workers};
use crate::core::{Event, RequestEncoding, SegmentKey};

/// Every service has a thread of this name.
pub const SEALER_THREAD_NAME: &str = "coldpool-seal";

/// A request is split, so that one VM can use several workers. Smaller parts would wait for the segment's inode lock.
const PART_PAGES: usize = 512;

/// A segment that is being written.
struct OpenSegment {
    identity: DomainId,
    writer: OnceLock<io::Result<SegmentWriter>>,
    first_error: OnceLock<io::Error>,
}

impl OpenSegment {
    /// Waits while the kernel swaps out one of the file's pages.
    fn seal(self: Arc<Self>) -> io::Result<SealedFile> {
        let segment = Arc::into_inner(self).expect("a request drops its segment before it reports");
        let writer = segment.writer.into_inner().expect("a sealed segment has pages")?;
        segment.first_error.into_inner().map_or_else(|| seal_writer(writer, segment.identity, false), Err)
    }
}

pub struct Requests {
    /// Those of shared scopes.
    open_segments: HashMap<SegmentKey, Arc<OpenSegment>>,
    sealer: BlockingThread,
}

impl Requests {
    pub fn new() -> io::Result<Self> {
        Ok(Self { open_segments: HashMap::new(), sealer: BlockingThread::spawn(SEALER_THREAD_NAME)? })
    }
}

/// What the workers of one request share. The last of them reports it.
struct Job {
    encoding: RequestEncoding,
    request: File,
    bases: Vec<Arc<Base>>,
    segment: Arc<OpenSegment>,
    next_part_index: AtomicUsize,
    stored_bytes: AtomicUsize,
    inotify: Arc<OwnedFd>,
    mailbox: Mailbox,
}

impl Job {
    /// Only idle workers help, since a request costs least on one.
    fn begin(self, workers: &Workers, buffer: &mut [Page]) {
        let job = Arc::new(self);
        for _ in 1..job.encoding.pages.len().div_ceil(PART_PAGES).min(1 + workers.count_free_threads()) {
            let job = job.clone();
            workers.submit(move |buffer| job.encode_parts(buffer));
        }
        job.encode_parts(buffer);
    }

    fn encode_parts(self: Arc<Self>, buffer: &mut [Page]) {
        let RequestEncoding { encodings, codec, first_block_index, ref pages, .. } = self.encoding;
        let mut encoder = RequestEncoder::new(encodings, codec, &self.bases);
        while let Ok(writer) = self.segment.writer.get_or_init(|| create_writer(encodings))
            && let index = self.next_part_index.fetch_add(1, Ordering::Relaxed)
            && let Some(pages) = pages.chunks(PART_PAGES).nth(index)
        {
            let group_index = first_block_index + index * PART_PAGES / GROUP_PAGES;
            match encode_pages(
                writer,
                &mut encoder,
                Appender::new(group_index, &self.bases),
                &self.request,
                pages,
                buffer,
            ) {
                Ok(bytes) => _ = self.stored_bytes.fetch_add(bytes, Ordering::Relaxed),
                Err(error) => _ = self.segment.first_error.set(error),
            }
        }
        Arc::into_inner(self).into_iter().for_each(Self::finish);
    }

    fn finish(self) {
        let Self { encoding, request, segment, stored_bytes, inotify, mailbox, .. } = self;
        let RequestEncoding { segment: key, identity, first_block_index, should_seal, .. } = encoding;
        drop(request);
        let sealed = Some(segment).filter(|_| should_seal).map(|segment| {
            let file = SegmentFile::open_briefly(segment.seal()?, identity)?;
            Ok((Some(Preparation::new(&file.file, &inotify)), file))
        });
        let event =
            Event::Encoded { segment: key, first_block_index, stored_bytes: stored_bytes.into_inner() };
        mailbox.post(move |service| {
            service.dispatch(event);
            sealed.into_iter().for_each(|result| service.report_sealing(key, result));
        });
    }
}

impl Service {
    pub(super) fn encode_request(&mut self, encoding: RequestEncoding, request: File) {
        let RequestEncoding { segment: key, identity, should_seal, .. } = encoding;
        let open_segment =
            || Arc::new(OpenSegment { identity, writer: OnceLock::new(), first_error: OnceLock::new() });
        let segment = match should_seal {
            true => open_segment(),
            false => self.requests.open_segments.entry(key).or_insert_with(open_segment).clone(),
        };
        let job = Job {
            bases: self.bases.list_mappings(&encoding.bases),
            encoding,
            request,
            segment,
            next_part_index: AtomicUsize::new(0),
            stored_bytes: AtomicUsize::new(0),
            inotify: self.segments.inotify.clone(),
            mailbox: self.handle.0.clone(),
        };
        let workers = self.segments.encoders.clone();
        self.segments.encoders.submit(move |buffer| job.begin(&workers, buffer));
    }

    pub(super) fn seal_segment(&mut self, key: SegmentKey) {
        let segment = self.requests.open_segments.remove(&key).expect("a segment with pages is open");
        let (identity, mailbox) = (segment.identity, self.handle.0.clone());
        self.requests.sealer.submit(move || {
            let result = segment.seal().and_then(|file| Ok((None, SegmentFile::open(file, identity)?)));
            mailbox.post(move |service| service.report_sealing(key, result));
        });
    }

    fn report_sealing(&mut self, key: SegmentKey, result: io::Result<(Option<Preparation>, SegmentFile)>) {
        let result = result.map_err(|error| error.to_string()).map(|(preparation, file)| {
            preparation.into_iter().for_each(|preparation| self.segments.set_preparation(key, preparation));
            self.segments.insert_file(key, file)
        });
        self.dispatch(Event::Sealed { segment: key, result });
    }
}

/// Encodes `pages` of `request`, given by ascending index and claimed fingerprint. Its client may be rewriting it, so they are copied.
/// Returns the size of the records.
fn encode_pages(
    writer: &SegmentWriter,
    encoder: &mut RequestEncoder,
    mut appender: Appender,
    request: &File,
    pages: &[(usize, Fingerprint)],
    buffer: &mut [Page],
) -> io::Result<usize> {
    let mut yielder = Yielder::default();
    for pages in pages.chunks(BUFFER_PAGES) {
        let (indexes, mut fingerprints): (Vec<_>, Vec<_>) = pages.iter().copied().unzip();
        let base_pages = encoder.matcher.find_equal_pages(&fingerprints);
        let mut unread = &mut *buffer;
        for run in select_other_pages(&indexes, &base_pages).chunk_by(|first, second| first + 1 == *second) {
            let destination = unread.split_off_mut(..run.len()).expect("the buffer holds BUFFER_PAGES");
            request.read_exact_at(destination.as_flattened_mut(), (run[0] * PAGE_SIZE) as u64)?;
        }
        encoder.append_pages((writer, &mut appender), &base_pages, &mut fingerprints, buffer)?;
        yielder.yield_if_due();
    }
    appender.flush(writer)?;
    Ok(appender.get_byte_count())
}
