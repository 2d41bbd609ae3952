//! `coldpool mode`: the host-wide switch for eviction.

use std::io::{self, Write};

use coldpool_operator::OperatorRequest;
use coldpool_protocol::EvictionMode;

use crate::service_address::ServiceAddress;
use crate::status_table::get_variant_name;

/// Show or override the eviction mode of the host
///
/// Prints the mode in effect. An override outlasts reloads and restarts of the service, but not a reboot.
/// Pages that are already evicted stay so; `coldpool restore` brings them back.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    service: ServiceAddress,
    mode: Option<Selection>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Selection {
    /// Find cold pages and evict them
    On,
    /// Find cold pages and report them, but evict nothing
    Observe,
    /// Neither look for cold pages nor evict
    Off,
    /// Remove the override and follow the configuration
    Configured,
}

pub fn execute(arguments: Arguments) -> anyhow::Result<()> {
    let request = arguments.mode.map_or(OperatorRequest::GetStatus, |selection| {
        OperatorRequest::SetEvictionMode(match selection {
            Selection::On => Some(EvictionMode::On),
            Selection::Observe => Some(EvictionMode::Observe),
            Selection::Off => Some(EvictionMode::Off),
            Selection::Configured => None,
        })
    });
    let status = arguments.service.send_request(&request)?;
    Ok(writeln!(io::stdout(), "{}", get_variant_name(status.eviction_mode))?)
}
