//! The `coldpool` command: parses the arguments and dispatches to a subcommand.

mod commands;
mod service_address;
mod status_table;
mod text_table;

use std::io;
use std::process::ExitCode;

use clap::{Parser, Subcommand};

/// Compresses and shares the idle memory of virtual machines
#[derive(Parser)]
#[command(name = "coldpool", version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    Status(commands::status::Arguments),
}

fn main() -> ExitCode {
    let result = match Cli::parse().command {
        Command::Status(arguments) => commands::status::execute(arguments),
    };
    match result {
        Ok(()) => ExitCode::SUCCESS,
        // The reader of standard output, such as `head`, has what it needs.
        Err(error) if is_broken_pipe(&error) => ExitCode::FAILURE,
        Err(error) => {
            eprintln!("coldpool: {error:#}");
            ExitCode::FAILURE
        }
    }
}

fn is_broken_pipe(error: &anyhow::Error) -> bool {
    error.chain().len() == 1
        && error.downcast_ref::<io::Error>().is_some_and(|error| error.kind() == io::ErrorKind::BrokenPipe)
}
