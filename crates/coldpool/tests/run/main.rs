//! Tests of `coldpool run`, with a small C program and with real QEMU guests.

mod address_holes;
mod admission;
mod confinement;
mod deadlocks;
mod forking;
mod host_process;
mod interposition;
mod kernel_accesses;
mod kvm;
mod nested_virtualization;
mod pinning;
mod plain_memory;
mod pool;
mod postcopy;
mod program;
mod qemu;
mod qemu_features;
mod races;
mod read_only_pass;
mod rollout;
mod segments;
mod service_lifecycle;
mod startup;
mod status_after_migration;
mod unpooled_memory;
mod vhost_net;
