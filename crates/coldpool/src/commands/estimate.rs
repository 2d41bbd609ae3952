//! `coldpool estimate`: reports what the pool would save on the given guests.

use std::collections::HashSet;
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, ensure};
use coldpool_protocol::footprint::get_segment_limit;
use coldpool_segment::{
    Base, CompressionProfile, MAX_BASES, MAX_OPEN_SEGMENTS, PAGE_SIZE, PlacementLimits, SegmentFormat,
};
use coldpool_service::Config;
use rayon::prelude::*;
use serde::Serialize;

use crate::estimate::{Capacity, CapacityModel, DomainPlan, DumpContent, measure_stored_bytes};
use crate::input::{PageFile, open_dump};
use crate::progress::start_progress_bar;
use crate::text_table::{Column, format_bytes, format_table};
use crate::units::{Amount, get_host_memory_bytes, parse_percentage};

/// Predict the saving and the VMs per host from RAM dumps
///
/// Deduplicates and compresses the dumps with the service's encoder: as one trust domain and as one domain
/// each, at the profile of eviction (first pass) and of compaction (settled). Zero pages count in no ratio.
/// It needs no service, uses every CPU, and needs 2% of the non-zero data and 10 MiB per CPU in memory,
/// besides the bases.
#[derive(clap::Args)]
pub struct Arguments {
    /// RAM of one guest: the ELF file of `virsh dump --memory-only` or dump-guest-memory, or a raw memory-backend-file
    #[arg(value_name = "DUMP", required = true)]
    dump_paths: Vec<PathBuf>,
    /// A public base that the service would load; may be repeated
    #[arg(long = "base", value_name = "FILE")]
    base_paths: Vec<PathBuf>,
    /// Memory for VMs on the planned host: a size, or a percentage of this host's RAM
    #[arg(long, value_name = "SIZE", default_value = "100%")]
    budget: Amount,
    /// Part of each guest's memory that is cold; the observe mode measures it
    #[arg(long, value_name = "PERCENTAGE", default_value = "60%", value_parser = parse_percentage)]
    cold: f64,
    /// Print the figures as JSON
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct Report {
    guest_count: usize,
    guest_bytes: usize,
    non_zero_bytes: usize,
    base_bytes: usize,
    budget_bytes: usize,
    cold_fraction: f64,
    without_pool: Capacity,
    one_domain: Layout,
    domain_per_guest: Layout,
}

/// The result for one assignment of guests to domains.
#[derive(Serialize)]
struct Layout {
    unique_bytes: usize,
    first_pass: Stage,
    settled: Stage,
}

#[derive(Serialize)]
struct Stage {
    stored_bytes: usize,
    #[serde(flatten)]
    capacity: Capacity,
}

pub fn execute(arguments: Arguments) -> anyhow::Result<()> {
    let dumps = open_dumps(&arguments.dump_paths)?;
    let bases = load_bases(&arguments.base_paths)?;
    let guest_bytes = dumps.iter().map(PageFile::get_size).sum();
    let contents = {
        let progress = start_progress_bar("reading", guest_bytes);
        dumps.par_iter().map(|dump| DumpContent::scan(dump, &progress)).collect::<io::Result<Vec<_>>>()?
    };
    let model = CapacityModel {
        budget_bytes: arguments.budget.resolve_bytes(get_host_memory_bytes()),
        base_bytes: bases.iter().map(|base| base.get_header().get_size()).sum(),
        cold_fraction: arguments.cold,
        guest_count: dumps.len(),
        guest_bytes,
        non_zero_bytes: contents.iter().map(|content| content.get_non_zero_bytes()).sum(),
    };
    ensure!(model.non_zero_bytes > 0, "the dumps contain only zeros");
    let one_domain =
        measure_layout(false, &dumps, &bases, &[DomainPlan::new(&contents, 0..dumps.len())], &model)?;
    let plans: Vec<_> =
        (0..dumps.len()).into_par_iter().map(|index| DomainPlan::new(&contents, index..index + 1)).collect();
    let report = Report {
        guest_count: model.guest_count,
        guest_bytes,
        non_zero_bytes: model.non_zero_bytes,
        base_bytes: model.base_bytes,
        budget_bytes: model.budget_bytes,
        cold_fraction: model.cold_fraction,
        without_pool: model.compute_without_pool(),
        one_domain,
        domain_per_guest: measure_layout(true, &dumps, &bases, &plans, &model)?,
    };
    let text = if arguments.json { serde_json::to_string_pretty(&report)? } else { format_report(&report) };
    Ok(writeln!(io::stdout(), "{text}")?)
}

fn open_dumps(paths: &[PathBuf]) -> anyhow::Result<Vec<PageFile>> {
    let mut inodes = HashSet::new();
    let mut open_new_dump = |path: &PathBuf| {
        let metadata = path.metadata()?;
        ensure!(
            inodes.insert((metadata.dev(), metadata.ino())),
            "given twice, which would overstate the sharing"
        );
        open_dump(path)
    };
    paths.iter().map(|path| open_new_dump(path).with_context(|| path.display().to_string())).collect()
}

fn load_bases(paths: &[PathBuf]) -> anyhow::Result<Vec<Arc<Base>>> {
    let load_base = |path: &PathBuf| anyhow::Ok(Base::open_file(path)?.load_into_memory()?.map()?);
    let results = paths.par_iter().map(|path| load_base(path).with_context(|| path.display().to_string()));
    let mut bases = results.collect::<anyhow::Result<Vec<_>>>()?;
    // The service stores equal bases once.
    let mut ids = HashSet::new();
    bases.retain(|base| ids.insert(base.get_id()));
    ensure!(bases.len() <= MAX_BASES, "{} bases exceed the limit of {MAX_BASES}", bases.len());
    Ok(bases)
}

fn measure_layout(
    is_isolated: bool,
    dumps: &[PageFile],
    bases: &[Arc<Base>],
    plans: &[DomainPlan],
    model: &CapacityModel,
) -> io::Result<Layout> {
    let label = if is_isolated { "one domain each" } else { "one domain" };
    let page_count: usize = plans.iter().map(DomainPlan::get_page_count).sum();
    // An isolated VM limits the size of its segments, and the budget that of all.
    let config = Config::new(Path::new(""), model.budget_bytes, Vec::new());
    let vm_limit = if is_isolated { get_segment_limit(model.guest_bytes / dumps.len()) } else { usize::MAX };
    let measure_stage = |stage_label, profile, max_bytes: usize| {
        let limits = PlacementLimits {
            format: SegmentFormat::Records,
            max_segment_bytes: config.get_max_segment_bytes(is_isolated).min(vm_limit),
            max_open_count: if profile == CompressionProfile::Dense { MAX_OPEN_SEGMENTS } else { 1 },
            fast_record_bytes: (max_bytes / page_count.max(1)).min(PAGE_SIZE),
        };
        let progress = start_progress_bar(format!("{label}, {stage_label}"), page_count * PAGE_SIZE);
        let sizes = plans
            .par_iter()
            .map(|plan| measure_stored_bytes(dumps, bases, plan, (profile, limits), &progress));
        let stored_bytes = sizes.sum::<io::Result<usize>>()?.min(max_bytes);
        io::Result::Ok(Stage { stored_bytes, capacity: model.compute_with_pool(stored_bytes, page_count) })
    };
    let first_pass = measure_stage("first pass", CompressionProfile::Fast, usize::MAX)?;
    // The service discards a dense copy that is larger.
    let settled = measure_stage("settled", CompressionProfile::Dense, first_pass.stored_bytes)?;
    Ok(Layout { unique_bytes: page_count * PAGE_SIZE, first_pass, settled })
}

fn format_report(report: &Report) -> String {
    use Column::{Number, Text};
    let format_row =
        |label: String, unique_bytes, stored_bytes: usize, capacity: &Capacity, share_for_vms: f64| {
            let gain =
                report.without_pool.bytes_per_vm as f64 / capacity.bytes_per_vm as f64 * share_for_vms - 1.0;
            [
                label,
                format_bytes(unique_bytes),
                format_bytes(stored_bytes),
                format!("{:.2}", report.non_zero_bytes as f64 / stored_bytes as f64),
                format_bytes(capacity.bytes_per_vm),
                capacity.vm_count.to_string(),
                format!("{:+.0}%", gain * 100.0),
                format_bytes(capacity.spill_bytes),
            ]
        };
    let non_zero_bytes = report.non_zero_bytes;
    let mut rows = vec![format_row(
        "without the pool".to_owned(),
        non_zero_bytes,
        non_zero_bytes,
        &report.without_pool,
        1.0,
    )];
    for (label, layout) in [("one domain", &report.one_domain), ("one domain each", &report.domain_per_guest)]
    {
        for (stage_label, stage) in [("first pass", &layout.first_pass), ("settled", &layout.settled)] {
            rows.push(format_row(
                format!("{label}, {stage_label}"),
                layout.unique_bytes,
                stage.stored_bytes,
                &stage.capacity,
                (1.0 - report.base_bytes as f64 / report.budget_bytes as f64).max(0.0),
            ));
        }
    }
    let titles = ["UNIQUE", "STORED", "RATIO", "RAM PER VM", "VMS PER HOST", "GAIN", "SPILL SPACE"];
    let columns = std::array::from_fn(|index| if index == 0 { Text("") } else { Number(titles[index - 1]) });
    let base_note = match report.base_bytes {
        0 => String::new(),
        bytes => format!(
            "\nThe bases take {} once per host, which counts only in VMS PER HOST and GAIN.",
            format_bytes(bytes)
        ),
    };
    format!(
        "Guests: {}, with {} of memory, of which {} is not zero.\n\n{}\n\n\
         UNIQUE, STORED and RATIO cover every non-zero page. The other columns include the pool's overhead and\n\
         assume a budget of {} (--budget) and that {:.0}% of each guest is cold (--cold).{base_note}",
        report.guest_count,
        format_bytes(report.guest_bytes),
        format_bytes(non_zero_bytes),
        format_table(columns, rows),
        format_bytes(report.budget_bytes),
        report.cold_fraction * 100.0,
    )
}
