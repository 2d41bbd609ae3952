//! `coldpool set`: changes the policy of a running VM.

use std::io::{self, Write};
use std::time::Duration;

use coldpool_operator::{OperatorRequest, VmStatus};
use coldpool_protocol::{MaxStall, VmPolicy};

use super::vm;
use crate::text_table::format_bytes;
use crate::units::{parse_duration, parse_max_stall, parse_size};
use crate::vm_process::{select_vm, summarize_process};

/// Change the idle threshold, the resident minimum or the stall objective of a running VM
///
/// The VM keeps the values until it exits, also across restarts of the service. Prints the values in effect.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    target: vm::Arguments,
    #[command(flatten)]
    changes: PolicyChanges,
}

#[derive(clap::Args)]
#[group(required = true, multiple = true)]
struct PolicyChanges {
    /// Evict pages that were neither read nor written for this long; 0s evicts only on request
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    idle_threshold: Option<Duration>,
    /// Guest memory that eviction leaves in RAM; 0 removes the minimum
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    min_resident: Option<usize>,
    /// Share of its vCPUs' time that pooling may cost the VM
    #[arg(long, value_name = "PERCENT", value_parser = parse_max_stall)]
    max_stall: Option<MaxStall>,
}

pub fn execute(Arguments { target, changes }: Arguments) -> anyhow::Result<()> {
    // Rounds up, because 0 turns idle eviction off.
    let convert_to_milliseconds = |threshold: Duration| threshold.as_nanos().div_ceil(1_000_000).try_into();
    let policy = VmPolicy {
        idle_threshold_ms: changes.idle_threshold.map(convert_to_milliseconds).transpose()?,
        min_resident_bytes: changes.min_resident,
    };
    let status = target.options.wait_for_reconnection(&target.vm)?;
    let VmStatus { pid, name, .. } = select_vm(&status, &target.vm)?;
    // An older client refuses this, and then nothing has changed. A VM finishes its commands in order.
    if let Some(max_stall) = changes.max_stall {
        target.options.service.send_request(&OperatorRequest::SetVmMaxStall { pid: *pid, max_stall })?;
    }
    let status = target.options.service.send_request(&OperatorRequest::SetVmPolicy { pid: *pid, policy })?;
    let initial = summarize_process(&status, *pid)?;
    let status = target.options.wait_for_completion(&format!("changing {name}"), status, |status| {
        Ok(summarize_process(status, *pid)?.is_command_pending(&initial)?.then_some(0))
    })?;

    // A change of policy cannot fail, so `command_error` belongs to a command that it overlapped.
    let process = summarize_process(&status, *pid)?;
    let threshold = Duration::from_millis(process.policy.idle_threshold_ms.unwrap_or(0).into());
    // Scripts for release 0.3.0 expect the line to end with the minimum.
    let max_stall = process.max_stall.filter(|_| changes.max_stall.is_some());
    Ok(writeln!(
        io::stdout(),
        "{name}: idle threshold {}, min resident {}{}",
        humantime::format_duration(threshold),
        format_bytes(process.policy.min_resident_bytes.unwrap_or(0)),
        max_stall.map(|share| format!(", max stall {share}")).unwrap_or_default()
    )?)
}
