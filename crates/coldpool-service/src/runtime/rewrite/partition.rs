//! Writes one partition of a round's pages into segments of its own, in steps that are short enough to share the
//! workers with publications.

mod blocks;
mod records;
mod state;

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use coldpool_linux::thread::Yielder;
use coldpool_segment::{Page, SegmentFormat};

use self::blocks::BlockWriter;
use self::records::RecordWriter;
use self::state::PartitionState;
pub use self::state::Plan;
use super::layout::SourcePage;
use super::output::AppendError;
use crate::core::Location;

const STEP_DURATION: Duration = Duration::from_millis(15);
/// The clock is read after this many pages.
const CLOCK_INTERVAL: usize = 8;

enum Writer {
    Records(Box<RecordWriter>),
    Blocks(Box<BlockWriter>),
}

pub struct Partition {
    state: PartitionState,
    /// It exists from the first step to the last.
    writer: Option<Writer>,
    is_complete: bool,
}

impl Partition {
    pub fn new(plan: Arc<Plan>, pages: Vec<SourcePage>) -> Self {
        Self { state: PartitionState::new(plan, pages), writer: None, is_complete: false }
    }

    pub fn is_complete(&self) -> bool {
        self.is_complete
    }

    pub fn into_targets(self) -> Vec<(SourcePage, Location)> {
        self.state.targets
    }

    pub fn run_step(&mut self, buffer: &mut [Page]) -> io::Result<()> {
        let (state, deadline) = (&mut self.state, Instant::now() + STEP_DURATION);
        let job = state.plan.job.clone();
        if job.is_cancelled.load(Ordering::Relaxed) {
            return Err(io::Error::other("a VM needs its memory"));
        }
        let mut yielder = (!job.rewrite.is_urgent).then(Yielder::default);
        let mut writer = self.writer.take().unwrap_or_else(|| match job.get_format() {
            SegmentFormat::Records => Writer::Records(Box::new(RecordWriter::new(&job))),
            SegmentFormat::Blocks => Writer::Blocks(Box::new(BlockWriter::new(&job))),
        });
        for count in 1.. {
            if state.targets.len() == state.pages.len() || state.plan.outputs.is_full() {
                self.is_complete = true;
                return state.seal_all_segments();
            }
            let result = match &mut writer {
                Writer::Records(writer) => writer.append_next_record(state),
                Writer::Blocks(writer) => writer.append_next_block(state, buffer),
            };
            match result {
                Ok(()) | Err(AppendError::RoundFull) => {}
                Err(AppendError::SegmentFull) => {
                    let segment = state.placement.close_current();
                    if let Writer::Records(writer) = &mut writer {
                        writer.close_segment(segment.number);
                    }
                    state.plan.seal_segment(segment)?;
                }
                Err(AppendError::Read(error)) => {
                    return Err(job.record_read_error(state.pages[state.position].source_index, error));
                }
                Err(AppendError::Io(error)) => return Err(error),
            }
            if count % CLOCK_INTERVAL == 0 {
                yielder.iter_mut().for_each(Yielder::yield_if_due);
                if Instant::now() >= deadline {
                    break;
                }
            }
        }
        self.writer = Some(writer);
        Ok(())
    }
}
