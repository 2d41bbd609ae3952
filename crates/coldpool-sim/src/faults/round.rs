//! One round of the fault harness: seeded failures on a host whose VMs run a recorded load.
//!
//! The seed fixes the loads and the sequence of actions, but not how the kernel schedules them.

mod reconfiguration;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use coldpool_operator::OperatorRequest;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rand_distr::Exp1;
use rustix::process::Signal;
use serde::Serialize;

use super::damage::{BaseChange, BaseFile, LedgerDamage, LedgerSnapshot, SpillDamage, damage_spill_file};
use super::host::{
    DOMAINS, Environment, HANG_TIMEOUT, Host, NO_PROGRESS, check_causes_of_losses, check_reported_stop,
    create_vm_spec, describe_threads,
};
use super::monitor::MemoryReport;
use super::recorded_vm::{HistoryTotals, RecordedVm};
use crate::history::get_monotonic_time;
use crate::loop_disk::LoopDisk;
use crate::recorded_load::{RecordedLoad, UNRESTORABLE_MESSAGE};
use crate::{VmSpec, wait_until};

/// Actions that a violation's message lists.
const REPORTED_ACTION_COUNT: usize = 20;
/// In a smaller VM, busy fault workers leave no memory for a readahead worker.
const MIN_READAHEAD_VM_BYTES: usize = 128 << 20;
const PROGRESS_INTERVAL: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug)]
pub struct RoundSpec {
    pub seed: u64,
    pub vm_count: usize,
    pub vm_size_bytes: usize,
    /// With a spill directory the budget is below the VMs' total size; without one it is just above.
    pub has_spill_directory: bool,
    /// The host has a public base, which is replaced, removed and damaged during the round.
    pub has_base: bool,
    /// VMs do direct I/O and plug, unpool and unplug memory, the budget changes, and the disk hangs.
    pub has_reconfiguration: bool,
    /// The round lasts until it has reached both counts and exercised every mechanism.
    pub failure_count: usize,
    pub read_count: usize,
    pub mean_action_interval: Duration,
    pub vm_pages_per_second: u32,
}

impl RoundSpec {
    fn get_budget_bytes(&self) -> usize {
        let vm_share_bytes = self.vm_size_bytes / 4 * if self.has_spill_directory { 3 } else { 5 };
        // A base takes a quarter of a VM, and its replacement needs the same again.
        let base_bytes = usize::from(self.has_base) * self.vm_size_bytes / 2;
        (16 << 20) + base_bytes + self.vm_count * ((2 << 20) + vm_share_bytes)
    }
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct RoundReport {
    pub failure_count: usize,
    pub action_counts: BTreeMap<String, usize>,
    #[serde(flatten)]
    pub history: HistoryTotals,
    /// Refaults that were reported while the service was dead or paused.
    pub outage_refault_count: u64,
    /// VMs that stopped on a damaged spill file.
    pub stopped_vm_count: usize,
    pub compacted_bytes: usize,
    pub max_spilled_record_bytes: usize,
    pub has_seen_readahead: bool,
    pub memory: MemoryReport,
    pub seconds: f64,
}

impl RoundReport {
    fn find_unexercised_mechanism(&self, spec: &RoundSpec, isolates_vms: bool) -> Option<&'static str> {
        let mechanisms = [
            ("refaults during an outage", self.outage_refault_count > 0),
            ("idle tracking", self.history.probe_fault_count > 0),
            ("discard races", self.history.discard_race_read_count > 0),
            ("failed validation", self.history.rejected_delivery_count > 0),
            ("spilling", self.history.max_vm_spilled_bytes > 0 || !spec.has_spill_directory),
            (
                "records on disk",
                self.max_spilled_record_bytes > 0 || !spec.has_spill_directory || !isolates_vms,
            ),
            ("compaction", self.compacted_bytes > 0),
            ("shared segments", self.memory.shared_segment_count > 0 || isolates_vms),
            ("a replaced base", self.memory.shared_base_count > 1 || !spec.has_base),
            ("readahead", self.has_seen_readahead || spec.vm_size_bytes < MIN_READAHEAD_VM_BYTES),
            ("direct I/O", self.history.direct_io_page_count > 0 || !spec.has_reconfiguration),
            (
                "an unplug",
                self.history.unplug_count > self.history.unpooled_region_count || !spec.has_reconfiguration,
            ),
            ("unpooled memory", self.history.unpooled_region_count > 0 || !spec.has_reconfiguration),
            ("a lowered budget", self.action_counts.contains_key("LowerBudget") || !spec.has_reconfiguration),
            ("a hung disk", self.action_counts.contains_key("FreezeDisk") || !spec.has_reconfiguration),
        ];
        mechanisms.into_iter().find_map(|(name, is_exercised)| (!is_exercised).then_some(name))
    }
}

#[derive(Clone, Copy, Debug)]
enum Action {
    KillService(LedgerDamage),
    PauseService,
    RestartService,
    ResumeService,
    KillVm,
    PauseVm,
    ResumeVm,
    DamageSpillFile(SpillDamage),
    ChangeBase(BaseChange),
    RequestCompaction,
    SnapshotLedger,
    RaiseBudget,
    LowerBudget,
    FreezeDisk,
}

struct Outage {
    start_time: Duration,
    initial_refault_count: u64,
}

struct Slot {
    vm: RecordedVm,
    is_paused: bool,
    has_damaged_spill_file: bool,
}

impl Slot {
    /// Kills the VM, checks the rest of its history, and checks that it lost no page without a cause (P4).
    fn kill_vm(&mut self) -> Result<()> {
        self.vm.kill()?;
        let log = self.vm.handle.read_log();
        for line in log.lines().filter(|line| !line.contains(UNRESTORABLE_MESSAGE)) {
            eprintln!("VM {}: {line}", self.vm.handle.get_spec().name);
        }
        ensure!(
            self.has_damaged_spill_file || !log.contains(UNRESTORABLE_MESSAGE),
            "P4 is violated: VM {} was not damaged, but lost a page: {log}",
            self.vm.handle.get_spec().name
        );
        if log.contains(UNRESTORABLE_MESSAGE) {
            check_causes_of_losses(&log)?;
        }
        ensure!(
            !log.contains("leftover staging pages"),
            "the page table and the staging area disagreed: {log}"
        );
        Ok(())
    }
}

struct Round {
    spec: RoundSpec,
    host: Host,
    base_file: Option<BaseFile>,
    slots: Vec<Slot>,
    /// Counts the VMs started in each slot, which gives each its own seed.
    start_counts: Vec<u64>,
    outage: Option<Outage>,
    ledger_snapshot: LedgerSnapshot,
    totals: Arc<Mutex<HistoryTotals>>,
    /// What the running service has compacted, as far as it is in the report.
    service_compacted_bytes: usize,
    report: RoundReport,
    action_log: Vec<String>,
    /// Holds the spill files and the disk images of a round with reconfiguration.
    disk: Option<LoopDisk>,
}

/// Fails with the first violation of a promise, and the actions that preceded it.
pub fn run_round(environment: &Environment, spec: RoundSpec) -> Result<RoundReport> {
    let disk =
        spec.has_reconfiguration.then(|| reconfiguration::create_disk(environment, &spec)).transpose()?;
    let disk_directory =
        disk.as_ref().map_or(environment.disk_directory.clone(), |disk| disk.root.get_path());
    let host_environment = Environment { disk_directory, ..environment.clone() };
    let mut host = Host::start(&host_environment, spec.get_budget_bytes(), spec.has_spill_directory)?;
    let base_file = spec.has_base.then(|| BaseFile::build(environment, spec.vm_size_bytes)).transpose()?;
    if let Some(file) = &base_file {
        host.monitor.declare_bases(&file.versions);
        host.service.spec.add_bases(&[file.get_path()]);
        host.restart_service()?;
    }
    let mut round = Round {
        spec,
        host,
        base_file,
        slots: Vec::new(),
        start_counts: vec![0; spec.vm_count],
        outage: None,
        ledger_snapshot: LedgerSnapshot::default(),
        totals: Arc::default(),
        service_compacted_bytes: 0,
        report: RoundReport::default(),
        action_log: Vec::new(),
        disk,
    };
    match round.run() {
        Ok(()) => Ok(round.report),
        Err(error) => bail!(
            "{error:#}\nat {:?}, after {} failures of {spec:?}\nlast actions:\n{}\nservice log:\n{}",
            get_monotonic_time(),
            round.report.failure_count,
            round.action_log[round.action_log.len().saturating_sub(REPORTED_ACTION_COUNT)..].join("\n"),
            round.host.service.read_log()
        ),
    }
}

impl Round {
    fn run(&mut self) -> Result<()> {
        let start_time = get_monotonic_time();
        let generator = &mut SmallRng::seed_from_u64(self.spec.seed);
        for slot_index in 0..self.spec.vm_count {
            let slot = self.start_vm(slot_index)?;
            self.slots.push(slot);
        }
        let (mut completion_time, mut progress_time) = (None, start_time + PROGRESS_INTERVAL);
        loop {
            thread::sleep(self.spec.mean_action_interval.mul_f64(generator.sample(Exp1)));
            self.check_host()?;
            if get_monotonic_time() >= progress_time {
                progress_time += PROGRESS_INTERVAL;
                self.print_progress();
            }
            if self.report.failure_count >= self.spec.failure_count
                && self.report.history.checked_read_count >= self.spec.read_count
            {
                let Some(mechanism) = self
                    .report
                    .find_unexercised_mechanism(&self.spec, self.host.service.spec.domains.is_empty())
                else {
                    break;
                };
                let deadline = *completion_time.get_or_insert_with(get_monotonic_time) + HANG_TIMEOUT;
                // A slow machine does little before the deadline, so the failures are counted too.
                ensure!(
                    get_monotonic_time() < deadline
                        || self.report.failure_count < 4 * self.spec.failure_count,
                    "the round never exercised {mechanism}"
                );
            }
            let slot_index = generator.random_range(0..self.slots.len());
            self.report.has_seen_readahead = self.report.has_seen_readahead
                || self
                    .slots
                    .iter()
                    .any(|slot| describe_threads(slot.vm.handle.get_pid()).contains("coldpool-ahead"));
            self.perform_action(self.choose_action(generator, slot_index), slot_index)?;
        }
        self.check_progress()?;
        self.read_all_pages_without_service()?;
        self.report.seconds = (get_monotonic_time() - start_time).as_secs_f64();
        Ok(())
    }

    fn print_progress(&self) {
        eprintln!(
            "host {} a spill directory: {} of {} failures, {} of {} reads",
            if self.spec.has_spill_directory { "with" } else { "without" },
            self.report.failure_count,
            self.spec.failure_count,
            self.report.history.checked_read_count,
            self.spec.read_count
        );
    }

    fn choose_recovery(&self) -> Action {
        if self.host.service.get_pid().is_some() { Action::ResumeService } else { Action::RestartService }
    }

    fn choose_action(&self, generator: &mut SmallRng, slot_index: usize) -> Action {
        if self.outage.is_some() && generator.random_bool(0.6) {
            return self.choose_recovery();
        }
        if let Some(action) = self.choose_reconfiguration(generator) {
            return action;
        }
        let is_alive = self.host.service.get_pid().is_some();
        match generator.random_range(0..if self.spec.has_base { 49 } else { 40 }) {
            _ if self.slots[slot_index].is_paused && generator.random_bool(0.9) => Action::ResumeVm,
            0..4 if is_alive => Action::KillService(LedgerDamage::None),
            choice @ 4..8 if is_alive => Action::KillService(LedgerDamage::ALL[choice - 4]),
            8..12 if self.outage.is_none() => Action::PauseService,
            12..18 => Action::KillVm,
            18..26 if !self.slots[slot_index].is_paused => Action::PauseVm,
            26 if self.spec.has_spill_directory => Action::DamageSpillFile(SpillDamage::Zeroed),
            27 if self.spec.has_spill_directory => Action::DamageSpillFile(SpillDamage::Truncated),
            28..37 if self.outage.is_none() => Action::RequestCompaction,
            40..46 => Action::ChangeBase(BaseChange::Replaced),
            46 => Action::ChangeBase(BaseChange::Removed),
            47 => Action::ChangeBase(BaseChange::Corrupted),
            48 => Action::ChangeBase(BaseChange::Truncated),
            _ => Action::SnapshotLedger,
        }
    }

    fn perform_action(&mut self, action: Action, slot_index: usize) -> Result<()> {
        let slot = &mut self.slots[slot_index];
        let vm_name = slot.vm.handle.get_spec().name.clone();
        let mut is_failure = true;
        match action {
            Action::KillService(damage) => {
                self.count_compacted_bytes();
                self.host.kill_service();
                self.service_compacted_bytes = 0;
                self.begin_outage();
                self.ledger_snapshot.damage_ledger(&self.host.service, damage)?;
            }
            Action::PauseService => {
                self.host.service.get_process().send_signal(Signal::STOP)?;
                self.begin_outage();
            }
            Action::KillVm => self.replace_vm(slot_index)?,
            Action::PauseVm => {
                slot.vm.handle.send_signal(Signal::STOP)?;
                slot.is_paused = true;
            }
            Action::DamageSpillFile(damage) => {
                let directory = self.host.get_spill_directory().expect("the host has a spill directory");
                is_failure = damage_spill_file(slot.vm.handle.get_pid(), directory, damage)?;
                slot.has_damaged_spill_file |= is_failure;
            }
            Action::ChangeBase(change) => {
                self.base_file.as_mut().expect("the host has a base").apply_change(change)?;
                // A service that does not answer yet may not handle the signal yet.
                if self.outage.is_none() && self.host.service.get_status().is_ok() {
                    self.host.service.get_process().send_signal(Signal::HUP)?;
                }
            }
            Action::RaiseBudget => self.raise_budget()?,
            Action::LowerBudget => self.lower_budget()?,
            Action::FreezeDisk => self.freeze_disk()?,
            _ => is_failure = false,
        }
        match action {
            Action::RestartService => self.end_outage().and_then(|()| self.host.restart_service())?,
            Action::ResumeService => self.end_outage().and_then(|()| self.host.service.resume())?,
            Action::ResumeVm => self.resume_vm(slot_index)?,
            // A service that has just been started may not listen yet.
            Action::RequestCompaction => drop(self.host.service.send_request(&OperatorRequest::Compact)),
            Action::SnapshotLedger => self.ledger_snapshot = LedgerSnapshot::take(&self.host.service),
            _ => {}
        }
        self.report.failure_count += usize::from(is_failure);
        *self.report.action_counts.entry(format!("{action:?}")).or_default() += 1;
        let is_vm_action = matches!(
            action,
            Action::KillVm | Action::PauseVm | Action::ResumeVm | Action::DamageSpillFile(_)
        );
        let target = if is_vm_action { vm_name.as_str() } else { "" };
        self.action_log.push(format!("  {:?} {action:?} {target}", get_monotonic_time()));
        Ok(())
    }

    fn start_vm(&mut self, slot_index: usize) -> Result<Slot> {
        self.start_counts[slot_index] += 1;
        let start_count = self.start_counts[slot_index];
        let key = [self.spec.seed, slot_index as u64, start_count].map(u64::to_le_bytes);
        let domain_index = slot_index % DOMAINS.len();
        let spec = VmSpec {
            name: format!("vm-{slot_index}-{start_count}"),
            uses_huge_pages: slot_index % 3 == 2,
            ..create_vm_spec(slot_index, self.spec.vm_size_bytes)
        };
        let create_load = |history_path| RecordedLoad {
            socket_path: self.host.get_socket_path(domain_index),
            history_path,
            seed: twox_hash::XxHash3_64::oneshot(key.as_flattened()),
            pages_per_second: self.spec.vm_pages_per_second,
            image_directory: self.disk.as_ref().map(|disk| disk.root.get_path()),
        };
        let vm =
            RecordedVm::start(self.host.spawn_vm(spec, domain_index)?, create_load, self.totals.clone())?;
        Ok(Slot { vm, is_paused: false, has_damaged_spill_file: false })
    }

    fn replace_vm(&mut self, slot_index: usize) -> Result<()> {
        let slot = &mut self.slots[slot_index];
        slot.kill_vm()?;
        self.host.monitor.forget_vm(slot.vm.handle.get_pid());
        self.slots[slot_index] = self.start_vm(slot_index)?;
        Ok(())
    }

    fn resume_vm(&mut self, slot_index: usize) -> Result<()> {
        self.slots[slot_index].is_paused = false;
        Ok(self.slots[slot_index].vm.handle.resume()?)
    }

    fn resume_all_vms(&mut self) -> Result<()> {
        (0..self.slots.len()).try_for_each(|slot_index| self.resume_vm(slot_index))
    }

    /// Asks the service just before it is killed, so the figure is a lower bound.
    fn count_compacted_bytes(&mut self) {
        if self.outage.is_none()
            && let Ok(status) = self.host.service.get_status()
        {
            self.report.compacted_bytes += status.compaction.rewritten_bytes - self.service_compacted_bytes;
            self.service_compacted_bytes = status.compaction.rewritten_bytes;
            self.report.max_spilled_record_bytes =
                self.report.max_spilled_record_bytes.max(status.usage.spilled_record_bytes);
        }
    }

    fn begin_outage(&mut self) {
        let initial_refault_count = self.totals.lock().refault_count;
        self.outage.get_or_insert(Outage { start_time: get_monotonic_time(), initial_refault_count });
    }

    /// P2: the service stays down until every thread of every running VM has begun and finished an operation.
    /// A thread that waits for the service therefore waits forever, however fast the machine is.
    fn end_outage(&mut self) -> Result<()> {
        let outage = self.outage.take().expect("the service is down");
        self.wait_for_threads(outage.start_time, "P2 is violated")?;
        self.report.outage_refault_count += self.totals.lock().refault_count - outage.initial_refault_count;
        Ok(())
    }

    /// Once the failures end, every VM is admitted and runs, and the service publishes and compacts.
    fn check_progress(&mut self) -> Result<()> {
        if self.outage.is_some() {
            self.perform_action(self.choose_recovery(), 0)?;
        }
        self.resume_all_vms()?;
        let start_time = get_monotonic_time();
        wait_until(HANG_TIMEOUT, &format!("the admission of every VM, so {NO_PROGRESS}"), || {
            self.check_host()?;
            Ok(self.slots.iter().all(|slot| slot.vm.is_admitted()))
        })?;
        self.wait_for_threads(start_time, NO_PROGRESS)?;
        self.host.check_progress()
    }

    /// Waits until every thread of every running VM has finished an operation that began after `start_time`.
    fn wait_for_threads(&mut self, start_time: Duration, violation: &str) -> Result<()> {
        let mut stalled_thread = None;
        let result = wait_until(HANG_TIMEOUT, "an operation of each thread", || {
            stalled_thread = None;
            self.check_host()?;
            stalled_thread = self.slots.iter().filter(|slot| !slot.is_paused).find_map(|slot| {
                let handle = &slot.vm.handle;
                let thread_index = slot.vm.find_stalled_thread(start_time)?;
                Some((thread_index, handle.get_spec().name.clone(), handle.get_pid()))
            });
            Ok(stalled_thread.is_none())
        });
        if let Some((thread_index, vm_name, pid)) = stalled_thread {
            let threads = describe_threads(pid);
            return result.context(format!(
                "{violation}: thread {thread_index} of VM {vm_name} is blocked\n{threads}"
            ));
        }
        result
    }

    /// Collects the verdicts so far, and checks that only VMs with a damaged spill file have stopped (P4).
    fn check_host(&mut self) -> Result<()> {
        for slot_index in 0..self.slots.len() {
            self.slots[slot_index].vm.poll_history()?;
            if self.slots[slot_index].vm.handle.poll_exit()?.is_some() {
                self.check_stopped_vm(slot_index)?;
                self.replace_vm(slot_index)?;
            }
        }
        if self.host.service.get_pid().is_some()
            && let Some(status) = self.host.service.get_process().poll_exit()?
        {
            bail!("the service exited by itself ({status})");
        }
        self.report.memory = self.host.monitor.get_report()?;
        self.report.history = *self.totals.lock();
        Ok(())
    }

    fn check_stopped_vm(&mut self, slot_index: usize) -> Result<()> {
        let Slot { vm, has_damaged_spill_file, .. } = &mut self.slots[slot_index];
        // A wrong read explains more than the exit that it caused.
        vm.kill()?;
        let (status, log) = (vm.handle.wait_for_exit()?, vm.handle.read_log());
        let name = &vm.handle.get_spec().name;
        ensure!(
            *has_damaged_spill_file,
            "P4 is violated: VM {name} was not damaged, but stopped ({status}): {log}"
        );
        check_causes_of_losses(&log).with_context(|| format!("VM {name} stopped ({status})"))?;
        self.report.stopped_vm_count += 1;
        check_reported_stop(&mut vm.handle).context("P4 is violated")
    }

    fn read_all_pages_without_service(&mut self) -> Result<()> {
        self.check_host()?;
        self.host.kill_service();
        let mut reading_indexes = Vec::new();
        for slot_index in 0..self.slots.len() {
            self.resume_vm(slot_index)?;
            reading_indexes.extend(self.slots[slot_index].vm.request_final_read().then_some(slot_index));
        }
        ensure!(!reading_indexes.is_empty(), "no VM is attached at the end of the round");
        for slot_index in reading_indexes {
            let handle = &mut self.slots[slot_index].vm.handle;
            match handle.receive_reply::<()>(HANG_TIMEOUT) {
                Ok(()) => self.slots[slot_index].kill_vm()?,
                Err(_) if handle.poll_exit()?.is_some() => self.check_stopped_vm(slot_index)?,
                Err(error) => {
                    let threads = describe_threads(handle.get_pid());
                    // A wrong read also fails the command, and is reported first.
                    self.slots[slot_index].vm.kill()?;
                    bail!("P2 is violated by the final read: {error:#}\n{threads}");
                }
            }
        }
        self.report.memory = self.host.monitor.get_report()?;
        self.report.history = *self.totals.lock();
        Ok(())
    }
}
