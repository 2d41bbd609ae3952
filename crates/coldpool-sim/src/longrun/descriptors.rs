//! Access patterns that create many small segments, each of which costs a descriptor.

use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Instant;

use anyhow::{Result, ensure};
use serde::Serialize;

use super::host::{DOMAIN, Host, OPERATION_TIMEOUT};
use super::{MIB, Scale};
use crate::{
    Command, ContentMix, ContentSource, FillReport, Fleet, Launcher, PageClass, ServiceProcess,
    SyntheticContent, VmError, VmHandle, VmSpec, count_descriptors, measure_memory, measure_peak, wait_until,
};

/// Too few steps to bring a VM near its own descriptor limit.
const MAX_FIRST_STEPS: usize = 150;

#[derive(Debug, Serialize)]
pub struct TrickleReport {
    pub eviction_count: usize,
    /// Evictions that failed and were repeated.
    pub retry_count: usize,
    pub seconds: f64,
    /// After the first steps. The peaks are those of the remaining steps.
    pub first_segment_count: usize,
    pub peak_vm_descriptor_count: usize,
    pub peak_service_descriptor_count: usize,
    /// Segments that the VMs hold at the end and the service has not opened, so that it cannot compact them.
    pub unfetched_segment_count: usize,
    pub segment_mib: f64,
    pub rewritten_mib: f64,
    pub fresh_mib: f64,
}

/// Repeats an eviction that the service refuses, and returns the number of repetitions.
fn evict_with_retries(vm: &mut VmHandle, pages: Range<usize>) -> Result<usize> {
    let mut retry_count = 0;
    wait_until(OPERATION_TIMEOUT, "an eviction that is not refused", || {
        match vm.execute::<usize>(&Command::Evict { pages: pages.clone(), timeout: OPERATION_TIMEOUT }) {
            Err(error) if matches!(error.downcast_ref(), Some(VmError::Client { .. })) => {
                retry_count += 1;
                Ok(false)
            }
            result => result.map(|_| true),
        }
    })?;
    Ok(retry_count)
}

/// Every VM evicts all its pages, `step_page_count` at a time. A `descriptor_limit` takes effect through a
/// restart after the first steps, when the VMs may hold more segments than it lets the service open.
pub fn measure_trickle(
    launcher: &Launcher,
    scale: Scale,
    step_page_count: usize,
    descriptor_limit: Option<usize>,
) -> Result<TrickleReport> {
    let mut host = Host::start(launcher, scale.create_vm_specs(), scale.create_service_spec())?;
    let (eviction_count, retry_count) = (AtomicUsize::new(0), AtomicUsize::new(0));
    let evict_in_steps = |fleet: &mut Fleet, step_indexes: Range<usize>| {
        fleet.map_concurrently(scale.vm_count, |_, vm| {
            for start in step_indexes.clone().map(|index| index * step_page_count) {
                let pages = start..vm.get_page_count().min(start + step_page_count);
                retry_count.fetch_add(evict_with_retries(vm, pages)?, Ordering::Relaxed);
                eviction_count.fetch_add(1, Ordering::Relaxed);
            }
            Ok(())
        })
    };
    let (step_count, start) = (host.fleet[0].get_page_count().div_ceil(step_page_count), Instant::now());
    let first_step_count = MAX_FIRST_STEPS.min(step_count / 2);
    evict_in_steps(&mut host.fleet, 0..first_step_count)?;
    let first_segment_count = host.measure_memory()?.memfd_count;
    if let Some(limit) = descriptor_limit {
        host.service.launcher.wrapper = vec!["prlimit".into(), format!("--nofile={limit}").into()];
        host.service.restart()?;
        host.service.wait_for_recovery(scale.vm_count, OPERATION_TIMEOUT)?;
    }
    let (vm_pids, service_pid) = (host.fleet.get_pids(), host.service.get_pid());
    let ((_, peak_vm_descriptor_count), peak_service_descriptor_count) = measure_peak(
        || count_descriptors(service_pid.as_slice()),
        || {
            measure_peak(
                || count_descriptors(&vm_pids),
                || evict_in_steps(&mut host.fleet, first_step_count..step_count),
            )
        },
    )?;
    let seconds = start.elapsed().as_secs_f64();
    host.wait_for_compaction()?;
    Ok(TrickleReport {
        eviction_count: eviction_count.into_inner(),
        retry_count: retry_count.into_inner(),
        seconds,
        first_segment_count,
        peak_vm_descriptor_count,
        peak_service_descriptor_count,
        unfetched_segment_count: host
            .measure_memory()?
            .memfd_count
            .saturating_sub(host.measure_service()?.memfd_count),
        segment_mib: host.measure_segment_mib()?,
        rewritten_mib: host.get_rewritten_mib()?,
        fresh_mib: host.measure_fresh_pool()?,
    })
}

#[derive(Debug, Serialize)]
pub struct SharingReport {
    pub peak_vm_descriptor_count: usize,
    /// Before the large VM evicts. They already hold each of its pages.
    pub initial_mib: f64,
    /// After it has evicted.
    pub segment_mib: f64,
    /// After the operator's `compact`.
    pub recompressed_mib: f64,
    pub recompressed_vm_descriptor_count: usize,
}

/// Each of `scale.vm_count` VMs evicts its own part of one image. Then one more VM evicts the whole image.
pub fn measure_sharing(launcher: &Launcher, scale: Scale) -> Result<SharingReport> {
    let content = SyntheticContent { mix: ContentMix::only(PageClass::Shared), ..SyntheticContent::new(0) };
    let create_spec =
        |index| VmSpec::new(format!("vm-{index}"), scale.vm_bytes, ContentSource::Synthetic(content));
    let mut service = ServiceProcess::start(
        launcher,
        Scale { vm_count: scale.vm_count + 1, ..scale }.create_service_spec(),
    )?;
    let mut fleet = Fleet::spawn(launcher, (0..=scale.vm_count).map(create_spec))?;
    fleet.iter_mut().try_for_each(|vm| vm.attach(service.get_socket_path(DOMAIN)))?;
    let pids = fleet.get_pids();
    let measure_segment_mib = || anyhow::Ok(measure_memory(&pids)?.memfd_bytes as f64 / MIB);
    let mut large_vm = fleet.pop().expect("the fleet has one VM more than vm_count");
    let part_size = large_vm.get_page_count() / scale.vm_count;
    let get_part = |vm_index| vm_index * part_size..(vm_index + 1) * part_size;
    for (vm_index, vm) in fleet.iter_mut().enumerate() {
        vm.execute::<FillReport>(&Command::Fill { pages: get_part(vm_index) })?;
        vm.execute::<usize>(&Command::Evict { pages: get_part(vm_index), timeout: OPERATION_TIMEOUT })?;
    }
    let initial_mib = measure_segment_mib()?;
    large_vm.fill()?;
    let large_pid = [large_vm.get_pid()];
    let ((page_count, segment_mib), peak_vm_descriptor_count) = measure_peak(
        || count_descriptors(&large_pid),
        || {
            let figures = (large_vm.evict_all(OPERATION_TIMEOUT)?, measure_segment_mib()?);
            service.compact(OPERATION_TIMEOUT).map(|_| figures)
        },
    )?;
    ensure!(page_count == large_vm.get_page_count(), "the large VM evicted only {page_count} pages");
    let report = SharingReport {
        peak_vm_descriptor_count,
        initial_mib,
        segment_mib,
        recompressed_mib: measure_segment_mib()?,
        recompressed_vm_descriptor_count: count_descriptors(&large_pid)?,
    };
    large_vm.verify_all()?;
    fleet.execute_all::<usize>(|vm_index, _| Command::Verify { pages: get_part(vm_index) })?;
    Ok(report)
}
