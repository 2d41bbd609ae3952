//! Running VMs outlive an upgrade and a rollback of the service. The tests need builds of the earlier releases.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result};
use coldpool_operator::HostStatus;
use coldpool_protocol::ClientStatistics;
use coldpool_sim::faults::{Environment, Host, create_vm_spec};
use coldpool_sim::host_memory::list_segment_inodes;
use coldpool_sim::{
    Command, ContentMix, ContentSource, Launcher, PageClass, ServiceProcess, ServiceSpec, SyntheticContent,
    VmHandle, VmSpec,
};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

const PROGRAM_PATH: &str = env!("CARGO_BIN_EXE_coldpool");
const TIMEOUT: Duration = Duration::from_secs(60);
const VM_BYTES: usize = 8 << 20;

/// The launchers of release 0.3.0 and of this build.
fn create_launchers() -> Result<[Launcher; 2]> {
    Ok([Launcher::find_release("0_3_0")?, Launcher::new(PROGRAM_PATH)])
}

/// Without `domains`, the service has one that isolates its VMs.
fn start_service(launcher: &Launcher, domains: &[&str], spill_directory: &TempDir) -> Result<ServiceProcess> {
    let spill_directory = Some(spill_directory.path().into());
    ServiceProcess::start(launcher, ServiceSpec { spill_directory, ..ServiceSpec::new(1 << 30, domains) })
}

/// All VMs have the same content.
fn start_evicted_vm(launcher: &Launcher, service: &ServiceProcess) -> Result<VmHandle> {
    let content = SyntheticContent { mix: ContentMix::only(PageClass::Shared), ..SyntheticContent::new(1) };
    let mut vm = VmHandle::spawn(launcher, &VmSpec::new("vm", VM_BYTES, ContentSource::Synthetic(content)))?;
    vm.attach(service.get_socket_path("default"))?;
    vm.fill()?;
    assert_eq!(vm.evict_all(TIMEOUT)?, vm.get_page_count());
    Ok(vm)
}

fn replace_service(service: &mut ServiceProcess, launcher: &Launcher, vm_count: usize) -> Result<()> {
    service.launcher = launcher.clone();
    service.restart()?;
    service.wait_for_recovery(vm_count, TIMEOUT).map(drop)
}

/// Reads every page back and evicts it again.
fn assert_compresses(vm: &mut VmHandle) -> Result<()> {
    vm.verify_all()?;
    assert_eq!(vm.evict_all(TIMEOUT)?, vm.get_page_count());
    Ok(())
}

#[test]
#[ignore = "needs an earlier release; run tools/check-release"]
fn vms_of_the_release_keep_compressing_and_sharing_through_an_upgrade_and_a_rollback() -> Result<()> {
    let ([older, newer], directory) =
        (create_launchers()?, tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR"))?);
    let mut service = start_service(&older, &["default"], &directory)?;
    let mut vms = [
        start_evicted_vm(&older, &service)?,
        start_evicted_vm(&older, &service)?,
        start_evicted_vm(&newer, &service)?,
    ];
    for launcher in [&newer, &older, &newer] {
        replace_service(&mut service, launcher, vms.len())?;
        service.compact(TIMEOUT)?;
        vms.iter_mut().try_for_each(assert_compresses)?;
        assert!(!list_segment_inodes(vms[0].get_pid())?.is_disjoint(&list_segment_inodes(vms[1].get_pid())?));
    }
    vms.iter_mut().try_for_each(|vm| vm.verify_all().map(drop))
}

#[test]
#[ignore = "needs an earlier release; run tools/check-release"]
fn rollback_charges_every_isolated_vm_and_merges_none() -> Result<()> {
    let ([older, newer], directory) =
        (create_launchers()?, tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR"))?);
    let mut service = start_service(&newer, &[], &directory)?;
    let mut vms = [&newer, &newer, &older, &older]
        .map(|launcher| start_evicted_vm(launcher, &service))
        .into_iter()
        .collect::<Result<Vec<_>>>()?;
    let assert_separation = |vms: &[VmHandle]| {
        let segments = vms.iter().map(|vm| list_segment_inodes(vm.get_pid())).collect::<Result<Vec<_>>>()?;
        let distinct: BTreeSet<_> = segments.iter().flatten().collect();
        assert!(segments.iter().all(|inodes| !inodes.is_empty()), "{segments:?}");
        assert_eq!(distinct.len(), segments.iter().map(BTreeSet::len).sum::<usize>(), "{segments:?}");
        anyhow::Ok(())
    };
    assert_separation(&vms)?;

    // The older service knows a paused VM only from this build's ledger.
    let paused_pid = Pid::from_raw(vms[0].get_pid().cast_signed()).context("the VM has a pid")?;
    kill_process(paused_pid, Signal::STOP)?;
    let result = replace_service(&mut service, &older, vms.len() - 1).and_then(|()| service.get_status());
    kill_process(paused_pid, Signal::CONT)?;
    let charges: Vec<_> = result?.domains[0].vms.iter().map(|vm| vm.usage.allowance_bytes).collect();
    assert!(charges.len() == vms.len() && charges.iter().all(|bytes| *bytes >= VM_BYTES), "{charges:?}");
    service.wait_for_recovery(vms.len(), TIMEOUT)?;
    service.compact(TIMEOUT)?;
    vms.iter_mut().try_for_each(assert_compresses)?;
    assert_separation(&vms)?;

    replace_service(&mut service, &newer, vms.len())?;
    service.compact(TIMEOUT)?;
    vms.iter_mut().try_for_each(assert_compresses)?;
    assert_separation(&vms)?;
    vms.iter_mut().try_for_each(|vm| vm.verify_all().map(drop))
}

/// Release 0.3.0 shares pages in a domain without the key, and this build isolates.
#[test]
#[ignore = "needs an earlier release; run tools/check-release"]
fn vms_of_a_domain_without_isolate_vms_keep_their_pages_and_later_ones_are_isolated() -> Result<()> {
    const CONFIG: &str = "budget = '1G'\n[[domain]]\nname = 'default'\nquota = '50%'";
    let [older, newer] = create_launchers()?;
    let have_common_segment = |first: &VmHandle, second: &VmHandle| {
        anyhow::Ok(
            !list_segment_inodes(first.get_pid())?.is_disjoint(&list_segment_inodes(second.get_pid())?),
        )
    };
    for should_lose_ledger in [false, true] {
        let mut service = ServiceProcess::start(&older, ServiceSpec::from_config(CONFIG))?;
        let mut vms = vec![start_evicted_vm(&older, &service)?, start_evicted_vm(&older, &service)?];
        assert!(have_common_segment(&vms[0], &vms[1])?);
        service.kill();
        if should_lose_ledger {
            std::fs::remove_dir_all(service.get_runtime_directory().join("ledger"))?;
        }
        service.launcher = newer.clone();
        service.restart()?;
        assert!(service.wait_for_recovery(2, TIMEOUT)?.domains[0].isolate_vms);
        vms.extend([start_evicted_vm(&newer, &service)?, start_evicted_vm(&older, &service)?]);
        service.compact(TIMEOUT)?;
        vms.iter_mut().try_for_each(assert_compresses)?;
        for (first, second) in [(0, 2), (1, 3), (2, 3)] {
            assert!(!have_common_segment(&vms[first], &vms[second])?, "VMs {first} and {second}");
        }

        service.reload_config(&format!("{CONFIG}\nisolate_vms = false"))?;
        service.wait_for_status(TIMEOUT, |status| !status.domains[0].isolate_vms)?;
        vms.extend([start_evicted_vm(&newer, &service)?, start_evicted_vm(&newer, &service)?]);
        assert!(have_common_segment(&vms[4], &vms[5])? && !have_common_segment(&vms[2], &vms[4])?);
        service.kill();
        vms.iter_mut().try_for_each(|vm| vm.verify_all().map(drop))?;
    }
    Ok(())
}

/// Returns the format versions of the segments that `vm` holds.
#[test]
#[ignore = "needs an earlier release; run tools/check-release"]
fn records_on_disk_survive_a_rollback() -> Result<()> {
    const GUEST_BYTES: usize = 128 << 20;
    const LOW_BUDGET_BYTES: usize = 48 << 20;
    let ([older, newer], directory) =
        (create_launchers()?, tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR"))?);
    let mut service = start_service(&newer, &[], &directory)?;
    let content = SyntheticContent { mix: ContentMix::only(PageClass::Private), ..SyntheticContent::new(1) };
    let mut vm = VmHandle::spawn(&newer, &VmSpec::new("vm", GUEST_BYTES, ContentSource::Synthetic(content)))?;
    vm.attach(service.get_socket_path("default"))?;
    vm.fill()?;
    // The second pass spills the blocks that the older service has written.
    for rollback_budget_bytes in [1 << 30, LOW_BUDGET_BYTES] {
        vm.evict_all(TIMEOUT)?;
        service.spec.budget_bytes = LOW_BUDGET_BYTES;
        replace_service(&mut service, &newer, 1)?;
        let is_within_budget = |status: &HostStatus| status.committed_bytes <= status.budget_bytes;
        service.wait_for_status(TIMEOUT, |status| {
            is_within_budget(status) && status.usage.statistics.spilled_bytes > 0
        })?;
        service.spec.budget_bytes = rollback_budget_bytes;
        replace_service(&mut service, &older, 1)?;
        service.wait_for_status(TIMEOUT, |status| {
            is_within_budget(status)
                && (status.usage.statistics.spilled_bytes == 0) == (rollback_budget_bytes > GUEST_BYTES)
        })?;
        vm.verify_all()?;
    }
    Ok(())
}

fn list_segment_versions(vm: &VmHandle) -> Result<BTreeSet<u8>> {
    let is_segment = |path: &std::path::PathBuf| {
        std::fs::read_link(path).is_ok_and(|target| target.to_string_lossy().contains("coldpool-segment"))
    };
    let paths = std::fs::read_dir(format!("/proc/{}/fd", vm.get_pid()))?.flatten().map(|entry| entry.path());
    Ok(paths.filter(is_segment).filter_map(|path| std::fs::read(path).ok()?.get(8).copied()).collect())
}

#[test]
#[ignore = "needs an earlier release; run tools/check-release"]
fn clients_of_both_segment_formats_evict_in_one_domain_through_an_upgrade_and_a_rollback() -> Result<()> {
    let (older, newer) = (Launcher::find_release("0_3_0")?, Launcher::new(PROGRAM_PATH));
    for isolates_vms in [false, true] {
        let config = format!("budget = '1G'\n[[domain]]\nname = 'default'\nisolate_vms = {isolates_vms}");
        let mut service = ServiceProcess::start(&newer, ServiceSpec::from_config(&config))?;
        let mut vms = Vec::new();
        for (launcher, seed) in [&newer, &older, &newer, &older].into_iter().zip(1..) {
            let content = ContentSource::Synthetic(SyntheticContent::new(seed));
            vms.push(VmHandle::spawn(launcher, &VmSpec::new("vm", 4 * VM_BYTES, content))?);
        }
        for vm in &mut vms {
            vm.attach(service.get_socket_path("default"))?;
            vm.fill()?;
            vm.evict_all(TIMEOUT)?;
        }
        assert!(list_segment_versions(&vms[0])?.contains(&2));
        for launcher in [&newer, &older, &newer, &older] {
            service.launcher = launcher.clone();
            service.restart()?;
            service.wait_for_recovery(vms.len(), TIMEOUT)?;
            service.compact(TIMEOUT)?;
            // A third of the pages dies, so that the next service finds garbage in the segments of this one.
            for vm in &mut vms {
                let pages = 0..vm.get_page_count() / 3;
                vm.execute::<()>(&Command::Rewrite { pages: pages.clone(), class: PageClass::Private })?;
                assert!(vm.evict_all(TIMEOUT)? >= pages.len());
            }
            service.compact(TIMEOUT)?;
            assert!(list_segment_versions(&vms[0])?.contains(&2));
            assert_eq!(list_segment_versions(&vms[1])?, BTreeSet::from([1]));
            assert_eq!(service.get_status()?.usage.statistics.rejected_delivery_count, 0);
        }
        service.kill();
        vms.iter_mut().try_for_each(|vm| vm.verify_all().map(drop))?;
    }
    Ok(())
}

/// Guests of twice the budget, one with this build's client, run through an upgrade, a rollback and another upgrade.
/// The host's monitor checks the budget, and that isolated VMs share no segment.
fn check_full_host(isolates_vms: bool) -> Result<()> {
    const VM_COUNT: usize = 4;
    const GUEST_BYTES: usize = 128 << 20;
    let [older, newer] = create_launchers()?;
    let disk_directory = env!("CARGO_TARGET_TMPDIR").into();
    let environment = Environment { launcher: older.clone(), disk_directory, isolates_vms };
    let mut host = Host::start(&environment, VM_COUNT * GUEST_BYTES / 2, true)?;
    let mut fleet = host.attach_vms((1..VM_COUNT).map(|index| create_vm_spec(index, GUEST_BYTES)))?;
    let mut newer_vm = VmHandle::spawn(&newer, &create_vm_spec(0, GUEST_BYTES))?;
    host.monitor.watch_vm(newer_vm.get_pid(), 0)?;
    newer_vm.attach(host.get_socket_path(0))?;
    fleet.push(newer_vm);
    for launcher in [&newer, &older, &newer] {
        host.kill_service();
        fleet.fill_all()?;
        let statistics: Vec<ClientStatistics> = fleet.execute_all(|_, _| Command::GetStatistics)?;
        assert!(statistics.iter().any(|vm| vm.spilled_bytes > 0), "the host is not full");
        host.service.launcher = launcher.clone();
        host.restart_service()?;
        let status = host.service.wait_for_recovery(VM_COUNT, TIMEOUT)?;
        for vm in fleet.iter_mut() {
            vm.execute::<()>(&Command::Rewrite { pages: 0..1024, class: PageClass::Private })?;
            assert!(
                vm.evict_all(TIMEOUT)? > 0,
                "{} evicts nothing under {}",
                vm.get_spec().name,
                status.version
            );
        }
        assert!(host.service.compact(TIMEOUT)?.compaction.published_bytes > 0);
        fleet.verify_all()?;
    }
    host.monitor.get_report().map(drop)
}

#[test]
#[ignore = "needs an earlier release; run tools/check-release"]
fn full_sharing_host_keeps_its_pages_and_its_budget() -> Result<()> {
    check_full_host(false)
}

#[test]
#[ignore = "needs an earlier release; run tools/check-release"]
fn full_isolating_host_keeps_its_pages_and_its_budget_and_merges_no_vms() -> Result<()> {
    check_full_host(true)
}
