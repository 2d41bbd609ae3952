//! Evicts clean pages when memory is short, and drops the stored copies of pages that have proved hot.

use std::time::{Duration, Instant};

use coldpool_linux::thread::Yielder;
use coldpool_protocol::EvictionMode;
use coldpool_segment::PAGE_SIZE;

use crate::addresses::CHUNK_PAGES;
use crate::allowance::ReclaimKind;
use crate::runtime::restorer::{Candidates, evict_clean_parts};
use crate::runtime::shared::Shared;
use crate::shard::ChunkFilter;

/// The idle tracker gets this many thresholds to find a kept page cold again.
const LIFETIME_THRESHOLDS: u32 = 8;
/// Without idle tracking, nothing but time shows that a page is hot.
const UNTRACKED_LIFETIME: Duration = Duration::from_secs(16);
/// A turn evicts a chunk's worth of pages from up to this many chunks, which share one scan of the descriptors.
const CHUNKS_PER_TURN: usize = 64;
/// Unless the mode is `On`, a fault first waits this long for a grant, as it does before a spill.
const GRANT_WAIT: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct CleanPageClock {
    hand: usize,
    /// Set while pages are kept.
    next_expiry_time: Option<Instant>,
    is_evicting: bool,
    eviction_time: Option<Instant>,
}

impl CleanPageClock {
    pub fn evict_due_pages(&mut self, shared: &Shared, idle_threshold: Option<Duration>) {
        let mode = *shared.eviction_mode.lock();
        let mut state = shared.lock();
        // In the other modes, clean pages leave only where others would have to be spilled.
        let may_evict = mode == EvictionMode::On
            || !shared.is_connected()
            || state.core.account.allowance.get_reclaim_kind() == Some(ReclaimKind::InUse)
            || state.core.account.exceeds_allowance()
            || state.core.waiters.get_start_time().is_some_and(|time| time.elapsed() >= GRANT_WAIT)
            || self.eviction_time.is_some_and(|time| time.elapsed() < 4 * GRANT_WAIT);
        state.speculation.set_reuse_period(idle_threshold.unwrap_or(UNTRACKED_LIFETIME));
        let has_kept_pages = state.core.account.get_page_counts().kept > 0;
        let mut victims: Vec<_> = (state.shards.find_chunks_from(ChunkFilter::Kept, self.hand))
            .filter_map(|addresses| {
                let kept_count = state.shards[&addresses].get_table().get_chunk(addresses.start)?.counts.kept;
                Some((addresses, kept_count))
            })
            .scan(0, |page_count, (addresses, kept_count)| {
                (std::mem::replace(page_count, *page_count + kept_count) < CHUNK_PAGES).then_some(addresses)
            })
            .take(if may_evict && state.core.needs_clean_eviction() { CHUNKS_PER_TURN } else { 0 })
            .collect();
        drop(state);
        self.is_evicting = !victims.is_empty();
        if let Some(chunk) = victims.last() {
            (self.hand, self.eviction_time) = (chunk.end, Some(Instant::now()));
            victims.sort_unstable_by_key(|chunk| chunk.start);
            victims.dedup();
            let freed_count = evict_clean_parts(shared, None, &victims, Candidates::Unprotected).len();
            shared.run_step(&mut Yielder::default(), |state| {
                state.core.advance_reclaim(freed_count * PAGE_SIZE)
            });
        }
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
        if self.is_evicting { Some(Instant::now()) } else { self.next_expiry_time }
    }
}
