//! The coldpool client. It runs inside a VM process, evicts cold pages to the host's pool, and restores
//! them on access without the service.
//!
//! All page state lives in one `Pager` behind one lock, which is never held across I/O or decoding. Workers
//! plan a restore under the lock, load the pages without it, and map them if their state is unchanged. The
//! control thread talks to the service, and the spill thread writes to the disk. The supervisor thread starts
//! workers and watches the other threads.

mod addresses;
pub mod allowance;
mod client;
mod error;
mod heuristics;
#[allow(unsafe_code)]
mod memory;
mod page_state;
mod pager;
mod runtime;
mod shard;
mod standard_error;
mod store;

#[cfg(test)]
#[allow(unsafe_code)]
mod test_support;
#[cfg(feature = "vm-memory")]
mod vm_memory;

pub use client::{Client, ClientOptions, FailureAction, MAX_REGION_BYTES, MAX_REGIONS, ReleaseLimits};
pub use coldpool_linux::userfaultfd::FaultScope;
pub use coldpool_protocol::footprint::Footprint;
pub use coldpool_protocol::{ClientStatistics, EvictionMode, VmName};
pub use error::{Error, print_error};
pub use memory::Cancellation;
pub use runtime::control::Inheritance;
#[cfg(feature = "vm-memory")]
pub use vm_memory::PooledMemory;
