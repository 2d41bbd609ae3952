//! Keeps the client's regions, and its report of unpooled memory, in step with the advised ranges.

use std::io::{self, Write};
use std::ops::Range;
use std::time::{Duration, Instant};
use std::{env, fmt, mem};

use coldpool_client::{Client, ClientOptions, FailureAction, FaultScope};
use coldpool_linux::memory_map::MemoryMapFile;
use coldpool_protocol::launch;
use rustix::io::Errno;

use crate::advised_ranges::{AdvisedRange, AdvisedRanges, State, are_overlapping};

/// Lets a sequence of changes to a mapping finish before it is registered again.
const CHANGE_DELAY: Duration = Duration::from_millis(50);
const DISCONNECTED_RETRY_DELAY: Duration = Duration::from_millis(250);
/// Longer, because each attempt reads the memory map and counts as a refusal.
const REFUSED_RETRY_DELAY: Duration = Duration::from_secs(10);

type AnyError = Box<dyn std::error::Error>;

/// What happens to the content of the regions that lie wholly within a released range.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Content {
    Restore,
    Discard,
}

/// The client and its descriptors, opened at the first advice: after QEMU has daemonized, and before it
/// changes its root directory and uid.
struct Connection {
    client: Client,
    memory_map: MemoryMapFile,
    /// Set if the client can only report, because the process may not handle kernel faults.
    denial_reason: Option<String>,
}

impl Connection {
    fn open() -> Result<Self, AnyError> {
        let read_variable = |name| env::var(name).map_err(|error| format!("{name}: {error}"));
        let socket_path = env::var_os(launch::SOCKET_VARIABLE).unwrap_or_default();
        let mut options = ClientOptions::new(socket_path, read_variable(launch::VM_NAME_VARIABLE)?.parse()?);
        // QEMU handles SIGBUS, and may forward it to the guest and carry on.
        options.failure_action = FailureAction::TerminateProcess;
        let idle_threshold = Duration::from_millis(read_variable(launch::IDLE_THRESHOLD_VARIABLE)?.parse()?);

        let start_client = |options: &ClientOptions| {
            Client::connect(options.clone()).or_else(|error| {
                Client::start(options.clone()).inspect(|_| print_warning(format_args!("{error}; retrying")))
            })
        };
        let (client, denial_reason) = match start_client(&options) {
            Ok(client) => (client, None),
            Err(error) => {
                options.fault_scope = FaultScope::UserModeOnly;
                (start_client(&options)?, Some(error.to_string()))
            }
        };
        client.set_idle_threshold((!idle_threshold.is_zero()).then_some(idle_threshold))?;
        Ok(Self { client, memory_map: MemoryMapFile::open()?, denial_reason })
    }

    /// Reports the unpooled ranges, apart from `admitted_bytes` that an admission is about to charge.
    fn report_unpooled(&self, ranges: &AdvisedRanges, admitted_bytes: usize) {
        let byte_count = ranges.sum_unpooled_bytes() - admitted_bytes;
        let reason = match ranges.find_largest_unpooled().filter(|_| byte_count > 0) {
            None => "",
            Some(range) if range.state == State::OptedOut => "the program opted out with MADV_UNMERGEABLE",
            Some(range) => range.state.get_reason().unwrap_or("registration is pending"),
        };
        if let Err(error) = self.client.set_unpooled_memory(byte_count, reason) {
            print_warning(format_args!("cannot report {byte_count} unpooled bytes: {error}"));
        }
    }

    /// Tries to register a pending range of `ranges`, and returns its new state.
    fn register_range(&mut self, ranges: &AdvisedRanges, range: &AdvisedRange) -> State {
        let retry_after =
            |delay, reason| State::Pending { due_time: Instant::now() + delay, reason: Some(reason) };
        if let Some(reason) = self.denial_reason.clone() {
            return State::Unsupported { reason };
        }
        let disconnected_state =
            retry_after(DISCONNECTED_RETRY_DELAY, "the client is not connected to the service".into());
        if !self.client.is_connected() {
            return disconnected_state;
        }
        let properties = match self.memory_map.inspect_range(range.addresses.clone()) {
            Ok(Ok(properties)) => properties,
            Ok(Err(mapping)) => return State::Unsupported { reason: mapping.to_string() },
            Err(error) => {
                return retry_after(REFUSED_RETRY_DELAY, format!("cannot read the memory map: {error}"));
            }
        };
        self.report_unpooled(ranges, range.addresses.len());
        // SAFETY: the program offered the range, and the interposers release it before its mapping changes.
        match unsafe { self.client.register_region(range.addresses.clone()) } {
            Ok(()) => State::Pooled { is_inherited: properties.is_inherited },
            Err(error) if error.get_errno() == libc::ENOTCONN => disconnected_state,
            Err(error) => retry_after(REFUSED_RETRY_DELAY, error.to_string()),
        }
    }
}

pub struct Attachment {
    pub ranges: AdvisedRanges,
    connection: Option<Connection>,
    /// QEMU advises its RAM twice and then each ROM, and every refusal names other sizes.
    has_printed_reason: bool,
}

impl Attachment {
    pub const fn new() -> Self {
        Self { ranges: AdvisedRanges(Vec::new()), connection: None, has_printed_reason: false }
    }

    /// Handles `MADV_MERGEABLE`. Pooled parts of `addresses` stay as they are.
    pub fn opt_in(&mut self, addresses: &Range<usize>) {
        let state = State::Pending { due_time: Instant::now(), reason: None };
        self.ranges.fill_gaps(addresses, &state);
        for range in self.ranges.split_around(addresses) {
            if let State::OptedOut | State::Pending { reason: None, .. } = range.state {
                range.state = state.clone();
            }
        }
    }

    /// Handles `MADV_UNMERGEABLE`.
    pub fn opt_out(&mut self, addresses: &Range<usize>) -> Result<(), Errno> {
        self.release_regions(addresses, Content::Restore)?;
        self.ranges.split_around(addresses).for_each(|range| range.state = State::OptedOut);
        Ok(())
    }

    /// Prepares for a change to the mappings at `addresses`, after which they are examined again.
    pub fn prepare_change(&mut self, addresses: &Range<usize>) -> Result<(), Errno> {
        self.release_regions(addresses, Content::Restore)?;
        for range in self.ranges.split_around(addresses).filter(|range| range.state != State::OptedOut) {
            range.state = create_changed_state();
        }
        Ok(())
    }

    /// Forgets `addresses`, which are about to be unmapped, and returns their advised parts.
    pub fn remove_ranges(
        &mut self,
        addresses: &Range<usize>,
        content: Content,
    ) -> Result<Vec<AdvisedRange>, Errno> {
        self.release_regions(addresses, content)?;
        Ok(self.ranges.remove_ranges(addresses))
    }

    /// Makes the regions that overlap `addresses` ordinary memory. On failure no content is lost.
    fn release_regions(&mut self, addresses: &Range<usize>, content: Content) -> Result<(), Errno> {
        let Some(Connection { client, .. }) = &self.connection else { return Ok(()) };
        // Restoring can fail, so it precedes every discard.
        for pass in [Content::Restore, Content::Discard] {
            for AdvisedRange { addresses: region, state } in &mut self.ranges.0 {
                let is_contained = addresses.start <= region.start && region.end <= addresses.end;
                let region_content = if is_contained { content } else { Content::Restore };
                if matches!(state, State::Pooled { .. })
                    && are_overlapping(region, addresses)
                    && region_content == pass
                {
                    let result = match pass {
                        Content::Restore => client.unregister_region(region.clone()),
                        Content::Discard => client.discard_region(region.clone()),
                    };
                    result.map_err(|error| {
                        print_warning(format_args!("cannot release the region {region:#x?}: {error}"));
                        Errno::from_raw_os_error(error.get_errno())
                    })?;
                    *state = create_changed_state();
                }
            }
        }
        Ok(())
    }

    /// Registers the ranges that are due, and reports the others.
    pub fn register_due_ranges(&mut self) {
        let now = Instant::now();
        let mut open_error = None;
        for index in 0..self.ranges.0.len() {
            let range = &self.ranges.0[index];
            if range.get_due_time().is_none_or(|due_time| due_time > now) {
                continue;
            }
            if self.connection.is_none() && open_error.is_none() {
                self.connection =
                    Connection::open().map_err(|error| open_error = Some(error.to_string())).ok();
            }
            let state = match &mut self.connection {
                Some(connection) => connection.register_range(&self.ranges, range),
                None => State::Unsupported { reason: open_error.clone().unwrap_or_default() },
            };
            if let Some(reason) = state.get_reason()
                && !mem::replace(&mut self.has_printed_reason, true)
            {
                print_warning(format_args!("memory is not pooled: {reason}"));
            }
            self.ranges.0[index].state = state;
        }
        self.has_printed_reason &= self.ranges.sum_unpooled_bytes() > 0;
        if let Some(connection) = &self.connection {
            connection.report_unpooled(&self.ranges, 0);
        }
    }

    /// Restores the regions that the program expects a child to inherit, since a child has no fault handler.
    pub fn prepare_fork(&mut self) {
        let is_inherited = |range: &&AdvisedRange| range.state == State::Pooled { is_inherited: true };
        let regions: Vec<_> =
            self.ranges.0.iter().filter(is_inherited).map(|range| range.addresses.clone()).collect();
        for region in &regions {
            // `fork` cannot be made to fail from here. A region that stays pooled is unmapped in the child.
            let _ = self.release_regions(region, Content::Restore);
        }
        if !regions.is_empty() {
            // A daemonizing child would otherwise keep the parent's connection and ledger record open.
            self.connection.take_if(|connection| connection.client.get_regions().is_empty());
        }
    }

    /// Starts afresh in a forked child, with the ranges for which `is_mapped` holds.
    pub fn reset_in_child(&mut self, is_mapped: impl Fn(&Range<usize>) -> bool) {
        // The client's threads do not exist here, and its userfaultfds act on the parent.
        mem::forget(self.connection.take());
        self.ranges.0.retain(|range| is_mapped(&range.addresses));
        for range in self.ranges.0.iter_mut().filter(|range| range.state != State::OptedOut) {
            range.state = create_changed_state();
        }
    }
}

pub fn create_changed_state() -> State {
    State::Pending { due_time: Instant::now() + CHANGE_DELAY, reason: None }
}

pub fn print_warning(message: fmt::Arguments<'_>) {
    let _ = io::stderr().write_all(format!("coldpool: {message}\n").as_bytes());
}
