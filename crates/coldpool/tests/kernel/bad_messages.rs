//! The service answers bad input with a reason, and its other clients notice nothing.

use std::fs::File;
use std::io::Write;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::Stdio;

use coldpool_linux::memfd::create_memfd;
use coldpool_operator::get_operator_socket_path;
use coldpool_protocol::{
    ClientMessage, MAX_BATCH_PAGES, MAX_MESSAGE_SIZE, Refusal, RefusalReason, encode_message,
};
use coldpool_segment::EncodingSet;

use crate::support::*;

#[track_caller]
fn assert_protocol_refusal(refusal: &Refusal, cause: &str) {
    assert!(
        refusal.reason == RefusalReason::Protocol && refusal.detail.contains(cause),
        "expected {cause:?}: {refusal:?}"
    );
}

#[test]
fn malformed_packets_are_refused_by_cause() -> Result<()> {
    let mut host = Host::start()?;
    let valid = encode_message(&ClientMessage::ReturnCredit);
    let oversized = vec![1; MAX_MESSAGE_SIZE + 1];
    let cases: [(&[u8], _); 5] = [
        (&[1], "malformed"),
        (&[1, 0, 0x7f], "malformed"),
        (&[&valid[..], &[0]].concat(), "trailing"),
        (&[9, 0, 0], "version 9"),
        (&oversized, "65537 bytes"),
    ];
    for (packet, cause) in cases {
        let (new_peer, client) = (connect_peer(&host.socket_path)?, MockClient::connect(&host.socket_path)?);
        for peer in [&new_peer, &client.peer] {
            peer.get_socket().send_packet(packet, &[])?;
            assert_protocol_refusal(&receive_refusal(peer)?, cause);
        }
    }
    host.check_recovery()
}

#[test]
fn messages_out_of_order_are_refused() -> Result<()> {
    let mut host = Host::start()?;
    let mut peer = connect_peer(&host.socket_path)?;
    peer.send_message(&ClientMessage::RequestCredit { page_count: 1 })?;
    assert_eq!(receive_refusal(&peer)?.reason, RefusalReason::Protocol);

    let mut client = MockClient::connect(&host.socket_path)?;
    client.peer.send_message(&create_hello(EncodingSet::SUPPORTED, None))?;
    assert_eq!(receive_refusal(&client.peer)?.reason, RefusalReason::Protocol);

    let mut client_without_credit = MockClient::connect(&host.socket_path)?;
    client_without_credit.send_request(create_sealed_file(&generate_bytes(1, PAGE_SIZE))?, 0)?;
    assert_eq!(receive_refusal(&client_without_credit.peer)?.reason, RefusalReason::Protocol);
    drop((client, client_without_credit));
    host.check_recovery()
}

#[test]
fn invalid_requests_are_refused() -> Result<()> {
    let mut host = Host::start()?;
    let mut resizable = create_memfd("request")?;
    resizable.write_all(&generate_bytes(1, PAGE_SIZE))?;
    let (pipe, _writer) = std::io::pipe()?;
    // Each is a number of fingerprints and the descriptors.
    let requests: [(usize, Vec<OwnedFd>); 9] = [
        (1, vec![resizable.into()]),
        (1, vec![pipe.into()]),
        (1, vec![File::open("/dev/zero")?.into()]),
        (1, vec![]),
        (0, vec![create_sealed_file(&[])?]),
        (1, vec![create_sealed_file(&generate_bytes(1, PAGE_SIZE + 8))?]),
        (2, vec![create_sealed_file(&generate_bytes(1, PAGE_SIZE))?]),
        (1, vec![create_sealed_file(&generate_bytes(1, (MAX_BATCH_PAGES + 1) * PAGE_SIZE))?]),
        // One page more than the credit permits.
        (5, vec![create_sealed_file(&generate_bytes(1, 5 * PAGE_SIZE))?]),
    ];
    for (index, (page_count, descriptors)) in requests.into_iter().enumerate() {
        let mut client = MockClient::connect(&host.socket_path)?;
        assert_eq!(client.request_credit(4)?, 4);
        let message = create_publish(&generate_bytes(1, page_count * PAGE_SIZE), 0);
        client.peer.send_with_descriptors(&message, descriptors)?;
        let error = client.receive_delivery().err().unwrap_or_else(|| panic!("request {index} was encoded"));
        assert_eq!(error.downcast::<Refusal>()?.reason, RefusalReason::Protocol, "request {index}");
    }
    host.check_recovery()
}

#[test]
fn client_that_lacks_a_required_encoding_is_refused() -> Result<()> {
    let service = start_service()?;
    let result =
        MockClient::connect_with(&service.get_socket_path(DOMAIN), &create_hello(EncodingSet(1), None));
    assert_protocol_refusal(&result.err().unwrap().downcast()?, "encoding");
    Ok(())
}

#[test]
fn idle_and_malformed_operator_connections_do_not_block_status() -> Result<()> {
    let mut host = Host::start()?;
    let connect = || UnixStream::connect(get_operator_socket_path(host.service.get_runtime_directory()));
    let _idle = connect()?;
    let mut malformed = connect()?;
    malformed.write_all(b"{\"compact")?;
    malformed.shutdown(std::net::Shutdown::Write)?;
    malformed.set_read_timeout(Some(TIMEOUT))?;
    assert!(std::io::read_to_string(malformed)?.contains("Err"));
    host.check_recovery()
}

#[test]
fn second_service_on_one_runtime_directory_is_refused_and_changes_nothing() -> Result<()> {
    let mut host = Host::start()?;
    let directory = host.service.get_runtime_directory().to_string_lossy().into_owned();
    let arguments = ["serve", "--runtime-dir", &directory, "--budget", "1GiB", "--domain", "third"];
    let mut second_service = create_launcher().spawn_process(arguments, Stdio::null())?;
    coldpool_sim::wait_until(TIMEOUT, "the second service to exit", || {
        Ok(second_service.poll_exit()?.is_some())
    })?;
    let log = second_service.read_log();
    assert!(
        !second_service.wait_for_exit()?.success() && log.contains(&directory) && log.contains("another"),
        "{log}"
    );
    assert!(!host.service.get_socket_path("third").exists());
    host.check_recovery()
}

#[test]
fn layout_characters_of_a_reason_do_not_reach_the_status() -> Result<()> {
    let mut service = start_service()?;
    let mut client = MockClient::connect(&service.get_socket_path(DOMAIN))?;
    let report = coldpool_protocol::Report { unpooled_reason: "a\u{202e}b".to_owned(), ..Default::default() };
    client.peer.send_message(&ClientMessage::Report(Box::new(report)))?;
    let status =
        service.wait_for_status(TIMEOUT, |status| status.domains[0].vms[0].unpooled_reason.is_some())?;
    assert_eq!(status.domains[0].vms[0].unpooled_reason.as_deref(), Some("a b"));
    Ok(())
}
