//! In a shortage, a VM moves its coldest records to its spill file, and needs no service to read them.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::process;

use anyhow::Context;
use coldpool_testbed::{Guest, PageClass, wait_until};

use crate::spill_failures::run_with_disk;
use crate::support::*;

const VM_BYTES: usize = 64 * MIB;
const PAGE_COUNT: usize = VM_BYTES / PAGE_SIZE;
const BUDGET_MIB: usize = 512;
/// Leaves the VM little more than its minimum, and less than its segments.
const LOW_QUOTA_MIB: usize = 12;

fn start_host(spill_parent: Option<PathBuf>) -> Result<(ConfiguredHost, LocalVm)> {
    let host = ConfiguredHost::start(HostConfig { spill_parent, ..HostConfig::new(BUDGET_MIB) })?;
    let options = create_options(&host.service.get_socket_path(DOMAIN));
    let vm = LocalVm::attach(options, Guest::new(&create_vm_spec(1, PAGE_COUNT))?)?;
    Ok((host, vm))
}

pub fn start_evicted_vm(spill_parent: Option<PathBuf>) -> Result<(ConfiguredHost, LocalVm)> {
    let (host, vm) = start_host(spill_parent)?;
    vm.rewrite_pages(vm.get_all_pages())?;
    vm.evict_all()?;
    Ok((host, vm))
}

pub fn set_quota(host: &mut ConfiguredHost, quota_mib: usize) -> Result<()> {
    host.reload_config(|config| config.quota_mib = Some(quota_mib))?;
    let is_applied = |status: &_| {
        let domain = get_domain_status(status, DOMAIN);
        domain.quota_bytes == Some(quota_mib * MIB) && domain.usage.allowance_bytes <= quota_mib * MIB
    };
    host.service.wait_for_status(TIMEOUT, is_applied).map(drop)
}

/// The size of this process's segments, from the kernel.
pub fn measure_segment_bytes() -> Result<usize> {
    let get_size =
        |(number, _)| std::fs::metadata(format!("/proc/self/fd/{number}")).map_or(0, |file| file.len());
    Ok(usize::try_from(list_segments(process::id())?.into_iter().map(get_size).sum::<u64>())?)
}

fn open_spill_file() -> Result<File> {
    let is_spill_file = |(number, _): &(i32, String)| {
        let text = std::fs::read_to_string(format!("/proc/self/fdinfo/{number}")).unwrap_or_default();
        let flags = text.lines().find_map(|line| i32::from_str_radix(line.strip_prefix("flags:\t")?, 8).ok());
        flags.is_some_and(|flags| flags & libc::O_DIRECT != 0)
    };
    let (number, _) =
        list_descriptors(process::id())?.into_iter().find(is_spill_file).context("no spill file is open")?;
    Ok(File::options().read(true).write(true).open(format!("/proc/self/fd/{number}"))?)
}

/// The slots that have ever been written. The rest of the reservation reads as zeros.
fn read_written_slots() -> Result<Vec<[u8; PAGE_SIZE]>> {
    let file = open_spill_file()?;
    let mut slots = vec![[0; PAGE_SIZE]; usize::try_from(file.metadata()?.len())? / PAGE_SIZE];
    file.read_exact_at(slots.as_flattened_mut(), 0)?;
    slots.retain(|slot| *slot != [0; PAGE_SIZE]);
    Ok(slots)
}

#[test]
fn records_go_to_the_disk_compressed_and_encrypted_and_return_without_the_service() {
    run_isolated(|| {
        for is_dense in [false, true] {
            let (mut host, vm) = start_evicted_vm(None)?;
            if is_dense {
                host.service.compact(TIMEOUT)?;
            }
            assert!(measure_segment_bytes()? > LOW_QUOTA_MIB * MIB);
            set_quota(&mut host, LOW_QUOTA_MIB)?;
            let usage = host.service.get_status()?.usage;
            host.service.kill();
            assert!(measure_segment_bytes()? < LOW_QUOTA_MIB * MIB);
            let (slots, spilled_bytes) = (read_written_slots()?, vm.client.get_statistics().spilled_bytes);
            assert!(spilled_bytes > VM_BYTES / 2, "{spilled_bytes}");
            assert!(
                slots.len() * PAGE_SIZE < spilled_bytes * 3 / 4,
                "{} slots for {spilled_bytes}",
                slots.len()
            );
            assert!(usage.spilled_record_bytes > VM_BYTES / 2, "{usage:?}");
            assert!(usage.spill_used_bytes.abs_diff(slots.len() * PAGE_SIZE) < 2 * MIB, "{usage:?}");
            // A slot's first entry has an address, whose upper bytes are the same throughout the region.
            let address_bytes = &vm.get_region().start.to_le_bytes()[4..];
            let has_address = |slot: &&[u8; PAGE_SIZE]| slot[9..13] == *address_bytes;
            assert_eq!(slots.iter().filter(has_address).count(), 0);
            vm.verify_all()?;
            vm.client.discard_region(vm.get_region())?;
        }
        Ok(())
    });
}

#[test]
fn records_return_to_ram_once_a_restarted_service_has_room() {
    run_isolated(|| {
        let (mut host, vm) = start_evicted_vm(None)?;
        set_quota(&mut host, LOW_QUOTA_MIB)?;
        host.restart_with_config(|config| config.quota_mib = None)?;
        wait_until(TIMEOUT, "the return of all pages to the pool", || {
            let statistics = vm.client.get_statistics();
            Ok(statistics.spilled_bytes == 0 && statistics.evicted_bytes > VM_BYTES * 15 / 16)
        })?;
        wait_until(TIMEOUT, "an empty spill file", || Ok(open_spill_file()?.metadata()?.len() == 0))?;
        vm.verify_all()
    });
}

#[test]
fn cold_records_make_room_for_hot_pages_while_the_service_is_dead() {
    const QUOTA_MIB: usize = 36;
    const HOT_PAGE_COUNT: usize = 20 * MIB / PAGE_SIZE;
    run_isolated(|| {
        let (mut host, vm) = start_host(None)?;
        vm.rewrite_pages(HOT_PAGE_COUNT..PAGE_COUNT)?;
        vm.evict_pages(HOT_PAGE_COUNT..PAGE_COUNT)?;
        set_quota(&mut host, QUOTA_MIB)?;
        host.service.kill();
        let segment_bytes = measure_segment_bytes()?;
        assert!(segment_bytes + HOT_PAGE_COUNT * PAGE_SIZE > QUOTA_MIB * MIB, "{segment_bytes}");
        wait_until(TIMEOUT, "a pass over the hot pages without a refault", || {
            let refault_count = vm.client.get_statistics().refault_count;
            vm.rewrite_pages(0..HOT_PAGE_COUNT)?;
            let statistics = vm.client.get_statistics();
            Ok(statistics.refault_count == refault_count
                && statistics.resident_bytes == HOT_PAGE_COUNT * PAGE_SIZE)
        })?;
        assert!(measure_segment_bytes()? + HOT_PAGE_COUNT * PAGE_SIZE < QUOTA_MIB * MIB);
        vm.verify_all()
    });
}

#[test]
fn cold_records_of_a_sharing_vm_make_room_for_its_hot_pages() {
    const HOT_PAGE_COUNT: usize = 20 * MIB / PAGE_SIZE;
    run_isolated(|| {
        let config = HostConfig { shares_pages: true, quota_mib: Some(40), ..HostConfig::new(BUDGET_MIB) };
        let mut host = ConfiguredHost::start(config)?;
        let options = create_options(&host.service.get_socket_path(DOMAIN));
        let vm = LocalVm::attach(options, Guest::new(&create_vm_spec(1, PAGE_COUNT))?)?;
        for start in (HOT_PAGE_COUNT..PAGE_COUNT).step_by(1024) {
            vm.rewrite_pages(start..start + 1024)?;
            vm.evict_pages(start..start + 1024)?;
        }
        let segment_bytes = measure_segment_bytes()?;
        assert!(segment_bytes > 18 * MIB, "{segment_bytes}");
        // A dense tier could make room too, but only for less than this.
        let hot_pages = 0..HOT_PAGE_COUNT + 8 * MIB / PAGE_SIZE;
        wait_until(TIMEOUT, "a pass over the hot pages without a refault", || {
            let refault_count = vm.client.get_statistics().refault_count;
            vm.rewrite_pages(hot_pages.clone())?;
            let statistics = vm.client.get_statistics();
            Ok(statistics.refault_count == refault_count
                && statistics.resident_bytes >= hot_pages.len() * PAGE_SIZE)
        })?;
        host.service.wait_for_status(TIMEOUT, |status| status.usage.spilled_record_bytes > 0)?;
        vm.verify_all()
    });
}

#[test]
fn sequential_reader_takes_several_spilled_pages_per_fault() {
    run_isolated(|| {
        let (mut host, vm) = start_evicted_vm(None)?;
        set_quota(&mut host, LOW_QUOTA_MIB)?;
        host.service.kill();
        vm.verify_all()?;
        let refault_count = vm.client.get_statistics().refault_count;
        assert!(refault_count < PAGE_COUNT as u64 / 2, "{refault_count} refaults");
        Ok(())
    });
}

/// Every other page dies, so no slot becomes free, and the rest of the VM is then rewritten with pages that need a slot each.
#[test]
fn reservation_covers_the_whole_vm_beside_partly_dead_slots() {
    run_isolated(|| {
        let (mut host, vm) = start_evicted_vm(None)?;
        set_quota(&mut host, LOW_QUOTA_MIB)?;
        host.service.kill();
        wait_until(TIMEOUT, "the disconnection", || Ok(!vm.client.is_connected()))?;
        let file_bytes = open_spill_file()?.metadata()?.len();
        for index in (0..PAGE_COUNT).step_by(2) {
            vm.guest.write_page(index, PageClass::Random)?;
        }
        let used_bytes = vm.client.get_statistics().resident_bytes + measure_segment_bytes()?;
        assert!(used_bytes < LOW_QUOTA_MIB * MIB, "{used_bytes}");
        assert!(open_spill_file()?.metadata()?.len() <= file_bytes);
        vm.verify_all()
    });
}

#[test]
fn damaged_record_stops_only_its_vm() -> Result<()> {
    run_if_child(|_| {
        let (mut host, vm) = start_evicted_vm(None)?;
        let mut other_vm = host.start_filled_vm(OTHER_DOMAIN, 1, 8, PageClass::Private)?;
        other_vm.evict_all(TIMEOUT)?;
        set_quota(&mut host, LOW_QUOTA_MIB)?;
        host.service.kill();
        // Two valid slots change places.
        let (file, mut slots) = (open_spill_file()?, [[0; PAGE_SIZE]; 2]);
        let offset = 2000 * PAGE_SIZE as u64;
        file.read_exact_at(slots.as_flattened_mut(), offset)?;
        slots.reverse();
        file.write_all_at(slots.as_flattened(), offset)?;
        file.sync_all()?;
        other_vm.verify_all()?;
        eprintln!("\nreading the pages");
        // SAFETY: restoring the default action removes only the runtime's stack overflow message.
        unsafe { libc::signal(libc::SIGBUS, libc::SIG_DFL) };
        // Without marks of progress, which would precede the client's line.
        vm.get_all_pages().try_for_each(|index| Ok(vm.guest.verify_page(index).map(drop)?))
    });
    let outcome = spawn_child("");
    let message = outcome.assert_stopped_by(libc::SIGBUS);
    assert!(
        message.contains("cannot restore the page at 0x") && message.contains("authentication"),
        "{message}"
    );
    Ok(())
}

fn check_records_stay_in_ram(disk: &DiskRoot, damage_disk: fn(&DiskRoot) -> Result<()>) -> Result<()> {
    let (mut host, vm) = start_evicted_vm(Some(disk.get_spill_directory()))?;
    // The VM reserves spill space now, and has nothing on the disk.
    set_quota(&mut host, measure_segment_bytes()? / MIB + 16)?;
    assert_eq!(vm.client.get_statistics().spilled_bytes, 0);
    host.service.kill();
    damage_disk(disk)?;
    std::thread::scope(|scope| {
        let writes = scope.spawn(|| vm.rewrite_pages(vm.get_all_pages()));
        wait_until(TIMEOUT, "a fault at the allowance", || Ok(vm.client.is_waiting_for_memory()))?;
        host.restart_with_config(|config| config.quota_mib = None)?;
        writes.join().unwrap()
    })?;
    assert_eq!(vm.client.get_statistics().spilled_bytes, 0);
    let _ = disk.thaw();
    vm.verify_all()
}

#[test]
fn records_stay_readable_if_their_write_fails() -> Result<()> {
    run_with_disk(|disk| check_records_stay_in_ram(disk, DiskRoot::shut_down))
}

#[test]
fn records_stay_readable_while_their_write_hangs() -> Result<()> {
    run_with_disk(|disk| check_records_stay_in_ram(disk, DiskRoot::freeze))
}
