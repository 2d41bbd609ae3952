//! Many processes hold one segment while they release it, exit, are killed and publish its content again.

use std::collections::HashSet;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rustix::fs::inotify;
use rustix::process::Signal;
use serde::Serialize;

use super::host::{Environment, HANG_TIMEOUT, Host};
use crate::host_memory::{list_memfds, visit_processes};
use crate::{
    Command, ContentMix, ContentSource, Fleet, PAGE_SIZE, PageClass, SyntheticContent, VmHandle, VmSpec,
    wait_until,
};

const PAGE_COUNT: usize = 64;
const ROUND_COUNT: usize = 6;
/// Among many holders some always have the segment, so further rounds with one race for its last reference.
const FINAL_ROUND_COUNT: usize = 60;
/// In those, the successor publishes at a random time up to this long after the holder was told to leave.
const MAX_SUCCESSOR_DELAY: Duration = Duration::from_millis(20);
const BUDGET_BYTES_PER_VM: usize = 8 << 20;

#[derive(Debug, Default, Serialize)]
pub struct ReferenceRaceReport {
    /// Processes that held the first segment at the same time.
    pub holder_count: usize,
    pub release_count: usize,
    pub exit_count: usize,
    pub kill_count: usize,
    pub publication_count: usize,
    /// Segments that the kernel reported as deleted: all that a VM was seen to hold.
    pub freed_segment_count: usize,
    pub initial_committed_bytes: usize,
    pub final_committed_bytes: usize,
    pub seconds: f64,
}

/// Learns from the kernel when memfds are gone. A watch does not pin its file.
struct DeletionWatcher {
    inotify: OwnedFd,
    live_watches: HashSet<i32>,
    deleted_count: usize,
}

impl DeletionWatcher {
    /// Watches the memfds that `vm` holds, and returns their watch descriptors: one per inode.
    fn watch_segments(&mut self, vm: &VmHandle) -> Result<Vec<i32>> {
        let mut watches = Vec::new();
        visit_processes(&[vm.get_pid()], |process| {
            let add_watch =
                |path| inotify::add_watch(&self.inotify, path, inotify::WatchFlags::DELETE_SELF).ok();
            watches.extend(list_memfds(process)?.into_iter().filter_map(|memfd| add_watch(memfd.path)));
            Ok(())
        })?;
        self.live_watches.extend(&watches);
        Ok(watches)
    }

    fn count_live_segments(&mut self) -> usize {
        let mut buffer = [MaybeUninit::uninit(); 4096];
        let mut reader = inotify::Reader::new(&self.inotify, &mut buffer);
        while let Ok(event) = reader.next() {
            if event.events().contains(inotify::ReadFlags::DELETE_SELF)
                && self.live_watches.remove(&event.wd())
            {
                self.deleted_count += 1;
            }
        }
        self.live_watches.len()
    }
}

fn create_holder_spec() -> VmSpec {
    let content = SyntheticContent { mix: ContentMix::only(PageClass::Shared), ..SyntheticContent::new(0) };
    let spec = VmSpec::new("holder", PAGE_COUNT * PAGE_SIZE, ContentSource::Synthetic(content));
    VmSpec { guest_thread_count: 1, ..spec }
}

const EVICT: Command = Command::Evict { pages: 0..PAGE_COUNT, timeout: HANG_TIMEOUT };
const VERIFY: Command = Command::Verify { pages: 0..PAGE_COUNT };

fn receive_eviction(vm: &mut VmHandle) -> Result<()> {
    let page_count: usize = vm.receive_reply(HANG_TIMEOUT * 2)?;
    ensure!(page_count == PAGE_COUNT, "a holder evicted {page_count} of {PAGE_COUNT} pages");
    Ok(())
}

fn start_filled_vms(host: &Host, vm_count: usize) -> Result<Fleet> {
    let mut fleet = host.attach_vms((0..vm_count).map(|_| create_holder_spec()))?;
    fleet.fill_all()?;
    Ok(fleet)
}

#[derive(Clone, Copy, PartialEq)]
enum Step {
    Hold,
    /// Reads every page, which releases the segment, and publishes them again.
    Republish,
    /// Reads every page and closes the client.
    Exit,
    Kill,
    KillWhilePublishing,
}

/// Runs one step in every holder at once, while as many new VMs publish as leave.
fn run_steps(
    host: &Host,
    holders: &mut Fleet,
    steps: &[Step],
    successor_delay: Duration,
    report: &mut ReferenceRaceReport,
) -> Result<()> {
    let count_steps = |kinds: &[Step]| steps.iter().filter(|step| kinds.contains(step)).count();
    let kill_count = count_steps(&[Step::Kill, Step::KillWhilePublishing]);
    let mut new_holders = start_filled_vms(host, kill_count + count_steps(&[Step::Exit]))?;
    let mut waiting_new_holders = new_holders.iter_mut();
    for (vm, step) in holders.iter_mut().zip(steps) {
        let commands: &[Command] = match step {
            Step::Hold | Step::Kill => &[],
            Step::Republish | Step::KillWhilePublishing => &[VERIFY, EVICT],
            Step::Exit => &[VERIFY, Command::Detach],
        };
        commands.iter().try_for_each(|command| vm.send_command(command))?;
        if *step == Step::KillWhilePublishing {
            vm.receive_reply::<usize>(HANG_TIMEOUT)?;
        }
        if matches!(step, Step::Kill | Step::KillWhilePublishing) {
            vm.send_signal(Signal::KILL)?;
        }
        if !matches!(step, Step::Hold | Step::Republish) {
            thread::sleep(successor_delay);
            waiting_new_holders.next().expect("each VM that leaves has a successor").send_command(&EVICT)?;
        }
    }
    new_holders.iter_mut().try_for_each(receive_eviction)?;
    report.publication_count += new_holders.len() + count_steps(&[Step::Republish]);
    for (vm, step) in holders.iter_mut().zip(steps) {
        if matches!(step, Step::Republish | Step::Exit) {
            vm.receive_reply::<usize>(HANG_TIMEOUT)?;
        }
        match step {
            Step::Hold => continue,
            Step::Republish => {
                receive_eviction(vm)?;
                continue;
            }
            Step::Exit => vm.receive_reply::<()>(HANG_TIMEOUT)?,
            Step::Kill | Step::KillWhilePublishing => {}
        }
        host.monitor.forget_vm(vm.get_pid());
        *vm = new_holders.pop().expect("each VM that leaves has a successor");
    }
    report.release_count += count_steps(&[Step::Republish, Step::Exit, Step::KillWhilePublishing]);
    report.exit_count += count_steps(&[Step::Exit]);
    report.kill_count += kill_count;
    Ok(())
}

pub fn run_reference_race(
    environment: &Environment,
    vm_count: usize,
    seed: u64,
) -> Result<ReferenceRaceReport> {
    let start = Instant::now();
    let generator = &mut SmallRng::seed_from_u64(seed);
    let mut host = Host::start(environment, (64 << 20) + 2 * vm_count * BUDGET_BYTES_PER_VM, false)?;
    let inotify = inotify::init(inotify::CreateFlags::CLOEXEC | inotify::CreateFlags::NONBLOCK)?;
    let mut watcher = DeletionWatcher { inotify, live_watches: HashSet::new(), deleted_count: 0 };
    let initial_status = host.wait_for_recovery()?;
    let mut report =
        ReferenceRaceReport { initial_committed_bytes: initial_status.committed_bytes, ..Default::default() };

    let mut holders = start_filled_vms(&host, vm_count)?;
    holders.send_all(|_, _| EVICT)?;
    holders.iter_mut().try_for_each(receive_eviction)?;
    let first_watches = watcher.watch_segments(&holders[0])?;
    for vm in holders.iter() {
        report.holder_count += usize::from(watcher.watch_segments(vm)? == first_watches);
    }
    ensure!(
        first_watches.len() == 1 && report.holder_count == vm_count,
        "{} of {vm_count} VMs hold the same {} segments; expected all to hold one",
        report.holder_count,
        first_watches.len()
    );

    for round_index in 0..ROUND_COUNT + FINAL_ROUND_COUNT {
        if round_index == ROUND_COUNT {
            for mut vm in holders.drain(1..) {
                vm.verify_all()?;
                host.monitor.forget_vm(vm.get_pid());
            }
        }
        // In every other round no VM merely keeps the segment.
        let all_steps = [Step::Hold, Step::Republish, Step::Exit, Step::Kill, Step::KillWhilePublishing];
        let choices = &all_steps[round_index % 2..];
        let steps: Vec<_> =
            (0..holders.len()).map(|_| choices[generator.random_range(0..choices.len())]).collect();
        let max_delay = if round_index < ROUND_COUNT { Duration::ZERO } else { MAX_SUCCESSOR_DELAY };
        run_steps(&host, &mut holders, &steps, max_delay.mul_f64(generator.random()), &mut report)
            .with_context(|| format!("round {round_index}"))?;
        holders.iter().try_for_each(|vm| watcher.watch_segments(vm).map(drop))?;
    }

    // The last holder is paused while all others leave.
    let mut last_holder = holders.pop().context("vm_count must be positive")?;
    last_holder.pause()?;
    holders.verify_all()?;
    drop(holders);
    host.service.wait_for_status(HANG_TIMEOUT, |status| status.usage.client_count == 1)?;
    ensure!(host.service.get_status()?.usage.object_bytes > 0, "the last holder's segment is not charged");
    ensure!(watcher.count_live_segments() > 0, "the kernel freed the last holder's segment");
    last_holder.resume()?;
    watcher.watch_segments(&last_holder)?;
    last_holder.verify_all()?;
    drop(last_holder);

    wait_until(HANG_TIMEOUT, "the kernel to free every segment", || Ok(watcher.count_live_segments() == 0))?;
    let status = host.service.wait_for_status(HANG_TIMEOUT, |status| {
        status.usage.object_bytes == 0
            && status.committed_bytes - status.service_bytes
                <= initial_status.committed_bytes - initial_status.service_bytes
    })?;
    host.monitor.get_report()?;
    report.freed_segment_count = watcher.deleted_count;
    report.final_committed_bytes = status.committed_bytes;
    report.seconds = start.elapsed().as_secs_f64();
    Ok(report)
}
