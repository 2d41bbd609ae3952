//! Programs that start at a limit on tasks or descriptors, which is lifted later.

use std::process::Command;

use anyhow::{Context, Result, ensure};
use coldpool_operator::OperatorRequest;
use coldpool_protocol::VmCommand;
use coldpool_sim::wait_until;
use coldpool_testbed::expect_failure;
use procfs::process::Process;

use crate::pool::{MIB, PROGRAM_PATH, Pool, TIMEOUT};
use crate::program::{Program, VM_NAME};

const JOIN_NOTICE: &str = "the VM joins the pool once that succeeds";
const KVM_RUN: &str = "control_with_value 900 44672 0";

/// A program that has a user of its own, so that `RLIMIT_NPROC` counts only its tasks.
struct LimitedProgram {
    pool: Pool,
    program: Program,
    user_arguments: [String; 3],
}

impl LimitedProgram {
    /// `user_index` differs between the tests, which run in one process.
    fn spawn(user_index: u32) -> Result<Self> {
        Self::spawn_with(user_index, "", false)
    }

    fn spawn_with(user_index: u32, settings: &str, allows_unpooled: bool) -> Result<Self> {
        let uid = 1_000_000_000 + 32 * std::process::id() + user_index;
        let config = format!("budget = '256MiB'\n{settings}\n[[domain]]\nname = 'test'\nusers = [{uid}]");
        let mut pool =
            Pool::start_with(PROGRAM_PATH.as_ref(), coldpool_sim::ServiceSpec::from_config(&config))?;
        pool.allows_unpooled = allows_unpooled;
        let mode = std::os::unix::fs::PermissionsExt::from_mode(0o755);
        std::fs::set_permissions(pool.service.get_runtime_directory(), mode)?;
        let user_arguments = [format!("--reuid={uid}"), format!("--regid={uid}"), "--clear-groups".into()];
        let mut wrapper = vec!["setpriv", "--inh-caps=+sys_ptrace", "--ambient-caps=+sys_ptrace"];
        wrapper.extend(user_arguments.iter().map(String::as_str));
        let mut program = Program::spawn(&pool, VM_NAME, &wrapper)?;
        program.execute_all("map_private")?;
        Ok(Self { pool, program, user_arguments })
    }

    /// `limit` is an option of `prlimit`. Another user would need `CAP_SYS_RESOURCE`.
    fn set_limit(&self, limit: &str) -> Result<()> {
        let pid = format!("--pid={}", self.program.process.get_pid());
        let status =
            Command::new("setpriv").args(&self.user_arguments).args(["prlimit", &pid, limit]).status()?;
        ensure!(status.success(), "prlimit {limit} failed");
        Ok(())
    }

    fn wait_until_counted(&mut self, expected_cause: &str) -> Result<()> {
        self.pool.wait_for_mebibytes(VM_NAME, 0, 16)?;
        let reason =
            self.pool.wait_for_unpooled_reason(VM_NAME, JOIN_NOTICE)?.unpooled_reason.unwrap_or_default();
        ensure!(reason.contains(expected_cause), "{reason}");
        let log = self.program.process.read_log();
        ensure!(log.matches(JOIN_NOTICE).count() == 1 && !log.contains("did not answer"), "{log}");
        self.pool.service.wait_for_status(TIMEOUT, |status| status.usage.used_bytes >= 16 * MIB).map(drop)
    }

    /// Returns a running VM that has advised its memory without any free task, and has one now.
    fn spawn_without_thread(user_index: u32) -> Result<Self> {
        let mut vm = Self::spawn(user_index)?;
        vm.set_limit("--nproc=1:")?;
        vm.program.execute_all(&format!("open_device; emulate_device; {KVM_RUN}; mergeable 0 16"))?;
        vm.wait_until_counted("cannot start a thread").map(|()| vm)
    }

    fn wait_until_pooled(&mut self) -> Result<()> {
        self.pool.wait_for_mebibytes(VM_NAME, 16, 0)?;
        self.pool.service.wait_for_status(TIMEOUT, |status| {
            status.usage.client_count == 1 && status.usage.unpooled_bytes == 0
        })?;
        self.pool.evict_vm(VM_NAME, 16 * MIB)?;
        self.program.execute_all("verify 0 16")
    }
}

#[test]
fn a_vm_that_lacks_any_of_the_clients_threads_is_counted_and_joins_later() -> Result<()> {
    for task_count in 2..=5 {
        let mut vm = LimitedProgram::spawn(task_count)?;
        vm.set_limit(&format!("--nproc={task_count}:"))?;
        vm.program.execute_all("mergeable 0 16; verify 0 16")?;
        vm.wait_until_counted("cannot start a thread")?;
        vm.set_limit("--nproc=100:")?;
        vm.wait_until_pooled()?;
    }
    Ok(())
}

#[test]
fn a_starting_vm_without_any_free_task_waits_and_is_counted() -> Result<()> {
    let mut vm = LimitedProgram::spawn(6)?;
    vm.set_limit("--nproc=1:")?;
    vm.program.send_command("mergeable 0 16")?;
    vm.wait_until_counted("cannot start a thread")?;
    vm.set_limit("--nproc=100:")?;
    assert_eq!(vm.program.receive_errno("mergeable 0 16")?, 0);
    vm.wait_until_pooled()
}

#[test]
fn a_vm_that_has_run_without_any_free_task_joins_from_its_event_loop() -> Result<()> {
    let mut vm = LimitedProgram::spawn(7)?;
    vm.set_limit("--nproc=1:")?;
    vm.program.execute_all("mergeable 0 16; verify 0 16")?;
    vm.wait_until_counted("cannot start a thread")?;
    vm.set_limit("--nproc=100:")?;
    let process = Process::new(vm.program.process.get_pid().cast_signed())?;
    wait_until(TIMEOUT, "the registration thread", || {
        vm.program.execute_all("ppoll")?;
        Ok(process.stat()?.num_threads > 1)
    })?;
    vm.wait_until_pooled()
}

#[test]
fn a_vm_without_any_free_task_joins_while_its_event_loop_is_idle() -> Result<()> {
    for (user_index, function) in (10..).zip(["poll", "ppoll", "epoll_wait", "epoll_pwait"]) {
        let mut vm = LimitedProgram::spawn_without_thread(user_index)?;
        let command = format!("wait_for_input {function}");
        vm.program.send_command(&command)?;
        // Only the waiting thread can report to the new service.
        vm.pool.service.restart()?;
        vm.wait_until_counted("cannot start a thread")?;
        vm.set_limit("--nproc=100:")?;
        vm.pool.wait_for_mebibytes(VM_NAME, 16, 0)?;
        assert!(!vm.program.has_answer()?, "{function} has returned early");
        vm.program.send_command("verify 0 16")?;
        assert_eq!([vm.program.receive_errno(&command)?, vm.program.receive_errno("verify")?], [0, 0]);
        vm.wait_until_pooled()?;
    }
    Ok(())
}

#[test]
fn a_vm_without_any_free_task_joins_from_its_vcpu() -> Result<()> {
    let mut vm = LimitedProgram::spawn_without_thread(14)?;
    vm.set_limit("--nproc=100:")?;
    let process = Process::new(vm.program.process.get_pid().cast_signed())?;
    wait_until(TIMEOUT, "the registration thread", || {
        vm.program.execute_all(KVM_RUN)?;
        Ok(process.stat()?.num_threads > 1)
    })?;
    vm.wait_until_pooled()
}

#[test]
fn known_issue_a_program_without_a_free_task_or_an_event_loop_stays_unpooled() -> Result<()> {
    let mut vm = LimitedProgram::spawn_without_thread(15)?;
    vm.set_limit("--nproc=100:")?;
    vm.program.execute_all("sleep 3")?;
    let thread_count = Process::new(vm.program.process.get_pid().cast_signed())?.stat()?.num_threads;
    expect_failure("no thread", (thread_count > 1).then_some(()).context("the library has no thread"))
}

#[test]
fn a_starting_vm_whose_client_cannot_start_is_admitted_at_its_full_size_or_refused() -> Result<()> {
    const ADD_BACKEND: &str = "set_size 96; map_untouched; mergeable 0 96";
    let check_start = |user_index, limit, preparation: &str| -> Result<()> {
        let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR"))?;
        let mut vm =
            LimitedProgram::spawn_with(user_index, &format!("spill_dir = {:?}", directory.path()), false)?;
        vm.set_limit(limit)?;
        vm.program.execute_all(&format!("{preparation}; {ADD_BACKEND}; {ADD_BACKEND}"))?;
        vm.pool.wait_for_mebibytes(VM_NAME, 0, 192)?;
        vm.pool.service.wait_for_status(TIMEOUT, |status| status.usage.used_bytes >= 192 * MIB)?;
        ensure!(vm.program.execute_all(ADD_BACKEND).is_err(), "{limit}: the VM started");
        let (status, log) = (vm.program.process.wait_for_exit()?, vm.program.process.read_log());
        ensure!(status.code() == Some(75) && log.contains("budget"), "{limit}: {status}: {log}");
        Ok(())
    };
    std::thread::scope(|scope| {
        let threads = [
            scope.spawn(|| check_start(16, "--nproc=1:", "sleep 0")),
            scope.spawn(|| check_start(17, "--nproc=3:", "sleep 0")),
            scope.spawn(|| check_start(18, "--nofile=64:64", "occupy_descriptors 3")),
            // This user may not open the device node either, so the failure is permanent.
            scope.spawn(|| check_start(19, "--nproc=100:", "deny_userfaultfd")),
        ];
        threads.into_iter().try_for_each(|thread| thread.join().unwrap())
    })
}

#[test]
fn allow_unpooled_and_an_outage_let_a_vm_without_a_client_start() -> Result<()> {
    for (user_index, case) in (20..).zip(["allow-unpooled", "dead", "hung"]) {
        let mut vm = LimitedProgram::spawn_with(user_index, "", case == "allow-unpooled")?;
        match case {
            "dead" => vm.pool.service.kill(),
            "hung" => vm.pool.service.pause()?,
            _ => {}
        }
        vm.set_limit("--nproc=3:")?;
        vm.program.execute_all("set_size 512; map_untouched; mergeable 0 512").context(case)?;
    }
    Ok(())
}

#[test]
fn a_vm_that_lacks_descriptors_is_counted_and_joins_later() -> Result<()> {
    let mut vm = LimitedProgram::spawn(8)?;
    // The client raises a soft limit by itself, and only `CAP_SYS_RESOURCE` could raise a hard one again.
    vm.set_limit("--nofile=64:64")?;
    vm.program.execute_all("occupy_descriptors 3; mergeable 0 16; verify 0 16")?;
    vm.wait_until_counted("Too many open files")?;
    vm.program.execute_all("release_descriptors")?;
    vm.wait_until_pooled()
}

#[test]
fn failed_starts_leak_nothing_and_are_counted_across_a_restart() -> Result<()> {
    let mut vm = LimitedProgram::spawn(9)?;
    vm.set_limit("--nofile=256:")?;
    vm.set_limit("--nproc=2:")?;
    vm.program.execute_all("mergeable 0 16")?;
    vm.wait_until_counted("cannot start a thread")?;
    vm.pool.service.restart()?;
    vm.wait_until_counted("cannot start a thread")?;
    let pid = vm.program.process.get_pid();
    vm.pool.service.send_request(&OperatorRequest::CommandVm { pid, command: VmCommand::Evict })?;
    let status = vm.pool.wait_for_vm(VM_NAME, |status| !status.is_command_pending)?;
    assert!(status.command_error.is_some_and(|error| error.contains(JOIN_NOTICE)));
    vm.set_limit("--nproc=100:")?;
    vm.wait_until_pooled()?;
    let limit = Process::new(pid.cast_signed())?.limits()?.max_open_files.soft_limit;
    assert!(matches!(limit, procfs::process::LimitValue::Value(count) if count < 1024), "{limit:?}");
    Ok(())
}

/// The exit helper is the fifth task.
#[test]
fn an_idle_vm_has_four_added_threads_and_starts_the_others_again() -> Result<()> {
    let (mut pool, mut program) = Program::spawn_overcommitted_through(&[])?;
    let process = Process::new(program.process.get_pid().cast_signed())?;
    let wait_until_idle =
        || wait_until(TIMEOUT, "four added threads", || Ok(process.stat()?.num_threads == 1 + 4));
    wait_until_idle()?;
    program.execute_all("verify 0 128; munmap 120 8")?;
    wait_until_idle()?;
    program.execute_all("map_fixed 120 8; mergeable 120 8")?;
    pool.wait_for_mebibytes(VM_NAME, 128, 0)?;
    wait_until_idle()
}
