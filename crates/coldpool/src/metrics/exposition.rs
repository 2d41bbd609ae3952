//! Turns the status model into OpenMetrics text.
//!
//! Each figure of [`Usage`] is exported as `coldpool_host_*`, `coldpool_domain_*` and `coldpool_vm_*`,
//! so that a sum over one name counts nothing twice. A VM has the `DETAILED_` metrics only on request, which keeps
//! 300 VMs under 3,000 series.

use std::collections::{BTreeMap, HashSet};
use std::fmt;

use coldpool_operator::{BaseState, BaseStatus, HostStatus, Load, Usage, VmStatus};
use coldpool_protocol::{EvictionMode, LatencyHistogram, RefusalReason};
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType::{self, Counter, Gauge, Histogram};
use prometheus_client::registry::Registry;

use crate::status_table::get_variant_name;

type Labels = Vec<(&'static str, String)>;

/// Name, type, help text and value of a metric that describes a `T`.
type Definition<T> = (&'static str, MetricType, &'static str, fn(&T) -> f64);

#[rustfmt::skip]
const USAGE_METRICS: &[Definition<Usage>] = &[
    ("region_bytes", Gauge, "Size of the pooled guest memory.", |usage| usage.statistics.region_bytes as f64),
    ("unpooled_bytes", Gauge, "Guest memory that cannot be pooled.", |usage| usage.unpooled_bytes as f64),
    ("resident_bytes", Gauge, "Guest pages in RAM.", |usage| usage.statistics.resident_bytes as f64),
    ("evicted_bytes", Gauge, "Guest pages in the pool.", |usage| usage.statistics.evicted_bytes as f64),
    ("saved_bytes", Gauge, "Evicted bytes less object bytes.", |usage| usage.get_saved_bytes() as f64),
    ("spilled_bytes", Gauge, "Guest pages on disk.", |usage| usage.statistics.spilled_bytes as f64),
    ("refaults", Counter, "Faults on evicted or spilled pages.", |usage| usage.statistics.refault_count as f64),
    ("stall_seconds", Counter, "Time that guests have waited for faults.", |usage| usage.extended_statistics.stall_microseconds as f64 / 1e6),
];

#[rustfmt::skip]
const DETAILED_USAGE_METRICS: &[Definition<Usage>] = &[
    ("clients", Gauge, "Connected clients.", |usage| usage.client_count as f64),
    ("used_bytes", Gauge, "RAM in use, including overhead and segments.", |usage| usage.used_bytes as f64),
    ("allowance_bytes", Gauge, "RAM that VMs may use without asking.", |usage| usage.allowance_bytes as f64),
    ("object_bytes", Gauge, "RAM of the segments that store evicted pages.", |usage| usage.object_bytes as f64),
    ("fast_bytes", Gauge, "Object bytes in the fast tier.", |usage| usage.fast_bytes as f64),
    ("dense_bytes", Gauge, "Object bytes in the dense tier.", |usage| usage.dense_bytes as f64),
    ("spilled_record_bytes", Gauge, "Guest pages on disk that are compressed.", |usage| usage.spilled_record_bytes as f64),
    ("spill_used_bytes", Gauge, "Disk space that spilled pages occupy.", |usage| usage.spill_used_bytes as f64),
    ("spill_reserved_bytes", Gauge, "Disk space of spill files.", |usage| usage.statistics.spill_reserved_bytes as f64),
    ("observed_cold_bytes", Gauge, "Cold pages found in observe mode.", |usage| usage.statistics.observed_cold_bytes as f64),
    ("probe_faults", Counter, "Faults on pages under test for coldness.", |usage| usage.statistics.probe_fault_count as f64),
    ("poisoned_pages", Counter, "Pages that could not be restored.", |usage| usage.statistics.poisoned_page_count as f64),
    ("rejected_deliveries", Counter, "Deliveries that failed validation.", |usage| usage.statistics.rejected_delivery_count as f64),
];

#[rustfmt::skip]
const HOST_METRICS: &[Definition<HostStatus>] = &[
    ("budget_bytes", Gauge, "The configured budget.", |host| host.budget_bytes as f64),
    ("admissible_bytes", Gauge, "The largest VM that would be admitted.", |host| host.admissible_bytes as f64),
    ("available_bytes", Gauge, "RAM that VMs can still take before any of them spills.", |host| host.available_bytes as f64),
    ("spill_failed", Gauge, "1 while no spill file can be created.", |host| host.spill_error.is_some().into()),
    ("waiting_vms", Gauge, "VMs whose faults wait for memory that spilling does not free.", |host| host.iterate_vms().filter(|vm| vm.memory_wait_reason.is_some()).count() as f64),
    ("committed_bytes", Gauge, "Allowances, segments, service memory and reserves; near the budget at any load.", |host| host.committed_bytes as f64),
    ("service_bytes", Gauge, "Memory of the service and exit helpers, without segments.", |host| host.service_bytes as f64),
    ("base_bytes", Gauge, "Memory of the public bases, including retired ones.", |host| host.base_bytes as f64),
    ("skipped_bases", Gauge, "Configured bases that could not be loaded.", |host| host.bases.iter().filter(|base| base.state == BaseState::Skipped).count() as f64),
    ("unknown_client_bytes", Gauge, "Charge for clients without a ledger record.", |host| host.unknown_client_bytes as f64),
    ("recovering", Gauge, "1 while a restarted service waits for its clients.", |host| host.is_recovering.into()),
    ("working_set_bytes", Gauge, "Guest memory in RAM that has not proved cold.", |host| host.working_set_bytes as f64),
    ("spare_guest_bytes", Gauge, "Guest memory that can be added without spilling at the last day's peak; NaN while unknown.", |host| convert_bytes(host.peak_sizing.map(|sizing| sizing.spare_guest_bytes))),
    ("published_bytes", Counter, "Segment bytes written by eviction.", |host| host.compaction.published_bytes as f64),
    ("rewritten_bytes", Counter, "Segment bytes written by compaction.", |host| host.compaction.rewritten_bytes as f64),
    ("encoded_pages", Counter, "Pages that compaction has encoded instead of copying them.", |host| host.compaction.encoded_page_count as f64),
];

#[rustfmt::skip]
const LOAD_METRICS: &[Definition<Load>] = &[
    ("stall_ratio", Gauge, "Stall time per time and VM, averaged over one idle threshold.", |load| load.stall_share),
    ("peak_stall_ratio", Gauge, "The highest stall ratio of the last day; NaN while unknown.", |load| load.peak_stall_share.unwrap_or(f64::NAN)),
    ("peak_working_set_bytes", Gauge, "The largest working set of the last day; NaN while unknown.", |load| convert_bytes(load.peak_working_set_bytes)),
];

#[rustfmt::skip]
const BASE_METRICS: &[Definition<BaseStatus>] = &[
    ("size_bytes", Gauge, "Memory of the base.", |base| base.size_bytes as f64),
    ("saved_bytes", Gauge, "About how much larger the segments would be without the base.", |base| base.saved_bytes as f64),
];

#[rustfmt::skip]
const VM_METRICS: &[Definition<VmStatus>] = &[
    ("disconnected", Gauge, "1 for a VM that is known only from the ledger.", |vm| (!vm.is_connected).into()),
];

#[rustfmt::skip]
const DETAILED_VM_METRICS: &[Definition<VmStatus>] = &[
    ("working_set_bytes", Gauge, "Guest memory in RAM that has not proved cold.", |vm| vm.get_working_set_bytes() as f64),
    ("isolated", Gauge, "1 for a VM that shares no segment.", |vm| vm.is_isolated.into()),
    ("drained", Gauge, "1 for a VM whose eviction is suspended.", |vm| vm.is_drained.into()),
];

fn convert_bytes(byte_count: Option<usize>) -> f64 {
    byte_count.map_or(f64::NAN, |byte_count| byte_count as f64)
}

pub fn encode_metrics(mut status: HostStatus, is_detailed: bool) -> String {
    // A restart resets each sum. A VM's earlier counts would then look like a burst when it reports.
    status.usage.subtract_initial_counters();
    status
        .domains
        .iter_mut()
        .chain(&mut status.empty_domains)
        .for_each(|domain| domain.usage.subtract_initial_counters());
    let mut registry = Registry::with_prefix("coldpool");
    registry.register_collector(Box::new(StatusCollector { status, is_detailed }));
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &registry).expect("writing to a String cannot fail");
    text
}

#[derive(Debug)]
struct StatusCollector {
    status: HostStatus,
    is_detailed: bool,
}

impl Collector for StatusCollector {
    fn encode(&self, encoder: DescriptorEncoder<'_>) -> fmt::Result {
        let (host, mut writer) = (&self.status, FamilyWriter(encoder));
        let (mut domains, mut vms) = (Vec::new(), Vec::new());
        for domain in &host.domains {
            let label = ("domain", domain.name.to_string());
            vms.extend(domain.vms.iter().map(|vm| {
                (vec![label.clone(), ("vm", vm.name.to_string()), ("pid", vm.pid.to_string())], vm)
            }));
            domains.push((vec![label], domain));
        }

        let version = (vec![("version", host.version.clone())], 1.0);
        writer.write_family(
            "host_version",
            Gauge,
            "1, labelled with the version of the service.",
            [version],
        )?;
        let modes = [EvictionMode::On, EvictionMode::Observe, EvictionMode::Off]
            .map(|mode| (vec![("mode", get_variant_name(mode))], (mode == host.eviction_mode).into()));
        writer.write_family("host_mode", Gauge, "1 for the eviction mode in effect.", modes)?;
        writer.write_definitions("host", HOST_METRICS, &[(Labels::new(), host)])?;
        writer.write_definitions("host", LOAD_METRICS, &[(Labels::new(), &host.load)])?;
        writer.write_usage("host", &[(Labels::new(), &host.usage)])?;

        let bases =
            host.bases.iter().filter(|base| matches!(base.state, BaseState::Loaded | BaseState::Retired));
        let bases: Vec<_> = bases
            .filter_map(|base| Some((vec![("base", base.path.clone().or(base.id.clone())?)], base)))
            .collect();
        writer.write_definitions("base", BASE_METRICS, &bases)?;

        let quotas =
            domains.iter().filter_map(|(labels, domain)| Some((labels.clone(), domain.quota_bytes? as f64)));
        writer.write_family("domain_quota_bytes", Gauge, "The configured quota.", quotas)?;
        let admissible_sizes =
            domains.iter().map(|(labels, domain)| (labels.clone(), domain.admissible_bytes as f64));
        let help = "The largest VM that the domain would admit.";
        writer.write_family("domain_admissible_bytes", Gauge, help, admissible_sizes)?;
        // The counters of a name must not fall when the last VM of a removed domain of that name exits.
        let names: HashSet<_> = host.domains.iter().map(|domain| &domain.name).collect();
        let predecessors = host.empty_domains.iter().filter(|domain| names.contains(&domain.name));
        domains.extend(predecessors.map(|domain| (vec![("domain", domain.name.to_string())], domain)));
        let usages: Vec<_> = domains.into_iter().map(|(labels, domain)| (labels, &domain.usage)).collect();
        writer.write_usage("domain", &usages)?;

        // Histograms and refusals per VM would more than double the number of series.
        writer.write_definitions("vm", VM_METRICS, &vms)?;
        let usages: Vec<_> = vms.iter().map(|(labels, vm)| (labels.clone(), &vm.usage)).collect();
        writer.write_vm_usage(USAGE_METRICS, &usages)?;
        if self.is_detailed {
            writer.write_definitions("vm", DETAILED_VM_METRICS, &vms)?;
            let loads: Vec<_> = vms.iter().map(|(labels, vm)| (labels.clone(), &vm.load)).collect();
            writer.write_definitions("vm", LOAD_METRICS, &loads)?;
            writer.write_vm_usage(DETAILED_USAGE_METRICS, &usages)?;
        }
        Ok(())
    }
}

/// Labels can repeat: a process may run several clients, and a removed domain may share its name with a
/// new one. A duplicate series would be invalid, so the writer adds such samples.
struct FamilyWriter<'a>(DescriptorEncoder<'a>);

impl FamilyWriter<'_> {
    fn write_usage(&mut self, scope: &str, usages: &[(Labels, &Usage)]) -> fmt::Result {
        self.write_definitions(scope, USAGE_METRICS, usages)?;
        self.write_definitions(scope, DETAILED_USAGE_METRICS, usages)?;
        let refusals = usages.iter().flat_map(|(labels, usage)| {
            RefusalReason::ALL.map(|reason| {
                let labels = [labels.as_slice(), &[("reason", get_variant_name(reason))]].concat();
                (labels, usage.refusals.get(&reason).map_or(0.0, |count| *count as f64))
            })
        });
        self.write_family(&format!("{scope}_refusals"), Counter, "Refused requests.", refusals)?;
        self.write_latencies(&format!("{scope}_refault_latency_seconds"), usages)
    }

    /// Omits the counters of a VM that has not reported, because a zero would look like a reset.
    fn write_vm_usage(
        &mut self,
        definitions: &[Definition<Usage>],
        usages: &[(Labels, &Usage)],
    ) -> fmt::Result {
        let reported: Vec<_> =
            usages.iter().filter(|(_, usage)| usage.unreported_client_count == 0).cloned().collect();
        definitions.chunks(1).try_for_each(|definition| {
            self.write_definitions(
                "vm",
                definition,
                if matches!(definition[0].1, Counter) { &reported } else { usages },
            )
        })
    }

    fn write_definitions<T>(
        &mut self,
        scope: &str,
        definitions: &[Definition<T>],
        subjects: &[(Labels, &T)],
    ) -> fmt::Result {
        definitions.iter().try_for_each(|(name, metric_type, help, get_value)| {
            let samples = subjects.iter().map(|(labels, subject)| (labels.clone(), get_value(subject)));
            self.write_family(&format!("{scope}_{name}"), *metric_type, help, samples)
        })
    }

    fn write_family(
        &mut self,
        name: &str,
        metric_type: MetricType,
        help: &str,
        samples: impl IntoIterator<Item = (Labels, f64)>,
    ) -> fmt::Result {
        let mut sums = BTreeMap::<Labels, f64>::new();
        for (labels, value) in samples {
            *sums.entry(labels).or_default() += value;
        }
        let mut family = self.0.encode_descriptor(name, help, None, metric_type)?;
        sums.iter().try_for_each(|(labels, value)| match metric_type {
            Counter => family.encode_family(labels)?.encode_counter::<NoLabelSet, _, f64>(value, None),
            _ => family.encode_family(labels)?.encode_gauge(value),
        })
    }

    fn write_latencies(&mut self, name: &str, usages: &[(Labels, &Usage)]) -> fmt::Result {
        let mut sums = BTreeMap::<&Labels, LatencyHistogram>::new();
        for (labels, usage) in usages {
            sums.entry(labels).or_default().merge(&usage.statistics.refault_latency);
        }
        let help = "Time from reading a fault to installing its page.";
        let mut family = self.0.encode_descriptor(name, help, None, Histogram)?;
        sums.into_iter().try_for_each(|(labels, histogram)| {
            let bounds = (0..histogram.bucket_counts.len() - 1).map(|index| f64::from(1 << index) / 1e6);
            // A client may report any count, and the encoder's running sum must not overflow.
            let counts = histogram.bucket_counts.map(|count| count.min(1 << 53));
            let buckets: Vec<_> = bounds.chain([f64::INFINITY]).zip(counts).collect();
            let total_seconds = histogram.total_microseconds as f64 / 1e6;
            let mut series = family.encode_family(labels)?;
            series.encode_histogram::<NoLabelSet>(total_seconds, counts.iter().sum(), &buckets, None)
        })
    }
}
