//! Runs guests' access patterns against the heuristics, in simulated time.

use std::ops::Range;
use std::time::{Duration, Instant};

use coldpool_segment::PAGE_SIZE;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

use super::speculation::{FaultView, PageKind, PassHistory, Speculation, Step, StepView};
use crate::addresses::{Addresses, CHUNK_PAGES, CHUNK_SIZE, RUN_PAGES, iterate_pages};
use crate::fault::Fault;
use crate::page_state::Access;

const PAGE_COUNT: usize = 65536;
const FAULT_DURATION: Duration = Duration::from_micros(50);
const COPY_BYTES: usize = 3 << 20;

const BASE_PAGE_VIEW: StepView = StepView { can_restore_huge_page: &|_| false, is_evicted: &|_| false };

/// A fully evicted VM. Its steps take no time.
struct Vm {
    speculation: Speculation,
    is_resident: Vec<bool>,
    now: Instant,
    access: Access,
    page_kind: PageKind,
    has_workers: bool,
    has_huge_pages: bool,
    huge_page_count: usize,
    allowance_bytes: usize,
    fault_count: usize,
    restored_count: usize,
    resident_count: usize,
    peak_count: usize,
    bypasses: Vec<Addresses>,
}

impl Vm {
    fn new(access: Access) -> Self {
        Self {
            speculation: Speculation::new(true, 1),
            is_resident: vec![false; PAGE_COUNT],
            now: Instant::now(),
            access,
            page_kind: PageKind::Stored,
            has_workers: true,
            has_huge_pages: false,
            huge_page_count: 0,
            allowance_bytes: usize::MAX,
            fault_count: 0,
            restored_count: 0,
            resident_count: 0,
            peak_count: 0,
            bypasses: Vec::new(),
        }
    }

    /// Lets the VM idle until all of it is evicted, and resets the counts.
    fn evict_all(&mut self) {
        self.is_resident.fill(false);
        self.now += Duration::from_secs(600);
        (self.fault_count, self.restored_count, self.resident_count, self.peak_count) = (0, 0, 0, 0);
    }

    fn set_residency(&mut self, addresses: impl IntoIterator<Item = usize>, is_resident: bool) {
        for address in addresses {
            if std::mem::replace(&mut self.is_resident[address / PAGE_SIZE], is_resident) != is_resident {
                self.restored_count += usize::from(is_resident);
                self.resident_count = self.resident_count + 2 * usize::from(is_resident) - 1;
            }
        }
        self.peak_count = self.peak_count.max(self.resident_count);
    }

    fn touch_pages(&mut self, page_indexes: impl IntoIterator<Item = usize>) {
        for index in page_indexes {
            while !self.is_resident[index] {
                self.handle_fault(index * PAGE_SIZE);
            }
        }
    }

    fn handle_fault(&mut self, address: usize) {
        self.now += FAULT_DURATION;
        let view = FaultView {
            region: 0..PAGE_COUNT * PAGE_SIZE,
            page_kind: self.page_kind,
            stored_bytes: PAGE_COUNT * PAGE_SIZE,
            copy_bytes: COPY_BYTES,
            spare_bytes: self.allowance_bytes.saturating_sub(self.resident_count * PAGE_SIZE),
            is_memory_short: self.resident_count * PAGE_SIZE >= self.allowance_bytes,
            is_resident: &|gap| iterate_pages(&gap).all(|page| self.is_resident[page / PAGE_SIZE]),
            count_evicted_pages: &|block| {
                iterate_pages(block).filter(|page| !self.is_resident[page / PAGE_SIZE]).count()
            },
        };
        let prediction = self.speculation.record_fault(&Fault::new(address, 2, self.access, self.now), &view);
        if let Some(chunks) = prediction.bypass {
            self.speculation.record_bypass(address, chunks.end);
            self.set_residency(iterate_pages(&chunks), true);
            self.bypasses.push(chunks);
            self.fault_count += 1;
        } else if prediction.timeout.is_none() {
            let Range { start, end } = prediction.addresses;
            let run = start..end.min(start + RUN_PAGES * PAGE_SIZE);
            self.speculation.claim_run(address, &run, self.has_workers);
            let is_huge = self.page_kind == PageKind::FreshHugeChunk;
            self.set_residency(
                iterate_pages(&if is_huge { address..address + CHUNK_SIZE } else { run }),
                true,
            );
            self.fault_count += 1;
        }
        while let Some(step) = self.speculation.claim_step(&StepView {
            can_restore_huge_page: &|start| {
                self.has_huge_pages && !self.is_resident[start / PAGE_SIZE..][..CHUNK_PAGES].contains(&true)
            },
            is_evicted: &|page| !self.is_resident[page / PAGE_SIZE],
        }) {
            self.speculation.finish_step(&step);
            match step {
                Step::Restore { addresses, .. } => self.set_residency(iterate_pages(&addresses), true),
                Step::RestoreHugePage { chunk, .. } => {
                    self.set_residency(iterate_pages(&chunk), true);
                    self.huge_page_count += 1;
                }
                Step::Replay(pages) => self.set_residency(pages, true),
                Step::Evict(part) => self.set_residency(iterate_pages(&part), false),
            }
        }
    }
}

/// Draws a tenth of the VM in runs of `length`. Nine in ten of them are the same for each `request_index`.
fn draw_request(length: usize, set_seed: u64, request_index: u64) -> Vec<usize> {
    let mut starts: Vec<_> = (5..PAGE_COUNT - length).step_by(length).collect();
    let (run_count, mut random) = (starts.len() / 10, SmallRng::seed_from_u64(100 + request_index));
    starts.shuffle(&mut SmallRng::seed_from_u64(set_seed));
    starts[run_count * 9 / 10..].shuffle(&mut random);
    starts[..run_count].shuffle(&mut random);
    starts[..run_count].iter().flat_map(|start| *start..start + length).collect()
}

#[test]
fn scattered_faults_restore_only_their_own_pages() {
    let mut vm = Vm::new(Access::Read);
    vm.touch_pages((0..4000).map(|index| index * 1021 % PAGE_COUNT));
    assert_eq!((vm.fault_count, vm.restored_count), (4000, 4000));
}

#[test]
fn runs_of_any_length_restore_about_half_as_much_again_at_most() {
    for length in (1..40).chain([65, 97, 129, 257, 513, 1000]) {
        let (mut vm, pages) = (Vm::new(Access::Write), draw_request(length, 1, 0));
        vm.touch_pages(pages.iter().copied());
        assert!(
            vm.restored_count <= pages.len() * 31 / 20,
            "{} pages in runs of {length}",
            vm.restored_count
        );
    }
}

#[test]
fn short_runs_take_little_more_than_one_fault_each_without_workers() {
    for length in [4, 16, 30] {
        let (mut vm, pages) = (Vm::new(Access::Write), draw_request(length, 1, 0));
        vm.has_workers = false;
        vm.touch_pages(pages.iter().copied());
        assert!(
            vm.fault_count <= 7 * pages.len() / length / 4,
            "{} faults in runs of {length}",
            vm.fault_count
        );
    }
}

#[test]
fn scattered_faults_after_long_runs_waste_a_bounded_number_of_pages() {
    let mut vm = Vm::new(Access::Write);
    vm.touch_pages(draw_request(256, 1, 0));
    vm.evict_all();
    vm.touch_pages((0..2000).map(|index| index * 1021 % PAGE_COUNT));
    assert!(vm.restored_count <= 2000 + 12 * 256, "{} pages", vm.restored_count);
}

#[test]
fn mostly_single_pages_beside_some_runs_restore_few_unused_ones() {
    let (mut vm, mut random, mut pages) = (Vm::new(Access::Write), SmallRng::seed_from_u64(1), Vec::new());
    for _ in 0..2000 {
        let start = random.random_range(0..PAGE_COUNT - 32);
        pages.extend(start..start + if random.random_bool(0.8) { 1 } else { random.random_range(2..32) });
    }
    vm.touch_pages(pages.iter().copied());
    pages.sort_unstable();
    pages.dedup();
    assert!(vm.restored_count <= pages.len() * 13 / 10, "{} of {} pages", vm.restored_count, pages.len());
}

#[test]
fn blocks_are_filled_only_if_the_guest_uses_most_of_them() {
    for (used_count, max_fault_percent, max_restored_percent) in [(200, 25, 130), (30, 100, 105)] {
        let (mut vm, mut random) = (Vm::new(Access::Read), SmallRng::seed_from_u64(1));
        let mut shuffle_area = |start: usize| {
            let mut pages = Vec::from_iter(start..start + 256);
            pages.shuffle(&mut random);
            pages.into_iter().take(used_count)
        };
        let pages: Vec<_> =
            (0..PAGE_COUNT / 256).flat_map(|index| shuffle_area(index * 77 % 256 * 256)).collect();
        vm.touch_pages(pages.iter().copied());
        let [fault_percent, restored_percent] =
            [vm.fault_count, vm.restored_count].map(|count| 100 * count / pages.len());
        assert!(fault_percent <= max_fault_percent, "{fault_percent}% faults");
        assert!(restored_percent <= max_restored_percent, "{restored_percent}% restored");
    }
}

#[test]
fn scattered_refaults_among_resident_pages_end_the_filling_of_blocks() {
    let mut vm = Vm::new(Access::Read);
    vm.touch_pages((0..PAGE_COUNT / 4).map(|index| index / 256 * 256 + index * 77 % 256));
    assert!(vm.fault_count < PAGE_COUNT / 16, "{} faults", vm.fault_count);
    let cold_pages = PAGE_COUNT / 2..PAGE_COUNT;
    vm.set_residency(cold_pages.clone().filter(|index| index % 2 == 1).map(|index| index * PAGE_SIZE), true);
    vm.restored_count = 0;
    vm.touch_pages((0..2000).map(|index| cold_pages.start + 2 * index * 1021 % cold_pages.len()));
    assert!(vm.restored_count < 8000, "{} pages", vm.restored_count);
}

#[test]
fn each_of_many_interleaved_writers_gets_its_own_window() {
    let mut vm = Vm::new(Access::Write);
    vm.touch_pages((0..2048).flat_map(|offset| (0..32).map(move |writer| writer * 2048 + offset)));
    assert!(vm.fault_count <= 32 * 30, "{} faults", vm.fault_count);
}

#[test]
fn sequence_continues_behind_resident_pages() {
    let mut vm = Vm::new(Access::Write);
    vm.set_residency((64..5000).map(|index| index * PAGE_SIZE), true);
    vm.touch_pages(0..5001);
    assert!(vm.is_resident[5031] && !vm.is_resident[5032]);
}

#[test]
fn preserved_holes_are_mapped_only_by_their_own_faults() {
    // In a bypass, the kernel maps them.
    let speculation = Speculation::new(false, 1);
    let mut vm = Vm { page_kind: PageKind::PreservedHole, speculation, ..Vm::new(Access::Write) };
    vm.touch_pages(0..1000);
    assert_eq!((vm.fault_count, vm.restored_count), (1000, 1000));
}

#[test]
fn reads_of_preserved_holes_get_neither_readahead_nor_a_bypass() {
    let mut vm = Vm { page_kind: PageKind::PreservedHole, ..Vm::new(Access::Read) };
    vm.touch_pages(0..1000);
    assert_eq!((vm.fault_count, vm.restored_count, vm.bypasses.len()), (1000, 1000, 0));
}

#[test]
fn strided_and_short_sequences_start_no_readahead() {
    for page_indexes in [Vec::from_iter((0..1000).step_by(2)), vec![7, 8, 9, 500, 501, 502]] {
        let (mut speculation, now) = (Speculation::new(true, 1), Instant::now());
        for index in page_indexes {
            record_reads(&mut speculation, index..index + 1, now);
        }
        assert_eq!(speculation.count_steps(), 0);
    }
}

#[test]
fn only_a_writer_of_fresh_huge_chunks_gets_a_bypass_and_only_where_that_is_safe() {
    for (access, can_bypass) in [(Access::Write, true), (Access::Write, false), (Access::Read, true)] {
        let speculation = Speculation::new(can_bypass, 1);
        let mut vm = Vm { page_kind: PageKind::FreshHugeChunk, speculation, ..Vm::new(access) };
        vm.touch_pages(0..3 * CHUNK_PAGES);
        assert_eq!(vm.restored_count, 3 * CHUNK_PAGES);
        vm.touch_pages(0..PAGE_COUNT);
        assert!(vm.bypasses.iter().all(|chunks| (chunks.start | chunks.end) % CHUNK_SIZE == 0));
        let has_bypass = can_bypass && access == Access::Write;
        assert!(if has_bypass { vm.fault_count <= 12 } else { vm.fault_count == PAGE_COUNT / CHUNK_PAGES });
    }
}

#[test]
fn writers_of_untouched_base_pages_get_a_bypass_each_and_short_runs_get_none() {
    let mut vm = Vm { page_kind: PageKind::PreservedHole, ..Vm::new(Access::Write) };
    vm.touch_pages((0..8).flat_map(|index| index * 200..index * 200 + 100));
    assert_eq!((vm.bypasses.len(), vm.restored_count), (0, 800));

    vm.evict_all();
    vm.touch_pages((0..PAGE_COUNT / 2).flat_map(|index| [index, PAGE_COUNT / 2 + index]));
    assert!(vm.fault_count < 2 * (128 + 12), "{} faults", vm.fault_count);
}

#[test]
fn repeated_request_faults_on_little_more_than_its_new_pages_from_the_third_on() {
    for length in [1, 4, 64] {
        let (mut vm, mut slow_indexes) = (Vm::new(Access::Read), Vec::new());
        for request_index in 0..50 {
            let pages = draw_request(length, 1, request_index);
            vm.evict_all();
            vm.touch_pages(pages.iter().copied());
            assert!(
                2 * vm.restored_count <= 3 * pages.len(),
                "{} pages in runs of {length}",
                vm.restored_count
            );
            slow_indexes.extend((vm.fault_count > pages.len() / length / 6 + 100).then_some(request_index));
        }
        // Pages that two requests share by chance accumulate, until one request learns the set again.
        slow_indexes.retain(|index| *index >= 2);
        assert!(slow_indexes.len() <= 2 && slow_indexes.iter().all(|index| *index > 15), "{slow_indexes:?}");
    }
}

#[test]
fn working_set_that_has_changed_is_learned_again() {
    let mut vm = Vm::new(Access::Read);
    for request_index in 0..10 {
        vm.evict_all();
        // The later requests share half of the first ones' pages.
        let [shared, own] =
            [1, 2 + request_index / 4 % 2 + request_index / 8].map(|seed| draw_request(4, seed, 0));
        let runs = shared.chunks(4).step_by(2).zip(own.chunks(4));
        vm.touch_pages(runs.flat_map(|(first, second)| [first, second].concat()));
    }
    assert!(vm.fault_count <= 400 && vm.restored_count <= PAGE_COUNT / 8, "{} pages", vm.restored_count);
}

#[test]
fn slow_traffic_and_other_requests_replay_nothing() {
    let mut vm = Vm::new(Access::Read);
    for request_index in 0..3 {
        vm.evict_all();
        vm.touch_pages(draw_request(1, 1, request_index));
    }
    vm.evict_all();
    for index in draw_request(1, 1, 3).into_iter().take(500) {
        vm.now += Duration::from_millis(5);
        vm.touch_pages([index]);
    }
    assert!(vm.restored_count <= 600, "{} pages", vm.restored_count);
    vm.evict_all();
    vm.touch_pages(draw_request(1, 2, 4).into_iter().take(2000));
    assert!(vm.restored_count <= 3000, "{} pages", vm.restored_count);
}

#[test]
fn queued_replay_expires_with_its_wake_up() {
    let (mut vm, pages) = (Vm::new(Access::Read), draw_request(1, 1, 0));
    for _ in 0..3 {
        vm.touch_pages(pages.iter().copied());
        vm.evict_all();
    }
    let count_steps_after_read = |speculation: &mut Speculation, index: usize, now| {
        record_reads(speculation, index..index + 1, now);
        speculation.count_steps()
    };
    for index in &pages[..1000] {
        count_steps_after_read(&mut vm.speculation, *index, vm.now);
    }
    assert!(count_steps_after_read(&mut vm.speculation, pages[1000], vm.now + FAULT_DURATION) > 0);
    assert_eq!(count_steps_after_read(&mut vm.speculation, pages[1001], vm.now + Duration::from_secs(10)), 0);
}

#[test]
fn long_sequences_and_dense_working_sets_get_huge_pages_and_passes_none() {
    for (access, expected_counts) in [(Access::Write, 90..128), (Access::Read, 0..1)] {
        let mut vm = Vm { has_huge_pages: true, ..Vm::new(access) };
        vm.touch_pages(0..PAGE_COUNT);
        assert!(expected_counts.contains(&vm.huge_page_count), "{} huge pages", vm.huge_page_count);
    }
    let mut vm = Vm { has_huge_pages: true, ..Vm::new(Access::Read) };
    for _ in 0..3 {
        assert_eq!(vm.huge_page_count, 0);
        vm.evict_all();
        vm.touch_pages((0..PAGE_COUNT).map(|index| index * 10_007 % PAGE_COUNT));
    }
    assert!(vm.huge_page_count >= PAGE_COUNT / CHUNK_PAGES / 2, "{} huge pages", vm.huge_page_count);
}

/// Two threads read one half of the VM each.
fn iterate_halves() -> impl Iterator<Item = usize> {
    (0..PAGE_COUNT / 2).flat_map(|index| [index, PAGE_COUNT / 2 + index])
}

#[test]
fn only_a_single_long_read_is_a_pass() {
    for access in [Access::Read, Access::ReadOrWrite, Access::Write] {
        let mut vm = Vm::new(access);
        vm.touch_pages(0..PAGE_COUNT);
        assert!(if access == Access::Read {
            vm.peak_count < PAGE_COUNT / 16
        } else {
            vm.peak_count == PAGE_COUNT
        });
        assert_eq!(vm.restored_count, PAGE_COUNT);
    }
    let mut vm = Vm::new(Access::Read);
    vm.touch_pages(iterate_halves());
    assert_eq!(vm.resident_count, PAGE_COUNT);
}

#[test]
fn scans_of_the_guest_lose_their_pages_before_they_fill_the_allowance() {
    for (access, is_evicted) in [(Access::Read, true), (Access::ReadOrWrite, true), (Access::Write, false)] {
        let mut vm = Vm { allowance_bytes: 16 << 20, has_workers: false, ..Vm::new(access) };
        vm.touch_pages(iterate_halves());
        assert_eq!(
            (vm.peak_count * PAGE_SIZE < vm.allowance_bytes, vm.restored_count),
            (is_evicted, PAGE_COUNT)
        );
    }
}

#[test]
fn pass_continues_over_resident_ranges_and_beyond_the_end_of_a_cancelled_one() {
    let (mut vm, hot_pages) = (Vm::new(Access::Read), 20_000..30_000);
    vm.touch_pages(0..8192);
    vm.set_residency(hot_pages.map(|index| index * PAGE_SIZE), true);
    vm.touch_pages(0..PAGE_COUNT);
    assert!(vm.resident_count < 2048, "{} pages", vm.resident_count);
}

#[test]
fn pass_keeps_the_pages_that_its_other_threads_read_later() {
    const LAG_PAGES: usize = 1500;
    let mut vm = Vm::new(Access::Read);
    vm.touch_pages((0..PAGE_COUNT).flat_map(|index| [index, index.saturating_sub(LAG_PAGES)]));
    assert!(vm.restored_count < PAGE_COUNT * 11 / 10 && vm.peak_count < PAGE_COUNT / 8);
}

#[test]
fn pass_in_interleaved_packets_is_evicted_and_records_no_working_set() {
    let mut vm = Vm::new(Access::Read);
    let iterate_packets =
        |start: usize| (0..128).flat_map(move |index| (0..4).map(move |packet| start + packet * 128 + index));
    for _ in 0..4 {
        vm.evict_all();
        vm.touch_pages((0..PAGE_COUNT).step_by(512).flat_map(iterate_packets));
        assert!(vm.peak_count < PAGE_COUNT / 10, "{} pages", vm.peak_count);
    }
}

fn record_reads(
    speculation: &mut Speculation,
    page_indexes: Range<usize>,
    now: Instant,
) -> Vec<Option<Duration>> {
    let view = FaultView {
        region: 0..usize::MAX,
        page_kind: PageKind::Stored,
        stored_bytes: 0,
        copy_bytes: COPY_BYTES,
        spare_bytes: usize::MAX,
        is_memory_short: false,
        is_resident: &|gap| gap.is_empty(),
        count_evicted_pages: &|_| 0,
    };
    let faults = page_indexes.map(|index| Fault::new(index * PAGE_SIZE, 2, Access::Read, now));
    faults.map(|fault| speculation.record_fault(&fault, &view).timeout).collect()
}

/// On saturated cores, the workers get to the parts only after the readers have gone on to another region.
#[test]
fn parts_behind_a_pass_are_evicted_although_it_has_ended() {
    let (mut speculation, now, starts) =
        (Speculation::new(true, 1), Instant::now(), [1 << 18, 3 << 18, 2 << 18]);
    for (index, start) in (0..).zip(starts) {
        let timeouts =
            record_reads(&mut speculation, start..start + PAGE_COUNT / 2, now + FAULT_DURATION * index);
        assert!(timeouts.last().unwrap().is_some(), "a reader that outruns the eviction waits");
    }
    let parts = std::iter::from_fn(|| match speculation.claim_step(&BASE_PAGE_VIEW)? {
        Step::Evict(part) => Some(part),
        _ => None,
    });
    let parts: Vec<_> = parts.collect();
    for start in starts.map(|index| index * PAGE_SIZE) {
        let pass = start..start + PAGE_COUNT / 2 * PAGE_SIZE;
        let bytes: usize = parts.iter().filter(|part| pass.contains(&part.start)).map(Addresses::len).sum();
        assert!(bytes >= pass.len() - CHUNK_SIZE, "{bytes} bytes of the pass at {start:#x}");
    }
}

#[test]
fn fault_waits_once_and_only_for_an_unfinished_step() {
    let (mut speculation, now) = (Speculation::new(true, 1), Instant::now());
    record_reads(&mut speculation, 0..70, now);
    let step = speculation.claim_step(&BASE_PAGE_VIEW).unwrap();
    assert!(record_reads(&mut speculation, 70..71, now)[0].is_some());
    assert_eq!(record_reads(&mut speculation, 70..71, now), [None]);
    assert_eq!(speculation.finish_step(&step).pop(), Some(70 * PAGE_SIZE..96 * PAGE_SIZE));
    assert_eq!(record_reads(&mut speculation, 71..72, now), [None]);
}

#[test]
fn memory_stays_after_two_passes_of_one_thread_or_sixteen_of_ever_new_ones() {
    let (now, period) = (Instant::now(), Duration::from_secs(1));
    for (thread_count, expected_count) in [(1, 2), (100, 16)] {
        let mut history = PassHistory::default();
        let mut record_pass = |index: usize, time| {
            history.record_pass(&(0..CHUNK_SIZE), (2 + index % thread_count, false), |_| false, period, time)
        };
        assert_eq!((0..100).filter(|index| record_pass(*index, now)).count(), expected_count);
        assert!(record_pass(99, now + period));
    }
}
