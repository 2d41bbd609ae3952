//! Starts subcommands of the `coldpool` program as child processes that die with their parent.

use std::ffi::{OsStr, OsString};
use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use std::{env, thread};

use anyhow::{Context, Result, ensure};
use crossbeam_channel::Sender;
use rustix::process::{Pid, Resource, Rlimit, Signal, getpid, getrlimit, kill_process, setrlimit};
use rustix::thread::{sched_getaffinity, sched_setaffinity};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

type SpawnRequest = (Command, Sender<io::Result<Child>>);

/// The kernel kills a child when the thread that spawned it exits, so one long-lived thread spawns them all.
/// `None` ends that thread.
static SPAWNER: LazyLock<Sender<Option<SpawnRequest>>> = LazyLock::new(|| {
    // Each child costs the parent two descriptors.
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).expect("the soft limit can be raised");
    let (sender, receiver) = crossbeam_channel::bounded::<Option<SpawnRequest>>(0);
    thread::spawn(move || {
        // The first caller may be confined to one core, which all children would inherit.
        let cpus = sched_getaffinity(Some(getpid())).expect("the main thread exists");
        sched_setaffinity(None, &cpus).expect("the main thread's cores are permitted");
        while let Ok(Some((mut command, result_sender))) = receiver.recv() {
            let _ = result_sender.send(command.spawn());
        }
    });
    sender
});

/// Kills every child, and makes later spawns fail.
pub fn kill_children() {
    let _ = SPAWNER.send(None);
}

/// Runs `operation`. A termination signal kills every child and makes later spawns fail, so that
/// `operation` returns early and its destructors clean up.
pub fn run_interruptibly(operation: impl FnOnce() -> Result<()>) -> Result<()> {
    static IS_INTERRUPTED: AtomicBool = AtomicBool::new(false);
    let mut signals = Signals::new([SIGHUP, SIGINT, SIGTERM])?;
    thread::spawn(move || {
        signals.forever().next();
        IS_INTERRUPTED.store(true, Ordering::SeqCst);
        kill_children();
    });
    let result = operation();
    ensure!(!IS_INTERRUPTED.load(Ordering::SeqCst), "interrupted");
    result
}

#[derive(Clone, Debug)]
pub struct Launcher {
    /// Path of the `coldpool` program.
    pub program: PathBuf,
    pub environment: Vec<(String, String)>,
    /// A command that executes its remaining arguments, such as `taskset -c 0-15`.
    pub wrapper: Vec<OsString>,
}

impl Launcher {
    pub fn new(program: impl Into<PathBuf>) -> Self {
        Self { program: program.into(), environment: Vec::new(), wrapper: Vec::new() }
    }

    /// Uses the `coldpool` program in the directory of the current executable.
    pub fn find_sibling() -> Result<Self> {
        let program = env::current_exe()?.with_file_name("coldpool");
        ensure!(program.exists(), "{} does not exist; run `cargo build --release`", program.display());
        Ok(Self::new(program))
    }

    /// Uses the build of an earlier release that the environment names. `version` has the form `0_1_0`.
    pub fn find_release(version: &str) -> Result<Self> {
        let variable = format!("COLDPOOL_{version}_PROGRAM");
        env::var_os(&variable).map(Self::new).with_context(|| format!("{variable} is not set"))
    }

    pub fn spawn_process(
        &self,
        arguments: impl IntoIterator<Item = impl AsRef<OsStr>>,
        input: Stdio,
    ) -> Result<ChildProcess> {
        let log = tempfile::tempfile()?;
        let prefix = [&self.wrapper[..], &[self.program.clone().into()]].concat();
        let mut command = Command::new(&prefix[0]);
        command.args(&prefix[1..]).args(arguments).envs(self.environment.iter().cloned());
        // In its own process group, a child does not receive the terminal's SIGINT before its parent does.
        command.stdin(input).stdout(log.try_clone()?).stderr(log.try_clone()?).process_group(0);
        coldpool_linux::child::kill_on_parent_exit(&mut command);
        let (result_sender, result_receiver) = crossbeam_channel::bounded(1);
        SPAWNER.send(Some((command, result_sender))).ok().context("the children were killed")?;
        let child = result_receiver.recv()?.with_context(|| format!("cannot run {}", prefix[0].display()))?;
        Ok(ChildProcess { child, log })
    }
}

/// A child that is killed on drop.
pub struct ChildProcess {
    child: Child,
    log: File,
}

impl ChildProcess {
    pub fn get_pid(&self) -> u32 {
        self.child.id()
    }

    /// Does nothing once the child has been reaped, because its pid may have been reused.
    pub fn send_signal(&mut self, signal: Signal) -> io::Result<()> {
        if self.poll_exit()?.is_none() {
            kill_process(Pid::from_child(&self.child), signal)?;
        }
        Ok(())
    }

    /// Returns once one thread has stopped. Until then all others run on; afterwards they only finish a system call.
    pub fn pause(&mut self) -> Result<()> {
        self.send_signal(Signal::STOP)?;
        self.wait_for_thread_states(|states| states.iter().any(|state| matches!(state, 'T' | 't')))
    }

    /// Returns once every thread has stopped.
    pub fn pause_and_wait(&mut self) -> Result<()> {
        self.send_signal(Signal::STOP)?;
        self.wait_for_thread_states(|states| states.iter().all(|state| *state == 'T'))?;
        anyhow::ensure!(self.poll_exit()?.is_none(), "process {} exited instead of stopping", self.get_pid());
        Ok(())
    }

    /// Also returns if the child has exited.
    fn wait_for_thread_states(&mut self, is_paused: impl Fn(&[char]) -> bool) -> Result<()> {
        crate::wait_until(Duration::from_secs(60), "the pause", || {
            if self.poll_exit()?.is_some() {
                return Ok(true);
            }
            let tasks = procfs::process::Process::new(self.get_pid().cast_signed())?.tasks()?;
            let states: Vec<_> =
                tasks.flatten().flat_map(|task| task.stat()).map(|stat| stat.state).collect();
            Ok(is_paused(&states))
        })
    }

    pub fn resume(&mut self) -> io::Result<()> {
        self.send_signal(Signal::CONT)
    }

    /// Sends `SIGKILL` and waits until the child is gone.
    pub fn kill(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }

    pub fn poll_exit(&mut self) -> io::Result<Option<ExitStatus>> {
        self.child.try_wait()
    }

    pub fn wait_for_exit(&mut self) -> io::Result<ExitStatus> {
        self.child.wait()
    }

    /// Returns the child's standard output and standard error so far.
    pub fn read_log(&self) -> String {
        // Reopening leaves the child's file offset alone.
        match fs::read(format!("/proc/self/fd/{}", self.log.as_raw_fd())) {
            Ok(bytes) => String::from_utf8_lossy(&bytes).into_owned(),
            Err(error) => format!("cannot read the log: {error}"),
        }
    }
}

impl Drop for ChildProcess {
    fn drop(&mut self) {
        self.kill();
    }
}
