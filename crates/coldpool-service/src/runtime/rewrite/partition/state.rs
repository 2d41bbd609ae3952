//! How far a partition has got, in either format.

use std::io;
use std::sync::Arc;

use coldpool_segment::{OpenSegment, Placement, PlacementLimits};

use crate::core::Location;
use crate::runtime::rewrite::Job;
use crate::runtime::rewrite::assessment::Assessment;
use crate::runtime::rewrite::layout::SourcePage;
use crate::runtime::rewrite::output::{Output, OutputFile, Outputs};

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
    pub(super) fn get_assessment(&self, page: SourcePage) -> &Assessment {
        &self.assessments[page.source_index as usize]
    }

    pub(super) fn bind_output<'a>(&'a self, segment: &'a mut OpenSegment<OutputFile>) -> Output<'a> {
        Output {
            rewrite: &self.job.rewrite,
            outputs: &self.outputs,
            bases: &self.job.bases.for_encoding,
            segment,
        }
    }

    pub(super) fn seal_segment(&self, mut segment: OpenSegment<OutputFile>) -> io::Result<()> {
        self.bind_output(&mut segment).seal()
    }
}

pub struct PartitionState {
    pub plan: Arc<Plan>,
    pub pages: Vec<SourcePage>,
    /// The pages before this one have a target, or wait for a block.
    pub position: usize,
    pub placement: Placement<OutputFile>,
    /// In version 2, element `n` belongs to `pages[n]`.
    pub targets: Vec<(SourcePage, Location)>,
}

impl PartitionState {
    pub fn new(plan: Arc<Plan>, pages: Vec<SourcePage>) -> Self {
        let (placement, targets) = (Placement::new(plan.limits), Vec::with_capacity(pages.len()));
        Self { plan, pages, position: 0, placement, targets }
    }

    pub fn seal_all_segments(&mut self) -> io::Result<()> {
        let segments = std::mem::replace(&mut self.placement, Placement::new(self.plan.limits)).close_all();
        segments.into_iter().try_for_each(|segment| self.plan.seal_segment(segment))
    }
}
