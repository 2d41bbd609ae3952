//! A child process that its parent drives with JSON lines over a socket on its standard input.
//!
//! The parent sends one specification and then commands. Each of them has one reply.

use std::ffi::OsStr;
use std::io::{self, BufRead, BufReader, Write};
use std::mem::{self, ManuallyDrop};
use std::ops::{Deref, DerefMut};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::time::Duration;
use std::{panic, process};

use anyhow::{Context, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{ChildProcess, Launcher, VmError};

pub type Reply = Result<serde_json::Value, VmError>;

pub fn encode_reply(value: impl Serialize) -> Reply {
    serde_json::to_value(value).map_err(VmError::from_message)
}

fn write_message(mut stream: &UnixStream, message: &impl Serialize) -> io::Result<()> {
    let mut line = serde_json::to_vec(message)?;
    line.push(b'\n');
    stream.write_all(&line)
}

/// The child's side. Returns when the parent closes the socket.
pub fn serve_commands<Spec: DeserializeOwned, Command: DeserializeOwned, Vm>(
    create_vm: impl FnOnce(Spec) -> Result<Vm>,
    execute_command: impl Fn(&mut Vm, Command) -> Reply,
) -> Result<()> {
    // The other threads could wait forever for one that panicked.
    panic::set_hook(Box::new(|information| {
        eprintln!("{information}");
        process::abort();
    }));
    let stream = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
    let mut lines = BufReader::new(&stream).lines();
    let spec = serde_json::from_str(&lines.next().context("the parent sent no VM specification")??)?;
    // Dropping a client would restore every page just before the process exits.
    let mut vm = ManuallyDrop::new(create_vm(spec)?);
    write_message(&stream, &encode_reply(()))?;
    for line in lines {
        write_message(&stream, &execute_command(&mut vm, serde_json::from_str(&line?)?))?;
    }
    Ok(())
}

/// The parent's side. Dereferences to its [`ChildProcess`] for signals, the exit status and the log.
pub struct VmChannel {
    process: ChildProcess,
    name: String,
    reader: BufReader<UnixStream>,
    /// Keeps a partial reply across a timeout.
    line: Vec<u8>,
}

impl VmChannel {
    /// The caller receives the first reply, which says that the VM is ready.
    pub fn spawn(
        launcher: &Launcher,
        arguments: impl IntoIterator<Item = impl AsRef<OsStr>>,
        name: &str,
        spec: &impl Serialize,
    ) -> Result<Self> {
        let (stream, child_stream) = UnixStream::pair()?;
        let process = launcher.spawn_process(arguments, OwnedFd::from(child_stream).into())?;
        let mut channel =
            Self { process, name: name.to_owned(), reader: BufReader::new(stream), line: Vec::new() };
        channel.send_message(spec)?;
        Ok(channel)
    }

    pub fn get_name(&self) -> &str {
        &self.name
    }

    pub fn send_message(&mut self, message: &impl Serialize) -> Result<()> {
        let result = write_message(self.reader.get_ref(), message).map_err(|_| self.describe_exit());
        result.with_context(|| format!("VM {}", self.name))
    }

    /// Waits for the reply to the oldest unanswered message. The error downcasts to [`VmError`].
    pub fn receive_reply<T: DeserializeOwned>(&mut self, timeout: Duration) -> Result<T> {
        let value = self.read_reply(timeout).with_context(|| format!("VM {}", self.name))?;
        Ok(serde_json::from_value(value)?)
    }

    fn read_reply(&mut self, timeout: Duration) -> Reply {
        self.reader.get_ref().set_read_timeout(Some(timeout.max(Duration::from_micros(1))))?;
        match self.reader.read_until(b'\n', &mut self.line) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => Err(VmError::Timeout(timeout)),
            Ok(_) if self.line.ends_with(b"\n") => {
                serde_json::from_slice(&mem::take(&mut self.line)).map_err(VmError::from_message)?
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
}

impl Deref for VmChannel {
    type Target = ChildProcess;

    fn deref(&self) -> &ChildProcess {
        &self.process
    }
}

impl DerefMut for VmChannel {
    fn deref_mut(&mut self) -> &mut ChildProcess {
        &mut self.process
    }
}
