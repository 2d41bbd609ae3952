//! What a restarted service knows of VMs after their ledger, domain, user or namespace has changed.

use std::fs;
use std::os::unix::fs::{chown, symlink};
use std::process::{Command, Stdio};

use anyhow::Result;
use coldpool_protocol::HostMarker;
use coldpool_sim::host_memory::list_segment_inodes;
use coldpool_sim::{Launcher, ServiceProcess, ServiceSpec, VmHandle, wait_until};
use coldpool_testbed::PageClass;
use procfs::process::Process;

use crate::service_faults::create_shell_launcher;
use crate::socket_access::create_user_launcher;
use crate::support::*;

const SHARING_KEY: &str = "isolate_vms = false";
const LARGE_VM_BYTES: usize = 96 * MIB;

/// The budget has capacity for one VM of [`LARGE_VM_BYTES`]. Domain `b` always exists.
fn create_spec(domain_keys: Option<&str>) -> ServiceSpec {
    let domain = domain_keys.map_or(String::new(), |keys| format!("[[domain]]\nname = 'a'\n{keys}"));
    ServiceSpec::from_config(&format!("budget = '176M'\n[[domain]]\nname = 'b'\n{domain}"))
}

fn start_domain(keys: &str) -> Result<ServiceProcess> {
    ServiceProcess::start(&Launcher::new(PROGRAM), create_spec(Some(keys)))
}

fn restart_without(service: &mut ServiceProcess, directories: &[&str]) -> Result<()> {
    service.kill();
    directories.iter().try_for_each(|name| fs::remove_dir_all(service.get_runtime_directory().join(name)))?;
    service.restart()
}

fn start_large_vm(service: &ServiceProcess, launcher: &Launcher) -> Result<VmHandle> {
    let mut vm = VmHandle::spawn(launcher, &create_vm_spec("large", LARGE_VM_BYTES))?;
    vm.attach(service.get_socket_path("a"))?;
    Ok(vm)
}

#[track_caller]
fn assert_budget_is_full(service: &ServiceProcess) {
    let error = spawn_vm("late", LARGE_VM_BYTES).unwrap().attach(service.get_socket_path("b")).unwrap_err();
    assert!(format!("{error:#}").contains("the host budget has no capacity"), "{error:#}");
}

#[test]
fn paused_vm_whose_name_is_cut_within_a_character_is_charged_without_a_ledger() -> Result<()> {
    let (mut service, directory) = (start_domain(SHARING_KEY)?, tempfile::tempdir()?);
    let program = directory.path().join("\u{e9}".repeat(8));
    symlink(PROGRAM, &program)?;
    let mut vm = start_large_vm(&service, &Launcher::new(program))?;
    vm.pause()?;
    restart_without(&mut service, &["ledger"])?;
    assert_budget_is_full(&service);
    Ok(())
}

#[test]
fn vm_of_a_removed_domain_is_charged_without_a_ledger_until_it_exits() -> Result<()> {
    let mut service = start_domain(SHARING_KEY)?;
    let vm = start_large_vm(&service, &Launcher::new(PROGRAM))?;
    service.spec = create_spec(None);
    for _ in 0..2 {
        restart_without(&mut service, &["ledger"])?;
        assert_budget_is_full(&service);
    }
    drop(vm);
    service.wait_for_status(TIMEOUT, |status| status.admissible_bytes >= LARGE_VM_BYTES).map(drop)
}

#[test]
fn vm_beyond_a_lowered_quota_is_charged_without_a_ledger_as_it_grows() -> Result<()> {
    let mut service = start_domain(SHARING_KEY)?;
    let mut vm = start_large_vm(&service, &Launcher::new(PROGRAM))?;
    service.spec = create_spec(Some(&format!("quota = '8M'\n{SHARING_KEY}")));
    restart_without(&mut service, &["ledger"])?;
    service.wait_for_recovery(1, TIMEOUT)?;
    vm.fill()?;
    service.wait_for_status(TIMEOUT, |status| status.committed_bytes >= LARGE_VM_BYTES)?;
    assert_budget_is_full(&service);
    Ok(())
}

/// Returns two evicted VMs of domain `a` that hold the same segments.
fn start_sharing_vms(service: &mut ServiceProcess) -> Result<[VmHandle; 2]> {
    let vms = [start_vm(service, "a", "first")?, start_vm(service, "a", "second")?];
    vms.iter().for_each(|vm| evict_vm(service, vm));
    assert_eq!(list_segment_inodes(vms[0].get_pid())?, list_segment_inodes(vms[1].get_pid())?);
    Ok(vms)
}

#[test]
fn shared_segments_are_charged_once_and_not_copied_without_a_runtime_directory() -> Result<()> {
    let mut service = start_domain(SHARING_KEY)?;
    let mut vms = start_sharing_vms(&mut service)?;
    let object_bytes = service.get_status()?.usage.object_bytes;
    for directories in [&["ledger", "domains"][..], &[]] {
        restart_without(&mut service, directories)?;
        service.wait_for_recovery(2, TIMEOUT)?;
        assert_eq!(service.compact(TIMEOUT)?.usage.object_bytes, object_bytes);
    }
    vms.iter_mut().try_for_each(|vm| vm.verify_all().map(drop))?;
    drop(vms);
    service.wait_for_status(TIMEOUT, |status| status.usage.object_bytes == 0).map(drop)
}

#[test]
fn isolated_vm_of_a_removed_domain_joins_no_later_one_through_a_restart() -> Result<()> {
    let mut service = start_domain("isolate_vms = true")?;
    let mut vm = start_vm(&service, "a", "vm")?;
    for domain_keys in [None, Some("isolate_vms = true")] {
        service.spec = create_spec(domain_keys);
        service.restart()?;
    }
    let status = service.wait_for_recovery(1, TIMEOUT)?;
    assert!(status.domains.iter().all(|domain| domain.is_removed || domain.vms.is_empty()));
    run_against(&service, &["evict", "vm"]).assert_failure("domain was removed");
    vm.verify_all().map(drop)
}

#[test]
fn vm_is_charged_once_after_the_service_has_left_its_pid_namespace() -> Result<()> {
    let wrapper = ["unshare", "--pid", "--mount-proc", "--kill-child"].map(Into::into).into();
    let mut service = ServiceProcess::start(
        &Launcher { wrapper, ..Launcher::new(PROGRAM) },
        create_spec(Some(SHARING_KEY)),
    )?;
    let _vm = start_vm(&service, "a", "vm")?;
    service.kill();
    let lock = fs::File::open(service.get_runtime_directory().join("lock"))?;
    wait_until(TIMEOUT, "the exit of the namespace", || Ok(lock.try_lock().is_ok()))?;
    lock.unlock()?;
    service.launcher = Launcher::new(PROGRAM);
    service.restart()?;
    assert_eq!(service.wait_for_recovery(1, TIMEOUT)?.unknown_client_bytes, 0);
    Ok(())
}

#[test]
fn unprivileged_service_takes_over_the_vms_and_segments_of_one_of_root() -> Result<()> {
    const SERVICE_UID: u32 = 61_001;
    let launchers = [create_shell_launcher("umask 077"), create_user_launcher(SERVICE_UID)];
    let mut service = ServiceProcess::start(&launchers[0], create_spec(None))?;
    service.kill();
    run_command(
        Command::new("chown").args(["-R", &SERVICE_UID.to_string()]).arg(service.get_runtime_directory()),
    )
    .assert_success();
    service.spec = create_spec(Some(SHARING_KEY));
    service.restart()?;
    let mut vms = Vec::from(start_sharing_vms(&mut service)?);
    // Release 0.2.0 left its records to root.
    let record = fs::read_dir(service.get_runtime_directory().join("ledger"))?.next().unwrap()?;
    chown(record.path(), Some(0), None)?;

    service.launcher = launchers[1].clone();
    service.restart()?;
    service.wait_for_recovery(2, TIMEOUT)?;
    vms.push(start_vm(&service, "a", "third")?);
    evict_vm(&service, &vms[2]);
    assert_eq!(list_segment_inodes(vms[2].get_pid())?, list_segment_inodes(vms[0].get_pid())?);
    for vm in &mut vms {
        vm.verify_all()?;
        vm.fill()?;
        evict_vm(&service, vm);
    }
    Ok(())
}

#[test]
fn process_without_a_client_is_not_charged_for_having_the_pid_of_a_lost_record() -> Result<()> {
    let mut service = start_domain(SHARING_KEY)?;
    let mut vm = start_vm(&service, "a", "vm")?;
    let record_path = fs::read_dir(service.get_runtime_directory().join("ledger"))?.next().unwrap()?.path();
    // The service cannot create the record again through this link.
    let link_path = service.get_runtime_directory().join("link");
    symlink("missing/record", &link_path)?;
    fs::rename(link_path, record_path)?;
    vm.execute::<()>(&coldpool_sim::Command::Detach)?;
    service.wait_for_status(TIMEOUT, |status| find_vm(status, &vm).is_none()).map(drop)
}

#[test]
fn vm_of_a_removed_domain_is_charged_without_a_runtime_directory() -> Result<()> {
    let mut service = start_domain(SHARING_KEY)?;
    let vm = start_large_vm(&service, &Launcher::new(PROGRAM))?;
    service.spec = create_spec(None);
    for directories in [&["ledger", "domains"][..], &[]] {
        restart_without(&mut service, directories)?;
        assert!(service.get_status()?.committed_bytes >= LARGE_VM_BYTES);
        assert_budget_is_full(&service);
    }
    drop(vm);
    service.wait_for_status(TIMEOUT, |status| status.admissible_bytes >= LARGE_VM_BYTES).map(drop)
}

#[test]
fn paused_vm_is_charged_for_its_shared_segments_without_a_ledger() -> Result<()> {
    let mut service = start_domain(SHARING_KEY)?;
    let mut vm = start_vm(&service, "a", "vm")?;
    evict_vm(&service, &vm);
    let (object_bytes, process) =
        (service.get_status()?.usage.object_bytes, Process::new(vm.get_pid().cast_signed())?);
    let marker = HostMarker::new(&service.get_socket_path("a"));
    wait_until(TIMEOUT, "the size in the marker", || {
        Ok(process
            .tasks()?
            .flat_map(|task| task?.stat())
            .any(|stat| marker.parse_name(&stat.comm) >= Some(object_bytes)))
    })?;
    vm.pause()?;
    restart_without(&mut service, &["ledger"])?;
    let data_bytes = usize::try_from(process.status()?.vmdata.unwrap())? * 1024;
    assert!(object_bytes > 0 && service.get_status()?.unknown_client_bytes >= data_bytes + object_bytes);
    Ok(())
}

/// A compaction round that a crash interrupts leaves a domain beyond its quota in the same way.
#[test]
fn segments_beyond_the_quota_and_the_working_reserve_are_charged_without_a_ledger() -> Result<()> {
    for keys in [SHARING_KEY, "isolate_vms = true"] {
        let mut service = start_domain(keys)?;
        let mut vm = start_large_vm(&service, &Launcher::new(PROGRAM))?;
        vm.execute::<()>(&coldpool_sim::Command::Rewrite {
            pages: vm.get_all_pages(),
            class: PageClass::Private,
        })?;
        evict_vm(&service, &vm);
        let status = service.get_status()?;
        assert!(status.usage.object_bytes > 24 * MIB, "{status:?}");
        service.spec = create_spec(Some(&format!("quota = '8M'\n{keys}")));
        restart_without(&mut service, &["ledger"])?;
        service.wait_for_recovery(1, TIMEOUT)?;
        let expected_bytes = status.usage.object_bytes + status.working_reserve_bytes;
        service.wait_for_status(TIMEOUT, |status| status.committed_bytes >= expected_bytes)?;
    }
    Ok(())
}

#[test]
fn vm_of_a_service_with_the_same_path_in_another_mount_namespace_is_not_charged() -> Result<()> {
    let mut service = start_domain(SHARING_KEY)?;
    // The pid namespace ends the other service with the shell.
    let script = r#"mount -t tmpfs other "$1" || exit
        "$0" serve --runtime-dir "$1" --budget 256MiB --domain a &
        until "$0" capacity --runtime-dir "$1" --vm-size 64MiB; do sleep 0.1; done >/dev/null 2>&1
        shift; "$0" "$@""#;
    let directory = service.get_runtime_directory().to_str().unwrap();
    let script = format!("set -- '{directory}' \"$@\"; {script}");
    let wrapper = ["unshare", "--mount", "--pid", "--mount-proc", "--kill-child", "bash", "-c", &script];
    let _vm = start_large_vm(
        &service,
        &Launcher { wrapper: wrapper.map(Into::into).into(), ..Launcher::new(PROGRAM) },
    )?;
    service.restart()?;
    let status = service.get_status()?;
    assert_eq!((status.usage.client_count, status.unknown_client_bytes), (0, 0));
    Ok(())
}

#[test]
fn vms_that_share_segments_are_not_shown_as_isolated_without_a_ledger() -> Result<()> {
    let mut service = start_domain(SHARING_KEY)?;
    let mut vms = start_sharing_vms(&mut service)?;
    service.spec = create_spec(Some("isolate_vms = true"));
    restart_without(&mut service, &["ledger"])?;
    service.wait_for_recovery(2, TIMEOUT)?;
    let count_notes = |service: &ServiceProcess| {
        run_against(service, &["status"]).assert_success().matches("NOT ISOLATED").count()
    };
    assert_eq!(count_notes(&service), 2);
    vms[0].pause()?;
    service.restart()?;
    assert_eq!(count_notes(&service), 2);
    Ok(())
}

#[test]
fn compact_fails_if_a_restart_drops_its_request() -> Result<()> {
    let mut service = start_domain(SHARING_KEY)?;
    let mut vm = start_vm(&service, "a", "vm")?;
    evict_vm(&service, &vm);
    // The round waits for the paused VM, and the paused command misses the time without a service.
    vm.pause()?;
    let option = format!("--runtime-dir={}", service.get_runtime_directory().display());
    let mut command = service.launcher.spawn_process(["compact", &option], Stdio::null())?;
    service.wait_for_status(TIMEOUT, |status| {
        status.compaction.requested_bytes + status.compaction.skipped_bytes > 0
    })?;
    command.pause()?;
    service.restart()?;
    command.resume()?;
    assert_eq!(command.wait_for_exit()?.code(), Some(1), "{}", command.read_log());
    Ok(())
}
