//! Drives `program.c` under `coldpool run`.

use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::Command;
use std::time::{Duration, Instant};
use std::{fs, mem, thread};

use anyhow::{Context, Result, ensure};
use coldpool_sim::{ChildProcess, measure_memory};
use procfs::process::Process;

use crate::pool::{LineChannel, MIB, Pool, TIMEOUT};

pub const VM_NAME: &str = "program";
pub const ADVISE: &str = "map_private; mergeable 0 16";
pub const AS_QEMU: [&str; 3] = ["bash", "-c", r#"exec -a qemu-system-test "$0""#];
pub const AS_NOBODY: [&str; 4] = ["setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups"];

pub struct Program {
    pub process: ChildProcess,
    channel: LineChannel,
}

impl Program {
    /// Starts the program through `wrapper`, a command that executes its remaining arguments.
    pub fn spawn(pool: &Pool, vm_name: &str, wrapper: &[&str]) -> Result<Self> {
        let program_path = pool.scratch_directory.path().join("program");
        if !program_path.exists() {
            let flags = ["-O1", "-Wall", "-Wextra", "-Werror", "tests/run/program.c", "-o"];
            ensure!(Command::new("cc").args(flags).arg(&program_path).status()?.success());
        }
        let mut arguments = pool.build_run_arguments(vm_name);
        arguments.extend(wrapper.iter().map(Into::into).chain([program_path.into()]));
        let (stream, input) = UnixStream::pair()?;
        let process = pool.launcher.spawn_process(arguments, OwnedFd::from(input).into())?;
        Ok(Self { process, channel: LineChannel::new(stream)? })
    }

    /// Returns a pool, and a program that has executed `commands` and had all its memory evicted.
    pub fn spawn_evicted(commands: &str) -> Result<(Pool, Self)> {
        Self::spawn_evicted_through(&[], commands)
    }

    pub fn spawn_evicted_through(wrapper: &[&str], commands: &str) -> Result<(Pool, Self)> {
        let mut pool = Pool::start(256 * MIB)?;
        let mut program = Self::spawn(&pool, VM_NAME, wrapper)?;
        program.execute_all(commands)?;
        pool.evict_vm(VM_NAME, 16 * MIB)?;
        Ok((pool, program))
    }

    /// Returns a pool of 96 MiB, and a program whose 128 MiB are in part on its spill disk.
    pub fn spawn_overcommitted() -> Result<(Pool, Self)> {
        Self::spawn_overcommitted_through(&[])
    }

    pub fn spawn_overcommitted_through(wrapper: &[&str]) -> Result<(Pool, Self)> {
        let pool = Pool::start_with_spill_directory(96 * MIB)?;
        let mut program = Self::spawn(&pool, VM_NAME, wrapper)?;
        program.execute_all("set_size 128; map_private; dontneed 0 128; mergeable 0 128; fill")?;
        ensure!(program.measure_mebibytes()? < 96, "{}", program.process.read_log());
        Ok((pool, program))
    }

    /// Returns the program's anonymous memory, as the kernel counts it.
    pub fn measure_mebibytes(&self) -> Result<usize> {
        Ok(measure_memory(&[self.process.get_pid()])?.anonymous_bytes / MIB)
    }

    /// Does not wait for the answer.
    pub fn send_command(&self, command: &str) -> Result<()> {
        self.channel.send_request(command)
    }

    pub fn has_answer(&self) -> Result<bool> {
        self.channel.has_answer()
    }

    /// Returns the command's errno, or 0.
    pub fn execute(&mut self, command: &str) -> Result<i32> {
        self.send_command(command).with_context(|| self.process.read_log())?;
        self.receive_errno(command)
    }

    /// Returns the result of `command`, which was sent last.
    pub fn receive_errno(&mut self, command: &str) -> Result<i32> {
        Ok(self
            .channel
            .receive_answer(command, "errno=")
            .with_context(|| self.process.read_log())?
            .parse()?)
    }

    /// Executes `command`, and returns for how long the program slept in it. Fails once that reaches `limit`.
    ///
    /// Time in which one of its threads runs, or waits for a core or a disk, depends on the machine and does not
    /// count. The caller must share its only core with the program, so that a stall of that core stops both.
    pub fn measure_wait(&mut self, command: &str, limit: Duration) -> Result<Duration> {
        const SAMPLE_INTERVAL: Duration = Duration::from_micros(500);
        let process = Process::new(self.process.get_pid().cast_signed())?;
        let (mut wait_duration, mut sample_time) = (Duration::ZERO, Instant::now());
        let deadline = sample_time + TIMEOUT;
        self.channel.send_request(command)?;
        loop {
            thread::sleep(SAMPLE_INTERVAL);
            let is_sleeping = process.tasks()?.flat_map(|task| task?.stat()).all(|stat| stat.state == 'S');
            if self.channel.has_answer()? {
                return self.channel.receive_answer(command, "errno=").map(|_| wait_duration);
            }
            let interval = mem::replace(&mut sample_time, Instant::now()).elapsed();
            if is_sleeping {
                // A late sample says nothing about the time by which it is late.
                wait_duration += interval.min(4 * SAMPLE_INTERVAL);
            }
            ensure!(wait_duration < limit, "{command:?} waits for at least {limit:?}");
            ensure!(sample_time < deadline, "no answer to {command:?}: {}", self.process.read_log());
        }
    }

    /// Executes commands that are separated by semicolons and must all succeed.
    pub fn execute_all(&mut self, commands: &str) -> Result<()> {
        for command in commands.split(';') {
            let errno = self.execute(command)?;
            ensure!(errno == 0, "{command:?} failed with errno {errno}: {}", self.process.read_log());
        }
        Ok(())
    }

    /// Whether some mapping has this flag in the kernel's `smaps`.
    pub fn has_mapping_flag(&self, flag: &str) -> Result<bool> {
        let smaps = fs::read_to_string(format!("/proc/{}/smaps", self.process.get_pid()))?;
        Ok(smaps.lines().filter_map(|line| line.strip_prefix("VmFlags:")).any(|flags| flags.contains(flag)))
    }
}
