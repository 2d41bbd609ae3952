//! Drives the real core with thousands of simulated clients, through crashes, pauses, lost ledgers and lost
//! messages. The seed determines the whole run.

mod changed_limits;
mod duplicates;
mod full_pool;
mod host;
mod kernel;
mod service;
mod settling;
mod vm;

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use coldpool_operator::HostStatus;
use rand::RngExt;

use crate::host::Host;
use crate::kernel::STORED_PAGE_BYTES;
use crate::vm::{PAGE_COUNT, REGION_BYTES, Vm};

const STEP: Duration = Duration::from_millis(100);
const STEP_COUNT: usize = 300;

/// Applies a random operation or failure to a fiftieth of the VMs.
fn apply_random_steps(host: &mut Host) {
    for _ in 0..host.vms.len().div_ceil(50) {
        let index = host.random.random_range(0..host.vms.len());
        match host.random.random_range(0..100) {
            _ if host.vms[index].is_paused => host.set_paused(index, false),
            0 => host.set_paused(index, true),
            1 | 2 => host.disconnect_vm(index),
            3 => {
                host.kill_vm(index);
                host.start_vm(index);
            }
            _ if host.vms[index].footprint.region_bytes == 0 => host.update_vm(index, Vm::request_admission),
            4..50 => host.update_vm(index, Vm::evict_pages),
            _ => {
                for _ in 0..PAGE_COUNT / 3 {
                    let (page, content) = (host.random.random_range(0..PAGE_COUNT), host.generate_content());
                    host.vms[index].write_page(page, content);
                }
                let touched_bytes = host.random.random_range(0..REGION_BYTES / 4 * 3);
                host.update_vm(index, |vm| {
                    vm.set_touched_bytes(touched_bytes);
                    vm.send_report();
                });
            }
        }
    }
}

/// Once the faults end, every VM must be served, and the garbage must go.
fn check_convergence(host: &mut Host) -> HostStatus {
    let vm_count = host.vms.len();
    (0..vm_count).for_each(|index| host.set_paused(index, false));
    for _ in 0..4 {
        host.run_for(Duration::from_secs(5));
        for index in 0..vm_count {
            host.update_vm(index, |vm| {
                vm.set_touched_bytes(0);
                vm.send_report();
                vm.request_admission();
                vm.evict_pages();
            });
        }
    }
    host.run_for(Duration::from_secs(20));
    let status = host.get_status();
    let admitted_vms: Vec<_> = host.vms.iter().filter(|vm| vm.footprint.region_bytes > 0).collect();
    assert!(admitted_vms.len() >= vm_count / 10 * 9, "{} VMs were admitted", admitted_vms.len());
    assert!(admitted_vms.iter().all(|vm| vm.pages.iter().all(|page| page.location.is_some())));
    assert!(host.vms.iter().any(|vm| vm.moved_page_count > 0));
    let live_pages: BTreeSet<_> =
        admitted_vms.iter().flat_map(|vm| vm.pages.iter().map(|page| page.location)).collect();
    let (live_bytes, file_bytes) = (live_pages.len() * STORED_PAGE_BYTES, host.kernel.file_bytes.get());
    assert!(file_bytes <= live_bytes / 4 * 5, "{file_bytes} bytes store {live_bytes}");
    assert_eq!((status.usage.client_count, status.usage.object_bytes), (vm_count, file_bytes));
    assert_eq!(
        status.usage.allowance_bytes,
        host.vms.iter().map(|vm| vm.allowance.get_bytes()).sum::<usize>()
    );
    assert!(status.committed_bytes <= status.budget_bytes);
    host.check_working_reserve();
    status
}

/// Returns a digest of the run.
fn run_simulation(seed: u64, vm_count: usize) -> [usize; 3] {
    let (start, mut host) = (Instant::now(), Host::new(seed, vm_count));
    let empty_status = host.get_status();
    (0..vm_count).for_each(|index| host.start_vm(index));
    for step in 0..STEP_COUNT {
        match step % 100 {
            50 => host.kill_service(),
            // The second restart is without the ledger.
            55 if step == 155 => {
                host.ledger.clear();
                host.start_service();
            }
            55 => host.start_service(),
            _ => {}
        }
        apply_random_steps(&mut host);
        host.run_for(STEP);
    }
    let status = check_convergence(&mut host);

    (0..vm_count).for_each(|index| host.kill_vm(index));
    host.run_for(Duration::from_secs(10));
    let (final_status, files) = (host.get_status(), &host.service.as_ref().unwrap().files);
    assert!(files.is_empty() && host.ledger.is_empty() && host.kernel.file_bytes.get() == 0);
    assert_eq!(
        final_status.committed_bytes - final_status.service_bytes,
        empty_status.committed_bytes - empty_status.service_bytes
    );
    println!(
        "{vm_count} clients: {} events, {:?} each",
        host.event_count,
        start.elapsed().div_f64(host.event_count as f64)
    );
    [host.event_count, status.usage.object_bytes, status.compaction.rewritten_bytes]
}

#[test]
fn ten_thousand_clients_keep_every_promise() {
    run_simulation(1, 10_000);
}

#[test]
fn small_hosts_keep_every_promise_with_any_seed() {
    for seed in 0..20 {
        run_simulation(seed, 100);
    }
}

#[test]
fn seed_determines_the_run() {
    assert_eq!(run_simulation(7, 50), run_simulation(7, 50));
}

/// The holders pause at each millisecond of a round in turn, so before and after their liveness query.
#[test]
fn paused_holders_cause_no_repeated_copy_in_an_hour() {
    const VM_COUNT: usize = 40;
    for delay_ms in 0..12 {
        let mut host = Host::new(delay_ms, VM_COUNT);
        (0..VM_COUNT).for_each(|index| host.start_vm(index));
        host.run_for(Duration::from_secs(5));
        (0..VM_COUNT).for_each(|index| host.update_vm(index, Vm::evict_pages));
        host.run_for(Duration::from_secs(60));
        let get_rewritten_bytes = |host: &Host| host.get_status().compaction.rewritten_bytes;
        let (first_rewritten_bytes, first_file_bytes) =
            (get_rewritten_bytes(&host), host.kernel.file_bytes.get());
        for index in 0..VM_COUNT {
            for page in 0..PAGE_COUNT / 4 * 3 {
                let content = host.generate_content();
                host.vms[index].write_page(page, content);
            }
            host.update_vm(index, Vm::send_report);
        }
        assert!((0..10_000).any(|_| {
            host.run_for(Duration::from_millis(1));
            host.get_status().compaction.active_round_count > 0
        }));
        host.run_for(Duration::from_millis(delay_ms));
        (0..VM_COUNT).step_by(2).for_each(|index| host.set_paused(index, true));
        host.run_for(Duration::from_secs(3600));
        (0..VM_COUNT).for_each(|index| host.set_paused(index, false));
        host.run_for(Duration::from_secs(600));

        let file_bytes = host.kernel.file_bytes.get();
        let rewritten_bytes = get_rewritten_bytes(&host) - first_rewritten_bytes;
        assert!(
            file_bytes <= first_file_bytes / 3,
            "{delay_ms} ms: {file_bytes} of {first_file_bytes} bytes remain"
        );
        assert!(
            rewritten_bytes <= file_bytes / 4 * 5,
            "{delay_ms} ms: wrote {rewritten_bytes} bytes for {file_bytes}"
        );
    }
}
