//! The scopes that wait for their turn in one lane.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use coldpool_segment::DomainId;

use crate::core::Time;
use crate::core::registry::{Scope, ScopeKey};

/// Memory also returns through reclaims and closed files, which end no round.
const MEMORY_RETRY_INTERVAL: Duration = Duration::from_millis(25);

#[derive(Clone, Copy)]
struct MemoryWait {
    start_time: Time,
    /// `None` once the retry is due.
    retry_time: Option<Time>,
}

#[derive(Default)]
pub struct ScopeQueue {
    scopes: VecDeque<ScopeKey>,
    /// Scopes that wait until a round of their domain ends.
    deferred_scopes: BTreeMap<DomainId, VecDeque<ScopeKey>>,
    /// The scopes in `scopes` and in `deferred_scopes`.
    members: BTreeSet<ScopeKey>,
    /// The first of `scopes` waits for memory, and the others wait for it.
    memory_wait: Option<MemoryWait>,
}

impl ScopeQueue {
    pub fn is_empty(&self) -> bool {
        self.members.is_empty()
    }

    pub fn push_scope(&mut self, scope: ScopeKey) {
        self.scopes.extend(self.members.insert(scope).then_some(scope));
    }

    pub fn defer_scope(&mut self, scope: Scope) {
        let scopes = self.deferred_scopes.entry(scope.domain).or_default();
        scopes.extend(self.members.insert(scope.key).then_some(scope.key));
    }

    /// Returns the next scope, and since when it has waited for memory. A deferred scope has had its turn in the queue,
    /// so it comes first once its domain `has_capacity`.
    pub fn pop_scope(&mut self, has_capacity: impl Fn(DomainId) -> bool) -> Option<(ScopeKey, Option<Time>)> {
        if self.get_retry_time().is_some() {
            return None;
        }
        let wait_start_time = self.memory_wait.take().map(|wait| wait.start_time);
        self.deferred_scopes.retain(|_, scopes| !scopes.is_empty());
        let mut deferred = self.deferred_scopes.iter_mut().filter(|_| wait_start_time.is_none());
        let deferred = deferred.find(|(domain, _)| has_capacity(**domain)).map(|(_, scopes)| scopes);
        let scope = deferred.unwrap_or(&mut self.scopes).pop_front()?;
        self.members.remove(&scope);
        Some((scope, wait_start_time))
    }

    /// Returns the `scope` that was just popped to the front.
    pub fn wait_for_memory(&mut self, scope: ScopeKey, start_time: Time, now: Time) {
        self.members.insert(scope);
        self.scopes.push_front(scope);
        self.memory_wait = Some(MemoryWait { start_time, retry_time: Some(now + MEMORY_RETRY_INTERVAL) });
    }

    pub fn get_wait_start_time(&self) -> Option<Time> {
        self.memory_wait.map(|wait| wait.start_time)
    }

    pub fn get_retry_time(&self) -> Option<Time> {
        self.memory_wait?.retry_time
    }

    /// Lets the scope that waits for memory try again, if its retry is due by `time`.
    pub fn expire_retry(&mut self, time: Time) {
        self.memory_wait.as_mut().and_then(|wait| wait.retry_time.take_if(|retry_time| *retry_time <= time));
    }
}
