//! A full host absorbs unpooled memory and a lowered budget, and goes on admitting and compacting.

use std::time::Duration;

use crate::host::Host;
use crate::vm::{REGION_BYTES, Vm};
use crate::{STEP, apply_random_steps, check_convergence};

const VM_COUNT: usize = 100;

#[test]
fn full_host_makes_progress_beside_unpooled_memory_and_under_a_lowered_budget() {
    for seed in 0..5 {
        let mut host = Host::new(seed, VM_COUNT);
        (0..VM_COUNT / 2).for_each(|index| host.start_vm(index));
        host.run_for(Duration::from_secs(5));
        for index in 0..VM_COUNT / 2 {
            host.update_vm(index, |vm| vm.set_touched_bytes(REGION_BYTES));
            host.update_vm(index, Vm::send_report);
        }
        host.run_for(Duration::from_secs(5));

        let indexes: Vec<_> =
            (0..VM_COUNT / 2).filter(|index| host.vms[*index].domain_index == 0).take(8).collect();
        indexes.into_iter().for_each(|index| host.add_unpooled_memory(index, REGION_BYTES));
        host.lower_budget(host.config.budget_bytes / 8 * 7);
        (VM_COUNT / 2..VM_COUNT).for_each(|index| host.start_vm(index));
        host.run_for(Duration::from_secs(8));
        assert!(
            host.vms.iter().all(|vm| vm.domain_index == 1 || vm.footprint.region_bytes > 0),
            "an admission was not funded"
        );
        host.check_working_reserve();

        for _ in 0..100 {
            apply_random_steps(&mut host);
            host.run_for(STEP);
        }
        check_convergence(&mut host);
    }
}
