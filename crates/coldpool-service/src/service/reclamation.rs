//! The end of a segment's life. It stays charged until the kernel says that it is gone.

use std::collections::HashMap;
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::time::{Duration, Instant};

use coldpool_segment::{DomainId, SegmentId};
use rustix::fs::inotify;

use super::Service;
use crate::client::ClientKey;
use crate::segment_file::SegmentFile;

/// A segment is verified at most this often, however many clients suspect it.
const VERIFICATION_INTERVAL: Duration = Duration::from_secs(30);

/// Reports when the last descriptor and mapping of a file are gone, in any process.
pub struct DeletionWatcher {
    inotify: OwnedFd,
    charges: HashMap<i32, (DomainId, usize)>,
}

impl DeletionWatcher {
    pub fn new() -> io::Result<Self> {
        let inotify = inotify::init(inotify::CreateFlags::CLOEXEC | inotify::CreateFlags::NONBLOCK)?;
        Ok(Self { inotify, charges: HashMap::new() })
    }
}

impl AsFd for DeletionWatcher {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.inotify.as_fd()
    }
}

impl Service {
    pub(super) fn handle_release(&mut self, key: ClientKey, ids: &[SegmentId]) {
        let client = self.get_client_mut(key);
        let (domain_id, released): (_, Vec<_>) =
            (client.domain_id, ids.iter().filter(|id| client.segments.remove(id)).collect());
        if !released.is_empty() {
            released.into_iter().for_each(|id| self.get_domain_mut(domain_id).store.remove_holder(*id, key));
            // A record that lists too much is safe.
            let _ = self.write_record(key);
            self.needs_rebalancing = true;
        }
    }

    /// Closes the segments that no client holds. One that lied keeps its domain charged.
    pub(super) fn release_unheld_segments(&mut self) {
        for (domain_id, file) in self.take_unheld_files() {
            self.close_segment(domain_id, file, |_| {});
        }
    }

    /// The last close frees a segment's pages, which takes up to a second per GiB, so a worker does it.
    pub(super) fn close_segment(
        &mut self,
        domain_id: DomainId,
        file: Arc<SegmentFile>,
        complete: impl FnOnce(&mut Self) + Send + 'static,
    ) {
        let bytes = file.header.get_size();
        self.get_domain_mut(domain_id).closing_segment_bytes += bytes;
        self.closing_segment_count += 1;
        self.workers.submit(
            move |_| drop(file),
            move |service, ()| {
                service.uncharge_deleted_segments();
                service.get_domain_mut(domain_id).closing_segment_bytes -= bytes;
                service.closing_segment_count -= 1;
                complete(service);
            },
        );
    }

    /// Removes the segments that no client holds, and charges their files until they are deleted.
    pub(super) fn take_unheld_files(&mut self) -> Vec<(DomainId, Arc<SegmentFile>)> {
        let mut files = Vec::new();
        // Each deletion queues two events, and the kernel drops those beyond its limit.
        self.uncharge_deleted_segments();
        for (domain_id, domain) in &mut self.domains {
            for segment in domain.take_unheld_segments() {
                self.needs_rebalancing = true;
                let charge = (*domain_id, segment.get_charged_bytes());
                let Some(file) = segment.file else { continue };
                match inotify::add_watch(
                    &self.deletion_watcher.inotify,
                    file.file.get_proc_path(),
                    inotify::WatchFlags::DELETE_SELF,
                ) {
                    Ok(watch) => {
                        // A segment that came back and left again has its watch and its charge already.
                        if self.deletion_watcher.charges.insert(watch, charge).is_none() {
                            domain.lingering_bytes += charge.1;
                        }
                        files.push((*domain_id, file));
                    }
                    Err(error) => {
                        tracing::warn!(%error, "cannot watch a released segment; assuming that it is gone")
                    }
                }
            }
        }
        files
    }

    pub(super) fn uncharge_deleted_segments(&mut self) {
        let mut buffer = [MaybeUninit::uninit(); 4096];
        let mut events = inotify::Reader::new(&self.deletion_watcher.inotify, &mut buffer);
        while let Ok(event) = events.next() {
            if let Some((domain_id, bytes)) = self.deletion_watcher.charges.remove(&event.wd()) {
                self.domains.entry(domain_id).and_modify(|domain| domain.lingering_bytes -= bytes);
                self.needs_rebalancing = true;
            }
        }
    }

    /// A holder's report of corruption is only a hint, so the service decodes the segment itself.
    pub(super) fn verify_segment(&mut self, key: ClientKey, id: SegmentId) {
        let domain_id = self.clients[&key].domain_id;
        let Some(segment) = self.get_domain_mut(domain_id).store.get_segment_mut(id) else { return };
        let is_due = segment.holders.contains(&key)
            && segment.inquiry_time.is_none_or(|time| time.elapsed() > VERIFICATION_INTERVAL);
        let Some(file) = segment.get_usable_file().filter(|_| is_due).cloned() else { return };
        segment.inquiry_time = Some(Instant::now());
        self.workers.submit(
            move |_| file.is_intact(),
            move |service, is_intact| {
                if let Some(domain) = service.domains.get_mut(&domain_id).filter(|_| !is_intact) {
                    tracing::error!(segment = %id, domain = %domain.config.name, "a segment is corrupt and is no longer handed out");
                    domain.store.mark_corrupt(id);
                }
            },
        );
    }
}
