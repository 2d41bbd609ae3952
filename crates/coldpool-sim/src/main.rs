//! The `coldpool-sim` command: benchmarks and long-running checks that drive the `coldpool` program.

mod bench;
mod idle_command;
mod longrun_command;

use clap::Parser;

/// Measures and checks coldpool from outside, with stand-in VMs
#[derive(Parser)]
#[command(name = "coldpool-sim", version)]
enum Cli {
    Bench(bench::Arguments),
    Faults(coldpool_sim::faults::FaultsCommand),
    Longrun(longrun_command::Arguments),
    Idle(idle_command::Arguments),
    UpdateDocs(bench::docs::Arguments),
}

fn main() -> anyhow::Result<()> {
    match Cli::parse() {
        Cli::Bench(arguments) => coldpool_sim::run_interruptibly(|| bench::execute(&arguments)),
        Cli::Faults(command) => coldpool_sim::run_interruptibly(|| command.execute()),
        Cli::Longrun(arguments) => coldpool_sim::run_interruptibly(|| longrun_command::execute(&arguments)),
        Cli::Idle(arguments) => coldpool_sim::run_interruptibly(|| idle_command::execute(&arguments)),
        Cli::UpdateDocs(arguments) => bench::docs::execute(&arguments),
    }
}
