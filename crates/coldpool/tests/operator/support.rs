//! Runs the `coldpool` program and sets up a host for it to act on.

use std::process::Command;

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_coldpool");
pub const MIB: usize = 1 << 20;

#[derive(Debug)]
pub struct Outcome {
    pub exit_code: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

impl Outcome {
    /// Returns the standard output.
    #[track_caller]
    pub fn assert_success(self) -> String {
        assert_eq!(self.exit_code, Some(0), "{}{}", self.stdout, self.stderr);
        self.stdout
    }

    /// Exit code 2 is a usage error; a panic or a signal does not pass.
    #[track_caller]
    pub fn assert_failure(&self, expected_text: &str) {
        let has_text = self.stderr.contains(expected_text) || self.stdout.contains(expected_text);
        assert!(matches!(self.exit_code, Some(1 | 2)) && has_text, "expected {expected_text:?} in {self:?}");
    }

    #[track_caller]
    pub fn parse_json(self) -> serde_json::Value {
        serde_json::from_str(&self.assert_success()).unwrap()
    }
}

pub fn run_command(command: &mut Command) -> Outcome {
    let output = command.output().unwrap_or_else(|error| panic!("cannot run {command:?}: {error}"));
    let [stdout, stderr] =
        [output.stdout, output.stderr].map(|bytes| String::from_utf8_lossy(&bytes).into_owned());
    Outcome { exit_code: output.status.code(), stdout, stderr }
}
