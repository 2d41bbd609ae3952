//! Memory that cannot be pooled keeps running, is charged, and has its reason in the status.

use std::process::Stdio;

use anyhow::Result;

use crate::pool::{MIB, Pool, TIMEOUT};
use crate::program::{AS_NOBODY, Program, VM_NAME};

#[test]
fn shared_memory_is_refused_by_name_and_charged() -> Result<()> {
    let mut pool = Pool::start(256 * MIB)?;
    let mut program = Program::spawn(&pool, VM_NAME, &[])?;
    program.execute_all("map_shared; mergeable 0 16; verify 0 16")?;
    pool.wait_for_unpooled_reason(VM_NAME, "shared memory")?;
    pool.wait_for_mebibytes(VM_NAME, 0, 16)?;
    pool.service
        .wait_for_status(TIMEOUT, |status| status.usage.used_bytes >= status.service_bytes + 16 * MIB)?;
    assert!(program.process.read_log().contains("shared memory"));
    Ok(())
}

#[test]
fn evict_fails_for_unpooled_memory_and_names_the_reason() -> Result<()> {
    let mut pool = Pool::start(256 * MIB)?;
    let mut program = Program::spawn(&pool, VM_NAME, &[])?;
    program.execute_all("map_shared; mergeable 0 16; verify 0 16")?;
    pool.wait_for_mebibytes(VM_NAME, 0, 16)?;
    let option = format!("--runtime-dir={}", pool.service.get_runtime_directory().display());
    let mut command = pool.launcher.spawn_process(["evict", VM_NAME, &option], Stdio::null())?;
    let (status, log) = (command.wait_for_exit()?, command.read_log());
    assert!(status.code() == Some(1) && log.contains("shared memory"), "{status}: {log}");
    Ok(())
}

#[test]
fn hugetlb_memory_is_refused_by_name_and_charged() -> Result<()> {
    let mut pool = Pool::start(256 * MIB)?;
    let mut program = Program::spawn(&pool, VM_NAME, &[])?;
    program.execute_all("map_hugetlb; mergeable 0 16")?;
    pool.wait_for_unpooled_reason(VM_NAME, "hugetlb")?;
    pool.wait_for_mebibytes(VM_NAME, 0, 16).map(drop)
}

#[test]
fn a_vm_that_the_budget_refuses_attaches_once_memory_is_available() -> Result<()> {
    let mut pool = Pool::start(256 * MIB)?;
    pool.allows_unpooled = true;
    let mut programs = Vec::new();
    let refused_name = loop {
        let vm_name = format!("vm-{}", programs.len());
        let mut program = Program::spawn(&pool, &vm_name, &[])?;
        program.execute_all("map_private; mergeable 0 16")?;
        let is_refused = program.process.read_log().contains("not pooled");
        programs.push(program);
        assert!(programs.len() <= 16, "the budget admitted more memory than it has");
        if is_refused {
            break vm_name;
        }
    };
    pool.wait_for_unpooled_reason(&refused_name, "budget")?;
    pool.wait_for_mebibytes(&refused_name, 0, 16)?;
    // One VM's allowance must suffice: the retry is not charged for the memory twice.
    programs.remove(0);
    pool.wait_for_mebibytes(&refused_name, 16, 0)?;
    programs.last_mut().unwrap().execute_all("verify 0 16")
}

#[test]
fn the_device_node_serves_when_the_system_call_is_denied() -> Result<()> {
    let (_pool, mut program) = Program::spawn_evicted("deny_userfaultfd; map_private; mergeable 0 16")?;
    program.execute_all("verify 0 16")
}

#[test]
fn the_system_call_serves_when_the_device_node_is_denied() -> Result<()> {
    let mut pool = Pool::start_for_nobody(256 * MIB)?;
    let wrapper = [&AS_NOBODY[..], &["--inh-caps=+sys_ptrace", "--ambient-caps=+sys_ptrace"]].concat();
    let mut program = Program::spawn(&pool, VM_NAME, &wrapper)?;
    program.execute_all("map_private; mergeable 0 16")?;
    pool.evict_vm(VM_NAME, 16 * MIB)?;
    program.execute_all("verify 0 16")
}

#[test]
fn the_status_names_the_remedy_when_both_are_denied() -> Result<()> {
    let mut pool = Pool::start_for_nobody(256 * MIB)?;
    let mut program = Program::spawn(&pool, VM_NAME, &AS_NOBODY)?;
    program.execute_all("map_private; mergeable 0 16; verify 0 16")?;
    pool.wait_for_unpooled_reason(VM_NAME, "access to /dev/userfaultfd")?;
    pool.wait_for_mebibytes(VM_NAME, 0, 16).map(drop)
}

#[test]
fn a_statically_linked_program_runs_with_a_warning() -> Result<()> {
    let pool = Pool::start(256 * MIB)?;
    for (program, is_static) in [("/sbin/ldconfig", true), ("true", false)] {
        let arguments =
            pool.build_run_arguments(VM_NAME).into_iter().chain([program.into(), "--version".into()]);
        let mut process = pool.launcher.spawn_process(arguments, Stdio::null())?;
        assert!(process.wait_for_exit()?.success());
        assert_eq!(process.read_log().contains("statically linked"), is_static);
    }
    Ok(())
}
