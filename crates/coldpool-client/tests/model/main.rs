//! Explores every interleaving of the guest, the kernel and the client on one page.
//!
//! The transitions are the client's own `page_state.rs`. The code around them is modelled in `client.rs`.

mod client;
mod guest;
mod kernel;
#[path = "../../src/page_state.rs"]
#[allow(dead_code, reason = "the client uses the rest")]
mod page_state;
mod seeded_bugs;
mod system;

use std::thread::available_parallelism;

use stateright::{Checker, HasDiscoveries, Model};

use crate::seeded_bugs::SeededBug;
use crate::system::{PageModel, Scope};

const BASE: Scope = Scope {
    thread_count: 1,
    worker_count: 1,
    has_atomic_faults: false,
    batch_count: 1,
    slot_count: 1,
    has_discards: false,
    has_readahead: false,
    has_corruption: false,
    has_zero_pages: false,
    has_spilling: false,
    has_kept_pages: false,
};
const FAULTS_AND_DISCARDS: Scope =
    Scope { thread_count: 2, has_discards: true, has_readahead: true, has_corruption: true, ..BASE };
const ZERO_PAGES: Scope = Scope {
    batch_count: 0,
    slot_count: 0,
    has_zero_pages: true,
    has_discards: true,
    has_readahead: true,
    ..BASE
};
const OVERLAPPING_BATCHES: Scope =
    Scope { batch_count: 2, slot_count: 2, has_discards: true, has_atomic_faults: true, ..BASE };
const COMPACTION: Scope = Scope { slot_count: 3, has_readahead: true, has_atomic_faults: true, ..BASE };
const KEPT_COMPACTION: Scope = Scope { slot_count: 2, has_kept_pages: true, ..BASE };
const PARALLEL_FAULTS: Scope = Scope { thread_count: 2, worker_count: 2, has_readahead: true, ..BASE };
const PARALLEL_SPILLING: Scope = Scope {
    batch_count: 0,
    slot_count: 0,
    has_spilling: true,
    has_discards: true,
    has_readahead: false,
    ..PARALLEL_FAULTS
};
const SPILLING_DURING_A_BATCH: Scope = Scope { has_spilling: true, has_atomic_faults: true, ..BASE };
const KEPT_PAGES: Scope = Scope { has_kept_pages: true, has_discards: true, has_corruption: true, ..BASE };

fn run_checker(scope: Scope, bug: Option<SeededBug>) -> impl Checker<PageModel> {
    let thread_count = available_parallelism().map_or(1, usize::from).min(8);
    let builder = PageModel { scope, bug }.checker().threads(thread_count);
    builder.finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join()
}

fn assert_properties(scope: Scope) {
    let checker = run_checker(scope, None);
    println!("{scope:?}: {} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn no_interleaving_violates_a_property() {
    [
        FAULTS_AND_DISCARDS,
        OVERLAPPING_BATCHES,
        COMPACTION,
        PARALLEL_FAULTS,
        PARALLEL_SPILLING,
        SPILLING_DURING_A_BATCH,
        KEPT_PAGES,
        KEPT_COMPACTION,
        ZERO_PAGES,
    ]
    .into_iter()
    .for_each(assert_properties);
}

#[test]
#[ignore = "takes minutes and gigabytes; run tools/check-release"]
fn no_interleaving_of_all_features_violates_a_property() {
    assert_properties(Scope { batch_count: 2, slot_count: 2, ..FAULTS_AND_DISCARDS });
}

#[test]
fn every_seeded_bug_violates_its_property() {
    for (bug, property) in SeededBug::ALL {
        let scope = match bug {
            SeededBug::IgnoreTicket => OVERLAPPING_BATCHES,
            SeededBug::RelocateAnyLocation => COMPACTION,
            SeededBug::ForgetWaiterOfStalePlan => PARALLEL_FAULTS,
            SeededBug::PoisonStaleLoad | SeededBug::ReuseSpillLocation | SeededBug::SpillWithoutTicket => {
                PARALLEL_SPILLING
            }
            SeededBug::RevertWithoutComparing | SeededBug::ReleaseKeptSegment => KEPT_PAGES,
            SeededBug::UnmapCopiedZeroPage => ZERO_PAGES,
            _ => FAULTS_AND_DISCARDS,
        };
        let path = run_checker(scope, Some(bug)).discovery(property);
        let path = path.unwrap_or_else(|| panic!("{bug:?} does not violate {property:?}"));
        println!("{bug:?}: {:?}", path.into_actions());
    }
}
