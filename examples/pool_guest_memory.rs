//! Pools the two regions of a `vm-memory` guest, evicts them and reads them back.
//!
//! ```text
//! cargo run -p coldpool-client --features vm-memory --example pool_guest_memory -- SOCKET_PATH
//! ```

use std::env;
use std::error::Error;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use coldpool_client::{Client, ClientOptions, PooledMemory};
use vm_memory::{Bytes, GuestAddress, GuestMemoryMmap};

const REGION_SIZE: usize = 8 << 20;
const REGION_ADDRESSES: [GuestAddress; 2] = [GuestAddress(0), GuestAddress(4 << 30)];

/// Returns the number of pages that were evicted.
pub fn run_guest(socket_path: &Path) -> Result<usize, Box<dyn Error>> {
    let memory = GuestMemoryMmap::<()>::from_ranges(&REGION_ADDRESSES.map(|address| (address, REGION_SIZE)))?;
    let client = Arc::new(Client::connect(ClientOptions::new(socket_path, "rust-example".parse()?))?);
    let pooled_memory = PooledMemory::register(client, &memory)?;

    let content: Vec<u8> = (0..=u32::MAX).flat_map(u32::to_le_bytes).take(REGION_SIZE).collect();
    for address in REGION_ADDRESSES {
        memory.write_slice(&content, address)?;
    }

    // A VMM would call `Client::set_idle_threshold` instead, and let the client find cold pages.
    let page_count =
        pooled_memory.evict_range(GuestAddress(0)..GuestAddress(8 << 30), Duration::from_secs(30))?;
    let mut buffer = vec![0; REGION_SIZE];
    for address in REGION_ADDRESSES {
        memory.read_slice(&mut buffer, address)?;
        assert!(buffer == content, "the region at {address:?} has changed");
    }
    pooled_memory.discard()?;
    Ok(page_count)
}

fn main() -> Result<(), Box<dyn Error>> {
    let socket_path = env::args_os().nth(1).ok_or("usage: pool_guest_memory SOCKET_PATH")?;
    println!("evicted {} pages and read them back", run_guest(socket_path.as_ref())?);
    Ok(())
}
