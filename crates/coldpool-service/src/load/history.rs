//! Records samples of the status, and adds the figures of the last day to it.

use std::cmp::Ordering;
use std::collections::HashMap;
use std::time::Duration;

use coldpool_operator::{HostStatus, Load, PeakSizing, VmStatus};
use serde::{Deserialize, Serialize};

use super::daily_peak::{DAY, DailyPeak};

/// Stands in for the idle threshold of a VM without one.
const DEFAULT_THRESHOLD: Duration = Duration::from_secs(120);
/// A new VM has all its pages in RAM. It counts in the peaks after this many idle thresholds.
const WARM_UP_THRESHOLD_COUNT: u32 = 30;
const MIN_SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
const MAX_SAMPLE_INTERVAL: Duration = Duration::from_secs(10);
/// A full host starts to reclaim before its budget is used up, so this fraction of the budget is not planned with.
const MARGIN_DIVISOR: usize = 32;

/// The pid, the name, and the index among the clients that have both in common.
type VmKey = (u32, String, usize);

/// The RAM that VMs needed at one time to stay off the disk.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct MemorySample {
    guest_bytes: usize,
    required_bytes: usize,
}

impl MemorySample {
    fn get_required_share(self) -> f64 {
        self.required_bytes as f64 / self.guest_bytes as f64
    }
}

impl PartialOrd for MemorySample {
    /// By the RAM per byte of guest memory, which stays comparable when VMs come and go. A sample of less than half
    /// as much guest memory says too little about the host, and is always lower.
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        if self.guest_bytes.min(other.guest_bytes) < self.guest_bytes.max(other.guest_bytes) / 2 {
            self.guest_bytes.partial_cmp(&other.guest_bytes)
        } else {
            self.get_required_share().partial_cmp(&other.get_required_share())
        }
    }
}

#[derive(Default, Serialize, Deserialize)]
struct Peaks {
    working_set_bytes: DailyPeak<usize>,
    stall_share: DailyPeak<f64>,
}

impl Peaks {
    /// `sample` is a working set and a stall share.
    fn update(&mut self, now: Duration, sample: Option<(usize, f64)>) {
        self.working_set_bytes.remove_expired_samples(now);
        self.stall_share.remove_expired_samples(now);
        if let Some((working_set_bytes, stall_share)) = sample {
            self.working_set_bytes.add_sample(now, working_set_bytes);
            self.stall_share.add_sample(now, stall_share);
        }
    }

    fn build_load(&self, stall_share: f64) -> Load {
        Load {
            stall_share,
            peak_working_set_bytes: self.working_set_bytes.find_peak_value(),
            peak_stall_share: self.stall_share.find_peak_value(),
        }
    }
}

#[derive(Default, Serialize, Deserialize)]
struct VmHistory {
    start_time: Duration,
    /// The time of the last sample, and the VM's stall counter then.
    last_stall: Option<(Duration, u64)>,
    /// An exponential average over one idle threshold.
    stall_share: f64,
    peaks: Peaks,
}

impl VmHistory {
    /// Returns whether the VM counts in the peaks.
    fn add_sample(&mut self, vm: &VmStatus, now: Duration) -> bool {
        let (threshold, has_reported) = (get_threshold(vm), vm.usage.unreported_client_count == 0);
        let stall_microseconds = vm.usage.extended_statistics.stall_microseconds;
        if has_reported
            && let Some((time, earlier_microseconds)) = self.last_stall.replace((now, stall_microseconds))
            && time < now
        {
            let stall = Duration::from_micros(stall_microseconds.saturating_sub(earlier_microseconds));
            let weight = 1.0 - (-(now - time).div_duration_f64(threshold)).exp();
            self.stall_share += weight * (stall.div_duration_f64(now - time) - self.stall_share);
        }
        let is_counted = has_reported && now >= self.start_time + threshold * WARM_UP_THRESHOLD_COUNT;
        self.peaks.update(now, is_counted.then(|| (vm.get_working_set_bytes(), self.stall_share)));
        is_counted
    }
}

/// Times are those of a clock that runs on across restarts of the service.
#[derive(Default, Serialize, Deserialize)]
pub struct LoadHistory {
    vms: HashMap<VmKey, VmHistory>,
    peaks: Peaks,
    memory: DailyPeak<MemorySample>,
    /// The time of the first sample in `memory` since it was last empty.
    start_time: Duration,
}

impl LoadHistory {
    /// Returns the time until the next sample.
    pub fn add_sample(&mut self, status: &HostStatus, now: Duration) -> Duration {
        // The ledger names VMs before they reconnect, but a lost ledger does not.
        if status.is_recovering {
            return MIN_SAMPLE_INTERVAL;
        }
        let (mut earlier_vms, mut counted_vms, mut stall_sum) =
            (std::mem::take(&mut self.vms), Vec::new(), 0.0);
        for (key, vm) in list_keys(status).into_iter().zip(status.iterate_vms()) {
            let mut history =
                earlier_vms.remove(&key).unwrap_or(VmHistory { start_time: now, ..VmHistory::default() });
            if history.add_sample(vm, now) {
                counted_vms.push(vm);
                stall_sum += history.stall_share;
            }
            self.vms.insert(key, history);
        }
        let sum_bytes = |get_bytes| sum_bytes(counted_vms.iter().copied(), get_bytes);
        let sample = (sum_bytes(VmStatus::get_working_set_bytes), stall_sum / counted_vms.len() as f64);
        self.peaks.update(now, Some(sample).filter(|_| !counted_vms.is_empty()));
        self.memory.remove_expired_samples(now);
        if let guest_bytes @ 1.. = sum_bytes(get_guest_bytes) {
            if self.memory.find_peak().is_none() {
                self.start_time = now;
            }
            let service_bytes = status.service_bytes / self.vms.len() * counted_vms.len();
            let required_bytes = sum_bytes(get_required_bytes).saturating_add(service_bytes);
            self.memory.add_sample(now, MemorySample { guest_bytes, required_bytes });
        }
        let threshold = status.iterate_vms().map(get_threshold).min();
        threshold.unwrap_or_default().clamp(MIN_SAMPLE_INTERVAL, MAX_SAMPLE_INTERVAL)
    }

    /// Sets the fields of `status` that the core leaves empty.
    pub fn complete_status(&self, status: &mut HostStatus, now: Duration) {
        let keys = list_keys(status);
        for (key, vm) in keys.iter().zip(status.domains.iter_mut().flat_map(|domain| &mut domain.vms)) {
            let history = self.vms.get(key);
            vm.load =
                history.map(|history| history.peaks.build_load(history.stall_share)).unwrap_or_default();
        }
        let stall_sum = status.iterate_vms().fold(0.0, |sum, vm| sum + vm.load.stall_share);
        status.load = self.peaks.build_load(stall_sum / keys.len().max(1) as f64);
        status.working_set_bytes = sum_bytes(status.iterate_vms(), VmStatus::get_working_set_bytes);
        status.peak_sizing = self.memory.find_peak().map(|(time, sample)| {
            let reserved_bytes =
                status.working_reserve_bytes + status.base_bytes + status.budget_bytes / MARGIN_DIVISOR;
            let usable_bytes = status.budget_bytes.saturating_sub(reserved_bytes);
            #[expect(clippy::cast_possible_truncation)]
            let max_guest_bytes = (usable_bytes as f64 / sample.get_required_share()) as usize;
            PeakSizing {
                observed_seconds: now.saturating_sub(self.start_time).min(DAY).as_secs(),
                peak_age_seconds: now.saturating_sub(time).as_secs(),
                guest_bytes: sample.guest_bytes,
                required_bytes: sample.required_bytes,
                spare_guest_bytes: max_guest_bytes
                    .saturating_sub(sum_bytes(status.iterate_vms(), get_guest_bytes))
                    .min(status.admissible_bytes),
            }
        });
    }
}

fn list_keys(status: &HostStatus) -> Vec<VmKey> {
    let mut counts = HashMap::new();
    let build_key = |vm: &VmStatus| {
        let index = counts.entry((vm.pid, vm.name.clone())).and_modify(|index| *index += 1).or_insert(0);
        (vm.pid, vm.name.to_string(), *index)
    };
    status.iterate_vms().map(build_key).collect()
}

fn get_threshold(vm: &VmStatus) -> Duration {
    let milliseconds = vm.policy.idle_threshold_ms.filter(|milliseconds| *milliseconds > 0);
    milliseconds.map_or(DEFAULT_THRESHOLD, |milliseconds| Duration::from_millis(milliseconds.into()))
}

/// The sum saturates, because a client may report any value.
fn sum_bytes<'a>(vms: impl Iterator<Item = &'a VmStatus>, get_bytes: fn(&VmStatus) -> usize) -> usize {
    vms.map(get_bytes).fold(0, usize::saturating_add)
}

fn get_guest_bytes(vm: &VmStatus) -> usize {
    limit_claim(vm, vm.usage.statistics.region_bytes).saturating_add(vm.usage.unpooled_bytes)
}

fn get_required_bytes(vm: &VmStatus) -> usize {
    vm.usage.used_bytes.saturating_add(limit_claim(vm, vm.usage.statistics.spilled_bytes))
}

/// The service has checked the demand against the VM's process, so a false report cannot distort the host's sizing.
fn limit_claim(vm: &VmStatus, byte_count: usize) -> usize {
    byte_count.min(vm.demand_bytes)
}
