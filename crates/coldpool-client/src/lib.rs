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
mod control;
mod descriptor_limit;
mod endpoint;
mod error;
mod events;
#[allow(unsafe_code)]
mod guest_memory;
mod idle_policy;
mod page_state;
mod page_table;
mod pager;
mod prefetch;
mod readahead;
mod restorer;
mod segment_table;
mod shared;
mod spill_file;
mod spill_thread;
mod standard_error;
mod supervisor;
mod sweep;
mod workers;

#[cfg(test)]
#[allow(unsafe_code)]
mod test_support;
#[cfg(feature = "vm-memory")]
mod vm_memory;

pub use client::{Client, ClientOptions, FailureAction, MAX_REGION_BYTES, MAX_REGIONS, ReleaseLimits};
pub use coldpool_linux::userfaultfd::FaultScope;
pub use coldpool_protocol::footprint::Footprint;
pub use coldpool_protocol::{ClientStatistics, EvictionMode, VmName};
pub use control::Inheritance;
pub use error::{Error, print_error};
pub use guest_memory::Cancellation;
#[cfg(feature = "vm-memory")]
pub use vm_memory::PooledMemory;
