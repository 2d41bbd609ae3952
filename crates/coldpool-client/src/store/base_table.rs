//! The public bases that the client holds. Each segment also owns those that it needs, which is their pin.

use std::os::fd::OwnedFd;
use std::sync::Arc;

use coldpool_linux::memfd::SealedFile;
use coldpool_segment::{Base, BaseId, MAX_BASES, SegmentId};

use crate::store::descriptor_limit::renumber_descriptor;
use crate::store::segment_table::SegmentError;

struct Entry {
    id: SegmentId,
    base: Arc<Base<SealedFile>>,
    /// The service no longer encodes pages with this copy.
    is_retired: bool,
}

#[derive(Default)]
pub struct BaseTable {
    entries: Vec<Entry>,
    /// The lock on this description keeps the bases charged after a restart, even if the client is paused.
    ledger_record: Option<OwnedFd>,
}

impl BaseTable {
    /// Applies a `Base` message. Returns whether the client now holds copy `id`.
    pub fn update_base(
        &mut self,
        id: SegmentId,
        is_retired: bool,
        ledger_record: Option<OwnedFd>,
        descriptor: Option<OwnedFd>,
    ) -> Result<bool, SegmentError> {
        self.ledger_record = ledger_record.map(renumber_descriptor).or(self.ledger_record.take());
        if let Some(entry) = self.entries.iter_mut().find(|entry| entry.id == id) {
            entry.is_retired = is_retired;
            return Ok(true);
        }
        let Some(descriptor) = descriptor.filter(|_| self.entries.len() < MAX_BASES) else {
            return Ok(false);
        };
        let file = SealedFile::verify(renumber_descriptor(descriptor))?;
        let (size, is_named) = (file.get_size(), file.get_inode_number() == id.0);
        let base = Arc::new(Base::open(file, size)?);
        self.entries.extend(is_named.then_some(Entry { id, base, is_retired }));
        Ok(is_named)
    }

    /// Prefers the current copy, and among others the newest.
    pub fn find_base(&self, id: BaseId) -> Option<Arc<Base>> {
        let entries = self.entries.iter().filter(|entry| entry.base.get_id() == id);
        entries.max_by_key(|entry| !entry.is_retired).map(|entry| entry.base.clone() as Arc<Base>)
    }

    /// The bases that new segments may refer to.
    pub fn list_current_bases(&self) -> Vec<Arc<Base>> {
        let entries = self.entries.iter().filter(|entry| !entry.is_retired);
        entries.map(|entry| entry.base.clone() as Arc<Base>).collect()
    }

    pub fn sum_bytes(&self) -> usize {
        self.entries.iter().map(|entry| entry.base.get_source().get_size()).sum()
    }

    /// Closes the retired copies that no segment needs, and returns their identifiers.
    pub fn close_unused_bases(&mut self) -> Vec<SegmentId> {
        let is_unused = |entry: &mut Entry| entry.is_retired && Arc::strong_count(&entry.base) == 1;
        self.entries.extract_if(.., is_unused).map(|entry| entry.id).collect()
    }

    /// Returns what a `Bases` message carries, or `None` if no service has recorded a base for this client.
    pub fn duplicate_descriptors(&self) -> Option<Vec<OwnedFd>> {
        self.ledger_record.as_ref()?;
        let files =
            self.entries.iter().filter_map(|entry| entry.base.get_source().get_file().try_clone().ok());
        Some(files.map(OwnedFd::from).collect())
    }
}
