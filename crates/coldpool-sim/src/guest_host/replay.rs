//! Replays a trace in open loop: each batch of accesses has a due time, and a late vCPU catches up.

use std::ops::Range;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use coldpool_workload::{GuestModel, Tick, Trace};
use crossbeam_channel::Receiver;
use serde::{Deserialize, Serialize};

use super::checked_memory::CheckedMemory;

const BATCH_INTERVAL: Duration = Duration::from_millis(10);
/// How many ticks one vCPU can run ahead of another.
const QUEUE_TICKS: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Schedule {
    pub first_tick: u32,
    pub tick_count: u32,
    pub tick_duration: Duration,
    /// See [`Trace::with_repeats`].
    pub max_repeat_count: u32,
}

impl Schedule {
    pub fn create_trace(&self, model: &GuestModel) -> impl Iterator<Item = Tick> + use<> {
        Trace::new(model, self.first_tick).with_repeats(self.max_repeat_count).take(self.tick_count as usize)
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ReplayReport {
    /// For each tick of wall time, the seconds that the vCPUs spent accessing memory, waits included.
    pub busy_seconds: Vec<f64>,
    pub access_count: usize,
    /// How long after its due time a batch ended, at most.
    pub max_lag: Duration,
}

impl ReplayReport {
    fn new(schedule: &Schedule) -> Self {
        Self { busy_seconds: vec![0.0; schedule.tick_count as usize], ..Self::default() }
    }

    /// Divides `interval`, which is relative to the start, among the ticks that it overlaps.
    fn add_busy_interval(&mut self, interval: Range<Duration>, tick_duration: Duration) {
        let first_index =
            u32::try_from(interval.start.as_nanos() / tick_duration.as_nanos()).unwrap_or(u32::MAX);
        for (seconds, index) in self.busy_seconds.iter_mut().skip(first_index as usize).zip(first_index..) {
            let tick_start = tick_duration * index;
            if tick_start >= interval.end {
                break;
            }
            *seconds +=
                (interval.end.min(tick_start + tick_duration) - interval.start.max(tick_start)).as_secs_f64();
        }
    }

    fn merge(&mut self, other: &Self) {
        self.busy_seconds.iter_mut().zip(&other.busy_seconds).for_each(|(total, seconds)| *total += seconds);
        self.access_count += other.access_count;
        self.max_lag = self.max_lag.max(other.max_lag);
    }
}

/// Returns once the schedule's time has passed, even if accesses remain.
pub fn replay_trace(memory: &CheckedMemory, model: &GuestModel, schedule: &Schedule) -> Result<ReplayReport> {
    let start = Instant::now();
    thread::scope(|scope| {
        let spawn_vcpu = |index: u32| {
            // Without an offset, all vCPUs of the host would fault at the same instants.
            let phase = (f64::from(index) + (model.seed % 1000) as f64 / 1e3) / f64::from(model.vcpu_count);
            let offset = BATCH_INTERVAL.min(schedule.tick_duration).mul_f64(phase);
            let (sender, receiver) = crossbeam_channel::bounded(QUEUE_TICKS);
            (sender, scope.spawn(move || run_vcpu(memory, &receiver, schedule, start, offset)))
        };
        let (senders, vcpus): (Vec<_>, Vec<_>) = (0..model.vcpu_count).map(spawn_vcpu).unzip();
        for tick in schedule.create_trace(model) {
            let parts = partition_tick(tick, senders.len());
            if senders.iter().zip(parts).any(|(sender, part)| sender.send(part).is_err()) {
                break;
            }
        }
        drop(senders);
        let mut report = ReplayReport::new(schedule);
        for vcpu in vcpus {
            report.merge(&vcpu.join().expect("a panic aborts the process")?);
        }
        Ok(report)
    })
}

/// Each page's first word belongs to one vCPU. The first vCPU also runs the scans.
fn partition_tick(tick: Tick, vcpu_count: usize) -> Vec<Tick> {
    let mut parts = vec![Tick { index: tick.index, ..Tick::default() }; vcpu_count];
    for page in tick.scattered_pages {
        parts[page as usize % vcpu_count].scattered_pages.push(page);
    }
    parts[0].scans = tick.scans;
    parts
}

fn run_vcpu(
    memory: &CheckedMemory,
    ticks: &Receiver<Tick>,
    schedule: &Schedule,
    start: Instant,
    offset: Duration,
) -> Result<ReplayReport> {
    let Schedule { first_tick, tick_count, tick_duration, .. } = *schedule;
    let batch_count = u32::try_from(tick_duration.as_nanos().div_ceil(BATCH_INTERVAL.as_nanos()))?;
    let mut report = ReplayReport::new(schedule);
    for tick in ticks {
        for batch_index in 0..batch_count {
            let select_batch = |length: usize| {
                let [start, end] = [batch_index, batch_index + 1]
                    .map(|index| length * index as usize / batch_count as usize);
                start..end
            };
            let scattered_pages = &tick.scattered_pages[select_batch(tick.scattered_pages.len())];
            let scans = tick.scans.iter().map(|scan| {
                let batch = select_batch(scan.len());
                scan.clone().skip(batch.start).take(batch.len())
            });
            let access_count = scattered_pages.len() + scans.clone().map(|pages| pages.len()).sum::<usize>();
            if access_count == 0 {
                continue;
            }
            let due_time = offset
                + tick_duration * (tick.index - first_tick)
                + tick_duration * batch_index / batch_count;
            thread::sleep(due_time.saturating_sub(start.elapsed()));
            let batch_start = start.elapsed();
            if batch_start >= tick_duration * tick_count {
                return Ok(report);
            }
            // A third of the pages are written, and the others only read.
            scattered_pages.iter().try_for_each(|&page| memory.access_first_word(page, page % 3 == 0))?;
            scans.flatten().try_for_each(|page| memory.check_remainder(page))?;
            let batch_end = start.elapsed();
            report.add_busy_interval(batch_start..batch_end, tick_duration);
            report.access_count += access_count;
            report.max_lag = report.max_lag.max(batch_end.saturating_sub(due_time));
        }
    }
    Ok(report)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_wait_counts_in_every_tick_that_it_overlaps() {
        let mut report = ReplayReport { busy_seconds: vec![0.0; 5], ..ReplayReport::default() };
        for [start, end] in
            [[500, 2_250], [2_500, 3_000], [4_750, 9_000]].map(|ends| ends.map(Duration::from_millis))
        {
            report.add_busy_interval(start..end, Duration::from_secs(1));
        }
        assert_eq!(report.busy_seconds, [0.5, 1.0, 0.75, 0.0, 0.25]);
    }
}
