//! Runs the operator's subcommands against real services and stand-in VMs.

mod estimate;
mod support;
