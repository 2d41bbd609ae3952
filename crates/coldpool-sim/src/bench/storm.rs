//! Eviction throughput when all VMs offer all of their memory at once.

use anyhow::Result;
use coldpool_sim::plot::Chart;
use coldpool_sim::{Launcher, Testbed, VmSpec};

use super::corpus::extend_with_slices;
use super::ratio::Stage;
use super::report::{Record, Section, record};
use super::sharing::Sharing;
use super::{Environment, GIB, MIB, convert_to_bytes};

const CORE_COUNTS: [usize; 4] = [4, 8, 16, 32];
/// The core count of the variants with other sharing and with many VMs.
const REFERENCE_CORE_COUNT: usize = 16;
const LARGE_FLEET_VM_COUNT: usize = 300;
const SLICE_BYTES: usize = 32 << 20;

pub fn measure(environment: &Environment) -> Result<Section> {
    let specs = &environment.dump_specs;
    let (&tenant_sharing, other_setups) =
        environment.list_sharing_setups().split_last().expect("there are set-ups");
    let is_brief = environment.arguments.is_brief;
    let core_counts = if is_brief { &[REFERENCE_CORE_COUNT][..] } else { &CORE_COUNTS };
    let mut core_counts: Vec<_> =
        core_counts.iter().map(|&count| count.min(environment.cpus.len())).collect();
    core_counts.dedup();
    let (mut records, mut points) = (Vec::new(), vec![(0.0, 0.0)]);
    for core_count in core_counts {
        let (record, throughput) = run_storm(environment, specs.clone(), tenant_sharing, core_count)?;
        records.push(record);
        points.push((core_count as f64, throughput));
    }
    let core_count = REFERENCE_CORE_COUNT.min(environment.cpus.len());
    for &sharing in other_setups {
        records.push(run_storm(environment, specs.clone(), sharing, core_count)?.0);
    }
    if !is_brief {
        let many_specs = extend_with_slices(specs, LARGE_FLEET_VM_COUNT, SLICE_BYTES)?;
        records.push(run_storm(environment, many_specs, tenant_sharing, core_count)?.0);
    }
    let chart = Chart::Lines {
        title: "Storm throughput".into(),
        x_label: "cores for the service and all clients".into(),
        y_label: "non-zero GiB freed per second".into(),
        series: vec![(format!("{} guests, {}", specs.len(), tenant_sharing.get_name()), points)],
    };
    Ok(Section { tables: vec![records], charts: vec![chart] })
}

/// Also returns the throughput in GiB/s.
fn run_storm(
    environment: &Environment,
    specs: Vec<VmSpec>,
    sharing: Sharing,
    core_count: usize,
) -> Result<(Record, f64)> {
    let cpus: Vec<_> = environment.cpus[..core_count].iter().map(usize::to_string).collect();
    let wrapper = vec!["taskset".into(), "--cpu-list".into(), cpus.join(",").into()];
    let launcher = Launcher { wrapper, ..environment.launcher.clone() };
    let mut testbed = Testbed::start(&launcher, environment.create_service_spec(&specs, sharing)?, specs)?;
    let non_zero_bytes = convert_to_bytes(testbed.fleet.fill_all()?.non_zero_page_count);
    testbed.attach_all()?;
    let times = Stage::FirstPass.enter_stage(&mut testbed)?;
    // Whatever is still resident, the clients' own memory included, does not count as freed.
    let freed_bytes = non_zero_bytes - testbed.measure_vm_memory()?.anonymous_bytes as f64;
    testbed.fleet.verify_all()?;
    let throughput = freed_bytes / GIB / times.wall_time.as_secs_f64();
    let record = record! {
        "VMs" => testbed.fleet.len(),
        "Sharing" => sharing.get_name(),
        "Cores" => core_count,
        "Freed, GiB" => freed_bytes / GIB,
        "Time, s" => times.wall_time.as_secs_f64(),
        "GiB/s" => throughput,
        "MiB per CPU-second" => freed_bytes / MIB / times.cpu_time.as_secs_f64(),
    };
    Ok((record, throughput))
}
