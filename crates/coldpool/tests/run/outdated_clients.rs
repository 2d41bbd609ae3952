//! Programs that were started by a release whose client the service refuses.

use anyhow::{Context, Result, ensure};
use coldpool_operator::VmStatus;
use coldpool_sim::{Launcher, ServiceSpec};

use crate::pool::{MIB, PROGRAM_PATH, Pool, TIMEOUT};
use crate::program::Program;

/// Waits until the VM is refused for its age, and charged for at least `size_mib`.
fn wait_for_refusal(pool: &mut Pool, vm_name: &str, size_mib: usize) -> Result<VmStatus> {
    let is_expected = |vm: &&VmStatus| {
        vm.name.as_str() == vm_name
            && vm.eviction_blocker.as_ref().is_some_and(|text| text.contains("older than release 0.3.0"))
            && vm.usage.allowance_bytes + vm.usage.unpooled_bytes >= size_mib * MIB
    };
    let status = pool
        .service
        .wait_for_status(TIMEOUT, |status| status.domains[0].vms.iter().any(|vm| is_expected(&vm)))?;
    let vms = &status.domains[0].vms;
    ensure!(vms.iter().filter(|vm| vm.name.as_str() == vm_name).count() == 1, "{vms:?}");
    let vm = vms.iter().find(is_expected).cloned().context("the VM is absent")?;
    ensure!(vm.usage.allowance_bytes + vm.usage.unpooled_bytes < 2 * size_mib * MIB, "{vm:?}");
    Ok(vm)
}

/// The older VM has direct I/O that rules out spilling, so it survives only if it keeps its whole allowance while the
/// upgrade adds a spill directory, and later VMs overcommit the host.
fn check_upgrade(version: &str, should_lose_ledger: bool) -> Result<()> {
    let older = Launcher::find_release(version)?;
    let mut pool = Pool::start_with(&older.program, ServiceSpec::new(512 * MIB, &["test"]))?;
    let mut older_vm = Program::spawn(&pool, "older", &[])?;
    older_vm.execute_all("set_size 256; map_private; mergeable 0 256")?;
    pool.evict_vm("older", 256 * MIB)?;
    let directory = pool.scratch_directory.path().display();
    older_vm.execute_all(&format!("mount_overlay {directory}; open_direct disk"))?;

    pool.service.kill();
    if should_lose_ledger {
        std::fs::remove_dir_all(pool.service.get_runtime_directory().join("ledger"))?;
    }
    let spill_directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR"))?;
    pool.service.spec.spill_directory = Some(spill_directory.path().into());
    pool.service.launcher = Launcher::new(PROGRAM_PATH);
    pool.service.restart()?;
    assert!(wait_for_refusal(&mut pool, "older", 256)?.usage.object_bytes > 0);

    let mut late_vm = Program::spawn(&pool, "late", &[])?;
    late_vm.execute_all("set_size 32; map_private; mergeable 0 32")?;
    wait_for_refusal(&mut pool, "late", 32)?;
    drop(late_vm);

    pool.launcher = Launcher::new(PROGRAM_PATH);
    let mut newer_vms = [Program::spawn(&pool, "first", &[])?, Program::spawn(&pool, "second", &[])?];
    for vm in &mut newer_vms {
        vm.execute_all("set_size 128; map_untouched; mergeable 0 128; fill")?;
    }
    older_vm.execute_all("verify 0 256; fill; verify 0 256")?;
    let total_mib =
        newer_vms.iter().chain([&older_vm]).map(Program::measure_mebibytes).sum::<Result<usize>>()?;
    assert!(total_mib < 512, "{total_mib} MiB");
    wait_for_refusal(&mut pool, "older", 256)?;
    drop(older_vm);
    pool.service.wait_for_status(TIMEOUT, |status| status.domains[0].vms.len() == 2)?;
    newer_vms.iter_mut().try_for_each(|vm| vm.execute_all("verify 0 128"))
}

#[test]
#[ignore = "needs earlier releases; run tools/check-release"]
fn vm_of_an_outdated_release_is_refused_keeps_its_pages_and_stays_charged() -> Result<()> {
    for (version, should_lose_ledger) in
        [("0_1_0", false), ("0_1_0", true), ("0_2_0", false), ("0_2_0", true)]
    {
        check_upgrade(version, should_lose_ledger)
            .with_context(|| format!("{version}, {should_lose_ledger}"))?;
    }
    Ok(())
}
