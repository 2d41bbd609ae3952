//! The coldpool service. It divides the host's budget among clients, stores their cold pages once per
//! trust domain, and compacts the result.
//!
//! It owns nothing that a VM needs: clients pin their segments, and the index is a cache that is rebuilt
//! from them. One thread owns all state and never blocks on a client; workers only hash and encode.

#![forbid(unsafe_code)]

mod allocation;
mod client;
mod compaction;
mod config;
mod discovery;
mod domain;
mod handle;
mod index;
mod ledger;
mod log_limit;
mod runtime_directory;
mod segment_file;
mod segment_store;
mod segment_writer;
mod service;
mod workers;

pub use config::{Config, ConfigError, DomainConfig, FreeFloor, MAX_DOMAINS, MIN_BUDGET_BYTES, SpillConfig};
pub use handle::ServiceHandle;
pub use index::MAX_INDEX_BYTES_PER_PAGE;
pub use runtime_directory::StartError;
pub use service::{Service, configure_process};
