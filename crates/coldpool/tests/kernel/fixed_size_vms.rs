//! VMs that keep their full size on a host with a spill directory: those that cannot spill, and observed VMs.

use coldpool_operator::OperatorRequest;
use coldpool_protocol::footprint::Footprint;
use coldpool_protocol::{ClientMessage, ClientStatistics, EvictionMode, Report};

use crate::support::*;

/// Connects like an idle VM of `size_mib` that has no spill file.
fn connect_fixed_size_client(host: &ConfiguredHost, size_mib: usize) -> Result<MockClient> {
    let mut client = MockClient::connect(&host.service.get_socket_path(DOMAIN))?;
    let (region_bytes, needs) = (size_mib * MIB, Footprint::new(size_mib * MIB, false).get_needs(0));
    client.request_admission(needs)?;
    let statistics = ClientStatistics { region_bytes, ..ClientStatistics::default() };
    client.peer.send_message(&ClientMessage::Report(Box::new(Report {
        needs,
        statistics,
        ..Report::default()
    })))?;
    Ok(client)
}

#[test]
fn available_memory_excludes_what_a_vm_without_a_spill_file_keeps() -> Result<()> {
    let host = ConfiguredHost::start(HostConfig::new(256))?;
    let _client = connect_fixed_size_client(&host, 128)?;
    let available_bytes = host.service.get_status()?.available_bytes;
    assert!((96 * MIB..128 * MIB).contains(&available_bytes), "{available_bytes}");
    Ok(())
}

#[test]
fn host_full_of_vms_without_spill_files_admits_the_restart_of_one() -> Result<()> {
    const VM_MIB: usize = 64;
    let mut host =
        ConfiguredHost::start(HostConfig { lacks_spill_directory: true, ..HostConfig::new(2048) })?;
    let mut clients: Vec<_> = std::iter::from_fn(|| connect_fixed_size_client(&host, VM_MIB).ok()).collect();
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
