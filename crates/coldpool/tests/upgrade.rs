//! Running VMs outlive an upgrade and a rollback of the service. The tests need a build of release 0.1.0.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use coldpool_sim::host_memory::list_segment_inodes;
use coldpool_sim::{
    Command, ContentMix, ContentSource, Launcher, PageClass, ServiceProcess, ServiceSpec, SyntheticContent,
    VmHandle, VmSpec,
};

const PROGRAM_PATH: &str = env!("CARGO_BIN_EXE_coldpool");
const TIMEOUT: Duration = Duration::from_secs(60);
const VM_BYTES: usize = 8 << 20;

/// The launchers of release 0.1.0 and of this build.
fn create_launchers() -> Result<[Launcher; 2]> {
    let older_program =
        std::env::var_os("COLDPOOL_OLDER_PROGRAM").context("COLDPOOL_OLDER_PROGRAM is not set")?;
    Ok([Launcher::new(older_program), Launcher::new(PROGRAM_PATH)])
}

/// Each build's packaged domain: release 0.1.0 shares all pages in it, and this build isolates every VM.
fn list_default_domains(launcher: &Launcher) -> Vec<String> {
    if launcher.program == Path::new(PROGRAM_PATH) { Vec::new() } else { vec!["default".to_owned()] }
}

fn start_default_service(launcher: &Launcher, spill_directory: &tempfile::TempDir) -> Result<ServiceProcess> {
    let spec = ServiceSpec::new(1 << 30, &list_default_domains(launcher));
    ServiceProcess::start(
        launcher,
        ServiceSpec { spill_directory: Some(spill_directory.path().into()), ..spec },
    )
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
    (service.launcher, service.spec.domains) = (launcher.clone(), list_default_domains(launcher));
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
#[ignore = "needs COLDPOOL_OLDER_PROGRAM; run tools/check-guests"]
fn vms_of_the_release_keep_compressing_and_sharing_through_an_upgrade_and_a_rollback() -> Result<()> {
    let ([older, newer], directory) =
        (create_launchers()?, tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR"))?);
    let mut service = start_default_service(&older, &directory)?;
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
#[ignore = "needs COLDPOOL_OLDER_PROGRAM; run tools/check-guests"]
fn rollback_merges_no_isolated_vms_and_they_compress_again_after_the_next_upgrade() -> Result<()> {
    let ([older, newer], directory) =
        (create_launchers()?, tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR"))?);
    let mut service = start_default_service(&newer, &directory)?;
    let mut vms = [&newer, &newer, &older, &older]
        .map(|launcher| start_evicted_vm(launcher, &service))
        .into_iter()
        .collect::<Result<Vec<_>>>()?;
    let assert_separation = |vms: &[VmHandle]| {
        let segments = vms.iter().map(|vm| list_segment_inodes(vm.get_pid())).collect::<Result<Vec<_>>>()?;
        let distinct: BTreeSet<_> = segments.iter().flatten().collect();
        assert!(segments.iter().all(|inodes| !inodes.is_empty()), "{segments:?}");
        assert_eq!(distinct.len(), segments.iter().map(BTreeSet::len).sum::<usize>(), "{segments:?}");
        anyhow::Ok(segments)
    };
    assert_separation(&vms)?;

    replace_service(&mut service, &older, vms.len())?;
    service.compact(TIMEOUT)?;
    for vm in &mut vms {
        vm.execute::<usize>(&Command::Verify { pages: 0..512 })?;
        assert_eq!(vm.evict_all(Duration::from_secs(1)).unwrap_or(0), 0);
    }
    let segments = assert_separation(&vms)?;
    let service_segments = list_segment_inodes(service.get_pid().context("the service runs")?)?;
    assert!(
        segments[..2].iter().all(|inodes| inodes.is_disjoint(&service_segments)),
        "a client offered its segments"
    );
    assert_eq!(service.get_status()?.compaction.published_bytes, 0);

    replace_service(&mut service, &newer, vms.len())?;
    service.compact(TIMEOUT)?;
    vms.iter_mut().try_for_each(assert_compresses)?;
    assert_separation(&vms)?;
    vms.iter_mut().try_for_each(|vm| vm.verify_all().map(drop))
}
