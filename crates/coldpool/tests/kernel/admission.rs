//! Admission counts the memory that the service is about to free.

use std::time::Instant;

use coldpool_protocol::ClientStatistics;
use coldpool_sim::{Command, PageClass, ServiceProcess, ServiceSpec, VmHandle};

use crate::support::*;

const SEGMENT_BYTES: usize = 96 * MIB;
const BUDGET_BYTES: usize = 512 * MIB;

/// Lets a VM with `segment_bytes` of segments exit, and returns while the workers close them, which takes a few
/// milliseconds.
fn release_segments(service: &ServiceProcess, segment_bytes: usize) -> Result<()> {
    let page_count = segment_bytes / PAGE_SIZE;
    let mut vm = VmHandle::spawn(&create_launcher(), &create_vm_spec(2, page_count))?;
    vm.execute::<()>(&Command::Rewrite { pages: 0..page_count, class: PageClass::Random })?;
    vm.attach(service.get_socket_path(DOMAIN))?;
    assert_eq!(evict_in_steps(&mut vm)?, page_count);
    assert!(service.get_status()?.usage.object_bytes >= segment_bytes);
    drop(vm);
    // `wait_for_status` sleeps between its requests, and would miss the close.
    let deadline = Instant::now() + TIMEOUT;
    while get_domain_status(&service.get_status()?, DOMAIN).segment_count > 0 {
        assert!(Instant::now() < deadline, "the segments were not released");
    }
    Ok(())
}

#[test]
fn replacement_of_an_exited_vm_waits_for_its_segments_to_close() -> Result<()> {
    for quota_bytes in [BUDGET_BYTES, BUDGET_BYTES / 2] {
        let config_text = Some(format!(
            "budget = \"{BUDGET_BYTES}B\"\n[[domain]]\nname = \"{DOMAIN}\"\nisolate_vms = false\nquota = \"{quota_bytes}B\"\n"
        ));
        let spec = ServiceSpec { config_text, ..ServiceSpec::new(BUDGET_BYTES, &[DOMAIN]) };
        let service = ServiceProcess::start(&create_launcher(), spec)?;
        let socket_path = service.get_socket_path(DOMAIN);
        let mut replacement = MockClient::connect(&socket_path)?;
        let free_bytes = (BUDGET_BYTES - service.get_status()?.committed_bytes).min(quota_bytes);
        release_segments(&service, SEGMENT_BYTES)?;
        replacement.request_admission(create_needs(free_bytes - SEGMENT_BYTES / 8))?;
    }
    Ok(())
}

#[test]
fn admission_that_waits_for_segments_to_close_makes_no_vm_spill() -> Result<()> {
    let _address_space = map_address_space()?;
    let (service, _spill_directory) = start_spilling_service(1024 * MIB)?;
    let mut vm = spawn_evicted_vm(&service.get_socket_path(OTHER_DOMAIN), 1, 128 * MIB / PAGE_SIZE)?;
    vm.execute::<()>(&Command::Rewrite { pages: vm.get_all_pages(), class: PageClass::Private })?;
    vm.execute::<usize>(&Command::Evict { pages: 0..1, timeout: TIMEOUT })?;
    let mut replacement = MockClient::connect(&service.get_socket_path(DOMAIN))?;
    let initial_bytes = vm.execute::<ClientStatistics>(&Command::GetStatistics)?.spilled_bytes;
    release_segments(&service, 384 * MIB)?;
    replacement.request_admission(create_needs(640 * MIB))?;
    // The VM's control thread handles any reclaim before it finishes this eviction.
    vm.execute::<usize>(&Command::Evict { pages: 1..2, timeout: TIMEOUT })?;
    assert!(vm.execute::<ClientStatistics>(&Command::GetStatistics)?.spilled_bytes <= initial_bytes);
    vm.verify_all().map(drop)
}
