//! `coldpool doctor`.

use std::fs;
use std::process::Command;

use anyhow::Result;

use crate::support::{
    MIB, Outcome, PROGRAM, TIMEOUT, run_against, run_command, spawn_vm, start_service,
    start_service_from_config,
};

/// Runs the checks under `wrapper`, with a runtime directory that has no service.
fn run_doctor(wrapper: &[&str], arguments: &[&str]) -> Outcome {
    let directory = tempfile::tempdir_in("/dev/shm").unwrap();
    let mut command = Command::new("env");
    command.args(wrapper).args([PROGRAM, "doctor"]).args(arguments);
    if !arguments.contains(&"--config") {
        command.arg("--runtime-dir").arg(directory.path());
    }
    run_command(&mut command)
}

#[track_caller]
fn assert_failed_check(outcome: &Outcome, subject: &str, expected_remedy: &str) {
    outcome.assert_failure(&format!("FAIL  {subject}: "));
    let (_, rest) = outcome.stdout.split_once(&format!("FAIL  {subject}: ")).unwrap();
    let remedy = rest.lines().find(|line| line.contains("remedy: "));
    assert!(remedy.is_some_and(|remedy| remedy.contains(expected_remedy)), "{rest}");
}

#[test]
fn a_working_host_passes_and_a_missing_service_is_only_a_warning() -> Result<()> {
    let text = run_against(&start_service(&[])?, &["doctor", "--spill-dir", env!("CARGO_TARGET_TMPDIR")])
        .assert_success();
    assert!(text.contains("ok    service") && text.contains("can hold spill files"), "{text}");
    assert!(run_doctor(&[], &[]).assert_success().contains("warn  service"));
    Ok(())
}

#[test]
fn a_low_descriptor_limit_fails_with_its_remedy() {
    assert_failed_check(&run_doctor(&["prlimit", "--nofile=256"], &[]), "descriptors", "ulimit -n");
}

#[test]
fn a_spill_directory_in_ram_or_missing_fails_with_its_remedy() {
    for directory in ["/dev/shm", "/nonexistent"] {
        assert_failed_check(&run_doctor(&[], &["--spill-dir", directory]), "spill directory", "disk");
    }
}

#[test]
fn an_invalid_configuration_fails_with_its_cause() -> Result<()> {
    let file = tempfile::NamedTempFile::new()?;
    fs::write(&file, "budget = '8 gigs'")?;
    let outcome = run_doctor(&[], &["--config", file.path().to_str().unwrap()]);
    assert_failed_check(&outcome, "configuration", "correct the file");
    outcome.assert_failure("\"8 gigs\" is not a size");
    Ok(())
}

#[test]
fn a_host_over_its_budget_fails_with_its_remedy() -> Result<()> {
    let mut service = start_service_from_config("budget = '1G'")?;
    let mut vm = spawn_vm("vm", 64 * MIB)?;
    vm.fill()?;
    vm.attach(service.get_socket_path("default"))?;
    // A reload refuses a budget that the VMs cannot reach.
    service.spec = coldpool_sim::ServiceSpec::from_config("budget = '24M'");
    service.restart()?;
    service.wait_for_status(TIMEOUT, |status| {
        status.usage.used_bytes > status.budget_bytes && !status.is_recovering
    })?;
    assert_failed_check(&run_against(&service, &["doctor"]), "service", "raise the budget");
    Ok(())
}

#[test]
fn a_user_without_userfaultfd_permission_fails_with_its_remedy() -> Result<()> {
    // Capabilities in a user namespace do not count for the system call, and the mount hides the device.
    let script = r#"mount -t tmpfs tmpfs /dev && exec "$@""#;
    let outcome = run_doctor(&["unshare", "--map-root-user", "--mount", "sh", "-c", script, "sh"], &[]);
    if fs::read_to_string("/proc/sys/vm/unprivileged_userfaultfd")?.trim() == "1" {
        assert!(outcome.assert_success().contains("ok    userfaultfd"));
    } else {
        assert_failed_check(&outcome, "userfaultfd", "udev rule");
    }
    Ok(())
}

#[test]
fn a_kernel_on_which_nothing_is_pooled_fails_with_the_release_to_boot() {
    for (version, expected_cause, expected_remedy) in [
        ("6.8.12", "Linux 6.12 or later is required", "boot Linux 6.12.43 or later"),
        ("6.12.41", "CVE-2025-38686", "boot Linux 6.12.43 or later"),
        ("6.14.11", "CVE-2025-38686", "boot Linux 6.17 or later"),
    ] {
        let outcome = run_doctor(&[&format!("COLDPOOL_KERNEL_VERSION={version}")], &[]);
        assert_failed_check(&outcome, "kernel", expected_remedy);
        outcome.assert_failure(expected_cause);
    }
}

#[test]
fn each_bug_of_a_usable_kernel_is_a_warning_with_the_release_that_fixes_it() {
    let check_version =
        |version| run_doctor(&[&format!("COLDPOOL_KERNEL_VERSION={version}")], &[]).assert_success();
    for (version, expected_texts) in [
        ("6.12.124", ["4165b7d1c45c", "Linux 7.2 has the fix"].as_slice()),
        ("6.12.124", &["2bcb52a3602b", "-cpu host,-vmx,-svm", "nested=0", "Linux 6.13 has the fix"]),
        ("6.12.117", &["CVE-2026-99919", "Linux 6.12.118 has the fix"]),
        ("7.1.8", &["CVE-2026-74674", "Linux 7.1.9 has the fix"]),
    ] {
        let text = check_version(version);
        let has_expected_texts = |warning: &str| expected_texts.iter().all(|text| warning.contains(text));
        assert!(text.split("warn  kernel: ").any(has_expected_texts), "{text}");
    }
    assert!(!check_version("7.3.4").contains("warn  kernel"));
}
