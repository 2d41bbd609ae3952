//! Has spill files created off the event loop, and answers in time even if the disk has failed or hangs.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use coldpool_protocol::SpillPolicy;

use super::deadlines::Deadlines;
use super::{Action, ConnectionKey, Context, SpillDiskStatus, Time};

/// A disk that takes longer for one operation counts as failed until it answers again.
pub const DISK_TIMEOUT: Duration = Duration::from_secs(2);
const MEASUREMENT_INTERVAL: Duration = Duration::from_millis(500);

/// A connection that waited for a spill file, and whether that file now exists.
pub type Answer = (ConnectionKey, Result<SpillPolicy, String>);

#[derive(Default)]
pub struct SpillDisk {
    /// The latest result; `None` before the first and without a spill directory.
    status: Option<Result<SpillDiskStatus, String>>,
    /// The checks in progress, and whether each is within its timeout. `None` is the periodic one.
    checks: BTreeMap<Option<ConnectionKey>, bool>,
    /// The timeout of each check in progress, and else the start of the next periodic one.
    deadlines: Deadlines<Option<ConnectionKey>>,
    /// The connections that get a file as soon as there is one.
    refused_connections: BTreeSet<ConnectionKey>,
    /// The periodic check creates a file.
    is_probing: bool,
    answers: Vec<Answer>,
}

impl SpillDisk {
    pub fn get_error(&self) -> Option<&String> {
        self.status.as_ref()?.as_ref().err()
    }

    pub fn get_policy(&self, context: &Context) -> Option<SpillPolicy> {
        let unknown = SpillPolicy { free_floor_bytes: 0, is_thin: context.config.spill.as_ref()?.is_thin };
        Some(self.status.clone().and_then(Result::ok).map_or(unknown, |status| status.policy))
    }

    pub fn get_deadline(&self) -> Option<Time> {
        self.deadlines.get_earliest()
    }

    /// Starts over with another configuration, of which `status` is the first check.
    pub fn reset(&mut self, status: Option<Result<SpillDiskStatus, String>>, context: &mut Context) {
        self.checks.remove(&None);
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

    pub fn forget_connection(&mut self, connection: ConnectionKey) {
        self.refused_connections.remove(&connection);
    }

    fn begin_check(&mut self, connection: Option<ConnectionKey>, should_create: bool, context: &mut Context) {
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
        match connection {
            Some(key) if is_awaited => {
                self.deadlines.remove(connection);
                self.answers.push((key, result.clone().map(|status| status.policy)));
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

    fn set_status(&mut self, status: Option<Result<SpillDiskStatus, String>>, context: &mut Context) {
        let get_unreserved_bytes = |status: SpillDiskStatus| match status.policy.is_thin {
            true => isize::MAX,
            false => status.free_bytes.cast_signed().saturating_sub_unsigned(status.policy.free_floor_bytes),
        };
        context.budget.set_spill_space(status.clone().and_then(Result::ok).map(get_unreserved_bytes));
        self.status = status;
        if let Some(Ok(_)) = self.status {
            std::mem::take(&mut self.refused_connections)
                .into_iter()
                .for_each(|key| self.request_file(key, context));
        }
    }

    /// Handles timeouts, and returns the answers that are ready.
    pub fn advance(&mut self, context: &mut Context) -> Vec<Answer> {
        while let Some(connection) = self.deadlines.pop_expired(context.now) {
            if let Some(is_awaited) = self.checks.get_mut(&connection) {
                *is_awaited = false;
                let error = format!("the spill directory has not answered for {} s", DISK_TIMEOUT.as_secs());
                self.answers.extend(connection.map(|key| (key, Err(error.clone()))));
                self.set_status(context.config.spill.as_ref().map(|_| Err(error)), context);
            } else if context.config.spill.is_some() {
                // Only a new file shows that a failed disk works again.
                self.is_probing = self.get_error().is_some();
                self.begin_check(None, self.is_probing, context);
            }
        }
        std::mem::take(&mut self.answers)
    }
}
