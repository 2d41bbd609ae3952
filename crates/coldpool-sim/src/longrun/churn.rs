//! Rounds of Zipf accesses and VM replacements, beside a twin host whose pool is emptied every round.

use std::thread;

use anyhow::Result;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use serde::Serialize;

use super::Scale;
use super::host::{Host, OPERATION_TIMEOUT};
use crate::{AccessPattern, Launcher, Workload};

/// One VM in this many is replaced in each round.
const REPLACEMENT_DIVISOR: usize = 10;

#[derive(Debug, Serialize)]
pub struct ChurnRound {
    pub segment_mib: f64,
    /// The twin's segments, for the same pages.
    pub fresh_mib: f64,
    pub segment_count: usize,
    /// Bytes that publication and compaction wrote since the first round, per byte that publication wrote.
    pub write_amplification: f64,
}

/// Like [`access_pages`], depends only on `round_index`, so two hosts end a round with the same pages.
fn replace_vms(host: &mut Host, scale: Scale, round_index: usize) -> Result<()> {
    let vm_count = scale.vm_count;
    let mut generator = SmallRng::seed_from_u64(round_index as u64);
    for vm_index in rand::seq::index::sample(&mut generator, vm_count, vm_count.div_ceil(REPLACEMENT_DIVISOR))
    {
        host.replace_vm(vm_index, scale)?;
    }
    Ok(())
}

/// Zipf's law holds over the VMs, whose ranks rotate, and over the pages of each.
fn access_pages(host: &mut Host, round_index: usize) -> Result<()> {
    let vm_count = host.fleet.len();
    host.run_workloads(|vm_index, vm| Workload {
        max_access_count: Some(4 * vm.get_page_count() / ((vm_index + round_index) % vm_count + 1)),
        write_fraction: 0.5,
        seed: (round_index * vm_count + vm_index) as u64,
        ..Workload::new(vm.get_all_pages(), AccessPattern::Zipf { exponent: 0.9 })
    })
}

/// Each round ends with every page evicted, and is passed to `record_round`.
pub fn run_churn(
    launcher: &Launcher,
    scale: Scale,
    round_count: usize,
    mut record_round: impl FnMut(ChurnRound) -> Result<()>,
) -> Result<()> {
    let mut twin = Host::start(launcher, scale.create_vm_specs(), scale.create_service_spec())?;
    let mut host = Host::start_evicted(launcher, scale, scale.create_service_spec())?;
    let initial = host.service.get_status()?.compaction;
    for round_index in 0..round_count {
        // The twin keeps all its VMs runnable at once, so beside it an attach could time out in the run queue.
        [&mut twin, &mut host].into_iter().try_for_each(|host| replace_vms(host, scale, round_index))?;
        let fresh_mib = thread::scope(|scope| {
            let twin_thread =
                scope.spawn(|| access_pages(&mut twin, round_index).and_then(|()| twin.measure_fresh_pool()));
            access_pages(&mut host, round_index)?;
            host.fleet.evict_all(OPERATION_TIMEOUT)?;
            host.wait_for_compaction()?;
            twin_thread.join().expect("the twin does not panic")
        })?;
        let (usage, counters) = (host.measure_memory()?, host.service.get_status()?.compaction);
        let published_bytes = counters.published_bytes - initial.published_bytes;
        record_round(ChurnRound {
            segment_mib: host.measure_segment_mib()?,
            fresh_mib,
            segment_count: usage.memfd_count,
            write_amplification: 1.0
                + (counters.rewritten_bytes - initial.rewritten_bytes) as f64 / published_bytes as f64,
        })?;
    }
    host.fleet.verify_all().map(drop)
}
