//! The files behind the core's segment keys, from their sealing until the kernel frees them.

use std::collections::{HashMap, HashSet};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::{fs, io};

use coldpool_linux::memfd::SealedFile;
use coldpool_segment::{Base, SegmentId};
use rustix::fs::inotify;

use super::segment_file::{SegmentFile, SegmentView, reopen_file};
use super::workers::{Mailbox, Workers};
use crate::core::{Event, SegmentInfo, SegmentKey};

/// One task closes files until they have this size, which frees them within a few milliseconds.
const CLOSING_TASK_BYTES: usize = 16 << 20;

/// What a worker has done for the event loop, for a segment that is delivered once and then closed.
pub struct Preparation {
    description: Option<OwnedFd>,
    watch: Option<i32>,
}

impl Preparation {
    /// The event loop repeats a step that fails, and reports its error.
    pub fn new(file: &SealedFile, inotify: &OwnedFd) -> Self {
        Self { description: reopen_file(file).ok(), watch: add_watch(inotify, file).ok() }
    }
}

fn add_watch(inotify: &OwnedFd, file: &SealedFile) -> io::Result<i32> {
    Ok(inotify::add_watch(inotify, file.get_proc_path(), inotify::WatchFlags::DELETE_SELF)?)
}

pub struct Segments {
    files: HashMap<SegmentKey, Arc<SegmentFile>>,
    /// Reports when the last descriptor and mapping of a closed segment are gone, in any process.
    pub inotify: Arc<OwnedFd>,
    watches: HashMap<i32, SegmentKey>,
    preparations: HashMap<SegmentKey, Preparation>,
    /// The files for the next call of [`Self::submit_closes`].
    closing_files: Vec<(SegmentKey, Arc<SegmentFile>)>,
    pub encoders: Workers,
    /// The last close frees a segment's pages, which takes up to a second per GiB.
    pub closers: Workers,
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
            inotify: Arc::new(inotify::init(inotify::CreateFlags::CLOEXEC | inotify::CreateFlags::NONBLOCK)?),
            preparations: HashMap::new(),
            closing_files: Vec::new(),
            watches: HashMap::new(),
            encoders: Workers::new("coldpool-encode"),
            closers: Workers::new("coldpool-free"),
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

    pub fn set_preparation(&mut self, key: SegmentKey, preparation: Preparation) {
        self.preparations.insert(key, preparation);
    }

    /// Returns a description of the file for a client.
    pub fn open_description(&mut self, key: SegmentKey) -> io::Result<OwnedFd> {
        match self.preparations.get_mut(&key).and_then(|preparation| preparation.description.take()) {
            Some(description) => Ok(description),
            None => reopen_file(&self.get_file(key).ok_or(io::ErrorKind::NotFound)?.file),
        }
    }

    /// Returns the segment whose deletion will not be reported, if any, and why.
    pub fn close_segment(&mut self, key: SegmentKey) -> Result<Option<SegmentKey>, io::Error> {
        let Some(file) = self.files.remove(&key) else { return Ok(None) };
        let result = match self.preparations.remove(&key).and_then(|preparation| preparation.watch) {
            Some(watch) => Ok(self.record_watch(watch, key)),
            None => self.watch_deletion(&file.file, key),
        };
        self.closing_files.push((key, file));
        result
    }

    /// Hands the files of all calls of [`Self::close_segment`] to the closers, with few wake-ups.
    pub fn submit_closes(&mut self) {
        while !self.closing_files.is_empty() {
            let mut bytes = 0;
            let take_file = || {
                let (key, file) = self.closing_files.pop_if(|_| bytes < CLOSING_TASK_BYTES)?;
                bytes += file.file.get_size();
                Some((key, file))
            };
            let (keys, files): (Vec<_>, Vec<_>) = std::iter::from_fn(take_file).unzip();
            let mailbox = self.mailbox.clone();
            self.closers.submit(move |_| {
                drop(files);
                mailbox.post(move |service| {
                    service.report_deletions();
                    keys.into_iter().for_each(|key| service.dispatch(Event::SegmentClosed(key)));
                });
            });
        }
    }

    /// Has the deletion of `file` reported under `key`. Returns the key that this replaces, if any.
    pub fn watch_deletion(&mut self, file: &SealedFile, key: SegmentKey) -> io::Result<Option<SegmentKey>> {
        Ok(self.record_watch(add_watch(&self.inotify, file)?, key))
    }

    fn record_watch(&mut self, watch: i32, key: SegmentKey) -> Option<SegmentKey> {
        // A file that came back under another key and left again is charged only under that one.
        self.watches.insert(watch, key).filter(|earlier_key| *earlier_key != key)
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
