//! `coldpool demo`: pools the memory of stand-in VMs, and reads it back with the service dead.

use std::path::PathBuf;
use std::time::{Duration, Instant};
use std::{env, thread};

use anyhow::{Result, bail, ensure};
use coldpool_linux::userfaultfd::{FaultScope, OpenError, Userfaultfd};
use coldpool_testbed::{
    ContentSource, Launcher, MemoryUsage, PAGE_SIZE, ServiceSpec, SyntheticContent, Testbed, VmSpec,
    build_base, get_allocated_bytes, load_dump_specs, run_interruptibly,
};

use crate::progress::start_progress_bar;
use crate::text_table::format_bytes;

const SYNTHETIC_VM_COUNT: usize = 8;
const MAX_SYNTHETIC_VM_BYTES: usize = 256 << 20;
const EVICTION_TIMEOUT: Duration = Duration::from_secs(540);

/// Pool the memory of stand-in VMs, kill the service, and read every page back
#[derive(clap::Args)]
pub struct Arguments {
    /// Fill one VM from each raw RAM dump (*.ram) in this directory instead of using synthetic pages
    #[arg(long, value_name = "DIR")]
    dumps: Option<PathBuf>,
    /// Use this public base; repeatable. Synthetic VMs get a base of their image by default
    #[arg(long = "base", value_name = "FILE")]
    bases: Vec<PathBuf>,
    /// Let the VMs share pages in one trust domain instead of isolating them
    #[arg(long)]
    shared: bool,
}

pub fn execute(arguments: Arguments) -> Result<()> {
    run_interruptibly(|| run_demo(choose_vm_specs(&arguments)?, arguments))
}

/// Fits the guests into half of the available memory.
fn choose_vm_specs(arguments: &Arguments) -> Result<Vec<VmSpec>> {
    let mut system = sysinfo::System::new();
    system.refresh_memory();
    let cgroup_bytes = system.cgroup_limits().map_or(u64::MAX, |limits| limits.total_memory);
    let limit_bytes = usize::try_from(system.available_memory().min(cgroup_bytes) / 2)?;
    let Some(directory) = &arguments.dumps else {
        println!("Guest memory is synthetic. For real guests, see tools/mixed-corpus/build and --dumps.");
        let size_bytes = (limit_bytes / SYNTHETIC_VM_COUNT).min(MAX_SYNTHETIC_VM_BYTES);
        let specs = (0..SYNTHETIC_VM_COUNT as u64).map(|seed| {
            VmSpec::new(
                format!("guest-{seed}"),
                size_bytes,
                ContentSource::Synthetic(SyntheticContent::new(seed)),
            )
        });
        return Ok(specs.collect());
    };
    let mut specs = load_dump_specs(directory)?;
    let dump_count = specs.len();
    let mut total_bytes = 0;
    for (index, spec) in specs.iter().enumerate() {
        let path = spec.content.get_dump_path().expect("the VM was made from a dump");
        // The budget, which is at most the host's RAM, must cover the whole guest and its segments.
        total_bytes += spec.size_bytes.midpoint(get_allocated_bytes(&path.canonicalize()?)?);
        if total_bytes > limit_bytes {
            ensure!(index > 0, "{} does not fit into half of the available memory", path.display());
            specs.truncate(index);
            break;
        }
    }
    println!("Guest memory comes from {} of the {dump_count} dumps in {}.", specs.len(), directory.display());
    Ok(specs)
}

fn needs_user_mode_faults() -> Result<bool> {
    match Userfaultfd::open_with_events(FaultScope::Full) {
        Ok(_) => Ok(false),
        Err(OpenError::Denied { .. }) => {
            println!(
                "This user may not create a full userfaultfd, so the demo uses user-mode faults. \
                 Real VMs need the privilege; see `coldpool doctor`."
            );
            Ok(true)
        }
        Err(error) => bail!(error),
    }
}

fn run_demo(mut specs: Vec<VmSpec>, mut arguments: Arguments) -> Result<()> {
    let uses_user_mode_faults = needs_user_mode_faults()?;
    for spec in &mut specs {
        spec.uses_user_mode_faults = uses_user_mode_faults;
    }
    let (domains, description) = if arguments.shared {
        (&["demo"][..], "in one trust domain")
    } else {
        (&[][..], "that are isolated")
    };
    println!("\n1. Starting a service and {} stand-in VMs {description}", specs.len());
    let launcher = Launcher::new(env::current_exe()?);
    let base_directory = tempfile::tempdir()?;
    if arguments.dumps.is_none() && arguments.bases.is_empty() {
        arguments.bases.push(base_directory.path().join("image.base"));
        build_base(&launcher, 0, 0..specs[0].size_bytes / PAGE_SIZE, &arguments.bases[0])?;
    }
    let base_bytes: usize =
        arguments.bases.iter().map(|path| get_allocated_bytes(path)).sum::<Result<_, _>>()?;
    let budget_bytes = Testbed::compute_unconstrained_budget(&specs) + base_bytes;
    let mut service_spec = ServiceSpec::new(budget_bytes, domains);
    service_spec.add_bases(&arguments.bases);
    let mut testbed = Testbed::start(&launcher, service_spec, specs)?;
    let base_size = format_bytes(testbed.service.get_status()?.base_bytes);
    println!("   Public bases take {base_size}, which the figures below include.");
    println!("   Runtime directory: {}", testbed.service.get_runtime_directory().display());
    let fill_report = testbed.fleet.fill_all()?;
    let non_zero_bytes = fill_report.non_zero_page_count * PAGE_SIZE;
    testbed.attach_all()?;
    println!("   The guests hold {} in non-zero pages.", format_bytes(non_zero_bytes));
    print_memory(&testbed.measure_memory()?);

    println!("\n2. Evicting every page");
    evict_guests(&mut testbed, fill_report.written_page_count, non_zero_bytes)?;

    println!("\n3. Killing the service with SIGKILL, then reading every page back");
    testbed.service.kill();
    let page_count = verify_guests(&mut testbed)?;
    print_memory(&testbed.measure_memory()?);

    println!("\n4. Restarting the service and evicting again");
    testbed.service.restart()?;
    let vm_count = testbed.fleet.len();
    testbed.service.wait_for_recovery(vm_count, Duration::from_secs(60))?;
    println!("   All {vm_count} VMs reconnected by themselves.");
    evict_guests(&mut testbed, page_count, non_zero_bytes)?;
    verify_guests(&mut testbed).map(drop)
}

fn evict_guests(testbed: &mut Testbed, page_count: usize, non_zero_bytes: usize) -> Result<()> {
    let progress_bar = start_progress_bar("  ", page_count * PAGE_SIZE);
    let Testbed { fleet, service, .. } = testbed;
    let start = Instant::now();
    let (evicted_page_count, elapsed) = thread::scope(|scope| {
        let eviction =
            scope.spawn(|| fleet.evict_all(EVICTION_TIMEOUT).map(|count| (count, start.elapsed())));
        while !eviction.is_finished() {
            if let Ok(status) = service.get_status() {
                progress_bar.set_position(status.usage.statistics.evicted_bytes as u64);
            }
            thread::sleep(Duration::from_millis(100));
        }
        progress_bar.finish_and_clear();
        eviction.join().expect("the eviction thread does not panic")
    })?;
    println!("   {} left RAM in {elapsed:.1?}.", format_bytes(evicted_page_count * PAGE_SIZE));
    let start = Instant::now();
    testbed.service.compact(EVICTION_TIMEOUT)?;
    println!("   `coldpool compact` moved them to the dense tier in {:.1?}.", start.elapsed());
    let usage = measure_memory_between_rounds(testbed)?;
    print_memory(&usage);
    println!(
        "   Ratio: {:.2} (non-zero guest pages over host memory)",
        non_zero_bytes as f64 / usage.get_total_bytes() as f64
    );
    Ok(())
}

/// The copies of a compaction round exist beside their sources, so a measurement during one is repeated.
fn measure_memory_between_rounds(testbed: &mut Testbed) -> Result<MemoryUsage> {
    loop {
        let status = testbed
            .service
            .wait_for_status(EVICTION_TIMEOUT, |status| status.compaction.active_round_count == 0)?;
        let usage = testbed.measure_memory_when_stable()?;
        let rounds = testbed.service.get_status()?.compaction;
        if rounds.active_round_count == 0
            && rounds.finished_round_count == status.compaction.finished_round_count
        {
            return Ok(usage);
        }
    }
}

fn verify_guests(testbed: &mut Testbed) -> Result<usize> {
    let start = Instant::now();
    let page_count = testbed.fleet.verify_all()?;
    println!("   Checked all {page_count} pages in {:.1?}: every byte is right.", start.elapsed());
    Ok(page_count)
}

fn print_memory(usage: &MemoryUsage) {
    println!(
        "   Host memory as the kernel counts it: {}\n     \
         anonymous {}, segments and bases {}, page tables {}, kernel objects about {}",
        format_bytes(usage.get_total_bytes()),
        format_bytes(usage.anonymous_bytes),
        format_bytes(usage.memfd_bytes),
        format_bytes(usage.page_table_bytes),
        format_bytes(usage.kernel_estimate_bytes),
    );
}
