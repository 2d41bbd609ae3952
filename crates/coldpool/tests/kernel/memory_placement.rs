//! The client's own mappings follow what the program asked of guest RAM: its NUMA policy, and no core dump.

use std::collections::HashSet;
use std::fs::{self, File};
use std::ops::Range;
use std::os::unix::fs::FileExt;

use coldpool_linux::mapping::MappedArray;
use coldpool_linux::memory_policy::MemoryPolicy;
use coldpool_testbed::{Guest, VmSpec, wait_until};
use procfs::process::{MMPermissions, Process, VmFlags};
use rustix::mm::Advice;

use crate::support::*;

/// Guest bytes follow a recurrence, so that the search needs no copy of them.
fn compute_next_word(word: u64) -> u64 {
    word.wrapping_mul(0x9e37_79b9_7f4a_7c15).wrapping_add(1)
}

/// Fills the start of each page with words that compress only to literals. The rest stays zero.
fn write_markers(addresses: Range<usize>) {
    let mut word = 1;
    for address in addresses.step_by(8).filter(|address| address % PAGE_SIZE < PAGE_SIZE / 2) {
        word = compute_next_word(word);
        write_memory(address, &word.to_ne_bytes());
    }
}

/// Lists the mappings that a core dump includes and that hold 256 consecutive guest bytes.
fn list_dumped_markers() -> Result<Vec<String>> {
    let (memory, mut buffer) = (File::open("/proc/self/mem")?, MappedArray::<u8>::new(PAGE_SIZE)?);
    let mut findings = Vec::new();
    for map in Process::myself()?.smaps()? {
        if map.extension.vm_flags.contains(VmFlags::DD)
            || !map.perms.contains(MMPermissions::WRITE)
            || map.extension.map["Rss"] == 0
        {
            continue;
        }
        let has_marker = (map.address.0..map.address.1).step_by(PAGE_SIZE).any(|address| {
            memory.read_exact_at(&mut buffer, address).is_ok()
                && (0..8).any(|offset| {
                    let mut blocks = buffer[offset..].as_chunks::<256>().0.iter();
                    blocks.any(|block| block.as_chunks().0.chunk_by(is_next_word).count() == 1)
                })
        });
        findings.extend(has_marker.then(|| format!("{:#x?} {:?}", map.address, map.pathname)));
    }
    Ok(findings)
}

fn is_next_word(first: &[u8; 8], second: &[u8; 8]) -> bool {
    compute_next_word(u64::from_ne_bytes(*first)) == u64::from_ne_bytes(*second)
}

#[test]
fn core_dump_includes_no_guest_bytes_of_excluded_ram() {
    run_isolated(|| {
        let (mut service, vm) = LocalVm::start(2048)?;
        advise_memory(vm.get_region(), Advice::LinuxDontNeed)?;
        write_markers(vm.get_region());
        assert!(!list_dumped_markers()?.is_empty(), "the search misses guest RAM itself");
        advise_memory(vm.get_region(), Advice::LinuxDontDump)?;

        // Validation, faults and readahead decode pages.
        assert_eq!(vm.evict_pages(0..2048)?, 2048);
        for address in vm.get_region().step_by(PAGE_SIZE) {
            write_memory(address + PAGE_SIZE - 8, &[1; 8]);
        }
        assert_eq!(list_dumped_markers()?, [""; 0]);

        // Without an answer, cold pages stay staged.
        service.pause()?;
        vm.client.set_idle_threshold(Some(std::time::Duration::from_millis(10)))?;
        wait_until(TIMEOUT, "staged pages", || Ok(count_populated_pages(vm.get_region())? == 0))?;
        assert_eq!(list_dumped_markers()?, [""; 0]);
        service.resume()
    });
}

#[test]
fn core_dump_excludes_the_request_buffer() {
    run_isolated(|| {
        let (mut service, vm) = MockService::start(64)?;
        evict_with(&vm, 0..64, || {
            let pages = service.receive_request()?;
            let maps = Process::myself()?.smaps()?;
            let shared_maps = maps.iter().filter(|map| map.perms.contains(MMPermissions::SHARED));
            let flags: Vec<_> = shared_maps.map(|map| map.extension.vm_flags.contains(VmFlags::DD)).collect();
            assert_eq!(flags, [true]);
            service.publish_pages(&pages).map(drop)
        })
        .map(drop)
    });
}

/// Returns the policy of the mapping at `address`, and the nodes of its pages.
fn read_numa_map(address: usize) -> Result<(String, HashSet<String>)> {
    let text = fs::read_to_string("/proc/self/numa_maps")?;
    let line = text.lines().find(|line| line.starts_with(&format!("{address:x} "))).unwrap();
    let nodes = line.split(' ').filter_map(|field| Some(field.strip_prefix('N')?.split_once('=')?.0.into()));
    Ok((line.split(' ').nth(1).unwrap().into(), nodes.collect()))
}

/// With several nodes, at least one of them is not the node of the client's threads.
#[test]
fn pages_stay_on_the_node_to_which_the_region_is_bound() {
    for_each_page_size(|spec: VmSpec| {
        let service = start_service()?;
        let node_list = fs::read_to_string("/sys/devices/system/node/has_memory")?;
        for node in node_list.trim().split([',', '-']) {
            let vm = LocalVm::attach(create_options(&service.get_socket_path(DOMAIN)), Guest::new(&spec)?)?;
            // QEMU binds its RAM after the advice that registers it.
            MemoryPolicy::bind_to_node(node.parse()?).apply_to(vm.get_region())?;
            let expected = (format!("bind:{node}"), HashSet::from([node.to_owned()]));
            vm.rewrite_pages(vm.get_all_pages())?;
            assert_eq!(read_numa_map(vm.get_region().start)?, expected, "after the first touch");
            vm.evict_all()?;
            vm.rewrite_pages(vm.get_all_pages())?;
            assert_eq!(read_numa_map(vm.get_region().start)?, expected, "after the refault");
            for mapping in list_userfaultfd_mappings()? {
                assert_eq!(MemoryPolicy::get_at(mapping.start), MemoryPolicy::bind_to_node(node.parse()?));
            }
        }
        Ok(())
    });
}
