//! VMs within their equal shares beside one that wants more than they leave.

use anyhow::Context;
use coldpool_protocol::ClientStatistics;
use coldpool_testbed::{AccessPattern, Command, PageClass, VmHandle, Workload, WorkloadReport, wait_until};

use crate::support::*;

const BUDGET_MIB: usize = 256;
const QUIET_VM_MIB: usize = 24;
/// Its segments alone can take what the others leave.
const NEIGHBOR_MIB: usize = 288;

fn get_statistics(vm: &mut VmHandle) -> Result<ClientStatistics> {
    vm.execute(&Command::GetStatistics)
}

/// The neighbor grows to its full size and then thrashes, while one more VM boots.
fn check_quiet_vms(shares_pages: bool, neighbor_class: PageClass) -> Result<()> {
    // The service plans around a VM that spills nothing for 2 s, which the other tests' writes could cause on a real disk.
    let disk = LoopDisk::create_in("/dev/shm".as_ref(), "ext4", 512 << 20)?;
    let spill_parent = Some(disk.root.get_spill_directory());
    let host =
        ConfiguredHost::start(HostConfig { shares_pages, spill_parent, ..HostConfig::new(BUDGET_MIB) })?;
    let start_quiet_vm = |seed| host.start_filled_vm(DOMAIN, seed, QUIET_VM_MIB, PageClass::Private);
    let mut quiet_vms = (1..=3).map(start_quiet_vm).collect::<Result<Vec<_>>>()?;
    let mut neighbor = host.start_filled_vm(DOMAIN, 4, NEIGHBOR_MIB, neighbor_class)?;
    let workload = Workload::new(neighbor.get_all_pages(), AccessPattern::Uniform);
    neighbor.execute::<()>(&Command::StartWorkload(Workload {
        write_fraction: 1.0,
        write_class: neighbor_class,
        ..workload
    }))?;
    let mut later_vm = start_quiet_vm(5)?;
    let refault_count = get_statistics(&mut neighbor)?.refault_count + 5000;
    wait_until(TIMEOUT, "the neighbor to thrash", || {
        Ok(get_statistics(&mut neighbor)?.refault_count >= refault_count)
    })?;
    for vm in &mut quiet_vms {
        vm.verify_all()?;
        let statistics = get_statistics(vm)?;
        let expected = ClientStatistics {
            region_bytes: QUIET_VM_MIB * MIB,
            resident_bytes: QUIET_VM_MIB * MIB,
            spill_reserved_bytes: statistics.spill_reserved_bytes,
            ..ClientStatistics::default()
        };
        assert_eq!(statistics, expected);
    }
    wait_until(TIMEOUT, "the later VM to get its share", || {
        // A pass that only reads lets its pages go again, and asks for no memory.
        later_vm.execute::<()>(&Command::Rewrite {
            pages: later_vm.get_all_pages(),
            class: PageClass::Private,
        })?;
        Ok(get_statistics(&mut later_vm)?.resident_bytes == QUIET_VM_MIB * MIB)
    })
    .with_context(|| format!("{:?}", host.service.get_status().map(|status| status.domains)))?;
    neighbor.execute::<WorkloadReport>(&Command::FinishWorkloads).map(drop)
}

#[test]
fn isolated_vms_within_their_shares_lose_no_page_to_a_thrashing_neighbor() -> Result<()> {
    check_quiet_vms(false, PageClass::Private)
}

#[test]
fn isolated_vms_within_their_shares_lose_no_page_to_an_incompressible_neighbor() -> Result<()> {
    check_quiet_vms(false, PageClass::Random)
}

#[test]
fn sharing_vms_within_their_shares_lose_no_page_to_a_thrashing_neighbor() -> Result<()> {
    check_quiet_vms(true, PageClass::Private)
}

/// The neighbor is idle, so only the service can make it spill.
#[test]
fn vm_boots_at_the_expense_of_the_segments_of_an_idle_neighbor() -> Result<()> {
    const LARGE_VM_MIB: usize = 160;
    for shares_pages in [false, true] {
        let disk = LoopDisk::create_in("/dev/shm".as_ref(), "ext4", 512 << 20)?;
        let spill_parent = Some(disk.root.get_spill_directory());
        let config =
            HostConfig { shares_pages, spill_parent, max_overcommit: Some(4), ..HostConfig::new(128) };
        let mut host = ConfiguredHost::start(config)?;
        let mut neighbor = host.attach_vm(DOMAIN, 1, LARGE_VM_MIB)?;
        for start in neighbor.get_all_pages().step_by(4096) {
            let pages = start..start + 4096;
            neighbor.execute::<()>(&Command::Rewrite { pages: pages.clone(), class: PageClass::Private })?;
            neighbor.execute::<usize>(&Command::Evict { pages, timeout: TIMEOUT })?;
        }
        let object_bytes = host.service.get_status()?.usage.object_bytes;
        assert!(object_bytes > 48 * MIB, "{object_bytes}");
        let start_vm = |seed| host.start_filled_vm(DOMAIN, seed, 20, PageClass::Random);
        let mut vms = (2..=4).map(start_vm).collect::<Result<Vec<_>>>()?;
        wait_until(TIMEOUT, "every VM to get its share", || {
            vms.iter_mut().try_fold(true, |is_resident, vm| {
                vm.execute::<()>(&Command::Rewrite { pages: vm.get_all_pages(), class: PageClass::Random })?;
                Ok(is_resident && get_statistics(vm)?.resident_bytes == 20 * MIB)
            })
        })
        .with_context(|| format!("{:?}", host.service.get_status().map(|status| status.domains)))?;
        host.service.wait_for_status(TIMEOUT, |status| status.usage.spilled_record_bytes > 0)?;
        neighbor.verify_all()?;
    }
    Ok(())
}
