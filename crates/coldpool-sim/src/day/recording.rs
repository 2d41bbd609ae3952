//! Runs the VMs of a scenario through their day, and samples the kernel's counters and the service's status.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use coldpool_operator::{HostStatus, Usage};
use coldpool_sim::get_allocated_bytes;
use coldpool_workload::TICKS_PER_THRESHOLD;
use serde::{Deserialize, Serialize};

use super::Scenario;
use crate::guest_host::replay::ReplayReport;
use crate::guest_host::usage::{HostUsage, measure_usage};
use crate::guest_host::vm::VmCommand;
use crate::guest_host::{Pool, Vms, list_child_pids};

/// What the service reports of one VM.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct StatusSample {
    pub resident_bytes: usize,
    pub fast_bytes: usize,
    pub evicted_bytes: usize,
    /// Without compressed records.
    pub spilled_bytes: usize,
    pub stall_microseconds: u64,
    pub refault_count: u64,
    pub probe_fault_count: u64,
}

impl From<&Usage> for StatusSample {
    fn from(Usage { statistics, extended_statistics, fast_bytes, spilled_record_bytes, .. }: &Usage) -> Self {
        Self {
            resident_bytes: statistics.resident_bytes,
            fast_bytes: *fast_bytes,
            evicted_bytes: statistics.evicted_bytes,
            spilled_bytes: statistics.spilled_bytes.saturating_sub(*spilled_record_bytes),
            stall_microseconds: extended_statistics.stall_microseconds,
            refault_count: statistics.refault_count,
            probe_fault_count: statistics.probe_fault_count,
        }
    }
}

/// Sample `n` is taken at the end of interval `n`, and the warm-up is included.
#[derive(Default, Serialize, Deserialize)]
pub struct Recording {
    pub usage_samples: Vec<HostUsage>,
    /// By sample, and then by VM. Empty for plain memory.
    pub status_samples: Vec<Vec<StatusSample>>,
    /// Requests for the status that failed, and whose samples repeat the previous ones.
    pub failed_status_count: usize,
    /// The status when the day ended.
    pub last_status: Option<serde_json::Value>,
    pub replays: Vec<ReplayReport>,
}

/// Uses plain memory without a `pool`.
pub fn record_day(scenario: &Scenario, pool: Option<&Pool>) -> Result<Recording> {
    let (guests, schedule) = (scenario.layout.generate_guests(), scenario.schedule);
    let specs =
        Vec::from_iter(guests.iter().enumerate().map(|(index, guest)| scenario.create_vm_spec(index, guest)));
    let mut vms = Vms::start(&specs, pool, schedule.tick_duration * TICKS_PER_THRESHOLD)?;
    // A large VM takes many thresholds to fill, and the oracle counts every page as accessed when the day begins.
    // A host that spills must evict meanwhile.
    let paused_pool = pool.filter(|pool| pool.service.spec.spill_directory.is_none());
    paused_pool.map(|pool| pool.set_eviction_mode("off")).transpose()?;
    vms.execute::<()>(&VmCommand::Fill)?;
    paused_pool.map(|pool| pool.set_eviction_mode("on")).transpose()?;
    let (pids, vm_pids) = (list_child_pids()?, vms.get_pids());
    let (start, interval) = (Instant::now(), schedule.tick_duration * scenario.ticks_per_sample);
    let sample_times =
        (1..=schedule.tick_count / scenario.ticks_per_sample).map(|number| start + interval * number);
    vms.send_commands(|index| VmCommand::Replay { model: guests[index].clone(), schedule })?;
    // The status has a thread of its own, because a busy service can take seconds to answer.
    let mut recording = thread::scope(|scope| {
        let (stop_sender, stop_receiver) = crossbeam_channel::bounded::<()>(0);
        let status_times = sample_times.clone().take_while(move |time| {
            stop_receiver.recv_deadline(*time).is_err_and(|error| error.is_timeout())
        });
        let status_thread =
            pool.map(|pool| scope.spawn(|| sample_status(pool, &vm_pids, status_times, interval)));
        let take_sample = |time: Instant| {
            thread::sleep(time.saturating_duration_since(Instant::now()));
            vms.check_exits()?;
            sample_usage(pool, &pids, &vm_pids)
        };
        let usage_samples = sample_times.map(take_sample).collect::<Result<_>>()?;
        let statuses = status_thread.map(|thread| thread.join().expect("sampling does not panic"));
        drop(stop_sender);
        anyhow::Ok(Recording { usage_samples, ..statuses.unwrap_or_default() })
    })?;
    recording.replays = vms.receive_replies()?;
    // One VM at a time, and each then exits, so that an overcommitted host never needs all pages at once.
    while let Some(vm) = vms.0.pop() {
        Vms(vec![vm]).execute::<()>(&VmCommand::Verify)?;
    }
    Ok(recording)
}

fn sample_usage(pool: Option<&Pool>, pids: &[u32], vm_pids: &[u32]) -> Result<HostUsage> {
    let spill_directory = pool.and_then(|pool| pool.service.spec.spill_directory.as_deref());
    let mut usage = measure_usage(pids, vm_pids, spill_directory)?;
    if let Some(pool) = pool {
        usage.total.file_bytes += get_allocated_bytes(pool.service.get_runtime_directory())? as u64;
    }
    Ok(usage)
}

fn sample_status(
    pool: &Pool,
    vm_pids: &[u32],
    times: impl Iterator<Item = Instant>,
    interval: Duration,
) -> Recording {
    let (mut recording, mut samples) = (Recording::default(), vec![StatusSample::default(); vm_pids.len()]);
    let mut last_status: Option<HostStatus> = None;
    for time in times {
        // After a slow answer, the overdue samples are skipped.
        match (time.elapsed() < interval).then(|| pool.service.get_status()) {
            Some(Ok(status)) => {
                for vm in status.domains.iter().flat_map(|domain| &domain.vms) {
                    vm_pids
                        .iter()
                        .position(|pid| *pid == vm.pid)
                        .inspect(|index| samples[*index] = (&vm.usage).into());
                }
                last_status = Some(status);
            }
            Some(Err(_)) | None => recording.failed_status_count += 1,
        }
        recording.status_samples.push(samples.clone());
    }
    Recording { last_status: last_status.and_then(|status| serde_json::to_value(status).ok()), ..recording }
}
