//! The kernel poisons a page of a segment, a base or a staging area, or keeps a segment from being sealed.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::Duration;

use coldpool_linux::mapping::Mapping;
use coldpool_linux::userfaultfd::Userfaultfd;
use coldpool_operator::{BaseState, HostStatus, OperatorRequest};
use coldpool_protocol::ClientStatistics;
use coldpool_protocol::paths::get_domain_socket_path;
use coldpool_service::{Config, DomainConfig, ServiceHandle};
use coldpool_testbed::{Command, PageClass, ServiceProcess, VmHandle, build_base, wait_until};
use procfs::process::Process;
use rustix::fs::stat;
use rustix::mm::Advice;

use crate::support::*;

#[test]
#[ignore = "takes a page of the machine out of use; run it through tools/emulated-host/run"]
fn service_restarts_beside_a_poisoned_fingerprint_table() -> Result<()> {
    assert!(is_emulated_host(), "COLDPOOL_TEST_EMULATED_HOST is not set");
    let mut service = start_service()?;
    let socket_path = service.get_socket_path(DOMAIN);
    let vm = spawn_evicted_vm(&socket_path, 1, 256)?;
    let descriptor = list_segments(vm.get_pid())?[0].0;
    let file = std::fs::File::open(format!("/proc/{}/fd/{descriptor}", vm.get_pid()))?;
    let segment = coldpool_linux::memfd::SealedFile::verify(file.into())?;
    service.kill();
    // The table ends with the file.
    let tail = segment.map_tail((segment.get_size() - 1) / PAGE_SIZE * PAGE_SIZE)?;
    let address = tail.as_ptr().addr();
    advise_memory(address..address + PAGE_SIZE, Advice::LinuxHwPoison)?;
    drop(tail);

    service.restart()?;
    service.wait_for_recovery(1, TIMEOUT)?;
    spawn_evicted_vm(&socket_path, 1, 256)?.verify_all().map(drop)
}

/// Starts a service in this process, and returns it with its socket.
fn start_local_service(directory: &Path, bases: Vec<PathBuf>) -> Result<(ServiceHandle, PathBuf)> {
    let domain = DomainConfig::new(DOMAIN.parse()?);
    let socket_path = get_domain_socket_path(directory, &domain.name);
    let config = Config { bases, ..Config::new(directory, 1024 * MIB, vec![domain]) };
    Ok((spawn_service_thread(config)?, socket_path))
}

fn list_mappings(memfd_name: &str) -> Result<Vec<Range<usize>>> {
    let maps = Process::myself()?.maps()?.into_iter();
    maps.filter(|map| format!("{:?}", map.pathname).contains(memfd_name))
        .map(|map| Ok(map.address.0.try_into()?..map.address.1.try_into()?))
        .collect()
}

/// Makes each access to `addresses` raise `SIGBUS`, as a memory error does. With `COLDPOOL_TEST_HARDWARE_POISON`, the
/// emulated host loses the real pages, which fails with `EBUSY` whenever its kernel has a reference to one.
fn poison_mapping(addresses: Range<usize>) -> Result<Option<Userfaultfd>> {
    if is_emulated_host() && std::env::var_os("COLDPOOL_TEST_HARDWARE_POISON").is_some() {
        return advise_memory(addresses, Advice::LinuxHwPoison).map(|()| None);
    }
    let userfaultfd = Userfaultfd::open_without_events()?;
    // SAFETY: no page is ever supplied, so the content does not change.
    unsafe { userfaultfd.register(addresses.clone()) }?;
    advise_memory(addresses.clone(), Advice::LinuxDontNeed)?;
    assert_eq!(userfaultfd.poison_pages(addresses.clone())?, addresses.len());
    Ok(Some(userfaultfd))
}

fn get_status(service: &ServiceHandle) -> Result<HostStatus> {
    service.execute(OperatorRequest::GetStatus).map_err(anyhow::Error::msg)
}

#[test]
fn memory_error_in_a_mapped_fingerprint_table_does_not_end_the_service() {
    run_isolated(|| {
        let directory = ServiceProcess::create_runtime_directory()?;
        let (service, socket_path) = start_local_service(directory.path(), Vec::new())?;
        let mut first_vm = spawn_evicted_vm(&socket_path, 1, 2048)?;
        // The first page of a mapping also has the end of the block table, which the VM needs.
        let tables = list_mappings("coldpool-segment")?.into_iter().filter(|table| table.len() > PAGE_SIZE);
        let poison_table = |table: Range<usize>| poison_mapping(table.start + PAGE_SIZE..table.end);
        let userfaultfds = tables.map(poison_table).collect::<Result<Vec<_>>>()?;
        assert!(!userfaultfds.is_empty());

        // The event loop compares this VM's fingerprints with the tables.
        let mut second_vm = VmHandle::spawn(&create_launcher(), &create_vm_spec(1, 2048))?;
        second_vm.fill()?;
        second_vm.attach(&socket_path)?;
        wait_until(TIMEOUT, "the eviction", || {
            second_vm.evict_all(TIMEOUT)?;
            Ok(second_vm.execute::<ClientStatistics>(&Command::GetStatistics)?.resident_bytes == 0)
        })?;
        first_vm.verify_all()?;
        second_vm.verify_all()?;
        drop((first_vm, second_vm));
        wait_until(TIMEOUT, "the release of the segments", || {
            Ok(get_status(&service)?.usage.object_bytes == 0)
        })
    });
}

#[test]
fn memory_error_in_a_mapped_base_makes_the_service_load_it_again() {
    run_isolated(|| {
        let directory = ServiceProcess::create_runtime_directory()?;
        let base_path = directory.path().join("image.base");
        build_base(&create_launcher(), 1, 0..256, &base_path)?;
        let (service, socket_path) = start_local_service(directory.path(), vec![base_path])?;
        let is_loaded = || Ok(get_status(&service)?.bases.iter().all(|base| base.state == BaseState::Loaded));
        let list_inodes = || -> Result<Vec<_>> {
            let descriptors = list_descriptors(std::process::id())?.into_iter();
            let bases = descriptors.filter(|(_, target)| target.contains("coldpool-base"));
            Ok(bases
                .flat_map(|(number, _)| stat(format!("/proc/self/fd/{number}")))
                .map(|base| base.st_ino)
                .collect())
        };
        wait_until(TIMEOUT, "the base", is_loaded)?;
        let damaged_inodes = list_inodes()?;
        let _userfaultfd = poison_mapping(list_mappings("coldpool-base")?.remove(0))?;

        // An encoder thread searches the base for this VM's pages.
        spawn_evicted_vm(&socket_path, 2, 256)?.verify_all()?;
        wait_until(TIMEOUT, "a new copy of the base", || {
            Ok(matches!(list_inodes()?[..], [inode] if !damaged_inodes.contains(&inode)) && is_loaded()?)
        })
    });
}

#[test]
fn memory_error_in_writable_memory_ends_the_service() {
    let outcome = observe_isolated(|| {
        let directory = ServiceProcess::create_runtime_directory()?;
        start_local_service(directory.path(), Vec::new())?;
        let mapping = Mapping::new(PAGE_SIZE)?;
        write_memory(mapping.get_addresses().start, &[1; 8]);
        let _userfaultfd = poison_mapping(mapping.get_addresses())?;
        read_memory(mapping.get_addresses());
        Ok(())
    });
    outcome.assert_signal(libc::SIGBUS);
}

/// The kernel gives `EBUSY` while reclaim holds a page of the file.
#[test]
fn segment_that_cannot_be_sealed_costs_only_its_batch() {
    run_isolated(|| {
        let directory = tempfile::tempdir_in("/dev/shm")?;
        // The VM starts first, so that only the service has the filter.
        let mut vm = VmHandle::spawn(&create_launcher(), &create_vm_spec(1, 256))?;
        filter_request(libc::SYS_fcntl, libc::F_ADD_SEALS.try_into()?, fail_with(libc::EBUSY))?;
        let (service, socket_path) = start_local_service(directory.path(), Vec::new())?;
        vm.attach(socket_path)?;
        vm.execute::<()>(&Command::Rewrite { pages: vm.get_all_pages(), class: PageClass::Private })?;

        assert_eq!(vm.evict_all(TIMEOUT)?, 0);
        let status = get_status(&service)?;
        let refusal = status.domains[0].vms[0].eviction_refusal.clone();
        assert!(refusal.as_ref().is_some_and(|text| text.contains("busy")), "{refusal:?}");
        assert_eq!(status.usage.object_bytes, 0);
        vm.verify_all().map(drop)
    });
}

/// Waits until a probe has staged all pages of `vm`, whose service must not answer, and damages those at `indexes`.
fn poison_staged_pages(vm: &LocalVm, indexes: impl Iterator<Item = usize>) -> Result<()> {
    let staging = list_userfaultfd_mappings()?.into_iter().find(|range| *range != vm.get_region()).unwrap();
    vm.client.set_idle_threshold(Some(Duration::from_millis(500)))?;
    wait_until(TIMEOUT, "a probe", || Ok(count_populated_pages(vm.get_region())? == 0))?;
    // It waits for the lock under which the probe inspects the pages that it has staged.
    assert_eq!(vm.client.get_statistics().poisoned_page_count, 0);
    let userfaultfd = Userfaultfd::open_without_events()?;
    for address in indexes.map(|index| staging.start + index * PAGE_SIZE) {
        advise_memory(address..address + PAGE_SIZE, Advice::LinuxDontNeed)?;
        userfaultfd.poison_pages(address..address + PAGE_SIZE)?;
    }
    Ok(())
}

#[test]
fn eviction_skips_a_damaged_staged_page_and_only_its_access_fails() {
    run_isolated(|| {
        let (mut service, vm) = LocalVm::start(64)?;
        service.pause()?;
        poison_staged_pages(&vm, 0..1)?;
        service.resume()?;
        wait_until(TIMEOUT, "the eviction", || {
            Ok(vm.client.get_statistics().evicted_bytes == 63 * PAGE_SIZE)
        })?;
        assert_eq!(vm.client.get_statistics().poisoned_page_count, 1);
        vm.verify_pages(1..64)?;
        assert_eq!(vm.write_first_page_to_pipe().unwrap_err().raw_os_error(), Some(libc::EFAULT));
        Ok(vm.client.discard_region(vm.get_region())?)
    });
}

#[test]
fn spilling_skips_damaged_staged_pages() {
    const CHUNK_PAGES: usize = 512;
    run_isolated(|| {
        let (mut service, vm, _file) = MockService::start_with_spill_file(16 * CHUNK_PAGES)?;
        poison_staged_pages(&vm, vm.get_all_pages().step_by(CHUNK_PAGES))?;
        service.reclaim_allowance(1024 * MIB, true)?;
        wait_until(TIMEOUT, "a lost page", || Ok(vm.client.get_statistics().poisoned_page_count > 0))?;
        (vm.get_all_pages().step_by(CHUNK_PAGES))
            .try_for_each(|index| vm.guest.verify_page(index + 1).map(drop))?;
        Ok(vm.client.discard_region(vm.get_region())?)
    });
}
