//! A client that stalls, floods or lies must not stop or damage any other VM.

use std::os::fd::OwnedFd;
use std::process;

use coldpool_linux::memfd::create_memfd;
use coldpool_linux::socket::MAX_PACKET_DESCRIPTORS;
use coldpool_protocol::operator::OperatorRequest;
use coldpool_protocol::*;
use coldpool_segment::{EncodingSet, SegmentId};
use coldpool_sim::ServiceProcess;
use rustix::fs::FlockOperation;

use crate::support::*;

/// Restarts a service without privileges, under which the kernel limits its descriptors in flight.
fn start_unprivileged_service(uid: u32, descriptor_limit: usize) -> Result<ServiceProcess> {
    let mut service = start_service()?;
    service.kill();
    let status = process::Command::new("chown")
        .args(["-R", &uid.to_string()])
        .arg(service.get_runtime_directory())
        .status()?;
    assert!(status.success());
    let wrapper =
        format!("prlimit --nofile={descriptor_limit} setpriv --reuid={uid} --regid={uid} --clear-groups");
    service.launcher.wrapper = wrapper.split(' ').map(Into::into).collect();
    service.restart()?;
    Ok(service)
}

/// Sends without waiting or reading. The service may close the connection at any time.
fn send_blindly(client: &MockClient, message: &ClientMessage, descriptors: &[OwnedFd]) -> bool {
    client.peer.get_socket().send_packet(&encode_message(message), descriptors).is_ok()
}

#[test]
fn clients_that_stall_at_each_step_of_publication_block_nobody() -> Result<()> {
    let mut host = Host::start()?;
    let _silent_peer = connect_peer(&host.socket_path)?;
    let mut clients = Vec::new();
    // Together they would hold several times the working reserve.
    for index in 0..12 {
        let mut client = MockClient::connect(&host.socket_path)?;
        if index % 3 == 0 {
            client.peer.send_message(&ClientMessage::RequestCredit { page_count: MAX_BATCH_PAGES })?;
        } else {
            let page_count = client.request_credit(MAX_BATCH_PAGES)?;
            if index % 3 == 1 {
                client
                    .send_request(create_sealed_file(&generate_bytes(index, page_count * PAGE_SIZE))?, 0)?;
            }
        }
        clients.push(client);
    }
    host.check_bystanders()?;
    drop(clients);
    host.check_recovery()
}

/// The kernel counts an unread descriptor against the service even after the service closes its end.
#[test]
fn client_that_leaves_many_connections_unread_cannot_stop_another_domain() -> Result<()> {
    let mut host = Host::with_service(start_unprivileged_service(61_004, 256)?)?;
    let mut peers = Vec::new();
    for _ in 0..400 {
        let peer = connect_peer(&host.socket_path)?;
        for packet in [&encode_message(&create_hello(EncodingSet::SUPPORTED, None))[..], b"malformed"] {
            let _ = peer.get_socket().send_packet(packet, &[]);
            std::thread::sleep(std::time::Duration::from_micros(500));
        }
        peers.push(peer);
    }
    host.check_domain(OTHER_DOMAIN)?;
    drop(peers);
    host.check_recovery()
}

#[test]
fn client_that_holds_many_connections_cannot_stop_another_domain() -> Result<()> {
    let mut host = Host::with_service(start_unprivileged_service(61_005, 256)?)?;
    let peers = (0..400).map(|_| connect_peer(&host.socket_path)).collect::<Result<Vec<_>>>()?;
    host.check_domain(OTHER_DOMAIN)?;
    drop(peers);
    host.check_recovery()
}

#[test]
fn flood_of_messages_and_descriptors_blocks_nobody_and_leaks_nothing() -> Result<()> {
    let mut host = Host::with_service(start_unprivileged_service(61_006, 256)?)?;
    let descriptors =
        (0..MAX_PACKET_DESCRIPTORS).map(|_| create_sealed_file(&[1])).collect::<Result<Vec<_>>>()?;
    let socket_path = host.socket_path.clone();
    let flood = || {
        let client = MockClient::connect(&socket_path)?;
        for _ in 0..1000 {
            send_blindly(&client, &ClientMessage::Report(Box::default()), &descriptors);
            send_blindly(&client, &ClientMessage::Segments, &descriptors);
            send_blindly(&client, &ClientMessage::Admit { needs: create_needs(MIB) }, &[]);
            send_blindly(&client, &ClientMessage::SuspectSegment { segment: SegmentId(1) }, &[]);
        }
        Ok(())
    };
    run_with_background_loops(&[&flood], || (0..3).try_for_each(|_| host.check_bystanders()))?;
    let service_bytes =
        read_proc_size(&format!("/proc/{}/status", host.service.get_pid().unwrap()), "RssAnon")?;
    assert!(service_bytes < 64 * MIB, "the service uses {service_bytes} bytes");
    host.check_recovery()
}

#[test]
fn holder_that_locks_and_lies_about_a_shared_segment_cannot_take_it_from_others() -> Result<()> {
    let mut host = Host::start()?;
    let guest = create_filled_guest(&create_vm_spec(BYSTANDER_SEED, BYSTANDER_PAGE_COUNT))?;
    let mut client = MockClient::connect(&host.socket_path)?;
    let delivery = client.publish_bytes(&read_memory(guest.get_addresses(0..64)))?;
    let (segment, file) = (delivery.segments[0], delivery.files[0].get_file());
    assert_eq!(segment.0, list_segments(host.bystanders[0].get_pid())?[0].1);
    let _ = rustix::fs::flock(file, FlockOperation::NonBlockingLockExclusive);
    let report = Report { dropped_references: vec![(segment, usize::MAX)], ..Report::default() };
    client.peer.send_message(&ClientMessage::Report(Box::new(report)))?;
    client.peer.send_message(&ClientMessage::SuspectSegment { segment })?;

    host.service.send_request(&OperatorRequest::Compact)?;
    let round = client.peer.receive_until(|message, _| match message {
        ServiceMessage::Survey { round, .. } => Some(round),
        _ => None,
    })?;
    client.peer.send_message(&ClientMessage::LivePages { round, segment, bitmap: vec![0xff; 20_000] })?;
    // The client never finishes its relocation.
    host.check_bystanders()?;
    drop((client, delivery));
    host.check_recovery()
}

/// A restarted service rebuilds its index from what clients hand it.
#[test]
fn forged_segment_in_the_index_costs_a_retry_and_no_wrong_byte() -> Result<()> {
    let mut service = start_service()?;
    let socket_path = service.get_socket_path(DOMAIN);
    let first_connection = MockClient::connect(&socket_path)?;
    let guest = create_filled_guest(&create_vm_spec(1, 64))?;
    let real_bytes = read_memory(guest.get_addresses(0..64));
    let mut draft = SegmentDraft::with_domain(
        generate_bytes(1, real_bytes.len()).as_chunks().0,
        first_connection.domain_id,
    )?;
    let fingerprints: Vec<_> =
        real_bytes.as_chunks().0.iter().map(coldpool_segment::Fingerprint::compute).collect();
    let fingerprint_bytes = zerocopy::IntoBytes::as_bytes(&fingerprints[..]);
    draft.bytes.splice(draft.bytes.len() - fingerprint_bytes.len().., fingerprint_bytes.iter().copied());
    let segments = vec![HeldSegment { id: draft.id, size: draft.bytes.len() }];
    let state = PreviousState {
        client_id: first_connection.client_id,
        domain_id: first_connection.domain_id,
        allowance_bytes: 0,
        segments,
    };

    service.restart()?;
    let mut forger =
        MockClient::connect_with(&socket_path, &create_hello(EncodingSet::SUPPORTED, Some(state)))?;
    forger
        .peer
        .receive_until(|message, _| matches!(message, ServiceMessage::FetchSegments { .. }).then_some(()))?;
    let descriptors = vec![create_memfd("unsealed")?.into(), draft.write_file()?];
    forger.peer.send_with_descriptors(&ClientMessage::Segments, descriptors)?;
    service.wait_for_status(TIMEOUT, |status| !status.is_recovering)?;

    let mut vm = spawn_evicted_vm(&socket_path, 1, 64)?;
    let statistics: ClientStatistics = vm.execute(&coldpool_sim::Command::GetStatistics)?;
    assert_eq!(statistics.rejected_delivery_count, 1, "the forged segment was never offered");
    vm.verify_all().map(drop)
}
