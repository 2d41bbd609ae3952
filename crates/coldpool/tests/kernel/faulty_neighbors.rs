//! What a faulty client can do through the segment and the disk that it shares with other VMs.

use std::fs::File;
use std::os::fd::AsRawFd;

use anyhow::{anyhow, ensure};
use coldpool_protocol::{ClientMessage, RefusalReason, ServiceMessage};
use coldpool_segment::EncodingSet;
use coldpool_testbed::{PageClass, ServiceProcess, ServiceSpec, VmHandle, expect_failure};
use rustix::fs::FallocateFlags;

use crate::support::*;

#[test]
fn unreadable_request_does_not_fail_the_segment_of_a_neighbor() -> Result<()> {
    let service = start_service()?;
    let connect_client = || MockClient::connect(&service.get_socket_path(DOMAIN));
    let mut clients = [connect_client()?, connect_client()?];
    let [faulty_bytes, bytes] = [1, 2].map(|seed| generate_bytes(seed, PAGE_SIZE));
    let file = create_sealed_file(&faulty_bytes)?;
    let write_only_file = File::options().write(true).open(format!("/proc/self/fd/{}", file.as_raw_fd()))?;
    // While a credit is unspent, the first request keeps its segment open for the second.
    clients.iter_mut().try_for_each(|client| client.request_credit(1).map(drop))?;
    clients[0].peer.send_with_descriptors(&create_publish(&faulty_bytes, 0), vec![write_only_file.into()])?;
    clients[1].send_request(create_sealed_file(&bytes)?, 0)?;

    clients[1].receive_delivery()?;
    assert_eq!(receive_refusal(&clients[0].peer)?.reason, RefusalReason::Protocol);
    Ok(())
}

#[test]
fn known_issue_client_that_fills_the_spill_disk_ends_overcommit_in_other_domains() -> Result<()> {
    let disk = LoopDisk::create("ext4")?;
    let spec = ServiceSpec {
        spill_directory: Some(disk.root.get_spill_directory()),
        extra_arguments: vec!["--spill-free-floor=1M".into()],
        ..ServiceSpec::new(64 * MIB, &[DOMAIN, OTHER_DOMAIN])
    };
    let mut service = ServiceProcess::start(&create_launcher(), spec)?;
    let other_socket_path = service.get_socket_path(OTHER_DOMAIN);
    let attach_vm = || {
        let mut vm = VmHandle::spawn(&create_launcher(), &create_vm_spec(1, 80 * MIB / PAGE_SIZE))?;
        vm.attach(&other_socket_path).map(|()| vm)
    };
    let mut earlier_vm = attach_vm()?;
    ensure!(service.get_status()?.admissible_bytes > 80 * MIB, "the host has no capacity for a second VM");

    let hello = create_hello(EncodingSet::SUPPORTED, None);
    let mut client = MockClient::connect_with(&service.get_socket_path(DOMAIN), &hello)?;
    client.peer.send_message(&ClientMessage::RequestSpillFile)?;
    let file = client.peer.receive_until(|message, mut files| {
        files.pop_if(|_| matches!(message, ServiceMessage::SpillFile(_)))
    })?;
    assert_eq!(rustix::fs::fstat(&file)?.st_dev, rustix::fs::stat(disk.root.get_spill_directory())?.st_dev);
    let space = rustix::fs::fstatvfs(&file)?;
    rustix::fs::fallocate(
        &file,
        FallocateFlags::empty(),
        0,
        space.f_bavail * space.f_frsize - 32 * MIB as u64,
    )?;
    service.wait_for_status(TIMEOUT, |status| status.admissible_bytes < 80 * MIB)?;

    let result = attach_vm().map(drop);
    earlier_vm.fill()?;
    earlier_vm.verify_all()?;
    expect_failure("no capacity", result)
}

#[test]
fn known_issue_vm_that_uses_its_memory_makes_the_faults_of_another_domain_read_from_disk() -> Result<()> {
    let mut host = ConfiguredHost::start(HostConfig::new(96))?;
    let mut vm = host.start_filled_vm(OTHER_DOMAIN, 1, 64, PageClass::Random)?;
    let _neighbor = host.start_filled_vm(DOMAIN, 2, 64, PageClass::Random)?;
    let result = host.service.wait_for_status(TIMEOUT, |status| {
        get_domain_status(status, OTHER_DOMAIN).usage.statistics.spilled_bytes > 0
    });
    vm.verify_all()?;
    expect_failure("the VM has spilled", result.map_or(Ok(()), |_| Err(anyhow!("the VM has spilled"))))
}
