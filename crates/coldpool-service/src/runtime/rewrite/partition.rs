//! Writes one partition of a round's pages into segments of its own, in steps that are short enough to share the
//! workers with publications.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use coldpool_linux::thread::Yielder;
use coldpool_segment::dense::EncodedRecord;
use coldpool_segment::{
    BaseMatcher, BlockEncoder, CompressionProfile, CopySource, DenseEncoder, Encoding, FastCodec,
    FastEncoder, Fingerprint, GROUP_PAGES, OpenSegment, Page, PageIndex, PageReader, Placement,
    PlacementLimits, Record, RecordCopier, Reference, SegmentFormat,
};

use super::Job;
use super::assessment::Assessment;
use super::layout::{Method, SourcePage};
use super::output::{AppendError, Output, OutputFile, Outputs};
use crate::core::Location;
use crate::runtime::segment_writer::select_other_pages;

const STEP_DURATION: Duration = Duration::from_millis(15);
/// The clock is read after this many pages.
const CLOCK_INTERVAL: usize = 8;

/// What the partitions of one attempt share.
pub struct Plan {
    pub job: Arc<Job>,
    pub assessments: Arc<Vec<Assessment>>,
    pub outputs: Outputs,
    /// How many recent pages a dense encoder considers as references.
    pub history_pages: usize,
    pub limits: PlacementLimits,
}

impl Plan {
    fn bind_output<'a>(&'a self, segment: &'a mut OpenSegment<OutputFile>) -> Output<'a> {
        Output {
            rewrite: &self.job.rewrite,
            outputs: &self.outputs,
            bases: &self.job.bases.for_encoding,
            segment,
        }
    }

    fn seal_segment(&self, mut segment: OpenSegment<OutputFile>, codecs: &mut Codecs) -> io::Result<()> {
        codecs.copier.reset();
        codecs.dense_encoder.iter_mut().for_each(|encoder| encoder.close_segment(segment.number));
        self.bind_output(&mut segment).seal()
    }
}

pub struct Partition {
    plan: Arc<Plan>,
    pages: Vec<SourcePage>,
    /// The pages before this one are in an output or in `block_pages`.
    position: usize,
    placement: Placement<OutputFile>,
    /// In version 2, element `n` belongs to `pages[n]`.
    pub targets: Vec<(SourcePage, Location)>,
    /// Freed as soon as the partition is complete.
    codecs: Option<Box<Codecs>>,
    /// Pages that wait for a block of version 1.
    block_pages: Vec<SourcePage>,
    is_complete: bool,
}

struct Codecs {
    reader: PageReader,
    /// Reads earlier pages for the dense encoder, and leaves `reader` in its sequence.
    reference_reader: PageReader,
    matcher: BaseMatcher,
    copier: RecordCopier,
    fast_encoder: FastEncoder,
    block_encoder: BlockEncoder,
    /// Its page indexes are positions in the partition.
    dense_encoder: Option<DenseEncoder>,
    payload: Vec<u8>,
}

impl Codecs {
    fn new(job: &Job) -> Box<Self> {
        Box::new(Self {
            reader: PageReader::default(),
            reference_reader: PageReader::default(),
            matcher: BaseMatcher::new(job.rewrite.encodings, &job.bases.for_encoding),
            copier: RecordCopier::default(),
            // Such pages come from blocks or from the dense tier, and the round has no memory for LZ4's records.
            fast_encoder: FastEncoder::new(FastCodec::Zstd),
            block_encoder: BlockEncoder::default(),
            dense_encoder: None,
            payload: Vec::new(),
        })
    }
}

impl Partition {
    pub fn new(plan: Arc<Plan>, pages: Vec<SourcePage>) -> Self {
        Self {
            placement: Placement::new(plan.limits),
            targets: Vec::with_capacity(pages.len()),
            plan,
            pages,
            position: 0,
            codecs: None,
            block_pages: Vec::new(),
            is_complete: false,
        }
    }

    pub fn is_complete(&self) -> bool {
        self.is_complete
    }

    pub fn run_step(&mut self, buffer: &mut [Page]) -> io::Result<()> {
        let (plan, deadline, mut yielder) =
            (self.plan.clone(), Instant::now() + STEP_DURATION, Yielder::default());
        if plan.job.is_cancelled.load(Ordering::Relaxed) {
            return Err(io::Error::other("a VM needs its memory"));
        }
        let mut codecs = self.codecs.take().unwrap_or_else(|| Codecs::new(&plan.job));
        for count in 1.. {
            if self.position == self.pages.len() && self.block_pages.is_empty() || plan.outputs.is_full() {
                self.is_complete = true;
                let mut segments =
                    std::mem::replace(&mut self.placement, Placement::new(plan.limits)).close_all();
                return segments.iter_mut().try_for_each(|segment| plan.bind_output(segment).seal());
            }
            let result = match plan.job.get_format() {
                SegmentFormat::Records => self.append_next_record(&plan, &mut codecs),
                SegmentFormat::Blocks => self.append_next_block(&plan, &mut codecs, buffer),
            };
            match result {
                Ok(()) | Err(AppendError::RoundFull) => {}
                Err(AppendError::SegmentFull) => {
                    plan.seal_segment(self.placement.close_current(), &mut codecs)?
                }
                Err(AppendError::Read(error)) => {
                    return Err(plan.job.record_read_error(self.pages[self.position].source_index, error));
                }
                Err(AppendError::Io(error)) => return Err(error),
            }
            if count % CLOCK_INTERVAL == 0 {
                if !plan.job.rewrite.is_urgent {
                    yielder.yield_if_due();
                }
                if Instant::now() >= deadline {
                    break;
                }
            }
        }
        self.codecs = Some(codecs);
        Ok(())
    }

    fn append_next_record(&mut self, plan: &Plan, codecs: &mut Codecs) -> Result<(), AppendError> {
        let (job, location) = (&*plan.job, self.pages[self.position]);
        let (view, fingerprint) = (job.get_source(location.source_index), job.get_fingerprint(location));
        let assessment = &plan.assessments[location.source_index as usize];
        let mut output = plan.bind_output(self.placement.get_current());
        let index = match assessment.method {
            Method::Encode => return self.encode_record(plan, codecs),
            Method::CopyRecords => {
                let record = codecs.reader.read_record(&view, &view.segment.header, location.page)?;
                output.append_record(&record, fingerprint)?
            }
            Method::CopyTogether => {
                if self.position == 0 || self.pages[self.position - 1].source_index != location.source_index {
                    codecs.copier.reset();
                    // In two segments, both would need the records that their halves have in common.
                    if !output
                        .segment
                        .has_capacity(assessment.get_copied_bytes(), assessment.get_copied_count())
                    {
                        return Err(AppendError::SegmentFull);
                    }
                }
                let source = CopySource {
                    source: &view,
                    header: &view.segment.header,
                    retention: &assessment.retention,
                };
                let encoded_count = codecs.copier.get_encoded_count();
                let result = codecs.copier.copy_record(
                    &source,
                    (location.page, fingerprint),
                    &mut |record, fingerprint| output.append_record(record, fingerprint),
                );
                job.record_encodings(
                    location.source_index,
                    codecs.copier.get_encoded_count() - encoded_count,
                );
                result?
            }
        };
        self.targets.push((location, output.get_location(index)));
        self.position += 1;
        Ok(())
    }

    fn encode_record(&mut self, plan: &Plan, codecs: &mut Codecs) -> Result<(), AppendError> {
        let (job, location) = (&*plan.job, self.pages[self.position]);
        let (fingerprint, remaining_count) =
            (job.get_fingerprint(location), self.pages.len() - self.position);
        while let Some(segment) = self.placement.close_full_segment() {
            plan.seal_segment(segment, codecs).map_err(AppendError::Io)?;
        }
        let mut number = self.placement.get_current().number;
        if job.rewrite.profile == CompressionProfile::Dense {
            let history_pages = plan.history_pages.min(remaining_count);
            codecs
                .dense_encoder
                .get_or_insert_with(|| DenseEncoder::new(&job.bases.for_encoding, history_pages));
            number = self.placement.advance_stripe(remaining_count);
        }
        let record = if let Some(base_page) = codecs.matcher.find_equal_page(fingerprint) {
            Record::from_base_page(base_page)
        } else {
            let page = job.get_source(location.source_index).read_page(&mut codecs.reader, location.page)?;
            job.record_encodings(location.source_index, 1);
            if let Some(encoder) = &mut codecs.dense_encoder {
                let mut read_earlier = |earlier: PageIndex, page: &mut Page| {
                    let SourcePage { source_index, page: index } = self.pages[earlier.to_usize()];
                    let result = job.get_source(source_index).read_page(&mut codecs.reference_reader, index);
                    result.map(|bytes| *page = *bytes).is_ok()
                };
                let index = PageIndex::from_usize(self.position);
                codecs.payload.clear();
                let EncodedRecord { segment, mut references } =
                    encoder.encode_page(index, page, number, &mut read_earlier, &mut codecs.payload);
                number = segment;
                for reference in references.iter_mut().flatten() {
                    if let Reference::Segment(index) = reference {
                        (_, (_, *index)) = self.targets[index.to_usize()];
                    }
                }
                Record::from_dense_payload(page, references, &codecs.payload)
            } else {
                codecs.fast_encoder.encode_page(page)
            }
        };
        // zstd beats the dense codec on some pages, so a page that needs no reference keeps its record if that is smaller.
        let view = job.get_source(location.source_index);
        let old_size = plan.assessments[location.source_index as usize].sizes[location.page.to_usize()];
        let is_larger = view.segment.header.get_format() == SegmentFormat::Records
            && usize::from(old_size) < record.get_size();
        let old_record = is_larger
            .then(|| codecs.reference_reader.read_record(&view, &view.segment.header, location.page))
            .transpose()?;
        let record = old_record.filter(|record| record.references.is_empty()).unwrap_or(record);
        let mut output = plan.bind_output(self.placement.get_segment(number));
        let index = output.append_record(&record, fingerprint)?;
        self.targets.push((location, output.get_location(index)));
        self.position += 1;
        Ok(())
    }

    /// Appends a block for clients of release 0.3.0, or collects the pages of one.
    fn append_next_block(
        &mut self,
        plan: &Plan,
        codecs: &mut Codecs,
        buffer: &mut [Page],
    ) -> Result<(), AppendError> {
        let job = &*plan.job;
        let Some(&first) = self.pages.get(self.position).filter(|_| self.block_pages.len() < GROUP_PAGES)
        else {
            return self.encode_block(plan, codecs, buffer);
        };
        let view = job.get_source(first.source_index);
        let header = &view.segment.header;
        if plan.assessments[first.source_index as usize].method == Method::CopyTogether
            && header.get_pages_per_block() == GROUP_PAGES
        {
            let get_block = |page: &SourcePage| (page.source_index, page.page.to_usize() / GROUP_PAGES);
            let live_pages =
                self.pages[self.position..].chunk_by(|page, next| get_block(page) == get_block(next)).next();
            let (live_pages, block) =
                (live_pages.unwrap_or_default(), codecs.reader.read_encoded_page(&view, header, first.page)?);
            // This build lacks the filters, so the live pages of a settled block would take more than all of it.
            let has_filters = header.get_encodings().contains(Encoding::Filtered);
            if live_pages.len() == GROUP_PAGES || has_filters && 2 * live_pages.len() > block.block_page_count
            {
                let mut fingerprints = [Fingerprint::UNUSED; GROUP_PAGES];
                live_pages.iter().for_each(|page| {
                    fingerprints[page.page.to_usize() % GROUP_PAGES] = job.get_fingerprint(*page)
                });
                let fingerprints = &fingerprints[..block.block_page_count];
                let mut output = plan.bind_output(self.placement.get_current());
                let start = output.append_block((block.encoding, block.block_bytes), fingerprints)?;
                let (key, _) = output.get_location(start);
                let get_index = |page: &SourcePage| {
                    PageIndex::from_usize(start.to_usize() + page.page.to_usize() % GROUP_PAGES)
                };
                self.targets.extend(live_pages.iter().map(|page| (*page, (key, get_index(page)))));
                self.position += live_pages.len();
                return Ok(());
            }
        }
        self.block_pages.push(first);
        self.position += 1;
        Ok(())
    }

    fn encode_block(
        &mut self,
        plan: &Plan,
        codecs: &mut Codecs,
        buffer: &mut [Page],
    ) -> Result<(), AppendError> {
        let job = &*plan.job;
        let fingerprints: Vec<_> =
            self.block_pages.iter().map(|location| job.get_fingerprint(*location)).collect();
        let base_pages = codecs.matcher.find_equal_pages(&fingerprints);
        let locations = select_other_pages(&self.block_pages, &base_pages);
        for (SourcePage { source_index, page }, bytes) in locations.iter().zip(&mut *buffer) {
            let result = job.get_source(*source_index).read_page(&mut codecs.reader, *page);
            job.record_encodings(*source_index, 1);
            *bytes = *result.map_err(|error| AppendError::Io(job.record_read_error(*source_index, error)))?;
        }
        let block = codecs.block_encoder.encode_block(&base_pages, &buffer[..locations.len()]);
        let mut output = plan.bind_output(self.placement.get_current());
        let start = output.append_block(block, &fingerprints)?;
        let (key, _) = output.get_location(start);
        self.targets.extend(self.block_pages.drain(..).zip((start.0..).map(|index| (key, PageIndex(index)))));
        Ok(())
    }
}
