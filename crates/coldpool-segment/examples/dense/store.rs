//! The distinct pages of one guest, and their records in memory.

use std::collections::HashSet;
use std::fs::File;
use std::io::{BufReader, Read};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Context;
use coldpool_segment::dense::{DenseEncoder, Reference, References};
use coldpool_segment::{Base, Fingerprint, PAGE_SIZE, Page, PageIndex, find_fill_pattern};

/// What a segment adds to a record's payload: its length, checksum and fingerprint, and each reference.
const RECORD_BYTES: usize = 14;
const REFERENCE_BYTES: usize = 3;

pub fn open_bases(paths: &[PathBuf]) -> anyhow::Result<Vec<Arc<Base>>> {
    let open_base = |path: &Path| anyhow::Ok(Base::open_file(path)?.load_into_memory()?.map()?);
    paths.iter().map(|path| open_base(path).with_context(|| path.display().to_string())).collect()
}

pub struct Guest {
    pub nonzero_count: usize,
    /// The distinct pages that do not repeat one word, in address order. `None` is a page that a base has.
    pub pages: Vec<Option<Box<Page>>>,
}

impl Guest {
    pub fn read(path: &Path, bases: &[Arc<Base>]) -> anyhow::Result<Self> {
        let file = File::open(path).with_context(|| path.display().to_string())?;
        let page_count = file.metadata()?.len() / PAGE_SIZE as u64;
        let (mut reader, mut page) = (BufReader::with_capacity(1 << 18, file), [0; PAGE_SIZE]);
        let (mut guest, mut fingerprints) = (Self { nonzero_count: 0, pages: Vec::new() }, HashSet::new());
        for _ in 0..page_count {
            reader.read_exact(&mut page)?;
            let pattern = find_fill_pattern(&page);
            guest.nonzero_count += usize::from(pattern != Some([0; 4]));
            if pattern.is_none()
                && let fingerprint = Fingerprint::compute(&page)
                && fingerprints.insert(fingerprint)
            {
                let is_in_base = bases.iter().any(|base| base.contains(fingerprint));
                guest.pages.push((!is_in_base).then(|| Box::new(page)));
            }
        }
        Ok(guest)
    }
}

pub enum Record {
    InBase,
    Raw,
    Dense { references: References, payload: Vec<u8> },
}

impl Record {
    pub fn get_stored_bytes(&self) -> usize {
        RECORD_BYTES
            + match self {
                Self::InBase => REFERENCE_BYTES + 1,
                Self::Raw => PAGE_SIZE,
                Self::Dense { references, payload } => REFERENCE_BYTES * references.len() + payload.len(),
            }
    }

    pub fn get_references(&self) -> &[Reference] {
        if let Self::Dense { references, .. } = self { references } else { &[] }
    }
}

/// Returns one record per page. A segment ends after `max_pages` pages or `max_bytes` stored bytes.
pub fn encode_guest(guest: &Guest, bases: &[Arc<Base>], max_pages: usize, max_bytes: usize) -> Vec<Record> {
    let mut records = Vec::with_capacity(guest.pages.len());
    let mut read_earlier = |index: PageIndex, page: &mut Page| {
        guest.pages[index.to_usize()].as_ref().map(|source| *page = **source).is_some()
    };
    let mut payload = Vec::new();
    while records.len() < guest.pages.len() {
        let (mut encoder, mut segment_bytes) = (DenseEncoder::new(bases, max_pages), 0);
        for page in guest.pages[records.len()..].iter().take(max_pages) {
            let index = PageIndex::from_usize(records.len());
            payload.clear();
            let record = page.as_ref().map_or(Record::InBase, |page| {
                let references = encoder.encode_page(index, page, &mut read_earlier, &mut payload);
                references
                    .map_or(Record::Raw, |references| Record::Dense { references, payload: payload.clone() })
            });
            segment_bytes += record.get_stored_bytes();
            records.push(record);
            if segment_bytes >= max_bytes {
                break;
            }
        }
    }
    records
}
