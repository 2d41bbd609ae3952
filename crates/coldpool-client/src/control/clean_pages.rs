//! Evicts clean pages when memory is short, and drops the stored copies of pages that have proved hot.

use std::time::{Duration, Instant};

use coldpool_linux::thread::Yielder;
use coldpool_segment::PAGE_SIZE;

use crate::restorer::{Candidates, evict_clean_pages};
use crate::shared::Shared;

/// The idle tracker gets this many thresholds to find a kept page cold again.
const LIFETIME_THRESHOLDS: u32 = 8;
/// Without idle tracking, nothing but time shows that a page is hot.
const UNTRACKED_LIFETIME: Duration = Duration::from_secs(16);

#[derive(Default)]
pub struct CleanPageClock {
    hand: usize,
    /// Set while pages are kept.
    next_expiry_time: Option<Instant>,
    is_evicting: bool,
}

impl CleanPageClock {
    pub fn advance(&mut self, shared: &Shared, idle_threshold: Option<Duration>) {
        let mut pager = shared.pager.lock();
        pager.reuse_period = idle_threshold.unwrap_or(UNTRACKED_LIFETIME);
        let has_kept_pages = pager.table.get_counts().kept > 0;
        let find_victim =
            || pager.find_kept_chunk(self.hand..usize::MAX).or_else(|| pager.find_kept_chunk(0..self.hand));
        let victim = pager.needs_clean_eviction().then(find_victim).flatten();
        drop(pager);
        self.is_evicting = victim.is_some();
        if let Some(chunk) = victim {
            self.hand = chunk.end;
            let freed_count = evict_clean_pages(shared, None, &chunk, Candidates::Unprotected).len();
            shared.run_step(&mut Yielder::default(), |pager| pager.advance_reclaim(freed_count * PAGE_SIZE));
        }
        let lifetime = idle_threshold.map_or(UNTRACKED_LIFETIME, |threshold| threshold * LIFETIME_THRESHOLDS);
        let now = Instant::now();
        if self.next_expiry_time.take_if(|time| *time <= now).is_some() {
            expire_kept_pages(shared, now, lifetime);
        }
        // Without the service, a copy is the only way to free a page without the disk.
        let next_time = now + lifetime / LIFETIME_THRESHOLDS;
        self.next_expiry_time = (has_kept_pages && shared.is_connected())
            .then(|| self.next_expiry_time.unwrap_or(next_time).min(next_time));
    }

    pub fn get_next_deadline(&self) -> Option<Instant> {
        if self.is_evicting { Some(Instant::now()) } else { self.next_expiry_time }
    }
}

fn expire_kept_pages(shared: &Shared, now: Instant, lifetime: Duration) {
    let (mut address, mut yielder) = (0, Yielder::default());
    while let Some(chunk) = shared.run_step(&mut yielder, |pager| {
        pager
            .find_kept_chunk(address..usize::MAX)
            .inspect(|chunk| pager.expire_kept_pages(chunk, now, lifetime))
    }) {
        address = chunk.end;
    }
}
