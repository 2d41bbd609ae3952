//! Admission, reloads and the operator's figures count the same memory, under the budget and under each quota.

use coldpool_operator::{HostStatus, OperatorRequest};
use coldpool_protocol::VmPolicy;
use coldpool_testbed::{PageClass, build_base, wait_until};

use crate::support::*;

fn start_overcommitting_host(budget_mib: usize, quota_mib: Option<usize>) -> Result<ConfiguredHost> {
    ConfiguredHost::start(HostConfig { max_overcommit: Some(2), quota_mib, ..HostConfig::new(budget_mib) })
}

#[track_caller]
fn assert_vm_refused(host: &ConfiguredHost, size_mib: usize, limit: &str) {
    let error = host.attach_vm(DOMAIN, 9, size_mib).err().expect("the VM was admitted");
    assert!(format!("{error:#}").contains(limit), "{error:#}");
}

fn assert_reload_refused(
    host: &mut ConfiguredHost,
    update: impl FnOnce(&mut HostConfig),
    text: &str,
) -> Result<()> {
    let get_limits =
        |status: HostStatus| (status.budget_bytes, get_domain_status(&status, DOMAIN).quota_bytes);
    let limits = get_limits(host.service.get_status()?);
    host.reload_config(update)?;
    wait_until(TIMEOUT, text, || {
        assert_eq!(get_limits(host.service.get_status()?), limits);
        Ok(host.service.read_log().contains(text))
    })
}

#[test]
fn host_that_loses_its_spill_directory_admits_no_more_than_the_budget() -> Result<()> {
    let mut host = ConfiguredHost::start(HostConfig::new(256))?;
    let _vm = host.attach_vm(DOMAIN, 1, 160)?;
    host.reload_config(|config| (config.lacks_spill_directory, config.budget_mib) = (true, 257))?;
    host.service.wait_for_status(TIMEOUT, |status| status.budget_bytes == 257 * MIB)?;
    assert_vm_refused(&host, 160, "the host budget");
    host.attach_vm(DOMAIN, 2, 48).map(drop)
}

#[test]
fn reload_fails_if_shared_segments_exceed_the_new_budget_or_quota() -> Result<()> {
    let initial_config = HostConfig { shares_pages: true, ..HostConfig::new(256) };
    let mut host = ConfiguredHost::start(initial_config.clone())?;
    let mut vm = host.start_filled_vm(DOMAIN, 1, 160, PageClass::Private)?;
    assert_eq!(evict_in_steps(&mut vm)?, vm.get_page_count());
    host.service.wait_for_status(TIMEOUT, |status| status.usage.statistics.evicted_bytes == 160 * MIB)?;
    assert_reload_refused(&mut host, |config| config.budget_mib = 48, "cannot lower the budget")?;
    let lower_quota = |config: &mut HostConfig| (config.budget_mib, config.quota_mib) = (256, Some(48));
    assert_reload_refused(&mut host, lower_quota, "cannot lower the quota")?;
    host.reload_config(|config| *config = HostConfig { budget_mib: 144, ..initial_config })?;
    host.service.wait_for_status(TIMEOUT, |status| status.budget_bytes == 144 * MIB).map(drop)
}

#[test]
fn reload_fails_if_a_disconnected_vm_exceeds_the_new_budget_or_quota() -> Result<()> {
    for should_lose_ledger in [false, true] {
        let mut host =
            ConfiguredHost::start(HostConfig { lacks_spill_directory: true, ..HostConfig::new(256) })?;
        let mut vm = host.attach_vm(DOMAIN, 1, 128)?;
        vm.pause()?;
        host.service.kill();
        if should_lose_ledger {
            std::fs::remove_dir_all(host.service.get_runtime_directory().join("ledger"))?;
        }
        host.service.restart()?;
        assert_reload_refused(&mut host, |config| config.budget_mib = 64, "cannot lower the budget")?;
        let lower_quota = |config: &mut HostConfig| (config.budget_mib, config.quota_mib) = (256, Some(64));
        assert_reload_refused(&mut host, lower_quota, "cannot lower the quota")?;
    }
    Ok(())
}

#[test]
fn reload_fails_if_a_loaded_base_exceeds_the_new_budget() -> Result<()> {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR"))?;
    let path = directory.path().join("base");
    build_base(&create_launcher(), 1, 0..64 * MIB / PAGE_SIZE, &path)?;
    let mut host = ConfiguredHost::start(HostConfig { bases: vec![path], ..HostConfig::new(256) })?;
    assert_reload_refused(&mut host, |config| config.budget_mib = 24, "cannot lower the budget")
}

#[test]
fn paused_vm_counts_toward_max_overcommit_after_a_restart() -> Result<()> {
    let mut host = start_overcommitting_host(256, None)?;
    let mut vm = host.attach_vm(DOMAIN, 1, 448)?;
    vm.pause()?;
    for _ in 0..2 {
        host.service.restart()?;
        assert_vm_refused(&host, 128, "max_overcommit");
    }
    Ok(())
}

#[test]
fn domain_gets_no_more_of_max_overcommit_than_of_the_budget() -> Result<()> {
    let host = start_overcommitting_host(512, Some(64))?;
    assert_vm_refused(&host, 1000, "max_overcommit times the domain's quota");
    let _vm = host.attach_vm(DOMAIN, 1, 128)?;
    host.attach_vm(OTHER_DOMAIN, 2, 896).map(drop)
}

#[test]
fn resident_minimum_above_an_equal_share_makes_no_other_vm_spill() -> Result<()> {
    let mut host = ConfiguredHost::start(HostConfig::new(256))?;
    let _vm = host.start_filled_vm(OTHER_DOMAIN, 1, 80, PageClass::Random)?;
    let large_vm = host.attach_vm(DOMAIN, 2, 300)?;
    let policy = VmPolicy { min_resident_bytes: Some(220 * MIB), ..VmPolicy::default() };
    host.service.send_request(&OperatorRequest::SetVmPolicy { pid: large_vm.get_pid(), policy })?;
    host.service
        .wait_for_status(TIMEOUT, |status| !get_domain_status(status, DOMAIN).vms[0].is_command_pending)?;
    std::thread::sleep(std::time::Duration::from_secs(3));
    let status = host.service.get_status()?;
    assert!(get_domain_status(&status, OTHER_DOMAIN).usage.allowance_bytes > 64 * MIB, "{status:?}");
    Ok(())
}

#[test]
fn available_memory_is_within_the_quota() -> Result<()> {
    let status = start_overcommitting_host(512, Some(64))?.service.get_status()?;
    let [limited_mib, other_mib] = [DOMAIN, OTHER_DOMAIN]
        .map(|name| get_domain_status(&status, name).available_bytes.map(|bytes| bytes / MIB));
    assert_eq!((limited_mib, other_mib), (Some(64), Some(status.available_bytes / MIB)));
    Ok(())
}

#[test]
fn available_memory_excludes_the_allowance_of_a_paused_vm() -> Result<()> {
    let mut host = start_overcommitting_host(256, None)?;
    let mut vm = host.attach_vm(DOMAIN, 1, 200)?;
    host.service.wait_for_status(TIMEOUT, |status| status.usage.allowance_bytes > 200 * MIB)?;
    vm.pause()?;
    let _new_vm = host.attach_vm(DOMAIN, 2, 200)?;
    host.service.wait_for_status(TIMEOUT, |status| status.available_bytes < 56 * MIB).map(drop)
}

#[test]
fn base_that_a_paused_vm_leaves_no_memory_is_skipped_until_it_resumes() -> Result<()> {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR"))?;
    let path = directory.path().join("base");
    build_base(&create_launcher(), 1, 0..96 * MIB / PAGE_SIZE, &path)?;
    let mut host = start_overcommitting_host(256, None)?;
    let mut vm = host.attach_vm(DOMAIN, 1, 210)?;
    host.service.wait_for_status(TIMEOUT, |status| status.usage.allowance_bytes > 210 * MIB)?;
    vm.pause()?;
    host.reload_config(|config| config.bases = vec![path])?;
    host.service.wait_for_status(TIMEOUT, |status| {
        status.bases.iter().any(|base| base.error.is_some())
            && status.base_bytes == 0
            && status.admissible_bytes > 0
    })?;
    vm.resume()?;
    host.service
        .wait_for_status(TIMEOUT, |status| status.bases[0].state == coldpool_operator::BaseState::Loaded)
        .map(drop)
}
