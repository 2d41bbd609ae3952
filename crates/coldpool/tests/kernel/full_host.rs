//! Publication and compaction stay within the budget and the quotas, also while a retired base expands segments.

use std::time::{Duration, Instant};

use coldpool_operator::{BaseState, HostStatus};
use coldpool_protocol::RefusalReason;
use coldpool_testbed::{Command, PageClass, SyntheticContent, VmHandle, build_base, wait_until};

use crate::support::*;

const IMAGE_MIB: usize = 48;

/// Starts VMs whose pages are all references to a base, and an untouched one of 256 MiB. Then it removes the base.
fn retire_base(config: HostConfig, vm_count: u64) -> Result<(ConfiguredHost, Vec<VmHandle>)> {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR"))?;
    let path = directory.path().join("base");
    build_base(
        &create_launcher(),
        SyntheticContent::new(0).image_seed,
        0..IMAGE_MIB * MIB / PAGE_SIZE,
        &path,
    )?;
    let mut host = ConfiguredHost::start(HostConfig { bases: vec![path], ..config })?;
    let mut vms = Vec::new();
    for seed in 0..vm_count {
        let mut vm = host.attach_vm(DOMAIN, seed, IMAGE_MIB)?;
        for pages in vm.get_all_pages().step_by(1024).map(|start| start..start + 1024) {
            vm.execute::<()>(&Command::Rewrite { pages: pages.clone(), class: PageClass::Shared })?;
            vm.execute::<usize>(&Command::Evict { pages, timeout: TIMEOUT })?;
        }
        vms.push(vm);
    }
    host.service.compact(TIMEOUT)?;
    vms.push(host.attach_vm(OTHER_DOMAIN, vm_count, 256)?);
    host.reload_config(|config| config.bases.clear())?;
    host.service.wait_for_status(TIMEOUT, |status| {
        status.bases.iter().all(|base| base.state == BaseState::Retired)
    })?;
    Ok((host, vms))
}

/// Returns once the segments have not grown for two seconds, and no round is active.
fn wait_for_stable_segments(host: &mut ConfiguredHost) -> Result<HostStatus> {
    let (mut peak_bytes, mut growth_time) = (0, Instant::now());
    host.service.wait_for_status(5 * TIMEOUT, |status| {
        if status.usage.object_bytes > peak_bytes {
            (peak_bytes, growth_time) = (status.usage.object_bytes, Instant::now());
        }
        growth_time.elapsed() > Duration::from_secs(2) && status.compaction.active_round_count == 0
    })
}

fn verify_vms(vms: &mut [VmHandle]) -> Result<()> {
    vms.iter_mut().try_for_each(|vm| vm.verify_all().map(drop))
}

#[test]
fn retired_base_is_released_although_one_segment_expands_beyond_the_working_memory() -> Result<()> {
    for shares_pages in [false, true] {
        let (mut host, mut vms) = retire_base(HostConfig { shares_pages, ..HostConfig::new(256) }, 1)?;
        host.service.wait_for_status(TIMEOUT, |status| status.base_bytes == 0)?;
        verify_vms(&mut vms[..1])?;
    }
    Ok(())
}

#[test]
fn retired_base_expands_no_domain_beyond_its_quota() -> Result<()> {
    const QUOTA_MIB: usize = 64;
    let (mut host, mut vms) =
        retire_base(HostConfig { quota_mib: Some(QUOTA_MIB), ..HostConfig::new(2048) }, 4)?;
    host.service.wait_for_status(TIMEOUT, |status| status.usage.object_bytes > 4 * MIB)?;
    wait_for_stable_segments(&mut host)?;
    host.service.wait_for_status(TIMEOUT, |status| {
        get_domain_status(status, DOMAIN).usage.allowance_bytes <= QUOTA_MIB * MIB
    })?;
    verify_vms(&mut vms[..4])
}

#[test]
fn publication_stops_before_segments_and_minimums_fill_the_budget() -> Result<()> {
    let mut host = ConfiguredHost::start(HostConfig::new(96))?;
    let mut vm = host.attach_vm(DOMAIN, 1, 384)?;
    let is_refused = |status: HostStatus| status.usage.refusals.contains_key(&RefusalReason::Budget);
    let mut starts = vm.get_all_pages().step_by(256);
    while !is_refused(host.service.get_status()?) {
        let pages = starts.next().map(|start| start..start + 256).expect("no publication was refused");
        vm.execute::<()>(&Command::Rewrite { pages: pages.clone(), class: PageClass::Private })?;
        vm.execute::<usize>(&Command::Evict { pages, timeout: Duration::from_millis(500) })?;
    }
    let status =
        host.service.wait_for_status(TIMEOUT, |status| status.committed_bytes <= status.budget_bytes)?;
    assert!(status.usage.object_bytes > 48 * MIB, "{status:?}");

    // Compaction still frees garbage, and publication resumes.
    let end = starts.next().expect("the VM has untouched pages");
    for start in (0..end).step_by(32) {
        vm.execute::<()>(&Command::Discard { pages: start..start + 12 })?;
    }
    host.service
        .wait_for_status(TIMEOUT, |later| later.usage.object_bytes < status.usage.object_bytes / 4 * 3)?;
    vm.execute::<()>(&Command::Rewrite { pages: end..end + 256, class: PageClass::Private })?;
    assert_eq!(vm.execute::<usize>(&Command::Evict { pages: end..end + 256, timeout: TIMEOUT })?, 256);
    vm.execute::<usize>(&Command::Verify { pages: 0..end + 256 }).map(drop)
}

/// Writes and evicts `vm` in steps. `check_stall` gets the number of segments after an eviction without progress.
fn evict_new_pages(
    host: &ConfiguredHost,
    vm: &mut VmHandle,
    class: PageClass,
    check_stall: fn(usize) -> Result<()>,
) -> Result<()> {
    const STEP_PAGE_COUNT: usize = 16 * MIB / PAGE_SIZE;
    vm.get_all_pages().step_by(STEP_PAGE_COUNT).try_for_each(|start| {
        let (pages, mut evicted_count) = (start..start + STEP_PAGE_COUNT, 0);
        vm.execute::<()>(&Command::Rewrite { pages: pages.clone(), class })?;
        wait_until(TIMEOUT, &format!("the eviction of the step at page {start}"), || {
            let count = vm.execute::<usize>(&Command::Evict {
                pages: pages.clone(),
                timeout: Duration::from_secs(5),
            })?;
            if count == 0 {
                check_stall(get_domain_status(&host.service.get_status()?, DOMAIN).segment_count)?;
            }
            evicted_count += count;
            Ok(evicted_count >= STEP_PAGE_COUNT / 2)
        })
    })
}

#[test]
fn vm_on_a_small_host_evicts_more_than_segments_of_the_usual_size_can_hold() -> Result<()> {
    let host = ConfiguredHost::start(HostConfig::new(1024))?;
    let mut vm = host.attach_vm(DOMAIN, 1, 1280)?;
    evict_new_pages(&host, &mut vm, PageClass::Private, |_| Ok(()))?;
    vm.verify_all().map(drop)
}

#[test]
fn known_issue_sharing_vm_on_a_small_host_reaches_its_limit_of_segments() -> Result<()> {
    let host = ConfiguredHost::start(HostConfig { shares_pages: true, ..HostConfig::new(1024) })?;
    let result =
        evict_new_pages(&host, &mut host.attach_vm(DOMAIN, 1, 768)?, PageClass::Random, |segment_count| {
            anyhow::ensure!(segment_count < 200, "eviction has stopped at the limit of segments");
            Ok(())
        });
    coldpool_testbed::expect_failure("eviction has stopped at the limit of segments", result)
}
