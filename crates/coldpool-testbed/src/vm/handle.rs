//! The parent's side of a stand-in VM.

use std::io::{self, BufRead, BufReader};
use std::ops::{Deref, DerefMut, Range};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::command::{Reply, write_message};
use crate::{ChildProcess, Command, FillReport, Launcher, VmError, VmSpec};

/// Turns a hung VM into an error.
pub const DEFAULT_REPLY_TIMEOUT: Duration = Duration::from_secs(600);

/// Dereferences to its [`ChildProcess`] for signals, the exit status and the log.
pub struct VmHandle {
    process: ChildProcess,
    spec: VmSpec,
    reader: BufReader<UnixStream>,
    /// Keeps a partial reply across a timeout.
    line: Vec<u8>,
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
        let (stream, child_stream) = UnixStream::pair()?;
        let process = launcher.spawn_process(["stand-in-vm"], OwnedFd::from(child_stream).into())?;
        let mut vm = Self { process, spec: spec.clone(), reader: BufReader::new(stream), line: Vec::new() };
        vm.send_message(spec)?;
        Ok(vm)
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
        self.send_message(command)
    }

    fn send_message(&mut self, message: &impl Serialize) -> Result<()> {
        let result = write_message(self.reader.get_ref(), message).map_err(|_| self.describe_exit());
        result.with_context(|| format!("VM {}", self.spec.name))
    }

    /// Waits for the reply to the oldest unanswered command. The error downcasts to [`VmError`].
    pub fn receive_reply<T: DeserializeOwned>(&mut self, timeout: Duration) -> Result<T> {
        let value = self.read_reply(timeout).with_context(|| format!("VM {}", self.spec.name))?;
        Ok(serde_json::from_value(value)?)
    }

    fn read_reply(&mut self, timeout: Duration) -> Reply {
        self.reader.get_ref().set_read_timeout(Some(timeout.max(Duration::from_micros(1))))?;
        match self.reader.read_until(b'\n', &mut self.line) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => Err(VmError::Timeout(timeout)),
            Ok(_) if self.line.ends_with(b"\n") => {
                serde_json::from_slice(&std::mem::take(&mut self.line)).map_err(VmError::from_message)?
            }
            _ => Err(self.describe_exit()),
        }
    }

    fn describe_exit(&mut self) -> VmError {
        match self.process.wait_for_exit() {
            Ok(status) => VmError::Exited { status: status.to_string(), log: self.process.read_log() },
            Err(error) => error.into(),
        }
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
        &self.process
    }
}

impl DerefMut for VmHandle {
    fn deref_mut(&mut self) -> &mut ChildProcess {
        &mut self.process
    }
}
