//! The public interface.

mod pages;
mod regions;

use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd};
use std::path::PathBuf;
use std::sync::atomic::Ordering;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use coldpool_linux::exit_helper::notify_exit_helper;
use coldpool_linux::kernel::{UnsafeKernel, get_kernel};
use coldpool_linux::mapping::{MappedArray, refill_address_reserve};
use coldpool_linux::memory_map::MemoryMapFile;
use coldpool_linux::private_descriptors::reserve_standard_streams;
use coldpool_linux::signals::block_signals;
use coldpool_linux::sync::Mutex;
use coldpool_linux::thread::{DescriptorKeeper, ObservedThread};
use coldpool_linux::userfaultfd::FaultScope;
use coldpool_protocol::{
    ClientStatistics, EvictionMode, HostMarker, MAX_MESSAGE_SIZE, UnpooledRequest, VmName,
    get_marker_thread_name,
};
use coldpool_segment::PAGE_SIZE;
use rustix::process::Pid;

use crate::addresses::{Addresses, MAX_SHARD_COUNT, intersect};
use crate::core::UNPINNED_IO_MESSAGE;
use crate::error::{Context, Error, FailureAction};
use crate::memory::KernelHandles;
use crate::runtime::control::{ControlThread, EvictionProgress, Inheritance, MAX_EVICTION_DELAY, Request};
use crate::runtime::endpoint::Endpoint;
use crate::runtime::restorer::restore_ranges;
use crate::runtime::shared::Shared;
use crate::runtime::state::ClientState;
use crate::runtime::supervisor::Supervisor;
use crate::runtime::thread_requests::ThreadRequest;
use crate::runtime::worker_counts::WorkerKind;
use crate::runtime::workers::spawn_worker;

/// The number of userfaultfds, each with a lock of its own, among which a VM's memory is divided. The default is 1:
/// more let faults be mapped in parallel, but have gained nothing so far, and split the region's mapping. Try 4 for a VM
/// with 16 or more vCPUs on idle cores. `journal/fault-cost.md` has the measurements.
const SHARD_COUNT_VARIABLE: &str = "COLDPOOL_SHARDS";
/// A longer idle threshold is treated as this one.
const MAX_IDLE_THRESHOLD: Duration = Duration::from_secs(365 * 24 * 3600);

/// A restarted service grants nothing for up to 5 s, and may then have to reclaim memory.
const RECOVERY_DURATION: Duration = Duration::from_secs(15);

/// How long closing waits for the threads and the spill disk. After that they finish in the background.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Debug)]
pub struct ClientOptions {
    /// The socket of a trust domain. It alone decides the domain.
    pub socket_path: PathBuf,
    /// A label for status output.
    pub vm_name: VmName,
    pub fault_scope: FaultScope,
    pub failure_action: FailureAction,
    /// Maps an untouched page ahead of its access only where the kernel could too. Clearing it speeds up
    /// sequential first touches of 4 KiB pages (`journal/readahead.md`), but is safe only if no released region
    /// gets another userfaultfd without being discarded first.
    pub preserves_holes: bool,
    /// The program may `mremap` a region without unregistering it, which fails while a bypass splits its mapping. First
    /// touches of 4 KiB pages are then several times slower (`journal/first-touch-of-huge-pages.md`).
    pub may_move_regions: bool,
}

impl ClientOptions {
    pub fn new(socket_path: impl Into<PathBuf>, vm_name: VmName) -> Self {
        Self {
            socket_path: socket_path.into(),
            vm_name,
            fault_scope: FaultScope::Full,
            failure_action: FailureAction::RaiseSigbus,
            preserves_holes: true,
            may_move_regions: false,
        }
    }
}

/// Limits on the release of a region whose pages do not fit the allowance.
#[derive(Clone, Copy, Debug)]
pub struct ReleaseLimits {
    /// Until when the release waits for a larger allowance.
    pub grant_deadline: Instant,
    /// After the deadline, up to this many bytes are restored beyond the allowance.
    pub max_overdraft_bytes: usize,
}

/// Why the client manages no memory, and the ranges that it has declined for that reason.
struct Decline {
    cause: UnsafeKernel,
    ranges: Vec<Addresses>,
}

impl Decline {
    fn new(cause: UnsafeKernel) -> Self {
        Self { cause, ranges: Vec::new() }
    }
}

/// Reads [`SHARD_COUNT_VARIABLE`].
fn read_shard_count() -> Result<usize, Error> {
    let Some(value) = std::env::var_os(SHARD_COUNT_VARIABLE) else { return Ok(1) };
    let count = value.to_str().and_then(|text| text.trim().parse().ok());
    count.filter(|count| (1..=MAX_SHARD_COUNT).contains(count)).ok_or(Error::ShardCount(value))
}

/// One VM's membership of the pool. It reconnects by itself after a service restart.
///
/// Dropping a client restores and unregisters its regions. If that fails, its threads keep serving faults
/// for the life of the process.
pub struct Client {
    shared: Arc<Shared>,
    requests: mpsc::Sender<Request>,
    /// Its lock also serializes registrations, which wait for the service.
    memory_map: Mutex<MemoryMapFile>,
    /// Serializes the splitting and removing of regions.
    removal_lock: Mutex<()>,
    preserves_holes: bool,
    /// Set if the kernel makes pooling unsafe for this VM.
    decline: Mutex<Option<Decline>>,
    supervisor: Supervisor,
    keeper: Option<DescriptorKeeper>,
    pid: u32,
}

impl Client {
    /// Starts a client and waits until the service has accepted it.
    pub fn connect(options: ClientOptions) -> Result<Self, Error> {
        let client = Self::start(options)?;
        client.wait_for_connection()?;
        Ok(client)
    }

    /// Waits until the service has accepted the client, or returns why the next attempt failed.
    pub fn wait_for_connection(&self) -> Result<(), Error> {
        self.call(|reply| Request::Connect { reply })?
    }

    /// Opens every descriptor and thread that the client needs, and connects in the background.
    pub fn start(options: ClientOptions) -> Result<Self, Error> {
        Self::start_with_inheritance(options, Inheritance::default())
    }

    /// Call it before a `fork` whose child will pool a copy of this VM's memory.
    pub fn get_inheritance(&self) -> Result<Inheritance, Error> {
        self.call_and_poll(|reply| Request::GetInheritance { reply })
    }

    /// Like [`Self::start`], for such a child. It stays isolated if its parent was, and keeps the operator's settings.
    pub fn start_with_inheritance(options: ClientOptions, inheritance: Inheritance) -> Result<Self, Error> {
        let _standard_streams = reserve_standard_streams();
        if rustix::param::page_size() != PAGE_SIZE {
            return Err(Error::PageSize(rustix::param::page_size()));
        }
        refill_address_reserve();
        let endpoint = Endpoint::new(&options.socket_path).context("resolve the socket path")?;
        let marker_name = get_marker_thread_name(endpoint.get_path());
        let host_marker = HostMarker::new(endpoint.get_path());
        let handles = KernelHandles::open_all(options.fault_scope, read_shard_count()?)?;
        let shared = Arc::new(Shared::new(handles, options.failure_action)?);
        let (requests, request_receiver) = mpsc::channel();
        let receive_buffer = MappedArray::new(MAX_MESSAGE_SIZE).context("map a message buffer")?;
        let userfaultfds: Vec<_> =
            shared.handles.iter().map(|handles| handles.guest_faults.as_fd()).collect();
        let exit_pipe = notify_exit_helper(&userfaultfds);
        let has_exit_helper = exit_pipe.is_some();
        shared.lock().speculation.can_bypass_base_pages = !options.may_move_regions;
        let mut supervisor = Supervisor::default();
        let keeper = supervisor.spawn_keeper(&shared, &marker_name, exit_pipe).context("start a thread")?;
        let client = Self {
            shared: shared.clone(),
            requests: requests.clone(),
            memory_map: Mutex::new(MemoryMapFile::open().context("open /proc/self/smaps")?),
            decline: Mutex::new(get_kernel().check_pooling().err().map(Decline::new)),
            removal_lock: Mutex::new(()),
            preserves_holes: options.preserves_holes,
            supervisor,
            keeper: Some(keeper),
            pid: std::process::id(),
        };
        let channel = (requests, request_receiver);
        let mut control =
            ControlThread::new(shared.clone(), endpoint, options.vm_name, has_exit_helper, channel);
        control.apply_inheritance(inheritance)?;
        let (result_sender, result_receiver) = mpsc::channel();
        let run_control_thread = move || {
            let _ = result_sender.send(shared.reopen_descriptors());
            control.run(receive_buffer);
            shared.thread_requests.send_request(ThreadRequest::Exit);
        };
        client.spawn_threads(host_marker, run_control_thread).context("start a thread")?;
        result_receiver.recv().map_err(|_| Error::NotConnected)?.context("open /proc/thread-self/fd")?;
        Ok(client)
    }

    fn spawn_threads(
        &self,
        marker: HostMarker,
        run_control_thread: impl FnOnce() + Send + 'static,
    ) -> std::io::Result<()> {
        let requests = &self.shared.thread_requests;
        self.supervisor.spawn_thread(&self.shared, marker)?;
        let observe_thread = |thread| requests.send_request(ThreadRequest::Observe(thread));
        (spawn_worker(&self.shared, WorkerKind::Fault).map(observe_thread))
            .and_then(|()| ObservedThread::spawn("coldpool-ctl", run_control_thread).map(observe_thread))
            .inspect_err(|_| requests.send_request(ThreadRequest::Exit))
    }

    /// Makes the client start a thread that calls `body`, for a caller that must not, such as a signal handler. At a
    /// limit on tasks, the attempt is repeated each second. Closing the client waits for the thread.
    pub fn request_thread(&self, name: &'static str, body: fn()) {
        self.shared.thread_requests.send_request(ThreadRequest::SpawnThread(name, body));
    }

    /// The ID of a thread that runs for as long as the client, and has the credentials of all of its threads.
    pub fn get_thread_id(&self) -> Option<Pid> {
        self.keeper.as_ref().map(DescriptorKeeper::get_thread_id)
    }

    /// Declares that the VM's vCPUs are offered VMX or SVM. Call it before one of them runs.
    ///
    /// Before Linux 6.13, KVM's writes for a nested guest can be lost in pooled memory. There, this call unregisters
    /// every region, and later registrations fail with [`Error::Kernel`]. After an error, no vCPU may run.
    pub fn declare_nested_virtualization(&self) -> Result<(), Error> {
        self.check_process()?;
        let Err(cause) = get_kernel().check_nested_virtualization() else { return Ok(()) };
        // A registration in progress either finishes first or sees the decline.
        let serialized = self.memory_map.lock();
        self.decline.lock().get_or_insert(Decline::new(cause));
        drop(serialized);
        for region in self.get_regions() {
            self.unregister_region(region.clone())?;
            let _ = self.check_decline(&region);
        }
        Ok(())
    }

    /// Fails if the kernel makes pooling unsafe, and then reports `addresses` as unpooled memory.
    fn check_decline(&self, addresses: &Addresses) -> Result<(), Error> {
        let Some(Decline { cause, ranges }) = &mut *self.decline.lock() else { return Ok(()) };
        ranges.retain(|range| intersect(range, addresses).is_empty());
        ranges.push(addresses.clone());
        self.set_unpooled_memory(ranges.iter().map(Range::len).sum(), &cause.to_string())?;
        Err(Error::Kernel(*cause))
    }

    /// Treats `addresses` as cold now, and returns the number of pages that left RAM. That is fewer than
    /// the range has if pages are in use, the service refuses, or `timeout` passes. Other threads may read
    /// and write the range meanwhile. Spilled pages that can return to the pool are waited for, and count.
    pub fn evict_range(&self, addresses: Range<usize>, timeout: Duration) -> Result<usize, Error> {
        let deadline = Instant::now().checked_add(timeout);
        let ranges = self.split_by_region(addresses)?;
        let (progress, (reply, receiver)) = (Arc::<EvictionProgress>::default(), mpsc::sync_channel(1));
        self.send(Request::Evict { ranges, deadline, progress: Arc::clone(&progress), reply })?;
        match receiver.recv_timeout(timeout.saturating_add(MAX_EVICTION_DELAY)) {
            Err(mpsc::RecvTimeoutError::Disconnected) => Err(Error::NotConnected),
            _ => {
                let _signals = block_signals();
                Ok(progress.get_evicted_count())
            }
        }
    }

    /// Evicts in the background every page that was neither read nor written for `threshold`.
    pub fn set_idle_threshold(&self, threshold: Option<Duration>) -> Result<(), Error> {
        let threshold = threshold.filter(|threshold| !threshold.is_zero());
        self.send(Request::SetIdleThreshold(threshold.map(|threshold| threshold.min(MAX_IDLE_THRESHOLD))))
    }

    /// Limits what pooling may cost the VM. With `None`, the default, the service's `max_stall` applies.
    pub fn set_max_stall(&self, max_stall: Option<coldpool_protocol::MaxStall>) -> Result<(), Error> {
        self.send(Request::SetMaxStall(max_stall))
    }

    /// Brings every page of `addresses` back into RAM. Needs no service unless the allowance is too small.
    pub fn restore_range(&self, addresses: Range<usize>) -> Result<(), Error> {
        let _signals = block_signals();
        restore_ranges(&self.shared, &self.split_by_region(addresses)?)
    }

    /// Charges `bytes` of guest memory that cannot be pooled to the budget, and shows `reason` in the status.
    pub fn set_unpooled_memory(&self, bytes: usize, reason: &str) -> Result<(), Error> {
        self.send(Request::SetUnpooledMemory { bytes, reason: reason.to_owned() })
    }

    /// Asks the service for RAM for unpooled memory and for the expected release, and returns the result's channel.
    /// [`Error::NotConnected`] also stands for a service of a release that has no such admission.
    pub fn request_unpooled_admission(
        &self,
        request: UnpooledRequest,
    ) -> Result<mpsc::Receiver<Result<(), Error>>, Error> {
        let (reply, result) = mpsc::sync_channel(1);
        self.send(Request::AdmitUnpooled { request, reply }).map(|()| result)
    }

    /// Keeps the allowance that releasing `bytes` of the regions needs, until `deadline` or the next call.
    /// Other VMs give up that memory only for [`Self::request_unpooled_admission`].
    pub fn expect_release(&self, bytes: usize, deadline: Option<Instant>) -> Result<(), Error> {
        self.send(Request::ExpectRelease { bytes, deadline })
    }

    /// Whether the allowance covers every page of the regions, so that their release needs no service.
    pub fn can_release_regions(&self) -> bool {
        self.inspect_state(|state| {
            let footprint = state.core.account.get_footprint();
            let restored = coldpool_protocol::footprint::Footprint {
                charged_bytes: footprint.region_bytes,
                owned_segment_bytes: None,
                buffer_bytes: 0,
                ..footprint
            };
            restored.get_used_bytes() <= state.core.account.allowance.get_bytes()
        })
    }

    /// The registered regions, in address order. A forked child has none.
    pub fn get_regions(&self) -> Vec<Range<usize>> {
        self.inspect_state(|state| state.shards.get_registered_ranges().to_vec())
    }

    pub fn get_statistics(&self) -> ClientStatistics {
        self.inspect_state(ClientState::get_statistics)
    }

    /// The resident memory that also has a stored copy, because it may only have been read.
    pub fn get_kept_bytes(&self) -> usize {
        self.inspect_state(|state| state.core.account.get_page_counts().kept * PAGE_SIZE)
    }

    pub fn is_connected(&self) -> bool {
        self.shared.is_connected()
    }

    /// Whether the service is down, or has returned so recently that it may not grant memory yet. A client that
    /// it keeps refusing, or whose socket stays missing, may never reconnect, and is in no outage.
    pub fn is_in_outage(&self) -> bool {
        let _signals = block_signals();
        // The control thread may have yet to see the end of the connection.
        self.call_and_poll(|reply| Request::Flush { reply }).is_ok()
            && self.shared.rejection_time.lock().is_none_or(|time| time.elapsed() < RECOVERY_DURATION)
            && (!self.is_connected()
                || self
                    .shared
                    .reconnection_time
                    .lock()
                    .is_some_and(|time| time.elapsed() < RECOVERY_DURATION))
    }

    /// When the service last sent a message, or a registration last made progress without it.
    pub fn get_silence_start(&self) -> Instant {
        let _signals = block_signals();
        self.shared.silence_start.lock().unwrap_or_else(Instant::now)
    }

    /// Whether a registration is in progress that cannot continue without the service.
    pub fn is_registration_awaiting_service(&self) -> bool {
        self.shared.is_registration_awaiting_service.load(Ordering::Relaxed)
    }

    /// The mode that the service set last.
    pub fn get_eviction_mode(&self) -> EvictionMode {
        *self.shared.eviction_mode.lock()
    }

    /// Whether a fault waits because the allowance is used up.
    pub fn is_waiting_for_memory(&self) -> bool {
        self.inspect_state(|state| state.core.waiters.is_waiting())
    }

    /// Call it for a new descriptor, before any transfer. If that descriptor does direct I/O without pinning
    /// pages, the VM can no longer spill, so the call waits up to `timeout` for an allowance of its full size.
    /// After an error, close the descriptor. Otherwise the VM's faults may have to wait for the service.
    pub fn admit_descriptor(&self, descriptor: BorrowedFd<'_>, timeout: Duration) -> Result<(), Error> {
        const POLL_INTERVAL: Duration = Duration::from_millis(1);
        self.check_process()?;
        let (_signals, start_time) = (block_signals(), Instant::now());
        let descriptors = self.shared.descriptors.lock();
        if !descriptors.is_unpinned_direct_io(descriptor) {
            return Ok(());
        }
        let had_unpinned_io = self.shared.set_unpinned_io(true);
        drop(descriptors);
        loop {
            let (footprint, allowance_bytes) = self.shared.inspect_state(|state| {
                (state.core.account.get_footprint(), state.core.account.allowance.get_bytes())
            });
            let bytes = footprint.get_demand_bytes().saturating_sub(allowance_bytes);
            if bytes == 0 || footprint.region_bytes == 0 {
                return Ok(());
            }
            if start_time.elapsed() >= timeout {
                let _descriptors = self.shared.descriptors.lock();
                self.shared.set_unpinned_io(had_unpinned_io);
                return Err(Error::Uncovered { bytes, cause: std::io::Error::other(UNPINNED_IO_MESSAGE) });
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    /// Unregisters every region and frees the client. After an error the client stays open.
    #[expect(clippy::result_large_err, reason = "the error returns the client, once per process")]
    pub fn close(self) -> Result<(), (Self, Error)> {
        self.unregister_all_regions().map_err(|error| (self, error))
    }

    fn unregister_all_regions(&self) -> Result<(), Error> {
        self.check_process()?;
        self.get_regions().into_iter().try_for_each(|region| self.unregister_region(region))
    }

    /// A forked child has none of the threads, and its copies of the descriptors act on the parent.
    fn check_process(&self) -> Result<(), Error> {
        if std::process::id() == self.pid { Ok(()) } else { Err(Error::Forked) }
    }

    /// Calls `inspect` under the client's lock. Returns the default in a forked child.
    fn inspect_state<T: Default>(&self, inspect: impl FnOnce(&ClientState) -> T) -> T {
        let _signals = block_signals();
        self.check_process().map_or(T::default(), |()| self.shared.inspect_state(inspect))
    }

    fn check_range(&self, addresses: &Addresses) -> Result<(), Error> {
        self.check_process()?;
        if addresses.is_empty()
            || !addresses.start.is_multiple_of(PAGE_SIZE)
            || !addresses.end.is_multiple_of(PAGE_SIZE)
        {
            return Err(Error::Unaligned(addresses.clone()));
        }
        Ok(())
    }

    fn split_by_region(&self, addresses: Addresses) -> Result<Vec<Addresses>, Error> {
        self.check_range(&addresses)?;
        let overlaps = self.get_regions().into_iter().map(|region| intersect(&region, &addresses));
        let ranges: Vec<_> = overlaps.filter(|range| !range.is_empty()).collect();
        if ranges.iter().map(Range::len).sum::<usize>() < addresses.len() {
            return Err(Error::NotRegistered(addresses));
        }
        Ok(ranges)
    }

    fn send(&self, request: Request) -> Result<(), Error> {
        self.check_process()?;
        let _signals = block_signals();
        self.requests.send(request).map_err(|_| Error::NotConnected)?;
        self.shared.control_waker.wake();
        Ok(())
    }

    fn call<T>(&self, build_request: impl FnOnce(mpsc::SyncSender<T>) -> Request) -> Result<T, Error> {
        let (reply, result) = mpsc::sync_channel(1);
        self.send(build_request(reply))?;
        result.recv().map_err(|_| Error::NotConnected)
    }

    /// Like [`Self::call`], for a short request that a signal handler can make. A thread's first `recv` calls `calloc`.
    fn call_and_poll<T>(
        &self,
        build_request: impl FnOnce(mpsc::SyncSender<T>) -> Request,
    ) -> Result<T, Error> {
        const POLL_INTERVAL: Duration = Duration::from_micros(50);
        let (reply, receiver) = mpsc::sync_channel(1);
        self.send(build_request(reply))?;
        loop {
            match receiver.try_recv() {
                Err(mpsc::TryRecvError::Empty) => std::thread::sleep(POLL_INTERVAL),
                result => return result.map_err(|_| Error::NotConnected),
            }
        }
    }
}

impl Drop for Client {
    fn drop(&mut self) {
        if self.unregister_all_regions().is_err() {
            return std::mem::forget((self.keeper.take(), std::mem::take(&mut self.supervisor)));
        }
        let _ = self.send(Request::ShutDown);
        self.shared.shut_down_workers();
        // The spill thread's call can wait for a disk that hangs, and so can closing the spill file.
        self.supervisor.join_within(CLOSE_TIMEOUT);
    }
}

impl std::fmt::Debug for Client {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Client").field("regions", &self.get_regions()).finish_non_exhaustive()
    }
}
