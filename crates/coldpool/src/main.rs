//! The `coldpool` command: parses the arguments and dispatches to a subcommand.

mod commands;
mod config;
mod estimate;
mod input;
mod log_queue;
mod metrics;
mod operation;
mod peak_sizing;
mod progress;
mod service_address;
mod status_table;
mod text_table;
mod units;
mod vm_process;
mod vmm_support;

use std::io::{self, Write};
use std::path::PathBuf;
use std::process::ExitCode;

use clap::{Parser, Subcommand};
use coldpool_protocol::VmCommand;

/// Compresses and shares the idle memory of virtual machines
#[derive(Parser)]
#[command(name = "coldpool", version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    Serve(commands::serve::Arguments),
    Run(commands::run::Arguments),
    Status(commands::status::Arguments),
    Top(commands::top::Arguments),
    Capacity(commands::capacity::Arguments),
    Set(commands::set::Arguments),
    /// Evict all memory of a VM now, and resume its eviction if it is suspended
    Evict(commands::vm::Arguments),
    /// Bring all memory of a VM back into RAM, and suspend its eviction
    Restore(commands::vm::Arguments),
    /// Resume the eviction that `restore` suspended
    Resume(commands::vm::Arguments),
    Compact(commands::compact::Arguments),
    Mode(commands::mode::Arguments),
    Reload(commands::reload::Arguments),
    Doctor(commands::doctor::Arguments),
    Estimate(commands::estimate::Arguments),
    Base(commands::base::Arguments),
    Demo(commands::demo::Arguments),
    #[command(hide = true)]
    Generate(commands::generate::Arguments),
    /// Run a stand-in VM that its parent drives over standard input
    #[command(hide = true)]
    StandInVm,
    /// Fail the accesses that outlast the VMs of `run`, whose socket is standard input
    #[command(hide = true, name = commands::run::EXIT_HELPER_COMMAND)]
    ExitHelper,
    /// Make the calls on the spill disk for the service on standard input
    #[command(hide = true, name = coldpool_service::SPILL_HELPER_COMMAND)]
    SpillHelper {
        directory: PathBuf,
    },
}

fn main() -> ExitCode {
    let result = match Cli::parse().command {
        Command::Serve(arguments) => commands::serve::execute(arguments),
        Command::Run(arguments) => commands::run::execute(arguments),
        Command::Status(arguments) => commands::status::execute(arguments),
        Command::Top(arguments) => commands::top::execute(arguments),
        Command::Capacity(arguments) => commands::capacity::execute(arguments),
        Command::Set(arguments) => commands::set::execute(arguments),
        Command::Evict(arguments) => commands::vm::execute(VmCommand::Evict, arguments),
        Command::Restore(arguments) => commands::vm::execute(VmCommand::Restore, arguments),
        Command::Resume(arguments) => commands::vm::execute(VmCommand::Resume, arguments),
        Command::Compact(arguments) => commands::compact::execute(arguments),
        Command::Mode(arguments) => commands::mode::execute(arguments),
        Command::Reload(arguments) => commands::reload::execute(arguments),
        Command::Doctor(arguments) => commands::doctor::execute(arguments),
        Command::Estimate(arguments) => commands::estimate::execute(arguments),
        Command::Base(arguments) => commands::base::execute(arguments),
        Command::Demo(arguments) => commands::demo::execute(arguments),
        Command::Generate(arguments) => commands::generate::execute(arguments),
        Command::StandInVm => coldpool_testbed::run_vm_process(),
        Command::ExitHelper => coldpool_linux::exit_helper::run_exit_helper().map_err(Into::into),
        Command::SpillHelper { directory } => {
            coldpool_service::run_spill_helper(&directory).map_err(Into::into)
        }
    };
    match result {
        Ok(()) => ExitCode::SUCCESS,
        // The reader of standard output, such as `head`, has what it needs.
        Err(error) if is_broken_pipe(&error) => ExitCode::FAILURE,
        Err(error) => {
            let _ = writeln!(io::stderr(), "coldpool: {error:#}");
            ExitCode::FAILURE
        }
    }
}

fn is_broken_pipe(error: &anyhow::Error) -> bool {
    error.chain().len() == 1
        && error.downcast_ref::<io::Error>().is_some_and(|error| error.kind() == io::ErrorKind::BrokenPipe)
}
