//! The coldpool client. It runs inside a VM process, evicts cold pages to the host's pool, and restores
//! them on access without the service.
//!
//! Each module imports only those below it:
//!
//! | Module | Job |
//! |---|---|
//! | `client` | The public interface |
//! | `runtime` | Threads, sockets, timers and the locks. It connects the modules below |
//! | `core` | Decides who gets memory, and when pages leave RAM. No I/O and no clock |
//! | `shard` | The state of each page, the outstanding faults, and the changes to the address space |
//! | `store` | Segments and spill slots, and the loading of a page from them |
//! | `memory` | The system calls on guest RAM |
//! | `heuristics` | Readahead and prefetching. No I/O and no clock |
//! | `allowance` | The limit, the usage and the reservations. No I/O and no clock |

mod addresses;
pub mod allowance;
mod client;
mod core;
mod error;
mod fault;
mod heuristics;
#[allow(unsafe_code)]
mod memory;
mod page_state;
mod runtime;
mod shard;
mod standard_error;
mod store;
mod sync;

#[cfg(test)]
#[allow(unsafe_code)]
mod model;
#[cfg(test)]
#[allow(unsafe_code)]
mod test_support;
#[cfg(feature = "vm-memory")]
mod vm_memory;

pub use addresses::{MAX_REGION_BYTES, MAX_REGIONS};
pub use client::{Client, ClientOptions, ReleaseLimits};
pub use coldpool_linux::userfaultfd::FaultScope;
pub use coldpool_protocol::footprint::Footprint;
pub use coldpool_protocol::{ClientStatistics, EvictionMode, MaxStall, VmName};
pub use error::{Error, FailureAction, print_error};
pub use memory::{Cancellation, ConversionTarget, MemoryConverter};
pub use runtime::control::Inheritance;
#[cfg(feature = "vm-memory")]
pub use vm_memory::PooledMemory;
