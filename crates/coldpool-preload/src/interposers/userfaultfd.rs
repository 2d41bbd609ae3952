//! The requests to the program's own userfaultfd. A range can have only one, so the pool yields to postcopy migration
//! and background snapshots. See `journal/bugs/restore-beyond-the-budget.md`.

use std::ffi::c_void;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use linux_raw_sys::general::{UFFDIO_REGISTER_MODE_MISSING, uffdio_register};
use rustix::io::Errno;
use rustix::param::page_size;

use super::kvm::has_kvm_vm;
use super::{CallResult, change_mappings, get_pages};
use crate::ALL_ADDRESSES;
use crate::attachment::Shortage;
use crate::process_state::update_attachment;
use crate::range_filter::ADVISED_FILTER;
use crate::startup::is_qemu;
use crate::unpooled_admission::{await_temporary_admission, expect_release};

/// How long RAM is kept for a postcopy migration without KVM, where no call shows that precopy has finished instead.
const POSTCOPY_TIMEOUT: Duration = Duration::from_secs(60);
/// QEMU registers its RAM blocks one after the other.
const NEXT_BLOCK_TIMEOUT: Duration = Duration::from_secs(2);

/// The program has called `munlockall`, and registered no range since.
static HAS_UNLOCKED_ALL: AtomicBool = AtomicBool::new(false);
static IS_POSTCOPY_EXPECTED: AtomicBool = AtomicBool::new(false);

pub fn record_munlockall() {
    HAS_UNLOCKED_ALL.store(true, Ordering::Relaxed);
}

/// Follows the entry of a vCPU, which comes after the switch to postcopy or the end of precopy.
pub fn end_expected_postcopy() {
    // Every vCPU calls this at each entry, so the cache line must stay shared.
    if IS_POSTCOPY_EXPECTED.load(Ordering::Relaxed) && IS_POSTCOPY_EXPECTED.swap(false, Ordering::Relaxed) {
        expect_release(&[], None);
    }
}

/// Gets RAM for the whole guest. QEMU probes when the capability is set and when the migration begins, and survives a
/// failure with the guest intact on its source.
fn prepare_postcopy() -> Result<(), Errno> {
    expect_release(&[ALL_ADDRESSES], None);
    let result = await_temporary_admission(&ALL_ADDRESSES);
    let addresses = if result.is_ok() { ALL_ADDRESSES } else { 0..0 };
    expect_release(&[addresses], (!has_kvm_vm()).then(|| Instant::now() + POSTCOPY_TIMEOUT));
    IS_POSTCOPY_EXPECTED.store(result.is_ok(), Ordering::Relaxed);
    result
}

#[expect(clippy::cast_possible_truncation, reason = "addresses fit a usize")]
pub fn get_range_pages(start: u64, length: u64) -> Range<usize> {
    get_pages(start as *const c_void, length as usize)
}

/// Handles `UFFDIO_REGISTER`.
pub fn register_range(request: uffdio_register, call: impl FnOnce() -> CallResult) -> CallResult {
    let pages = get_range_pages(request.range.start, request.range.len);
    let handles_missing_pages = request.mode & u64::from(UFFDIO_REGISTER_MODE_MISSING) != 0;
    let has_unlocked_all = HAS_UNLOCKED_ALL.swap(false, Ordering::Relaxed);
    if !ADVISED_FILTER.may_overlap(&pages) {
        // QEMU tests the host for postcopy with one page of its own, after `munlockall`.
        let is_probe = handles_missing_pages && pages.len() == page_size() && (has_unlocked_all || is_qemu());
        if is_probe && ADVISED_FILTER.may_overlap(&ALL_ADDRESSES) {
            prepare_postcopy()?;
        }
        return change_mappings(pages, Shortage::Overdraw, call);
    }
    // The source has stopped the guest by now. After a failure it would run on neither host.
    let is_postcopy = handles_missing_pages && (is_qemu() || IS_POSTCOPY_EXPECTED.load(Ordering::Relaxed));
    let admit_pages =
        || await_temporary_admission(&pages).or_else(|errno| is_postcopy.then_some(()).ok_or(errno));
    // Pooled pages need an allowance for their restore, and then a charge for as long as they are outside the pool.
    let pooled_bytes = expect_release(&[if is_postcopy { ALL_ADDRESSES } else { pages.clone() }], None);
    let result = (if pooled_bytes > 0 { admit_pages() } else { Ok(()) }).and_then(|()| {
        change_mappings(pages.clone(), Shortage::Overdraw, || admit_pages().and_then(|()| call()))
    });
    expect_release(
        &[if is_postcopy { ALL_ADDRESSES } else { 0..0 }],
        Some(Instant::now() + NEXT_BLOCK_TIMEOUT),
    );
    result.inspect(|_| update_attachment(|attachment| attachment.begin_yield(&pages)))
}
