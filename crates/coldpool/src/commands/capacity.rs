//! `coldpool capacity`: tells a scheduler whether a VM fits, now and at the peak.

use std::io::{self, Write};

use anyhow::{Context, ensure};
use coldpool_operator::{Load, OperatorRequest, VmStatus};
use coldpool_protocol::DomainName;
use serde_json::{Value, json};

use crate::peak_sizing::{count_spare_vms, format_share, format_vm_loads, parse_vm_size};
use crate::service_address::{ServiceAddress, is_runtime_directory_full};
use crate::text_table::format_bytes;

/// Show the largest VM that would be admitted, the available RAM, and the room at the peak of the last day
///
/// admissible_bytes is the largest guest RAM that the service would admit now. available_bytes is the RAM that VMs
/// can still take before any of them spills. spare_guest_bytes is the guest RAM that can be added without spilling at
/// the peak. Nothing is reserved: a VM that starts meanwhile changes all three.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    service: ServiceAddress,
    /// Show how many VMs with this much guest RAM fit at the peak, and exit with status 1 unless one would be admitted now
    #[arg(long, value_name = "SIZE", value_parser = parse_vm_size)]
    vm_size: Option<usize>,
    /// Answer for this domain and its quota [default: the domain with the most capacity]
    #[arg(long, value_name = "NAME")]
    domain: Option<DomainName>,
    /// List each VM's working set and stall
    #[arg(long)]
    vms: bool,
    /// Print the figures as JSON
    #[arg(long)]
    json: bool,
}

/// A name, and a number or null.
type Figure = (&'static str, Value);

pub fn execute(arguments: Arguments) -> anyhow::Result<()> {
    let request = if arguments.vms { OperatorRequest::GetStatus } else { OperatorRequest::GetSummary };
    let status = arguments.service.send_request(&request)?;
    let (admissible_bytes, available_bytes) = match &arguments.domain {
        Some(name) => {
            let domain = status.domains.iter().find(|domain| domain.name == *name && !domain.is_removed);
            let domain = domain.with_context(|| format!("no domain has the name {name}"))?;
            (domain.admissible_bytes, domain.available_bytes.unwrap_or(status.available_bytes))
        }
        None => (status.admissible_bytes, status.available_bytes),
    };
    let admissible_bytes =
        if is_runtime_directory_full(&arguments.service.runtime_directory) { 0 } else { admissible_bytes };
    let sizing = status.peak_sizing;
    let spare_vm_count =
        arguments.vm_size.and_then(|bytes| count_spare_vms(&status, bytes, admissible_bytes));
    let mut figures =
        vec![("admissible_bytes", json!(admissible_bytes)), ("available_bytes", json!(available_bytes))];
    figures.extend(list_load_figures(status.working_set_bytes, status.load));
    figures.extend([
        ("observed_seconds", json!(sizing.map(|sizing| sizing.observed_seconds))),
        ("spare_guest_bytes", json!(sizing.map(|sizing| sizing.spare_guest_bytes.min(admissible_bytes)))),
        ("spare_vm_count", json!(spare_vm_count)),
    ]);
    let text = if arguments.json {
        figures.extend(arguments.vms.then(|| ("vms", status.iterate_vms().map(describe_vm).collect())));
        format!("{:#}", Value::from_iter(figures))
    } else {
        let table = arguments.vms.then(|| format!("\n{}", format_vm_loads(&status)));
        Vec::from_iter(figures.iter().filter_map(format_figure).chain(table)).join("\n")
    };
    writeln!(io::stdout(), "{text}")?;
    if let Some(vm_bytes) = arguments.vm_size {
        ensure!(vm_bytes <= admissible_bytes, "a VM of {} would not be admitted", format_bytes(vm_bytes));
    }
    Ok(())
}

fn list_load_figures(working_set_bytes: usize, load: Load) -> [Figure; 4] {
    [
        ("working_set_bytes", json!(working_set_bytes)),
        ("peak_working_set_bytes", json!(load.peak_working_set_bytes)),
        ("stall_share", json!(load.stall_share)),
        ("peak_stall_share", json!(load.peak_stall_share)),
    ]
}

fn describe_vm(vm: &VmStatus) -> Value {
    let identity = [("name", json!(vm.name)), ("pid", json!(vm.pid))];
    identity.into_iter().chain(list_load_figures(vm.get_working_set_bytes(), vm.load)).collect()
}

/// An unknown figure has no line.
fn format_figure((name, value): &Figure) -> Option<String> {
    Some(if name.ends_with("_bytes") {
        format!("{name} {value} ({})", format_bytes(value.as_u64()?.try_into().ok()?))
    } else if name.ends_with("_share") {
        format!("{name} {:.4} ({})", value.as_f64()?, format_share(value.as_f64()?))
    } else {
        format!("{name} {}", value.as_u64()?)
    })
}
