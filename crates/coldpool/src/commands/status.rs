//! `coldpool status`: prints the state of the host once.

use std::io::{self, Write};
use std::thread;
use std::time::Duration;

use crate::service_address::ServiceAddress;
use crate::status_table::{Baseline, Order, StatusTable, describe_host};
use crate::units::parse_duration;

/// Show the host, its domains and their VMs
///
/// Exits with status 1 if the service does not answer within 2 seconds.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    service: ServiceAddress,
    /// Print every figure as JSON
    #[arg(long)]
    json: bool,
    /// Wait this long, such as 5s, and show the fault rate and latency of that interval instead of totals
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, conflicts_with = "json")]
    interval: Option<Duration>,
}

pub fn execute(arguments: Arguments) -> anyhow::Result<()> {
    let mut status = arguments.service.get_status()?;
    let mut baseline = None;
    if let Some(interval) = arguments.interval {
        baseline = Some(Baseline::new(&status, interval));
        thread::sleep(interval);
        status = arguments.service.get_status()?;
    }
    let text = if arguments.json {
        serde_json::to_string_pretty(&status)?
    } else {
        let table = StatusTable::new(&status, baseline.as_ref(), Order::Name);
        format!("{}\n\n{}", describe_host(&status).join("\n"), table.format_text())
    };
    Ok(writeln!(io::stdout(), "{text}")?)
}
