//! `coldpool demo`, run as a user runs it.

use std::fs::{self, File, Permissions};
use std::io::{BufRead, BufReader};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, Stdio};

use rustix::process::{Pid, Signal, geteuid, kill_process};
use tempfile::TempDir;

const PROGRAM: &str = env!("CARGO_BIN_EXE_coldpool");
const NOBODY_UID: u32 = 65534;

/// Creates four identical sparse dumps of 64 MiB, each with 32 MiB of incompressible data.
fn create_dumps() -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    fs::set_permissions(&directory, Permissions::from_mode(0o755)).unwrap();
    let mut data = vec![0; 32 << 20];
    File::open("/dev/urandom").unwrap().read_exact_at(&mut data, 0).unwrap();
    for index in 0..4 {
        let file = File::create(directory.path().join(format!("{index}.ram"))).unwrap();
        file.set_len(64 << 20).unwrap();
        file.write_all_at(&data, 8 << 20).unwrap();
    }
    directory
}

fn run_successfully(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}

/// Returns the word after each occurrence of `label`.
fn find_values<'a>(output: &'a str, label: &str) -> Vec<&'a str> {
    output.split(label).skip(1).map(|rest| rest.split_whitespace().next().unwrap()).collect()
}

fn assert_both_ratios_exceed(output: &str, minimum_ratio: f64) {
    let ratios = find_values(output, "Ratio:");
    assert_eq!(ratios.len(), 2, "{output}");
    assert!(ratios.iter().all(|ratio| ratio.parse::<f64>().unwrap() > minimum_ratio), "{output}");
}

#[test]
fn without_arguments_it_pools_synthetic_memory_and_cleans_up() {
    let output = run_successfully(Command::new(PROGRAM).arg("demo"));
    assert!(output.contains("synthetic"), "{output}");
    assert_both_ratios_exceed(&output, 3.0);
    assert!(!Path::new(find_values(&output, "Runtime directory:")[0]).exists());
}

#[test]
fn identical_dumps_are_shared_before_and_after_the_restart() {
    let dumps = create_dumps();
    let output =
        run_successfully(Command::new(PROGRAM).args(["demo", "--shared", "--dumps"]).arg(dumps.path()));
    assert!(output.contains("hold 128.0 MiB in non-zero pages"), "{output}");
    assert_eq!(find_values(&output, "Checked all"), ["65536", "65536"]);
    // The data is incompressible, so only sharing can give a ratio above 1.
    assert_both_ratios_exceed(&output, 2.0);
}

#[test]
fn identical_dumps_of_isolated_vms_are_shared_only_through_a_base() {
    let dumps = create_dumps();
    let run_program =
        |arguments: &[&str]| run_successfully(Command::new(PROGRAM).current_dir(&dumps).args(arguments));
    let output = run_program(&["demo", "--dumps", "."]);
    assert!(find_values(&output, "Ratio:")[0].parse::<f64>().unwrap() <= 1.0, "{output}");
    fs::create_dir(dumps.path().join("public")).unwrap();
    fs::hard_link(dumps.path().join("0.ram"), dumps.path().join("public/image")).unwrap();
    run_program(&["base", "build", "--output", "image.base", "public"]);
    assert_both_ratios_exceed(&run_program(&["demo", "--dumps", ".", "--base", "image.base"]), 2.0);
}

#[test]
fn an_unprivileged_user_is_told_about_user_mode_faults() {
    let dumps = create_dumps();
    // The build directory may be closed to other users. `cp` keeps the writable descriptor out of this
    // process, where a concurrent fork would make the copy busy.
    let program = dumps.path().join("coldpool");
    run_successfully(Command::new("cp").arg(PROGRAM).arg(&program));
    let mut command = Command::new(program);
    if geteuid().is_root() {
        command.uid(NOBODY_UID).gid(NOBODY_UID);
    }
    let output = run_successfully(command.args(["demo", "--shared", "--dumps"]).arg(dumps.path()));
    assert_both_ratios_exceed(&output, 2.0);
    if geteuid().is_root() {
        let is_device_open =
            fs::metadata("/dev/userfaultfd").is_ok_and(|device| device.permissions().mode() & 0o006 == 0o006);
        let is_system_call_open = fs::read("/proc/sys/vm/unprivileged_userfaultfd").unwrap() == b"1\n";
        assert_eq!(output.contains("user-mode faults"), !is_device_open && !is_system_call_open, "{output}");
    }
}

#[test]
fn an_interrupt_ends_the_children_and_removes_the_runtime_directory() {
    let mut demo = Command::new(PROGRAM).arg("demo").stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(demo.stdout.take().unwrap()).lines().map(Result::unwrap);
    let output: Vec<_> = lines.by_ref().take_while(|line| !line.starts_with("2.")).collect();
    let output = output.join("\n");
    let runtime_directory = Path::new(find_values(&output, "Runtime directory:")[0]);
    assert!(runtime_directory.exists());
    let processes = procfs::process::all_processes().unwrap().flatten();
    let children: Vec<_> = processes
        .filter(|process| process.stat().is_ok_and(|stat| stat.ppid.cast_unsigned() == demo.id()))
        .collect();
    assert_eq!(children.len(), 9);

    kill_process(Pid::from_child(&demo), Signal::INT).unwrap();
    assert_eq!(demo.wait().unwrap().code(), Some(1));
    assert!(!runtime_directory.exists());
    assert!(children.iter().all(|child| child.stat().is_err()));
}

#[test]
fn a_directory_without_dumps_is_refused_by_name() {
    let directory = tempfile::tempdir().unwrap();
    let output = Command::new(PROGRAM).args(["demo", "--dumps"]).arg(directory.path()).output().unwrap();
    assert!(!output.status.success());
    assert!(String::from_utf8(output.stderr).unwrap().contains("contains no *.ram file"));
}
