//! Calls that must restore more than the allowance while the service cannot grant it.

use anyhow::{Result, ensure};
use coldpool_sim::wait_until;
use coldpool_testbed::expect_failure;

use crate::pool::{MIB, Pool, TIMEOUT};
use crate::program::Program;

const WAIT_MESSAGE: &str = "waits for the service";

/// Sends `command`, and restarts the service with `budget_bytes` once that waits. Returns the command's errno.
fn execute_across_restart(
    pool: &mut Pool,
    program: &mut Program,
    command: &str,
    budget_bytes: usize,
) -> Result<i32> {
    program.send_command(command)?;
    wait_until(TIMEOUT, "an answer or a wait", || {
        Ok(program.has_answer()? || program.process.read_log().contains(WAIT_MESSAGE))
    })?;
    pool.service.spec.budget_bytes = budget_bytes;
    pool.service.restart()?;
    program.receive_errno(command)
}

/// Fails unless `command` succeeds once a service with room for the whole program runs, and the memory is intact.
fn check_call_waits(pool: &mut Pool, program: &mut Program, command: &str) -> Result<()> {
    let errno = execute_across_restart(pool, program, command, 512 * MIB)?;
    program.execute_all("verify 0 128")?;
    ensure!(errno == 0, "{command:?} failed with errno {errno}: {}", program.process.read_log());
    Ok(())
}

#[test]
fn a_call_that_lacks_memory_waits_while_the_service_is_down() -> Result<()> {
    for command in ["run_child fork", "mprotect 0 128 1", "mlock 0 128", "grow", "unmergeable 0 128"] {
        let (mut pool, mut program) = Program::spawn_overcommitted()?;
        pool.service.kill();
        check_call_waits(&mut pool, &mut program, command)?;
    }
    Ok(())
}

#[test]
fn fork_succeeds_just_after_a_restart_of_the_service() -> Result<()> {
    let (mut pool, mut program) = Program::spawn_overcommitted()?;
    // The client must not reconnect before the call.
    program.process.pause()?;
    pool.service.spec.budget_bytes = 512 * MIB;
    pool.service.restart()?;
    program.send_command("run_child fork")?;
    program.process.resume()?;
    assert_eq!(program.receive_errno("run_child fork")?, 0, "{}", program.process.read_log());
    Ok(())
}

#[test]
fn a_waiting_call_fails_if_the_restarted_service_has_no_room() -> Result<()> {
    let (mut pool, mut program) = Program::spawn_overcommitted()?;
    pool.service.kill();
    assert_eq!(execute_across_restart(&mut pool, &mut program, "run_child fork", 96 * MIB)?, libc::ENOMEM);
    assert_eq!(program.process.read_log().matches(WAIT_MESSAGE).count(), 1);
    program.execute_all("verify 0 128")
}

#[test]
fn known_issue_a_call_that_lacks_memory_fails_beside_a_hung_service_and_in_qemu() -> Result<()> {
    let symptom = format!("failed with errno {}:", libc::ENOMEM);
    let (mut pool, mut program) = Program::spawn_overcommitted()?;
    pool.service.pause()?;
    expect_failure(&symptom, check_call_waits(&mut pool, &mut program, "run_child fork"))?;

    let (mut pool, mut program) =
        Program::spawn_overcommitted_through(&["bash", "-c", r#"exec -a qemu-system-test "$0""#])?;
    pool.service.kill();
    expect_failure(&symptom, check_call_waits(&mut pool, &mut program, "unmergeable 0 128"))
}

#[test]
fn a_waiting_call_fails_if_the_service_returns_without_the_domain() -> Result<()> {
    let (mut pool, mut program) = Program::spawn_overcommitted()?;
    pool.service.kill();
    pool.service.spec.domains = vec!["other".to_owned()];
    assert_eq!(execute_across_restart(&mut pool, &mut program, "run_child fork", 512 * MIB)?, libc::ENOMEM);
    program.execute_all("verify 0 128")
}
