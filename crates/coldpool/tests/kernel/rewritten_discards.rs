//! A page that is written after its discard can leave RAM again, although the client never saw it absent.

use coldpool_testbed::wait_until;
use io_uring::{IoUring, opcode};
use rustix::mm::Advice;

use crate::support::*;

/// Returns the new content.
fn free_and_rewrite(vm: &LocalVm) -> Result<Vec<u8>> {
    let content = generate_bytes(7, vm.get_region().len());
    for (address, part) in vm.get_region().step_by(MIB).zip(content.chunks(MIB)) {
        write_memory(address, part);
        advise_memory(address..address + part.len(), Advice::LinuxFree)?;
        write_memory(address, part);
        report_progress();
    }
    Ok(content)
}

fn wait_for_eviction(vm: &LocalVm) -> Result<()> {
    wait_until(TIMEOUT, "the eviction of the rewritten pages", || Ok(vm.evict_all().is_ok()))
}

/// The result of `start_thread` keeps its thread running.
fn check_eviction_beside_thread<T>(start_thread: fn() -> Result<T>) {
    run_isolated(|| {
        let (_service, vm) = LocalVm::start(256)?;
        let _thread = start_thread()?;
        let content = free_and_rewrite(&vm)?;
        wait_for_eviction(&vm)?;
        assert!(read_memory(vm.get_region()) == content);
        Ok(())
    });
}

#[test]
fn rewritten_pages_are_evicted_beside_a_thread_that_never_sleeps() {
    check_eviction_beside_thread(|| {
        Ok(std::thread::spawn(|| std::iter::repeat_with(std::hint::spin_loop).for_each(drop)))
    });
}

#[test]
fn rewritten_pages_are_evicted_beside_the_polling_thread_of_an_io_uring() {
    check_eviction_beside_thread(|| {
        let mut ring: IoUring = IoUring::builder().setup_sqpoll(600_000).build(4)?;
        // SAFETY: the request refers to no memory.
        unsafe { ring.submission().push(&opcode::Nop::new().build()) }?;
        ring.submit_and_wait(1)?;
        Ok(ring)
    });
}

#[test]
fn discard_before_an_unregistration_does_not_keep_later_content_resident() {
    run_isolated(|| {
        let (_service, vm) = LocalVm::start(256)?;
        advise_memory(vm.get_region(), Advice::LinuxFree)?;
        vm.client.unregister_region(vm.get_region())?;
        let content = generate_bytes(7, vm.get_region().len());
        write_memory(vm.get_region().start, &content);
        vm.register_region(vm.get_region())?;
        wait_for_eviction(&vm)?;
        assert!(read_memory(vm.get_region()) == content);
        Ok(())
    });
}

#[test]
fn vm_that_rewrites_freed_pages_spills_them_with_the_service_dead() {
    run_isolated(|| {
        let (mut service, vm, _spill_file) = MockService::start_with_spill_file(16 * MIB / PAGE_SIZE)?;
        service.reclaim_allowance(1024 * MIB, true)?;
        assert!(vm.client.get_statistics().spilled_bytes > 0);
        drop(service);
        let content = free_and_rewrite(&vm)?;
        assert!(read_memory(vm.get_region()) == content);
        Ok(vm.client.discard_region(vm.get_region())?)
    });
}
