//! What the operator is told after `coldpool compact`.

use std::process::Stdio;

use coldpool_operator::OperatorRequest;
use coldpool_protocol::{ClientMessage, RefusalReason, ServiceMessage};
use coldpool_testbed::{Command, Launcher, PageClass, ServiceProcess, ServiceSpec, VmHandle};

use crate::support::*;

/// A running guest can refault the last page of a segment at any time.
#[test]
fn segment_that_is_released_during_its_round_does_not_count_as_skipped() -> Result<()> {
    let service = start_service()?;
    let mut client = MockClient::connect(&service.get_socket_path(DOMAIN))?;
    for seed in 0..2 {
        client.publish_bytes(&generate_bytes(seed, 8 * PAGE_SIZE))?;
    }
    service.send_request(&OperatorRequest::Compact)?;
    let (round, segments) = client.peer.receive_until(|message, _| match message {
        ServiceMessage::LivenessQuery { round, segments } => Some((round, segments)),
        _ => None,
    })?;
    assert_eq!(segments.len(), 2);
    client.peer.send_message(&ClientMessage::Release { segments: vec![segments[0]] })?;
    for segment in segments {
        client.peer.send_message(&ClientMessage::LivePages { round, segment, bitmap: vec![1] })?;
    }
    client
        .peer
        .receive_until(|message, _| matches!(message, ServiceMessage::EndRelocation { .. }).then_some(()))?;
    assert_eq!(service.get_status()?.compaction.skipped_bytes, 0);
    Ok(())
}

#[test]
fn compact_goes_on_for_a_vm_that_became_a_holder_during_the_round() -> Result<()> {
    let (service, bytes) = (start_service()?, generate_bytes(1, 64 * PAGE_SIZE));
    let connect_client = || MockClient::connect(&service.get_socket_path(DOMAIN));
    let receive_query = |client: &MockClient| {
        client.peer.receive_until(|message, _| match message {
            ServiceMessage::LivenessQuery { round, segments } => Some((round, segments[0])),
            _ => None,
        })
    };
    let (mut client, mut late_client) = (connect_client()?, connect_client()?);
    client.publish_bytes(&bytes)?;
    service.send_request(&OperatorRequest::Compact)?;
    let (round, segment) = receive_query(&client)?;
    assert_eq!(late_client.publish_bytes(&bytes)?.segments, [segment]);
    client.peer.send_message(&ClientMessage::LivePages { round, segment, bitmap: vec![0xff; 8] })?;
    client
        .peer
        .receive_until(|message, _| matches!(message, ServiceMessage::EndRelocation { .. }).then_some(()))?;
    client.peer.send_message(&ClientMessage::Release { segments: vec![segment] })?;
    client.peer.send_message(&ClientMessage::RelocationFinished { round })?;

    assert_eq!(receive_query(&late_client)?.1, segment);
    // The segment is skipped once that query has had no answer for long.
    let status = service.get_status()?.compaction;
    assert!(status.requested_bytes > 0 || status.skipped_bytes > 0, "{status:?}");
    Ok(())
}

#[test]
fn compact_prints_the_size_after_a_late_release_of_the_old_segment() -> Result<()> {
    let mut service = start_service()?;
    let mut client = MockClient::connect(&service.get_socket_path(DOMAIN))?;
    let delivery = client.publish_bytes(&generate_bytes(1, 64 * PAGE_SIZE))?;
    let option = format!("--runtime-dir={}", service.get_runtime_directory().display());
    let mut command = create_launcher().spawn_process(["compact", &option], Stdio::null())?;
    let (round, segment) = client.peer.receive_until(|message, _| match message {
        ServiceMessage::LivenessQuery { round, segments } => Some((round, segments[0])),
        _ => None,
    })?;
    client.peer.send_message(&ClientMessage::LivePages { round, segment, bitmap: vec![0xff] })?;
    client
        .peer
        .receive_until(|message, _| matches!(message, ServiceMessage::EndRelocation { .. }).then_some(()))?;
    client.peer.send_message(&ClientMessage::RelocationFinished { round })?;
    service.wait_for_status(TIMEOUT, |status| status.compaction.requested_bytes == 0)?;
    // Longer than the command's interval between two polls.
    std::thread::sleep(TIMEOUT / 200);
    drop(delivery);
    client.peer.send_message(&ClientMessage::Release { segments: vec![segment] })?;

    assert!(command.wait_for_exit()?.success(), "{}", command.read_log());
    let sizes: Vec<f64> = command.read_log().split(' ').flat_map(str::parse).collect();
    assert!(sizes[1] <= sizes[0], "{}", command.read_log());
    Ok(())
}

#[test]
fn compact_takes_no_more_segments_into_a_round_than_its_memory_can_hold() -> Result<()> {
    let mut host = ConfiguredHost::start(HostConfig { shares_pages: true, ..HostConfig::new(190) })?;
    let start_vm = |seed| {
        host.start_filled_vm(if seed < 3 { DOMAIN } else { OTHER_DOMAIN }, seed, 24, PageClass::Private)
    };
    // Their allowances take the free budget, so the rounds have little more than the working reserve.
    let mut vms = (0..6).map(start_vm).collect::<Result<Vec<_>>>()?;
    vms.iter_mut().try_for_each(|vm| evict_in_steps(vm).map(drop))?;
    // After the first request, the segments are dense, and their copies are nearly as large.
    for seed in 0..2 {
        for vm in &mut vms {
            vm.execute::<()>(&Command::RewriteAbsentPages { page_count: vm.get_page_count() / 16, seed })?;
        }
        host.service.send_request(&OperatorRequest::Compact)?;
        let status =
            host.service.wait_for_status(5 * TIMEOUT, |status| status.compaction.requested_bytes == 0)?;
        // On a saturated machine, a round can also skip the segments of a VM that answers late.
        let log = host.service.read_log();
        assert!(status.compaction.rewritten_bytes > 0 && !log.contains("exceed the reserved"), "{log}");
    }
    vms.iter_mut().try_for_each(|vm| vm.verify_all().map(drop))
}

#[test]
fn segments_stay_within_the_file_size_limit_of_the_service() -> Result<()> {
    let wrapper = vec!["prlimit".into(), format!("--fsize={MIB}").into()];
    let mut service = ServiceProcess::start(
        &Launcher { wrapper, ..create_launcher() },
        ServiceSpec::new(1024 * MIB, &[DOMAIN]),
    )?;
    let mut vm = VmHandle::spawn(&create_launcher(), &create_vm_spec(1, 16 * MIB / PAGE_SIZE))?;
    vm.attach(service.get_socket_path(DOMAIN))?;
    // The first class compresses, and the second fills a segment with fewer pages.
    for class in [PageClass::Private, PageClass::Random] {
        vm.execute::<()>(&Command::Rewrite { pages: vm.get_all_pages(), class })?;
        assert_eq!(vm.evict_all(TIMEOUT)?, vm.get_page_count());
        let status = service.compact(TIMEOUT)?;
        let log = service.read_log();
        assert!(!log.contains("File too large"), "{log}");
        assert!(!status.usage.refusals.contains_key(&RefusalReason::Internal), "{log}");
    }
    vm.verify_all().map(drop)
}
