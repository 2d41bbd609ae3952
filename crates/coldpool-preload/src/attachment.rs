//! Keeps the client's regions, and its report of unpooled memory, in step with the advised ranges.

mod inheritance;
mod merging;

use std::collections::BTreeSet;
use std::ffi::c_void;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{io, mem};

use coldpool_client::{Cancellation, Client, Inheritance, ReleaseLimits};
use rustix::io::Errno;
use rustix::mm::{MsyncFlags, msync};
use rustix::param::page_size;

use crate::advised_ranges::{AdvisedRange, AdvisedRanges, CHANGE_DELAY, State, are_overlapping};
use crate::connection::{Connection, REFUSED_RETRY_DELAY, RegistrationOutcome, is_transient};
use crate::outage::{OUTAGE_ERRNO, should_retry};
use crate::range_filter::ADVISED_FILTER;
use crate::restriction::Restriction;
use crate::start_failure::StartFailure;
use crate::startup::{count_zero_bytes, end_startup};
use crate::{ALL_ADDRESSES, print_warning};

/// What a release does about pages for which the service grants no memory in time. They count as unpooled
/// memory afterwards in either case.
#[derive(Clone, Copy)]
pub enum Shortage {
    /// Fails with `ENOMEM`, unless the pages are at most [`SMALL_RELEASE_BYTES`].
    Fail,
    /// The same, but while the service is down or recovering the error is [`OUTAGE_ERRNO`].
    Retry,
    /// Restores them beyond the allowance, because the program cannot survive a failure of the call.
    Overdraw,
}

/// The largest ROM or video RAM. A VM at its allowance has no memory even for one page.
const SMALL_RELEASE_BYTES: usize = 16 << 20;

/// Lets a new daemon fork again and close its descriptors before it gets a client.
const DAEMON_DELAY: Duration = Duration::from_secs(1);

/// Advice that changes a mapping without a need to release it.
#[derive(Clone, Copy)]
pub enum FlagAdvice {
    HugePage,
    NoHugePage,
    DontFork,
    /// The client does not depend on the flag.
    Other,
}

/// A range that the registration thread registers without the lock.
pub struct Registration {
    pub connection: Arc<Connection>,
    pub addresses: Range<usize>,
    pub cancellation: Cancellation,
    /// No registration of the addresses has had a result yet.
    pub is_new: bool,
}

pub struct Attachment {
    pub ranges: AdvisedRanges,
    pub connection: Option<Arc<Connection>>,
    /// Why there is no `connection` yet.
    pub start_failure: Option<StartFailure>,
    pub restrictions: Vec<Restriction>,
    /// The pages that have held a robust or priority-inheritance mutex, advised or not. They may be unmapped by now.
    mutex_pages: BTreeSet<usize>,
    /// Until when the call that holds the lock may wait for the service.
    pub deadline: Option<Instant>,
    /// The addresses of the calls that run without the lock. Nothing there is registered until they return.
    changing_ranges: Vec<Range<usize>>,
    /// See [`Registration::is_new`].
    new_ranges: Vec<Range<usize>>,
    /// In a forked child, what its client takes over.
    inheritance: Option<Inheritance>,
    /// The process is a forked child that has left its parent's session.
    pub is_daemon: bool,
    /// QEMU advises its RAM twice and then each ROM, and every refusal names other sizes.
    has_printed_reason: bool,
}

impl Attachment {
    pub const fn new() -> Self {
        Self {
            ranges: AdvisedRanges(Vec::new()),
            connection: None,
            start_failure: None,
            restrictions: Vec::new(),
            mutex_pages: BTreeSet::new(),
            deadline: None,
            changing_ranges: Vec::new(),
            new_ranges: Vec::new(),
            inheritance: None,
            is_daemon: false,
            has_printed_reason: false,
        }
    }

    /// Handles `MADV_MERGEABLE` on inserted `addresses`. Their pooled parts stay as they are.
    pub fn opt_in(&mut self, addresses: &Range<usize>) {
        for range in self.ranges.split_around(addresses) {
            if let State::OptedOut | State::Pending { reason: None, .. } = range.state {
                range.state = State::new_due();
            }
        }
    }

    /// Handles `MADV_UNMERGEABLE`.
    pub fn opt_out(&mut self, addresses: &Range<usize>, shortage: Shortage) -> Result<(), Errno> {
        self.release_range(addresses, shortage)?;
        self.ranges.split_around(addresses).for_each(|range| range.state = State::OptedOut);
        Ok(())
    }

    /// Adds the parts of `addresses` that are not advised yet, and returns them. [`Self::end_change`] must follow for each.
    pub fn begin_insertion(&mut self, addresses: &Range<usize>, state: &State) -> Vec<Range<usize>> {
        self.new_ranges.retain(|range| self.ranges.iterate_overlapping(range).next().is_some());
        let gaps = self.ranges.fill_gaps(addresses, state);
        self.new_ranges.extend(gaps.iter().filter(|_| state.get_reason().is_none()).cloned());
        self.changing_ranges.extend_from_slice(&gaps);
        gaps.iter().for_each(|gap| self.restrict_mutex_pages(gap));
        self.store_filter();
        gaps
    }

    /// Forgets the unpooled ranges that overlap `addresses` and are not wholly mapped.
    pub fn remove_unmapped_ranges(&mut self, addresses: &Range<usize>) {
        self.ranges.0.retain(|range| {
            !are_overlapping(&range.addresses, addresses)
                || range.state.is_with_client()
                || check_mapped(&range.addresses).is_ok()
        });
        self.store_filter();
    }

    /// Releases `addresses`, and keeps them unpooled until [`Self::end_change`].
    pub fn begin_change(&mut self, addresses: &Range<usize>, shortage: Shortage) -> Result<(), Errno> {
        self.release_range(addresses, shortage).map(|()| self.changing_ranges.push(addresses.clone()))
    }

    pub fn end_change(&mut self, addresses: &Range<usize>) {
        if let Some(index) = self.changing_ranges.iter().position(|range| range == addresses) {
            self.changing_ranges.swap_remove(index);
        }
    }

    /// Makes `addresses` ordinary memory, which is examined again later. On failure no content is lost.
    pub fn release_range(&mut self, addresses: &Range<usize>, shortage: Shortage) -> Result<(), Errno> {
        self.isolate_range(addresses, shortage)?;
        for index in 0..self.ranges.0.len() {
            let range = &self.ranges.0[index];
            if are_overlapping(&range.addresses, addresses) && range.state != State::OptedOut {
                self.release_region(index, shortage)?;
            }
        }
        Ok(())
    }

    /// Follows a call that may have made the unpooled parts of `addresses` poolable.
    pub fn reexamine_unpooled_ranges(&mut self, addresses: &Range<usize>) {
        self.cancel_registrations(addresses);
        for range in self.ranges.split_around(addresses) {
            if let State::Pending { .. } | State::Unsupported { .. } = range.state {
                range.state = State::new_changed();
            }
        }
    }

    /// Releases and forgets `addresses`, and returns their advised parts.
    pub fn remove_ranges(
        &mut self,
        addresses: &Range<usize>,
        shortage: Shortage,
    ) -> Result<Vec<AdvisedRange>, Errno> {
        self.release_range(addresses, shortage)?;
        let removed_ranges = self.ranges.remove_ranges(addresses);
        self.store_filter();
        if !removed_ranges.is_empty() {
            end_startup();
        }
        Ok(removed_ranges)
    }

    /// Makes a call that unmaps `addresses` unless it fails. Nothing is restored in either case.
    pub fn unmap_range<T>(
        &mut self,
        addresses: &Range<usize>,
        call: impl FnOnce() -> Result<T, Errno>,
    ) -> Result<T, Errno> {
        let Some(first_range) = self.ranges.iterate_overlapping(addresses).next() else { return call() };
        let first_address = first_range.addresses.start.max(addresses.start);
        self.isolate_range(addresses, Shortage::Fail)?;
        let remaining_ranges = self.ranges.0.iter().map(|range| range.addresses.clone());
        let remaining_ranges = remaining_ranges.filter(|range| !are_overlapping(range, addresses));
        // The range may hold the only evidence that the guest has run.
        end_startup();
        self.store_filter();
        let mut result = Err(Errno::INVAL);
        let unmap = || {
            result = call();
            // A MAP_FIXED can fail after it has removed the old mappings.
            result.is_ok() || check_mapped(&(first_address..first_address + 1)).is_err()
        };
        let unmap = || ADVISED_FILTER.store_after_unmapping(unmap, remaining_ranges);
        let is_unmapped = match self.get_client() {
            // SAFETY: no region crosses an end of `addresses`, and `unmap` makes only system calls.
            Some(client) => unsafe { client.unmap_regions(addresses.clone(), unmap) },
            None => unmap(),
        };
        if is_unmapped {
            self.ranges.remove_ranges(addresses);
        }
        result
    }

    /// Makes a call that applies `advice` to `addresses`, which stay pooled.
    pub fn apply_advice<T>(
        &mut self,
        addresses: &Range<usize>,
        advice: FlagAdvice,
        call: impl FnOnce() -> Result<T, Errno>,
    ) -> Result<T, Errno> {
        if let FlagAdvice::Other = advice {
            self.cancel_registrations(addresses);
            return call();
        }
        self.isolate_range(addresses, Shortage::Fail)?;
        let result = call();
        // ENOMEM reports an unmapped part, and the kernel has applied the advice to the rest.
        let (Some(connection), Ok(_) | Err(Errno::NOMEM)) = (&self.connection, &result) else {
            return result;
        };
        for AdvisedRange { addresses: region, .. } in self.ranges.iterate_overlapping(addresses) {
            let Some(mut properties) = connection.client.get_region_properties(region) else { continue };
            match advice {
                FlagAdvice::HugePage => {
                    let eligibility = connection.lock_memory_map().is_huge_page_eligible(region.clone());
                    properties.uses_huge_pages |= eligibility.unwrap_or(false);
                }
                FlagAdvice::NoHugePage => properties.uses_huge_pages = false,
                FlagAdvice::DontFork => properties.is_inherited = false,
                FlagAdvice::Other => {}
            }
            connection.client.set_region_properties(region, properties);
        }
        result
    }

    /// Releases the addresses of `restriction`, and keeps them unpooled while it is active.
    pub fn add_restriction(&mut self, restriction: Restriction, shortage: Shortage) -> Result<(), Errno> {
        self.release_range(&restriction.addresses, shortage)?;
        self.restrictions.retain(Restriction::is_active);
        self.restrictions.push(restriction);
        Ok(())
    }

    /// Like [`Self::add_restriction`], for addresses that are not pooled. Their reason shows at once.
    pub fn restrict_released_range(&mut self, restriction: Restriction) {
        if restriction.addresses.is_empty() {
            return;
        }
        self.restrictions.retain(|other| {
            other.reason != restriction.reason || !are_overlapping(&other.addresses, &restriction.addresses)
        });
        for range in self.ranges.split_around(&restriction.addresses) {
            range.state = State::Unsupported { reason: restriction.reason.clone() };
        }
        self.restrictions.push(restriction);
    }

    /// Keeps `pages`, which will hold a mutex that the kernel writes, out of the pool.
    pub fn add_mutex(&mut self, pages: &Range<usize>) -> Result<(), Errno> {
        self.mutex_pages.extend(pages.clone().step_by(page_size()));
        let restriction = Restriction::for_mutex(pages.clone());
        if self.ranges.iterate_overlapping(pages).next().is_none() || self.restrictions.contains(&restriction)
        {
            return Ok(());
        }
        self.add_restriction(restriction, Shortage::Overdraw)
    }

    /// Follows an `mremap` of `source` to `new_address`.
    pub fn move_mutexes(&mut self, source: &Range<usize>, new_address: usize) {
        let pages: Vec<_> =
            self.mutex_pages.range(source.clone()).map(|page| page - source.start + new_address).collect();
        self.mutex_pages.extend(pages);
    }

    /// Restricts the newly advised `addresses` that may still hold a mutex. A page of zeros holds none.
    fn restrict_mutex_pages(&mut self, addresses: &Range<usize>) {
        for &page in self.mutex_pages.range(addresses.clone()) {
            let restriction = Restriction::for_mutex(page..page + page_size());
            if count_zero_bytes(&restriction.addresses).is_none() && !self.restrictions.contains(&restriction)
            {
                self.restrictions.push(restriction);
            }
        }
    }

    /// Ends the restrictions that concerned only the content of `addresses`, which were unmapped.
    pub fn remove_restrictions(&mut self, addresses: &Range<usize>) {
        self.mutex_pages.extract_if(addresses.clone(), |_| true).for_each(drop);
        self.restrictions.retain(|Restriction { addresses: other, descriptor, .. }| {
            descriptor.is_some() || other.start < addresses.start || other.end > addresses.end
        });
    }

    /// Ends the registrations that overlap `addresses`, and splits the ranges that cross one of its ends.
    fn isolate_range(&mut self, addresses: &Range<usize>, shortage: Shortage) -> Result<(), Errno> {
        if addresses.is_empty() {
            return Ok(());
        }
        self.cancel_registrations(addresses);
        self.merge_pooled_ranges();
        self.merge_pending_ranges();
        for address in [addresses.start, addresses.end] {
            let Some(index) = self.ranges.find_crossing_index(address) else { continue };
            if self.ranges.0[index].state == State::Pooled
                && self.get_client().is_some_and(|client| client.split_region(address).is_err())
            {
                self.release_region(index, shortage)?;
            }
            self.ranges.split_range(index, address);
        }
        Ok(())
    }

    fn cancel_registrations(&mut self, addresses: &Range<usize>) {
        let Some(connection) = &self.connection else { return };
        for range in &mut self.ranges.0 {
            if let State::Registering(cancellation) = &range.state
                && are_overlapping(&range.addresses, addresses)
            {
                cancellation.cancel();
                let is_registered = connection.client.get_region_properties(&range.addresses).is_some();
                range.state = if is_registered { State::Pooled } else { State::new_changed() };
            }
        }
    }

    /// The range at `index` must not be `Registering`.
    fn release_region(&mut self, index: usize, shortage: Shortage) -> Result<(), Errno> {
        let AdvisedRange { addresses, state } = &self.ranges.0[index];
        if let (State::Pooled, Some(client)) = (state, self.get_client()) {
            let limits = ReleaseLimits {
                grant_deadline: self.deadline.unwrap_or_else(Instant::now),
                max_overdraft_bytes: match shortage {
                    Shortage::Fail | Shortage::Retry => SMALL_RELEASE_BYTES,
                    Shortage::Overdraw => usize::MAX,
                },
            };
            client.unregister_region_within(addresses.clone(), limits).map_err(|error| {
                if matches!(shortage, Shortage::Retry) && should_retry(client, &error) {
                    return OUTAGE_ERRNO;
                }
                print_warning(format_args!("cannot release the region {addresses:#x?}: {error}"));
                Errno::from_raw_os_error(error.get_errno())
            })?;
        }
        self.ranges.0[index].state = match state {
            State::Yielded { .. } => State::new_yielded(CHANGE_DELAY),
            _ => State::new_changed(),
        };
        Ok(())
    }

    /// Returns the next range that is due. [`Self::finish_registration`] must follow.
    pub fn begin_registration(&mut self) -> Option<Registration> {
        self.restrictions.retain(Restriction::is_active);
        self.merge_pooled_ranges();
        while let Some(index) = self.find_due_range(|state| matches!(state, State::Pending { .. })) {
            let connection = match self.open_connection() {
                Ok(connection) => connection,
                Err(state) => {
                    self.set_state(index, state);
                    continue;
                }
            };
            let addresses = self.ranges.0[index].addresses.clone();
            let restriction =
                self.restrictions.iter().find(|other| are_overlapping(&other.addresses, &addresses));
            if let Some(restriction) = restriction {
                self.ranges.split_around(&restriction.addresses).for_each(drop);
            }
            match restriction {
                Some(_) if self.ranges.0[index].addresses != addresses => {}
                Some(Restriction { reason, descriptor: None, .. }) => {
                    self.set_state(index, State::Unsupported { reason: reason.clone() });
                }
                Some(Restriction { reason, .. }) => {
                    self.set_state(index, State::new_retry(REFUSED_RETRY_DELAY, reason))
                }
                None => {
                    let cancellation = Cancellation::default();
                    let is_new = self.new_ranges.iter().any(|range| are_overlapping(range, &addresses));
                    self.ranges.0[index].state = State::Registering(cancellation.clone());
                    return Some(Registration { connection, addresses, cancellation, is_new });
                }
            }
        }
        None
    }

    /// Starts the client unless it exists. The error is the state for a range that is due.
    fn open_connection(&mut self) -> Result<Arc<Connection>, State> {
        let create_retry = |failure: &StartFailure| State::Pending {
            due_time: failure.retry_time,
            reason: Some(failure.reason.clone()),
        };
        match (&self.connection, &mut self.start_failure) {
            (Some(connection), _) => Ok(connection.clone()),
            (None, Some(failure)) if Instant::now() < failure.retry_time => Err(create_retry(failure)),
            (None, Some(failure)) if failure.is_permanent => {
                failure.schedule_retry();
                Err(create_retry(failure))
            }
            (None, failure) => match Connection::open(self.inheritance) {
                Ok(connection) => {
                    *failure = None;
                    Ok(self.connection.insert(Arc::new(connection)).clone())
                }
                Err(error) => Err(create_retry(StartFailure::record_attempt(
                    failure,
                    &error,
                    !is_transient(error.as_ref()),
                ))),
            },
        }
    }

    /// Follows a failure to start the registration thread.
    pub fn record_thread_failure(&mut self, error: &io::Error) {
        let cause = format_args!("cannot start a thread: {error}");
        let failure = StartFailure::record_attempt(&mut self.start_failure, cause, false);
        if !mem::replace(&mut self.has_printed_reason, true) {
            print_warning(format_args!("memory is not pooled: {}", failure.reason));
        }
        self.report_unpooled_memory();
    }

    /// Returns the next yielded range that is due for a check, and schedules the check after it.
    pub fn begin_recheck(&mut self) -> Option<(Option<Arc<Connection>>, Range<usize>)> {
        let index = self.find_due_range(|state| matches!(state, State::Yielded { .. }))?;
        if let State::Yielded { delay, .. } = self.ranges.0[index].state {
            self.ranges.0[index].state = State::new_yielded(REFUSED_RETRY_DELAY.min(2 * delay));
        }
        Some((self.connection.clone(), self.ranges.0[index].addresses.clone()))
    }

    /// Notes that the program has registered the released `addresses` with a userfaultfd.
    pub fn begin_yield(&mut self, addresses: &Range<usize>) {
        for range in self.ranges.split_around(addresses).filter(|range| range.get_due_time().is_some()) {
            range.state = State::new_yielded(CHANGE_DELAY);
        }
    }

    pub fn end_yield(&mut self, addresses: &Range<usize>) {
        for range in self.ranges.split_around(addresses) {
            if let State::Yielded { .. } = range.state {
                range.state = State::new_due();
            }
        }
    }

    /// Returns the index and the due time of each range that has one and is not changing.
    fn iterate_due_times(&self) -> impl Iterator<Item = (usize, Instant)> {
        self.ranges.0.iter().enumerate().filter_map(|(index, range)| {
            let is_changing =
                self.changing_ranges.iter().any(|other| are_overlapping(other, &range.addresses));
            range.get_due_time().filter(|_| !is_changing).map(|due_time| (index, due_time))
        })
    }

    /// Counts the changed ranges whose registration is due.
    pub fn count_due_changes(&self) -> usize {
        let now = Instant::now();
        let is_changed =
            |index: usize| matches!(self.ranges.0[index].state, State::Pending { reason: None, .. });
        self.iterate_due_times().filter(|(index, due_time)| *due_time <= now && is_changed(*index)).count()
    }

    pub fn get_next_due_time(&self) -> Option<Instant> {
        self.iterate_due_times().map(|(_, due_time)| due_time).min()
    }

    fn find_due_range(&self, is_selected: fn(&State) -> bool) -> Option<usize> {
        let now = Instant::now();
        let mut due_indexes =
            self.iterate_due_times().filter_map(|(index, time)| (time <= now).then_some(index));
        due_indexes.find(|index| is_selected(&self.ranges.0[*index].state))
    }

    /// Ignores the outcome on a cancelled registration, whose canceller has set the state.
    pub fn finish_registration(&mut self, registration: &Registration, outcome: RegistrationOutcome) {
        let expected_state = State::Registering(registration.cancellation.clone());
        let Some(index) = self.ranges.0.iter().position(|range| range.state == expected_state) else {
            return;
        };
        if outcome.end < registration.addresses.end {
            self.ranges.0[index].state = State::new_due();
            self.ranges.split_range(index, outcome.end);
        }
        self.set_state(index, outcome.state);
        self.recheck_huge_pages(index);
        let has_refusal = self.ranges.0.iter().any(|range| range.state.get_reason().is_some());
        self.has_printed_reason &= has_refusal;
    }

    fn set_state(&mut self, index: usize, state: State) {
        self.new_ranges.retain(|range| !are_overlapping(range, &self.ranges.0[index].addresses));
        if let Some(reason) = state.get_reason()
            && !mem::replace(&mut self.has_printed_reason, true)
        {
            print_warning(format_args!("memory is not pooled: {reason}"));
        }
        self.ranges.0[index].state = state;
    }

    pub fn store_filter(&self) {
        ADVISED_FILTER.store_ranges(self.ranges.0.iter().map(|range| range.addresses.clone()));
    }

    pub fn report_unpooled_memory(&mut self) {
        let byte_count = self.ranges.sum_unpooled_bytes();
        if let Some(failure) = &mut self.start_failure {
            failure.report_unpooled_memory(byte_count);
        }
        let Some(client) = self.get_client() else { return };
        let reason = match self.ranges.find_largest_unpooled() {
            None => "",
            Some(range) if range.state == State::OptedOut => "the program opted out with MADV_UNMERGEABLE",
            Some(range) => {
                range.state.get_reason().unwrap_or(coldpool_protocol::launch::PENDING_REGISTRATION_REASON)
            }
        };
        if let Err(error) = client.set_unpooled_memory(byte_count, reason) {
            print_warning(format_args!("cannot report {byte_count} unpooled bytes: {error}"));
        }
    }

    /// Returns the child's attachment, whose ranges own no allocation. [`Self::end_change`] must follow for all addresses.
    pub fn prepare_fork(&mut self, reads_memory_map: bool) -> Self {
        self.changing_ranges.push(ALL_ADDRESSES);
        // A handler cannot make `fork` fail. The interposers have tried that, but do not see the call in `daemon`.
        let _ = self.release_inherited_regions(Shortage::Overdraw, reads_memory_map);
        let copy_range = |range: &AdvisedRange| AdvisedRange {
            addresses: range.addresses.clone(),
            state: if range.state == State::OptedOut { State::OptedOut } else { State::new_changed() },
        };
        Self {
            ranges: AdvisedRanges(self.ranges.0.iter().map(copy_range).collect()),
            restrictions: self.restrictions.clone(),
            mutex_pages: self.mutex_pages.clone(),
            inheritance: self.get_client().map_or(self.inheritance, |client| client.get_inheritance().ok()),
            is_daemon: self.is_daemon && self.connection.is_none(),
            ..Self::new()
        }
    }

    pub fn resume_in_daemon(&mut self) {
        self.is_daemon = true;
        for range in self.ranges.0.iter_mut().filter(|range| matches!(range.state, State::Pending { .. })) {
            range.state = State::Pending { due_time: Instant::now() + DAEMON_DELAY, reason: None };
        }
    }

    pub fn get_client(&self) -> Option<&Client> {
        self.connection.as_ref().map(|connection| &connection.client)
    }
}

/// Fails as `madvise` would: with `EINVAL` at an unaligned address, and with `ENOMEM` at an unmapped one.
pub fn check_mapped(addresses: &Range<usize>) -> Result<(), Errno> {
    // SAFETY: on Linux, MS_ASYNC does nothing but check the range.
    unsafe { msync(addresses.start as *mut c_void, addresses.len(), MsyncFlags::ASYNC) }
}
