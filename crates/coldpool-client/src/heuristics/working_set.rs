//! Remembers the pages that a VM needs whenever it wakes up, and replays them the next time.
//!
//! A page becomes a member when a fault restores it in two wake-ups. A replayed page causes no fault, so a few are held
//! back as samples, which show whether the set is still right.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use coldpool_policy::PageSet;
use coldpool_segment::PAGE_SIZE;

use crate::addresses::{Addresses, CHUNK_PAGES, CHUNK_SIZE, get_chunk_start, iterate_pages, split_aligned};

/// Refaults at shorter intervals take about a tenth of a thread's time.
const STALL_INTERVAL: Duration = Duration::from_millis(1);
/// Restoring this many pages takes about as long as a fault.
const PAGES_PER_FAULT: usize = 8;
/// So many refaults in excess of that rate are a wake-up.
const WAKE_UP_FAULT_COUNT: u32 = 16;
/// A wake-up outlasts a pause of this many intervals, because a replay lowers the fault rate.
const MAX_BUCKET_LEVEL: u32 = 256;
/// A fault on a member queues at most this many chunks, from its own on.
const MAX_CHUNKS_PER_HIT: usize = 8;
/// Records are allocated for so many chunks at once.
const GROUP_CHUNKS: usize = 32;
/// Further chunks are queued by later faults.
const MAX_QUEUE_LENGTH: usize = 256;
/// The samples of a replay of all members. Each costs a fault.
const SAMPLE_COUNT: usize = 16;
const MIN_SAMPLE_INTERVAL: usize = 64;
/// A chunk with this many members returns whole.
const MIN_DENSE_CHUNK_PAGES: usize = CHUNK_PAGES * 7 / 8;
/// The set is learned again if a smaller percentage of the samples is used.
const MIN_ACCURACY_PERCENT: usize = 70;

#[derive(Clone, Default)]
struct ChunkRecord {
    members: PageSet,
    /// The pages that faults restored in the last two wake-ups that had one in the chunk, latest first.
    candidates: [PageSet; 2],
    /// The wake-ups that last recorded and last replayed the chunk.
    record_index: u32,
    replay_index: u32,
}

#[derive(Default)]
pub struct WorkingSet {
    /// The records of [`GROUP_CHUNKS`] chunks each, by the first one's address. They take 0.01% of that memory.
    groups: BTreeMap<usize, Box<[ChunkRecord]>>,
    member_count: usize,
    /// A leaky bucket: each refault adds [`STALL_INTERVAL`], and it is empty at this time.
    drain_time: Option<Instant>,
    is_waking_up: bool,
    wake_up_index: u32,
    /// The faults of this wake-up on members, less those on other pages.
    hit_score: usize,
    /// The members to restore, by chunk.
    queue: VecDeque<(usize, PageSet)>,
    /// The samples of this wake-up that no fault has restored yet.
    unused_samples: Vec<usize>,
    used_sample_count: usize,
    pages_until_sample: usize,
}

fn get_offset(address: usize) -> usize {
    address % CHUNK_SIZE / PAGE_SIZE
}

/// Returns the records from that of the chunk at `address` to the end of its group.
fn find_records(groups: &mut BTreeMap<usize, Box<[ChunkRecord]>>, address: usize) -> &mut [ChunkRecord] {
    let group = groups.range_mut(..=address).next_back();
    group.and_then(|(start, records)| records.get_mut((address - start) / CHUNK_SIZE..)).unwrap_or_default()
}

impl WorkingSet {
    /// Returns the run of members that begins at `address`, within its chunk.
    pub fn find_member_run(&mut self, address: usize) -> Option<Addresses> {
        let members = &find_records(&mut self.groups, address).first()?.members;
        let count = (get_offset(address)..CHUNK_PAGES).take_while(|offset| members.contains(*offset)).count();
        (count > 0).then(|| address..address + count * PAGE_SIZE)
    }

    /// Records that a refault has asked for `addresses` of `region`.
    pub fn record_demand(&mut self, addresses: &Addresses, region: &Addresses, now: Instant) {
        self.fill_bucket(addresses.len() / PAGE_SIZE, now);
        let sample_count = self.unused_samples.len();
        self.unused_samples.retain(|address| !addresses.contains(address));
        self.used_sample_count += sample_count - self.unused_samples.len();
        for part in split_aligned(addresses, CHUNK_SIZE) {
            if find_records(&mut self.groups, part.start).is_empty() {
                let offset = (part.start - get_chunk_start(region.start)) % (GROUP_CHUNKS * CHUNK_SIZE);
                self.groups.insert(part.start - offset, vec![ChunkRecord::default(); GROUP_CHUNKS].into());
            }
            // The group of another region may hide the new one.
            let Some(chunk) = find_records(&mut self.groups, part.start).first_mut() else { continue };
            if std::mem::replace(&mut chunk.record_index, self.wake_up_index) != self.wake_up_index {
                chunk.candidates = [PageSet::default(), chunk.candidates[0]];
            }
            for offset in iterate_pages(&part).map(get_offset) {
                if chunk.candidates[1].contains(offset) && !chunk.members.contains(offset) {
                    chunk.members.insert(offset);
                    self.member_count += 1;
                }
                chunk.candidates[0].insert(offset);
            }
        }
    }

    pub fn is_waking_up(&self) -> bool {
        self.is_waking_up
    }

    /// Ends the wake-up if its refaults have stopped by `now`.
    pub fn expire_wake_up(&mut self, now: Instant) {
        if self.drain_time.is_some_and(|time| time <= now) {
            self.end_wake_up();
        }
    }

    fn fill_bucket(&mut self, page_count: usize, now: Instant) {
        let level = self.drain_time.map_or(Duration::ZERO, |time| time.saturating_duration_since(now));
        let fault_count = u32::try_from(page_count.div_ceil(PAGES_PER_FAULT)).unwrap_or(MAX_BUCKET_LEVEL);
        let level = (level + STALL_INTERVAL * fault_count).min(STALL_INTERVAL * MAX_BUCKET_LEVEL);
        self.drain_time = Some(now + level);
        if !self.is_waking_up && level >= STALL_INTERVAL * WAKE_UP_FAULT_COUNT {
            (self.is_waking_up, self.wake_up_index) = (true, self.wake_up_index.wrapping_add(1));
            self.evaluate_samples();
        }
    }

    /// Makes candidates of all members if too few samples were used, so that one wake-up confirms the right ones.
    fn evaluate_samples(&mut self) {
        let sample_count = self.used_sample_count + self.unused_samples.len();
        if sample_count < SAMPLE_COUNT / 2 {
            return;
        }
        if 100 * self.used_sample_count < MIN_ACCURACY_PERCENT * sample_count {
            for chunk in self.groups.values_mut().flatten() {
                std::mem::take(&mut chunk.members)
                    .iter()
                    .for_each(|offset| chunk.candidates[0].insert(offset));
            }
            self.member_count = 0;
        }
        self.unused_samples.clear();
        self.used_sample_count = 0;
    }

    /// Records the first fault of a run that is no member.
    pub fn record_miss(&mut self) {
        self.hit_score = self.hit_score.saturating_sub(1);
    }

    /// Records a fault on the member at `address`. In a wake-up, it queues more chunks the more such faults there are.
    pub fn record_hit(&mut self, address: usize) {
        self.hit_score += 1;
        let (start, index) = (get_chunk_start(address), self.wake_up_index);
        let chunk_count = if self.is_waking_up { (self.hit_score / 2).min(MAX_CHUNKS_PER_HIT) } else { 0 };
        let records = (start..).step_by(CHUNK_SIZE).zip(find_records(&mut self.groups, address));
        for (chunk_start, chunk) in records.filter(|(_, chunk)| !chunk.members.is_empty()).take(chunk_count) {
            if self.queue.len() < MAX_QUEUE_LENGTH
                && std::mem::replace(&mut chunk.replay_index, index) != index
            {
                self.queue.push_back((chunk_start, chunk.members));
            }
        }
        // The guest needs the rest of this run first.
        if let Some(position) = self.queue.iter().position(|(chunk_start, _)| *chunk_start == start) {
            self.queue.swap(0, position);
        }
    }

    /// The number of steps that are queued, if each has `step_page_count` pages, up to `max_count`.
    pub fn count_steps(&self, step_page_count: usize, max_count: usize) -> usize {
        let counts =
            self.queue.iter().take(max_count).map(|(_, pages)| pages.len().div_ceil(step_page_count));
        counts.sum::<usize>().min(max_count)
    }

    /// Takes the next chunk if nearly all of it is queued and it satisfies `is_eligible`. Returns its address.
    pub fn take_dense_chunk(&mut self, is_eligible: impl Fn(usize) -> bool) -> Option<usize> {
        // The others provide the samples.
        let is_sample_due = self.pages_until_sample == 0;
        let is_dense = |(start, pages): &mut (usize, PageSet)| {
            !is_sample_due && pages.len() >= MIN_DENSE_CHUNK_PAGES && is_eligible(*start)
        };
        let (start, pages) = self.queue.pop_front_if(is_dense)?;
        self.pages_until_sample = self.pages_until_sample.saturating_sub(pages.len());
        Some(start)
    }

    /// Takes up to `max_count` members of one chunk, which may be none.
    pub fn take_pages(&mut self, max_count: usize, is_absent: impl Fn(usize) -> bool) -> Option<Vec<usize>> {
        let (start, pages) = self.queue.front_mut()?;
        let mut addresses = Vec::with_capacity(max_count);
        for offset in pages.iter() {
            let address = *start + offset * PAGE_SIZE;
            if addresses.len() == max_count {
                break;
            }
            pages.remove(offset);
            if !is_absent(address) {
                continue;
            }
            if self.pages_until_sample > 0 || self.unused_samples.len() >= 2 * SAMPLE_COUNT {
                self.pages_until_sample = self.pages_until_sample.saturating_sub(1);
                addresses.push(address);
            } else {
                self.pages_until_sample = (self.member_count / SAMPLE_COUNT).max(MIN_SAMPLE_INTERVAL);
                self.unused_samples.push(address);
            }
        }
        self.queue.pop_front_if(|(_, pages)| pages.is_empty());
        Some(addresses)
    }

    /// `run` lies in one chunk.
    pub fn remove_queued_pages(&mut self, run: &Addresses) {
        if let Some((_, pages)) =
            self.queue.iter_mut().find(|(start, _)| *start == get_chunk_start(run.start))
        {
            iterate_pages(run).for_each(|address| pages.remove(get_offset(address)));
        }
        self.queue.retain(|(_, pages)| !pages.is_empty());
    }

    pub fn cancel_replay(&mut self) {
        self.queue.clear();
    }

    /// The next refault begins a new burst.
    pub fn end_wake_up(&mut self) {
        self.cancel_replay();
        (self.drain_time, self.is_waking_up, self.hit_score) = (None, false, 0);
    }
}
