//! The speed at which a guest touches fresh memory in order, with and without a client.

use std::time::Duration;

use anyhow::Result;
use coldpool_sim::{Command, ContentSource, SyntheticContent, VmHandle, VmSpec};

use super::report::{Section, record};
use super::{Environment, MIB};

const VM_BYTES: usize = 1 << 30;
const RUN_COUNT: usize = 5;

pub fn measure(environment: &Environment) -> Result<Section> {
    let mut records = Vec::new();
    for (page_size, uses_huge_pages) in [("4 KiB", false), ("2 MiB", true)] {
        let content = ContentSource::Synthetic(SyntheticContent::new(0));
        let spec = VmSpec { uses_huge_pages, ..VmSpec::new("booting", VM_BYTES, content) };
        let mut runs = Vec::new();
        for _ in 0..RUN_COUNT {
            runs.push((time_touch(environment, &spec, false)?, time_touch(environment, &spec, true)?));
        }
        let get_ratio = |(plain_speed, attached_speed): &(f64, f64)| attached_speed / plain_speed;
        runs.sort_by(|first, second| get_ratio(first).total_cmp(&get_ratio(second)));
        let median_run = runs[RUN_COUNT / 2];
        records.push(record! {
            "Pages" => page_size,
            "Plain, MiB/s" => median_run.0,
            "Attached, MiB/s" => median_run.1,
            "Median ratio" => get_ratio(&median_run),
            "Worst ratio" => get_ratio(&runs[0]),
        });
    }
    Ok(records.into())
}

/// Returns MiB/s.
fn time_touch(environment: &Environment, spec: &VmSpec, is_attached: bool) -> Result<f64> {
    let mut testbed = environment.start_testbed(vec![spec.clone()], 1)?;
    if is_attached {
        testbed.attach_all()?;
    }
    // Under a hypervisor, free memory may have no host pages, and touching it is ten times slower. Memory
    // that a process has just freed has them.
    let warmup_spec = VmSpec { size_bytes: 2 * VM_BYTES, ..spec.clone() };
    VmHandle::spawn(&environment.launcher, &warmup_spec)?
        .execute::<Duration>(&Command::TimeSequentialTouch)?;
    let elapsed: Duration = testbed.fleet[0].execute(&Command::TimeSequentialTouch)?;
    testbed.fleet.verify_all()?;
    Ok(VM_BYTES as f64 / MIB / elapsed.as_secs_f64())
}
