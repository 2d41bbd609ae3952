//! The files behind the core's segment keys, from the first page that is encoded until the kernel frees them.

use std::collections::{HashMap, HashSet};
use std::fs::{self, File};
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use coldpool_linux::memfd::SealedFile;
use coldpool_linux::thread::Yielder;
use coldpool_segment::{
    Appender, Base, DomainId, EncodingSet, FastCodec, Fingerprint, GROUP_PAGES, PAGE_SIZE, Page, SegmentId,
    SegmentWriter,
};
use rustix::fs::inotify;

use super::segment_file::{SegmentFile, SegmentView};
use super::segment_writer::{BUFFER_PAGES, RequestEncoder, create_writer, seal_writer, select_other_pages};
use super::workers::{BlockingThread, Mailbox, Workers};
use crate::core::{Event, SegmentInfo, SegmentKey};

/// Every service has a thread of this name.
pub const SEALER_THREAD_NAME: &str = "coldpool-seal";

/// A request is split, so that one VM can use several workers. Smaller parts would wait for the segment's inode lock.
const TASK_PAGES: usize = 512;

pub struct Segments {
    files: HashMap<SegmentKey, Arc<SegmentFile>>,
    /// The segments that publication is writing, with their identities, or the first error of each.
    writers: HashMap<SegmentKey, io::Result<(Arc<SegmentWriter>, DomainId)>>,
    /// Reports when the last descriptor and mapping of a closed segment are gone, in any process.
    inotify: OwnedFd,
    watches: HashMap<i32, SegmentKey>,
    pub encoders: Workers,
    /// The last close frees a segment's pages, which takes up to a second per GiB.
    pub closers: Workers,
    /// Sealing waits while the kernel swaps out one of the file's pages.
    sealer: BlockingThread,
    mailbox: Mailbox,
}

impl AsFd for Segments {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.inotify.as_fd()
    }
}

impl Segments {
    pub fn new(mailbox: Mailbox) -> io::Result<Self> {
        Ok(Self {
            files: HashMap::new(),
            writers: HashMap::new(),
            inotify: inotify::init(inotify::CreateFlags::CLOEXEC | inotify::CreateFlags::NONBLOCK)?,
            watches: HashMap::new(),
            encoders: Workers::new("coldpool-encode"),
            closers: Workers::new("coldpool-free"),
            sealer: BlockingThread::spawn(SEALER_THREAD_NAME)?,
            mailbox,
        })
    }

    pub fn set_worker_count(&self, count: usize) {
        [&self.encoders, &self.closers].into_iter().for_each(|workers| workers.set_max_thread_count(count));
    }

    pub fn get_file(&self, key: SegmentKey) -> Option<&Arc<SegmentFile>> {
        self.files.get(&key)
    }

    /// Several scopes can have one file open.
    pub fn list_keys(&self, id: SegmentId) -> Vec<SegmentKey> {
        self.files.iter().filter(|(_, file)| file.header.get_id() == id).map(|(key, _)| *key).collect()
    }

    pub fn insert_file(&mut self, key: SegmentKey, file: SegmentFile) -> SegmentInfo {
        self.files.entry(key).insert_entry(Arc::new(file)).get().describe()
    }

    pub fn encode_request(
        &mut self,
        key: SegmentKey,
        identity: DomainId,
        (encodings, codec, bases): (EncodingSet, FastCodec, Vec<Arc<Base>>),
        first_block_index: usize,
        request: File,
        pages: &[(usize, Fingerprint)],
    ) {
        let writer =
            self.writers.entry(key).or_insert_with(|| Ok((Arc::new(create_writer(encodings)?), identity)));
        let build_event =
            move |stored_bytes| Event::Encoded { segment: key, first_block_index, stored_bytes };
        let Ok((writer, _)) = writer else {
            self.closers.submit(|_| drop(request));
            return self.mailbox.post_event(build_event(0));
        };
        let (request, remaining_count) =
            (Arc::new(request), Arc::new(AtomicUsize::new(pages.len().div_ceil(TASK_PAGES))));
        let stored_bytes = Arc::new(AtomicUsize::new(0));
        for (task_index, pages) in pages.chunks(TASK_PAGES).map(<[_]>::to_vec).enumerate() {
            let (writer, request, remaining_count, mailbox) =
                (writer.clone(), request.clone(), remaining_count.clone(), self.mailbox.clone());
            let group_index = first_block_index + task_index * TASK_PAGES / GROUP_PAGES;
            let (bases, stored_bytes) = (bases.clone(), stored_bytes.clone());
            self.encoders.submit(move |buffer| {
                let encoder = RequestEncoder::new(encodings, codec, &bases);
                let result = encode_pages(
                    &writer,
                    encoder,
                    Appender::new(group_index, &bases),
                    &request,
                    &pages,
                    buffer,
                );
                drop((writer, request));
                match result {
                    Ok(bytes) => _ = stored_bytes.fetch_add(bytes, Ordering::Relaxed),
                    Err(error) => {
                        mailbox.post(move |service| drop(service.segments.writers.insert(key, Err(error))))
                    }
                }
                if remaining_count.fetch_sub(1, Ordering::AcqRel) == 1 {
                    mailbox.post_event(build_event(stored_bytes.load(Ordering::Relaxed)));
                }
            });
        }
    }

    pub fn seal_segment(&mut self, key: SegmentKey) {
        let writer = self.writers.remove(&key).expect("a segment with pages has a writer");
        let mailbox = self.mailbox.clone();
        self.sealer.submit(move || {
            let file = writer
                .and_then(|(writer, identity)| {
                    let writer = Arc::into_inner(writer).expect("a task drops its writer before it reports");
                    seal_writer(writer, identity, false)
                })
                .map_err(|error| error.to_string());
            mailbox.post(move |service| {
                let result = file.map(|file| service.segments.insert_file(key, file));
                service.dispatch(Event::Sealed { segment: key, result });
            });
        });
    }

    /// Returns the segment whose deletion will not be reported, if any, and why.
    pub fn close_segment(&mut self, key: SegmentKey) -> Result<Option<SegmentKey>, io::Error> {
        let Some(file) = self.files.remove(&key) else { return Ok(None) };
        let result = self.watch_deletion(&file.file, key);
        let mailbox = self.mailbox.clone();
        self.closers.submit(move |_| {
            drop(file);
            mailbox.post(move |service| {
                service.report_deletions();
                service.dispatch(Event::SegmentClosed(key));
            });
        });
        result
    }

    /// Has the deletion of `file` reported under `key`. Returns the key that this replaces, if any.
    pub fn watch_deletion(&mut self, file: &SealedFile, key: SegmentKey) -> io::Result<Option<SegmentKey>> {
        let watch =
            inotify::add_watch(&self.inotify, file.get_proc_path(), inotify::WatchFlags::DELETE_SELF)?;
        // A file that came back under another key and left again is charged only under that one.
        Ok(self.watches.insert(watch, key).filter(|earlier_key| *earlier_key != key))
    }

    pub fn take_deleted_segments(&mut self) -> Vec<SegmentKey> {
        let (mut buffer, mut keys, mut has_overflowed) = ([MaybeUninit::uninit(); 4096], Vec::new(), false);
        let mut events = inotify::Reader::new(&self.inotify, &mut buffer);
        while let Ok(event) = events.next() {
            keys.extend(self.watches.remove(&event.wd()));
            has_overflowed |= event.events().contains(inotify::ReadFlags::QUEUE_OVERFLOW);
        }
        // Many VMs have exited at once. The kernel lists the watches whose files still exist.
        if has_overflowed
            && let Ok(text) = fs::read_to_string(format!("/proc/self/fdinfo/{}", self.inotify.as_raw_fd()))
        {
            let parse_watch = |line: &str| {
                i32::from_str_radix(line.strip_prefix("inotify wd:")?.split(' ').next()?, 16).ok()
            };
            let live_watches: HashSet<_> = text.lines().filter_map(parse_watch).collect();
            keys.extend(
                self.watches.extract_if(|watch, _| !live_watches.contains(watch)).map(|(_, key)| key),
            );
        }
        keys
    }

    pub fn verify_segment(&self, key: SegmentKey, bases: Vec<Arc<Base>>) {
        let (Some(file), mailbox) = (self.files.get(&key).cloned(), self.mailbox.clone()) else { return };
        self.encoders.submit(move |_| {
            if !(SegmentView { segment: &file, bases: &bases }).is_intact() {
                tracing::error!(segment = %file.header.get_id(), "a segment is corrupt and is no longer handed out");
                mailbox.post_event(Event::SegmentCorrupt(key));
            }
        });
    }
}

/// Encodes `pages` of `request`, given by ascending index and claimed fingerprint. Its client may be rewriting it, so they are copied.
/// Returns the size of the records.
fn encode_pages(
    writer: &SegmentWriter,
    mut encoder: RequestEncoder,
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
