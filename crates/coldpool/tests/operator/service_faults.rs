//! No failed write, failed reload or damaged segment ends or stalls the service.

use std::fs::{self, File};
use std::io::Write;
use std::net::{TcpListener, TcpStream};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt};

use anyhow::{Context, Result};
use coldpool_sim::host_memory::list_segment_inodes;
use coldpool_sim::{Launcher, ServiceProcess, ServiceSpec, wait_until};
use coldpool_testbed::build_base;
use rustix::process::Signal;

use crate::support::{
    MIB, PROGRAM, TIMEOUT, evict_vm, run_against, start_service, start_service_from_config, start_vm,
};

/// The service starts after the shell command `setup`.
pub fn create_shell_launcher(setup: &str) -> Launcher {
    let script = format!("{setup}; exec \"$0\" \"$@\"");
    Launcher { wrapper: ["bash", "-c", &script].map(Into::into).into(), ..Launcher::new(PROGRAM) }
}

/// Like [`create_shell_launcher`], in a mount namespace of its own.
pub fn create_namespace_launcher(setup: &str) -> Launcher {
    let mut launcher = create_shell_launcher(&format!("{setup} || exit"));
    launcher.wrapper.splice(..0, ["unshare".into(), "--mount".into()]);
    launcher
}

/// Takes the service through each step that writes to the log.
fn check_service_with_log(setup: &str) -> Result<()> {
    let directory = tempfile::tempdir()?;
    let base_path = directory.path().join("base");
    build_base(&Launcher::new(PROGRAM), 1, 0..16, &base_path)?;
    let spec = ServiceSpec::from_config(&format!("budget = '1G'\nbases = [{base_path:?}]"));
    let mut service = ServiceProcess::start(&create_shell_launcher(setup), spec)?;
    service.wait_for_bases()?;
    let mut vm = start_vm(&service, "default", "vm")?;
    service.restart()?;
    service.wait_for_recovery(1, TIMEOUT)?;
    for budget_mib in [512, 256] {
        service.reload_config(&format!("budget = '{budget_mib}M'"))?;
        service.wait_for_status(TIMEOUT, |status| status.budget_bytes == budget_mib * MIB)?;
    }
    evict_vm(&service, &vm);
    service.get_process().send_signal(Signal::TERM)?;
    wait_until(TIMEOUT, "the exit", || Ok(service.get_process().poll_exit()?.is_some()))?;
    assert_eq!(service.get_process().wait_for_exit()?.code(), Some(0));
    vm.verify_all().map(drop)
}

#[test]
fn service_works_with_a_full_log_disk() -> Result<()> {
    check_service_with_log("exec 2>/dev/full")
}

#[test]
fn service_works_with_a_closed_log_pipe() -> Result<()> {
    check_service_with_log("exec 2> >(true); wait $!")
}

#[test]
fn service_works_with_a_log_beyond_the_file_size_limit() -> Result<()> {
    let log = tempfile::NamedTempFile::new()?;
    log.as_file().set_len(2 << 30)?;
    check_service_with_log(&format!("ulimit -f 1048576; exec 2>>{:?}", log.path()))
}

#[test]
fn service_works_with_a_log_pipe_that_is_not_read() -> Result<()> {
    let (_reader, mut writer) = std::io::pipe()?;
    writer.write_all(&vec![0; rustix::pipe::fcntl_getpipe_size(&writer)?])?;
    check_service_with_log(&format!("exec 2>/proc/{}/fd/{}", std::process::id(), writer.as_raw_fd()))
}

#[test]
fn reload_that_exhausts_the_descriptors_leaves_no_socket_and_no_permission_behind() -> Result<()> {
    let spec = ServiceSpec::from_config("budget = '1G'\ndomain = [{name = 'a'}]");
    let mut service = ServiceProcess::start(&create_shell_launcher("ulimit -n 512"), spec)?;
    let new_domains: String = (0..300).map(|index| format!(", {{name = 'new{index}'}}")).collect();
    service
        .reload_config(&format!("budget = '1G'\ndomain = [{{name = 'a', users = [61001]}}{new_domains}]"))?;
    wait_until(TIMEOUT, "the failure", || Ok(service.read_log().contains("the reload failed")))?;

    assert!(service.read_log().contains("Too many open files"), "{}", service.read_log());
    assert!(start_vm(&service, "new1", "refused").is_err());
    evict_vm(&service, &start_vm(&service, "a", "vm")?);
    assert_eq!(fs::read_dir(service.get_runtime_directory().join("domains"))?.count(), 1);
    assert_eq!(service.get_socket_path("a").metadata()?.mode() & 0o777, 0o600);
    Ok(())
}

#[test]
fn failed_start_removes_no_domain() -> Result<()> {
    let mut service = start_service_from_config("budget = '1G'\ndomain = [{name = 'a'}]")?;
    let identity_path = service.get_socket_path("a").with_file_name("identity");
    let (identity, listener) = (fs::read(&identity_path)?, TcpListener::bind("127.0.0.1:0")?);
    let text = format!("budget = '1G'\nmetrics_address = '{}'", listener.local_addr()?);
    let valid_spec = std::mem::replace(&mut service.spec, ServiceSpec::from_config(&text));
    service.restart_without_waiting()?;
    assert_eq!(service.get_process().wait_for_exit()?.code(), Some(1));

    service.spec = valid_spec;
    service.restart()?;
    assert_eq!(fs::read(&identity_path)?, identity);
    Ok(())
}

#[test]
fn damaged_fingerprints_leave_no_entry_in_the_index() -> Result<()> {
    let mut service = start_service(&[])?;
    let (pid, vm) = (service.get_pid().context("the service runs")?, start_vm(&service, "a", "vm")?);
    evict_vm(&service, &vm);
    // A write through /proc changes the service's private mapping of a fingerprint table, as a memory error would.
    let memory = File::options().read(true).write(true).open(format!("/proc/{pid}/mem"))?;
    let inodes = list_segment_inodes(vm.get_pid())?;
    let mut mappings = procfs::process::Process::new(pid.cast_signed())?.maps()?.into_iter();
    let (start, end) = mappings.find(|map| inodes.contains(&map.inode)).context("no mapping")?.address;
    let mut bytes = [0; 64];
    memory.read_exact_at(&mut bytes, start.midpoint(end))?;
    memory.write_all_at(&bytes.map(|byte| !byte), start.midpoint(end))?;
    drop(vm);
    service.wait_for_status(TIMEOUT, |status| status.usage.object_bytes == 0)?;

    let mut vm = start_vm(&service, "a", "same-content")?;
    evict_vm(&service, &vm);
    vm.verify_all().map(drop)
}

#[test]
fn service_with_vms_starts_despite_a_deleted_user_and_a_busy_port() -> Result<()> {
    let mut service = start_service_from_config("budget = '1G'\ndomain = [{name = 'a'}]")?;
    let vm = start_vm(&service, "a", "vm")?;
    // No other test uses this address, so the port stays free once it is released.
    let listener = TcpListener::bind("127.0.0.2:0")?;
    let address = listener.local_addr()?;
    let domains = "domain = [{name = 'a', users = ['no-such-user']}]";
    service.spec =
        ServiceSpec::from_config(&format!("budget = '1G'\nmetrics_address = '{address}'\n{domains}"));
    service.restart()?;
    service.wait_for_recovery(1, TIMEOUT)?;
    evict_vm(&service, &vm);
    drop(listener);
    wait_until(TIMEOUT, "the metrics endpoint", || Ok(service.read_log().contains("serving metrics")))?;
    TcpStream::connect(address)?;
    assert!(service.read_log().contains("\"no-such-user\" does not exist"));
    Ok(())
}

#[test]
fn command_that_timed_out_is_not_executed_later() -> Result<()> {
    let mut service = start_service(&[])?;
    service.pause()?;
    let process = procfs::process::Process::new(service.get_process().get_pid().cast_signed())?;
    wait_until(TIMEOUT, "the pause", || Ok(process.stat()?.state == 'T'))?;
    run_against(&service, &["mode", "observe"]).assert_failure("does not answer");
    service.resume()?;
    run_against(&service, &["mode", "off"]).assert_success();
    wait_until(TIMEOUT, "the log line", || Ok(service.read_log().contains("mode=off")))?;
    assert!(!service.read_log().contains("observe"), "{}", service.read_log());
    Ok(())
}
