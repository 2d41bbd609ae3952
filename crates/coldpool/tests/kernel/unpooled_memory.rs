//! Memory outside the pool is charged once, pooled VMs free memory for it, and it can always join.

use std::process::Stdio;

use coldpool_client::Client;
use coldpool_operator::{HostStatus, OperatorRequest};
use coldpool_protocol::EvictionMode;
use coldpool_protocol::launch::PENDING_REGISTRATION_REASON;
use coldpool_testbed::{Guest, PageClass, wait_until};
use procfs::process::Process;

use crate::support::*;

/// Reports all of `guest` as unpooled, and returns once the service has measured it.
pub fn connect_unpooled_vm(host: &mut ConfiguredHost, guest: Guest) -> Result<LocalVm> {
    let expected_bytes = host.service.get_status()?.usage.unpooled_bytes + guest.get_page_count() * PAGE_SIZE;
    let vm =
        LocalVm { client: Client::connect(create_options(&host.service.get_socket_path(DOMAIN)))?, guest };
    vm.client.set_unpooled_memory(vm.get_region().len(), "it is locked")?;
    host.service.wait_for_status(TIMEOUT, |status| status.usage.unpooled_bytes == expected_bytes)?;
    Ok(vm)
}

fn create_resident_guest(seed: u64, size_mib: usize) -> Result<Guest> {
    create_filled_guest(&create_vm_spec(seed, size_mib * MIB / PAGE_SIZE))
}

fn is_within_budget(status: &HostStatus) -> bool {
    status.committed_bytes <= status.budget_bytes
}

#[test]
fn pooled_vms_spill_for_resident_unpooled_memory_and_admission_continues() {
    run_isolated(|| {
        let mut host = ConfiguredHost::start(HostConfig::new(160))?;
        let mut pooled_vm = host.start_filled_vm(DOMAIN, 1, 128, PageClass::Random)?;
        let _unpooled_vm = connect_unpooled_vm(&mut host, create_resident_guest(2, 64)?)?;
        host.start_filled_vm(DOMAIN, 3, 32, PageClass::Random)?.verify_all()?;
        host.service.wait_for_status(TIMEOUT, is_within_budget)?;
        pooled_vm.verify_all().map(drop)
    });
}

#[test]
fn unpooled_vms_that_exceed_the_budget_all_join_the_pool() {
    run_isolated(|| {
        let mut host = ConfiguredHost::start(HostConfig { max_overcommit: Some(2), ..HostConfig::new(128) })?;
        let connect_vm = |seed| connect_unpooled_vm(&mut host, create_resident_guest(seed, 80)?);
        let vms = (0..3).map(connect_vm).collect::<Result<Vec<_>>>()?;
        for vm in &vms {
            vm.client.set_unpooled_memory(0, "")?;
            vm.register_region(vm.get_region())?;
        }
        host.service.wait_for_status(TIMEOUT, |status| {
            is_within_budget(status) && status.usage.unpooled_bytes == 0
        })?;
        for vm in &vms {
            report_progress();
            vm.verify_all()?;
            vm.client.discard_region(vm.get_region())?;
        }
        Ok(())
    });
}

#[test]
fn unpooled_memory_beyond_its_quota_makes_no_other_domain_spill() {
    run_isolated(|| {
        let mut host = ConfiguredHost::start(HostConfig { quota_mib: Some(16), ..HostConfig::new(256) })?;
        let _vm = host.start_filled_vm(OTHER_DOMAIN, 1, 96, PageClass::Random)?;
        host.service.wait_for_status(TIMEOUT, |status| status.usage.statistics.resident_bytes == 96 * MIB)?;
        let _unpooled_vm = connect_unpooled_vm(&mut host, create_resident_guest(2, 192)?)?;
        let _new_vm = host.attach_vm(OTHER_DOMAIN, 3, 16)?;
        // The unpooled memory has taken what was free, so the new VM's minimum may come from the first VM.
        let status = host.service.get_status()?;
        assert!(status.usage.statistics.spilled_bytes < 32 * MIB, "{status:?}");
        Ok(())
    });
}

#[test]
fn unpooled_memory_makes_no_vm_spill_while_eviction_is_off() {
    run_isolated(|| {
        let mut host = ConfiguredHost::start(HostConfig::new(128))?;
        let _vm = host.start_filled_vm(OTHER_DOMAIN, 1, 64, PageClass::Random)?;
        host.service.wait_for_status(TIMEOUT, |status| status.usage.statistics.resident_bytes == 64 * MIB)?;
        host.service.send_request(&OperatorRequest::SetEvictionMode(Some(EvictionMode::Off)))?;
        let _unpooled_vm = connect_unpooled_vm(&mut host, create_resident_guest(2, 128)?)?;
        for _ in 0..2 {
            std::thread::sleep(std::time::Duration::from_millis(1500));
            assert_eq!(host.service.wait_for_recovery(2, TIMEOUT)?.usage.statistics.spilled_bytes, 0);
            host.service.restart()?;
        }
        Ok(())
    });
}

#[test]
fn unpooled_memory_makes_no_vm_of_its_quota_spill_while_eviction_is_off() {
    run_isolated(|| {
        let mut host = ConfiguredHost::start(HostConfig { quota_mib: Some(96), ..HostConfig::new(512) })?;
        let _vm = host.start_filled_vm(DOMAIN, 1, 64, PageClass::Random)?;
        host.service.wait_for_status(TIMEOUT, |status| status.usage.statistics.resident_bytes == 64 * MIB)?;
        host.service.send_request(&OperatorRequest::SetEvictionMode(Some(EvictionMode::Off)))?;
        let _unpooled_vm = connect_unpooled_vm(&mut host, create_resident_guest(2, 96)?)?;
        std::thread::sleep(std::time::Duration::from_millis(2500));
        assert_eq!(host.service.get_status()?.usage.statistics.spilled_bytes, 0);
        Ok(())
    });
}

#[test]
fn later_vms_do_not_grow_into_unpooled_memory_beyond_its_quota() {
    run_isolated(|| {
        let mut host = ConfiguredHost::start(HostConfig { quota_mib: Some(16), ..HostConfig::new(256) })?;
        let _unpooled_vm = connect_unpooled_vm(&mut host, create_resident_guest(1, 192)?)?;
        let _vm = host.start_filled_vm(OTHER_DOMAIN, 2, 96, PageClass::Random)?;
        host.service.wait_for_status(TIMEOUT / 2, is_within_budget).map(drop)
    });
}

#[test]
fn no_vm_is_admitted_into_untouched_unpooled_memory() {
    run_isolated(|| {
        let mut host =
            ConfiguredHost::start(HostConfig { lacks_spill_directory: true, ..HostConfig::new(256) })?;
        let _vm = connect_unpooled_vm(&mut host, Guest::new(&create_vm_spec(1, 160 * MIB / PAGE_SIZE))?)?;
        let error = host.attach_vm(OTHER_DOMAIN, 2, 160).err().expect("the VM was admitted");
        assert!(format!("{error:#}").contains("the host budget"), "{error:#}");
        host.attach_vm(OTHER_DOMAIN, 2, 48).map(drop)
    });
}

#[test]
fn pooled_pages_are_not_charged_as_untouched_unpooled_memory() {
    run_isolated(|| {
        let mut host = ConfiguredHost::start(HostConfig::new(256))?;
        let vm = LocalVm::connect(&host.service.get_socket_path(DOMAIN), 128 * MIB / PAGE_SIZE)?;
        let _address_space = map_address_space()?;
        vm.client.set_unpooled_memory(1024 * MIB, "it is shared")?;
        let status = host.service.wait_for_status(TIMEOUT, |status| status.usage.unpooled_bytes > 0)?;
        assert!(status.usage.used_bytes < 200 * MIB, "{status:?}");
        Ok(())
    });
}

#[test]
fn evict_waits_for_a_pending_registration_and_accepts_unpooled_firmware() {
    run_isolated(|| {
        let mut host = ConfiguredHost::start(HostConfig::new(256))?;
        let vm = connect_unpooled_vm(&mut host, create_resident_guest(1, 16)?)?;
        let report_unpooled_memory = |host: &mut ConfiguredHost, byte_count, reason: &str| {
            vm.client.set_unpooled_memory(byte_count, reason)?;
            host.service.wait_for_status(TIMEOUT, |status| {
                get_domain_status(status, DOMAIN).vms[0].unpooled_reason.as_deref() == Some(reason)
            })
        };
        report_unpooled_memory(&mut host, 16 * MIB, PENDING_REGISTRATION_REASON)?;
        let option = format!("--runtime-dir={}", host.service.get_runtime_directory().display());
        let arguments = ["evict", &std::process::id().to_string(), &option];
        let mut command = create_launcher().spawn_process(arguments, Stdio::null())?;
        let process = Process::new(command.get_pid().cast_signed())?;
        wait_until(TIMEOUT, "the first poll", || {
            Ok(process.wchan().is_ok_and(|name| name.contains("nanosleep")) || command.poll_exit()?.is_some())
        })?;
        assert_eq!(get_domain_status(&host.service.get_status()?, DOMAIN).vms[0].command_count, 0);

        vm.register_region(vm.get_region())?;
        report_unpooled_memory(&mut host, 2 * MIB, "the firmware does not fit")?;
        assert!(command.wait_for_exit()?.success(), "{}", command.read_log());
        assert!(command.read_log().contains(": 0 B resident"), "{}", command.read_log());
        Ok(vm.client.discard_region(vm.get_region())?)
    });
}
