//! Has spill files created off the event loop, and answers in time even if the disk has failed or hangs.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::time::Duration;

use coldpool_protocol::SpillPolicy;

use super::deadlines::Deadlines;
use super::{Action, ConnectionKey, Context, SpillDiskStatus, Time};
use crate::config::MAX_BYTES;

/// A disk that takes longer for one operation counts as failed until it answers again.
pub const DISK_TIMEOUT: Duration = Duration::from_secs(2);
const MEASUREMENT_INTERVAL: Duration = Duration::from_millis(500);
const PROBE_INTERVAL: Duration = Duration::from_secs(5);
/// Unrequested files wait while this many checks are in progress, because a timeout includes the time in the queue.
const MAX_CHECK_COUNT: usize = 4;

/// A connection that waited for a spill file, and whether that file now exists.
pub type Answer = (ConnectionKey, Result<SpillPolicy, String>);

#[derive(Default)]
pub struct SpillDisk {
    /// The latest result; `None` before the first and without a spill directory.
    status: Option<Result<SpillDiskStatus, String>>,
    /// The checks in progress, and whether each is within its timeout. `None` is the periodic one.
    checks: BTreeMap<Option<ConnectionKey>, bool>,
    /// Those of `checks` that began with an earlier configuration.
    outdated_checks: BTreeSet<Option<ConnectionKey>>,
    /// The timeout of each check in progress, and else the start of the next periodic one.
    deadlines: Deadlines<Option<ConnectionKey>>,
    /// The connections that get a file as soon as there is one.
    refused_connections: BTreeSet<ConnectionKey>,
    /// Those that take spill files.
    connections: BTreeSet<ConnectionKey>,
    /// The directory and the policy of the latest successful check.
    settings: Option<(PathBuf, SpillPolicy)>,
    /// The device of that check.
    device: Option<u64>,
    /// The periodic check creates a file.
    is_probing: bool,
    next_probe_time: Time,
    /// The connections that get a file once they have read their earlier descriptors.
    deferred_connections: BTreeSet<ConnectionKey>,
    answers: Vec<Answer>,
}

impl SpillDisk {
    pub fn get_error(&self) -> Option<&String> {
        self.status.as_ref()?.as_ref().err()
    }

    pub fn get_policy(&self, context: &Context) -> Option<SpillPolicy> {
        // Until the floor is known, reservations hold but cannot grow.
        let free_floor_bytes =
            self.settings.as_ref().map_or(MAX_BYTES, |(_, policy)| policy.free_floor_bytes);
        Some(SpillPolicy { free_floor_bytes, is_thin: context.config.spill.as_ref()?.is_thin })
    }

    pub fn get_device(&self) -> Option<u64> {
        self.device
    }

    pub fn get_deadline(&self) -> Option<Time> {
        self.deadlines.get_earliest()
    }

    /// Starts over with another configuration, of which `status` is the first check.
    pub fn reset(&mut self, status: Option<Result<SpillDiskStatus, String>>, context: &mut Context) {
        // A check that hangs on the earlier disk must not keep its connection from the new one.
        self.checks.retain(|connection, is_awaited| connection.is_some() && *is_awaited);
        self.outdated_checks = self.checks.keys().copied().collect();
        self.deadlines.set(None, context.now + MEASUREMENT_INTERVAL);
        self.set_status(status, context);
    }

    /// An answer follows within the timeout.
    pub fn request_file(&mut self, connection: ConnectionKey, context: &mut Context) {
        match &self.status {
            _ if self.checks.contains_key(&Some(connection)) => {}
            Some(Ok(_)) => self.begin_check(Some(connection), true, context),
            Some(Err(error)) => self.answers.push((connection, Err(error.clone()))),
            None => self.answers.push((connection, Err("the service has no --spill-dir".to_owned()))),
        }
    }

    /// The connection gets a file unrequested, once the disk works.
    pub fn remember_connection(&mut self, connection: ConnectionKey) {
        self.refused_connections.insert(connection);
    }

    /// The connection gets a file unrequested whenever the directory or the policy changes. `is_outdated` says
    /// that it may have missed such a change.
    pub fn add_connection(&mut self, connection: ConnectionKey, is_outdated: bool) {
        self.connections.insert(connection);
        self.refused_connections.extend(is_outdated.then_some(connection));
    }

    pub fn defer_request(&mut self, connection: ConnectionKey) {
        self.deferred_connections.insert(connection);
    }

    pub fn resume_request(&mut self, connection: ConnectionKey, context: &mut Context) {
        if self.deferred_connections.remove(&connection) {
            self.request_file(connection, context);
        }
    }

    pub fn forget_connection(&mut self, connection: ConnectionKey) {
        self.deferred_connections.remove(&connection);
        self.connections.remove(&connection);
        self.refused_connections.remove(&connection);
    }

    fn begin_check(&mut self, connection: Option<ConnectionKey>, should_create: bool, context: &mut Context) {
        connection.iter().for_each(|key| _ = self.refused_connections.remove(key));
        self.checks.insert(connection, true);
        self.deadlines.set(connection, context.now + DISK_TIMEOUT);
        context.outbox.push_action(Action::CheckSpillDisk { connection, should_create });
    }

    pub fn finish_check(
        &mut self,
        connection: Option<ConnectionKey>,
        result: Result<SpillDiskStatus, String>,
        context: &mut Context,
    ) {
        let is_awaited = self.checks.remove(&connection) == Some(true);
        self.outdated_checks.remove(&connection);
        match connection {
            Some(key) if is_awaited => {
                self.deadlines.remove(connection);
                let answer = result.clone().map(|status| status.policy);
                self.answers.push((key, answer));
            }
            Some(_) => {}
            None => self.deadlines.set(None, context.now + MEASUREMENT_INTERVAL),
        }
        // A measurement says nothing about a failure that was found after it began.
        if context.config.spill.is_some()
            && (connection.is_some() || self.get_error().is_none() || result.is_err() || self.is_probing)
        {
            self.set_status(Some(result), context);
        }
    }

    /// Adds the latest free space to the reservations that the clients have reported by now.
    pub fn update_capacity(&self, context: &mut Context) {
        context.budget.set_spill_space(
            self.status.clone().and_then(Result::ok).map(SpillDiskStatus::get_unreserved_bytes),
        );
    }

    fn set_status(&mut self, status: Option<Result<SpillDiskStatus, String>>, context: &mut Context) {
        if let (Some(Ok(status)), Some(config)) = (&status, &context.config.spill) {
            self.device = Some(status.device);
            let settings = Some((config.directory.clone(), status.policy));
            if std::mem::replace(&mut self.settings, settings) != self.settings {
                self.refused_connections.extend(&self.connections);
            }
        }
        self.status = status;
        self.update_capacity(context);
    }

    /// Handles timeouts, and returns the answers that are ready.
    pub fn advance(&mut self, context: &mut Context) -> Vec<Answer> {
        while let Some(connection) = self.deadlines.pop_expired(context.now) {
            if let Some(is_awaited) = self.checks.get_mut(&connection) {
                *is_awaited = false;
                let error = format!("the spill directory has not answered for {} s", DISK_TIMEOUT.as_secs());
                self.answers.extend(connection.map(|key| (key, Err(error.clone()))));
                if self.outdated_checks.remove(&connection) {
                    // It says nothing about the present disk, and must not keep its connection from it.
                    self.checks.remove(&connection);
                } else {
                    self.set_status(context.config.spill.as_ref().map(|_| Err(error)), context);
                }
            } else if context.config.spill.is_some() {
                // Only a new file shows whether the disk works: a file system that is shut down still reports its size.
                self.is_probing = self.get_error().is_some() || self.next_probe_time <= context.now;
                if self.is_probing {
                    self.next_probe_time = context.now + PROBE_INTERVAL;
                }
                self.begin_check(None, self.is_probing, context);
            }
        }
        // A check in progress may be one of earlier settings.
        while self.status.as_ref().is_some_and(Result::is_ok)
            && self.checks.values().filter(|is_awaited| **is_awaited).count() < MAX_CHECK_COUNT
            && let Some(&key) =
                self.refused_connections.iter().find(|key| !self.checks.contains_key(&Some(**key)))
        {
            self.begin_check(Some(key), true, context);
        }
        std::mem::take(&mut self.answers)
    }
}
