//! Turns the pooled run and its control into tables and charts.

use std::collections::BTreeSet;
use std::iter;
use std::ops::Range;

use coldpool_sim::PAGE_SIZE;
use coldpool_sim::plot::Chart;
use coldpool_workload::{
    GuestModel, OracleSample, SavingSummary, TICK_SECONDS, TICKS_PER_DAY, TICKS_PER_HOUR,
    TICKS_PER_THRESHOLD, compute_worst_window_mean,
};

use super::control::Control;
use super::recording::{Recording, StatusSample};
use crate::bench::report::{Record, Section, record};
use crate::bench::{GIB, MIB};
use crate::guest_host::compute_size_bytes;
use crate::guest_host::usage::{HostUsage, Usage};

const WINDOW_TICKS: u32 = 30 * TICKS_PER_THRESHOLD;
const MAX_CHART_POINTS: usize = 360;

/// Some VMs, or the whole host with its service.
struct Group {
    name: String,
    vm_indexes: Vec<usize>,
    is_host: bool,
}

impl Group {
    fn sum_usage(&self, usage: &HostUsage, get_bytes: fn(&Usage) -> u64) -> f64 {
        if self.is_host {
            get_bytes(&usage.total) as f64
        } else {
            self.sum_over_vms(|index| get_bytes(&usage.members[index]) as f64)
        }
    }

    fn sum_over_vms(&self, get_value: impl Fn(usize) -> f64) -> f64 {
        self.vm_indexes.iter().copied().map(get_value).sum()
    }
}

pub struct Comparison<'a> {
    control: &'a Control,
    pooled: &'a Recording,
    guests: Vec<GuestModel>,
    budget_bytes: Option<usize>,
    /// The samples after the warm-up. It does not start at 0.
    samples: Range<usize>,
    sample_seconds: f64,
}

impl<'a> Comparison<'a> {
    pub fn new(control: &'a Control, pooled: &'a Recording, budget_bytes: Option<usize>) -> Self {
        let scenario = &control.scenario;
        Self {
            control,
            pooled,
            guests: scenario.layout.generate_guests(),
            budget_bytes,
            samples: scenario.warm_up_sample_count as usize..pooled.usage_samples.len(),
            sample_seconds: (scenario.schedule.tick_duration * scenario.ticks_per_sample).as_secs_f64(),
        }
    }

    pub fn build_section(&self, steal_percent: f64) -> Section {
        let groups = self.list_groups();
        let tables = vec![
            groups.iter().map(|group| self.summarize_saving(group)).collect(),
            groups.iter().map(|group| self.summarize_memory(group)).collect(),
            groups.iter().map(|group| self.summarize_stall(group)).collect(),
            vec![[self.summarize_host(&groups[0]), record! { "Steal, %" => steal_percent }].concat()],
            (0..self.guests.len()).map(|index| self.summarize_vm(index)).collect(),
        ];
        Section {
            tables,
            charts: vec![self.build_memory_chart(&groups[0]), self.build_stall_chart(&groups[0])],
        }
    }

    /// The host comes first.
    fn list_groups(&self) -> Vec<Group> {
        let select_vms = |name: &str, is_member: &dyn Fn(&GuestModel) -> bool| Group {
            name: name.to_owned(),
            vm_indexes: (0..self.guests.len()).filter(|index| is_member(&self.guests[*index])).collect(),
            is_host: false,
        };
        let page_counts = BTreeSet::from_iter(self.guests.iter().map(|guest| guest.page_count));
        let mut groups = vec![Group { is_host: true, ..select_vms("Host", &|_| true) }];
        groups.extend(page_counts.into_iter().rev().map(|page_count| {
            let name = format!("{} MiB", compute_size_bytes(page_count) as f64 / MIB);
            select_vms(&name, &|guest| guest.page_count == page_count)
        }));
        groups.push(select_vms("Huge pages", &|guest| guest.has_huge_pages));
        groups.push(select_vms("4 KiB pages", &|guest| !guest.has_huge_pages));
        groups.retain(|group| !group.vm_indexes.is_empty());
        groups
    }

    /// Returns the samples in 30 thresholds.
    fn get_window_length(&self) -> usize {
        WINDOW_TICKS.div_ceil(self.control.scenario.ticks_per_sample) as usize
    }

    fn collect_series(&self, get_value: impl Fn(usize) -> f64) -> Vec<f64> {
        self.samples.clone().map(get_value).collect()
    }

    fn get_guest_bytes(&self, group: &Group) -> f64 {
        group.sum_over_vms(|index| compute_size_bytes(self.guests[index].page_count) as f64)
    }

    /// How much less of `get_bytes` the group has in the pool than on plain memory.
    fn compute_reduction(&self, group: &Group, get_bytes: fn(&Usage) -> u64) -> Vec<f64> {
        self.collect_series(|sample| {
            let [plain_bytes, pooled_bytes] = [&self.control.plain, self.pooled]
                .map(|recording| group.sum_usage(&recording.usage_samples[sample], get_bytes));
            plain_bytes - pooled_bytes
        })
    }

    fn sum_oracle(&self, group: &Group, get_value: fn(&OracleSample) -> u64) -> Vec<f64> {
        self.collect_series(|sample| {
            group.sum_over_vms(|index| get_value(&self.control.oracle_samples[index][sample]) as f64)
        })
    }

    fn sum_status(&self, group: &Group, get_value: fn(&StatusSample) -> usize) -> Vec<f64> {
        self.collect_series(|sample| {
            group.sum_over_vms(|index| get_value(&self.pooled.status_samples[sample][index]) as f64)
        })
    }

    /// Returns the bytes saved by the pool and by the oracle.
    fn compute_savings(&self, group: &Group) -> [Vec<f64>; 2] {
        [
            self.compute_reduction(group, Usage::get_total_bytes),
            self.sum_oracle(group, |sample| sample.saved_bytes),
        ]
    }

    /// Returns the evicted bytes as shares of the oracle's: by the kernel, and by the status. The kernel's figure
    /// is a lower bound, since the client's own anonymous memory counts as resident guest pages.
    fn compare_evictions(&self, group: &Group) -> [SavingSummary; 2] {
        let oracle_bytes = self.sum_oracle(group, |sample| sample.evicted_page_count * PAGE_SIZE as u64);
        let vms = Group { name: String::new(), vm_indexes: group.vm_indexes.clone(), is_host: false };
        let evicted_bytes = [
            self.compute_reduction(&vms, |usage| usage.anonymous_bytes),
            self.sum_status(group, |status| status.evicted_bytes),
        ];
        let oracle_summary = SavingSummary::from_samples(oracle_bytes);
        evicted_bytes.map(|bytes| SavingSummary::from_samples(bytes).divide_by(oracle_summary))
    }

    fn summarize_saving(&self, group: &Group) -> Record {
        let [saving, oracle_saving] = self.compute_savings(group).map(SavingSummary::from_samples);
        let [evictions, reported_evictions] = self.compare_evictions(group);
        let convert_to_percent = |saved_bytes: f64| 100.0 * (1.0 - saved_bytes / self.get_guest_bytes(group));
        record! {
            "VMs" => group.name,
            "Count" => group.vm_indexes.len(),
            "Memory p95, %" => convert_to_percent(saving.at_peak),
            "Oracle p95, %" => convert_to_percent(oracle_saving.at_peak),
            "Memory mean, %" => convert_to_percent(saving.mean),
            "Oracle mean, %" => convert_to_percent(oracle_saving.mean),
            "Saving / oracle, p95" => saving.divide_by(oracle_saving).at_peak,
            "Saving / oracle, mean" => saving.divide_by(oracle_saving).mean,
            "Evicted / oracle, p95" => evictions.at_peak,
            "Evicted / oracle, mean" => evictions.mean,
            "By status, p95" => reported_evictions.at_peak,
            "By status, mean" => reported_evictions.mean,
        }
    }

    /// Divides the group's mean memory, beyond that of a guest's process without its pages, by what it holds.
    fn summarize_memory(&self, group: &Group) -> Record {
        let guest_bytes = self.get_guest_bytes(group);
        let vms = Group { name: String::new(), vm_indexes: group.vm_indexes.clone(), is_host: false };
        let get_status_bytes = |get_value| compute_mean(&self.sum_status(group, get_value));
        let get_added_bytes = |group, get_bytes| -compute_mean(&self.compute_reduction(group, get_bytes));
        let get_oracle_bytes = |get_value| compute_mean(&self.sum_oracle(group, get_value));
        let (resident_bytes, fast_bytes) =
            (get_status_bytes(|status| status.resident_bytes), get_status_bytes(|status| status.fast_bytes));
        let [host_bytes, vm_bytes] =
            [group, &vms].map(|group| get_added_bytes(group, |usage| usage.anonymous_bytes));
        let file_bytes = get_added_bytes(group, |usage| usage.file_bytes);
        let cold_bytes = get_oracle_bytes(|sample| sample.evicted_page_count * PAGE_SIZE as u64);
        let stored_bytes = cold_bytes - get_oracle_bytes(|sample| sample.saved_bytes);
        let convert_to_percent = |bytes: f64| 100.0 * bytes / guest_bytes;
        record! {
            "VMs" => group.name,
            "Pages in RAM, %" => convert_to_percent(resident_bytes),
            "Fast tier" => convert_to_percent(fast_bytes),
            "Other files" => convert_to_percent(file_bytes - fast_bytes),
            "Clients" => convert_to_percent(guest_bytes + vm_bytes - resident_bytes),
            "Page tables" => convert_to_percent(get_added_bytes(group, |usage| usage.page_table_bytes)),
            "Service, exit helpers" => convert_to_percent(host_bytes - vm_bytes),
            "Ratio" => (guest_bytes - resident_bytes) / file_bytes,
            "Oracle: in RAM" => convert_to_percent(guest_bytes - cold_bytes),
            "Stored" => convert_to_percent(stored_bytes),
            "Its ratio" => cold_bytes / stored_bytes,
        }
    }

    fn convert_to_vcpu_percent(&self, index: usize, seconds: f64) -> f64 {
        100.0 * seconds / (self.sample_seconds * f64::from(self.guests[index].vcpu_count))
    }

    fn get_busy_percent(&self, recording: &Recording, index: usize, sample: usize) -> f64 {
        let stride = self.control.scenario.ticks_per_sample as usize;
        self.convert_to_vcpu_percent(
            index,
            recording.replays[index].busy_seconds[sample * stride..][..stride].iter().sum(),
        )
    }

    /// The percentage of its vCPUs' time that VM `index` spent on accesses beyond what plain memory took.
    fn get_stall_percent(&self, index: usize, sample: usize) -> f64 {
        self.get_busy_percent(self.pooled, index, sample)
            - self.get_busy_percent(&self.control.plain, index, sample)
    }

    fn get_reported_stall_percent(&self, index: usize, sample: usize) -> f64 {
        let [before, after] =
            [sample - 1, sample].map(|sample| self.pooled.status_samples[sample][index].stall_microseconds);
        self.convert_to_vcpu_percent(index, after.saturating_sub(before) as f64 / 1e6)
    }

    /// Returns the mean over the group's vCPUs, for each sample.
    fn average_over_vcpus(&self, group: &Group, get_percent: impl Fn(usize, usize) -> f64) -> Vec<f64> {
        let get_vcpu_count = |index: usize| f64::from(self.guests[index].vcpu_count);
        self.collect_series(|sample| {
            group.sum_over_vms(|index| get_percent(index, sample) * get_vcpu_count(index))
                / group.sum_over_vms(get_vcpu_count)
        })
    }

    /// Returns the group's mean, and the worst window of any of its VMs.
    fn summarize_percent(&self, group: &Group, get_percent: impl Fn(usize, usize) -> f64) -> (f64, f64) {
        let window_length = self.get_window_length();
        let find_worst_window = |&index: &usize| {
            compute_worst_window_mean(
                &self.collect_series(|sample| get_percent(index, sample)),
                window_length,
            )
        };
        let worst_percent = find_maximum(group.vm_indexes.iter().map(find_worst_window));
        (compute_mean(&self.average_over_vcpus(group, get_percent)), worst_percent)
    }

    fn summarize_stall(&self, group: &Group) -> Record {
        let (mean, worst) =
            self.summarize_percent(group, |index, sample| self.get_stall_percent(index, sample));
        let (reported_mean, reported_worst) =
            self.summarize_percent(group, |index, sample| self.get_reported_stall_percent(index, sample));
        let (plain_mean, plain_worst) = self.summarize_percent(group, |index, sample| {
            self.get_busy_percent(&self.control.plain, index, sample)
        });
        let count_accesses =
            |recording: &Recording| group.sum_over_vms(|index| recording.replays[index].access_count as f64);
        let lags = group.vm_indexes.iter().map(|index| self.pooled.replays[*index].max_lag.as_secs_f64());
        let threshold = self.control.scenario.schedule.tick_duration * TICKS_PER_THRESHOLD;
        record! {
            "VMs" => group.name,
            "Stall mean, %" => mean,
            "Stall worst, %" => worst,
            "By status, mean" => reported_mean,
            "By status, worst" => reported_worst,
            "Plain memory busy, mean" => plain_mean,
            "Plain memory busy, worst" => plain_worst,
            "Accesses done, % of plain" => 100.0 * count_accesses(self.pooled) / count_accesses(&self.control.plain),
            "Longest lag, thresholds" => find_maximum(lags) / threshold.as_secs_f64(),
        }
    }

    fn summarize_host(&self, host: &Group) -> Record {
        let (first_sample, last_sample) = (self.samples.start - 1, self.samples.end - 1);
        let [plain_cpu_seconds, pooled_cpu_seconds] = [&self.control.plain, self.pooled].map(|recording| {
            recording.usage_samples[last_sample].total.cpu_seconds
                - recording.usage_samples[first_sample].total.cpu_seconds
        });
        let seconds = self.samples.len() as f64 * self.sample_seconds;
        let pool_cores = (pooled_cpu_seconds - plain_cpu_seconds) / seconds;
        let compression = TICK_SECONDS / self.control.scenario.schedule.tick_duration.as_secs_f64();
        let compute_rate = |get_count: fn(&StatusSample) -> u64| {
            let [before, after] = [first_sample, last_sample].map(|sample| {
                host.sum_over_vms(|index| get_count(&self.pooled.status_samples[sample][index]) as f64)
            });
            (after - before) / seconds
        };
        let used_cores = self.collect_series(|sample| {
            let [before, after] =
                [sample - 1, sample].map(|sample| self.pooled.usage_samples[sample].total.cpu_seconds);
            (after - before) / self.sample_seconds
        });
        let disk_bytes =
            self.collect_series(|sample| self.pooled.usage_samples[sample].total.disk_bytes as f64);
        record! {
            "Guests, GiB" => self.get_guest_bytes(host) / GIB,
            "Time compression" => compression,
            "Guests' cores" => plain_cpu_seconds / seconds,
            "Pool's cores" => pool_cores,
            "All cores, worst window" => compute_worst_window_mean(&used_cores, self.get_window_length()),
            "Pool's cores per TiB, uncompressed" => pool_cores / compression / (self.get_guest_bytes(host) / GIB / 1024.0),
            "Refaults/s" => compute_rate(|status| status.refault_count),
            "Probe faults/s" => compute_rate(|status| status.probe_fault_count),
            "Peak on disk, MiB" => find_maximum(disk_bytes) / MIB,
            "Peak raw spill, MiB" => find_maximum(self.sum_status(host, |status| status.spilled_bytes)) / MIB,
            "Missed status samples" => self.pooled.failed_status_count,
        }
    }

    fn summarize_vm(&self, index: usize) -> Record {
        let (guest, group) =
            (&self.guests[index], Group { name: String::new(), vm_indexes: vec![index], is_host: false });
        let [saving, oracle_saving] = self.compute_savings(&group).map(SavingSummary::from_samples);
        let [evictions, _] = self.compare_evictions(&group);
        let (_, worst) =
            self.summarize_percent(&group, |index, sample| self.get_stall_percent(index, sample));
        let (_, reported_worst) =
            self.summarize_percent(&group, |index, sample| self.get_reported_stall_percent(index, sample));
        record! {
            "VM" => index,
            "MiB" => self.get_guest_bytes(&group) / MIB,
            "Pages" => if guest.has_huge_pages { "huge" } else { "4 KiB" },
            "Run" => guest.run_pages,
            "Zipf" => guest.zipf_exponent,
            "Drift/h" => guest.drift_per_hour,
            "Jobs" => guest.jobs.len(),
            "Cold at peak, %" => 100.0 * guest.estimate_peak_cold_share(),
            "Saving / oracle, p95" => saving.divide_by(oracle_saving).at_peak,
            "Saving / oracle, mean" => saving.divide_by(oracle_saving).mean,
            "Evicted / oracle, p95" => evictions.at_peak,
            "Stall worst, %" => worst,
            "By status, worst" => reported_worst,
        }
    }

    /// Averages adjacent samples, and places them at their hour of the day.
    fn build_chart(&self, title: &str, y_label: &str, series: Vec<(&str, Vec<f64>)>) -> Chart {
        let scenario = &self.control.scenario;
        let start_tick =
            scenario.schedule.first_tick + scenario.warm_up_sample_count * scenario.ticks_per_sample;
        let stride = self.samples.len().div_ceil(MAX_CHART_POINTS);
        let hours = (1..).map(|number| {
            let tick = f64::from(start_tick % TICKS_PER_DAY)
                + (number * stride) as f64 * f64::from(scenario.ticks_per_sample);
            tick / f64::from(TICKS_PER_HOUR)
        });
        let series = series.into_iter().map(|(name, values)| {
            (name.to_owned(), iter::zip(hours.clone(), values.chunks(stride).map(compute_mean)).collect())
        });
        Chart::Lines {
            title: title.into(),
            x_label: "Hour of the day".into(),
            y_label: y_label.into(),
            series: series.collect(),
        }
    }

    fn build_memory_chart(&self, host: &Group) -> Chart {
        let guest_bytes = self.get_guest_bytes(host);
        let [pool_percents, oracle_percents] = self
            .compute_savings(host)
            .map(|savings| savings.iter().map(|bytes| 100.0 * (1.0 - bytes / guest_bytes)).collect());
        let mut series = vec![("coldpool", pool_percents), ("Oracle", oracle_percents)];
        series.extend(
            self.budget_bytes
                .map(|bytes| ("Budget", self.collect_series(|_| 100.0 * bytes as f64 / guest_bytes))),
        );
        self.build_chart("Memory through the day", "RAM and disk, % of the guests' size", series)
    }

    fn build_stall_chart(&self, host: &Group) -> Chart {
        let series = vec![
            (
                "Measured by the guests",
                self.average_over_vcpus(host, |index, sample| self.get_stall_percent(index, sample).max(0.0)),
            ),
            (
                "Reported by status",
                self.average_over_vcpus(host, |index, sample| self.get_reported_stall_percent(index, sample)),
            ),
        ];
        self.build_chart("Stall through the day", "% of all vCPUs' time", series)
    }
}

fn compute_mean(values: &[f64]) -> f64 {
    values.iter().sum::<f64>() / values.len() as f64
}

fn find_maximum(values: impl IntoIterator<Item = f64>) -> f64 {
    values.into_iter().fold(f64::NEG_INFINITY, f64::max)
}
