//! `coldpool-sim wake-up`: times a repeated request to fully evicted VMs, against plain memory.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use std::{fs, hint, iter, thread};

use anyhow::{Result, ensure};
use coldpool_sim::{ServiceSpec, Testbed};
use coldpool_workload::RequestModel;

use crate::bench::MIB;
use crate::bench::report::{Record, Report, record};
use crate::guest_host::usage::{measure_steal, measure_usage};
use crate::guest_host::vm::{VmCommand, VmSpec};
use crate::guest_host::{
    HostArguments, Interface, PageSource, Pool, REPLY_TIMEOUT, Vms, compute_size_bytes, parse_page_count,
    parse_share,
};

/// The wake-ups from this index on count as repeated.
const FIRST_REPEATED_INDEX: usize = 2;

/// Times a request that touches mostly the same pages each time, on VMs that are fully evicted before each one
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    host: HostArguments,
    #[arg(long, value_delimiter = ',', default_value = "run,c")]
    interfaces: Vec<Interface>,
    #[arg(long, default_value_t = 1)]
    seed: u32,
    /// Each size is measured by itself
    #[arg(long, value_name = "SIZES", value_delimiter = ',', default_value = "256MiB,2GiB", value_parser = parse_page_count)]
    vm_sizes: Vec<u32>,
    /// VMs that wake at once
    #[arg(long, value_name = "COUNT", default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..=10_000))]
    vm_count: u32,
    /// Lengths of the runs of adjacent pages; each is measured by itself
    #[arg(long, value_name = "COUNTS", value_delimiter = ',', default_value = "4,256", value_parser = clap::value_parser!(u32).range(1..))]
    run_pages: Vec<u32>,
    /// Share of a VM's memory that a request touches
    #[arg(long, value_name = "SHARE", default_value_t = 0.1, value_parser = parse_share)]
    touched_share: f64,
    /// Share of a request's pages that all requests touch. With 0, whatever is prefetched is a wrong guess
    #[arg(long, value_name = "SHARE", default_value_t = 0.9, value_parser = parse_share)]
    repeated_share: f64,
    #[arg(long, value_name = "COUNT", default_value_t = 7, value_parser = clap::value_parser!(u16).range(3..))]
    wake_ups: u16,
    /// The idle time before each request, and between it and the measurement of resident memory
    #[arg(long, value_name = "DURATION", default_value = "1s", value_parser = humantime::parse_duration)]
    pause: Duration,
    /// The VMs' idle threshold. Eviction is explicit, and does not wait for it
    #[arg(long, value_name = "DURATION", default_value = "120s", value_parser = humantime::parse_duration)]
    threshold: Duration,
    /// Use pages of 4 KiB
    #[arg(long)]
    no_huge_pages: bool,
    /// Kill the service before each request, and restart it afterwards
    #[arg(long)]
    kill_service: bool,
    /// Threads that compete for the cores during each request
    #[arg(long, value_name = "COUNT", default_value_t = 0)]
    busy_threads: u16,
}

/// Means over the VMs.
struct WakeUp {
    plain_seconds: f64,
    pooled_seconds: f64,
    resident_bytes_before: f64,
    grown_bytes: f64,
}

pub fn execute(arguments: &Arguments) -> Result<()> {
    fs::create_dir_all(&arguments.host.output_dir)?;
    let mut records = Vec::new();
    for &page_count in &arguments.vm_sizes {
        for &run_pages in &arguments.run_pages {
            let Arguments { touched_share, repeated_share, .. } = *arguments;
            let model = RequestModel { touched_share, repeated_share, run_pages };
            ensure!(
                model.count_runs(page_count) > 0,
                "--touched-share {touched_share} of {page_count} pages is less than one run of {run_pages}"
            );
            for &interface in &arguments.interfaces {
                eprintln!("waking {page_count} pages in runs of {run_pages} through {interface:?}");
                let (wake_ups, steal_percent) =
                    measure_steal(|| measure_wake_ups(arguments, interface, page_count, model))?;
                let record = summarize_wake_ups(interface, page_count, model, &wake_ups);
                records.push([record, record! { "Steal, %" => steal_percent }].concat());
            }
        }
    }
    Report::new("wake-up", records.into())?.publish(&arguments.host.output_dir)
}

fn measure_wake_ups(
    arguments: &Arguments,
    interface: Interface,
    page_count: u32,
    model: RequestModel,
) -> Result<Vec<WakeUp>> {
    let specs = Vec::from_iter((0..arguments.vm_count).map(|index| VmSpec {
        name: format!("vm{index}"),
        page_count,
        has_huge_pages: !arguments.no_huge_pages,
        source: PageSource {
            path: arguments.host.pages_path.clone(),
            seed: u64::from(arguments.seed) << 16 | u64::from(index),
        },
    }));
    let budget_bytes =
        Testbed::compute_budget_for_sizes(iter::repeat_n(compute_size_bytes(page_count), specs.len()));
    let mut pool = arguments.host.start_pool(interface, ServiceSpec::new(budget_bytes, &[""; 0]))?;
    let mut plain_vms = Vms::start(&specs, None, arguments.threshold)?;
    let mut pooled_vms = Vms::start(&specs, Some(&pool), arguments.threshold)?;
    let pids = pooled_vms.get_pids();
    let measure_resident_bytes = || {
        thread::sleep(arguments.pause);
        anyhow::Ok(measure_usage(&pids, &[], None)?.total.anonymous_bytes as f64 / pids.len() as f64)
    };
    plain_vms.execute::<()>(&VmCommand::Fill)?;
    pooled_vms.execute::<()>(&VmCommand::Fill)?;
    let mut wake_ups = Vec::new();
    for request_index in 0..arguments.wake_ups.into() {
        let request = VmCommand::ServeRequest { model, request_index };
        evict_and_settle(&mut pool, &mut pooled_vms)?;
        let plain_seconds = time_request(&mut plain_vms, &request, arguments.busy_threads)?;
        if arguments.kill_service {
            pool.service.kill();
        }
        let resident_bytes_before = measure_resident_bytes()?;
        let pooled_seconds = time_request(&mut pooled_vms, &request, arguments.busy_threads)?;
        let grown_bytes = measure_resident_bytes()? - resident_bytes_before;
        wake_ups.push(WakeUp { plain_seconds, pooled_seconds, resident_bytes_before, grown_bytes });
        if arguments.kill_service {
            pool.service.restart()?;
            pool.service.wait_for_recovery(pids.len(), REPLY_TIMEOUT)?;
        }
    }
    pooled_vms.execute::<()>(&VmCommand::Verify)?;
    Ok(wake_ups)
}

/// Also waits until compaction has no round, so that the cores are idle.
fn evict_and_settle(pool: &mut Pool, vms: &mut Vms) -> Result<()> {
    pool.evict_vms(vms)?;
    pool.service.wait_for_status(REPLY_TIMEOUT, |status| status.compaction.active_round_count == 0).map(drop)
}

/// Returns the mean seconds of the VMs.
fn time_request(vms: &mut Vms, request: &VmCommand, busy_thread_count: u16) -> Result<f64> {
    let is_finished = AtomicBool::new(false);
    let durations: Vec<Duration> = thread::scope(|scope| {
        for _ in 0..busy_thread_count {
            scope.spawn(|| {
                while !is_finished.load(Ordering::Relaxed) {
                    hint::spin_loop();
                }
            });
        }
        let result = vms.execute(request);
        is_finished.store(true, Ordering::Relaxed);
        result
    })?;
    Ok(durations.iter().sum::<Duration>().as_secs_f64() / durations.len() as f64)
}

fn summarize_wake_ups(
    interface: Interface,
    page_count: u32,
    model: RequestModel,
    wake_ups: &[WakeUp],
) -> Record {
    let sort_repeated = |get_value: fn(&WakeUp) -> f64| {
        let mut values = Vec::from_iter(wake_ups[FIRST_REPEATED_INDEX..].iter().map(get_value));
        values.sort_by(f64::total_cmp);
        values
    };
    let find_median = |get_value| sort_repeated(get_value)[(wake_ups.len() - FIRST_REPEATED_INDEX) / 2];
    let find_maximum = |get_value| sort_repeated(get_value)[wake_ups.len() - FIRST_REPEATED_INDEX - 1];
    let plain_seconds = find_median(|wake_up| wake_up.plain_seconds);
    let touched_bytes = compute_size_bytes(model.count_runs(page_count) * model.run_pages) as f64;
    record! {
        "VM, MiB" => compute_size_bytes(page_count) as f64 / MIB,
        "Run, pages" => model.run_pages,
        "Interface" => interface,
        "Plain memory, ms" => 1e3 * plain_seconds,
        "First, ms" => 1e3 * wake_ups[0].pooled_seconds,
        "Second, ms" => 1e3 * wake_ups[1].pooled_seconds,
        "Later, ms" => 1e3 * find_median(|wake_up| wake_up.pooled_seconds),
        "Later / plain" => find_median(|wake_up| wake_up.pooled_seconds) / plain_seconds,
        "Slowest later / plain" => find_maximum(|wake_up| wake_up.pooled_seconds) / plain_seconds,
        "Growth / touched, first" => wake_ups[0].grown_bytes / touched_bytes,
        "Growth / touched, later" => find_maximum(|wake_up| wake_up.grown_bytes) / touched_bytes,
        "Resident before, MiB" => find_maximum(|wake_up| wake_up.resident_bytes_before) / MIB,
    }
}
