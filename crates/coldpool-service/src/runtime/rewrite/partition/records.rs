//! Copies or encodes the pages of a partition as records.

use coldpool_segment::dense::EncodedRecord;
use coldpool_segment::{
    BaseMatcher, CompressionProfile, CopySource, DenseEncoder, FastCodec, FastEncoder, Page, PageIndex,
    PageReader, Record, RecordCopier, RecordKind, Reference, SegmentFormat,
};

use super::state::PartitionState;
use crate::core::Location;
use crate::runtime::rewrite::Job;
use crate::runtime::rewrite::layout::{Method, SourcePage};
use crate::runtime::rewrite::output::AppendError;

/// A record of this size is worth a look before its page is decoded, since it may name an equal base page.
const MAX_BASE_RECORD_BYTES: u16 = 8;

pub struct RecordWriter {
    reader: PageReader,
    /// Reads earlier pages for the dense encoder, and leaves `reader` in its sequence.
    reference_reader: PageReader,
    matcher: BaseMatcher,
    copier: RecordCopier,
    fast_encoder: FastEncoder,
    /// Its page indexes are positions in the partition.
    dense_encoder: Option<DenseEncoder>,
    payload: Vec<u8>,
}

impl RecordWriter {
    pub fn new(job: &Job) -> Self {
        Self {
            reader: PageReader::default(),
            reference_reader: PageReader::default(),
            matcher: BaseMatcher::new(job.rewrite.encodings, &job.bases.for_encoding),
            copier: RecordCopier::default(),
            // Such pages come from blocks or from the dense tier, and the round has no memory for LZ4's records.
            fast_encoder: FastEncoder::new(FastCodec::Zstd),
            dense_encoder: None,
            payload: Vec::new(),
        }
    }

    /// No later record refers to one of segment `number`.
    pub fn close_segment(&mut self, number: u16) {
        self.copier.reset();
        self.dense_encoder.iter_mut().for_each(|encoder| encoder.close_segment(number));
    }

    pub fn append_next_record(&mut self, state: &mut PartitionState) -> Result<(), AppendError> {
        let page = state.pages[state.position];
        let target = match state.plan.get_assessment(page).method {
            Method::Encode => self.encode_record(state, page)?,
            Method::CopyRecords | Method::CopyTogether => self.copy_record(state, page)?,
        };
        state.targets.push((page, target));
        state.position += 1;
        Ok(())
    }

    fn copy_record(&mut self, state: &mut PartitionState, page: SourcePage) -> Result<Location, AppendError> {
        let PartitionState { plan, pages, position, placement, .. } = state;
        let (view, fingerprint) = (plan.job.get_source(page.source_index), plan.job.get_fingerprint(page));
        let (assessment, header) = (plan.get_assessment(page), &view.segment.header);
        let mut output = plan.bind_output(placement.get_current());
        if assessment.method == Method::CopyRecords {
            let index =
                output.append_record(&self.reader.read_record(&view, header, page.page)?, fingerprint)?;
            return Ok(output.get_location(index));
        }
        if pages[..*position].last().is_none_or(|previous| previous.source_index != page.source_index) {
            self.copier.reset();
            // In two segments, both would need the records that their halves have in common.
            if !output.segment.has_capacity(assessment.get_copied_bytes(), assessment.get_copied_count()) {
                return Err(AppendError::SegmentFull);
            }
        }
        let source = CopySource { source: &view, header, retention: &assessment.retention };
        let encoded_count = self.copier.get_encoded_count();
        let result =
            self.copier.copy_record(&source, (page.page, fingerprint), &mut |record, fingerprint| {
                output.append_record(record, fingerprint)
            });
        plan.job.record_encodings(page.source_index, self.copier.get_encoded_count() - encoded_count);
        Ok(output.get_location(result?))
    }

    fn encode_record(
        &mut self,
        state: &mut PartitionState,
        page: SourcePage,
    ) -> Result<Location, AppendError> {
        let PartitionState { plan, pages, position, placement, targets } = state;
        let (job, remaining_count) = (&*plan.job, pages.len() - *position);
        let (view, fingerprint) = (job.get_source(page.source_index), job.get_fingerprint(page));
        while let Some(segment) = placement.close_full_segment() {
            self.close_segment(segment.number);
            plan.seal_segment(segment).map_err(AppendError::Io)?;
        }
        let mut number = placement.get_current().number;
        if job.rewrite.profile == CompressionProfile::Dense {
            let history_pages = plan.history_pages.min(remaining_count);
            self.dense_encoder
                .get_or_insert_with(|| DenseEncoder::new(&job.bases.for_encoding, history_pages));
            number = placement.advance_stripe(remaining_count);
        }
        let header = &view.segment.header;
        let get_old_size =
            |page: SourcePage| match job.get_source(page.source_index).segment.header.get_format() {
                SegmentFormat::Records => plan.get_assessment(page).sizes[page.page.to_usize()],
                SegmentFormat::Blocks => u16::MAX,
            };
        if let Some(next_page) =
            pages.get(*position + 1).filter(|page| get_old_size(**page) > MAX_BASE_RECORD_BYTES)
        {
            self.matcher.prefetch_page(job.get_fingerprint(*next_page));
        }
        let small_record = (get_old_size(page) <= MAX_BASE_RECORD_BYTES)
            .then(|| self.reader.read_record(&view, header, page.page))
            .transpose()?;
        let old_base_page = small_record.and_then(|record| match (record.kind, &record.references[..]) {
            (RecordKind::BasePage, [Reference::Base(location)]) => Some(*location),
            _ => None,
        });
        let base_page = old_base_page
            .filter(|location| job.may_refer_to_base(location.base))
            .or_else(|| self.matcher.find_equal_page(fingerprint));
        let record = if let Some(base_page) = base_page {
            Record::from_base_page(base_page)
        } else {
            let bytes = view.read_page(&mut self.reader, page.page)?;
            job.record_encodings(page.source_index, 1);
            if let Some(encoder) = &mut self.dense_encoder {
                let mut read_earlier = |earlier: PageIndex, bytes: &mut Page| {
                    let SourcePage { source_index, page } = pages[earlier.to_usize()];
                    let result = job.get_source(source_index).read_page(&mut self.reference_reader, page);
                    result.map(|earlier_bytes| *bytes = *earlier_bytes).is_ok()
                };
                let index = PageIndex::from_usize(*position);
                self.payload.clear();
                let EncodedRecord { segment, mut references } =
                    encoder.encode_page(index, bytes, number, &mut read_earlier, &mut self.payload);
                number = segment;
                for reference in references.iter_mut().flatten() {
                    if let Reference::Segment(index) = reference {
                        (_, (_, *index)) = targets[index.to_usize()];
                    }
                }
                Record::from_dense_payload(bytes, references, &self.payload)
            } else {
                self.fast_encoder.encode_page(bytes)
            }
        };
        // zstd beats the dense codec on some pages, so a page that needs no reference keeps its record if that is smaller.
        let old_record = (usize::from(get_old_size(page)) < record.get_size())
            .then(|| self.reference_reader.read_record(&view, header, page.page))
            .transpose()?;
        let record = old_record.filter(|record| record.references.is_empty()).unwrap_or(record);
        let mut output = plan.bind_output(placement.get_segment(number));
        let index = output.append_record(&record, fingerprint)?;
        Ok(output.get_location(index))
    }
}
