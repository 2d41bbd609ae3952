//! Runs the operator's subcommands against real services and stand-in VMs.

mod back_out;
mod base;
mod base_delivery;
mod base_inputs;
mod capacity;
mod command_results;
mod configuration;
mod doctor;
mod estimate;
mod installation;
mod isolation;
mod lifecycle;
mod metrics;
mod packaging;
mod peak_sizing;
mod recovery;
mod reload;
mod removed_user;
mod service_faults;
mod socket_access;
mod start_conditions;
mod status;
mod support;
mod terminal;
mod vm_commands;
mod vm_policy;
