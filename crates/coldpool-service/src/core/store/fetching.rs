//! Asks holders for the files that the service lacks: all of a shared scope after a restart, and those of a private
//! scope for a round.

use std::collections::BTreeSet;
use std::time::Duration;

use coldpool_linux::socket::MAX_PACKET_DESCRIPTORS;
use coldpool_protocol::Refusal;

use super::Store;
use crate::core::budget::{Budget, Charge, Resource};
use crate::core::{Action, ClientKey, ConnectionKey, Outbox, SegmentInfo, SegmentKey, Time, check_protocol};

/// After this long, another holder is asked for the same segment, and the descriptors set aside for it are free.
const FETCH_TIMEOUT: Duration = Duration::from_millis(400);

pub struct Fetch {
    connection: ConnectionKey,
    /// Those that the client has yet to be asked for.
    queued_keys: BTreeSet<SegmentKey>,
    /// Those of the unanswered request.
    requested_keys: Vec<SegmentKey>,
    descriptors: Option<Charge>,
}

impl Store {
    pub fn is_fetching(&self) -> bool {
        !self.fetches.is_empty()
    }

    pub fn get_deadline(&self) -> Option<Time> {
        self.fetch_deadlines.get_earliest()
    }

    pub fn queue_fetch(
        &mut self,
        client: ClientKey,
        connection: ConnectionKey,
        keys: Vec<SegmentKey>,
        now: Time,
    ) {
        let new_fetch =
            Fetch { connection, queued_keys: BTreeSet::new(), requested_keys: Vec::new(), descriptors: None };
        let fetch = self.fetches.entry(client).or_insert(new_fetch);
        fetch.queued_keys.extend(keys);
        if fetch.requested_keys.is_empty() {
            self.fetch_deadlines.set(client, now);
        }
    }

    pub fn cancel_fetch(&mut self, client: ClientKey, budget: &mut Budget) {
        budget.release(self.fetches.remove(&client).and_then(|fetch| fetch.descriptors));
        self.fetch_deadlines.remove(client);
    }

    /// Asks each client that is due for files that no other client was just asked for.
    pub fn advance_fetches(&mut self, now: Time, budget: &mut Budget, outbox: &mut Outbox) {
        while let Some(client) = self.fetch_deadlines.pop_expired(now) {
            let Some(fetch) = self.fetches.get_mut(&client) else { continue };
            budget.release(fetch.descriptors.take());
            if !fetch.requested_keys.is_empty() {
                continue;
            }
            let max_count = MAX_PACKET_DESCRIPTORS.min(budget.get_spare_descriptor_count());
            fetch.queued_keys.retain(|key| {
                let Some(segment) = self.segments.get_mut(key).filter(|segment| segment.file.is_none())
                else {
                    return false;
                };
                let should_wait = fetch.requested_keys.len() >= max_count
                    || segment.query_time.is_some_and(|time| now < time + FETCH_TIMEOUT);
                if !should_wait {
                    segment.query_time = Some(now);
                    fetch.requested_keys.push(*key);
                }
                should_wait
            });
            if let Some(first_key) = fetch.requested_keys.first() {
                let scope = self.segments[first_key].scope;
                let segments: Vec<_> =
                    fetch.requested_keys.iter().map(|key| (self.segments[key].id, *key)).collect();
                fetch.descriptors = Some(budget.charge(scope.domain, Resource::Descriptors, segments.len()));
                outbox.push_action(Action::Fetch {
                    connection: fetch.connection,
                    identity: scope.identity,
                    is_owned: scope.is_owned,
                    segments,
                });
            } else if fetch.queued_keys.is_empty() {
                self.fetches.remove(&client);
                continue;
            }
            self.fetch_deadlines.set(client, now + FETCH_TIMEOUT);
        }
    }

    /// Takes the files with which the client has answered. Returns whether one of them was new.
    pub fn adopt_files(
        &mut self,
        client: ClientKey,
        files: Vec<(SegmentKey, SegmentInfo)>,
        mut should_retry: bool,
        now: Time,
        budget: &mut Budget,
        outbox: &mut Outbox,
    ) -> Result<bool, Refusal> {
        let fetch = self.fetches.get_mut(&client);
        let (requested_keys, descriptors) = fetch
            .map(|fetch| (std::mem::take(&mut fetch.requested_keys), fetch.descriptors.take()))
            .unwrap_or_default();
        let is_late = descriptors.is_none();
        budget.release(descriptors);
        let mut has_adopted = false;
        for (key, info) in files {
            let has_capacity = !is_late || budget.get_spare_descriptor_count() > 0;
            should_retry |= !has_capacity;
            if has_capacity && self.segments.get(&key).is_some_and(|segment| segment.matches_file(&info)) {
                self.open_file(key, info, budget);
                has_adopted = true;
            } else {
                outbox.push_action(Action::CloseSegment(key));
            }
        }
        check_protocol(!requested_keys.is_empty(), "Segments must answer FetchSegments")?;
        // What was dropped for lack of descriptors is asked for again once compaction has freed some.
        self.fetches
            .entry(client)
            .and_modify(|fetch| fetch.queued_keys.extend(requested_keys.iter().filter(|_| should_retry)));
        self.fetch_deadlines.set(client, now);
        Ok(has_adopted)
    }
}
