//! A domain that shares pages stores incompressible ones once, and leaves those without a match spillable.

use std::fs::File;
use std::io::Read;
use std::time::Duration;

use coldpool_protocol::{ClientMessage, ServiceMessage};
use coldpool_segment::EncodingSet;
use coldpool_testbed::{Command, PageClass, VmHandle, wait_until};

use crate::support::*;

const VM_MIB: usize = 40;

fn start_sharing_host() -> Result<ConfiguredHost> {
    ConfiguredHost::start(HostConfig { shares_pages: true, max_overcommit: Some(2), ..HostConfig::new(160) })
}

fn enable_idle_eviction(vm: &mut VmHandle) -> Result<()> {
    vm.execute(&Command::SetIdleThreshold(Some(Duration::from_millis(50))))
}

#[test]
fn idle_incompressible_pages_leave_room_for_vms_up_to_max_overcommit() -> Result<()> {
    let (mut host, mut vms) = (start_sharing_host()?, Vec::new());
    for seed in 0..8 {
        let published_bytes = host.service.get_status()?.compaction.published_bytes;
        let mut vm = host.start_filled_vm(DOMAIN, seed, VM_MIB, PageClass::Random)?;
        enable_idle_eviction(&mut vm)?;
        // The VM has offered its pages, unless it has had to spill some.
        host.service.wait_for_status(TIMEOUT, |status| {
            let vms = &get_domain_status(status, DOMAIN).vms;
            status.compaction.published_bytes >= published_bytes + VM_MIB * MIB
                || vms
                    .iter()
                    .any(|entry| entry.pid == vm.get_pid() && entry.usage.statistics.spilled_bytes > 0)
        })?;
        vm.execute::<()>(&Command::SetIdleThreshold(None))?;
        vms.push(vm);
    }
    host.service.wait_for_status(TIMEOUT, |status| status.usage.object_bytes <= 96 * MIB)?;
    vms.iter_mut().try_for_each(|vm| vm.verify_all().map(drop))
}

fn check_admission_after_explicit_evictions(shares_pages: bool) -> Result<()> {
    let host =
        ConfiguredHost::start(HostConfig { shares_pages, max_overcommit: Some(2), ..HostConfig::new(128) })?;
    let start_evicted_vm = |seed| {
        let mut vm = host.start_filled_vm(DOMAIN, seed, 16, PageClass::Random)?;
        vm.evict_all(TIMEOUT).map(|_| vm)
    };
    let mut vms = (0..12).map(start_evicted_vm).collect::<Result<Vec<_>>>()?;
    vms.iter_mut().try_for_each(|vm| vm.verify_all().map(drop))
}

#[test]
fn explicit_evictions_of_sharing_vms_leave_room_for_vms_up_to_max_overcommit() -> Result<()> {
    check_admission_after_explicit_evictions(true)
}

#[test]
fn explicit_evictions_of_isolated_vms_leave_room_for_vms_up_to_max_overcommit() -> Result<()> {
    check_admission_after_explicit_evictions(false)
}

#[test]
fn idle_incompressible_pages_with_a_match_leave_ram_beyond_the_share_of_their_domain() -> Result<()> {
    let mut host = start_sharing_host()?;
    let start_vm = || host.start_filled_vm(DOMAIN, 1, 8, PageClass::Random);
    let mut vms = [start_vm()?, start_vm()?];
    vms[0].evict_all(TIMEOUT)?;
    enable_idle_eviction(&mut vms[1])?;
    host.service.wait_for_status(TIMEOUT, |status| {
        status.usage.statistics.evicted_bytes == 16 * MIB && status.usage.object_bytes < 12 * MIB
    })?;
    vms.iter_mut().try_for_each(|vm| vm.verify_all().map(drop))
}

#[test]
fn request_is_judged_by_its_own_pages_in_a_segment_that_it_shares() -> Result<()> {
    const PAGE_COUNT: usize = 64;
    let host = start_sharing_host()?;
    let hello = create_hello(EncodingSet::SUPPORTED, None);
    let connect_client = || MockClient::connect_with(&host.service.get_socket_path(DOMAIN), &hello);
    let mut clients = [connect_client()?, connect_client()?];
    // The requests share a segment if the second arrives within 60 ms.
    wait_until(TIMEOUT, "a segment of both requests", || {
        let mut requests = [(); 2].map(|()| vec![0; PAGE_COUNT * PAGE_SIZE]);
        let mut random = File::open("/dev/urandom")?;
        random.read_exact(&mut requests[0])?;
        requests[1].chunks_mut(PAGE_SIZE).try_for_each(|page| random.read_exact(&mut page[..64]))?;
        let files = requests.iter().map(|bytes| create_sealed_file(bytes)).collect::<Result<Vec<_>>>()?;
        clients.iter_mut().try_for_each(|client| client.request_credit(PAGE_COUNT).map(drop))?;
        clients.iter_mut().zip(files).try_for_each(|(client, file)| client.send_request(file, 0))?;
        let mut answers = Vec::new();
        for (client, is_expected) in clients.iter_mut().zip([true, false]) {
            let mut has_notice = false;
            let segments = client.peer.receive_until(|message, _| {
                has_notice |= matches!(message, ServiceMessage::Incompressible { .. });
                if let ServiceMessage::Published { segments, .. } = message { Some(segments) } else { None }
            })?;
            assert_eq!(has_notice, is_expected);
            client.peer.send_message(&ClientMessage::ReturnCredit)?;
            client.peer.send_message(&ClientMessage::Release { segments: segments.clone() })?;
            answers.push(segments);
        }
        Ok(answers[0] == answers[1])
    })
}
