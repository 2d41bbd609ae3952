//! `coldpool evict`, `restore` and `resume`: commands to one VM.

use std::io::{self, Write};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use coldpool_operator::{HostStatus, OperatorRequest, VmStatus};
use coldpool_protocol::launch::PENDING_REGISTRATION_REASON;
use coldpool_protocol::{ClientStatistics, EvictionMode, VmCommand};

use crate::operation::{OperationOptions, POLL_INTERVAL};
use crate::status_table::get_variant_name;
use crate::text_table::format_bytes;
use crate::vm_process::{
    ProcessSummary, has_awaited_vm, has_unreported_vm, list_vms_with_absent_pages, select_vm,
    sum_uncovered_bytes, summarize_process,
};

/// How long the service gets to free the last segments and hand out their memory.
const GRANT_TIMEOUT: Duration = Duration::from_secs(5);
/// How long `evict` waits for memory that is about to be pooled.
const REGISTRATION_TIMEOUT: Duration = Duration::from_secs(30);
/// QEMU's firmware and default video RAM, which stay unpooled beside a guest that has only just been admitted.
const MAX_DEVICE_BYTES: usize = 32 << 20;

#[derive(clap::Args)]
#[group(skip)]
pub struct Arguments {
    /// Name or pid of the VM; name:NAME and pid:PID select only one way
    pub vm: String,
    #[command(flatten)]
    pub options: OperationOptions,
}

pub fn execute(command: VmCommand, Arguments { vm: selector, options }: Arguments) -> anyhow::Result<()> {
    let status = options.wait_for_reconnection(&selector)?;
    let vm @ VmStatus { pid, name, .. } = select_vm(&status, &selector)?;
    ensure!(
        command != VmCommand::Evict || status.eviction_mode == EvictionMode::On,
        "the eviction mode is {}; change it with `coldpool mode on`",
        get_variant_name(status.eviction_mode)
    );

    if command == VmCommand::Evict {
        options.wait_while(REGISTRATION_TIMEOUT, |status| {
            summarize_process(status, *pid)
                .is_ok_and(|process| process.unpooled_reason.as_deref() == Some(PENDING_REGISTRATION_REASON))
        })?;
    }
    let (initial, status) = run_command(&options, vm, command)?;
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
        VmCommand::Evict
            if after.unpooled_bytes > MAX_DEVICE_BYTES.min(after.statistics.region_bytes)
                && let Some(reason) = &after.unpooled_reason =>
        {
            bail!(
                "{} of {name} is not pooled, and cannot be evicted: {reason}",
                format_bytes(after.unpooled_bytes)
            )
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

/// Returns the summary of the process when it was sent `command`, and the status once it has finished that.
fn run_command(
    options: &OperationOptions,
    VmStatus { pid, name, .. }: &VmStatus,
    command: VmCommand,
) -> anyhow::Result<(ProcessSummary, HostStatus)> {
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
    Ok((initial, status))
}

/// In the mode `off`, the restore after which no VM awaits its own completes a back-out. Without the service, no
/// allowance will grow, so it fails unless all pages are in RAM and each allowance covers its whole VM.
fn check_back_out(options: &OperationOptions, mut status: HostStatus) -> anyhow::Result<()> {
    if status.eviction_mode != EvictionMode::Off
        || list_vms_with_absent_pages(&status).any(|vm| !vm.is_drained)
    {
        return Ok(());
    }
    // These VMs have spilled since their restore, or it has failed. A repeated back-out may have yet to reach them.
    for vm in list_vms_with_absent_pages(&status).cloned().collect::<Vec<_>>() {
        let result = run_command(options, &vm, VmCommand::Restore);
        status = options.service.get_status()?;
        // An error does not matter if the VM has exited.
        if list_vms_with_absent_pages(&status).any(|other| other.pid == vm.pid) {
            result.context("the back-out is incomplete")?;
            break;
        }
    }
    let deadline = Instant::now() + GRANT_TIMEOUT;
    loop {
        // A VM that reconnects meanwhile can be another such one.
        if let Some(VmStatus { name, .. }) = list_vms_with_absent_pages(&status).find(|vm| vm.is_drained) {
            bail!(
                "the back-out is incomplete: {name} was restored, but some of its memory is not in RAM; repeat, and if \
                 it does not fit, first raise the budget or the quota, or migrate VMs away"
            );
        }
        let (is_late, uncovered_bytes) = (Instant::now() >= deadline, sum_uncovered_bytes(&status));
        let has_unknown_vm = has_awaited_vm(&status) || has_unreported_vm(&status);
        if uncovered_bytes == 0 && !has_unknown_vm {
            return Ok(());
        }
        ensure!(
            !is_late || !has_unknown_vm,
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
}
