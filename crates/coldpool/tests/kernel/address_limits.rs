//! A process that has reached `RLIMIT_AS`, `RLIMIT_DATA` or `vm.max_map_count` keeps all of its memory usable.

use std::alloc::{GlobalAlloc, Layout};
use std::sync::Barrier;
use std::thread;
use std::time::Duration;

use coldpool_linux::mapping::{Mapping, MappingAllocator};
use coldpool_linux::memory_map::{MemoryMapFile, UnsupportedMapping};
use coldpool_linux::thread::{ObservedThread, spawn_critical_thread};
use coldpool_testbed::{Guest, PageClass, ServiceProcess, ServiceSpec, wait_until};
use rustix::mm::{MapFlags, MprotectFlags, ProtFlags, mmap_anonymous, mprotect, munmap};
use rustix::process::{Resource, Rlimit, setrlimit};

use crate::support::*;

/// Runs `access` once the limit equals the size of the process.
fn run_at_limit(vm: &LocalVm, resource: Resource, access: impl FnOnce() -> Result<()> + Send) -> Result<()> {
    let field = if resource == Resource::As { "VmSize" } else { "VmData" };
    thread::scope(|scope| {
        let guest = scope.spawn(|| {
            // Idle workers and buffers go meanwhile. Their address space would otherwise make room.
            thread::sleep(Duration::from_secs(4));
            let size_bytes = read_proc_size("/proc/self/status", field)? as u64;
            setrlimit(resource, Rlimit { current: Some(size_bytes), maximum: None })?;
            access()?;
            // This needs a new buffer even if the faults found another way.
            Ok(vm.client.restore_range(vm.guest.get_addresses(0..1))?)
        });
        wait_until(TIMEOUT, "the accesses", || Ok(guest.is_finished())).unwrap();
        guest.join().unwrap()
    })
}

fn check_evicted_pages(resource: Resource) -> Result<()> {
    let service = ServiceProcess::start(&create_launcher(), ServiceSpec::new(256 * MIB, &[""; 0]))?;
    let vm = LocalVm::connect(&service.get_socket_path("default"), 64 * MIB / PAGE_SIZE)?;
    vm.evict_all()?;
    vm.verify_pages(0..1)?;
    run_at_limit(&vm, resource, || vm.verify_all())
}

#[test]
fn reading_a_memory_map_of_many_mappings_takes_little_memory() {
    const MAPPING_COUNT: usize = 10_000;
    run_isolated(|| {
        let mapping = Mapping::new(MAPPING_COUNT * PAGE_SIZE)?;
        let addresses = mapping.get_addresses();
        for address in addresses.clone().step_by(2 * PAGE_SIZE) {
            // SAFETY: nothing accesses the mapping.
            unsafe { mprotect(address as _, PAGE_SIZE, MprotectFlags::READ) }?;
        }
        let mut memory_map = MemoryMapFile::open()?;
        let initial_bytes = read_proc_size("/proc/self/status", "VmHWM")?;
        assert_eq!(memory_map.inspect_range(addresses.clone())?, Err(UnsupportedMapping::Protection));
        assert!(memory_map.inspect_range(addresses.end - PAGE_SIZE..addresses.end)?.is_ok());
        assert!(!memory_map.is_huge_page_eligible(addresses)?);
        memory_map.list_mappings(|properties| properties.uses_huge_pages)?;
        let added_bytes = read_proc_size("/proc/self/status", "VmHWM")?.saturating_sub(initial_bytes);
        assert!(added_bytes < 10 * MIB, "the peak has grown by {added_bytes} bytes");
        Ok(())
    });
}

#[test]
fn vm_at_its_address_space_limit_reads_its_evicted_pages() {
    run_isolated(|| check_evicted_pages(Resource::As));
}

#[test]
fn vm_at_its_data_limit_reads_its_evicted_pages() {
    run_isolated(|| {
        setrlimit(Resource::Data, Rlimit { current: Some(1 << 40), maximum: None })?;
        check_evicted_pages(Resource::Data)
    });
}

#[test]
fn vm_that_starts_under_a_small_data_limit_reads_an_evicted_page_at_that_limit() {
    run_isolated(|| {
        let service = ServiceProcess::start(&create_launcher(), ServiceSpec::new(256 * MIB, &[""; 0]))?;
        setrlimit(Resource::Data, Rlimit { current: Some(64 << 20), maximum: None })?;
        let vm = LocalVm::connect(&service.get_socket_path("default"), 4 * MIB / PAGE_SIZE)?;
        vm.evict_all()?;
        // A single page starts no readahead, whose number of workers depends on the machine.
        run_at_limit(&vm, Resource::Data, || vm.verify_pages(0..1))
    });
}

#[test]
fn vm_at_its_address_space_limit_spills_and_starts_a_disk_worker() {
    run_isolated(|| {
        let (mut service, vm, _) = MockService::start_with_spill_file(8192)?;
        service.reclaim_allowance(1024 * MIB, true)?;
        drop(service);
        run_at_limit(&vm, Resource::As, || {
            vm.rewrite_pages(vm.get_all_pages()).and_then(|()| vm.verify_all())
        })
    });
}

/// Runs `body` while the process can create only `spare_count` more mappings.
fn run_at_mapping_limit<T>(spare_count: usize, body: impl FnOnce() -> T) -> Result<T> {
    let limit: usize = std::fs::read_to_string("/proc/sys/vm/max_map_count")?.trim().parse()?;
    let mut pages = Vec::with_capacity(2 * limit);
    // SAFETY: the kernel chooses the addresses, and nothing accesses the pages.
    unsafe {
        // Neighbors with different protections do not merge.
        let protections = [ProtFlags::empty(), ProtFlags::READ].into_iter().cycle();
        let map_page =
            |protection| mmap_anonymous(std::ptr::null_mut(), PAGE_SIZE, protection, MapFlags::PRIVATE).ok();
        pages.extend(protections.map_while(map_page));
        pages.drain(pages.len() - spare_count..).try_for_each(|page| munmap(page, PAGE_SIZE))?;
        let result = body();
        pages.into_iter().rev().try_for_each(|page| munmap(page, PAGE_SIZE))?;
        Ok(result)
    }
}

/// Starts threads that read all of `vm` when `run_readers` calls its argument.
fn read_in_parallel(vm: &LocalVm, run_readers: impl FnOnce(&dyn Fn()) -> Result<()>) -> Result<()> {
    const THREAD_COUNT: usize = 16;
    let (barrier, part_length) = (&Barrier::new(THREAD_COUNT + 1), vm.guest.get_page_count() / THREAD_COUNT);
    thread::scope(|scope| {
        for start in vm.get_all_pages().step_by(part_length) {
            scope.spawn(move || {
                barrier.wait();
                barrier.wait();
                vm.verify_pages(start..start + part_length).unwrap();
                barrier.wait();
            });
        }
        barrier.wait();
        // Idle workers and buffers go meanwhile.
        thread::sleep(Duration::from_secs(3));
        run_readers(&|| (0..2).for_each(|_| _ = barrier.wait()))
    })
}

#[test]
fn spilled_vm_at_its_mapping_limit_reads_its_pages_in_parallel() {
    run_isolated(|| {
        let (service, _directory) = start_spilling_service(32 * MIB)?;
        let guest = Guest::new(&create_vm_spec(1, 40 * MIB / PAGE_SIZE))?;
        let vm = LocalVm::attach(create_options(&service.get_socket_path(DOMAIN)), guest)?;
        vm.rewrite_pages(0..1024)?;
        vm.evict_pages(0..1024)?;
        for page_index in 1024..vm.guest.get_page_count() {
            vm.guest.write_page(page_index, PageClass::Random)?;
        }
        // Enough for the first buffers of a worker, and not for all.
        read_in_parallel(&vm, |read_pages| run_at_mapping_limit(2, read_pages))
    });
}

#[test]
fn vm_whose_decoders_cannot_be_mapped_reads_its_pages_in_parallel() {
    run_isolated(|| {
        let (_service, vm) = LocalVm::start(4096)?;
        vm.evict_all()?;
        read_in_parallel(&vm, |read_pages| {
            filter_long_placed_mappings(16 * PAGE_SIZE, fail_with(libc::ENOMEM)).map(|()| read_pages())
        })?;
        // The pages of a delivery that cannot be compared stay in RAM.
        let _ = vm.client.evict_range(vm.guest.get_addresses(0..64), Duration::from_secs(1));
        vm.verify_pages(0..64)
    });
}

#[test]
fn large_heap_block_is_allocated_and_grows_at_the_mapping_limit() {
    run_isolated(|| {
        coldpool_linux::mapping::refill_address_reserve();
        let layout = Layout::array::<u8>(MIB)?;
        // SAFETY: the block is never accessed, and is resized only if it exists.
        let grow_block = || unsafe {
            let block = MappingAllocator.alloc(layout);
            !block.is_null() && !MappingAllocator.realloc(block, layout, 2 * MIB).is_null()
        };
        assert!(run_at_mapping_limit(0, grow_block)?);
        Ok(())
    });
}

#[test]
fn panic_of_a_thread_that_observes_a_running_one_aborts() {
    let outcome = observe_isolated(|| {
        // The hook of an isolated test would exit before the unwinding.
        drop(std::panic::take_hook());
        let supervisor = spawn_critical_thread("supervisor", || {
            let _worker = ObservedThread::spawn("worker", || thread::sleep(TIMEOUT * 10));
            panic!("the supervisor fails");
        });
        supervisor?.join_within(TIMEOUT);
        Ok(())
    });
    outcome.assert_signal(libc::SIGABRT);
}
