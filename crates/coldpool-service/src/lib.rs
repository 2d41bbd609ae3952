//! The coldpool service. It divides the host's budget among clients, stores their cold pages once per
//! trust domain, and compacts the result.
//!
//! It owns nothing that a VM needs: clients pin their segments, and the index is a cache that is rebuilt
//! from them. [`core`] makes every decision without I/O, and the runtime connects it to the kernel.

#![forbid(unsafe_code)]

mod config;
pub mod core;
mod load;
mod runtime;

pub use self::config::{
    Config, ConfigError, DomainConfig, FreeFloor, MAX_DOMAINS, MIN_BUDGET_BYTES, SpillConfig,
};
pub use self::core::MAX_INDEX_BYTES_PER_PAGE;
pub use self::runtime::{
    SPILL_HELPER_COMMAND, Service, ServiceHandle, StartError, configure_process, probe_spill_directory,
    run_spill_helper,
};
