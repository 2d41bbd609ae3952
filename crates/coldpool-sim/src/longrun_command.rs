//! `coldpool-sim longrun`: runs one scenario and prints its figures as JSON lines.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use coldpool_sim::Launcher;
use coldpool_sim::longrun::{self, Scale};
use serde::Serialize;

#[derive(clap::Subcommand)]
enum Scenario {
    /// Idle tracking, Zipf accesses and VMs that arrive and leave; also draws SVG charts
    Soak {
        #[arg(long, default_value = "30m", value_parser = humantime::parse_duration)]
        duration: Duration,
        #[arg(long, value_name = "DIR", default_value = "target/soak")]
        output_dir: PathBuf,
    },
}

/// Measures compaction, descriptors and leaks, and prints JSON lines
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    scenario: Scenario,
    /// Number of VMs
    #[arg(long, global = true, value_name = "COUNT", default_value_t = 300)]
    vms: usize,
    /// Guest memory of each VM
    #[arg(long, global = true, value_name = "MIB", default_value_t = 32)]
    vm_mib: usize,
    /// The program to measure [default: coldpool next to this program]
    #[arg(long, global = true, value_name = "FILE")]
    coldpool: Option<PathBuf>,
}

fn print_json(figures: &impl Serialize) -> Result<()> {
    println!("{}", serde_json::to_string(figures)?);
    Ok(())
}

pub fn execute(arguments: &Arguments) -> Result<()> {
    let launcher = &arguments.coldpool.as_ref().map_or_else(Launcher::find_sibling, |path| Ok(Launcher::new(path)))?;
    let scale = Scale { vm_count: arguments.vms, vm_bytes: arguments.vm_mib << 20 };
    match &arguments.scenario {
        Scenario::Soak { duration, output_dir } => {
            fs::create_dir_all(output_dir)?;
            let mut samples = Vec::new();
            longrun::run_soak(launcher, scale, *duration, |sample| {
                print_json(&sample)?;
                samples.push(sample);
                longrun::draw_soak_charts(&samples, output_dir)
            })
        }
    }
}
