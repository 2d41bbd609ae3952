//! The distinct pages of one guest, and their records in memory.

use std::collections::HashSet;
use std::io::{BufRead, BufReader, Read};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Context;
use coldpool_segment::dense::{DenseEncoder, PayloadEncoder, Reference, References};
use coldpool_segment::{Base, Fingerprint, PAGE_SIZE, Page, PageIndex, find_fill_pattern};

/// What a segment adds to a record's payload: its length, checksum and fingerprint, and each reference.
const RECORD_BYTES: usize = 14;
const REFERENCE_BYTES: usize = 3;
const EXPECTED_RECORD_BYTES: usize = 1200;
/// The default segment changes after this many pages.
const DEFAULT_SEGMENT_PAGES: usize = 2048;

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
    pub fn read(source: impl Read, bases: &[Arc<Base>]) -> anyhow::Result<Self> {
        let (mut reader, mut page) = (BufReader::with_capacity(1 << 18, source), [0; PAGE_SIZE]);
        let (mut guest, mut fingerprints) = (Self { nonzero_count: 0, pages: Vec::new() }, HashSet::new());
        while !reader.fill_buf()?.is_empty() {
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

#[derive(clap::Args)]
pub struct Limits {
    /// MiB of distinct pages in a run. No reference leaves its run.
    #[arg(long, default_value_t = 1024)]
    run_mib: usize,
    /// Stored MiB in a segment. An isolated VM accepts 1/64 of its size.
    #[arg(long, default_value_t = 16)]
    segment_mib: usize,
    /// Segments that are open at a time. The default is the number that a run is expected to fill.
    #[arg(long)]
    open_segments: Option<usize>,
    /// Recent pages that may become references.
    #[arg(long, default_value_t = 1 << 17)]
    history_pages: usize,
}

/// Returns one record per page, and calls `inspect_page` after each page that it encodes.
pub fn encode_guest(
    guest: &Guest,
    bases: &[Arc<Base>],
    limits: &Limits,
    mut inspect_page: impl FnMut(&PayloadEncoder),
) -> Vec<Record> {
    let (mut records, mut payload) = (Vec::with_capacity(guest.pages.len()), Vec::new());
    let mut read_earlier = |index: PageIndex, page: &mut Page| {
        guest.pages[index.to_usize()].as_ref().map(|source| *page = **source).is_some()
    };
    for run in guest.pages.chunks((limits.run_mib << 20) / PAGE_SIZE) {
        let (page_count, max_bytes) = (run.iter().flatten().count(), limits.segment_mib << 20);
        let mut encoder = DenseEncoder::new(bases, page_count.min(limits.history_pages));
        let open_count = limits.open_segments.unwrap_or(page_count * EXPECTED_RECORD_BYTES / max_bytes + 1);
        // The number and size of each open segment.
        let mut segments: Vec<(u16, usize)> = (0..).zip(vec![0; open_count]).collect();
        let mut default_position = 0;
        for page in run {
            let index = PageIndex::from_usize(records.len());
            if records.len().is_multiple_of(DEFAULT_SEGMENT_PAGES) {
                default_position = (0..open_count).min_by_key(|position| segments[*position].1).unwrap_or(0);
            }
            let (mut number, mut record) = (segments[default_position].0, Record::InBase);
            if let Some(page) = page {
                payload.clear();
                let encoded = encoder.encode_page(index, page, number, &mut read_earlier, &mut payload);
                inspect_page(encoder.get_payload_encoder());
                let make_record = |references| Record::Dense { references, payload: payload.clone() };
                (number, record) = (encoded.segment, encoded.references.map_or(Record::Raw, make_record));
            }
            let next_number = segments.iter().map(|(number, _)| number + 1).max().unwrap_or(0);
            let segment =
                segments.iter_mut().find(|segment| segment.0 == number).expect("the segment is open");
            segment.1 += record.get_stored_bytes();
            if segment.1 + Record::Raw.get_stored_bytes() > max_bytes {
                encoder.close_segment(number);
                *segment = (next_number, 0);
            }
            records.push(record);
        }
    }
    records
}
