//! The parent's side of a stand-in VM.

use std::ops::{Deref, DerefMut, Range};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use serde::de::DeserializeOwned;

use crate::{ChildProcess, Command, FillReport, Launcher, VmChannel, VmSpec};

/// Turns a hung VM into an error.
pub const DEFAULT_REPLY_TIMEOUT: Duration = Duration::from_secs(600);

/// Dereferences to its [`ChildProcess`] for signals, the exit status and the log.
pub struct VmHandle {
    channel: VmChannel,
    spec: VmSpec,
}

impl VmHandle {
    /// Starts a VM with untouched memory and no client.
    pub fn spawn(launcher: &Launcher, spec: &VmSpec) -> Result<Self> {
        let mut vm = Self::spawn_without_waiting(launcher, spec)?;
        vm.receive_reply::<()>(DEFAULT_REPLY_TIMEOUT)?;
        Ok(vm)
    }

    /// The caller receives the first reply, which says that the VM is ready.
    pub(crate) fn spawn_without_waiting(launcher: &Launcher, spec: &VmSpec) -> Result<Self> {
        Ok(Self {
            channel: VmChannel::spawn(launcher, ["stand-in-vm"], &spec.name, spec)?,
            spec: spec.clone(),
        })
    }

    pub fn get_spec(&self) -> &VmSpec {
        &self.spec
    }

    pub fn get_page_count(&self) -> usize {
        self.spec.get_page_count()
    }

    pub fn get_all_pages(&self) -> Range<usize> {
        0..self.get_page_count()
    }

    pub fn send_command(&mut self, command: &Command) -> Result<()> {
        self.channel.send_message(command)
    }

    /// Waits for the reply to the oldest unanswered command. The error downcasts to [`crate::VmError`].
    pub fn receive_reply<T: DeserializeOwned>(&mut self, timeout: Duration) -> Result<T> {
        self.channel.receive_reply(timeout)
    }

    pub fn execute<T: DeserializeOwned>(&mut self, command: &Command) -> Result<T> {
        self.send_command(command)?;
        self.receive_reply(DEFAULT_REPLY_TIMEOUT)
    }

    pub fn attach(&mut self, socket_path: impl Into<PathBuf>) -> Result<()> {
        self.execute(&Command::Attach { socket_path: socket_path.into() })
    }

    pub fn fill(&mut self) -> Result<FillReport> {
        self.execute(&Command::Fill { pages: self.get_all_pages() })
    }

    /// Returns the number of pages that left RAM.
    pub fn evict_all(&mut self, timeout: Duration) -> Result<usize> {
        self.execute(&Command::Evict { pages: self.get_all_pages(), timeout })
    }

    /// Returns the number of pages checked.
    pub fn verify_all(&mut self) -> Result<usize> {
        self.execute(&Command::Verify { pages: self.get_all_pages() })
    }
}

impl Deref for VmHandle {
    type Target = ChildProcess;

    fn deref(&self) -> &ChildProcess {
        &self.channel
    }
}

impl DerefMut for VmHandle {
    fn deref_mut(&mut self) -> &mut ChildProcess {
        &mut self.channel
    }
}
