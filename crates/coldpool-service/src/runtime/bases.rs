//! The files of the public bases. Loading and hashing them happens on threads of their own.

use std::collections::HashMap;
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use coldpool_linux::memfd::SealedFile;
use coldpool_segment::{Base, BaseError, SegmentId, SegmentSource};

use super::segment_file::{SegmentFile, check_file_owner, measure_file};
use super::workers::{Mailbox, Workers};
use crate::core::{BaseInfo, Event};

struct Copy {
    base: Arc<Base<SealedFile>>,
    /// Present once the content has matched its digest.
    mapping: Option<Arc<Base>>,
}

pub struct BaseFiles {
    copies: HashMap<SegmentId, Copy>,
    /// Those of the `Bases` message that the core is handling.
    offered_copies: HashMap<SegmentId, Base<SealedFile>>,
    pub workers: Workers,
    mailbox: Mailbox,
}

pub fn describe_base(base: &Base<impl SegmentSource>) -> BaseInfo {
    let header = base.get_header();
    let (digest, size, page_count) = (header.get_digest(), header.get_size(), header.get_page_count());
    BaseInfo { id: header.get_id(), digest, size, page_count }
}

fn get_copy_id(base: &Base<SealedFile>) -> SegmentId {
    SegmentId(base.get_source().get_inode_number())
}

impl BaseFiles {
    pub fn new(mailbox: Mailbox) -> Self {
        let workers = Workers::new("coldpool-base");
        Self { copies: HashMap::new(), offered_copies: HashMap::new(), workers, mailbox }
    }

    pub fn get_file(&self, id: SegmentId) -> Option<&SealedFile> {
        self.copies.get(&id).map(|copy| copy.base.get_source())
    }

    pub fn list_mappings(&self, ids: &[SegmentId]) -> Vec<Arc<Base>> {
        ids.iter().filter_map(|id| self.copies.get(id)?.mapping.clone()).collect()
    }

    /// Every verified copy, current or not.
    pub fn list_all_mappings(&self) -> Vec<Arc<Base>> {
        self.copies.values().filter_map(|copy| copy.mapping.clone()).collect()
    }

    /// Keeps the bases among a client's `descriptors` until [`Self::drop_offered_copies`], and describes them.
    pub fn offer_copies(&mut self, descriptors: &[OwnedFd]) -> Vec<(SegmentId, BaseInfo)> {
        let open_base = |file: SealedFile| {
            let size =
                check_file_owner(&file).and_then(|()| measure_file(&file)).map(|_| file.get_size()).ok()?;
            Base::open(file, size).ok()
        };
        let bases = descriptors.iter().filter_map(SegmentFile::reopen).filter_map(open_base);
        self.offered_copies = bases.map(|base| (get_copy_id(&base), base)).collect();
        self.offered_copies.iter().map(|(id, base)| (*id, describe_base(base))).collect()
    }

    pub fn drop_offered_copies(&mut self) {
        self.offered_copies.clear();
    }

    pub fn verify_copy(&mut self, id: SegmentId) {
        let offered = self.offered_copies.remove(&id);
        self.copies.extend(offered.map(|base| (id, Copy { base: Arc::new(base), mapping: None })));
        let Some(base) = self.copies.get(&id).map(|copy| copy.base.clone()) else { return };
        let mailbox = self.mailbox.clone();
        self.workers.submit(move |_| {
            let mapping = base.verify_digest().and_then(|()| Ok(base.map()?));
            let mapping =
                mapping.inspect_err(|error| tracing::error!("a VM's copy of a base is unusable: {error}"));
            drop(base);
            mailbox.post(move |service| {
                let is_intact = mapping.is_ok();
                service.bases.copies.entry(id).and_modify(|copy| copy.mapping = mapping.ok());
                service.dispatch(Event::BaseVerified { id, is_intact });
            });
        });
    }

    pub fn load_base(&self, path: PathBuf, info: BaseInfo) {
        let mailbox = self.mailbox.clone();
        self.workers.submit(move |_| {
            let result = load_copy(&path, info).map_err(|error| error.to_string());
            match &result {
                Ok(_) => tracing::info!(?path, id = %info.id, "loaded a base"),
                Err(error) => log_skipped_base(&path, error),
            }
            mailbox.post(move |service| {
                let result = result.map(|copy| {
                    let id = get_copy_id(&copy.base);
                    service.bases.copies.insert(id, copy);
                    id
                });
                service.dispatch(Event::BaseLoaded { info, result });
            });
        });
    }

    /// Passes the copy's file to `watch` before a worker closes it.
    pub fn close_copy<T>(&mut self, id: SegmentId, watch: impl FnOnce(&SealedFile) -> T) -> T {
        let copy = self.copies.remove(&id).expect("only an open copy is closed");
        let result = watch(copy.base.get_source());
        self.workers.submit(move |_| drop(copy));
        result
    }
}

pub fn log_skipped_base(path: &Path, error: &str) {
    tracing::error!(?path, "skipping a base: {error}");
}

/// Fails if the file has been replaced since `info` was read, because only that size is charged.
fn load_copy(path: &Path, info: BaseInfo) -> Result<Copy, BaseError> {
    let file = Base::open_file(path)?;
    if describe_base(&file) != info {
        return Err(BaseError::Digest);
    }
    let base = file.load_into_memory()?;
    Ok(Copy { mapping: Some(base.map()?), base: Arc::new(base) })
}
