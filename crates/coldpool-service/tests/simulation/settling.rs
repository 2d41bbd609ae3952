//! Settling rounds take long, and neither evictions nor other rounds of their VM wait for them.

use std::time::Duration;

use coldpool_protocol::Capabilities;
use coldpool_segment::MAX_SEGMENT_PAGES;
use rand::RngExt;

use crate::host::Host;
use crate::vm::{Page, REGION_BYTES, Vm};

const BATCH_INTERVAL: Duration = Duration::from_millis(20);
/// The host has a budget for this many VMs, which makes the working reserve large enough for several workers.
const HOST_VM_COUNT: usize = 256;

/// Returns a host with one isolated VM that has no page yet.
pub fn start_host(dense_rewrite_duration: Duration) -> Host {
    let mut host = Host::new(1, HOST_VM_COUNT);
    host.dense_rewrite_duration = dense_rewrite_duration;
    start_empty_vms(&mut host, 1);
    host
}

fn start_host_with_large_vm(dense_rewrite_duration: Duration) -> Host {
    let mut host = Host::new(1, 16 * HOST_VM_COUNT);
    host.dense_rewrite_duration = dense_rewrite_duration;
    host.start_vm(0);
    let (capabilities, region_bytes) = (Capabilities::ALL, Some(32 << 30));
    host.update_vm(0, |vm| *vm = Vm { capabilities, region_bytes, is_running: true, ..Vm::default() });
    host.service.as_mut().unwrap().has_references = true;
    host.run_for(Duration::from_secs(5));
    host
}

fn start_empty_vms(host: &mut Host, count: usize) {
    for index in 0..count {
        host.start_vm(index);
        host.update_vm(index, |vm| {
            *vm = Vm { tenant: index, capabilities: Capabilities::ALL, is_running: true, ..Vm::default() }
        });
    }
    host.run_for(Duration::from_secs(5));
}

fn evict_new_pages(host: &mut Host, index: usize, count: usize) {
    let pages: Vec<_> =
        (0..count).map(|_| Page { content: host.generate_unique_content(), location: None }).collect();
    host.vms[index].pages.extend(pages);
    while host.vms[index].pages.iter().any(|page| page.location.is_none()) {
        host.update_vm(index, Vm::evict_pages);
        host.run_for(BATCH_INTERVAL);
    }
}

fn count_dense_pages(vm: &Vm) -> usize {
    vm.pages.iter().filter_map(|page| page.location).filter(|(id, _)| vm.files[id].is_recompressed).count()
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
fn request_settles_one_large_vm_in_several_rounds_at_once() {
    const REWRITE_DURATION: Duration = Duration::from_secs(10);
    const ROUND_COUNT: usize = 3;
    let mut host = start_host_with_large_vm(REWRITE_DURATION);
    evict_new_pages(&mut host, 0, ROUND_COUNT * MAX_SEGMENT_PAGES);
    request_compaction(&mut host);
    host.run_for(REWRITE_DURATION + Duration::from_secs(1));
    let status = host.get_status().compaction;
    assert_eq!((status.finished_round_count, status.requested_bytes), (ROUND_COUNT as u64, 0));
    assert_eq!(count_dense_pages(&host.vms[0]), ROUND_COUNT * MAX_SEGMENT_PAGES);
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

#[test]
fn merged_pages_keep_their_age() {
    let mut host = start_host(Duration::ZERO);
    evict_single_pages(&mut host, 150);
    host.run_for(host.config.settle_after / 4 * 3);
    evict_single_pages(&mut host, 20);
    assert!(host.vms[0].moved_page_count > 0 && count_dense_pages(&host.vms[0]) == 0);

    host.run_for(host.config.settle_after / 4);
    assert!(count_dense_pages(&host.vms[0]) >= 96, "{} pages are dense", count_dense_pages(&host.vms[0]));
}

#[test]
fn pages_settle_after_two_and_a_half_idle_thresholds_of_their_vm_or_after_settle_after() {
    let mut host = Host::new(1, HOST_VM_COUNT);
    let settle_after = host.config.settle_after;
    let cases = [(2000, Duration::from_secs(5)), (0, settle_after), (120_000, settle_after)];
    start_empty_vms(&mut host, cases.len());
    for (index, (threshold_ms, settle_age)) in cases.into_iter().enumerate() {
        host.vms[index].policy.idle_threshold_ms = Some(threshold_ms);
        host.update_vm(index, Vm::send_report);
        evict_new_pages(&mut host, index, 100);
        host.run_for(settle_age / 10 * 9);
        assert_eq!(count_dense_pages(&host.vms[index]), 0, "threshold_ms is {threshold_ms}");
        host.run_for(settle_age / 5);
        assert_eq!(count_dense_pages(&host.vms[index]), 100, "threshold_ms is {threshold_ms}");
    }
}

#[test]
fn settle_after_above_its_default_holds_at_the_default_idle_threshold() {
    let mut host = Host::new(1, HOST_VM_COUNT);
    host.config.settle_after = Duration::from_secs(3600);
    host.kill_service();
    host.start_service();
    start_empty_vms(&mut host, 1);
    host.vms[0].policy.idle_threshold_ms = Some(120_000);
    host.update_vm(0, Vm::send_report);
    evict_new_pages(&mut host, 0, 100);
    for (seconds, dense_page_count) in [(3500, 0), (200, 100)] {
        host.run_for(Duration::from_secs(seconds));
        assert_eq!(count_dense_pages(&host.vms[0]), dense_page_count);
    }
}

#[test]
fn lasting_shortage_settles_segments_early_and_a_brief_one_does_not() {
    let mut host = Host::new(1, 3);
    host.config.settle_after = Duration::from_secs(3600);
    host.kill_service();
    host.start_service();
    start_empty_vms(&mut host, 2);
    evict_new_pages(&mut host, 0, 200);
    for (duration, dense_page_count) in [(Duration::from_secs(2), 0), (Duration::from_secs(20), 200)] {
        for (touched_bytes, duration) in [(REGION_BYTES, duration), (0, Duration::from_secs(20))] {
            host.update_vm(1, |vm| vm.set_touched_bytes(touched_bytes));
            host.update_vm(1, Vm::send_report);
            host.run_for(duration);
            assert_eq!(host.vms[1].footprint.spilled_bytes > 0, touched_bytes > 0);
        }
        assert_eq!(count_dense_pages(&host.vms[0]), dense_page_count);
    }
}

#[test]
fn request_takes_unused_headroom_until_every_worker_has_a_round_and_returns_it() {
    let mut host = Host::new(1, HOST_VM_COUNT);
    host.config.settle_after = Duration::from_secs(3600);
    host.kill_service();
    host.start_service();
    host.dense_rewrite_duration = Duration::from_secs(10);
    start_empty_vms(&mut host, 150);
    (0..16).for_each(|index| evict_new_pages(&mut host, index, 4096));
    host.run_for(Duration::from_secs(10));
    let allowance_bytes = host.get_status().usage.allowance_bytes;

    request_compaction(&mut host);
    host.run_for(Duration::from_secs(2));
    let round_count = host.get_status().compaction.active_round_count;
    assert!(round_count >= host.config.encoder_thread_count.get(), "{round_count} rounds are active");

    host.run_for(Duration::from_secs(30));
    let status = host.get_status();
    assert_eq!((status.compaction.requested_bytes, status.compaction.skipped_bytes), (0, 0));
    assert!(status.usage.allowance_bytes >= allowance_bytes / 100 * 99);
}

#[test]
fn request_waits_for_a_holder_that_misses_one_timeout_and_skips_a_paused_one() {
    for (pause_duration, is_skipped) in [(Duration::from_secs(5), false), (Duration::from_secs(10), true)] {
        let mut host = start_host(Duration::ZERO);
        evict_new_pages(&mut host, 0, 100);
        host.set_paused(0, true);
        request_compaction(&mut host);
        host.run_for(pause_duration);
        assert_eq!(host.get_status().compaction.requested_bytes == 0, is_skipped);

        host.set_paused(0, false);
        host.run_for(Duration::from_secs(1));
        let status = host.get_status().compaction;
        assert_eq!((status.requested_bytes, status.skipped_bytes > 0), (0, is_skipped));
        assert_eq!(count_dense_pages(&host.vms[0]), if is_skipped { 0 } else { 100 });
    }
}

/// Writes each of `indexes`, which brings the page back into RAM.
fn write_pages(host: &mut Host, indexes: impl Iterator<Item = usize>) {
    for index in indexes {
        let content = host.generate_unique_content();
        host.vms[0].write_page(index, content);
    }
    host.update_vm(0, Vm::send_report);
}

fn count_encoded_pages(host: &Host) -> usize {
    host.get_status().compaction.encoded_page_count
}

#[test]
fn waking_vm_has_its_dense_records_only_copied_until_it_is_quiet() {
    let mut host = start_host_with_large_vm(Duration::ZERO);
    evict_new_pages(&mut host, 0, 4096);
    host.run_for(2 * host.config.settle_after);
    let first_moved_count = host.vms[0].moved_page_count;
    for first_index in 0..24 {
        write_pages(&mut host, (first_index..4096).step_by(40));
        host.run_for(Duration::from_millis(200));
    }
    assert_eq!(count_encoded_pages(&host), 4096);
    assert!(host.vms[0].moved_page_count > first_moved_count);

    host.run_for(Duration::from_secs(4));
    let encoded_count = count_encoded_pages(&host);
    assert!(encoded_count > 4096, "the retained records were forgotten");
    host.run_for(Duration::from_secs(60));
    assert_eq!(count_encoded_pages(&host), encoded_count);
}

/// Returns the most pages that the files held per evicted page, after the first minute.
fn run_slow_churn(host: &mut Host, page_count: usize) -> f64 {
    const WRITES_PER_STEP: usize = 16;
    evict_new_pages(host, 0, page_count);
    let mut max_ratio = 0.0_f64;
    for step in 1..=600 {
        let indexes: Vec<_> = (0..WRITES_PER_STEP).map(|_| host.random.random_range(0..page_count)).collect();
        write_pages(host, indexes.into_iter());
        evict_new_pages(host, 0, 0);
        host.run_for(Duration::from_secs(1));
        let (published_count, encoded_count) =
            (page_count + step * WRITES_PER_STEP, count_encoded_pages(host));
        let stored_count: usize = host.vms[0].files.values().map(|file| file.pages.len()).sum();
        assert!(encoded_count <= published_count, "{encoded_count} of {published_count} pages");
        max_ratio = max_ratio.max(if step > 60 { stored_count as f64 / page_count as f64 } else { 0.0 });
    }
    max_ratio
}

#[test]
fn under_churn_compaction_encodes_at_most_one_page_per_page_published() {
    let mut host = start_host_with_large_vm(Duration::ZERO);
    run_slow_churn(&mut host, 8192);
    assert!(count_encoded_pages(&host) > 8192, "nothing was encoded after the first pages");
}

#[test]
fn slow_churn_leaves_less_garbage_than_a_burst_may() {
    let mut host = start_host_with_large_vm(Duration::ZERO);
    host.vms[0].policy.idle_threshold_ms = Some(10_000);
    let ratio = run_slow_churn(&mut host, 8192);
    assert!(ratio < 1.1, "the files held {ratio} pages per evicted page");
}
