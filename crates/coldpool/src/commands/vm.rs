//! `coldpool evict`, `restore` and `resume`: commands to one VM.

use std::io::{self, Write};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use coldpool_operator::{HostStatus, OperatorRequest, VmStatus};
use coldpool_protocol::{ClientStatistics, EvictionMode, VmCommand};

use crate::operation::{OperationOptions, POLL_INTERVAL};
use crate::status_table::get_variant_name;
use crate::text_table::format_bytes;
use crate::vm_process::{has_awaited_vm, select_vm, sum_uncovered_bytes, summarize_process};

/// How long the service gets to free the last segments and hand out their memory.
const GRANT_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
#[group(skip)]
pub struct Arguments {
    /// Name or pid of the VM; name:NAME and pid:PID select only one way
    pub vm: String,
    #[command(flatten)]
    pub options: OperationOptions,
}

pub fn execute(command: VmCommand, Arguments { vm: selector, options }: Arguments) -> anyhow::Result<()> {
    let status = options.service.get_status()?;
    let VmStatus { pid, name, .. } = select_vm(&status, &selector)?;
    ensure!(
        command != VmCommand::Evict || status.eviction_mode == EvictionMode::On,
        "the eviction mode is {}; change it with `coldpool mode on`",
        get_variant_name(status.eviction_mode)
    );

    let action = match command {
        VmCommand::Evict => "evicting",
        VmCommand::Restore => "restoring",
        VmCommand::Resume => "resuming",
    };
    let status = options.service.send_request(&OperatorRequest::CommandVm { pid: *pid, command })?;
    let initial = summarize_process(&status, *pid)?;
    let status = options.wait_for_completion(&format!("{action} {name}"), status, |status| {
        let process = summarize_process(status, *pid)?;
        Ok(process.is_command_pending(&initial)?.then(|| match command {
            VmCommand::Evict => process.statistics.resident_bytes,
            VmCommand::Restore => process.get_absent_bytes(),
            VmCommand::Resume => 0,
        }))
    })?;

    let after = summarize_process(&status, *pid)?;
    let ClientStatistics { resident_bytes, evicted_bytes, spilled_bytes, .. } = after.statistics;
    let [resident, evicted, spilled] = [resident_bytes, evicted_bytes, spilled_bytes].map(format_bytes);
    let suffix = if after.is_drained { "; eviction is suspended until `coldpool resume`" } else { "" };
    let unpooled = match after.unpooled_bytes {
        0 => String::new(),
        byte_count => format!(", {} unpooled", format_bytes(byte_count)),
    };
    writeln!(
        io::stdout(),
        "{name}: {resident} resident, {evicted} evicted, {spilled} spilled{unpooled}{suffix}"
    )?;
    match command {
        VmCommand::Evict if after.is_drained => bail!("a later restore cancelled the eviction of {name}"),
        VmCommand::Evict if let Some(refusal) = &after.eviction_refusal => {
            bail!("the service refused the rest of the eviction of {name}: {refusal}")
        }
        VmCommand::Evict if let Some(error) = after.find_command_error(&initial) => {
            bail!("the eviction of {name} is incomplete: {error}")
        }
        VmCommand::Restore if after.get_absent_bytes() > 0 && !after.is_drained => {
            bail!("a later command resumed the eviction of {name}, and some of its memory is not in RAM")
        }
        VmCommand::Restore if after.get_absent_bytes() > 0 => bail!(
            "{} of {name} did not return to RAM; raise the budget or the quota, or evict another VM, and repeat",
            format_bytes(after.get_absent_bytes())
        ),
        VmCommand::Restore => check_back_out(&options, status),
        _ => Ok(()),
    }
}

/// In the mode `off`, the restore that leaves no page outside RAM completes a back-out. Without the service, no
/// allowance will grow, so it fails unless each covers its whole VM.
fn check_back_out(options: &OperationOptions, mut status: HostStatus) -> anyhow::Result<()> {
    let ClientStatistics { evicted_bytes, spilled_bytes, .. } = status.usage.statistics;
    if status.eviction_mode != EvictionMode::Off || evicted_bytes > 0 || spilled_bytes > 0 {
        return Ok(());
    }
    let deadline = Instant::now() + GRANT_TIMEOUT;
    while sum_uncovered_bytes(&status) > 0 || has_awaited_vm(&status) {
        let (is_late, uncovered_bytes) = (Instant::now() >= deadline, sum_uncovered_bytes(&status));
        ensure!(
            !is_late || !has_awaited_vm(&status),
            "a VM has not reconnected since the service restarted, and may still need it; resume or stop that VM, and repeat"
        );
        ensure!(
            !is_late,
            "all pages are in RAM, but the VMs are {} larger than their allowances, and would spill that without the \
             service; before you stop it, raise the budget or the quota, or migrate VMs away, and repeat",
            format_bytes(uncovered_bytes)
        );
        thread::sleep(POLL_INTERVAL);
        status = options.service.get_status()?;
    }
    Ok(())
}
