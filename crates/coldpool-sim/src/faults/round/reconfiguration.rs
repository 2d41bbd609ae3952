//! The actions of a round that change the budget, and that freeze the disk of the spill files and disk images.

use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use rand::RngExt;
use rand::rngs::SmallRng;
use rustix::process::Signal;

use super::{Action, Environment, HANG_TIMEOUT, NO_PROGRESS, Round, RoundSpec};
use crate::history::get_monotonic_time;
use crate::loop_disk::LoopDisk;
use crate::wait_until;

/// Longer than a client waits before it takes its disk for hung.
const FREEZE_DURATION: Duration = Duration::from_millis(2500);

pub fn create_disk(environment: &Environment, spec: &RoundSpec) -> Result<LoopDisk> {
    // Each VM can plug in its own size again, and the service leaves 1 GiB free.
    let size_bytes = 2 * spec.vm_count * spec.vm_size_bytes + (3 << 29);
    LoopDisk::create_in(&environment.disk_directory, "ext4", size_bytes as u64)
}

impl Round {
    pub(super) fn choose_reconfiguration(&self, generator: &mut SmallRng) -> Option<Action> {
        let is_raised = self.host.service.spec.budget_bytes > self.spec.get_budget_bytes();
        match self.spec.has_reconfiguration.then(|| generator.random_range(0..32))? {
            0 => Some(Action::FreezeDisk),
            1..5 if self.outage.is_none() && is_raised => Some(Action::LowerBudget),
            1..3 if self.outage.is_none() => Some(Action::RaiseBudget),
            _ => None,
        }
    }

    pub(super) fn raise_budget(&mut self) -> Result<()> {
        let paused_slots = self.slots.iter_mut().filter(|slot| slot.is_paused);
        let mut paused_vms: Vec<_> = paused_slots.map(|slot| &mut slot.vm.handle).collect();
        self.host.change_budget(self.spec.get_budget_bytes() / 4 * 5, &mut paused_vms)
    }

    pub(super) fn lower_budget(&mut self) -> Result<()> {
        self.resume_all_vms()?;
        self.host.change_budget(self.spec.get_budget_bytes(), &mut [])
    }

    /// VMs may wait for the frozen disk. None may stop or exceed the budget, and all must continue afterwards.
    pub(super) fn freeze_disk(&mut self) -> Result<()> {
        // A write that faults in a paused VM would hold off the freeze.
        self.resume_all_vms()?;
        let disk = &self.disk.as_ref().expect("the round has a disk").root;
        let result = thread::scope(|scope| {
            let freeze = scope.spawn(|| disk.freeze());
            let result = wait_until(HANG_TIMEOUT, "the freeze", || Ok(freeze.is_finished()));
            // The freeze waits for a write that only the end of its VM can interrupt.
            for slot in self.slots.iter_mut().filter(|_| result.is_err()) {
                let _ = slot.vm.handle.send_signal(Signal::KILL);
            }
            result.context(NO_PROGRESS).and(freeze.join().expect("the freeze does not panic"))
        });
        thread::sleep(FREEZE_DURATION);
        result.and(disk.thaw())?;
        self.wait_for_threads(get_monotonic_time(), NO_PROGRESS)
    }
}
