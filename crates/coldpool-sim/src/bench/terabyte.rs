//! 1 TiB evicted from 1,000 VMs, and the time that a restarted service needs to catch up.
//!
//! To fit one machine, half of each VM repeats one of a few synthetic images, the other half consists of
//! distinct but nearly empty pages, only a few VMs are resident at a time, and spill space is thin.

use std::time::Instant;

use anyhow::Result;
use coldpool_sim::{
    ContentMix, ContentSource, PAGE_SIZE, PageClass, ServiceSpec, SyntheticContent, Testbed, VmSpec,
    count_descriptors, measure_memory, measure_peak,
};

use super::report::{Section, record};
use super::{Environment, GIB, OPERATION_TIMEOUT, convert_to_bytes};

const VM_BYTES: usize = (1_usize << 40).div_ceil(1000).next_multiple_of(PAGE_SIZE);
const IMAGE_COUNT: u64 = 12;
const RESIDENT_VM_COUNT: usize = 8;
/// The minimum allowance and the segments of one VM take about 35 MiB.
const BUDGET_BYTES_PER_VM: usize = 48 << 20;
const DOMAIN: &str = "terabyte";

pub fn measure(environment: &Environment) -> Result<Section> {
    let vm_count = environment.arguments.terabyte_vms;
    let specs = (0..vm_count as u64).map(|vm_seed| {
        let content = SyntheticContent {
            image_seed: vm_seed % IMAGE_COUNT,
            vm_seed,
            mix: ContentMix { sparse: 1, ..ContentMix::only(PageClass::Shared) },
        };
        VmSpec::new(format!("vm-{vm_seed}"), VM_BYTES, ContentSource::Synthetic(content))
    });
    let spill_directory = tempfile::tempdir_in(&environment.arguments.output_dir)?;
    let service_spec = ServiceSpec {
        spill_directory: Some(spill_directory.path().canonicalize()?),
        extra_arguments: vec!["--spill-thin".into()],
        ..ServiceSpec::new((BUDGET_BYTES_PER_VM * vm_count).max(2 * RESIDENT_VM_COUNT * VM_BYTES), &[DOMAIN])
    };
    let mut testbed = Testbed::start(&environment.launcher, service_spec, specs.collect())?;
    let socket_path = testbed.service.get_socket_path(DOMAIN);

    let start = Instant::now();
    let service_pid = testbed.service.get_pid();
    let evict_fleet = || {
        testbed.fleet.map_concurrently(RESIDENT_VM_COUNT, |_, vm| {
            vm.fill()?;
            vm.attach(&socket_path)?;
            vm.evict_all(OPERATION_TIMEOUT)
        })
    };
    let (page_counts, service_descriptor_count) =
        measure_peak(|| count_descriptors(service_pid.as_slice()), evict_fleet)?;
    let eviction_time = start.elapsed();
    eprintln!("Evicted in {eviction_time:.0?}, with at most {service_descriptor_count} service descriptors");
    let page_count = page_counts.iter().sum();
    let usage = testbed.measure_memory_when_stable()?;
    let vm_descriptor_count = count_descriptors(&testbed.fleet.get_pids())?;
    let spilled_bytes = testbed.service.get_status()?.usage.statistics.spilled_bytes;

    testbed.service.kill();
    let start = Instant::now();
    testbed.service.restart()?;
    testbed.service.wait_for_recovery(vm_count, OPERATION_TIMEOUT)?;
    let recovery_time = start.elapsed();
    let recovered_count = measure_memory(testbed.service.get_pid().as_slice())?.memfd_count;
    eprintln!(
        "Indexed {recovered_count} of {} segments in {recovery_time:.1?}; reading every page back",
        usage.memfd_count
    );

    let start = Instant::now();
    testbed.fleet.map_concurrently(RESIDENT_VM_COUNT, |_, vm| vm.verify_all().map(|_| vm.kill()))?;
    let record = record! {
        "VMs" => vm_count,
        "Evicted, GiB" => convert_to_bytes(page_count) / GIB,
        "Segments" => usage.memfd_count,
        "Spilled, GiB" => spilled_bytes as f64 / GIB,
        "Fill and evict, s" => eviction_time.as_secs_f64(),
        "Host memory, GiB" => usage.get_total_bytes() as f64 / GIB,
        "Service and clients, B per page" => usage.anonymous_bytes as f64 / page_count as f64,
        "Page tables, B per page" => usage.page_table_bytes as f64 / page_count as f64,
        "Service descriptors, peak" => service_descriptor_count,
        "Descriptors of a VM, maximum" => vm_descriptor_count,
        "Segments after the restart" => recovered_count,
        "Restart, s" => recovery_time.as_secs_f64(),
        "Read back, s" => start.elapsed().as_secs_f64(),
    };
    Ok(vec![record].into())
}
