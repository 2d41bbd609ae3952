//! Which pages of a guest are hot, and in which order it reads them.

use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

/// Divides a guest's pages into hot and cold ones.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum PageLayout {
    /// Hot and cold runs alternate. Page 0 lies `offset` pages after the start of a hot run.
    Runs { hot_length: usize, cold_length: usize, offset: usize },
    /// Each page is hot independently of its neighbours.
    Scattered { hot_percent: u64, offset: u64 },
}

impl PageLayout {
    /// 60% cold, in whole huge pages.
    pub const ALIGNED: Self = Self::Runs { hot_length: 1024, cold_length: 1536, offset: 0 };
    /// 60% cold, in runs of exactly 2 MiB that start at every offset within a huge page.
    pub const UNALIGNED: Self = Self::Runs { hot_length: 341, cold_length: 512, offset: 0 };
    pub const SCATTERED: Self = Self::Scattered { hot_percent: 40, offset: 0 };
    pub const ALL_HOT: Self = Self::Scattered { hot_percent: 100, offset: 0 };
    pub const ALL_COLD: Self = Self::Scattered { hot_percent: 0, offset: 0 };

    pub fn is_hot(self, page_index: usize) -> bool {
        match self {
            Self::Runs { hot_length, cold_length, offset } => {
                (page_index + offset) % (hot_length + cold_length) < hot_length
            }
            Self::Scattered { hot_percent, offset } => {
                (XxHash3_64::oneshot(&page_index.to_le_bytes()) % 100 + offset) % 100 < hot_percent
            }
        }
    }

    /// Returns the same layout with other hot pages: none in common if at most half are hot.
    pub fn move_hot_pages(mut self) -> Self {
        match &mut self {
            Self::Runs { hot_length, offset, .. } => *offset += *hot_length,
            Self::Scattered { hot_percent, offset } => *offset += *hot_percent,
        }
        self
    }
}

/// The order in which a guest reads its hot pages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
pub enum ReadOrder {
    Random,
    Ascending,
}
