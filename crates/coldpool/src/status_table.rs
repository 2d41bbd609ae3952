//! Turns the status model into the text that `status` and `top` show.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::time::Duration;

use coldpool_operator::{BaseState, DomainStatus, HostStatus, Usage, VmStatus};
use coldpool_protocol::{ClientStatistics, DomainName, EvictionMode, LatencyHistogram, VmName};

use crate::peak_sizing::{describe_load, format_share};
use crate::text_table::{Column, format_bytes, format_table};

const COLUMN_COUNT: usize = 12;
/// Characters of a name that a row shows; the JSON has the whole name.
const MAX_NAME_WIDTH: usize = 48;

/// What a row describes. It identifies the row across two statuses.
#[derive(Clone, PartialEq, Eq, Hash)]
pub enum Scope {
    Host,
    Domain(DomainName),
    Vm { pid: u32, name: VmName },
}

/// The order of the VMs within a domain.
#[derive(Clone, Copy, Debug, Default)]
pub enum Order {
    #[default]
    Name,
    Faults,
    Resident,
    Saved,
}

impl Order {
    pub fn get_next(self) -> Self {
        match self {
            Self::Name => Self::Faults,
            Self::Faults => Self::Resident,
            Self::Resident => Self::Saved,
            Self::Saved => Self::Name,
        }
    }
}

/// The counters of an earlier status, from which rates are computed.
pub struct Baseline {
    age: Duration,
    instance_id: u32,
    usages: HashMap<Scope, Usage>,
}

impl Baseline {
    /// Returns `None` if a client's first report has since added the counts of its whole life, or a restart has
    /// dropped those of exited VMs from a sum.
    fn get_comparable_usage(&self, scope: &Scope, current: &Usage, instance_id: u32) -> Option<&Usage> {
        self.usages
            .get(scope)
            .filter(|_| instance_id == self.instance_id || !matches!(scope, Scope::Host | Scope::Domain(_)))
            .filter(|usage| usage.unreported_client_count <= current.unreported_client_count)
    }

    pub fn new(status: &HostStatus, age: Duration) -> Self {
        let mut usages = HashMap::from([(Scope::Host, status.usage.clone())]);
        for domain in &status.domains {
            usages.insert(Scope::Domain(domain.name.clone()), domain.usage.clone());
            usages.extend(domain.vms.iter().map(|vm| (get_vm_scope(vm), vm.usage.clone())));
        }
        Self { age, instance_id: status.instance_id, usages }
    }
}

pub struct Row {
    pub scope: Scope,
    /// Pages are on disk or were lost.
    pub needs_attention: bool,
    sort_key: i128,
    cells: [String; COLUMN_COUNT],
}

pub struct StatusTable<'a> {
    pub rows: Vec<Row>,
    baseline: Option<&'a Baseline>,
    instance_id: u32,
    order: Order,
    is_observing: bool,
}

/// The lines above the table.
pub fn describe_host(status: &HostStatus) -> [String; 4] {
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
        format!(
            "{} available before any VM spills; a VM of up to {} is admissible",
            format_bytes(status.available_bytes),
            format_bytes(status.admissible_bytes),
        ),
        describe_load(status),
    ]
}

/// The name that the JSON gives to a unit variant, so that every output uses the same one.
pub fn get_variant_name(variant: impl serde::Serialize) -> String {
    serde_plain::to_string(&variant).expect("a unit variant serializes as its name")
}

impl<'a> StatusTable<'a> {
    /// With a `baseline`, the fault columns cover the time since then; without, each VM's lifetime.
    pub fn new(status: &HostStatus, baseline: Option<&'a Baseline>, order: Order) -> Self {
        let is_observing = status.eviction_mode == EvictionMode::Observe;
        let mut table =
            Self { rows: Vec::new(), baseline, instance_id: status.instance_id, order, is_observing };
        table.add_row(Scope::Host, &status.usage, list_host_notes(status));
        for domain in &status.domains {
            table.add_row(Scope::Domain(domain.name.clone()), &domain.usage, list_domain_notes(domain));
            let first_vm_index = table.rows.len();
            for vm in &domain.vms {
                table.add_row(get_vm_scope(vm), &vm.usage, list_vm_notes(vm, domain));
            }
            table.rows[first_vm_index..]
                .sort_by_cached_key(|row| (Reverse(row.sort_key), row.cells[..2].to_vec()));
        }
        table
    }

    /// The header, then exactly one line per row.
    pub fn format_text(&self) -> String {
        use Column::{Number, Text};
        let columns = [
            Text("NAME"),
            Number("PID"),
            Number("RESIDENT"),
            Number("EVICTED"),
            Number("STORED"),
            Number("SPILLED"),
            Number("SAVED"),
            Number(if self.baseline.is_some() { "FAULTS/S" } else { "FAULTS" }),
            Number("P50"),
            Number("P99"),
            Number("STALL"),
            Text("NOTES"),
        ];
        format_table(columns, self.rows.iter().map(|row| row.cells.clone()))
    }

    fn add_row(&mut self, scope: Scope, usage: &Usage, notes: Vec<Option<String>>) {
        let statistics = &usage.statistics;
        let (fault_figure, latency) = self.measure_faults(&scope, usage);
        let format_quantile =
            |quantile| latency.get_quantile(quantile).map_or("-".to_owned(), |bound| format!("{bound:.0?}"));
        let sign = if usage.get_saved_bytes() < 0 { "-" } else { "" };
        let (name, pid) = match &scope {
            Scope::Host => ("host".to_owned(), String::new()),
            Scope::Domain(name) => (format!("  {}", shorten_name(name.as_str())), String::new()),
            Scope::Vm { pid, name } => (format!("    {}", shorten_name(name.as_str())), pid.to_string()),
        };
        let notes: Vec<_> = notes.into_iter().chain(self.list_usage_notes(usage)).flatten().collect();
        let cells = [
            name,
            pid,
            format_bytes(statistics.resident_bytes),
            format_bytes(statistics.evicted_bytes),
            format_bytes(usage.object_bytes),
            format_bytes(statistics.spilled_bytes),
            format!(
                "{sign}{}",
                format_bytes(usage.get_saved_bytes().unsigned_abs().try_into().unwrap_or(usize::MAX))
            ),
            fault_figure.map_or("-".to_owned(), |figure| figure.to_string()),
            format_quantile(0.5),
            format_quantile(0.99),
            self.format_stall(&scope, usage),
            remove_control_characters(&notes.join("; ")),
        ];
        let sort_key = match self.order {
            Order::Name => 0,
            Order::Faults => fault_figure.unwrap_or(0),
            Order::Resident => statistics.resident_bytes as i128,
            Order::Saved => usage.get_saved_bytes(),
        };
        let needs_attention = statistics.spilled_bytes > 0 || statistics.poisoned_page_count > 0;
        self.rows.push(Row { scope, needs_attention, sort_key, cells });
    }

    /// Returns the count or rate of refaults, unless the baseline lacks `scope`, and their latencies.
    fn measure_faults(&self, scope: &Scope, usage: &Usage) -> (Option<i128>, LatencyHistogram) {
        let current = &usage.statistics;
        let mut latency = current.refault_latency.clone();
        let Some(baseline) = self.baseline else { return (Some(current.refault_count.into()), latency) };
        let Some(earlier) =
            baseline.get_comparable_usage(scope, usage, self.instance_id).map(|usage| &usage.statistics)
        else {
            return (None, LatencyHistogram::default());
        };
        for (count, earlier_count) in
            latency.bucket_counts.iter_mut().zip(earlier.refault_latency.bucket_counts)
        {
            *count = count.saturating_sub(earlier_count);
        }
        let fault_count = u128::from(current.refault_count.saturating_sub(earlier.refault_count));
        (Some((fault_count * 1000).div_ceil(baseline.age.as_millis().max(1)).cast_signed()), latency)
    }

    /// The total stall time, or its percentage of the time since the baseline.
    fn format_stall(&self, scope: &Scope, usage: &Usage) -> String {
        let get_stall_time =
            |usage: &Usage| Duration::from_micros(usage.extended_statistics.stall_microseconds);
        let Some(baseline) = self.baseline else {
            return format!("{:.2}s", get_stall_time(usage).as_secs_f64());
        };
        baseline.get_comparable_usage(scope, usage, self.instance_id).map_or("-".to_owned(), |earlier| {
            let stall_time = get_stall_time(usage).saturating_sub(get_stall_time(earlier));
            format_share(stall_time.div_duration_f64(baseline.age.max(Duration::from_millis(1))))
        })
    }

    fn list_usage_notes(&self, usage: &Usage) -> [Option<String>; 3] {
        let ClientStatistics { poisoned_page_count, observed_cold_bytes, .. } = usage.statistics;
        let refusals = usage.refusals.iter().filter(|(_, count)| **count > 0);
        let refusals: Vec<_> =
            refusals.map(|(reason, count)| format!("{}={count}", get_variant_name(reason))).collect();
        [
            (poisoned_page_count > 0).then(|| format!("POISONED PAGES: {poisoned_page_count}")),
            self.is_observing.then(|| format!("{} cold", format_bytes(observed_cold_bytes))),
            (!refusals.is_empty()).then(|| format!("refused {}", refusals.join(" "))),
        ]
    }
}

/// Text that a client chose may contain terminal control sequences.
pub fn remove_control_characters(text: &str) -> String {
    text.replace(char::is_control, " ")
}

fn get_vm_scope(vm: &VmStatus) -> Scope {
    Scope::Vm { pid: vm.pid, name: vm.name.clone() }
}

fn shorten_name(name: &str) -> String {
    let ellipsis = if name.chars().count() > MAX_NAME_WIDTH { "…" } else { "" };
    format!("{name:.MAX_NAME_WIDTH$}{ellipsis}")
}

fn list_host_notes(host: &HostStatus) -> Vec<Option<String>> {
    let unknown_size = format_bytes(host.unknown_client_bytes);
    let mut notes = vec![
        (host.usage.object_bytes > 0).then(|| {
            format!(
                "{} fast, {} dense",
                format_bytes(host.usage.fast_bytes),
                format_bytes(host.usage.dense_bytes)
            )
        }),
        (host.usage.spilled_record_bytes > 0)
            .then(|| format!("{} on disk", format_bytes(host.usage.spill_used_bytes))),
        (host.base_bytes > 0).then(|| format!("{} in bases", format_bytes(host.base_bytes))),
        (host.unknown_client_bytes > 0).then(|| format!("{unknown_size} charged for unknown clients")),
        host.spill_error.as_ref().map(|error| format!("CANNOT SPILL: {error}")),
    ];
    notes.extend(host.bases.iter().map(|base| {
        let name = base.path.as_ref().or(base.id.as_ref())?;
        let cause = base.error.as_ref().map(|error| format!(": {error}")).unwrap_or_default();
        Some(match base.state {
            BaseState::Loaded => {
                format!(
                    "base {name} takes {} and saves {}",
                    format_bytes(base.size_bytes),
                    format_bytes(base.saved_bytes)
                )
            }
            state => format!("base {name} {}{cause}", get_variant_name(state)),
        })
    }));
    notes
}

fn list_domain_notes(domain: &DomainStatus) -> Vec<Option<String>> {
    vec![
        domain.is_removed.then(|| "removed".to_owned()),
        Some(if domain.isolate_vms { "isolates its VMs" } else { "shares pages" }.to_owned()),
        domain.quota_bytes.map(|quota_bytes| format!("quota {}", format_bytes(quota_bytes))),
    ]
}

fn list_vm_notes(vm: &VmStatus, domain: &DomainStatus) -> Vec<Option<String>> {
    let min_resident_bytes = vm.policy.min_resident_bytes.filter(|byte_count| *byte_count > 0);
    vec![
        // A VM keeps the isolation that its domain had when it attached.
        (vm.is_isolated != domain.isolate_vms)
            .then(|| if vm.is_isolated { "isolated" } else { "NOT ISOLATED" }.to_owned()),
        vm.memory_wait_reason.as_ref().map(|reason| format!("WAITING FOR MEMORY ({reason})")),
        (!vm.is_connected).then(|| "disconnected".to_owned()),
        vm.is_drained.then(|| "drained".to_owned()),
        vm.is_command_pending.then(|| "command pending".to_owned()),
        min_resident_bytes.map(|byte_count| format!("min resident {}", format_bytes(byte_count))),
        vm.unpooled_reason
            .as_ref()
            .map(|reason| format!("{} unpooled: {reason}", format_bytes(vm.usage.unpooled_bytes))),
        vm.eviction_blocker.as_ref().map(|blocker| format!("not evicting: {blocker}")),
    ]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn host_has_no_rate_across_a_restart() {
        let mut status = HostStatus::default();
        let baseline = Baseline::new(&status, Duration::from_secs(1));
        status.usage.statistics.refault_count = 7;
        for (instance_id, expected) in [(0, Some(7)), (1, None)] {
            status.instance_id = instance_id;
            let table = StatusTable::new(&status, Some(&baseline), Order::Name);
            assert_eq!(table.measure_faults(&Scope::Host, &status.usage).0, expected);
        }
    }
}
