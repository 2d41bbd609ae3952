//! The data model behind `status`, `top`, the JSON and the metrics.

use std::collections::BTreeMap;

use coldpool_protocol::{
    ClientStatistics, DomainName, EvictionMode, ExtendedStatistics, PolicyReport, RefusalReason, VmName,
    VmPolicy,
};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct HostStatus {
    pub version: String,
    /// Random, and different for each start of the service.
    pub instance_id: u32,
    pub eviction_mode: EvictionMode,
    pub budget_bytes: usize,
    /// Allowances, segments, service memory and reserves: what the budget is checked against. Unused budget is
    /// granted in advance, so this is not a measure of available memory.
    pub committed_bytes: usize,
    /// The largest VM that some domain would admit now.
    pub admissible_bytes: usize,
    /// RAM that VMs can still take before any of them spills.
    pub available_bytes: usize,
    /// Why no spill file can be created now.
    pub spill_error: Option<String>,
    /// Memory of the service apart from segments, and that of the exit helpers, as the budget charges it.
    pub service_bytes: usize,
    /// Part of the budget that is kept for encoding and compaction.
    pub working_reserve_bytes: usize,
    /// Charge for processes that run a client but have no ledger record and have not reconnected.
    pub unknown_client_bytes: usize,
    /// The service has restarted and is still waiting for clients or their segments.
    pub is_recovering: bool,
    /// Memory of the public bases, retired ones included.
    pub base_bytes: usize,
    pub bases: Vec<BaseStatus>,
    pub compaction: CompactionStatus,
    /// The sum of [`VmStatus::get_working_set_bytes`].
    pub working_set_bytes: usize,
    /// Its stall shares are means over the VMs.
    #[serde(flatten)]
    pub load: Load,
    /// `None` until a VM has run for 30 idle thresholds.
    pub peak_sizing: Option<PeakSizing>,
    /// Sums over the host. `used_bytes` includes `service_bytes` and `base_bytes`.
    #[serde(flatten)]
    pub usage: Usage,
    pub domains: Vec<DomainStatus>,
    /// The removed domains that have nothing left but their counters.
    #[serde(skip)]
    pub empty_domains: Vec<DomainStatus>,
}

impl HostStatus {
    pub fn iterate_vms(&self) -> impl Iterator<Item = &VmStatus> {
        self.domains.iter().flat_map(|domain| &domain.vms)
    }
}

/// The peaks are those of the last day, without each VM's first 30 idle thresholds.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Load {
    /// Stall time per time, averaged over one idle threshold.
    pub stall_share: f64,
    pub peak_working_set_bytes: Option<usize>,
    pub peak_stall_share: Option<f64>,
}

/// The time of the last day at which the guests needed the most RAM for their size.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PeakSizing {
    /// How much of a day the history covers.
    pub observed_seconds: u64,
    pub peak_age_seconds: u64,
    /// The size of the VMs then, and the RAM that they needed to stay off the disk.
    pub guest_bytes: usize,
    pub required_bytes: usize,
    /// Guest memory that can join the present VMs without spilling at such a peak, if it behaves like theirs.
    pub spare_guest_bytes: usize,
}

/// A configured base, or a copy in RAM that only VMs keep.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BaseStatus {
    pub path: Option<String>,
    pub id: Option<String>,
    pub page_count: usize,
    pub size_bytes: usize,
    /// An estimate of how much larger the segments would be without it. It pays if this exceeds `size_bytes`.
    #[serde(default)]
    pub saved_bytes: usize,
    pub state: BaseState,
    pub error: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum BaseState {
    Loading,
    Loaded,
    /// The file is unusable or does not fit into the budget.
    Skipped,
    /// No new page refers to it, but a VM still holds it.
    Retired,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CompactionStatus {
    pub active_round_count: usize,
    pub finished_round_count: u64,
    /// Stored bytes of the segments that the last `compact` request has yet to handle.
    pub requested_bytes: usize,
    /// Stored bytes that it has left out, because a holder was paused or disconnected, or for lack of memory.
    #[serde(default)]
    pub skipped_bytes: usize,
    /// Bytes of all segments that publication has written.
    pub published_bytes: usize,
    /// Bytes of all segments that compaction has written.
    pub rewritten_bytes: usize,
    /// Pages that compaction has encoded. It has copied the others.
    #[serde(default)]
    pub encoded_page_count: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DomainStatus {
    pub name: DomainName,
    /// The domain was removed or recreated; its remaining VMs are charged but cannot evict.
    pub is_removed: bool,
    /// Each VM that attaches is a trust domain of its own.
    #[serde(default)]
    pub isolate_vms: bool,
    pub quota_bytes: Option<usize>,
    /// The largest VM that this domain would admit now.
    #[serde(default)]
    pub admissible_bytes: usize,
    /// RAM that its VMs can still take before any VM spills.
    pub available_bytes: Option<usize>,
    pub segment_count: usize,
    #[serde(flatten)]
    pub usage: Usage,
    pub vms: Vec<VmStatus>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VmStatus {
    pub name: VmName,
    pub pid: u32,
    /// False for a VM that is known only from the ledger, such as one paused since before a restart.
    pub is_connected: bool,
    /// No other VM shares its segments.
    #[serde(default)]
    pub is_isolated: bool,
    /// The settings in force.
    #[serde(flatten)]
    pub policy: VmPolicy,
    /// Empty for a client of release 0.3.0.
    #[serde(flatten)]
    pub policy_report: PolicyReport,
    #[serde(flatten)]
    pub load: Load,
    pub is_drained: bool,
    /// An `evict` or `restore` command has not finished.
    pub is_command_pending: bool,
    /// The commands that were sent on the present connection.
    #[serde(default)]
    pub command_count: u64,
    /// Distinguishes the connections of one instance of the service.
    pub connection_id: Option<u64>,
    /// How often a command of the present connection was incomplete, and the latest cause. Later commands keep both.
    pub command_failures: Option<(u64, String)>,
    /// The allowance at which the VM can never need to spill. Zero until it has reported.
    #[serde(default)]
    pub demand_bytes: usize,
    pub segment_count: usize,
    pub unpooled_reason: Option<String>,
    /// Why the service refused the VM's latest batch. The next delivery or command clears it.
    pub eviction_refusal: Option<String>,
    /// Why the VM saves nothing, or nothing more, whatever the cause.
    pub eviction_blocker: Option<String>,
    /// Set while the VM's faults wait for memory that spilling does not free.
    pub memory_wait_reason: Option<String>,
    /// Why the last finished command was incomplete.
    pub command_error: Option<String>,
    /// `object_bytes` is the VM's share: each segment's size divided among its holders.
    #[serde(flatten)]
    pub usage: Usage,
}

impl VmStatus {
    /// The guest memory in RAM that has not proved cold. Without idle tracking, that is all of it.
    pub fn get_working_set_bytes(&self) -> usize {
        let pooled_bytes =
            self.policy_report.working_set_bytes.unwrap_or(self.usage.statistics.resident_bytes);
        pooled_bytes.min(self.demand_bytes).saturating_add(self.usage.unpooled_bytes)
    }
}

/// The figures that exist for a VM, a domain and the host alike.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Usage {
    /// Connected clients.
    pub client_count: usize,
    /// Clients that have not reported to this service. Their statistics are unknown, and count as zero.
    pub unreported_client_count: usize,
    /// RAM in use: guest pages, the clients' overhead, unpooled memory and segments.
    pub used_bytes: usize,
    /// RAM of segments.
    pub object_bytes: usize,
    /// The parts of `object_bytes` in each tier. After a restart, a segment is in neither until the service has read it.
    pub fast_bytes: usize,
    pub dense_bytes: usize,
    /// The part of `spilled_bytes` that is compressed.
    pub spilled_record_bytes: usize,
    /// The disk space that `spilled_bytes` occupy.
    pub spill_used_bytes: usize,
    /// The part of `object_bytes` that belongs to VMs that have not reported to this service.
    pub unreported_object_bytes: usize,
    pub allowance_bytes: usize,
    pub unpooled_bytes: usize,
    pub refused_request_count: u64,
    pub refusals: BTreeMap<RefusalReason, u64>,
    #[serde(flatten)]
    pub statistics: ClientStatistics,
    #[serde(flatten)]
    pub extended_statistics: ExtendedStatistics,
    /// For a domain or the host, the part of the counters that its clients had in their first reports to this service.
    #[serde(skip)]
    pub initial_counters: (ClientStatistics, ExtendedStatistics),
}

impl Usage {
    /// Leaves the counts since the start of this service, which do not jump when a client reconnects.
    pub fn subtract_initial_counters(&mut self) {
        let (statistics, extended_statistics) = std::mem::take(&mut self.initial_counters);
        self.statistics.subtract_counters(&statistics);
        let stall_microseconds = &mut self.extended_statistics.stall_microseconds;
        *stall_microseconds = stall_microseconds.saturating_sub(extended_statistics.stall_microseconds);
    }

    /// RAM that eviction freed, less the segments that hold the pages. Negative if garbage outweighs it.
    pub fn get_saved_bytes(&self) -> i128 {
        self.statistics.evicted_bytes as i128
            - self.object_bytes.saturating_sub(self.unreported_object_bytes) as i128
    }
}
