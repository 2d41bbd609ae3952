//! A host at the packaged overcommit stays full under skewed traffic, while VMs come, go and are refused, and the
//! operator replaces the base, reloads and restarts. It must keep its budget and a quota, and keep making progress.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use coldpool_operator::{BaseState, OperatorRequest};
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use serde::Serialize;

use super::damage::{BaseChange, BaseFile, LedgerDamage, LedgerSnapshot};
use super::host::{Environment, HANG_TIMEOUT, Host, NO_PROGRESS};
use super::monitor::MemoryReport;
use crate::cgroup::{Cgroup, CgroupReport};
use crate::{
    AccessPattern, Command, ContentMix, ContentSource, Fleet, PageClass, SyntheticContent, VmError, VmHandle,
    VmSpec, Workload, WorkloadReport, wait_until,
};

/// Each name with its `isolate_vms`. The last domain has a quota.
const DOMAINS: [(&str, bool); 3] = [("default", true), ("sharing", false), ("limited", true)];
/// The accesses per second of the busiest VM. The VM of rank `n` has `1/n` of them.
const MAX_ACCESS_RATE: f64 = 1000.0;
/// Most VMs have the default, so their pages fill the budget until memory is short.
const IDLE_THRESHOLD_SECONDS: [u64; 4] = [1, 120, 120, 120];
const ACTION_INTERVAL: Duration = Duration::from_secs(1);
const SPILLING_CONTENT_MIX: ContentMix =
    ContentMix { zero: 5, shared: 25, similar: 5, private: 25, random: 40, sparse: 0 };
const RELOAD_INTERVAL: Duration = Duration::from_millis(200);
const REFUSED_VM_COUNT: usize = 4;

#[derive(Clone, Debug)]
pub struct FullHostSpec {
    pub seed: u64,
    /// A multiple of 3. The VMs total twice the budget, and those of one domain twice its quota.
    pub vm_count: usize,
    pub vm_size_bytes: usize,
    /// The size of the base's image. A full host refuses a base that takes much of its budget.
    pub base_size_bytes: usize,
    /// The guests have so much incompressible data that they spill, and that segments fill the budget. A new base
    /// may then be refused. The budget stays constant, because segments would prevent lowering it again.
    pub requires_spilling: bool,
    /// Every action happens at least once.
    pub duration: Duration,
    /// A cgroup directory whose children have the memory controller.
    pub parent_cgroup: Option<PathBuf>,
}

impl FullHostSpec {
    fn get_budget_bytes(&self) -> usize {
        // The addition is less than half a VM, so no further one fits.
        self.vm_count * self.vm_size_bytes / 2 + self.vm_size_bytes / 4
    }

    fn get_quota_bytes(&self) -> usize {
        self.get_budget_bytes() / DOMAINS.len()
    }
}

#[derive(Debug, Default, Serialize)]
pub struct FullHostReport {
    pub action_counts: BTreeMap<String, usize>,
    pub refused_base_count: usize,
    pub max_spilled_bytes: usize,
    pub checked_page_count: usize,
    pub memory: MemoryReport,
    pub cgroup: Option<CgroupReport>,
}

#[derive(Clone, Copy, Debug)]
enum Action {
    ReplaceVm,
    RefuseVms,
    ReplaceBase,
    RaiseAndLowerBudget,
    RestartService(LedgerDamage),
}

struct FullHost<'a> {
    environment: &'a Environment,
    spec: &'a FullHostSpec,
    fleet: Fleet,
    host: Host,
    base_file: BaseFile,
    generator: SmallRng,
    report: FullHostReport,
    last_action: Option<Action>,
    cgroup: Option<Cgroup>,
}

pub fn run_full_host(environment: &Environment, spec: &FullHostSpec) -> Result<FullHostReport> {
    ensure!(spec.vm_count.is_multiple_of(DOMAINS.len()), "vm_count {} is no multiple of 3", spec.vm_count);
    let isolating_environment = Environment { isolates_vms: true, ..environment.clone() };
    let mut scenario = FullHost {
        environment,
        spec,
        fleet: Fleet::default(),
        host: Host::start(&isolating_environment, spec.get_budget_bytes(), true)?,
        base_file: BaseFile::build(environment, spec.base_size_bytes)?,
        generator: SmallRng::seed_from_u64(spec.seed),
        report: FullHostReport::default(),
        last_action: None,
        cgroup: spec.parent_cgroup.as_deref().map(Cgroup::create_without_swap).transpose()?,
    };
    if let Err(error) = scenario.run() {
        let FullHost { last_action, report, host, .. } = &scenario;
        bail!(
            "{error:#}\nlast action: {last_action:?}\n{report:?}\nservice log:\n{}",
            host.service.read_log()
        );
    }
    Ok(scenario.report)
}

impl FullHost<'_> {
    fn run(&mut self) -> Result<()> {
        self.host.monitor.declare_bases(&self.base_file.versions);
        self.host.service.spec.config_text = Some(self.format_config(self.spec.get_budget_bytes()));
        self.host.service.launcher.wrapper.extend(self.cgroup.iter().flat_map(Cgroup::get_wrapper));
        self.limit_cgroup(self.spec.get_budget_bytes())?;
        self.perform_action(Action::RestartService(LedgerDamage::None))?;
        self.host.service.wait_for_bases()?;
        for index in 0..self.spec.vm_count {
            let vm = self.start_vm(index)?;
            self.fleet.push(vm);
        }
        let mut actions = vec![
            Action::ReplaceVm,
            Action::RefuseVms,
            Action::ReplaceBase,
            Action::RestartService(LedgerDamage::None),
            Action::RestartService(LedgerDamage::Deleted),
        ];
        actions.extend((!self.spec.requires_spilling).then_some(Action::RaiseAndLowerBudget));
        let end_time = Instant::now() + self.spec.duration;
        while self.report.action_counts.is_empty() || Instant::now() < end_time {
            actions.shuffle(&mut self.generator);
            for &action in &actions {
                self.perform_action(action)?;
                *self.report.action_counts.entry(format!("{action:?}")).or_default() += 1;
                thread::sleep(ACTION_INTERVAL);
                self.check_host()?;
            }
            self.host.check_progress()?;
            let committed_bytes = self.host.wait_for_recovery()?.committed_bytes;
            ensure!(
                committed_bytes > self.spec.get_budget_bytes() / 10 * 9,
                "only {committed_bytes} bytes are committed"
            );
        }
        ensure!(self.report.max_spilled_bytes > 0 || !self.spec.requires_spilling, "no VM has spilled");
        ensure!(
            self.report.memory.peak_bytes > self.spec.get_budget_bytes() / 3 * 2,
            "the host was never full"
        );
        self.fleet.execute_all::<WorkloadReport>(|_, _| Command::FinishWorkloads)?;
        self.report.checked_page_count += self.fleet.verify_all()?;
        self.check_host()
    }

    fn format_config(&self, budget_bytes: usize) -> String {
        let domains = DOMAINS
            .map(|(name, isolates)| format!("[[domain]]\nname = '{name}'\nisolate_vms = {isolates}\n"));
        let settings =
            format!("max_overcommit = 2\nbases = [{:?}]\n{}", self.base_file.get_path(), domains.concat());
        self.host.format_config(budget_bytes, &settings, self.spec.get_quota_bytes())
    }

    fn limit_cgroup(&self, bytes: usize) -> Result<()> {
        self.cgroup.iter().try_for_each(|cgroup| cgroup.set_memory_limit(bytes))
    }

    fn perform_action(&mut self, action: Action) -> Result<()> {
        self.last_action = Some(action);
        let budget_bytes = self.spec.get_budget_bytes();
        match action {
            Action::ReplaceVm => {
                let index = self.generator.random_range(0..self.fleet.len());
                self.fleet[index].execute::<WorkloadReport>(&Command::FinishWorkloads)?;
                self.report.checked_page_count += self.fleet[index].verify_all()?;
                self.fleet[index].kill();
                self.host.monitor.forget_vm(self.fleet[index].get_pid());
                self.fleet[index] = self.start_vm(index)?;
                Ok(())
            }
            Action::RefuseVms => self.check_refusals(),
            Action::ReplaceBase => {
                self.base_file.apply_change(BaseChange::Replaced)?;
                self.reload_config(budget_bytes)
            }
            Action::RaiseAndLowerBudget => {
                let raised_bytes = budget_bytes / 8 * 9;
                self.host.monitor.change_budget(&self.host.service, raised_bytes);
                self.limit_cgroup(raised_bytes)?;
                self.reload_config(raised_bytes)?;
                thread::sleep(ACTION_INTERVAL);
                self.reload_config(budget_bytes)?;
                self.limit_cgroup(budget_bytes)
            }
            Action::RestartService(damage) => {
                self.host.kill_service();
                LedgerSnapshot::default().damage_ledger(&self.host.service, damage)?;
                self.host.restart_service()?;
                self.host.service.wait_for_recovery(self.fleet.len(), HANG_TIMEOUT).map(drop)
            }
        }
    }

    /// The service may refuse a reload for as long as retired bases occupy the budget.
    fn reload_config(&mut self, budget_bytes: usize) -> Result<()> {
        self.host.service.write_config(&self.format_config(budget_bytes))?;
        wait_until(HANG_TIMEOUT, "the service to accept the reload", || {
            let bases = self.host.wait_for_recovery()?.bases;
            match self.host.service.send_request(&OperatorRequest::Reload) {
                Ok(_) => return Ok(true),
                Err(error)
                    if self.spec.requires_spilling && error.to_string().contains("cannot add the bases") =>
                {
                    self.report.refused_base_count += 1;
                    return Ok(true);
                }
                Err(_) if bases.iter().any(|base| base.state == BaseState::Retired) => {}
                Err(error) => return Err(error),
            }
            thread::sleep(RELOAD_INTERVAL);
            Ok(false)
        })
        .context(NO_PROGRESS)?;
        self.host.service.spec.budget_bytes = budget_bytes;
        self.host.enforce_budget()
    }

    fn create_vm_spec(&mut self, size_bytes: usize) -> VmSpec {
        let mix = if self.spec.requires_spilling { SPILLING_CONTENT_MIX } else { ContentMix::default() };
        let content = SyntheticContent { mix, ..SyntheticContent::new(self.generator.random()) };
        VmSpec::new(format!("vm-{:x}", content.vm_seed), size_bytes, ContentSource::Synthetic(content))
    }

    fn get_socket_path(&self, vm_index: usize) -> PathBuf {
        self.host.service.get_socket_path(DOMAINS[vm_index % DOMAINS.len()].0)
    }

    fn start_vm(&mut self, index: usize) -> Result<VmHandle> {
        let mut vm =
            VmHandle::spawn(&self.environment.launcher, &self.create_vm_spec(self.spec.vm_size_bytes))?;
        let (pid, domain_index) = (vm.get_pid(), index % DOMAINS.len());
        self.host.monitor.watch_vm(pid, if DOMAINS[domain_index].1 { pid as usize } else { 0 })?;
        if domain_index == DOMAINS.len() - 1 {
            self.host.monitor.apply_quota(pid, self.spec.get_quota_bytes());
        }
        self.cgroup.iter().try_for_each(|cgroup| cgroup.add_process(pid))?;
        // The service may not have noticed the exit of the VM's predecessor yet.
        let mut result = Ok(());
        wait_until(HANG_TIMEOUT, "an admission", || {
            result = vm.attach(self.get_socket_path(index));
            Ok(result.is_ok())
        })
        .with_context(|| format!("{NO_PROGRESS}: VM {index} fits, but got {result:?}"))?;
        let threshold = Duration::from_secs(IDLE_THRESHOLD_SECONDS[index % IDLE_THRESHOLD_SECONDS.len()]);
        vm.execute::<()>(&Command::SetIdleThreshold(Some(threshold)))?;
        vm.fill()?;
        vm.execute::<()>(&Command::StartWorkload(Workload {
            rate_per_second: Some(MAX_ACCESS_RATE / (index + 1) as f64),
            write_fraction: 0.5,
            write_class: if index % 8 == 1 { PageClass::Random } else { PageClass::Private },
            seed: self.generator.random(),
            ..Workload::new(vm.get_all_pages(), AccessPattern::Zipf { exponent: 0.8 })
        }))?;
        Ok(vm)
    }

    /// The VMs connect some time before they ask, and the service must pay for their connections meanwhile.
    fn check_refusals(&mut self) -> Result<()> {
        let specs = [(); REFUSED_VM_COUNT].map(|()| self.create_vm_spec(self.spec.vm_size_bytes));
        let mut vms = Fleet::spawn(&self.environment.launcher, specs)?;
        vms.execute_all::<()>(|index, _| Command::Connect { socket_path: self.get_socket_path(index) })?;
        thread::sleep(ACTION_INTERVAL);
        for (index, vm) in vms.iter_mut().enumerate() {
            let error = vm.attach(self.get_socket_path(index)).err();
            let error = error.context("P5 is violated: a VM was admitted beyond max_overcommit")?;
            ensure!(matches!(error.downcast_ref(), Some(VmError::Client { .. })), error);
        }
        Ok(())
    }

    fn check_host(&mut self) -> Result<()> {
        self.report.cgroup = self.cgroup.as_ref().map(Cgroup::get_report).transpose()?;
        self.report.memory = self.host.monitor.get_report()?;
        for vm in self.fleet.iter_mut() {
            if let Some(status) = vm.poll_exit()? {
                bail!("P4 is violated: VM {} stopped ({status}): {}", vm.get_spec().name, vm.read_log());
            }
        }
        let spilled_bytes = self.host.wait_for_recovery()?.usage.statistics.spilled_bytes;
        self.report.max_spilled_bytes = self.report.max_spilled_bytes.max(spilled_bytes);
        Ok(())
    }
}
