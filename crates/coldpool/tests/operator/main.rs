//! Runs the operator's subcommands against real services and stand-in VMs.

mod base;
mod configuration;
mod doctor;
mod estimate;
mod installation;
mod lifecycle;
mod metrics;
mod packaging;
mod status;
mod support;
mod terminal;
mod vm_commands;
