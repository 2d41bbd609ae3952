//! How soon segments are settled, and how many workers and how much memory that may take.

use std::collections::BTreeMap;
use std::time::Duration;

use coldpool_segment::DomainId;

use super::time_scale::TimeScale;
use crate::config::{MAX_BYTES, scale_bytes};
use crate::core::registry::ScopeKey;
use crate::core::{Context, Time};

/// How long reclaims of headroom take to raise the working memory.
const RECLAIM_DELAY: Duration = Duration::from_millis(100);
/// The VMs get their headroom back once no scope has been settled for this long.
const WORKING_CLAIM_DURATION: Duration = Duration::from_secs(2);
/// An eviction frees about twenty times as much per CPU second as settling does, so a shortage that it ends within this
/// time starts no settling.
const MIN_SHORTAGE_DURATION: Duration = Duration::from_secs(3);

/// While rounds lack memory, the working reserve grows by this fraction of what they are about to free.
const RESERVE_EXTENSION_DIVISOR: usize = 8;

const DROP_WINDOW: Duration = Duration::from_secs(1);

/// The references that a scope has dropped in the [`DROP_WINDOW`] from `start_time` on, and in the one before.
#[derive(Default)]
struct DropCounts {
    start_time: Time,
    current: usize,
    previous: usize,
    /// Each earlier reference counts less by a factor of e per idle threshold since `decay_time`.
    decayed: usize,
    decay_time: Time,
}

/// About the references that a scope has dropped in these times.
#[derive(Clone, Copy)]
pub struct DropRates {
    pub last_second: usize,
    pub last_threshold: usize,
}

/// Headroom that the budget keeps from the VMs, so that settling has the memory to use all of its workers.
#[derive(Clone, Copy)]
struct WorkingClaim {
    bytes: usize,
    increase_time: Time,
    expiry_time: Time,
}

#[derive(Default)]
pub struct SettlingPace {
    working_claim: Option<WorkingClaim>,
    /// Since when each domain has been unable to afford fast records.
    shortage_times: BTreeMap<DomainId, Time>,
    drop_counts: BTreeMap<ScopeKey, DropCounts>,
    /// What each scope's rounds should free soon, and the sum of that.
    backlogs: BTreeMap<ScopeKey, usize>,
    backlog_bytes: usize,
    /// The working reserve stays extended until then.
    extension_deadline: Option<Time>,
}

impl SettlingPace {
    pub fn get_deadline(&self) -> Option<Time> {
        self.working_claim.map(|claim| claim.expiry_time).into_iter().chain(self.extension_deadline).min()
    }

    /// Passes the claim to the budget. `has_rounds` says that rounds which may rely on it are active.
    pub fn advance(&mut self, has_rounds: bool, context: &mut Context) {
        let expiry_time = context.now + WORKING_CLAIM_DURATION;
        self.working_claim
            .iter_mut()
            .filter(|_| has_rounds)
            .for_each(|claim| claim.expiry_time = expiry_time);
        self.working_claim.take_if(|claim| claim.expiry_time <= context.now);
        context.budget.set_working_claim(self.working_claim.map_or(0, |claim| claim.bytes));
        self.extension_deadline.take_if(|deadline| *deadline <= context.now);
        context.budget.extend_reserve(
            self.extension_deadline.map_or(0, |_| self.backlog_bytes / RESERVE_EXTENSION_DIVISOR),
        );
    }

    pub fn set_backlog(&mut self, scope: ScopeKey, bytes: usize) {
        self.backlog_bytes -= self.backlogs.remove(&scope).unwrap_or(0);
        self.backlog_bytes += bytes;
        self.backlogs.extend((bytes > 0).then_some((scope, bytes)));
    }

    /// A round has got less memory than it could use.
    pub fn record_memory_shortfall(&mut self, now: Time) {
        self.extension_deadline = Some(now + WORKING_CLAIM_DURATION);
    }

    /// Returns whether `domain` has lacked memory for so long that its segments should be settled early.
    pub fn check_shortage(&mut self, domain: DomainId, time_scale: TimeScale, context: &Context) -> bool {
        if context.budget.can_afford_larger_records(domain) {
            self.shortage_times.remove(&domain);
            return false;
        }
        let start_time = *self.shortage_times.entry(domain).or_insert(context.now);
        start_time + time_scale.scale_duration(MIN_SHORTAGE_DURATION) <= context.now
    }

    pub fn record_dropped_references(&mut self, scope: ScopeKey, count: usize, now: Time) {
        let counts =
            self.drop_counts.entry(scope).or_insert(DropCounts { decay_time: now, ..DropCounts::default() });
        if counts.start_time + DROP_WINDOW <= now {
            let previous = if now < counts.start_time + 2 * DROP_WINDOW { counts.current } else { 0 };
            *counts = DropCounts { start_time: now, current: 0, previous, ..*counts };
        }
        counts.current = counts.current.saturating_add(count);
        counts.decayed = counts.decayed.saturating_add(count).min(MAX_BYTES);
    }

    pub fn measure_drop_rates(&mut self, scope: ScopeKey, time_scale: TimeScale, now: Time) -> DropRates {
        self.record_dropped_references(scope, 0, now);
        let counts = self.drop_counts.entry(scope).or_default();
        let threshold_count = (now - counts.decay_time).div_duration_f64(time_scale.get_idle_threshold());
        // Short steps would round a small count down too fast.
        if threshold_count >= 0.125 {
            (counts.decayed, counts.decay_time) =
                (scale_bytes(counts.decayed, (-threshold_count).exp()), now);
        }
        let last_second = counts.current.max(counts.previous);
        DropRates { last_second, last_threshold: counts.decayed.max(last_second) }
    }

    pub fn remove_scope(&mut self, scope: ScopeKey) {
        self.drop_counts.remove(&scope);
        self.set_backlog(scope, 0);
    }

    /// The workers that all settling rounds together may use.
    pub fn get_task_limit(&self, is_requested: bool, context: &Context) -> usize {
        let worker_count = context.config.get_worker_count();
        match is_requested {
            // Some rounds are waiting for their holders' bitmaps.
            true => (9 * context.config.encoder_thread_count.get()).div_ceil(8),
            false if context.budget.is_short_of_memory() => worker_count.div_ceil(2),
            false => worker_count.div_ceil(4),
        }
    }

    /// Has the budget free `needed_bytes` for a round, if that exceeds `available_bytes`. Returns whether that is still
    /// under way.
    pub fn claim_memory(&mut self, needed_bytes: usize, available_bytes: usize, context: &Context) -> bool {
        let (now, expiry_time) = (context.now, context.now + WORKING_CLAIM_DURATION);
        self.working_claim.iter_mut().for_each(|claim| claim.expiry_time = expiry_time);
        if needed_bytes <= available_bytes {
            return false;
        }
        // Doubling reaches the memory for all workers within a few delays.
        let bytes = context.budget.compute_working_claim(needed_bytes);
        if bytes > self.working_claim.map_or(0, |claim| claim.bytes + claim.bytes / 8) {
            self.working_claim = Some(WorkingClaim { bytes, increase_time: now, expiry_time });
        }
        self.working_claim.is_some_and(|claim| now < claim.increase_time + RECLAIM_DELAY)
    }
}
