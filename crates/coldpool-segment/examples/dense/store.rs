//! The distinct pages of one guest, and their segments.

use std::collections::HashSet;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Context;
use coldpool_linux::memfd::create_memfd;
use coldpool_segment::dense::{DenseEncoder, EncodedRecord, PayloadEncoder};
use coldpool_segment::{
    Appender, Base, BaseLocation, BaseMatcher, DomainId, EncodingSet, FastCodec, FastEncoder, Fingerprint,
    Header, MAX_OPEN_SEGMENTS, PAGE_SIZE, Page, PageIndex, Placement, PlacementLimits, Record, Reference,
    SegmentFormat, SegmentId, SegmentWriter, find_fill_pattern,
};

/// The mean size of a fast record, from which the number of open segments is estimated.
const FAST_RECORD_BYTES: usize = 1300;

pub fn open_bases(paths: &[PathBuf]) -> anyhow::Result<Vec<Arc<Base>>> {
    let open_base = |path: &Path| anyhow::Ok(Base::open_file(path)?.load_into_memory()?.map()?);
    paths.iter().map(|path| open_base(path).with_context(|| path.display().to_string())).collect()
}

#[derive(Clone)]
pub enum GuestPage {
    InBase(BaseLocation),
    Own(Box<Page>),
}

impl GuestPage {
    pub fn get_own_bytes(&self) -> Option<&Page> {
        if let Self::Own(page) = self { Some(page) } else { None }
    }
}

pub struct Guest {
    pub nonzero_count: usize,
    /// The distinct pages that do not repeat one word, in address order.
    pub pages: Vec<GuestPage>,
}

impl Guest {
    pub fn read(source: impl Read, bases: &[Arc<Base>]) -> anyhow::Result<Self> {
        let (mut reader, mut page) = (BufReader::with_capacity(1 << 18, source), [0; PAGE_SIZE]);
        let (mut guest, mut fingerprints) = (Self { nonzero_count: 0, pages: Vec::new() }, HashSet::new());
        let mut matcher = BaseMatcher::new(EncodingSet::SUPPORTED, bases);
        while !reader.fill_buf()?.is_empty() {
            reader.read_exact(&mut page)?;
            let pattern = find_fill_pattern(&page);
            guest.nonzero_count += usize::from(pattern != Some([0; 4]));
            if pattern.is_none()
                && let fingerprint = Fingerprint::compute(&page)
                && fingerprints.insert(fingerprint)
            {
                let location = matcher.find_equal_page(fingerprint);
                guest.pages.push(location.map_or_else(|| GuestPage::Own(Box::new(page)), GuestPage::InBase));
            }
        }
        Ok(guest)
    }
}

#[derive(Default)]
pub struct StoredGuest {
    pub segments: Vec<(File, Header)>,
    /// For each page, the position of its segment and its index there.
    pub locations: Vec<(usize, PageIndex)>,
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

/// Calls `inspect_page` after each dense encoding.
pub fn encode_guest(
    guest: &Guest,
    bases: &[Arc<Base>],
    limits: &Limits,
    mut inspect_page: impl FnMut(&PayloadEncoder),
) -> io::Result<StoredGuest> {
    let (mut stored, mut payload) = (StoredGuest::default(), Vec::new());
    let mut read_earlier = |index: PageIndex, page: &mut Page| {
        guest.pages[index.to_usize()].get_own_bytes().map(|source| *page = *source).is_some()
    };
    let mut zstd_encoder = FastEncoder::new(FastCodec::Zstd);
    for run in guest.pages.chunks((limits.run_mib << 20) / PAGE_SIZE) {
        let mut encoder = DenseEncoder::new(bases, run.len().min(limits.history_pages));
        let mut placement = Placement::<()>::new(PlacementLimits {
            format: SegmentFormat::Records,
            max_segment_bytes: limits.segment_mib << 20,
            max_open_count: limits.open_segments,
            fast_record_bytes: FAST_RECORD_BYTES,
        });
        // Indexed by the segment's number.
        let mut writers = Vec::new();
        for (position, page) in run.iter().enumerate() {
            while let Some(segment) = placement.close_full_segment() {
                encoder.close_segment(segment.number);
            }
            let mut number = placement.advance_stripe(run.len() - position);
            let record = match page {
                GuestPage::InBase(location) => Record::from_base_page(*location),
                GuestPage::Own(page) if limits.per_page_zstd => zstd_encoder.encode_page(page),
                GuestPage::Own(page) => {
                    payload.clear();
                    let index = PageIndex::from_usize(stored.locations.len());
                    let EncodedRecord { segment, mut references } =
                        encoder.encode_page(index, page, number, &mut read_earlier, &mut payload);
                    inspect_page(encoder.get_payload_encoder());
                    number = segment;
                    for reference in references.iter_mut().flatten() {
                        if let Reference::Segment(index) = reference {
                            (_, *index) = stored.locations[index.to_usize()];
                        }
                    }
                    Record::from_dense_payload(page, references, &payload)
                }
            };
            placement.get_segment(number).add_records(record.get_size(), 1);
            while writers.len() <= number.into() {
                let writer = SegmentWriter::new(create_memfd("segment")?, SegmentFormat::Records);
                writers.push((writer, Appender::new(0, bases)));
            }
            let (writer, appender) = &mut writers[usize::from(number)];
            let index = appender.append_record(writer, &record, Fingerprint::UNUSED)?;
            stored.locations.push((stored.segments.len() + usize::from(number), index));
        }
        for (writer, mut appender) in writers {
            appender.flush(&writer)?;
            let id = SegmentId(writer.get_sink().metadata()?.ino());
            stored.segments.push(writer.finish(id, DomainId(0), true)?);
        }
    }
    Ok(stored)
}
