//! An isolated VM's equal pages are stored once, whichever batch they came in.

use std::time::Duration;

use coldpool_segment::Fingerprint;

use crate::host::Host;
use crate::kernel::STORED_PAGE_BYTES;
use crate::settling::{request_compaction, start_host};
use crate::vm::{Page, Vm};

const BATCH_PAGE_COUNT: usize = 128;

fn generate_contents(host: &mut Host, count: usize) -> Vec<Fingerprint> {
    (0..count).map(|_| host.generate_unique_content()).collect()
}

fn evict_batch(host: &mut Host, contents: &[Fingerprint]) {
    host.vms[0].pages.extend(contents.iter().map(|content| Page { content: *content, location: None }));
    host.update_vm(0, Vm::evict_pages);
    host.run_for(Duration::from_millis(20));
    assert!(host.vms[0].pages.iter().all(|page| page.location.is_some()));
}

fn count_stored_pages(host: &Host) -> usize {
    host.kernel.file_bytes.get() / STORED_PAGE_BYTES
}

#[test]
fn repeated_batches_are_freed_without_a_copy_once_the_eviction_has_ended() {
    let mut host = start_host(Duration::ZERO);
    let contents = generate_contents(&mut host, BATCH_PAGE_COUNT);
    (0..100).for_each(|_| evict_batch(&mut host, &contents));
    assert_eq!(count_stored_pages(&host), 100 * BATCH_PAGE_COUNT);

    host.run_for(Duration::from_secs(5));
    assert_eq!(
        (count_stored_pages(&host), host.get_status().compaction.rewritten_bytes),
        (BATCH_PAGE_COUNT, 0)
    );
}

#[test]
fn settling_stores_no_page_that_is_dense_already_even_after_a_restart() {
    for is_requested in [false, true] {
        let mut host = start_host(Duration::ZERO);
        let mut contents = generate_contents(&mut host, BATCH_PAGE_COUNT);
        evict_batch(&mut host, &contents);
        host.run_for(2 * host.config.settle_after);
        contents.splice(..BATCH_PAGE_COUNT / 2, generate_contents(&mut host, BATCH_PAGE_COUNT / 2));
        evict_batch(&mut host, &contents);
        host.kill_service();
        host.start_service();
        if is_requested {
            request_compaction(&mut host);
        }
        host.run_for(if is_requested { Duration::from_secs(5) } else { 2 * host.config.settle_after });
        assert_eq!(count_stored_pages(&host), BATCH_PAGE_COUNT / 2 * 3, "is_requested={is_requested}");
    }
}

#[test]
fn vm_that_pauses_during_its_search_keeps_no_file_open_and_is_searched_later() {
    for delay_ms in 0..30 {
        let mut host = start_host(Duration::ZERO);
        let contents = generate_contents(&mut host, BATCH_PAGE_COUNT);
        (0..80).for_each(|_| evict_batch(&mut host, &contents));
        assert!((0..10_000).any(|_| {
            host.run_for(Duration::from_millis(1));
            !host.service.as_ref().unwrap().fetches.is_empty()
        }));
        host.run_for(Duration::from_millis(delay_ms));
        host.set_paused(0, true);
        host.run_for(Duration::from_secs(600));
        assert!(host.service.as_ref().unwrap().files.is_empty());

        host.set_paused(0, false);
        host.run_for(Duration::from_secs(10));
        assert_eq!(count_stored_pages(&host), BATCH_PAGE_COUNT, "delay_ms={delay_ms}");
    }
}
