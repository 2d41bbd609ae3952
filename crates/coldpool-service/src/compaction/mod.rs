//! Compaction rewrites segments: to drop garbage, to free descriptors, and to encode cold pages densely.
//!
//! A round asks the holders of its source segments which pages are live, copies those pages into new
//! segments, and offers each holder the new locations. Holders validate and switch on their own; one that
//! does not keeps its old segment, still charged. This module decides and computes; `service::rounds` drives.

mod assessment;
mod history;
mod layout;
mod round;
mod selection;

pub use assessment::{Assessment, Exclusion, assess_sources};
pub use history::SegmentHistory;
pub use layout::{Layout, Purpose, SourcePage, is_source_block, plan_layout};
pub use round::{EncodingTask, Phase, Relocation, Round, Source};
pub use selection::{Conditions, Selection, select_sources};
