//! Settling rounds take long, and neither evictions nor other rounds of their VM wait for them.

use std::time::Duration;

use coldpool_protocol::Capabilities;

use crate::host::Host;
use crate::vm::{Page, Vm};

const BATCH_INTERVAL: Duration = Duration::from_millis(20);
/// The host has a budget for this many VMs, which makes the working reserve large enough for several workers.
const HOST_VM_COUNT: usize = 256;

/// Returns a host with one isolated VM that has no page yet.
pub fn start_host(dense_rewrite_duration: Duration) -> Host {
    let mut host = Host::new(1, HOST_VM_COUNT);
    host.dense_rewrite_duration = dense_rewrite_duration;
    host.start_vm(0);
    host.update_vm(0, |vm| *vm = Vm { capabilities: Capabilities::ALL, is_running: true, ..Vm::default() });
    host.run_for(Duration::from_secs(5));
    host
}

/// Evicts each of `count` new pages into a segment of its own.
fn evict_single_pages(host: &mut Host, count: usize) {
    for _ in 0..count {
        let content = host.generate_unique_content();
        host.vms[0].pages.push(Page { content, location: None });
        host.update_vm(0, Vm::evict_pages);
        host.run_for(BATCH_INTERVAL);
    }
}

pub fn request_compaction(host: &mut Host) {
    host.service.as_mut().unwrap().core.request_compaction();
}

#[test]
fn vm_evicts_many_times_its_limit_of_segments_during_a_settling_round() {
    let mut host = start_host(Duration::from_secs(3600));
    evict_single_pages(&mut host, 90);
    host.run_for(host.config.settle_after);
    assert_eq!(host.get_status().compaction.active_round_count, 1);

    evict_single_pages(&mut host, 600);
    assert!(host.get_status().usage.refusals.is_empty());
    assert!(host.vms[0].pages.iter().all(|page| page.location.is_some()));
}

#[test]
fn vm_at_its_limit_of_segments_waits_for_a_merge_and_is_not_refused() {
    let mut host = start_host(Duration::ZERO);
    host.fast_rewrite_duration = BATCH_INTERVAL * 80;
    evict_single_pages(&mut host, 225);
    assert!(host.vms[0].batch.is_some(), "the VM has not reached its limit");

    host.run_for(Duration::from_secs(1));
    let refusals = host.get_status().usage.refusals;
    assert!(host.vms[0].batch.is_none() && refusals.is_empty(), "{refusals:?}");
}

#[test]
fn request_settles_one_vm_in_several_rounds_at_once() {
    const REWRITE_DURATION: Duration = Duration::from_secs(10);
    let mut host = start_host(REWRITE_DURATION);
    evict_single_pages(&mut host, 150);
    request_compaction(&mut host);
    host.run_for(REWRITE_DURATION + Duration::from_secs(1));
    let status = host.get_status().compaction;
    assert_eq!((status.finished_round_count, status.requested_bytes, status.skipped_bytes), (2, 0, 0));
    assert_eq!(host.vms[0].moved_page_count, 150);
}

#[test]
fn request_survives_a_round_whose_outputs_exceed_its_memory() {
    for (failure_count, is_skipped) in [(2, false), (100, true)] {
        let mut host = start_host(Duration::ZERO);
        evict_single_pages(&mut host, 10);
        host.service.as_mut().unwrap().failing_rewrite_count = failure_count;
        request_compaction(&mut host);
        host.run_for(Duration::from_secs(5));
        let status = host.get_status().compaction;
        assert_eq!((status.requested_bytes, status.skipped_bytes > 0), (0, is_skipped));
        assert_eq!(host.vms[0].moved_page_count == 0, is_skipped);
    }
}
