//! Which mappings can be registered, and how a region interacts with `fork`, `munmap` and `mremap`.

use std::ffi::c_void;
use std::ops::Range;
use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;
use std::ptr;
use std::time::Duration;

use coldpool_linux::mapping::Mapping;
use coldpool_linux::memfd::create_memfd;
use coldpool_sim::{PageClass, wait_until};
use rustix::mm::{self, Advice, MapFlags, MprotectFlags, MremapFlags, ProtFlags};

use crate::support::*;

const READ_WRITE: ProtFlags = ProtFlags::READ.union(ProtFlags::WRITE);

/// Forks a child that exits with 0 if the word at `address` is the first word of `expected`.
fn compare_in_forked_child(address: usize, expected: &[u8]) -> ExitStatus {
    // SAFETY: the child makes only async-signal-safe calls.
    unsafe {
        let pid = libc::fork();
        if pid == 0 {
            libc::signal(libc::SIGSEGV, libc::SIG_DFL);
            libc::_exit(((address as *const [u8; 8]).read_volatile() != expected[..8]).into());
        }
        let mut status = 0;
        assert_eq!(libc::waitpid(pid, &raw mut status, 0), pid);
        ExitStatus::from_raw(status)
    }
}

#[test]
fn forked_child_faults_instead_of_reading_zeros_and_inherits_again_after_unregistration() {
    run_isolated(|| {
        let (_service, vm) = LocalVm::start(64)?;
        let (region, expected) = (vm.get_region(), read_memory(vm.get_region()));
        assert_eq!(vm.evict_pages(0..32)?, 32);
        assert_eq!(compare_in_forked_child(region.start, &expected).signal(), Some(libc::SIGSEGV));
        vm.evict_all()?;
        vm.client.unregister_region(region.clone())?;
        assert!(compare_in_forked_child(region.start, &expected).success());
        vm.verify_all()
    });
}

#[test]
fn region_that_was_forked_before_registration_is_evicted() {
    for_each_page_size(|spec| {
        let service = start_service()?;
        let guest = create_filled_guest(&spec)?;
        let first_page = guest.get_addresses(0..1);
        assert!(compare_in_forked_child(first_page.start, &read_memory(first_page)).success());
        let vm = LocalVm::attach(create_options(&service.get_socket_path(DOMAIN)), guest)?;
        vm.evict_all()?;
        vm.verify_all()
    });
}

#[test]
fn region_that_spans_several_vmas_is_evicted_and_restored() {
    for_each_page_size(|spec| {
        let service = start_service()?;
        let guest = create_filled_guest(&spec)?;
        // Advice that differs from the neighbors' splits a VMA without changing its content.
        let split_vma = |addresses| advise_memory(addresses, Advice::LinuxDontDump);
        split_vma(guest.get_addresses(5..9))?;
        let vm = LocalVm::attach(create_options(&service.get_socket_path(DOMAIN)), guest)?;
        split_vma(vm.guest.get_addresses(700..703))?;
        vm.evict_all()?;
        split_vma(vm.guest.get_addresses(1201..1202))?;
        vm.verify_all()?;
        vm.evict_all()?;
        vm.client.unregister_region(vm.get_region())?;
        vm.verify_all()
    });
}

#[test]
fn region_keeps_its_content_when_it_moves_after_unregistration() {
    run_isolated(|| {
        let (_service, vm) = LocalVm::start(1024)?;
        let (region, expected) = (vm.get_region(), read_memory(vm.get_region()));
        vm.evict_all()?;
        vm.client.unregister_region(region.clone())?;
        let target = Mapping::new(region.len())?;
        let (source, destination) =
            (region.start as *mut c_void, target.get_addresses().start as *mut c_void);
        // SAFETY: the guest does not use its old addresses again, and `target` is unused.
        unsafe { mm::mremap_fixed(source, region.len(), region.len(), MremapFlags::MAYMOVE, destination) }?;
        assert!(read_memory(target.get_addresses()) == expected);
        Ok(())
    });
}

#[test]
fn eviction_in_progress_never_touches_a_mapping_that_replaces_the_region() {
    run_isolated(|| {
        let (_service, vm) = LocalVm::start(512)?;
        let region = vm.get_region();
        vm.client.set_idle_threshold(Some(Duration::from_millis(1)))?;
        // The call fails while the range is not registered.
        let evict = || vm.client.evict_range(region.clone(), TIMEOUT).map(drop).or(Ok(()));
        run_with_background_loops(&[&evict], || {
            for round in 0..100 {
                std::thread::sleep(Duration::from_micros(round as u64 * 50));
                if round % 2 == 0 {
                    vm.client.unregister_region(region.clone())?;
                } else {
                    vm.client.discard_region(region.clone())?;
                }
                let flags = MapFlags::PRIVATE | MapFlags::FIXED;
                // SAFETY: the range is guest memory and no longer registered.
                unsafe { mm::mmap_anonymous(region.start as *mut c_void, region.len(), READ_WRITE, flags) }?;
                let expected = generate_bytes(round, region.len());
                write_memory(region.start, &expected);
                assert_eq!(count_populated_pages(region.clone())?, 512);
                vm.register_region(region.clone())?;
                assert!(read_memory(region.clone()) == expected, "round {round}");
                report_progress();
            }
            Ok(())
        })
    });
}

#[test]
fn unregistration_loses_no_write_of_running_threads() {
    run_isolated(|| {
        let (_service, vm) = LocalVm::start(256)?;
        run_with_background_loops(&[&|| vm.rewrite_pages(0..128), &|| vm.verify_all()], || {
            for _ in 0..50 {
                vm.evict_pages(vm.get_all_pages())?;
                vm.client.unregister_region(vm.get_region())?;
                vm.register_region(vm.get_region())?;
            }
            Ok(())
        })?;
        vm.verify_all()
    });
}

#[test]
fn discarded_region_reads_as_zeros_and_releases_its_segments() {
    run_isolated(|| {
        let (mut service, vm) = LocalVm::start(256)?;
        assert_eq!(vm.evict_pages(0..128)?, 128);
        service.wait_for_status(TIMEOUT, |status| status.usage.object_bytes > 0)?;
        vm.client.discard_region(vm.get_region())?;
        assert!(read_memory(vm.get_region()).iter().all(|byte| *byte == 0));
        service.wait_for_status(TIMEOUT, |status| status.usage.object_bytes == 0)?;
        wait_until(TIMEOUT, "the segments to close", || Ok(list_segments(std::process::id())?.is_empty()))
    });
}

#[test]
fn same_filled_pages_need_no_segment_and_nearly_filled_ones_keep_every_byte() {
    run_isolated(|| {
        let (_service, vm) = LocalVm::start(8)?;
        let patterns: [&[u8]; 4] = [&[0], &[0xff], &[1, 2], &[1, 2, 3, 4]];
        let filled = patterns.map(|pattern| pattern.repeat(PAGE_SIZE / pattern.len()));
        let mut others =
            [filled[0].clone(), filled[1].clone(), filled[3].clone(), [1, 0, 0, 0, 0, 0, 0, 0].repeat(512)];
        (others[0][PAGE_SIZE - 1], others[1][0], others[2][2048]) = (1, 0, 0);
        let expected = [filled.concat(), others.concat()].concat();
        write_memory(vm.get_region().start, &expected);
        assert_eq!(vm.evict_pages(0..4)?, 4);
        assert!(list_segments(std::process::id())?.is_empty());
        vm.evict_all()?;
        assert_eq!(vm.client.get_statistics().filled_bytes, 4 * PAGE_SIZE);
        assert!(read_memory(vm.get_region()) == expected);
        Ok(())
    });
}

#[test]
fn unsupported_ranges_are_refused_by_name_and_keep_their_content() {
    const LENGTH: usize = 4 * PAGE_SIZE;
    run_isolated(|| {
        let (_service, vm) = LocalVm::start(16)?;
        vm.evict_all()?;
        let assert_refused = |addresses: Range<usize>, cause: &str| {
            let error = vm.register_region(addresses).unwrap_err();
            assert!(error.to_string().contains(cause), "expected {cause:?} in: {error}");
            assert_eq!(vm.client.get_regions(), [vm.get_region()]);
        };
        let file = create_memfd("guest")?;
        file.set_len(LENGTH as u64)?;
        // SAFETY: the kernel chooses unused addresses, and each later call affects only one of the new mappings.
        let mappings = unsafe {
            let map = |flags| mm::mmap_anonymous(ptr::null_mut(), LENGTH, READ_WRITE, flags);
            let [read_only, executable, locked] = [(); 3].map(|()| map(MapFlags::PRIVATE).unwrap());
            mm::mprotect(read_only.byte_add(PAGE_SIZE), PAGE_SIZE, MprotectFlags::READ)?;
            mm::mprotect(
                executable,
                LENGTH,
                MprotectFlags::READ | MprotectFlags::WRITE | MprotectFlags::EXEC,
            )?;
            mm::mlock(locked.byte_add(PAGE_SIZE), PAGE_SIZE)?;
            [
                (map(MapFlags::SHARED)?, "shared"),
                (mm::mmap(ptr::null_mut(), LENGTH, READ_WRITE, MapFlags::PRIVATE, &file, 0)?, "file"),
                (read_only, "protection"),
                (executable, "protection"),
                (locked, "locked"),
            ]
        };
        let expected = generate_bytes(1, PAGE_SIZE);
        for (pointer, cause) in mappings {
            let start = pointer as usize;
            write_memory(start, &expected);
            assert_refused(start..start + LENGTH, cause);
            assert!(read_memory(start..start + PAGE_SIZE) == expected);
        }
        let mapping = Mapping::new(LENGTH)?;
        let Range { start, end } = mapping.get_addresses();
        assert_refused(start + 1..end, "align");
        assert_refused(start..end - 1, "align");
        assert_refused(start..start, "empty");
        assert_refused(vm.guest.get_addresses(4..8), "overlap");
        assert_refused(usize::MAX - PAGE_SIZE + 1 - LENGTH..usize::MAX - PAGE_SIZE + 1, "not mapped");
        // SAFETY: the page belongs to `mapping`, which is unused.
        unsafe { mm::munmap((start + PAGE_SIZE) as *mut c_void, PAGE_SIZE) }?;
        assert_refused(start..end, "not mapped");
        std::mem::forget(mapping);
        assert!(vm.client.unregister_region(vm.guest.get_addresses(0..8)).is_err());
        assert!(vm.client.evict_range(start..start + PAGE_SIZE, TIMEOUT).is_err());
        vm.verify_all()
    });
}

#[test]
fn region_of_another_client_is_refused() {
    run_isolated(|| {
        let (service, vm) = LocalVm::start(16)?;
        vm.evict_all()?;
        let other_vm = LocalVm::connect(&service.get_socket_path(DOMAIN), 1)?;
        let error = other_vm.register_region(vm.get_region()).unwrap_err();
        assert!(error.to_string().contains("userfaultfd"), "{error}");
        vm.verify_all()
    });
}

/// The program's own userfaultfd, as in postcopy migration, tells written pages from missing ones.
#[test]
fn unregistration_maps_evicted_zero_pages_and_leaves_discarded_pages_absent() {
    run_isolated(|| {
        let (_service, vm) = LocalVm::start(64)?;
        (0..32).try_for_each(|page_index| vm.guest.write_page(page_index, PageClass::Zero).map(drop))?;
        vm.evict_all()?;
        vm.client.restore_range(vm.guest.get_addresses(0..16))?;
        assert_eq!(vm.client.get_statistics().resident_bytes, 0);
        vm.guest.discard_pages(12..20)?;
        vm.client.unregister_region(vm.get_region())?;
        assert_eq!(count_populated_pages(vm.guest.get_addresses(12..20))?, 0);
        assert_eq!(count_populated_pages(vm.get_region())?, 56);
        vm.verify_all()
    });
}
