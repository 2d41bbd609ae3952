//! The `vm-memory` integration and its example, against a service process.

#[expect(dead_code, reason = "the test calls the example's `run_guest` instead of its `main`")]
#[path = "../../../examples/pool_guest_memory.rs"]
mod example;

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use coldpool_client::{Client, ClientOptions, PooledMemory};
use coldpool_sim::{Launcher, PAGE_SIZE, ServiceProcess, ServiceSpec};
use vm_memory::{Bytes, FileOffset, GuestAddress, GuestMemoryMmap};

const REGION_SIZE: usize = 16 * PAGE_SIZE;
const LOW_ADDRESS: GuestAddress = GuestAddress(0x10_0000);
const HIGH_ADDRESS: GuestAddress = GuestAddress(4 << 30);
const TIMEOUT: Duration = Duration::from_secs(60);

fn start_service() -> Result<(ServiceProcess, Arc<Client>)> {
    let launcher = Launcher::new(env!("CARGO_BIN_EXE_coldpool"));
    let service = ServiceProcess::start(&launcher, ServiceSpec::new(256 << 20, &["test"]))?;
    let client = Client::connect(ClientOptions::new(service.get_socket_path("test"), "vm".parse()?))?;
    Ok((service, Arc::new(client)))
}

#[test]
fn example_evicts_and_reads_back() -> Result<()> {
    let (service, _) = start_service()?;
    assert_eq!(example::run_guest(&service.get_socket_path("test")).unwrap(), 4096);
    Ok(())
}

#[test]
fn guest_addresses_select_the_pages_and_drop_restores_them() -> Result<()> {
    let (mut service, client) = start_service()?;
    let memory =
        GuestMemoryMmap::<()>::from_ranges(&[(LOW_ADDRESS, REGION_SIZE), (HIGH_ADDRESS, REGION_SIZE)])?;
    let content: Vec<u8> = (0..251).cycle().take(REGION_SIZE).collect();
    memory.write_slice(&content, LOW_ADDRESS)?;
    memory.write_slice(&content, HIGH_ADDRESS)?;
    let pooled_memory = PooledMemory::register(client.clone(), &memory)?;

    let start = GuestAddress(LOW_ADDRESS.0 + 13 * PAGE_SIZE as u64);
    let end = GuestAddress(HIGH_ADDRESS.0 + 2 * PAGE_SIZE as u64);
    assert_eq!(pooled_memory.evict_range(GuestAddress(0)..LOW_ADDRESS, TIMEOUT)?, 0);
    assert_eq!(pooled_memory.evict_range(start..end, TIMEOUT)?, 5);

    service.kill();
    drop(pooled_memory);
    assert_eq!(client.get_regions(), []);
    for address in [LOW_ADDRESS, HIGH_ADDRESS] {
        let mut buffer = vec![0; REGION_SIZE];
        memory.read_slice(&mut buffer, address)?;
        assert!(buffer == content);
    }
    Ok(())
}

#[test]
fn a_shared_region_is_refused_and_none_stays_registered() -> Result<()> {
    let (_service, client) = start_service()?;
    let file = tempfile::tempfile()?;
    file.set_len(REGION_SIZE as u64)?;
    let ranges =
        [(LOW_ADDRESS, REGION_SIZE, None), (HIGH_ADDRESS, REGION_SIZE, Some(FileOffset::new(file, 0)))];
    let memory = GuestMemoryMmap::<()>::from_ranges_with_files(ranges)?;
    let error = PooledMemory::register(client.clone(), &memory).err().unwrap();
    assert!(error.to_string().contains("shared memory"), "{error}");
    assert_eq!(client.get_regions(), []);
    Ok(())
}

#[test]
fn memory_is_unregistered_after_the_client_has_released_or_split_its_regions() -> Result<()> {
    let (_service, client) = start_service()?;
    let memory =
        GuestMemoryMmap::<()>::from_ranges(&[LOW_ADDRESS, HIGH_ADDRESS].map(|base| (base, REGION_SIZE)))?;
    let mut pooled_memory = PooledMemory::register(client.clone(), &memory)?;
    let regions = client.get_regions();
    client.unregister_region(regions[0].clone())?;
    client.split_region(regions[1].start + PAGE_SIZE)?;
    pooled_memory.unregister()?;
    assert_eq!(client.get_regions(), []);
    Ok(())
}

/// Expects `check` to fail with `symptom` on the address of a written and evicted page.
fn expect_failure_on_evicted_page(symptom: &str, check: fn(usize) -> Result<()>) -> Result<()> {
    let (_service, client) = start_service()?;
    let memory = GuestMemoryMmap::<()>::from_ranges(&[(LOW_ADDRESS, PAGE_SIZE)])?;
    memory.write_slice(&[1], LOW_ADDRESS)?;
    let _pooled_memory = PooledMemory::register(client.clone(), &memory)?;
    let region = client.get_regions().remove(0);
    assert_eq!(client.evict_range(region.clone(), TIMEOUT)?, 1);
    coldpool_testbed::expect_failure(symptom, check(region.start))
}

#[test]
#[allow(unsafe_code)]
fn known_issue_mincore_omits_an_evicted_page() -> Result<()> {
    expect_failure_on_evicted_page("looks untouched", |address| {
        let mut residency = 0;
        // SAFETY: the call writes only `residency`.
        assert_eq!(unsafe { libc::mincore(address as *mut _, PAGE_SIZE, &raw mut residency) }, 0);
        anyhow::ensure!(residency == 1, "the page looks untouched");
        Ok(())
    })
}

#[test]
#[allow(unsafe_code)]
fn known_issue_a_futex_call_cannot_write_to_an_evicted_page() -> Result<()> {
    expect_failure_on_evicted_page("Bad address", |address| {
        let (operation, other_word) =
            (libc::FUTEX_OP(libc::FUTEX_OP_SET, 2, libc::FUTEX_OP_CMP_EQ, 0), 0_u32);
        let command = libc::FUTEX_WAKE_OP | libc::FUTEX_PRIVATE_FLAG;
        // SAFETY: the call writes only the word at `address`, to which no reference points.
        let result = unsafe {
            libc::syscall(libc::SYS_futex, &raw const other_word, command, 0, 0, address, operation)
        };
        if result < 0 { Err(std::io::Error::last_os_error().into()) } else { Ok(()) }
    })
}
