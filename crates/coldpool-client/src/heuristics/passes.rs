//! Detects a read-only pass, such as a migration, and queues the pages behind it for eviction.
//!
//! A pass is no single sequence: several threads may read interleaved packets, and the ends of regions interrupt it.
//! So this follows only the front of the sequential reads.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use super::sequences::Advance;
use crate::addresses::{Addresses, split_aligned};

/// How far from the front the readers of one pass can be. QEMU's multifd channels each take 512 KiB.
const MAX_DISTANCE: usize = 16 << 20;
/// Readers that have consumed this fraction of the stored pages, and [`MIN_PASS_BYTES`], are making a pass.
const PASS_DIVISOR: usize = 32;
const MIN_PASS_BYTES: usize = 8 << 20;
/// A pass reads at least this many bytes for each byte of sequential reads elsewhere.
const MISS_PENALTY: usize = 4;
const MAX_SCORE: usize = 8 << 20;
/// The distance that is kept for trailing readers shrinks by this fraction of the front's advance.
const TRAIL_DECAY_DIVISOR: usize = 32;
const MAX_QUEUE_LENGTH: usize = 256;
/// Memory is hot after this many passes in close succession. A save and a migration can follow each other.
const MAX_PASS_COUNT: u8 = 2;
/// A VMM takes snapshots in its main thread and migrates in new ones, but another program may scan its memory there.
const MAX_VMM_PASS_COUNT: u8 = 16;

/// The passes over one chunk. Memory that is read in order again and again is hot, and evicting it would thrash.
#[derive(Clone, Default)]
pub struct PassHistory {
    /// The end of the latest part that a pass left behind, and when.
    latest: Option<(usize, Instant)>,
    /// The thread that made that pass.
    thread_id: usize,
    repetition_count: u8,
    /// How many of the repetitions came before the latest exit of such a thread.
    exited_thread_pass_count: u8,
}

impl PassHistory {
    /// Records that a pass has left `part` behind, and returns whether to evict it. Passes at intervals below
    /// `reuse_period` are repetitions.
    pub fn record_pass(
        &mut self,
        part: &Addresses,
        (thread_id, is_main_thread): (usize, bool),
        is_thread_alive: impl FnOnce(usize) -> bool,
        reuse_period: Duration,
        now: Instant,
    ) -> bool {
        self.repetition_count = match self.latest.replace((part.end, now)) {
            Some((end, time)) if now < time + reuse_period => {
                self.repetition_count.saturating_add((part.start < end).into())
            }
            _ => 0,
        };
        // A vCPU lives on, whereas each migration has threads of its own.
        let has_exited = self.thread_id != thread_id && !is_thread_alive(self.thread_id);
        if has_exited || self.repetition_count == 0 {
            self.exited_thread_pass_count = self.repetition_count;
        }
        self.thread_id = thread_id;
        self.repetition_count < MAX_VMM_PASS_COUNT
            && (is_main_thread || self.repetition_count - self.exited_thread_pass_count < MAX_PASS_COUNT)
    }
}

/// Ranges that readers have left behind, oldest first. Workers that lack a core can be far behind when a pass ends.
#[derive(Default)]
pub struct EvictionQueue(VecDeque<Addresses>);

impl EvictionQueue {
    pub fn push_range(&mut self, addresses: Addresses) {
        if let Some(previous) = self.0.iter_mut().rfind(|range| range.end == addresses.start) {
            previous.end = addresses.end;
        } else if !addresses.is_empty() && self.0.len() < MAX_QUEUE_LENGTH {
            self.0.push_back(addresses);
        }
    }

    pub fn sum_bytes(&self) -> usize {
        self.0.iter().map(Addresses::len).sum()
    }

    /// Takes the next part, which crosses no multiple of `part_size`.
    pub fn take_part(&mut self, part_size: usize) -> Option<Addresses> {
        let range = self.0.front_mut()?;
        let part = split_aligned(range, part_size).next()?;
        range.start = part.end;
        self.0.pop_front_if(|range| range.start == range.end);
        Some(part)
    }
}

#[derive(Default)]
pub struct PassDetector {
    /// The highest fault.
    front: usize,
    /// The end of what is queued for eviction, or else where the readers began.
    evicted_end: usize,
    /// How far the front has advanced, without the resident pages that a sequence skipped.
    covered_bytes: usize,
    /// The absent pages that the readers have gone through.
    consumed_bytes: usize,
    /// How much further than one part the threads that send or write the pages may trail the one that faults.
    trailing_bytes: usize,
    score: usize,
    is_confirmed: bool,
    fault_time: Option<Instant>,
}

impl PassDetector {
    /// Whether a read at `address` belongs to a pass.
    pub fn is_in_pass(&self, address: usize, now: Instant) -> bool {
        const PASS_TIMEOUT: Duration = Duration::from_secs(1);
        self.is_confirmed
            && address.abs_diff(self.front) <= MAX_DISTANCE
            && self.fault_time.is_some_and(|time| now < time + PASS_TIMEOUT)
    }

    /// Records a read fault that has continued a sequence. Returns the range that it lets the pass leave behind.
    pub fn record_sequential_read(
        &mut self,
        address: usize,
        advance: Advance,
        (stored_bytes, part_size): (usize, usize),
        now: Instant,
    ) -> Option<Addresses> {
        if advance.previous_position.abs_diff(self.front) > MAX_DISTANCE {
            match self.score.checked_sub(MISS_PENALTY * advance.bytes) {
                Some(score) => self.score = score,
                None => {
                    let evicted_end =
                        address.saturating_sub(MAX_SCORE / MISS_PENALTY) / part_size * part_size;
                    *self = Self { front: address, evicted_end, ..Self::default() };
                }
            }
            return None;
        }
        self.fault_time = Some(now);
        self.score = MAX_SCORE.min(self.score + advance.bytes);
        self.consumed_bytes += advance.bytes;
        let new_bytes = address.checked_sub(self.front)?;
        let skipped_bytes = address - advance.previous_position - advance.bytes;
        (self.front, self.covered_bytes) =
            (address, self.covered_bytes + new_bytes.saturating_sub(skipped_bytes));
        // Independent readers that are lined up cover a long range too, but read little of it.
        let pass_bytes = (stored_bytes / PASS_DIVISOR).max(MIN_PASS_BYTES);
        self.is_confirmed |= self.consumed_bytes >= pass_bytes
            && (pass_bytes..=4 * self.consumed_bytes).contains(&self.covered_bytes);
        self.trailing_bytes = self.trailing_bytes.saturating_sub(new_bytes / TRAIL_DECAY_DIVISOR);
        let end = address.saturating_sub(self.trailing_bytes + part_size) / part_size * part_size;
        (self.is_confirmed && end > self.evicted_end)
            .then(|| std::mem::replace(&mut self.evicted_end, end)..end)
    }

    /// Records a read fault in a pass. If a trailing reader has lost its page, later pages stay for longer, and
    /// those from `address` on are queued again.
    pub fn record_read(&mut self, address: usize, part_size: usize) {
        if address < self.evicted_end {
            self.trailing_bytes = self.trailing_bytes.max(self.front.saturating_sub(address) + 2 * part_size);
            self.evicted_end = address / part_size * part_size;
        }
    }
}
