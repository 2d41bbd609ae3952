//! Holds up a starting VM until the service has admitted all of its RAM, and ends one that does not fit.
//!
//! No call says which advice is the last before the guest runs. But a guest that has run has left data in its RAM.

use std::cell::Cell;
use std::env;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use coldpool_linux::pagemap::{PageRun, Pagemap};
use coldpool_protocol::launch;

use crate::advised_ranges::{AdvisedRange, State};
use crate::attachment::Attachment;
use crate::confinement::{has_delegate, run_on_delegate};
use crate::launch_options::allows_unpooled;
use crate::print_warning;
use crate::process_state::{SERVICE_TIMEOUT, inspect_attachment, receive_while_reporting};
use crate::range_filter::ADVISED_FILTER;
use crate::unpooled_admission::PendingAdmission;

/// How long an admission waits for a service that sends nothing. The promised limit is 2 s.
pub const SILENCE_TIMEOUT: Duration = Duration::from_millis(1800);
/// How long a starting VM waits for a client that cannot start, before it asks for its full size instead.
const CLIENT_TIMEOUT: Duration = Duration::from_millis(1500);
/// After a longer pause between two advices, a guest may have run and lost its pages to reclaim.
const MAX_ADVICE_INTERVAL: Duration = Duration::from_secs(1);
/// After a longer pause, an advice that the service does not answer is taken for a hotplug.
const MAX_STARTUP_PAUSE: Duration = Duration::from_secs(10);
/// How long a hotplug waits for the client's own threads. They give up on a hung spill disk after 2 s.
const HOTPLUG_TIMEOUT: Duration = Duration::from_secs(10);
const HOTPLUG_POLL_INTERVAL: Duration = Duration::from_millis(2);
/// What a search for data reads in about 30 ms.
const MAX_QUICK_SEARCH_BYTES: usize = 256 << 20;
/// A VM starts with this much refused memory, since an operator does not know the size of its ROMs.
const MAX_FIRMWARE_BYTES: usize = 8 << 20;
/// A smaller RAM block of QEMU is a ROM, which only the creation of the machine adds.
const MIN_BACKEND_BYTES: usize = 1 << 20;
/// A sample finds the data of a running guest without reading through its pages of zeros.
const SAMPLE_STRIDE: usize = (64 << 10) + size_of::<u64>();
const BLOCK_SIZE: usize = 4096;

thread_local! {
    static LAST_ADVICE_END: Cell<Option<Instant>> = const { Cell::new(None) };
}

static HAS_SEEN_ADVICE: AtomicBool = AtomicBool::new(false);
static HAS_SEEN_ROM: AtomicBool = AtomicBool::new(false);
static HAS_STARTED: AtomicBool = AtomicBool::new(false);

/// Whether the program is QEMU, whose start always ends with [`record_poll`].
static IS_QEMU: LazyLock<bool> = LazyLock::new(|| has_program_path(launch::is_qemu_path));
static IS_MICROVM_MONITOR: LazyLock<bool> =
    LazyLock::new(|| has_program_path(launch::is_microvm_monitor_path));

/// The executable can also be the loader, and the first argument a link such as `kvm`.
fn has_program_path(is_expected: fn(&Path) -> bool) -> bool {
    let paths = [env::current_exe().ok(), env::args_os().next().map(PathBuf::from)];
    paths.iter().flatten().any(|path| is_expected(path))
}

static HAS_PRECONFIG_OPTION: LazyLock<bool> =
    LazyLock::new(|| env::args_os().any(|argument| argument == "-preconfig" || argument == "--preconfig"));

/// Call it when the library is loaded, since the program can change its arguments and its root directory.
pub fn identify_program() {
    _ = (*IS_QEMU, *IS_MICROVM_MONITOR, *HAS_PRECONFIG_OPTION);
}

pub fn is_qemu() -> bool {
    *IS_QEMU
}

/// Whether the program is Firecracker or Cloud Hypervisor.
pub fn is_microvm_monitor() -> bool {
    *IS_MICROVM_MONITOR
}

/// From now on, no refusal ends the VM.
pub fn end_startup() {
    // Every vCPU calls this at each entry, so the cache line must stay shared.
    if !HAS_STARTED.load(Ordering::Relaxed) {
        HAS_STARTED.store(true, Ordering::Relaxed);
    }
}

pub fn has_started() -> bool {
    HAS_STARTED.load(Ordering::Relaxed)
}

/// Handles `MADV_DONTFORK`, which QEMU advises for every RAM block, even with `mem-merge=off`.
pub fn record_ram_block(addresses: &Range<usize>) {
    HAS_SEEN_ROM.fetch_or(addresses.len() < MIN_BACKEND_BYTES, Ordering::Relaxed);
}

/// QEMU's main thread creates all RAM before it enters the event loop from which a hotplug comes. Before
/// that, GLib can poll for it while a character device waits for its client, and block drivers poll without the signalfd.
pub fn record_poll(
    is_from_library: impl FnOnce() -> bool,
    includes_signalfd: impl FnOnce() -> bool,
    may_include_signalfd: impl FnOnce() -> bool,
) {
    if has_started() {
        return;
    }
    let is_event_loop = match (LAST_ADVICE_END.get(), *IS_QEMU) {
        (Some(_), is_qemu) => !is_qemu || !is_from_library() && may_include_signalfd(),
        // Only the event loop polls the signalfd. With `-preconfig`, it also runs before there is a machine.
        (None, is_qemu) => {
            let has_machine = !*HAS_PRECONFIG_OPTION || HAS_SEEN_ROM.load(Ordering::Relaxed);
            is_qemu && includes_signalfd() && has_machine && !is_from_library()
        }
    };
    if is_event_loop {
        end_startup();
    }
}

/// Waits for the registrations of an advice that began at `start`: until `timeout`, or in a starting VM for as long
/// as the service is alive. `refusals` reports the bytes refused so far, and is disconnected once nothing is due.
pub fn await_admission(refusals: &Receiver<usize>, start: Instant, timeout: Duration) {
    let pause = measure_pause(start);
    let is_first = !HAS_SEEN_ADVICE.swap(true, Ordering::Relaxed);
    let result = refusals.recv_timeout(timeout.saturating_sub(start.elapsed()));
    if is_first || result != Err(RecvTimeoutError::Timeout) || !may_be_unanswered_hotplug(start, pause) {
        await_verdicts(|timeout| receive_refusal(refusals, timeout), result, start, is_first, pause);
        let lacks_client = inspect_attachment(|attachment| attachment.start_failure.is_some());
        await_unpooled_verdict(&(0..0), is_first, pause, |start| {
            !is_first && may_be_unanswered_hotplug(start, pause)
        });
        // A client that has started meanwhile has replaced that request by its registrations.
        if lacks_client {
            let result = receive_refusal(refusals, SERVICE_TIMEOUT);
            await_verdicts(
                |timeout| receive_refusal(refusals, timeout),
                result,
                Instant::now(),
                is_first,
                pause,
            );
        }
    }
    await_hotplug(refusals);
    // The data may be gone by the next advice.
    let has_data = |attachment: &Attachment| {
        attachment.ranges.sum_unpooled_bytes() == 0
            && is_search_quick(attachment)
            && has_guest_data(attachment, false)
    };
    if is_first && !*IS_QEMU && inspect_attachment(has_data) {
        end_startup();
    }
    LAST_ADVICE_END.set(Some(Instant::now()));
}

/// Like `recv_timeout`, but also `Disconnected` once the VM has waited enough for a client that cannot start.
fn receive_refusal(refusals: &Receiver<usize>, timeout: Duration) -> Result<usize, RecvTimeoutError> {
    let get_remaining_time = |attachment: &Attachment| {
        let failure = attachment.start_failure.as_ref()?;
        let timeout = if failure.is_permanent { Duration::ZERO } else { CLIENT_TIMEOUT };
        Some(timeout.saturating_sub(failure.first_time.elapsed()))
    };
    match inspect_attachment(get_remaining_time) {
        Some(Duration::ZERO) => Err(RecvTimeoutError::Disconnected),
        Some(remaining_time) => receive_while_reporting(refusals, timeout.min(remaining_time)),
        None => refusals.recv_timeout(timeout),
    }
}

/// The time from the end of this thread's last advice to `start`.
fn measure_pause(start: Instant) -> Duration {
    LAST_ADVICE_END.get().map_or(Duration::MAX, |end| start.saturating_duration_since(end))
}

/// For how long since `start` the service has sent nothing.
pub fn measure_silence(start: Instant) -> Duration {
    inspect_attachment(|attachment| match (&attachment.start_failure, attachment.get_client()) {
        // The request for an admission may be younger than the unanswered `Hello`.
        (Some(failure), _) => failure.get_silence_start(),
        (None, client) => client.map_or(start, |client| client.get_silence_start().max(start)),
    })
    .elapsed()
}

/// Follows the release of `addresses` for a call that keeps them out of the pool. A starting VM needs their full size.
pub fn admit_unpoolable_range(addresses: &Range<usize>) {
    if !has_started() && ADVISED_FILTER.may_overlap(addresses) {
        run_on_delegate(|| {
            await_unpooled_verdict(addresses, false, measure_pause(Instant::now()), |_| false)
        });
    }
}

/// Holds up a starting VM until its unpoolable memory, with `addresses`, is admitted. `may_skip_verdict` gets the time of
/// a request whose verdict is late.
fn await_unpooled_verdict(
    addresses: &Range<usize>,
    is_first: bool,
    pause: Duration,
    may_skip_verdict: impl FnOnce(Instant) -> bool,
) {
    let start = Instant::now();
    if !has_started()
        && let Some(admission) = PendingAdmission::send_at_start(addresses)
        && let result = admission.receive_refused_bytes(SERVICE_TIMEOUT)
        && (result != Err(RecvTimeoutError::Timeout) || !may_skip_verdict(start))
    {
        await_verdicts(|timeout| admission.receive_refused_bytes(timeout), result, start, is_first, pause);
    }
}

/// Holds up the advice of a pooled guest while its registration proceeds without the service. Nothing limits the RAM
/// before that ends.
fn await_hotplug(refusals: &Receiver<usize>) {
    let is_independent = |attachment: &Attachment| {
        attachment.get_client().is_some_and(|client| {
            !client.is_registration_awaiting_service() && !client.get_regions().is_empty()
        })
    };
    let deadline = Instant::now() + HOTPLUG_TIMEOUT;
    while has_started()
        && Instant::now() < deadline
        && inspect_attachment(is_independent)
        && refusals.recv_timeout(HOTPLUG_POLL_INTERVAL) != Err(RecvTimeoutError::Disconnected)
    {}
}

/// Whether the service has sent nothing since `start`, and the guest may be running although no quick search shows it.
fn may_be_unanswered_hotplug(start: Instant, pause: Duration) -> bool {
    !*IS_QEMU
        && !has_started()
        && inspect_attachment(|attachment| {
            attachment.get_client().is_some_and(|client| client.get_silence_start() <= start)
                && (pause > MAX_STARTUP_PAUSE || !is_search_quick(attachment))
        })
}

fn is_search_quick(attachment: &Attachment) -> bool {
    let pooled_bytes = attachment.get_client().map_or(0, |client| {
        let statistics = client.get_statistics();
        statistics.resident_bytes + statistics.spilled_bytes + statistics.evicted_bytes
            - statistics.filled_bytes
    });
    pooled_bytes + attachment.ranges.sum_unpooled_bytes() <= MAX_QUICK_SEARCH_BYTES
}

fn await_verdicts(
    receive_refused_bytes: impl Fn(Duration) -> Result<usize, RecvTimeoutError>,
    mut result: Result<usize, RecvTimeoutError>,
    start: Instant,
    is_first: bool,
    pause: Duration,
) {
    while result != Err(RecvTimeoutError::Disconnected) && !has_started() {
        // QEMU has other signs of a running guest, so the search only confirms its refusal.
        if !is_first
            && (result.is_ok() || !*IS_QEMU)
            && inspect_attachment(|attachment| has_guest_data(attachment, pause > MAX_ADVICE_INTERVAL))
        {
            return end_startup();
        }
        if result.is_ok_and(|refused_bytes| is_first || refused_bytes > MAX_FIRMWARE_BYTES) {
            return handle_refusal();
        }
        let silence = measure_silence(start);
        result = receive_refused_bytes(SILENCE_TIMEOUT.saturating_sub(silence));
        if silence >= SILENCE_TIMEOUT
            && result == Err(RecvTimeoutError::Timeout)
            && measure_silence(start) >= SILENCE_TIMEOUT
        {
            print_warning(format_args!(
                "the service did not answer within {SILENCE_TIMEOUT:?}; the VM joins the pool later"
            ));
            return end_startup();
        }
    }
}

/// Follows the refusal of memory that was admitted to the pool. Returns unless the VM is starting.
pub fn end_refused_start() {
    if !has_started() && !inspect_attachment(|attachment| has_guest_data(attachment, false)) {
        handle_refusal();
    }
}

fn handle_refusal() {
    if !allows_unpooled() {
        print_warning(
            "the VM does not fit and cannot start; with --allow-unpooled it would run outside the pool",
        );
        // SAFETY: the call ends the process. Exit handlers would run in the middle of the program's own call.
        unsafe { libc::_exit(launch::OUT_OF_CAPACITY_EXIT_STATUS) }
    }
}

/// Whether an advised page may hold anything but zeros, which is all that preallocation leaves.
fn has_guest_data(attachment: &Attachment, has_paused: bool) -> bool {
    let mut ranges: Vec<_> = attachment.ranges.0.iter().collect();
    // The firmware is small, and ends the search at once.
    ranges.sort_by_key(|range| range.addresses.len());
    // QEMU fills its flash memory while it creates the machine, and its main RAM only afterwards.
    let skipped_count = if *IS_QEMU { ranges.len().saturating_sub(1) } else { 0 };
    ranges.into_iter().skip(skipped_count).any(|AdvisedRange { addresses, state }| {
        match (state, attachment.get_client()) {
            (State::Pooled, Some(client)) => [SAMPLE_STRIDE, size_of::<u64>()]
                .into_iter()
                .flat_map(|stride| {
                    client.iterate_data_pages(addresses.clone()).flat_map(move |run| run.step_by(stride))
                })
                // SAFETY: a pooled range is readable, and its mapping changes only under the lock that the caller holds.
                .any(|address| unsafe { (address as *const u64).read_volatile() } != 0),
            // A file can hold data from an earlier run, as that of an NVDIMM does.
            (State::Unsupported { .. } | State::OptedOut, _) if *IS_QEMU => false,
            // The kernel unmaps the pages of a file when it reclaims them, so an absent one proves nothing.
            (State::Unsupported { .. } | State::OptedOut, _) if has_paused => {
                count_zero_bytes(addresses) != Some(addresses.len())
            }
            _ => count_zero_bytes(addresses).is_none(),
        }
    })
}

/// Returns the size of the populated pages of `addresses`, if all are known to hold zeros.
pub fn count_zero_bytes(addresses: &Range<usize>) -> Option<usize> {
    let mut byte_count = Some(0);
    let add_run = |run: PageRun| {
        let holds_zeros =
            |_: &usize| run.is_zero_page || run.addresses.clone().step_by(BLOCK_SIZE).all(is_zero_block);
        byte_count = byte_count.filter(holds_zeros).map(|count| count + run.addresses.len());
    };
    Pagemap::open().and_then(|pagemap| pagemap.visit_populated_pages(addresses.clone(), add_run)).ok()?;
    byte_count
}

/// Reads through the kernel, since `address` may be protected.
fn is_zero_block(address: usize) -> bool {
    let mut block = [1_u8; BLOCK_SIZE];
    let [local, remote] = [block.as_mut_ptr().cast(), address as *mut _]
        .map(|iov_base| libc::iovec { iov_base, iov_len: BLOCK_SIZE });
    // The main thread may have exited, but the library's allowlist names only its id.
    let id = if has_delegate() { rustix::process::getpid() } else { rustix::thread::gettid() };
    // SAFETY: the call writes only `block`.
    unsafe { libc::process_vm_readv(id.as_raw_pid(), &raw const local, 1, &raw const remote, 1, 0) };
    block == [0; BLOCK_SIZE]
}
