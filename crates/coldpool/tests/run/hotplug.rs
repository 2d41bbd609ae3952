//! RAM that a running VM adds stays within the budget, whatever the service does.

use std::fs;

use anyhow::{Context, Result, ensure};
use coldpool_sim::{ServiceSpec, wait_until};
use tempfile::TempDir;

use crate::pool::{MIB, PROGRAM_PATH, Pool, TIMEOUT};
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

/// Starts a VM of 1 MiB in a pool whose reservations take no disk space.
fn spawn_on_thin_spill_file(wrapper: &[&str]) -> Result<(TempDir, Pool, Program)> {
    spawn_with_options(wrapper, &[])
}

fn spawn_with_options(wrapper: &[&str], options: &[&str]) -> Result<(TempDir, Pool, Program)> {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR"))?;
    let spec = ServiceSpec {
        spill_directory: Some(directory.path().into()),
        extra_arguments: ["--spill-thin"].iter().chain(options).map(ToString::to_string).collect(),
        ..ServiceSpec::new(BUDGET_MEBIBYTES * MIB, &["test"])
    };
    let mut pool = Pool::start_with(PROGRAM_PATH.as_ref(), spec)?;
    let mut program = Program::spawn(&pool, VM_NAME, wrapper)?;
    program.execute_all("set_size 1; map_private; mergeable 0 1; ppoll")?;
    pool.wait_for_mebibytes(VM_NAME, 1, 0)?;
    Ok((directory, pool, program))
}

fn wait_for_registration(program: &Program, mebibytes: usize) -> Result<()> {
    wait_until(TIMEOUT, "the new RAM to be pooled", || Ok(sum_registered_mebibytes(program)? == mebibytes))
}

/// Plugs in `size_mebibytes` of untouched RAM beside a dead service. The VM borrows allowance for their metadata.
fn spawn_with_loan(size_mebibytes: usize) -> Result<(TempDir, Pool, Program)> {
    let (directory, mut pool, mut program) = spawn_on_thin_spill_file(&[])?;
    pool.service.kill();
    program
        .execute_all(&format!("set_size {size_mebibytes}; map_untouched; mergeable 0 {size_mebibytes}"))?;
    wait_for_registration(&program, size_mebibytes + 1)?;
    Ok((directory, pool, program))
}

#[test]
fn an_unplug_ends_the_loan_for_its_ram() -> Result<()> {
    let (_directory, _pool, mut program) = spawn_with_loan(4096)?;
    program.execute_all("set_size 64; fill; munmap 64 4032; fill; verify 0 64")?;
    wait_until(TIMEOUT, "the VM to spill its excess", || Ok(program.measure_mebibytes()? < 16))?;
    program.execute_all("verify 0 64")
}

#[test]
fn a_loan_that_no_grant_repays_is_charged() -> Result<()> {
    let (_directory, mut pool, mut program) = spawn_with_loan(8192)?;
    program.execute_all("set_size 64; fill")?;
    pool.service.restart()?;
    let vm = pool.wait_for_unpooled_reason(VM_NAME, "has not admitted")?;
    ensure!(vm.usage.allowance_bytes + vm.usage.unpooled_bytes > BUDGET_MEBIBYTES * MIB, "{vm:?}");
    program.execute_all("munmap 64 8128; verify 0 64")?;
    pool.wait_for_mebibytes(VM_NAME, 65, 0).map(drop)
}

#[test]
fn backends_do_not_each_wait_for_a_paused_service() -> Result<()> {
    // A wait of 500 ms for each would exceed `TIMEOUT`.
    const BACKEND_COUNT: usize = 400;
    let (_directory, mut pool, mut program) = spawn_on_thin_spill_file(&[])?;
    pool.service.pause()?;
    program.execute_all(&format!("set_size {}; map_untouched", 2 * BACKEND_COUNT))?;
    (0..BACKEND_COUNT).try_for_each(|index| program.execute_all(&format!("mergeable {} 1", 2 * index)))?;
    wait_for_registration(&program, BACKEND_COUNT + 1)?;
    pool.service.resume()?;
    pool.wait_for_mebibytes(VM_NAME, BACKEND_COUNT + 1, 0).map(drop)
}

#[test]
fn ram_that_fits_on_the_disk_is_pooled_right_after_ram_that_did_not() -> Result<()> {
    let (_directory, mut pool, mut program) = spawn_on_thin_spill_file(&["prlimit", "--fsize=536870912"])?;
    pool.service.kill();
    program.execute_all("set_size 1024; map_untouched; mergeable 0 1024")?;
    wait_until(TIMEOUT, "the reservation to fail", || Ok(program.process.read_log().contains("not pooled")))?;
    program.execute_all("munmap 0 1024; set_size 16; map_untouched; mergeable 0 16")?;
    wait_for_registration(&program, 17)?;
    program.execute_all("fill; verify 0 16")
}

/// Plugs in `backend_count` backends with QEMU's calls and preallocates each at once.
fn check_preallocation_peak(
    program: &mut Program,
    backend_count: usize,
    mebibytes: usize,
    max_mebibytes: usize,
) -> Result<()> {
    for _ in 0..backend_count {
        program.execute_all(&format!("set_size {mebibytes}; map_untouched"))?;
        for advice in ["mergeable", "hugepage", "dontfork", "mergeable"] {
            program.execute_all(&format!("{advice} 0 {mebibytes}"))?;
        }
        program.execute_all("fill")?;
    }
    let process = procfs::process::Process::new(program.process.get_pid().cast_signed())?;
    let peak_kib = process.status()?.vmhwm.context("the process has no VmHWM")?;
    let peak_mebibytes = usize::try_from(peak_kib)? / 1024;
    ensure!(peak_mebibytes < max_mebibytes, "the peak of {peak_mebibytes} MiB exceeds {max_mebibytes}");
    program.execute_all(&format!("verify 0 {mebibytes}"))
}

#[test]
fn plugged_ram_is_limited_from_its_advice_beside_a_paused_service() -> Result<()> {
    for (backend_count, mebibytes) in [(1, 48), (4, 12)] {
        let (_directory, mut pool, mut program) = spawn_on_thin_spill_file(&[])?;
        pool.service.pause()?;
        check_preallocation_peak(&mut program, backend_count, mebibytes, 40)?;
    }
    Ok(())
}

/// A busy machine can hide a short time without a limit, so several VMs try.
#[test]
fn plugged_ram_that_is_filled_right_after_its_advice_is_limited() -> Result<()> {
    for _ in 0..30 {
        let (_directory, mut pool, mut program) = spawn_on_thin_spill_file(&[])?;
        pool.service.pause()?;
        program.execute_all("set_size 48; map_untouched; mergeable 0 48; fill")?;
        let process = procfs::process::Process::new(program.process.get_pid().cast_signed())?;
        let peak_mebibytes = process.status()?.vmhwm.unwrap_or(0) / 1024;
        ensure!(peak_mebibytes < 40, "the peak of {peak_mebibytes} MiB exceeds the allowance and the loan");
    }
    Ok(())
}

#[test]
fn plugged_ram_beyond_max_overcommit_is_limited_and_counts_toward_it() -> Result<()> {
    const PLUGGED_MEBIBYTES: usize = BUDGET_MEBIBYTES * 2;
    let (_directory, mut pool, mut program) = spawn_with_options(&[], &["--max-overcommit=1.5"])?;
    // The margin is for the program's own code and data.
    check_preallocation_peak(&mut program, 1, PLUGGED_MEBIBYTES, BUDGET_MEBIBYTES + 24)?;
    pool.wait_for_vm(VM_NAME, |vm| vm.usage.statistics.region_bytes == (PLUGGED_MEBIBYTES + 1) * MIB)?;
    pool.service.wait_for_status(TIMEOUT, |status| status.admissible_bytes == 0)?;
    program.execute_all(&format!("munmap 0 {PLUGGED_MEBIBYTES}"))?;
    pool.service.wait_for_status(TIMEOUT, |status| status.admissible_bytes > 0).map(drop)
}

#[test]
fn guest_pages_do_not_occupy_the_loan_for_metadata() -> Result<()> {
    let (_directory, _pool, mut program) = spawn_with_loan(16384)?;
    program.execute_all("set_size 128; fill; verify 0 128")?;
    let mebibytes = program.measure_mebibytes()?;
    ensure!(mebibytes < BUDGET_MEBIBYTES / 2, "the VM has {mebibytes} MiB");
    Ok(())
}

/// Plugs 16 GiB into a VM after it has run `commands`, beside a second VM that fills most of the budget.
fn plug_refused_ram(commands: &str) -> Result<(TempDir, Pool, [Program; 2])> {
    let (directory, mut pool, mut program) = spawn_with_options(&[], &["--max-overcommit=2"])?;
    let mut other_program = Program::spawn(&pool, "other", &[])?;
    other_program.execute_all("set_size 56; map_untouched; mergeable 0 56")?;
    pool.wait_for_vm("other", |vm| vm.usage.allowance_bytes > 60 * MIB)?;
    other_program.execute_all("fill")?;
    pool.wait_for_vm("other", |vm| vm.usage.statistics.resident_bytes >= 48 * MIB)?;
    program.execute_all(&format!("{commands}set_size 16384; map_untouched; mergeable 0 16384"))?;
    pool.wait_for_vm(VM_NAME, |vm| vm.usage.statistics.region_bytes > 16384 * MIB)?;
    Ok((directory, pool, [program, other_program]))
}

#[test]
fn untouched_metadata_of_refused_ram_gets_no_share_of_the_budget() -> Result<()> {
    let (_directory, mut pool, _programs) = plug_refused_ram("")?;
    // The other VM would spill meanwhile, until each had about 30 MiB.
    std::thread::sleep(std::time::Duration::from_secs(3));
    let allowance_bytes = pool.wait_for_vm(VM_NAME, |_| true)?.usage.allowance_bytes;
    ensure!(allowance_bytes < 24 * MIB, "the VM has an allowance of {allowance_bytes} bytes");
    Ok(())
}

#[test]
fn known_issue_metadata_of_refused_ram_makes_another_vm_spill() -> Result<()> {
    // The service cannot tell the process's other memory from the metadata.
    let (_directory, mut pool, _programs) = plug_refused_ram("set_size 32; map_private; ")?;
    let result = match pool.wait_for_vm("other", |vm| vm.usage.statistics.resident_bytes < 48 * MIB) {
        Ok(_) => Err(anyhow::anyhow!("untouched RAM has displaced another VM")),
        Err(_) => Ok(()),
    };
    coldpool_testbed::expect_failure("has displaced another VM", result)
}
