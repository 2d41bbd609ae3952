//! Runs the body of a test in a process of its own, where it may fork, drop privileges, hang or die.

use std::os::unix::process::ExitStatusExt;
use std::process::{self, ExitStatus, Stdio};
use std::{env, panic, thread};

use anyhow::{Context, Result};
use coldpool_sim::{Launcher, wait_until};
use rustix::process::{Resource, Rlimit, setrlimit};

use super::TIMEOUT;

const ARGUMENT_VARIABLE: &str = "COLDPOOL_TEST_ARGUMENT";
/// Proves that the child ran the body: a test filter that matches nothing also exits with 0.
const SUCCESS_CODE: i32 = 77;
const PROGRESS_MARK: &str = "\u{b7}";

pub struct Outcome {
    status: ExitStatus,
    log: String,
}

impl Outcome {
    #[track_caller]
    pub fn assert_success(&self) {
        self.check_success().unwrap();
    }

    pub fn check_success(&self) -> Result<()> {
        anyhow::ensure!(self.status.code() == Some(SUCCESS_CODE), "{}\n{}", self.status, self.log);
        Ok(())
    }

    #[track_caller]
    pub fn assert_signal(&self, signal: i32) {
        assert_eq!(self.status.signal(), Some(signal), "{}\n{}", self.status, self.log);
    }

    /// Asserts that `signal` killed the process, and returns its first line that starts with `coldpool:`.
    #[track_caller]
    pub fn assert_stopped_by(&self, signal: i32) -> &str {
        self.assert_signal(signal);
        let line = self.log.lines().find(|line| line.starts_with("coldpool:"));
        line.unwrap_or_else(|| panic!("no line starts with `coldpool:`\n{}", self.log))
    }

    pub fn get_log(&self) -> &str {
        &self.log
    }
}

/// In the child, runs `body` with the parent's argument and exits. In the parent, does nothing.
pub fn run_if_child(body: impl FnOnce(&str) -> Result<()>) {
    let Ok(argument) = env::var(ARGUMENT_VARIABLE) else { return };
    setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) }).unwrap();
    let default_hook = panic::take_hook();
    panic::set_hook(Box::new(move |information| {
        default_hook(information);
        process::exit(1);
    }));
    body(&argument).unwrap();
    process::exit(SUCCESS_CODE);
}

/// Restarts the timeout of an isolated test, which then bounds one step and not the sum of many on a slow machine.
/// Call it only a bounded number of times.
pub fn report_progress() {
    eprint!("{PROGRESS_MARK}");
}

/// Runs the current test again in a child process, and waits for it.
pub fn spawn_child(argument: &str) -> Outcome {
    spawn_wrapped_child(&[], argument)
}

/// Like [`spawn_child`], through the command `wrapper`.
pub fn spawn_wrapped_child(wrapper: &[&str], argument: &str) -> Outcome {
    let wait_for_outcome = || -> Result<Outcome> {
        let mut launcher = Launcher::new(env::current_exe()?);
        launcher.wrapper.extend(wrapper.iter().map(Into::into));
        launcher.environment.push((ARGUMENT_VARIABLE.into(), argument.into()));
        let runtime_parent = coldpool_sim::ServiceProcess::create_runtime_directory()?;
        launcher.environment.push((
            coldpool_sim::ServiceProcess::RUNTIME_PARENT_VARIABLE.into(),
            runtime_parent.path().display().to_string(),
        ));
        let test_name = thread::current().name().context("the test thread has no name")?.to_owned();
        let mut child =
            launcher.spawn_process([&test_name, "--exact", "--nocapture", "--quiet"], Stdio::null())?;
        while child.poll_exit()?.is_none() {
            let step_count = child.read_log().matches(PROGRESS_MARK).count();
            wait_until(2 * TIMEOUT, "the test process", || {
                Ok(child.poll_exit()?.is_some()
                    || child.read_log().matches(PROGRESS_MARK).count() > step_count)
            })
            .with_context(|| child.read_log())?;
        }
        Ok(Outcome { status: child.wait_for_exit()?, log: child.read_log() })
    };
    wait_for_outcome().unwrap()
}

/// Runs `body` in a child process that may die.
pub fn observe_isolated(body: impl FnOnce() -> Result<()>) -> Outcome {
    run_if_child(|_| body());
    spawn_child("")
}

/// Runs `body` in a child process, and asserts that it succeeds.
#[track_caller]
pub fn run_isolated(body: impl FnOnce() -> Result<()>) {
    let outcome = observe_isolated(body);
    print!("{}", outcome.log);
    outcome.assert_success();
}
