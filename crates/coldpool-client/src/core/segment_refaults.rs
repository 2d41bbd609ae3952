//! Estimates how often the guest would read each segment's records from the disk.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use coldpool_protocol::footprint::SPILL_SLOT_OVERHEAD;
use coldpool_segment::{PAGE_SIZE, SegmentId};

use crate::allowance::SegmentUsage;

/// The time in which a segment's past refaults lose half of their weight.
const HALF_LIFE: Duration = Duration::from_secs(2);
const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
/// A segment is cold below this many refaults per second and per page of RAM that it occupies. One without a refault
/// counts as having this rate at an age of a second, and proportionally less later.
const COLD_REFAULT_RATE: f64 = 1.0 / 64.0;
/// It is also cold if its rate is this many times below the average of all segments.
const COLD_RATE_DIVISOR: f64 = 4.0;
/// A segment is idle below this rate, which takes 16 s to show. Reading 100 MiB of those from the disk costs under 1% of a vCPU.
const IDLE_REFAULT_RATE: f64 = 1.0 / 1024.0;

/// Which records may go to the disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RecordDemand {
    /// Unread for long, as another VM or a scan needs them.
    Idle,
    Cold,
    Any,
}

#[derive(Clone, Copy)]
struct SegmentHistory {
    usage: SegmentUsage,
    arrival_time: Instant,
    /// Its refaults, with an exponential decay.
    weighted_refault_count: f64,
}

impl SegmentHistory {
    fn get_refaults_per_second(&self, now: Instant) -> f64 {
        let age = (now - self.arrival_time).max(SAMPLE_INTERVAL);
        let observed_seconds = (1.0 - get_decay_factor(age)) * HALF_LIFE.as_secs_f64() / 2f64.ln();
        self.weighted_refault_count / observed_seconds
    }

    /// The disk reads per second that each page of freed RAM would cost.
    fn estimate_refault_rate(&self, now: Instant) -> f64 {
        self.get_refaults_per_second(now) * PAGE_SIZE as f64 / self.usage.size as f64
            + COLD_REFAULT_RATE / (now - self.arrival_time).as_secs_f64()
    }

    /// Whether it takes much more RAM than the slots of its pages would.
    fn is_worth_spilling(&self) -> bool {
        self.usage.size > 4 * SPILL_SLOT_OVERHEAD * (self.usage.live_bytes / PAGE_SIZE)
    }
}

fn get_decay_factor(duration: Duration) -> f64 {
    0.5f64.powf(duration.div_duration_f64(HALF_LIFE))
}

#[derive(Default)]
pub struct SegmentRefaults {
    segments: BTreeMap<SegmentId, SegmentHistory>,
    sample_time: Option<Instant>,
}

impl SegmentRefaults {
    pub fn is_sample_due(&self, now: Instant) -> bool {
        self.sample_time.is_none_or(|time| time + SAMPLE_INTERVAL <= now)
    }

    /// Records the state of all held segments.
    pub fn record_sample(&mut self, usages: Vec<SegmentUsage>, now: Instant) {
        let factor = get_decay_factor(now - self.sample_time.replace(now).unwrap_or(now));
        let previous = std::mem::take(&mut self.segments);
        let update_history = |usage: SegmentUsage| {
            let old = previous.get(&usage.id).filter(|old| old.usage.refault_count <= usage.refault_count);
            let count = usage.refault_count - old.map_or(0, |old| old.usage.refault_count);
            let history = SegmentHistory {
                usage,
                arrival_time: old.map_or(now, |old| old.arrival_time),
                weighted_refault_count: old.map_or(0.0, |old| old.weighted_refault_count * factor)
                    + count as f64,
            };
            (usage.id, history)
        };
        self.segments = usages.into_iter().map(update_history).collect();
    }

    /// Returns the segment with the lowest refault rate, if it satisfies `demand`.
    pub fn find_coldest_segment(&self, now: Instant, demand: RecordDemand) -> Option<SegmentUsage> {
        let candidates = self.segments.values().filter(|segment| segment.usage.live_bytes > 0);
        let (rate, segment) = candidates
            .filter(|segment| demand == RecordDemand::Any || segment.is_worth_spilling())
            .map(|segment| (segment.estimate_refault_rate(now), segment))
            .min_by(|first, second| first.0.total_cmp(&second.0))?;
        let total_rate: f64 =
            self.segments.values().map(|segment| segment.get_refaults_per_second(now)).sum();
        let total_bytes: usize = self.segments.values().map(|segment| segment.usage.size).sum();
        let average_rate = total_rate * PAGE_SIZE as f64 / total_bytes as f64;
        let max_rate = match demand {
            RecordDemand::Idle => IDLE_REFAULT_RATE,
            RecordDemand::Cold => COLD_REFAULT_RATE.max(average_rate / COLD_RATE_DIVISOR),
            RecordDemand::Any => f64::INFINITY,
        };
        (rate <= max_rate).then_some(segment.usage)
    }
}
