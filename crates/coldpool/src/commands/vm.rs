//! `coldpool evict`, `restore` and `resume`: commands to one VM.

use std::io::{self, Write};

use anyhow::{Context, bail, ensure};
use coldpool_operator::{HostStatus, OperatorRequest, VmStatus};
use coldpool_protocol::{ClientStatistics, EvictionMode, VmCommand};

use crate::operation::OperationOptions;
use crate::status_table::get_variant_name;
use crate::text_table::format_bytes;

#[derive(clap::Args)]
pub struct Arguments {
    /// Name or pid of the VM; name:NAME and pid:PID select only one way
    vm: String,
    #[command(flatten)]
    options: OperationOptions,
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
    let status = options.wait_for_completion(&format!("{action} {name}"), status, |status| {
        let process = summarize_process(status, *pid)?;
        Ok(process.is_command_pending.then(|| match command {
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
        VmCommand::Evict if let Some(refusal) = after.eviction_refusal => {
            bail!("the service refused the rest of the eviction of {name}: {refusal}")
        }
        VmCommand::Restore if after.get_absent_bytes() > 0 => bail!(
            "{} of {name} did not return to RAM; raise the budget or the quota, or evict another VM, and repeat",
            format_bytes(after.get_absent_bytes())
        ),
        _ => Ok(()),
    }
}

fn list_vms(status: &HostStatus) -> impl Iterator<Item = &VmStatus> {
    status.domains.iter().flat_map(|domain| &domain.vms)
}

/// VMs choose their own names, so a selector that fits two processes is an error.
fn select_vm<'a>(status: &'a HostStatus, selector: &str) -> anyhow::Result<&'a VmStatus> {
    let is_selected = |vm: &&VmStatus| match selector.split_once(':') {
        Some(("pid", pid)) => pid.parse() == Ok(vm.pid),
        Some(("name", name)) => name == vm.name.as_str(),
        _ => selector == vm.name.as_str() || selector.parse() == Ok(vm.pid),
    };
    let mut matches: Vec<_> = list_vms(status).filter(is_selected).collect();
    matches.sort_by_key(|vm| vm.pid);
    matches.dedup_by_key(|vm| vm.pid);
    match matches[..] {
        [] => bail!("no VM has the name or pid {selector:?}; `coldpool status` lists the VMs"),
        [vm] => Ok(vm),
        _ => {
            let selectors: Vec<_> = matches.iter().map(|vm| format!("pid:{}", vm.pid)).collect();
            bail!("{selector:?} matches {} VMs; use one of {}", matches.len(), selectors.join(", "))
        }
    }
}

/// The sum over the clients of one process.
#[derive(Default)]
struct ProcessSummary {
    is_command_pending: bool,
    is_drained: bool,
    eviction_refusal: Option<String>,
    unpooled_bytes: usize,
    statistics: ClientStatistics,
}

impl ProcessSummary {
    fn get_absent_bytes(&self) -> usize {
        self.statistics.evicted_bytes.saturating_add(self.statistics.spilled_bytes)
    }
}

fn summarize_process(status: &HostStatus, pid: u32) -> anyhow::Result<ProcessSummary> {
    let mut summary = None;
    for vm in list_vms(status).filter(|vm| vm.pid == pid && vm.is_connected) {
        let summary: &mut ProcessSummary = summary.get_or_insert_default();
        summary.is_command_pending |= vm.is_command_pending;
        summary.is_drained |= vm.is_drained;
        summary.eviction_refusal = summary.eviction_refusal.take().or(vm.eviction_refusal.clone());
        summary.unpooled_bytes = summary.unpooled_bytes.saturating_add(vm.usage.unpooled_bytes);
        summary.statistics.merge(&vm.usage.statistics);
    }
    summary.with_context(|| format!("the VM with pid {pid} has exited or is not connected"))
}
