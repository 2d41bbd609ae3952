//! The figures of the last day's peak, as `capacity`, `status` and `top` show them.

use std::cmp::Reverse;
use std::time::Duration;

use anyhow::ensure;
use coldpool_client::Footprint;
use coldpool_operator::{HostStatus, VmStatus};

use crate::text_table::{Column, format_bytes, format_table};
use crate::units::parse_size;

pub fn parse_vm_size(text: &str) -> anyhow::Result<usize> {
    let byte_count = parse_size(text)?;
    ensure!(byte_count > 0, "the size of a VM must be above 0");
    Ok(byte_count)
}

/// How many more VMs of `vm_bytes` fit at the peak. `admissible_bytes` is the largest single VM that would be admitted.
pub fn count_spare_vms(status: &HostStatus, vm_bytes: usize, admissible_bytes: usize) -> Option<usize> {
    let spare_guest_bytes = status.peak_sizing?.spare_guest_bytes;
    if vm_bytes > admissible_bytes {
        return Some(0);
    }
    // Many small VMs have more overhead than one of their total size.
    let get_demand_bytes = |region_bytes| Footprint::new(region_bytes, true).get_needs(0).demand_bytes;
    Some((spare_guest_bytes / vm_bytes).min(get_demand_bytes(admissible_bytes) / get_demand_bytes(vm_bytes)))
}

pub fn describe_load(status: &HostStatus) -> String {
    let (working_set, stall) =
        (format_bytes(status.working_set_bytes), format_share(status.load.stall_share));
    let peak =
        status.load.peak_working_set_bytes.zip(status.load.peak_stall_share).map(|(byte_count, share)| {
            format!("; at the peak {} and {}", format_bytes(byte_count), format_share(share))
        });
    format!("working set {working_set}, stall {stall} per VM{}", peak.unwrap_or_default())
}

pub fn describe_room(status: &HostStatus, vm_bytes: Option<usize>) -> String {
    let Some(sizing) = status.peak_sizing else {
        return "the room at the peak is unknown until a VM has run for 30 idle thresholds".to_owned();
    };
    let room = match vm_bytes
        .and_then(|bytes| Some((count_spare_vms(status, bytes, status.admissible_bytes)?, bytes)))
    {
        Some((vm_count, vm_bytes)) => format!("{vm_count} more VMs of {}", format_bytes(vm_bytes)),
        None => format!("{} more of guests", format_bytes(sizing.spare_guest_bytes)),
    };
    let [observed, age] = [sizing.observed_seconds, sizing.peak_age_seconds]
        .map(|seconds| humantime::format_duration(Duration::from_mins(seconds.div_ceil(60))));
    format!("room for {room} at the peak of the last {observed}, {age} ago")
}

/// The header, then one line per VM, by descending peak of the working set.
pub fn format_vm_loads(status: &HostStatus) -> String {
    use Column::{Number, Text};
    let columns = [
        Text("NAME"),
        Number("PID"),
        Number("WSS"),
        Number("PEAK-WSS"),
        Number("STALL"),
        Number("PEAK-STALL"),
    ];
    let format_row = |vm: &VmStatus| {
        [
            vm.name.to_string(),
            vm.pid.to_string(),
            format_bytes(vm.get_working_set_bytes()),
            vm.load.peak_working_set_bytes.map_or("-".to_owned(), format_bytes),
            format_share(vm.load.stall_share),
            vm.load.peak_stall_share.map_or("-".to_owned(), format_share),
        ]
    };
    let mut vms = Vec::from_iter(status.iterate_vms());
    vms.sort_by_key(|vm| (Reverse(vm.load.peak_working_set_bytes), vm.pid));
    format_table(columns, vms.into_iter().map(format_row))
}

pub fn format_share(share: f64) -> String {
    format!("{:.1}%", 100.0 * share)
}
