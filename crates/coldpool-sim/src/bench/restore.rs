//! The speed at which one guest thread reads its evicted memory in order.

use std::time::Duration;

use anyhow::Result;
use coldpool_sim::{Command, FillReport, Fleet};

use super::ratio::Stage;
use super::report::{Section, record};
use super::{Environment, MIB, OPERATION_TIMEOUT, convert_to_bytes};

/// With the corpus in name order, three evenly spaced guests are one of each role.
const SAMPLE_VM_COUNT: usize = 3;

pub fn measure(environment: &Environment) -> Result<Section> {
    let mut testbed = environment.start_testbed(environment.dump_specs.clone(), 1)?;
    let fill_reports = testbed.fleet.fill_each()?;
    testbed.attach_all()?;
    let mut records = Vec::new();
    for stage in Stage::ALL {
        stage.enter(&mut testbed)?;
        let speeds = time_restores(&mut testbed.fleet, &fill_reports)?;
        records.push(record! {
            "Pages" => stage.get_name(),
            "Slowest, MiB/s" => speeds[0],
            "Median, MiB/s" => speeds[speeds.len() / 2],
            "Fastest, MiB/s" => speeds[speeds.len() - 1],
        });
        testbed.fleet.evict_all(OPERATION_TIMEOUT)?;
    }
    testbed.fleet.verify_all()?;
    Ok(records.into())
}

/// Restores and verifies a few VMs, one at a time. Returns non-zero MiB per second in ascending order.
pub fn time_restores(fleet: &mut Fleet, fill_reports: &[FillReport]) -> Result<Vec<f64>> {
    let stride = fleet.len().div_ceil(SAMPLE_VM_COUNT);
    let mut speeds = Vec::new();
    for (vm, fill_report) in fleet.iter_mut().zip(fill_reports).step_by(stride) {
        let elapsed: Duration = vm.execute(&Command::TimeSequentialRead)?;
        vm.verify_all()?;
        speeds.push(convert_to_bytes(fill_report.non_zero_page_count) / MIB / elapsed.as_secs_f64());
    }
    speeds.sort_by(f64::total_cmp);
    Ok(speeds)
}
