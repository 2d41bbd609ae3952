//! Every operation on guest RAM and its staging area. No Rust reference ever points at a mapped guest
//! page; all methods take guest addresses.

mod conversion;
mod guest_memory;
mod kernel_handles;
mod livelock;
mod references;
mod remainders;
mod staging;
mod zeroed_chunk;

pub use self::conversion::{ConversionTarget, MemoryConverter};
pub use self::guest_memory::{AdoptedRange, Cancellation, GuestMemory, allow_inheritance};
pub use self::kernel_handles::KernelHandles;
pub use self::livelock::has_split_livelock;
pub use self::zeroed_chunk::ZeroedChunk;
