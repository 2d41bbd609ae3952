//! VMs of earlier releases stay in the pool across an upgrade of the service.

use coldpool_linux::memfd::SealedFile;
use coldpool_operator::OperatorRequest;
use coldpool_protocol::{ClientMessage, ServiceMessage, VmCommand};
use coldpool_segment::EncodingSet;
use twox_hash::XxHash3_64;

use crate::support::*;

const PAGE_COUNT: usize = 32;

/// Hexadecimal text.
fn generate_digests() -> Vec<u8> {
    let digests = (0..).map(|index: u64| {
        format!("{:031x}\n", u128::from(index).wrapping_mul(0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835) >> 4)
    });
    digests.flat_map(String::into_bytes).take(PAGE_COUNT * PAGE_SIZE).collect()
}

fn uses_only_required_encodings(client: &MockClient, file: &SealedFile) -> bool {
    EncodingSet::REQUIRED.contains_all(client.read_header(file).unwrap().get_encodings())
}

/// The golden tests would accept a format change together with a rewritten fixture.
#[test]
fn fixtures_of_released_formats_are_unchanged() -> Result<()> {
    // Path, length and XXH3-64 in release 0.1.0. A new message appends a line to its fixture.
    let released_fixtures = [
        ("ledger/v1.bin", 34, 0x9c82_794c_e246_0cbb),
        ("protocol/v1.txt", 1274, 0xf7ad_aca1_5a32_6e73),
        ("segments/v1-filtered.segment", 927, 0x18d0_4498_1c19_7105),
        ("segments/v1-raw.segment", 4238, 0x4278_ffd8_1309_a05b),
        ("segments/v1-zstd.segment", 2487, 0x8c1f_6956_0b76_64a2),
    ];
    for (path, length, checksum) in released_fixtures {
        let bytes = std::fs::read(format!("{}/../../tests/fixtures/{path}", env!("CARGO_MANIFEST_DIR")))?;
        assert_eq!(bytes.get(..length).map(XxHash3_64::oneshot), Some(checksum), "{path}");
    }
    Ok(())
}

#[test]
fn service_never_sends_an_encoding_that_the_client_did_not_announce() -> Result<()> {
    let mut service = start_service()?;
    let socket_path = service.get_socket_path(DOMAIN);
    let mut new_client = MockClient::connect(&socket_path)?;
    let new_delivery = new_client.publish_bytes(&generate_digests())?;
    service.send_request(&OperatorRequest::Compact)?;
    let new_files = follow_compaction(&mut new_client, 0xff)?;
    assert!(!uses_only_required_encodings(&new_client, &new_files[0]), "the content needs no new encoding");
    let segments = vec![new_client.read_header(&new_delivery.files[0]).unwrap().get_id()];
    new_client.peer.send_message(&ClientMessage::Release { segments })?;
    drop(new_delivery);
    service.wait_for_status(TIMEOUT, |status| status.domains[0].segment_count == 1)?;

    let mut old_client = MockClient::connect_with(&socket_path, &create_hello(EncodingSet::REQUIRED, None))?;
    let old_delivery = old_client.publish_bytes(&generate_digests())?;
    assert_eq!(old_delivery.references.len(), PAGE_COUNT);
    assert!(old_delivery.files.iter().all(|file| uses_only_required_encodings(&old_client, file)));

    // Compaction rewrites both copies, and must choose an encoding that each holder decodes.
    service.send_request(&OperatorRequest::Compact)?;
    let (_, old_files) = std::thread::scope(|scope| {
        let new_files = scope.spawn(|| follow_compaction(&mut new_client, 0x55).unwrap());
        let old_files = follow_compaction(&mut old_client, 0xff).unwrap();
        (new_files.join().unwrap(), old_files)
    });
    assert!(
        !old_files.is_empty() && old_files.iter().all(|file| uses_only_required_encodings(&old_client, file))
    );
    Ok(())
}

/// Reports the pages in `live_mask` of every eight as live, and returns the segments of the first relocation.
fn follow_compaction(client: &mut MockClient, live_mask: u8) -> Result<Vec<SealedFile>> {
    let mut files = Vec::new();
    loop {
        let (message, descriptors) =
            client.peer.receive_until(|message, descriptors| Some((message, descriptors)))?;
        files.extend(descriptors.into_iter().map(|descriptor| SealedFile::verify(descriptor).unwrap()));
        match message {
            ServiceMessage::LivenessQuery { round, segments } => {
                segments.into_iter().try_for_each(|segment| {
                    client.peer.send_message(&ClientMessage::LivePages {
                        round,
                        segment,
                        bitmap: vec![live_mask; PAGE_COUNT / 8],
                    })
                })?
            }
            ServiceMessage::EndRelocation { round } => {
                return client
                    .peer
                    .send_message(&ClientMessage::RelocationFinished { round })
                    .map(|()| files);
            }
            _ => {}
        }
    }
}

#[test]
fn command_of_an_earlier_connection_is_not_counted_on_the_next() -> Result<()> {
    let (mut service, vm) = MockService::start(8)?;
    service.peer.send_message(&ServiceMessage::Command(VmCommand::Evict))?;
    service
        .peer
        .receive_until(|message, _| matches!(message, ClientMessage::RequestCredit { .. }).then_some(()))?;
    let mut service = service.reconnect()?;
    service.serve_request()?;

    // This command ends the earlier one, if that has not finished yet.
    service.peer.send_message(&ServiceMessage::Command(VmCommand::Restore))?;
    let report = service.peer.receive_until(|message, _| match message {
        ClientMessage::Report(report) if report.finished_command_count > 0 => Some(report),
        _ => None,
    })?;
    assert_eq!(
        (report.finished_command_count, report.is_drained, report.statistics.evicted_bytes),
        (1, true, 0)
    );
    Ok((0..8).try_for_each(|index| vm.guest.verify_page(index).map(drop))?)
}
