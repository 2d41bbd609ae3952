//! A segment of the fast tier that a VM writes itself, on any number of threads. Equal pages get one record.

use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::sync::{Arc, Mutex, PoisonError};

use coldpool_linux::memfd::SealedFile;

use crate::{
    Appender, Base, BaseProposer, DomainId, FastCodec, FastEncoder, Fingerprint, GROUP_PAGES, HEADER_SIZE,
    Page, PageIndex, SegmentFormat, SegmentWriter,
};

#[derive(Default)]
struct Indexes {
    by_fingerprint: HashMap<Fingerprint, PageIndex>,
    next_index: usize,
    record_count: usize,
}

pub struct SegmentDraft {
    writer: SegmentWriter,
    codec: FastCodec,
    bases: Vec<Arc<Base>>,
    may_deduplicate: bool,
    indexes: Mutex<Indexes>,
}

/// The state of one thread that appends to a [`SegmentDraft`]. It can serve another draft once that is sealed.
pub struct DraftEncoder {
    encoder: FastEncoder,
    /// `None` until it joins a draft.
    proposer: Option<BaseProposer>,
    appender: Appender,
    fingerprints: Vec<Fingerprint>,
}

impl DraftEncoder {
    /// Fails if the buffers cannot be mapped.
    pub fn new() -> io::Result<Self> {
        Ok(Self {
            encoder: FastEncoder::map(FastCodec::Lz4)?,
            proposer: None,
            appender: Appender::map()?,
            fingerprints: Vec::new(),
        })
    }
}

impl SegmentDraft {
    /// Without `may_deduplicate`, no record depends on a
    /// fingerprint or on `bases`.
    pub fn new(file: File, codec: FastCodec, bases: Vec<Arc<Base>>, may_deduplicate: bool) -> Self {
        let bases = if may_deduplicate { bases } else { Vec::new() };
        let writer = SegmentWriter::new(file, SegmentFormat::Records);
        Self { writer, codec, bases, may_deduplicate, indexes: Mutex::default() }
    }

    fn lock_indexes(&self) -> std::sync::MutexGuard<'_, Indexes> {
        self.indexes.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Includes the unused ones.
    pub fn get_index_count(&self) -> usize {
        self.lock_indexes().next_index.next_multiple_of(GROUP_PAGES)
    }

    pub fn get_record_count(&self) -> usize {
        self.lock_indexes().record_count
    }

    /// The size of the file without its records, at most.
    pub fn get_table_bytes(&self) -> usize {
        HEADER_SIZE + 12 * self.bases.len() + SegmentFormat::Records.get_table_bytes(self.get_index_count())
    }

    /// Stores `pages`, and writes the index of each to `page_indexes`. Fingerprints only propose the equal pages, so
    /// the caller must read each one back. Returns the size of the new records. A call leaves fewer than [`GROUP_PAGES`]
    /// indexes unused.
    pub fn append_pages(
        &self,
        DraftEncoder { encoder, proposer, appender, fingerprints }: &mut DraftEncoder,
        pages: &[Page],
        page_indexes: &mut [PageIndex],
    ) -> io::Result<usize> {
        let proposer = proposer.get_or_insert_with(|| {
            encoder.set_codec(self.codec);
            appender.restart(&self.bases);
            BaseProposer::new(&self.bases)
        });
        let initial_bytes = appender.get_byte_count();
        fingerprints.clear();
        fingerprints.extend(pages.iter().map(Fingerprint::compute));
        let first_index = self.assign_indexes(appender.get_next_index(), fingerprints, page_indexes);
        if first_index != appender.get_next_index() {
            appender.continue_at(&self.writer, first_index)?;
        }
        for ((page, fingerprint), index) in pages.iter().zip(&*fingerprints).zip(&*page_indexes) {
            if *index == appender.get_next_index() {
                match proposer.propose_page(*fingerprint) {
                    Some(base_page) => appender.append_base_page(&self.writer, base_page, *fingerprint),
                    None => appender.append_record(&self.writer, &encoder.encode_page(page), *fingerprint),
                }?;
            }
        }
        Ok(appender.get_byte_count() - initial_bytes)
    }

    /// Gives the new pages consecutive indexes, and returns the first: `own_index` unless another thread has taken
    /// indexes since. A group belongs to one thread. Every other page gets a lower index than the next new one.
    fn assign_indexes(
        &self,
        own_index: PageIndex,
        fingerprints: &[Fingerprint],
        page_indexes: &mut [PageIndex],
    ) -> PageIndex {
        let Indexes { by_fingerprint, next_index, record_count } = &mut *self.lock_indexes();
        if own_index.to_usize() != *next_index {
            *next_index = next_index.next_multiple_of(GROUP_PAGES);
        }
        let first_index = PageIndex::from_usize(*next_index);
        for (fingerprint, index) in fingerprints.iter().zip(page_indexes) {
            let new_index = PageIndex::from_usize(*next_index);
            *index = match self.may_deduplicate {
                true => *by_fingerprint.entry(*fingerprint).or_insert(new_index),
                false => new_index,
            };
            *next_index += usize::from(*index == new_index);
            *record_count += usize::from(*index == new_index);
        }
        first_index
    }

    /// `encoders` include all that have appended pages.
    pub fn seal<'a>(
        self,
        encoders: impl IntoIterator<Item = &'a mut DraftEncoder>,
        identity: DomainId,
    ) -> io::Result<SealedFile> {
        for DraftEncoder { appender, proposer, .. } in encoders {
            appender.flush(&self.writer)?;
            appender.restart(&[]);
            *proposer = None;
        }
        self.writer.seal(identity, false)
    }
}
