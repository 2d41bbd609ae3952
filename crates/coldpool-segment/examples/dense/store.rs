//! The distinct pages of one guest, and their records in memory.

use std::collections::HashSet;
use std::io::{BufRead, BufReader, Read};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Context;
use coldpool_segment::dense::{DenseEncoder, PayloadEncoder, References};
use coldpool_segment::{
    Base, BaseId, BaseLocation, FastCodec, FastEncoder, Fingerprint, MAX_OPEN_SEGMENTS, OpenSegment,
    PAGE_SIZE, Page, PageIndex, Placement, PlacementLimits, Record, RecordKind, SegmentFormat,
    find_fill_pattern,
};

/// The mean size of a fast record, from which the number of open segments is estimated.
const FAST_RECORD_BYTES: usize = 1300;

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

pub struct StoredRecord {
    pub kind: RecordKind,
    pub references: References,
    /// Empty for a raw page.
    pub payload: Vec<u8>,
}

#[derive(clap::Args)]
pub struct Limits {
    /// MiB of distinct pages in a run. No reference leaves its run.
    #[arg(long, default_value_t = 1024)]
    run_mib: usize,
    /// Stored MiB in a segment. An isolated VM accepts 1/64 of its size.
    #[arg(long, default_value_t = 16)]
    segment_mib: usize,
    /// Segments that are open at a time. Fewer are opened if they suffice.
    #[arg(long, default_value_t = MAX_OPEN_SEGMENTS)]
    open_segments: usize,
    /// Recent pages that may become references.
    #[arg(long, default_value_t = 1 << 17)]
    history_pages: usize,
    /// Stores each page alone with zstd, as the fast tier does on a full host.
    #[arg(long)]
    per_page_zstd: bool,
}

/// Returns one record per page and the size of their segments. Calls `inspect_page` after each dense encoding.
pub fn encode_guest(
    guest: &Guest,
    bases: &[Arc<Base>],
    limits: &Limits,
    mut inspect_page: impl FnMut(&PayloadEncoder),
) -> (Vec<StoredRecord>, usize) {
    let (mut records, mut stored_bytes, mut payload) = (Vec::with_capacity(guest.pages.len()), 0, Vec::new());
    let mut read_earlier = |index: PageIndex, page: &mut Page| {
        guest.pages[index.to_usize()].as_ref().map(|source| *page = **source).is_some()
    };
    let mut zstd_encoder = FastEncoder::new(FastCodec::Zstd);
    let get_size = |segment: OpenSegment<()>| segment.predict_size(0, 0);
    for run in guest.pages.chunks((limits.run_mib << 20) / PAGE_SIZE) {
        let mut encoder = DenseEncoder::new(bases, run.len().min(limits.history_pages));
        let mut placement = Placement::new(PlacementLimits {
            format: SegmentFormat::Records,
            max_segment_bytes: limits.segment_mib << 20,
            max_open_count: limits.open_segments,
            fast_record_bytes: FAST_RECORD_BYTES,
        });
        for (position, page) in run.iter().enumerate() {
            while let Some(segment) = placement.close_full_segment() {
                encoder.close_segment(segment.number);
                stored_bytes += get_size(segment);
            }
            let (index, mut segment) =
                (PageIndex::from_usize(records.len()), placement.advance_stripe(run.len() - position));
            let record = match page {
                // All references to bases have one size.
                None => Record::from_base_page(BaseLocation { base: BaseId::default(), page: index }),
                Some(page) if limits.per_page_zstd => zstd_encoder.encode_page(page),
                Some(page) => {
                    payload.clear();
                    let encoded = encoder.encode_page(index, page, segment, &mut read_earlier, &mut payload);
                    inspect_page(encoder.get_payload_encoder());
                    segment = encoded.segment;
                    Record::from_dense_payload(page, encoded.references, &payload)
                }
            };
            placement.get_segment(segment).add_records(record.get_size(), 1);
            let payload = if record.kind == RecordKind::Raw { Vec::new() } else { record.payload.to_vec() };
            records.push(StoredRecord { kind: record.kind, references: record.references, payload });
        }
        stored_bytes += placement.close_all().into_iter().map(get_size).sum::<usize>();
    }
    (records, stored_bytes)
}
