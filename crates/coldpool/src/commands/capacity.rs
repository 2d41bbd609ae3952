//! `coldpool capacity`: tells a scheduler whether a VM fits.

use std::io::{self, Write};

use anyhow::{Context, ensure};
use coldpool_operator::OperatorRequest;
use coldpool_protocol::DomainName;
use serde_json::json;

use crate::service_address::{ServiceAddress, is_runtime_directory_full};
use crate::text_table::format_bytes;
use crate::units::parse_size;

/// Show the largest VM that would be admitted, and the RAM that is still available
///
/// admissible_bytes is the largest guest RAM that the service would admit now. available_bytes is the RAM that VMs
/// can still take before any of them spills. Nothing is reserved: a VM that starts meanwhile changes both.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    service: ServiceAddress,
    /// Exit with status 1 unless a VM with this much guest RAM would be admitted
    #[arg(long, value_name = "SIZE", value_parser = parse_vm_size)]
    vm_size: Option<usize>,
    /// Answer for this domain and its quota [default: the domain with the most capacity]
    #[arg(long, value_name = "NAME")]
    domain: Option<DomainName>,
    /// Print the figures as JSON
    #[arg(long)]
    json: bool,
}

pub fn execute(arguments: Arguments) -> anyhow::Result<()> {
    let status = arguments.service.send_request(&OperatorRequest::GetSummary)?;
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
    let text = if arguments.json {
        format!("{:#}", json!({"admissible_bytes": admissible_bytes, "available_bytes": available_bytes}))
    } else {
        let [admissible, available] = [admissible_bytes, available_bytes].map(format_bytes);
        format!(
            "admissible_bytes {admissible_bytes} ({admissible})\navailable_bytes {available_bytes} ({available})"
        )
    };
    writeln!(io::stdout(), "{text}")?;
    if let Some(vm_bytes) = arguments.vm_size {
        ensure!(vm_bytes <= admissible_bytes, "a VM of {} would not be admitted", format_bytes(vm_bytes));
    }
    Ok(())
}

fn parse_vm_size(text: &str) -> anyhow::Result<usize> {
    let byte_count = parse_size(text)?;
    ensure!(byte_count > 0, "the size of a VM must be above 0");
    Ok(byte_count)
}
