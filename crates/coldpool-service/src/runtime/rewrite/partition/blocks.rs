//! Copies or encodes the pages of a partition as blocks, for clients of release 0.3.0.

use coldpool_segment::{
    BaseMatcher, BlockEncoder, Encoding, Fingerprint, GROUP_PAGES, Page, PageIndex, PageReader,
};

use super::state::PartitionState;
use crate::runtime::rewrite::Job;
use crate::runtime::rewrite::layout::{Method, SourcePage};
use crate::runtime::rewrite::output::AppendError;
use crate::runtime::segment_writer::select_other_pages;

pub struct BlockWriter {
    reader: PageReader,
    matcher: BaseMatcher,
    encoder: BlockEncoder,
    /// The pages of the next block that is encoded.
    pending_pages: Vec<SourcePage>,
}

impl BlockWriter {
    pub fn new(job: &Job) -> Self {
        Self {
            reader: PageReader::default(),
            matcher: BaseMatcher::new(job.rewrite.encodings, &job.bases.for_encoding),
            encoder: BlockEncoder::default(),
            pending_pages: Vec::new(),
        }
    }

    /// Appends a block, or collects a page for one.
    pub fn append_next_block(
        &mut self,
        state: &mut PartitionState,
        buffer: &mut [Page],
    ) -> Result<(), AppendError> {
        if state.position == state.pages.len() || self.pending_pages.len() == GROUP_PAGES {
            return self.encode_block(state, buffer);
        }
        if !self.copy_block(state)? {
            self.pending_pages.push(state.pages[state.position]);
            state.position += 1;
        }
        Ok(())
    }

    /// Returns false if the block of the next page is better encoded again.
    fn copy_block(&mut self, state: &mut PartitionState) -> Result<bool, AppendError> {
        let PartitionState { plan, pages, position, placement, targets } = state;
        let (first, view) = (pages[*position], plan.job.get_source(pages[*position].source_index));
        let header = &view.segment.header;
        if plan.get_assessment(first).method != Method::CopyTogether
            || header.get_pages_per_block() != GROUP_PAGES
        {
            return Ok(false);
        }
        let get_block = |page: &SourcePage| (page.source_index, page.page.to_usize() / GROUP_PAGES);
        let live_pages = pages[*position..].chunk_by(|page, next| get_block(page) == get_block(next)).next();
        let (live_pages, block) =
            (live_pages.unwrap_or_default(), self.reader.read_encoded_page(&view, header, first.page)?);
        // This build lacks the filters, so the live pages of a settled block would take more than all of it.
        let has_filters = header.get_encodings().contains(Encoding::Filtered);
        if live_pages.len() < GROUP_PAGES && !(has_filters && 2 * live_pages.len() > block.block_page_count) {
            return Ok(false);
        }
        let get_position = |page: &SourcePage| page.page.to_usize() % GROUP_PAGES;
        let mut fingerprints = [Fingerprint::UNUSED; GROUP_PAGES];
        live_pages.iter().for_each(|page| fingerprints[get_position(page)] = plan.job.get_fingerprint(*page));
        let mut output = plan.bind_output(placement.get_current());
        let start = output
            .append_block((block.encoding, block.block_bytes), &fingerprints[..block.block_page_count])?;
        let get_target =
            |page| output.get_location(PageIndex::from_usize(start.to_usize() + get_position(page)));
        targets.extend(live_pages.iter().map(|page| (*page, get_target(page))));
        *position += live_pages.len();
        Ok(true)
    }

    fn encode_block(&mut self, state: &mut PartitionState, buffer: &mut [Page]) -> Result<(), AppendError> {
        let job = &*state.plan.job;
        let fingerprints: Vec<_> = self.pending_pages.iter().map(|page| job.get_fingerprint(*page)).collect();
        let base_pages = self.matcher.find_equal_pages(&fingerprints);
        let other_pages = select_other_pages(&self.pending_pages, &base_pages);
        for (SourcePage { source_index, page }, bytes) in other_pages.iter().zip(&mut *buffer) {
            let result = job.get_source(*source_index).read_page(&mut self.reader, *page);
            job.record_encodings(*source_index, 1);
            *bytes = *result.map_err(|error| AppendError::Io(job.record_read_error(*source_index, error)))?;
        }
        let block = self.encoder.encode_block(&base_pages, &buffer[..other_pages.len()]);
        let mut output = state.plan.bind_output(state.placement.get_current());
        let start = output.append_block(block, &fingerprints)?;
        let targets = (start.0..).map(|index| output.get_location(PageIndex(index)));
        state.targets.extend(self.pending_pages.drain(..).zip(targets));
        Ok(())
    }
}
