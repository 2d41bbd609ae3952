//! Turns the status model into the text that `status` and `top` show.

use std::collections::HashMap;
use std::time::Instant;

use coldpool_protocol::status::{DomainStatus, HostStatus, Usage, VmStatus};
use coldpool_protocol::{ClientStatistics, DomainName, EvictionMode};

use crate::text_table::{Column, format_bytes};

pub const COLUMN_COUNT: usize = 11;

/// What a row describes. It identifies the row across two statuses.
#[derive(Clone, PartialEq, Eq, Hash)]
pub enum Scope {
    Host,
    Domain(DomainName),
    Vm { pid: u32, name: String },
}

/// The counters of an earlier status, from which rates are computed.
pub struct Baseline {
    time: Instant,
    statistics: HashMap<Scope, ClientStatistics>,
}

impl Baseline {
    pub fn new(status: &HostStatus) -> Self {
        let statistics = list_entries(status).map(|entry| (entry.scope, entry.usage.statistics.clone()));
        Self { time: Instant::now(), statistics: statistics.collect() }
    }
}

pub struct Row {
    pub cells: [String; COLUMN_COUNT],
}

pub struct StatusTable {
    pub columns: [Column; COLUMN_COUNT],
    pub rows: Vec<Row>,
}

impl StatusTable {
    /// With a `baseline`, the fault columns cover the time since then; without, each VM's lifetime.
    pub fn new(status: &HostStatus, baseline: Option<&Baseline>) -> Self {
        use Column::{Number, Text};
        let columns = [
            Text("NAME"),
            Number("PID"),
            Number("RESIDENT"),
            Number("EVICTED"),
            Number("STORED"),
            Number("SPILLED"),
            Number("SAVED"),
            Number(if baseline.is_some() { "FAULTS/S" } else { "FAULTS" }),
            Number("P50"),
            Number("P99"),
            Text("NOTES"),
        ];
        Self { columns, rows: list_entries(status).map(|entry| build_row(entry, baseline)).collect() }
    }
}

/// The lines above the table.
pub fn describe_host(status: &HostStatus) -> [String; 2] {
    let mode = get_variant_name(status.eviction_mode);
    let recovery = if status.is_recovering { ", recovering from a restart" } else { "" };
    let usage = &status.usage;
    [
        format!("coldpool {}, mode {mode}, VMs connected: {}{recovery}", status.version, usage.client_count),
        format!(
            "using {} of a {} budget for {} of guest memory",
            format_bytes(usage.used_bytes),
            format_bytes(status.budget_bytes),
            format_bytes(usage.statistics.region_bytes.saturating_add(usage.unpooled_bytes)),
        ),
    ]
}

/// The name that the JSON gives to a unit variant, so that every output uses the same one.
pub fn get_variant_name(variant: impl serde::Serialize) -> String {
    serde_plain::to_string(&variant).expect("a unit variant serializes as its name")
}

struct Entry<'a> {
    scope: Scope,
    usage: &'a Usage,
    notes: Vec<String>,
}

fn list_entries(status: &HostStatus) -> impl Iterator<Item = Entry<'_>> {
    let mut notes = Vec::new();
    if status.unknown_client_bytes > 0 {
        notes.push(format!("{} charged for unknown clients", format_bytes(status.unknown_client_bytes)));
    }
    let is_observing = status.eviction_mode == EvictionMode::Observe;
    let domain_entries = status
        .domains
        .iter()
        .flat_map(|domain| [describe_domain(domain)].into_iter().chain(domain.vms.iter().map(describe_vm)));
    [Entry { scope: Scope::Host, usage: &status.usage, notes }].into_iter().chain(domain_entries).map(
        move |mut entry| {
            if is_observing {
                entry
                    .notes
                    .push(format!("{} cold", format_bytes(entry.usage.statistics.observed_cold_bytes)));
            }
            entry
        },
    )
}

fn describe_domain(domain: &DomainStatus) -> Entry<'_> {
    let notes = [
        domain.is_removed.then(|| "removed".to_owned()),
        domain.quota_bytes.map(|quota_bytes| format!("quota {}", format_bytes(quota_bytes))),
    ];
    let notes = notes.into_iter().flatten().collect();
    Entry { scope: Scope::Domain(domain.name.clone()), usage: &domain.usage, notes }
}

fn describe_vm(vm: &VmStatus) -> Entry<'_> {
    let unpooled_size = format_bytes(vm.usage.unpooled_bytes);
    let notes = [
        (!vm.is_connected).then(|| "disconnected".to_owned()),
        vm.is_drained.then(|| "drained".to_owned()),
        vm.is_command_pending.then(|| "command pending".to_owned()),
        vm.unpooled_reason.as_ref().map(|reason| {
            // The client chooses this text, so it may contain terminal control sequences.
            format!("{unpooled_size} unpooled: {}", reason.replace(char::is_control, " "))
        }),
    ];
    let notes = notes.into_iter().flatten().collect();
    Entry { scope: Scope::Vm { pid: vm.pid, name: vm.name.to_string() }, usage: &vm.usage, notes }
}

fn build_row(Entry { scope, usage, mut notes }: Entry<'_>, baseline: Option<&Baseline>) -> Row {
    let statistics = &usage.statistics;
    if statistics.poisoned_page_count > 0 {
        notes.insert(0, format!("POISONED PAGES: {}", statistics.poisoned_page_count));
    }
    let refusals = usage.refusals.iter().filter(|(_, count)| **count > 0);
    let refusals: Vec<_> =
        refusals.map(|(reason, count)| format!("{}={count}", get_variant_name(reason))).collect();
    if !refusals.is_empty() {
        notes.push(format!("refused {}", refusals.join(" ")));
    }

    let mut latency = statistics.refault_latency.clone();
    let faults = match baseline.map(|baseline| (baseline.time, baseline.statistics.get(&scope))) {
        None => statistics.refault_count.to_string(),
        Some((_, None)) => "-".to_owned(),
        // The sums of a domain and of the host fall when a VM exits.
        Some((time, Some(earlier))) => {
            for (count, earlier) in
                latency.bucket_counts.iter_mut().zip(earlier.refault_latency.bucket_counts)
            {
                *count = count.saturating_sub(earlier);
            }
            let fault_count = statistics.refault_count.saturating_sub(earlier.refault_count);
            format!("{:.0}", fault_count as f64 / time.elapsed().as_secs_f64())
        }
    };
    let format_quantile =
        |quantile| latency.get_quantile(quantile).map_or("-".to_owned(), |bound| format!("{bound:.0?}"));
    let sign = if usage.get_saved_bytes() < 0 { "-" } else { "" };
    let (name, pid) = match &scope {
        Scope::Host => ("host".to_owned(), String::new()),
        Scope::Domain(name) => (format!("  {name}"), String::new()),
        Scope::Vm { pid, name } => (format!("    {name}"), pid.to_string()),
    };
    let cells = [
        name,
        pid,
        format_bytes(statistics.resident_bytes),
        format_bytes(statistics.evicted_bytes),
        format_bytes(usage.object_bytes),
        format_bytes(statistics.spilled_bytes),
        format!("{sign}{}", format_bytes(statistics.evicted_bytes.abs_diff(usage.object_bytes))),
        faults,
        format_quantile(0.5),
        format_quantile(0.99),
        notes.join("; "),
    ];
    Row { cells }
}
