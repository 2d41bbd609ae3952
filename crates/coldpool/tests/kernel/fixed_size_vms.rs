//! VMs that keep their full size on a host with a spill directory: clients of release 0.1.0, and observed VMs.

use std::fs::File;
use std::io::Read;

use coldpool_operator::OperatorRequest;
use coldpool_protocol::footprint::Footprint;
use coldpool_protocol::{ClientMessage, ClientStatistics, EvictionMode, MemoryNeeds, Report};
use coldpool_testbed::{PageClass, wait_until};

use crate::support::*;

/// Connects like an idle VM of `size_mib` with the client of release 0.1.0, which gets no spill file.
fn connect_legacy_client(host: &ConfiguredHost, size_mib: usize) -> Result<MockClient> {
    let mut client = MockClient::connect(&host.service.get_socket_path(DOMAIN))?;
    let (region_bytes, needs) = (size_mib * MIB, Footprint::new(size_mib * MIB, false).get_needs(0));
    // That release has larger buffers.
    let demand_bytes = needs.demand_bytes + region_bytes / 32;
    let needs = MemoryNeeds { minimum_bytes: demand_bytes, demand_bytes, ..needs };
    client.request_admission(needs)?;
    let statistics = ClientStatistics { region_bytes, ..ClientStatistics::default() };
    client.peer.send_message(&ClientMessage::Report(Box::new(Report {
        needs,
        statistics,
        ..Report::default()
    })))?;
    Ok(client)
}

fn publish_random_pages(host: &ConfiguredHost, client: &mut MockClient, size_mib: usize) -> Result<()> {
    for _ in 0..size_mib {
        let mut bytes = vec![0; MIB];
        File::open("/dev/urandom")?.read_exact(&mut bytes)?;
        wait_until(TIMEOUT, "a publication", || Ok(client.publish_bytes(&bytes).is_ok()))?;
        let status = host.service.get_status()?;
        assert!(status.committed_bytes <= status.budget_bytes, "{status:?}");
    }
    Ok(())
}

#[test]
fn available_memory_excludes_what_a_vm_without_a_spill_file_keeps() -> Result<()> {
    let host = ConfiguredHost::start(HostConfig::new(256))?;
    let _client = connect_legacy_client(&host, 128)?;
    let available_bytes = host.service.get_status()?.available_bytes;
    assert!((96 * MIB..128 * MIB).contains(&available_bytes), "{available_bytes}");
    Ok(())
}

#[test]
fn vm_without_a_spill_file_goes_on_compressing_on_a_full_host() -> Result<()> {
    let host = ConfiguredHost::start(HostConfig::new(128))?;
    let mut client = connect_legacy_client(&host, 32)?;
    let mut vm = host.start_filled_vm(OTHER_DOMAIN, 1, 128, PageClass::Random)?;
    publish_random_pages(&host, &mut client, 8)?;
    vm.verify_all().map(drop)
}

#[test]
fn later_vms_leave_memory_for_the_segments_of_a_vm_without_a_spill_file() -> Result<()> {
    let host = ConfiguredHost::start(HostConfig::new(192))?;
    let mut client = connect_legacy_client(&host, 96)?;
    let mut vm = host.start_filled_vm(OTHER_DOMAIN, 1, 128, PageClass::Private)?;
    vm.evict_all(TIMEOUT)?;
    let _vms: Vec<_> = (2..).map_while(|seed| host.attach_vm(OTHER_DOMAIN, seed, 64).ok()).collect();
    publish_random_pages(&host, &mut client, 16)
}

#[test]
fn host_full_of_vms_without_spill_files_admits_the_restart_of_one() -> Result<()> {
    const VM_MIB: usize = 64;
    let mut host =
        ConfiguredHost::start(HostConfig { lacks_spill_directory: true, ..HostConfig::new(2048) })?;
    let mut clients: Vec<_> = std::iter::from_fn(|| connect_legacy_client(&host, VM_MIB).ok()).collect();
    host.reload_config(|config| config.lacks_spill_directory = false)?;
    host.service.send_request(&OperatorRequest::Reload)?;
    clients.pop();
    host.service.wait_for_status(TIMEOUT, |status| status.usage.client_count == clients.len())?;
    host.attach_vm(OTHER_DOMAIN, 1, VM_MIB).map(drop)
}

#[test]
fn largest_admissible_vm_is_admitted_in_the_mode_observe() -> Result<()> {
    let host = ConfiguredHost::start(HostConfig { max_overcommit: Some(2), ..HostConfig::new(128) })?;
    let status = host.service.send_request(&OperatorRequest::SetEvictionMode(Some(EvictionMode::Observe)))?;
    assert!(status.admissible_bytes > 96 * MIB, "{status:?}");
    host.attach_vm(DOMAIN, 1, status.admissible_bytes / MIB).map(drop)
}
