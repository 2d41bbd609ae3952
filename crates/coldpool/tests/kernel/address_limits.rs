//! A process that has reached `RLIMIT_AS` or `RLIMIT_DATA` keeps all of its memory usable.

use std::thread;
use std::time::Duration;

use coldpool_testbed::{ServiceProcess, ServiceSpec, wait_until};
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
