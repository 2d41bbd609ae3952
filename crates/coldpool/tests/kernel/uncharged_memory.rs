//! Memory that the budget has missed, or cannot take back.

use anyhow::Context;
use coldpool_testbed::{ServiceProcess, ServiceSpec, expect_failure};
use procfs::process::Process;

use crate::support::*;

#[test]
fn service_is_charged_for_its_domains() -> Result<()> {
    let measure_service = |domain_count| {
        let names: Vec<_> = (0..domain_count).map(|index| format!("domain-{index}")).collect();
        let service = ServiceProcess::start(&create_launcher(), ServiceSpec::new(256 * MIB, &names))?;
        let kibibytes = Process::new(service.get_pid().unwrap().cast_signed())?.status()?.rssanon.unwrap();
        anyhow::Ok((usize::try_from(kibibytes)? * 1024, service.get_status()?.service_bytes))
    };
    let (small, large) = (measure_service(1)?, measure_service(512)?);
    assert!(large.1 - small.1 >= large.0.saturating_sub(small.0), "{small:?}, {large:?}");
    Ok(())
}

#[test]
fn known_issue_paused_vm_keeps_its_unused_allowance_from_new_vms() -> Result<()> {
    let mut host = ConfiguredHost::start(HostConfig::new(256))?;
    let mut vm = host.attach_vm(DOMAIN, 1, 256)?;
    host.service.wait_for_status(TIMEOUT, |status| status.usage.allowance_bytes > 200 * MIB)?;
    vm.pause()?;
    expect_failure("the host budget has no capacity", host.attach_vm(OTHER_DOMAIN, 2, 1024).map(drop))?;
    // Only the pause keeps the new VM out.
    vm.resume()?;
    host.attach_vm(OTHER_DOMAIN, 2, 1024).map(drop)
}

#[test]
fn known_issue_unpooled_memory_exceeds_the_budget() {
    run_isolated(|| {
        let mut host = ConfiguredHost::start(HostConfig::new(64))?;
        let _vm = crate::unpooled_memory::connect_unpooled_vm(
            &mut host,
            create_filled_guest(&create_vm_spec(1, 96 * MIB / PAGE_SIZE))?,
        )?;
        // The service has accepted the memory, and no pooled VM exists that could make room later.
        let committed_bytes = host.service.get_status()?.committed_bytes;
        let result = (committed_bytes <= 64 * MIB).then_some(()).context("the budget is exceeded");
        expect_failure("the budget is exceeded", result)
    });
}

#[test]
fn start_with_a_budget_below_the_segments_moves_their_records_to_the_disk() -> Result<()> {
    for shares_pages in [false, true] {
        let mut host = ConfiguredHost::start(HostConfig { shares_pages, ..HostConfig::new(256) })?;
        let mut vm = host.start_filled_vm(DOMAIN, 1, 128, coldpool_testbed::PageClass::Private)?;
        assert_eq!(evict_in_steps(&mut vm)?, vm.get_page_count());
        host.restart_with_config(|config| config.budget_mib = 40)?;
        host.service.wait_for_recovery(1, TIMEOUT)?;
        host.service.wait_for_status(TIMEOUT, |status| {
            status.committed_bytes <= 40 * MIB && status.usage.spilled_record_bytes > 0
        })?;
        host.restart_with_config(|config| config.budget_mib = 256)?;
        vm.verify_all()?;
    }
    Ok(())
}

#[test]
fn known_issue_start_with_a_budget_below_the_segments_exceeds_it() -> Result<()> {
    let mut host = ConfiguredHost::start(HostConfig { shares_pages: true, ..HostConfig::new(256) })?;
    let start_vm = |_| {
        let mut vm = host.start_filled_vm(DOMAIN, 1, 128, coldpool_testbed::PageClass::Private)?;
        assert_eq!(evict_in_steps(&mut vm)?, vm.get_page_count());
        Ok(vm)
    };
    // Both have the same pages.
    let mut vms = (0..2).map(start_vm).collect::<Result<Vec<_>>>()?;
    host.restart_with_config(|config| config.budget_mib = 48)?;
    host.service.wait_for_recovery(2, TIMEOUT)?;
    // No event shows that the service has stopped reclaiming.
    std::thread::sleep(std::time::Duration::from_secs(5));
    let status = host.service.get_status()?;
    let result = (status.committed_bytes <= 48 * MIB).then_some(()).context("the budget is exceeded");
    assert!(result.is_ok() || status.admissible_bytes == 0, "a VM is admissible beyond the budget");
    host.restart_with_config(|config| config.budget_mib = 256)?;
    vms.iter_mut().try_for_each(|vm| vm.verify_all().map(drop))?;
    expect_failure("the budget is exceeded", result)
}
