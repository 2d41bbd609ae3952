//! Many stand-in VMs that execute commands concurrently.

use std::ops::{Deref, DerefMut};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use rayon::prelude::*;
use rustix::process::Signal;
use serde::de::DeserializeOwned;

use crate::{Command, DEFAULT_REPLY_TIMEOUT, FillReport, Launcher, VmHandle, VmSpec};

#[derive(Default)]
pub struct Fleet(Vec<VmHandle>);

impl Fleet {
    pub fn spawn(launcher: &Launcher, specs: impl IntoIterator<Item = VmSpec>) -> Result<Self> {
        let vms = specs.into_iter().map(|spec| VmHandle::spawn_without_waiting(launcher, &spec));
        let mut fleet = Self(vms.collect::<Result<_>>()?);
        fleet.receive_all::<()>()?;
        Ok(fleet)
    }

    pub fn get_pids(&self) -> Vec<u32> {
        self.iter().map(|vm| vm.get_pid()).collect()
    }

    pub fn send_all(&mut self, mut create_command: impl FnMut(usize, &VmHandle) -> Command) -> Result<()> {
        self.iter_mut().enumerate().try_for_each(|(index, vm)| vm.send_command(&create_command(index, vm)))
    }

    /// Receives one reply from every VM, also after an error, and returns the first error.
    pub fn receive_all<T: DeserializeOwned>(&mut self) -> Result<Vec<T>> {
        let replies: Vec<_> = self.iter_mut().map(|vm| vm.receive_reply(DEFAULT_REPLY_TIMEOUT)).collect();
        replies.into_iter().collect()
    }

    pub fn execute_all<T: DeserializeOwned>(
        &mut self,
        create_command: impl FnMut(usize, &VmHandle) -> Command,
    ) -> Result<Vec<T>> {
        self.send_all(create_command)?;
        self.receive_all()
    }

    /// Calls `operation` for every VM, on at most `concurrency` of them at a time.
    pub fn map_concurrently<T: Send>(
        &mut self,
        concurrency: usize,
        operation: impl Fn(usize, &mut VmHandle) -> Result<T> + Sync,
    ) -> Result<Vec<T>> {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(concurrency).build()?;
        pool.install(|| {
            self.0
                .par_iter_mut()
                .with_max_len(1)
                .enumerate()
                .map(|(index, vm)| operation(index, vm))
                .collect()
        })
    }

    pub fn attach_all(&mut self, get_socket_path: impl Fn(usize) -> PathBuf) -> Result<()> {
        self.execute_all::<()>(|index, _| Command::Attach { socket_path: get_socket_path(index) }).map(drop)
    }

    pub fn fill_each(&mut self) -> Result<Vec<FillReport>> {
        self.execute_all(|_, vm| Command::Fill { pages: vm.get_all_pages() })
    }

    /// Returns the sum over all VMs.
    pub fn fill_all(&mut self) -> Result<FillReport> {
        Ok(self.fill_each()?.into_iter().sum())
    }

    /// Returns the total number of pages that left RAM.
    pub fn evict_all(&mut self, timeout: Duration) -> Result<usize> {
        Ok(self
            .execute_all::<usize>(|_, vm| Command::Evict { pages: vm.get_all_pages(), timeout })?
            .iter()
            .sum())
    }

    /// Returns the total number of pages checked.
    pub fn verify_all(&mut self) -> Result<usize> {
        Ok(self.execute_all::<usize>(|_, vm| Command::Verify { pages: vm.get_all_pages() })?.iter().sum())
    }
}

impl Deref for Fleet {
    type Target = Vec<VmHandle>;

    fn deref(&self) -> &Vec<VmHandle> {
        &self.0
    }
}

impl DerefMut for Fleet {
    fn deref_mut(&mut self) -> &mut Vec<VmHandle> {
        &mut self.0
    }
}

impl Drop for Fleet {
    /// Signals all VMs before any is waited for, so that they free their memory in parallel.
    fn drop(&mut self) {
        for vm in &mut self.0 {
            let _ = vm.send_signal(Signal::KILL);
        }
    }
}
