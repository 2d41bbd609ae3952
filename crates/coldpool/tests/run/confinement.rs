//! Programs in a chroot or a pid namespace.

use std::ffi::OsString;
use std::fs;
use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use coldpool_testbed::{expect_failure, wait_until};

use crate::exit_helper::build_filter_wrapper;
use crate::pool::{MIB, Pool, TIMEOUT};
use crate::program::{ADVISE, Program, VM_NAME};

const WITHOUT_SYS_ADMIN: [&str; 3] = ["setpriv", "--bounding-set=-sys_admin", "--inh-caps=-sys_admin"];

fn change_root(program: &mut Program, directory: &Path) -> Result<()> {
    program.execute_all(&format!("chroot {}", directory.display()))
}

#[test]
fn process_1_of_a_namespace_is_terminated_by_an_unrestorable_page() -> Result<()> {
    let mut pool = Pool::start(256 * MIB)?;
    let mut program = Program::spawn(&pool, VM_NAME, &["unshare", "--pid", "--kill-child"])?;
    program.execute_all(ADVISE)?;
    pool.evict_vm(VM_NAME, 16 * MIB)?;
    program.execute_all("replace_segments")?;
    assert!(program.execute("verify 0 16").is_err());
    assert_eq!(program.process.wait_for_exit()?.code(), Some(128 + libc::SIGKILL));
    Ok(())
}

#[test]
fn program_reconnects_from_a_root_directory_that_it_cannot_search() -> Result<()> {
    let mut pool = Pool::start(256 * MIB)?;
    let capabilities =
        ["--bounding-set", "--inh-caps"].map(|set| format!("{set}=-dac_override,-dac_read_search"));
    let mut program = Program::spawn(&pool, VM_NAME, &["setpriv", &capabilities[0], &capabilities[1]])?;
    program.execute_all(ADVISE)?;
    let root_directory = tempfile::tempdir()?;
    pool.wait_for_mebibytes(VM_NAME, 16, 0)?;
    change_root(&mut program, root_directory.path())?;
    rustix::fs::chmod(root_directory.path(), rustix::fs::Mode::empty())?;
    pool.service.restart()?;
    pool.evict_vm(VM_NAME, 16 * MIB)?;
    program.execute_all("verify 0 16")
}

/// `wrapper` precedes `coldpool run`.
fn check_directory_descriptors(wrapper: Vec<OsString>, commands: &str) -> Result<()> {
    let mut pool = Pool::start(256 * MIB)?;
    pool.launcher.wrapper = [wrapper, WITHOUT_SYS_ADMIN.map(Into::into).into()].concat();
    let mut program = Program::spawn(&pool, VM_NAME, &[])?;
    program.execute_all(commands)?;
    pool.evict_vm(VM_NAME, 16 * MIB)?;
    change_root(&mut program, pool.scratch_directory.path())?;
    pool.service.restart()?;
    program.execute_all("fill")?;
    pool.evict_vm(VM_NAME, 16 * MIB)?;
    check_confinement(&program)
}

fn check_confinement(program: &Program) -> Result<()> {
    for entry in fs::read_dir(format!("/proc/{}/fd", program.process.get_pid()))? {
        let path = entry?.path();
        ensure!(
            !path.join("../../../../../../etc").exists(),
            "{:?} leads out of the chroot",
            fs::read_link(path)
        );
    }
    Ok(())
}

#[test]
fn descriptors_do_not_lead_out_of_a_chroot_without_cap_sys_admin() -> Result<()> {
    check_directory_descriptors(Vec::new(), ADVISE)
}

#[test]
fn descriptors_do_not_lead_out_of_a_chroot_with_seccomp_and_without_cap_sys_admin() -> Result<()> {
    check_directory_descriptors(Vec::new(), &format!("forbid_unshare; {ADVISE}"))
}

#[test]
fn known_issue_descriptors_lead_out_of_a_chroot_if_a_filter_precedes_run() -> Result<()> {
    let result = check_directory_descriptors(build_filter_wrapper(libc::SYS_unshare), ADVISE);
    expect_failure("leads out of the chroot", result)
}

#[test]
fn known_issue_a_seccomp_allowlist_for_all_threads_ends_the_program() -> Result<()> {
    let pool = Pool::start(256 * MIB)?;
    let mut program = Program::spawn(&pool, VM_NAME, &[])?;
    program.execute_all("install_allowlist; map_private; dontneed 0 16; fill; verify 0 16")?;
    let result = program.execute_all("mergeable 0 16").map_err(|_| {
        let signal = program.process.wait_for_exit().ok().and_then(|status| status.signal());
        anyhow::anyhow!("ended by signal {signal:?}")
    });
    expect_failure(&format!("ended by signal Some({})", libc::SIGSYS), result)
}

/// Executes `command` while the client reconnects with the process's working directory. Returns its errno.
fn execute_during_reconnection(command: &str) -> Result<i32> {
    let (mut pool, mut program) = Program::spawn_evicted(&format!("forbid_unshare; {ADVISE}"))?;
    change_root(&mut program, pool.scratch_directory.path())?;
    let pid = program.process.get_pid();
    // The client stays in `fchdir` for as long as the tracer lives.
    let arguments = ["-f", "-e", "inject=fchdir:delay_exit=600s", "-p", &pid.to_string()];
    let mut tracer =
        coldpool_testbed::Launcher::new("strace").spawn_process(arguments, std::process::Stdio::null())?;
    wait_until(TIMEOUT, "the tracer", || Ok(tracer.read_log().contains("attached with")))?;
    pool.service.restart()?;
    wait_until(TIMEOUT, "a reconnection", || Ok(tracer.read_log().contains("DELAYED")))?;
    program.send_command(command)?;
    let main_thread_prefix = format!(" {pid}] ");
    let is_answer_or_wait = |line: &str| {
        line.contains(&main_thread_prefix) && (line.contains("errno=") || line.contains("nanosleep("))
    };
    wait_until(TIMEOUT, "the call to return or wait", || {
        Ok(tracer.read_log().lines().any(is_answer_or_wait))
    })?;
    tracer.kill();
    program.receive_errno(command)
}

#[test]
fn a_relative_open_waits_for_a_reconnection_with_seccomp_and_a_chroot() -> Result<()> {
    assert_eq!(execute_during_reconnection("open_to_read program")?, 0);
    Ok(())
}

#[test]
fn known_issue_reconnecting_with_seccomp_and_a_chroot_changes_the_working_directory() -> Result<()> {
    let errno = execute_during_reconnection("access program")?;
    expect_failure(
        "errno 2:",
        (errno == 0).then_some(()).with_context(|| format!("errno {errno}: no access")),
    )
}

/// `wrapper` precedes `coldpool run`.
fn check_recreated_directory(wrapper: Vec<OsString>, timeout: Duration) -> Result<()> {
    let mut pool = Pool::start(256 * MIB)?;
    let mut control_program = Program::spawn(&pool, "control", &[])?;
    control_program.execute_all(ADVISE)?;
    pool.launcher.wrapper = wrapper;
    let mut program = Program::spawn(&pool, VM_NAME, &[])?;
    program.execute_all(&format!("forbid_unshare; {ADVISE}"))?;
    pool.evict_vm(VM_NAME, 16 * MIB)?;
    change_root(&mut program, pool.scratch_directory.path())?;
    pool.service.kill();
    fs::remove_dir_all(pool.service.get_socket_path("test").parent().unwrap())?;
    pool.service.restart()?;
    // The service lists the VM under the former domain of that name.
    let is_connected = |program: &Program| {
        let mut vms = pool.service.get_status()?.domains.into_iter().flat_map(|domain| domain.vms);
        Ok(vms.any(|vm| vm.is_connected && vm.pid == program.process.get_pid()))
    };
    // `timeout` starts once a program without a chroot is back, so it does not measure the machine's load.
    wait_until(TIMEOUT, "the control program", || is_connected(&control_program))?;
    wait_until(timeout, "the reconnection", || is_connected(&program))?;
    check_confinement(&program)?;
    program.execute_all("verify 0 16")
}

#[test]
fn chrooted_program_reconnects_to_a_recreated_directory() -> Result<()> {
    check_recreated_directory(Vec::new(), TIMEOUT)
}

#[test]
fn known_issue_chrooted_program_does_not_reconnect_to_a_recreated_directory_if_a_filter_precedes_run()
-> Result<()> {
    let wrapper =
        [build_filter_wrapper(libc::SYS_unshare), WITHOUT_SYS_ADMIN.map(Into::into).into()].concat();
    expect_failure("waiting for the reconnection", check_recreated_directory(wrapper, TIMEOUT / 60))
}
