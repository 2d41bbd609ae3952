//! The client of this process, and one attempt to register a range with it.

use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use coldpool_client::{
    Cancellation, Client, ClientOptions, Error, FailureAction, FaultScope, Inheritance, MAX_REGIONS,
};
use coldpool_linux::memory_map::{MemoryMapFile, UnsupportedMapping};
use coldpool_linux::private_descriptors::reserve_standard_streams;
use coldpool_linux::userfaultfd::OpenError;
use coldpool_protocol::{BASIC_SEGMENT_LIMIT, EvictionMode, RefusalReason};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::advised_ranges::{CHANGE_DELAY, State};
use crate::launch_options::get_launch_options;
use crate::startup::has_started;

const DISCONNECTED_RETRY_DELAY: Duration = Duration::from_millis(250);
/// Longer, because each attempt reads the memory map and counts as a refusal.
pub const REFUSED_RETRY_DELAY: Duration = Duration::from_secs(10);

/// The result of an attempt to register a range.
pub struct RegistrationOutcome {
    /// The attempt covered the range up to this address. The mappings above it differ.
    pub end: usize,
    pub state: State,
    /// The service, in the mode `on`, has no capacity for the range.
    pub is_out_of_capacity: bool,
}

/// Whether a running service lacks memory or another resource for the VM, such as space for its ledger record.
fn prevents_start(error: &Error) -> bool {
    let reasons = [RefusalReason::Descriptors, RefusalReason::Internal];
    error.is_out_of_capacity()
        || matches!(error, Error::Refused(refusal) if reasons.contains(&refusal.reason))
}

/// Whether a start that has failed with `error` can succeed later, because a limit may have caused that.
pub fn is_transient(error: &(dyn std::error::Error + 'static)) -> bool {
    let is_limit =
        |cause: &io::Error| matches!(cause.raw_os_error(), Some(libc::EMFILE | libc::ENFILE | libc::ENOMEM));
    match error.downcast_ref() {
        Some(Error::Userfaultfd(OpenError::Denied { system_call, device })) => {
            is_limit(system_call) || is_limit(device)
        }
        Some(Error::System { cause, .. }) => cause.kind() != io::ErrorKind::PermissionDenied,
        _ => false,
    }
}

/// Each start raises the soft `RLIMIT_NOFILE`. Repeated failures must not take it up to the hard limit.
fn start_client(options: ClientOptions, inheritance: Inheritance) -> Result<Client, Error> {
    let previous_limit = getrlimit(Resource::Nofile).current;
    Client::start_with_inheritance(options, inheritance).inspect_err(|_| {
        let limit = getrlimit(Resource::Nofile);
        // Any other value is the program's own.
        let raised_limit = previous_limit.map(|count| count + 2 * BASIC_SEGMENT_LIMIT as u64);
        if limit.current == raised_limit {
            let _ = setrlimit(Resource::Nofile, Rlimit { current: previous_limit, ..limit });
        }
    })
}

/// The client and its descriptors, opened at the first advice: after QEMU has daemonized, and before it
/// changes its root directory and uid.
pub struct Connection {
    pub client: Client,
    memory_map: Mutex<MemoryMapFile>,
    /// Set if the client can only report, because the process may not handle kernel faults.
    denial_reason: Option<String>,
    has_awaited_service: AtomicBool,
}

impl Connection {
    /// Does not wait for the service. See [`is_transient`] for the errors.
    pub fn open(parent: Option<Inheritance>) -> Result<Self, Box<dyn std::error::Error>> {
        let _standard_streams = reserve_standard_streams();
        let launch_options = get_launch_options().ok_or("the program was not started by coldpool run")?;
        let mut options =
            ClientOptions::new(&launch_options.socket_path, launch_options.vm_name.clone()?.parse()?);
        // QEMU handles SIGBUS, and may forward it to the guest and carry on.
        options.failure_action = FailureAction::TerminateProcess;
        options.preserves_holes = true;
        options.may_move_regions = !crate::startup::is_qemu();
        let idle_threshold = Duration::from_millis(launch_options.idle_threshold_ms.clone()?.parse()?);
        let share: Option<f64> = launch_options.max_stall.as_deref().map(str::parse).transpose()?;
        let max_stall = share.map(coldpool_protocol::MaxStall::try_from).transpose()?;

        coldpool_linux::direct_io::declare_descriptor_reports();
        let inheritance = parent.unwrap_or_default();
        let memory_map = MemoryMapFile::open()
            .map_err(|cause| Error::System { operation: "open /proc/self/smaps", cause })?;
        let (client, denial_reason) = match start_client(options.clone(), inheritance) {
            Ok(client) => (client, None),
            Err(error) if is_transient(&error) => return Err(error.into()),
            Err(error) => {
                options.fault_scope = FaultScope::UserModeOnly;
                (start_client(options, inheritance)?, Some(error.to_string()))
            }
        };
        if parent.is_none() {
            client.set_max_stall(max_stall)?;
            client.set_idle_threshold(Some(idle_threshold))?;
        }
        let memory_map = Mutex::new(memory_map);
        Ok(Self { client, memory_map, denial_reason, has_awaited_service: AtomicBool::new(false) })
    }

    pub fn lock_memory_map(&self) -> MutexGuard<'_, MemoryMapFile> {
        self.memory_map.lock().expect("a panic under the lock aborts the process")
    }

    /// Whether all of `addresses`, which are not pooled, still have a userfaultfd as their only obstacle.
    pub fn has_other_userfaultfd(&self, addresses: &Range<usize>) -> bool {
        let inspection = self.lock_memory_map().inspect_prefix(addresses.clone());
        inspection.is_ok_and(|prefix| prefix == (addresses.end, Err(UnsupportedMapping::Userfaultfd)))
    }

    /// Waits for the service. Whoever changes the mappings at `addresses` meanwhile sets `cancellation` first.
    /// Only a new range can do without the service. Others may have been refused, or be charged as unpooled memory.
    pub fn register_range(
        &self,
        addresses: Range<usize>,
        cancellation: &Cancellation,
        is_new: bool,
    ) -> RegistrationOutcome {
        let create_outcome = |end, state| RegistrationOutcome { end, state, is_out_of_capacity: false };
        if let Some(reason) = self.denial_reason.clone() {
            return create_outcome(addresses.end, State::Unsupported { reason });
        }
        let is_hotplug = is_new && has_started() && !self.client.get_regions().is_empty();
        if !is_hotplug && let Err(error) = self.check_service() {
            // A service without capacity for a connection refuses it only in the mode `on`.
            let is_out_of_capacity = prevents_start(&error);
            let state = State::new_retry(DISCONNECTED_RETRY_DELAY, error);
            return RegistrationOutcome { end: addresses.end, state, is_out_of_capacity };
        }
        // Reading the memory map for each of many ranges would take longer than their delay.
        if self.client.get_regions().len() >= MAX_REGIONS {
            return create_outcome(addresses.end, State::new_retry(REFUSED_RETRY_DELAY, Error::RegionLimit));
        }
        let inspection = self.lock_memory_map().inspect_prefix(addresses.clone());
        let end = match inspection {
            Ok((end, Ok(_))) => end,
            Ok((end, Err(UnsupportedMapping::Userfaultfd))) => {
                return create_outcome(end, State::new_yielded(CHANGE_DELAY));
            }
            Ok((end, Err(cause))) => {
                return create_outcome(end, State::Unsupported { reason: cause.to_string() });
            }
            Err(error) => {
                let reason = format!("cannot read the memory map: {error}");
                return create_outcome(addresses.end, State::new_retry(REFUSED_RETRY_DELAY, reason));
            }
        };
        if end < addresses.end {
            // A canceller looks for a region that equals the whole range.
            return create_outcome(end, State::new_due());
        }
        // SAFETY: the program offered the range, and the interposers release it before its mapping changes.
        let result = unsafe {
            match is_hotplug {
                true => self.client.register_hotplugged_region(addresses, cancellation),
                false => self.client.register_region_unless_cancelled(addresses, cancellation),
            }
        };
        let is_out_of_capacity =
            result.as_ref().is_err_and(prevents_start) && self.client.get_eviction_mode() == EvictionMode::On;
        let state = match result {
            Ok(()) => State::Pooled,
            Err(error) => match error.get_errno() {
                libc::ENOTCONN => State::new_retry(DISCONNECTED_RETRY_DELAY, error),
                libc::ENOTSUP => State::Unsupported { reason: error.to_string() },
                _ => State::new_retry(REFUSED_RETRY_DELAY, error),
            },
        };
        RegistrationOutcome { end, state, is_out_of_capacity }
    }

    /// Only the first call waits, since waiting makes the client skip its delay between connection attempts.
    fn check_service(&self) -> Result<(), Error> {
        if self.has_awaited_service.swap(true, Ordering::Relaxed) {
            self.client.is_connected().then_some(()).ok_or(Error::NotConnected)
        } else {
            self.client.wait_for_connection()
        }
    }
}
