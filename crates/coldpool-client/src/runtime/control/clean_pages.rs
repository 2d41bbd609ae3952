//! Drops the stored copies of pages that have proved hot.

use std::time::{Duration, Instant};

use crate::runtime::shared::Shared;
use crate::shard::ChunkFilter;

/// The idle tracker gets this many thresholds to find a kept page cold again.
const LIFETIME_THRESHOLDS: u32 = 8;
/// Without idle tracking, nothing but time shows that a page is hot.
const UNTRACKED_LIFETIME: Duration = Duration::from_secs(16);

#[derive(Default)]
pub struct CleanPageClock {
    /// Set while pages are kept.
    next_expiry_time: Option<Instant>,
}

impl CleanPageClock {
    pub fn expire_copies(&mut self, shared: &Shared, idle_threshold: Option<Duration>) {
        let mut state = shared.lock();
        state.speculation.set_reuse_period(idle_threshold.unwrap_or(UNTRACKED_LIFETIME));
        let has_kept_pages = state.core.account.get_page_counts().kept > 0;
        drop(state);
        let lifetime = idle_threshold.map_or(UNTRACKED_LIFETIME, |threshold| threshold * LIFETIME_THRESHOLDS);
        let now = Instant::now();
        if self.next_expiry_time.take_if(|time| *time <= now).is_some() {
            shared.visit_chunks(ChunkFilter::Kept, |state, chunk| {
                state.shards[chunk].expire_kept_pages(chunk, now, lifetime)
            });
        }
        // Without the service, a copy is the only way to free a page without the disk.
        let next_time = now + lifetime / LIFETIME_THRESHOLDS;
        self.next_expiry_time = (has_kept_pages && shared.is_connected())
            .then(|| self.next_expiry_time.unwrap_or(next_time).min(next_time));
    }

    pub fn get_next_deadline(&self) -> Option<Instant> {
        self.next_expiry_time
    }
}
