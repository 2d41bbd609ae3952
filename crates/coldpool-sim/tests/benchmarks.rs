//! Runs tiny forms of the benchmarks. They assert correctness and arithmetic, and no timing.
//!
//! They need the `coldpool` program and its library, which `cargo test --workspace` builds.

use std::os::unix::fs::symlink;
use std::path::Path;
use std::process::{Command, Output};
use std::{env, fs};

use coldpool_workload::{HostLayout, ORACLE_IDLE_TICKS, SavingSummary, TICKS_PER_DAY, TICKS_PER_HOUR, Trace};
use serde_json::Value;
use tempfile::TempDir;

const PROGRAM: &str = env!("CARGO_BIN_EXE_coldpool-sim");

/// Holds links to the binaries, and the results.
struct Workspace(TempDir);

impl Workspace {
    fn new() -> Self {
        let directory = tempfile::tempdir().unwrap();
        symlink(Path::new(PROGRAM).with_file_name("coldpool"), directory.path().join("coldpool")).unwrap();
        let library_path = env::current_exe().unwrap().with_file_name("libcoldpool_test.so");
        symlink(library_path, directory.path().join("libcoldpool.so")).unwrap();
        Self(directory)
    }

    fn run_command(&self, command_line: &str) -> Output {
        let mut command = Command::new(PROGRAM);
        command.args(command_line.split_whitespace()).args(["--binary-dir=.", "--output-dir=."]);
        command.current_dir(&self.0).output().unwrap()
    }

    /// Returns the tables of the benchmark's report.
    fn run_benchmark(&self, command_line: &str) -> Value {
        let output = self.run_command(command_line);
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        let name = command_line.split_whitespace().next().unwrap();
        self.read_json(&format!("{name}.json"))["section"]["tables"].take()
    }

    fn assert_refusal(&self, command_line: &str, expected_message: &str) {
        let output = self.run_command(command_line);
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && message.contains(expected_message), "{message}");
    }

    fn read_json(&self, name: &str) -> Value {
        serde_json::from_slice(&fs::read(self.0.path().join(name)).unwrap()).unwrap()
    }
}

fn get_cell(record: &Value, title: &str) -> f64 {
    let cell = record.as_array().unwrap().iter().find(|cell| cell[0] == title);
    cell.unwrap_or_else(|| panic!("{record} has no column {title:?}"))[1].as_f64().unwrap()
}

/// Returns the pages of all guests that no tick of the last four thresholds accessed, after each sample.
fn count_idle_pages(
    layout: &HostLayout,
    first_tick: u32,
    sample_count: usize,
    ticks_per_sample: usize,
) -> Vec<f64> {
    let mut counts = vec![0.0; sample_count];
    for guest in layout.generate_guests() {
        let ticks = Vec::from_iter(Trace::new(&guest, first_tick).take(sample_count * ticks_per_sample));
        for (count, sample_number) in counts.iter_mut().zip(1..) {
            let recent_ticks =
                ticks[..sample_number * ticks_per_sample].iter().rev().take(ORACLE_IDLE_TICKS as usize);
            let mut is_idle = vec![true; guest.page_count as usize];
            recent_ticks
                .flat_map(|tick| tick.iterate_pages())
                .for_each(|page| is_idle[page as usize] = false);
            *count += is_idle.iter().filter(|is_idle| **is_idle).count() as f64;
        }
    }
    counts
}

#[test]
fn a_day_checks_every_page_and_reports_the_oracle_of_its_trace() {
    let workspace = Workspace::new();
    // Constant pages, whose zstd frames all have one size.
    let pages = Vec::from_iter((1..=255).flat_map(|byte| [byte; 4096]));
    let saved_share = 1.0 - zstd::bulk::compress(&pages[..4096], 0).unwrap().len() as f64 / 4096.0;
    fs::write(workspace.0.path().join("pages.bin"), pages).unwrap();
    // 6 samples of 40 ticks, after 1 of warm-up. The backups are running.
    let command_line = "day --vms 16MiB,2x4MiB --huge-page-share 0.5 --threshold 100ms --start 3h --length 1h \
                        --warm-up 10m --pages pages.bin --control control.json";
    let layout = HostLayout { huge_page_share: 0.5, ..HostLayout::new(1, vec![4_096, 1_024, 1_024]) };
    let idle_counts = count_idle_pages(&layout, TICKS_PER_DAY + 3 * TICKS_PER_HOUR - 40, 7, 40);
    let expected_summary =
        SavingSummary::from_samples(idle_counts[1..].iter().map(|count| count * saved_share / 6_144.0));
    assert!(expected_summary.at_peak > 0.0 && expected_summary.mean < 1.0);

    for interface in ["run", "c"] {
        let host = &workspace.run_benchmark(&format!("{command_line} --interface {interface}"))[0][0];
        let get_saving = |title| 1.0 - get_cell(host, title) / 100.0;
        assert!((get_saving("Oracle p95, %") - expected_summary.at_peak).abs() < 1e-9, "{host}");
        assert!((get_saving("Oracle mean, %") - expected_summary.mean).abs() < 1e-9, "{host}");
        let expected_ratio = get_saving("Memory mean, %") / expected_summary.mean;
        assert!((get_cell(host, "Saving / oracle, mean") - expected_ratio).abs() < 1e-9, "{host}");
    }
    let plain_usage = &workspace.read_json("control.json")["plain"]["usage_samples"][0];
    assert!(plain_usage["members"][0]["anonymous_bytes"].as_u64().unwrap() >= 16 << 20);
    assert!(fs::read_to_string(workspace.0.path().join("day-1.svg")).unwrap().contains("Oracle"));
    workspace.assert_refusal(
        &format!("{command_line} --seed 2"),
        "control.json is the control of another scenario",
    );
}

#[test]
fn a_day_refuses_bad_options() {
    let workspace = Workspace::new();
    workspace.assert_refusal("day --threshold 1ms", "--threshold 1ms is not between");
    workspace.assert_refusal("day --warm-up 1m", "shorter than the oracle's 8 minutes");
    workspace.assert_refusal("day --overcommit 0 --spill-dir .", "--overcommit 0 is not between");
    workspace.assert_refusal("day --vms 4MiB --pages missing.bin", "cannot open missing.bin");
}

#[test]
fn a_wake_up_brings_back_what_it_touches_without_the_service() {
    let command_line =
        "wake-up --vm-sizes 64MiB --run-pages 4 --touched-share 0.9 --wake-ups 3 --pause 0s --kill-service";
    let tables = Workspace::new().run_benchmark(command_line);
    assert_eq!(tables[0].as_array().unwrap().len(), 2);
    for record in tables[0].as_array().unwrap() {
        // The client may release buffers meanwhile.
        assert!(get_cell(record, "Growth / touched, later") > 0.5, "{record}");
    }
}

#[test]
fn many_vms_evict_and_survive_a_restart() {
    let summary = &Workspace::new().run_benchmark("many-vms --vm-count 12 --idle-time 0s")[0][0];
    assert_eq!(get_cell(summary, "VMs"), 12.0);
    // Each client needs a thread for its faults.
    assert!(get_cell(summary, "Added tasks of an idle VM") >= 1.0, "{summary}");
}
