//! Joins the neighbours that many small changes have left, before they reach the client's limit of regions.

use std::mem;

use coldpool_client::MAX_REGIONS;
use coldpool_linux::memory_map::MappingProperties;

use super::Attachment;
use crate::advised_ranges::{AdvisedRange, State};

/// QEMU has fewer ranges that touch. A merge makes the idle tracking of its staged pages start again.
const MAX_UNMERGED_COUNT: usize = MAX_REGIONS / 8;

impl Attachment {
    /// Joins adjacent regions with equal properties.
    pub(super) fn merge_pooled_ranges(&mut self) {
        let Some(connection) = self.connection.clone() else { return };
        let get_properties = |range: &AdvisedRange| connection.client.get_region_properties(&range.addresses);
        self.merge_ranges(
            |first, second| {
                [&first.state, &second.state] == [&State::Pooled; 2]
                    && get_properties(first) == get_properties(second)
            },
            |merged| connection.client.merge_regions(merged.addresses.clone()).is_ok(),
        );
    }

    /// A short mapping is not eligible for huge pages. The registration of the range at `index` can join it and its
    /// neighbours into one that is.
    pub(super) fn recheck_huge_pages(&self, index: usize) {
        let (Some(connection), addresses) = (&self.connection, &self.ranges.0[index].addresses) else {
            return;
        };
        let iterate_regions = || {
            let all_addresses = self.ranges.0.iter().map(|range| &range.addresses);
            all_addresses
                .filter_map(|region| Some((region, connection.client.get_region_properties(region)?)))
        };
        if self.ranges.0[index].state != State::Pooled
            || !iterate_regions()
                .any(|(other, _)| other.end == addresses.start || other.start == addresses.end)
            || !iterate_regions().any(|(_, properties)| properties.uses_huge_pages)
        {
            return;
        }
        let mappings = connection
            .lock_memory_map()
            .list_mappings(|properties| properties.uses_huge_pages)
            .unwrap_or_default();
        for (region, properties) in iterate_regions().filter(|(_, properties)| !properties.uses_huge_pages) {
            if mappings
                .iter()
                .any(|mapping| mapping.start <= region.start as u64 && region.end as u64 <= mapping.end)
            {
                let properties = MappingProperties { uses_huge_pages: true, ..properties };
                connection.client.set_region_properties(region, properties);
            }
        }
    }

    /// Joins adjacent ranges that await their registration. That divides them again where their mappings differ, so
    /// the registration thread must not call this.
    pub(super) fn merge_pending_ranges(&mut self) {
        let is_waiting = |range: &AdvisedRange| matches!(range.state, State::Pending { reason: None, .. });
        self.merge_ranges(|first, second| is_waiting(first) && is_waiting(second), |_| true);
    }

    /// Replaces each run of adjacent ranges for which `can_merge` holds with one, if `merge` then returns true.
    fn merge_ranges(
        &mut self,
        can_merge: impl Fn(&AdvisedRange, &AdvisedRange) -> bool,
        merge: impl Fn(&AdvisedRange) -> bool,
    ) {
        if self.ranges.0.len() <= MAX_UNMERGED_COUNT {
            return;
        }
        let ranges = mem::take(&mut self.ranges.0);
        for run in ranges.chunk_by(|first, second| {
            first.addresses.end == second.addresses.start && can_merge(first, second)
        }) {
            let last = &run[run.len() - 1];
            let merged = AdvisedRange {
                addresses: run[0].addresses.start..last.addresses.end,
                state: last.state.clone(),
            };
            if run.len() > 1 && merge(&merged) {
                self.ranges.0.push(merged);
            } else {
                self.ranges.0.extend_from_slice(run);
            }
        }
    }
}
