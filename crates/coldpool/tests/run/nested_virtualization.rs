//! Before Linux 6.13, a VM that is offered VMX or SVM is not pooled. The vCPU is `/dev/null` behind a seccomp
//! filter that lets its requests succeed.

#![cfg(target_arch = "x86_64")]

use anyhow::Result;
use coldpool_linux::kernel::VERSION_VARIABLE;

use crate::pool::{MIB, Pool};
use crate::program::{ADVISE, Program, VM_NAME};

const VMX: &str = "1 32";
const SVM: &str = "2147483649 4";
/// The bit of each feature in the leaf of the other.
const OTHER_FEATURES: [&str; 2] = ["1 4", "2147483649 32"];

fn spawn_program(kernel_version: &str) -> Result<(Pool, Program)> {
    let pool = Pool::start(256 * MIB)?;
    let mut program =
        Program::spawn(&pool, VM_NAME, &["env", &format!("{VERSION_VARIABLE}={kernel_version}")])?;
    program.execute_all("open_device; emulate_device")?;
    Ok((pool, program))
}

#[test]
fn memory_is_released_before_the_cpuid_request_returns() -> Result<()> {
    for (command, feature) in [("set_cpuid2", VMX), ("set_cpuid2", SVM), ("set_cpuid", SVM)] {
        let (mut pool, mut program) = spawn_program("6.12.124")?;
        program.execute_all(ADVISE)?;
        pool.evict_vm(VM_NAME, 16 * MIB)?;
        program.execute_all(&format!("{command} {feature}"))?;
        assert!(!program.has_mapping_flag(" um")?, "{command} {feature}");
        program.execute_all("verify 0 16")?;
        pool.wait_for_unpooled_reason(VM_NAME, "-cpu host,-vmx,-svm")?;
        pool.wait_for_mebibytes(VM_NAME, 0, 16)?;
    }
    Ok(())
}

#[test]
fn memory_that_is_advised_after_the_cpuid_request_is_not_pooled() -> Result<()> {
    let (mut pool, mut program) = spawn_program("6.12.124")?;
    program.execute_all(&format!("set_cpuid2 {VMX}; {ADVISE}"))?;
    pool.wait_for_unpooled_reason(VM_NAME, "Linux 6.13 fixes that")?;
    pool.wait_for_mebibytes(VM_NAME, 0, 16).map(drop)
}

#[test]
fn other_features_and_later_kernels_leave_the_memory_pooled() -> Result<()> {
    for (kernel_version, features) in
        [("6.12.124", OTHER_FEATURES), ("6.16.2", [VMX, SVM]), ("6.12.0-264.9.1.el10_3.x86_64", [VMX, SVM])]
    {
        let (mut pool, mut program) = spawn_program(kernel_version)?;
        program.execute_all(&format!("{ADVISE}; set_cpuid2 {}; set_cpuid2 {}", features[0], features[1]))?;
        pool.evict_vm(VM_NAME, 16 * MIB)?;
        program.execute_all("verify 0 16")?;
    }
    Ok(())
}

#[test]
fn on_a_declined_kernel_the_program_runs_and_the_status_says_why() -> Result<()> {
    let (mut pool, mut program) = spawn_program("6.8.12")?;
    program.execute_all(&format!("{ADVISE}; verify 0 16"))?;
    pool.wait_for_unpooled_reason(VM_NAME, "Linux 6.12 or later is required")?;
    pool.wait_for_mebibytes(VM_NAME, 0, 16).map(drop)
}
