//! What the program and the operator have set. The client keeps it, so it outlasts a restart of the service.

use std::time::Duration;

use coldpool_policy::{DEFAULT_IDLE_THRESHOLD, Objective};
use coldpool_protocol::{EvictionMode, MaxStall, VmPolicy};
use coldpool_segment::PAGE_SIZE;

use crate::addresses::MAX_REGION_BYTES;
use crate::allowance::Purpose;
use crate::runtime::state::ClientState;
use crate::shard::Shard;

#[derive(Default)]
pub struct EvictionSettings {
    pub idle_threshold: Option<Duration>,
    /// From the program or from the operator's `set` command.
    pub own_max_stall: Option<MaxStall>,
    /// That of the VM's domain or host.
    pub default_max_stall: Option<MaxStall>,
    /// The operator's `restore` command has suspended eviction.
    pub is_drained: bool,
    min_resident_bytes: usize,
    /// The VM has asked for admission since the mode became `Observe`.
    keeps_full_size: bool,
    /// The reclaim in progress may take restored memory.
    is_protection_suspended: bool,
}

impl EvictionSettings {
    /// The threshold of the idle tracker, if it should run.
    pub fn get_tracking_threshold(&self, mode: EvictionMode) -> Option<Duration> {
        self.idle_threshold.filter(|_| mode != EvictionMode::Off && !self.is_drained)
    }

    pub fn get_configured_max_stall(&self) -> Option<f64> {
        self.own_max_stall.or(self.default_max_stall).map(MaxStall::get_share)
    }

    pub fn get_effective_max_stall(&self) -> Option<MaxStall> {
        let idle_threshold = self.idle_threshold.unwrap_or(DEFAULT_IDLE_THRESHOLD);
        let objective =
            Objective { idle_threshold, max_stall: self.get_configured_max_stall(), vcpu_count: 1.0 };
        objective.get_max_stall().try_into().ok()
    }

    pub fn apply_policy(&mut self, state: &mut ClientState, policy: VmPolicy) {
        if let Some(milliseconds) = policy.idle_threshold_ms {
            self.idle_threshold = (milliseconds > 0).then(|| Duration::from_millis(milliseconds.into()));
        }
        if let Some(bytes) = policy.min_resident_bytes {
            self.min_resident_bytes = bytes;
            self.protect_memory(state);
        }
    }

    /// Keeps reclaims from spilling a VM that was restored, or admitted only to be observed.
    pub fn update_protection(&mut self, state: &mut ClientState, mode: EvictionMode) {
        self.keeps_full_size = mode == EvictionMode::Observe
            && (self.keeps_full_size || state.core.account.allowance.has_pending_region());
        self.is_protection_suspended &= state.core.account.allowance.get_reclaim_kind().is_some();
        self.protect_memory(state);
    }

    /// Lets the next reclaim take restored memory. The operator's resident minimum stays protected.
    pub fn suspend_protection(&mut self, state: &mut ClientState) {
        self.is_protection_suspended = true;
        self.protect_memory(state);
    }

    fn protect_memory(&self, state: &mut ClientState) {
        let counts = state.core.account.get_page_counts();
        let keeps_restored_memory = self.is_drained && !self.is_protection_suspended;
        let bytes = self.min_resident_bytes.max(match (self.keeps_full_size, keeps_restored_memory) {
            (true, _) => MAX_REGION_BYTES,
            (false, true) => {
                (counts.charged - counts.zero_mapped) * PAGE_SIZE
                    + state.core.account.get_reserved_bytes(Purpose::PendingRestore)
                    + state.shards.iterate_shards().map(Shard::get_zero_page_headroom).sum::<usize>()
            }
            (false, false) => 0,
        });
        if bytes != state.core.account.allowance.get_min_resident_bytes() {
            state.core.account.allowance.set_min_resident_bytes(bytes);
            state.core.account.mark_changed();
        }
    }

    pub fn get_policy(&self) -> VmPolicy {
        let milliseconds = self.idle_threshold.map_or(0, |threshold| threshold.as_millis().max(1));
        VmPolicy {
            idle_threshold_ms: Some(milliseconds.try_into().unwrap_or(u32::MAX)),
            min_resident_bytes: Some(self.min_resident_bytes),
        }
    }

    /// Says why a VM that is able to evict does not. The service knows of the mode and of a suspension itself.
    pub fn describe_inactivity(&self, state: &ClientState) -> Option<String> {
        let counts = state.core.account.get_page_counts();
        let min_resident_bytes = self.min_resident_bytes;
        if min_resident_bytes > 0 && state.core.account.count_evictable_pages() == 0 {
            return Some(format!(
                "its resident memory is at or below its minimum of {min_resident_bytes} bytes"
            ));
        }
        (counts.charged > 0 && counts.evicted + counts.filled == 0).then(|| match self.idle_threshold {
            Some(threshold) => format!("no page has been found idle for the threshold of {threshold:?}"),
            None => "its idle threshold is 0, which turns idle eviction off".to_owned(),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::addresses::{CHUNK_SIZE, get_page_range, iterate_pages};
    use crate::allowance::ReclaimKind;
    use crate::test_support::{add_spill_file, create_shared, fill_page};

    #[test]
    fn reclaim_takes_no_restored_page_for_a_zero_page() {
        let (shared, mapping) = create_shared(16);
        drop(add_spill_file(&shared));
        let (mut state, region) = (shared.lock(), mapping.get_addresses());
        let restored_pages = region.start..region.start + 8 * CHUNK_SIZE;
        iterate_pages(&restored_pages).for_each(|address| fill_page(&mut state, address));
        state.shards[restored_pages.end].record_zero_pages(&get_page_range(restored_pages.end));
        let mut settings = EvictionSettings { is_drained: true, ..EvictionSettings::default() };
        settings.update_protection(&mut state, EvictionMode::On);
        state.core.account.allowance.set_reserved_spill_bytes(2 * region.len());
        let allowance_bytes = state.core.account.allowance.get_bytes();
        state.core.account.allowance.begin_reclaim(allowance_bytes, ReclaimKind::InUse);
        assert_eq!(state.core.account.get_reclaim_shortfall(), 0);
    }
}
