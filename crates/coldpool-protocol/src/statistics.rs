//! Sizes and counters that a client reports for the status.

use std::time::Duration;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ClientStatistics {
    /// Size of the registered regions.
    pub region_bytes: usize,
    /// Guest pages in RAM, including staged ones.
    pub resident_bytes: usize,
    /// Guest pages that left RAM for a segment or as a fill pattern.
    pub evicted_bytes: usize,
    /// The part of `evicted_bytes` that is zero or one repeated word and needs no segment.
    pub filled_bytes: usize,
    pub spilled_bytes: usize,
    /// Disk space that the spill file reserves.
    pub spill_reserved_bytes: usize,
    /// In observe-only mode, the pages that eviction would have taken.
    pub observed_cold_bytes: usize,
    /// Faults that restored an evicted or spilled page.
    pub refault_count: u64,
    /// Faults on pages that were staged to test whether they are cold.
    pub probe_fault_count: u64,
    pub poisoned_page_count: u64,
    /// Delivered segments and references that failed validation.
    pub rejected_delivery_count: u64,
    /// Time from reading a refault's event to installing its page.
    pub refault_latency: LatencyHistogram,
}

/// The figures at the end of a `Report`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct ExtendedStatistics {
    /// Time that the guest has waited for faults.
    pub stall_microseconds: u64,
}

impl ExtendedStatistics {
    /// Like [`ClientStatistics::to_counters`].
    pub fn to_counters(&self) -> Self {
        Self { stall_microseconds: self.stall_microseconds }
    }

    /// Like [`ClientStatistics::merge`].
    pub fn merge(&mut self, other: &Self) {
        self.stall_microseconds = self.stall_microseconds.saturating_add(other.stall_microseconds);
    }
}

/// Counts of durations. Bucket `n` holds those below `2^n` µs that no earlier bucket holds; the last
/// bucket also holds all longer ones.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LatencyHistogram {
    pub bucket_counts: [u64; 24],
    pub total_microseconds: u64,
}

impl LatencyHistogram {
    pub fn record(&mut self, duration: Duration) {
        let microseconds = u64::try_from(duration.as_micros()).unwrap_or(u64::MAX);
        let bucket = (u64::BITS - microseconds.leading_zeros()) as usize;
        self.bucket_counts[bucket.min(self.bucket_counts.len() - 1)] += 1;
        self.total_microseconds = self.total_microseconds.saturating_add(microseconds);
    }

    pub fn merge(&mut self, other: &Self) {
        for (count, other_count) in self.bucket_counts.iter_mut().zip(other.bucket_counts) {
            *count = count.saturating_add(other_count);
        }
        self.total_microseconds = self.total_microseconds.saturating_add(other.total_microseconds);
    }

    /// Upper bound of the bucket that contains `quantile` (0 to 1), or `None` without samples.
    pub fn get_quantile(&self, quantile: f64) -> Option<Duration> {
        let rank = quantile * self.bucket_counts.iter().map(|count| *count as f64).sum::<f64>();
        let mut cumulative_count = 0.0;
        let bucket = self.bucket_counts.iter().position(|count| {
            cumulative_count += *count as f64;
            *count > 0 && cumulative_count >= rank
        })?;
        Some(Duration::from_micros(1 << bucket))
    }
}

impl ClientStatistics {
    /// The counters without the sizes: what remains of a client after it has exited.
    pub fn to_counters(&self) -> Self {
        Self {
            refault_count: self.refault_count,
            probe_fault_count: self.probe_fault_count,
            poisoned_page_count: self.poisoned_page_count,
            rejected_delivery_count: self.rejected_delivery_count,
            refault_latency: self.refault_latency.clone(),
            ..Self::default()
        }
    }

    /// Subtracts the fields that [`Self::to_counters`] keeps, down to 0.
    pub fn subtract_counters(&mut self, other: &Self) {
        let (latency, other_latency) = (&mut self.refault_latency, &other.refault_latency);
        let counters = [
            (&mut self.refault_count, other.refault_count),
            (&mut self.probe_fault_count, other.probe_fault_count),
            (&mut self.poisoned_page_count, other.poisoned_page_count),
            (&mut self.rejected_delivery_count, other.rejected_delivery_count),
            (&mut latency.total_microseconds, other_latency.total_microseconds),
        ];
        let buckets = latency.bucket_counts.iter_mut().zip(other_latency.bucket_counts);
        counters
            .into_iter()
            .chain(buckets)
            .for_each(|(count, other_count)| *count = count.saturating_sub(other_count));
    }

    /// Adds `other`. The sums saturate, because a client may report any value.
    pub fn merge(&mut self, other: &Self) {
        macro_rules! add_fields {
            ($($field:ident),*) => { $(self.$field = self.$field.saturating_add(other.$field);)* };
        }
        add_fields!(
            region_bytes,
            resident_bytes,
            evicted_bytes,
            filled_bytes,
            spilled_bytes,
            spill_reserved_bytes
        );
        add_fields!(
            observed_cold_bytes,
            refault_count,
            probe_fault_count,
            poisoned_page_count,
            rejected_delivery_count
        );
        self.refault_latency.merge(&other.refault_latency);
    }
}
