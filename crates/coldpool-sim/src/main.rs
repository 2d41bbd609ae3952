//! The `coldpool-sim` command: benchmarks and long-running checks that drive the `coldpool` program.

mod bench;
mod day;
mod guest_host;
mod idle_command;
mod longrun_command;
mod many_vms;
mod wake_up;

use clap::Parser;

/// Measures and checks coldpool from outside, with stand-in VMs
#[derive(Parser)]
#[command(name = "coldpool-sim", version)]
enum Cli {
    Bench(bench::Arguments),
    Day(day::Arguments),
    WakeUp(wake_up::Arguments),
    ManyVms(many_vms::Arguments),
    #[command(hide = true)]
    BenchmarkVm,
    Faults(coldpool_sim::faults::FaultsCommand),
    Longrun(longrun_command::Arguments),
    Idle(idle_command::Arguments),
    Policy(coldpool_sim::policy::PolicyCommand),
    UpdateDocs(bench::docs::Arguments),
}

fn main() -> anyhow::Result<()> {
    match Cli::parse() {
        Cli::Bench(arguments) => coldpool_sim::run_interruptibly(|| bench::execute(&arguments)),
        Cli::Day(arguments) => coldpool_sim::run_interruptibly(|| day::execute(&arguments)),
        Cli::WakeUp(arguments) => coldpool_sim::run_interruptibly(|| wake_up::execute(&arguments)),
        Cli::ManyVms(arguments) => coldpool_sim::run_interruptibly(|| many_vms::execute(&arguments)),
        Cli::BenchmarkVm => guest_host::vm::run_benchmark_vm(),
        Cli::Faults(command) => coldpool_sim::run_interruptibly(|| command.execute()),
        Cli::Longrun(arguments) => coldpool_sim::run_interruptibly(|| longrun_command::execute(&arguments)),
        Cli::Idle(arguments) => coldpool_sim::run_interruptibly(|| idle_command::execute(&arguments)),
        Cli::Policy(command) => command.execute(),
        Cli::UpdateDocs(arguments) => bench::docs::execute(&arguments),
    }
}
