//! Isolation under the packaged configuration, as the kernel shows it.

use std::collections::HashSet;
use std::fs;

use anyhow::Result;
use coldpool_sim::host_memory::{list_memfds, visit_processes};
use coldpool_sim::{
    Command, ContentMix, ContentSource, DEFAULT_REPLY_TIMEOUT, Fleet, Launcher, PAGE_SIZE, PageClass,
    ServiceProcess, SyntheticContent, VmSpec,
};

use crate::support::{
    PROGRAM, TIMEOUT, evict_vm, find_vm, run_against, start_packaged_service, start_service_from_config,
    start_vm,
};

const PHASE_COUNT: usize = 3;
const PAGES_PER_PHASE: usize = 64;

#[derive(Debug, PartialEq)]
struct Sharing {
    has_common_inode: bool,
    /// The segments are smaller than the incompressible pages that were evicted.
    has_saving: bool,
}

fn measure_sharing(fleet: &Fleet, evicted_page_count: usize) -> Result<Sharing> {
    let (mut inodes, mut has_common_inode, mut stored_bytes) = (HashSet::new(), false, 0);
    visit_processes(&fleet.get_pids(), |process| {
        let mut own_inodes = HashSet::new();
        for memfd in list_memfds(process)?.into_iter().filter(|memfd| own_inodes.insert(memfd.inode)) {
            if !inodes.insert(memfd.inode) {
                has_common_inode = true;
            } else if fs::read_link(&memfd.path).is_ok_and(|name| name.to_string_lossy().contains("segment"))
            {
                stored_bytes += memfd.allocated_bytes;
            }
        }
        Ok(())
    })?;
    Ok(Sharing { has_common_inode, has_saving: stored_bytes < evicted_page_count * PAGE_SIZE })
}

/// Identical VMs evict under a new service, a restarted one, and one that lost its ledger. After each restart,
/// a VM evicts pages that others evicted before it.
fn assert_sharing(mut service: ServiceProcess, vm_count: usize, is_expected: bool) -> Result<()> {
    let content = SyntheticContent { mix: ContentMix::only(PageClass::Random), ..SyntheticContent::new(1) };
    let spec =
        VmSpec::new("vm", PHASE_COUNT * PAGES_PER_PHASE * PAGE_SIZE, ContentSource::Synthetic(content));
    let mut fleet = Fleet::spawn(&Launcher::new(PROGRAM), vec![spec; vm_count])?;
    fleet.fill_all()?;
    fleet.attach_all(|_| service.get_socket_path("default"))?;
    for phase in 0..PHASE_COUNT {
        if phase > 0 {
            service.kill();
            if phase == 2 {
                fs::remove_dir_all(service.get_runtime_directory().join("ledger"))?;
            }
            service.restart()?;
            service.wait_for_recovery(vm_count, DEFAULT_REPLY_TIMEOUT)?;
        }
        let page_counts = fleet.execute_all::<usize>(|vm_index, _| {
            let first_page = (vm_index + phase) % PHASE_COUNT * PAGES_PER_PHASE;
            Command::Evict { pages: first_page..first_page + PAGES_PER_PHASE, timeout: TIMEOUT }
        })?;
        assert_eq!(page_counts, vec![PAGES_PER_PHASE; vm_count]);
        let sharing = measure_sharing(&fleet, (phase + 1) * vm_count * PAGES_PER_PHASE)?;
        assert_eq!(
            sharing,
            Sharing { has_common_inode: is_expected, has_saving: is_expected },
            "phase {phase}"
        );
    }
    service.kill();
    fleet.verify_all().map(drop)
}

#[test]
fn packaged_vms_share_nothing_across_a_restart_and_a_lost_ledger() -> Result<()> {
    let (service, _spill_directory) = start_packaged_service(&[])?;
    assert_sharing(service, 60, false)
}

#[test]
#[ignore = "needs a budget of 8 GiB and 10,000 threads; run tools/check-release"]
fn a_thousand_packaged_vms_share_nothing() -> Result<()> {
    let (service, _spill_directory) = start_packaged_service(&[])?;
    assert_sharing(service, 1000, false)
}

#[test]
fn the_same_vms_share_with_isolate_vms_set_to_false() -> Result<()> {
    let (service, _spill_directory) =
        start_packaged_service(&[("isolate_vms = true", "isolate_vms = false")])?;
    assert_sharing(service, 60, true)
}

#[test]
fn vms_share_nothing_in_a_domain_that_only_sets_a_quota() -> Result<()> {
    let service = start_service_from_config("budget = '1G'\n[[domain]]\nname = 'default'\nquota = '50%'")?;
    assert_sharing(service, 6, false)
}

#[test]
fn vms_that_attached_before_isolation_are_marked_and_share_nothing_with_later_ones() -> Result<()> {
    let config = "budget = '1G'\n[[domain]]\nname = 'default'";
    let mut service = start_service_from_config(&format!("{config}\nisolate_vms = false"))?;
    let earlier_vm = start_vm(&service, "default", "earlier")?;
    evict_vm(&service, &earlier_vm);
    service.reload_config(config)?;
    service.wait_for_status(TIMEOUT, |status| status.domains[0].isolate_vms)?;

    let later_vm = start_vm(&service, "default", "later")?;
    evict_vm(&service, &later_vm);

    let status = service.get_status()?;
    assert_eq!([&earlier_vm, &later_vm].map(|vm| find_vm(&status, vm).unwrap().is_isolated), [false, true]);
    let text = run_against(&service, &["status"]).assert_success();
    let marked_rows: Vec<_> = text.lines().filter(|row| row.contains("NOT ISOLATED")).collect();
    assert!(matches!(marked_rows[..], [row] if row.contains("earlier")), "{text}");
    assert!(run_against(&service, &["doctor"]).assert_success().contains("still share pages: 1"));
    let mut fleet = Fleet::default();
    fleet.extend([earlier_vm, later_vm]);
    assert!(!measure_sharing(&fleet, 0)?.has_common_inode);
    Ok(())
}
