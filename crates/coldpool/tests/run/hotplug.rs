//! RAM that a running VM adds while the service is down stays within the budget.

use std::fs;

use anyhow::{Result, ensure};
use coldpool_sim::wait_until;

use crate::pool::{MIB, Pool, TIMEOUT};
use crate::program::{Program, VM_NAME};

const BUDGET_MEBIBYTES: usize = 96;

fn sum_registered_mebibytes(program: &Program) -> Result<usize> {
    let smaps = fs::read_to_string(format!("/proc/{}/smaps", program.process.get_pid()))?;
    let (mut mapping_kib, mut total_kib) = (0, 0);
    for line in smaps.lines() {
        if let Some(size) = line.strip_prefix("Size:") {
            mapping_kib = size.trim_end_matches("kB").trim().parse()?;
        } else if line.starts_with("VmFlags:") && line.contains(" um") && !line.contains(" dd") {
            total_kib += mapping_kib;
        }
    }
    Ok(total_kib / 1024)
}

/// The VM's allowance is too small even for the metadata of its new RAM.
fn check_hotplug(is_killed: bool, is_preallocated: bool) -> Result<()> {
    let mut pool = Pool::start_with_spill_directory(BUDGET_MEBIBYTES * MIB)?;
    let mut program = Program::spawn(&pool, VM_NAME, &[])?;
    program.execute_all("set_size 1; map_private; mergeable 0 1; ppoll")?;
    pool.wait_for_mebibytes(VM_NAME, 1, 0)?;
    match is_killed {
        true => pool.service.kill(),
        false => pool.service.pause()?,
    }
    program.execute_all("set_size 128; map_untouched; mergeable 0 128")?;
    // QEMU advises a backend in this order.
    program.execute_all("hugepage 0 128; dontfork 0 128; mergeable 0 128")?;
    if is_preallocated {
        program.execute_all("fill")?;
    }
    let is_limited = |program: &Program| anyhow::Ok(program.measure_mebibytes()? < BUDGET_MEBIBYTES / 2);
    wait_until(TIMEOUT, "the new RAM to be pooled", || {
        Ok(sum_registered_mebibytes(&program)? == 129 && is_limited(&program)?)
    })?;
    program.execute_all("fill; verify 0 128")?;
    ensure!(is_limited(&program)?, "{}", program.process.read_log());

    match is_killed {
        true => pool.service.restart()?,
        false => pool.service.resume()?,
    }
    pool.wait_for_mebibytes(VM_NAME, 129, 0)?;
    pool.evict_vm(VM_NAME, 16 * MIB)?;
    program.execute_all("verify 0 128; munmap 0 128")?;
    pool.wait_for_mebibytes(VM_NAME, 1, 0).map(drop)
}

#[test]
fn ram_that_is_added_beside_a_dead_service_stays_within_the_budget() -> Result<()> {
    check_hotplug(true, false)
}

#[test]
fn ram_that_is_added_beside_a_paused_service_stays_within_the_budget() -> Result<()> {
    check_hotplug(false, false)
}

#[test]
fn ram_that_is_filled_while_the_service_is_silent_returns_to_the_budget() -> Result<()> {
    check_hotplug(false, true)
}
