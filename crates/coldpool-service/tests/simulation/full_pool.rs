//! Isolated VMs offer more segments than the budget holds, and keep turning some of their pages into garbage.

use std::time::Duration;

use coldpool_protocol::Capabilities;
use coldpool_segment::PAGE_SIZE;
use rand::RngExt;

use crate::STEP;
use crate::host::Host;
use crate::vm::{Page, REGION_BYTES, Vm};

const VM_COUNT: usize = 8;
const GUEST_PAGE_COUNT: usize = REGION_BYTES / PAGE_SIZE;

/// Each VM rewrites `write_count` pages per step, and evicts what it can.
fn run_load(host: &mut Host, step_count: usize, write_count: usize) {
    for _ in 0..step_count {
        for index in 0..VM_COUNT {
            for _ in 0..write_count {
                let (page, content) =
                    (host.random.random_range(0..GUEST_PAGE_COUNT), host.generate_unique_content());
                host.vms[index].write_page(page, content);
            }
            host.update_vm(index, |vm| {
                vm.set_touched_bytes(
                    vm.pages.iter().filter(|page| page.location.is_none()).count() * PAGE_SIZE,
                );
                vm.send_report();
                vm.evict_pages();
            });
        }
        host.run_for(STEP);
    }
}

#[test]
fn compaction_of_a_full_pool_returns_its_reservations_and_goes_on() {
    for seed in 0..5 {
        let mut host = Host::new(seed, VM_COUNT);
        for index in 0..VM_COUNT {
            host.start_vm(index);
            let pages = (0..GUEST_PAGE_COUNT)
                .map(|_| Page { content: host.generate_unique_content(), location: None });
            let (pages, tenant) = (pages.collect(), usize::MAX - index);
            host.update_vm(index, |vm| {
                *vm = Vm { tenant, capabilities: Capabilities::ALL, is_running: true, pages, ..Vm::default() }
            });
        }
        host.run_for(Duration::from_secs(5));
        run_load(&mut host, 40, 0);
        assert!(host.kernel.file_bytes.get() > host.config.budget_bytes / 3, "the pool is not full");

        for _ in 0..3 {
            let rewritten_bytes = host.get_status().compaction.rewritten_bytes;
            run_load(&mut host, 40, 64);
            host.run_for(Duration::from_secs(5));
            host.check_working_reserve();
            assert!(host.get_status().compaction.rewritten_bytes > rewritten_bytes, "compaction has stopped");
        }
    }
}
