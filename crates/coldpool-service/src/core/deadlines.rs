//! Timers, at most one per key.

use std::collections::{BTreeMap, BTreeSet};

use super::Time;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Deadlines<K> {
    times: BTreeMap<K, Time>,
    queue: BTreeSet<(Time, K)>,
}

impl<K> Default for Deadlines<K> {
    fn default() -> Self {
        Self { times: BTreeMap::new(), queue: BTreeSet::new() }
    }
}

impl<K: Copy + Ord> Deadlines<K> {
    pub fn set(&mut self, key: K, time: Time) {
        self.remove(key);
        self.times.insert(key, time);
        self.queue.insert((time, key));
    }

    /// Like [`Self::set`], but keeps an earlier deadline.
    pub fn set_earliest(&mut self, key: K, time: Time) {
        if self.times.get(&key).is_none_or(|present_time| time < *present_time) {
            self.set(key, time);
        }
    }

    pub fn remove(&mut self, key: K) {
        if let Some(time) = self.times.remove(&key) {
            self.queue.remove(&(time, key));
        }
    }

    pub fn get_earliest(&self) -> Option<Time> {
        self.queue.first().map(|(time, _)| *time)
    }

    pub fn pop_expired(&mut self, now: Time) -> Option<K> {
        let (_, key) = *self.queue.first().filter(|(time, _)| *time <= now)?;
        self.remove(key);
        Some(key)
    }
}
