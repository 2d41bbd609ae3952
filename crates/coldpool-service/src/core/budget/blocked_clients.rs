//! Chooses the client whose waiting faults are funded down to the other clients' minimums.
//!
//! Such a client frees memory only once its transfers have all of their pages. Two that shared the memory could both
//! wait for ever, so they take turns.

use std::ops::Bound;
use std::time::Duration;

use super::{Budget, Timer};
use crate::core::{ClientKey, Time};

/// A client keeps its turn for this long after its last grant, since a grant ends its wait only briefly.
const TURN_TIMEOUT: Duration = Duration::from_secs(1);

impl Budget {
    pub fn set_process_resident_bytes(&mut self, client: ClientKey, bytes: usize) {
        self.update_account(client, |account| account.process_resident_bytes = bytes);
    }

    /// Whether the client says that it is blocked, with more memory in use than its process had when it was measured.
    pub fn needs_measurement(&self, client: ClientKey) -> bool {
        let account = &self.accounts[&client].1;
        account.get_usage().is_some_and(|(_, usage)| usage.is_blocked) && !account.is_blocked()
    }

    /// Gives the turn to the next blocked client, unless one has it.
    pub(super) fn assign_turn(&mut self, now: Time) {
        let previous = self.turn_client.and_then(|client| self.accounts.get(&client)?.1.session.as_ref());
        if previous.is_some_and(|session| session.has_turn) {
            return;
        }
        let start = self.turn_client.map_or(Bound::Unbounded, Bound::Excluded);
        let next = self.blocked_clients.range((start, Bound::Unbounded)).chain(&self.blocked_clients).next();
        if let Some(client) = next.copied() {
            self.turn_client = Some(client);
            self.update_session(client, |session| session.has_turn = true);
            self.extend_turn(client, now);
        }
    }

    pub(super) fn extend_turn(&mut self, client: ClientKey, now: Time) {
        if self.blocked_clients.contains(&client) && self.turn_client == Some(client) {
            self.deadlines.set((Timer::Turn, client), now + TURN_TIMEOUT);
        }
    }
}
