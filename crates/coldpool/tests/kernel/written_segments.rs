//! An isolated VM writes its own fast segments. The service believes neither the files nor what is claimed about them.

use std::os::fd::OwnedFd;

use coldpool_operator::OperatorRequest;
use coldpool_protocol::*;
use coldpool_segment::{EncodingSet, FastCodec, HEADER_SIZE, MAX_SEGMENT_PAGES};
use coldpool_testbed::PageClass;
use rustix::fs::{Uid, fchown};

use crate::support::*;

const SEGMENT_PAGES: usize = 64;

fn connect_writer(host: &ConfiguredHost) -> Result<MockClient> {
    let announcement = Announcement { encodings: EncodingSet::SUPPORTED, capabilities: Capabilities::ALL };
    let socket_path = host.service.get_socket_path(DOMAIN);
    let mut client = MockClient::connect_with(&socket_path, &create_hello_with(announcement, None))?;
    let needs = create_needs(4 * MIB);
    client.request_admission(needs)?;
    let statistics = ClientStatistics { region_bytes: 64 * MIB, ..Default::default() };
    client.peer.send_message(&ClientMessage::Report(Box::new(Report {
        needs,
        statistics,
        ..Report::default()
    })))?;
    Ok(client)
}

/// Returns `None` if the service would encode the pages itself.
fn request_write_credit(client: &mut MockClient, is_urgent: bool) -> Result<Option<WriteCredit>> {
    client.peer.send_message(&ClientMessage::RequestWriteCredit { page_count: SEGMENT_PAGES, is_urgent })?;
    client.peer.receive_until(|message, _| match message {
        ServiceMessage::WriteCredit(credit) => Some(Some(credit)),
        ServiceMessage::Credit { .. } => Some(None),
        _ => None,
    })
}

/// Returns a valid segment of compressible pages, and the truth about it.
fn create_segment(client: &MockClient) -> Result<(SegmentDraft, WrittenSegment)> {
    let bytes: Vec<_> =
        generate_bytes(1, SEGMENT_PAGES * PAGE_SIZE).into_iter().map(|byte| byte % 4).collect();
    let draft = SegmentDraft::with_domain(bytes.as_chunks().0, client.domain_id)?;
    let (id, size) = (draft.id, draft.bytes.len());
    Ok((
        draft,
        WrittenSegment { id, size, page_count: SEGMENT_PAGES, index_count: SEGMENT_PAGES, bases: Vec::new() },
    ))
}

/// Has the service compact `file`, all of whose pages are live. Returns the number of pages that it offers to move.
fn compact_segment(
    host: &mut ConfiguredHost,
    mut client: MockClient,
    claim: WrittenSegment,
    file: OwnedFd,
) -> Result<usize> {
    request_write_credit(&mut client, false)?.expect("an isolated client writes");
    client.peer.send_message(&ClientMessage::SegmentWritten(claim))?;
    host.service.wait_for_status(TIMEOUT, |status| get_domain_status(status, DOMAIN).segment_count == 1)?;
    let server = std::thread::spawn(move || {
        // The ledger record must close with the thread.
        let (mut client, mut moved_count) = (client, 0);
        while let Some(Received { message, .. }) = client.peer.receive_message()? {
            match message {
                ServiceMessage::FetchSegments { .. } => {
                    client.peer.send_with_descriptors(&ClientMessage::Segments, vec![file.try_clone()?])?
                }
                ServiceMessage::LivenessQuery { round, segments } => {
                    let (segment, bitmap) = (segments[0], vec![0xff; SEGMENT_PAGES / 8]);
                    client.peer.send_message(&ClientMessage::LivePages { round, segment, bitmap })?
                }
                ServiceMessage::Relocate { moves, .. } => moved_count += moves.len(),
                ServiceMessage::EndRelocation { .. } | ServiceMessage::Command(_) => break,
                _ => {}
            }
        }
        anyhow::Ok(moved_count)
    });
    host.service.compact(TIMEOUT)?;
    // It ends the thread if no relocation has.
    let _ = host
        .service
        .send_request(&OperatorRequest::CommandVm { pid: std::process::id(), command: VmCommand::Resume });
    let moved_count = server.join().unwrap()?;
    host.service.wait_for_status(TIMEOUT, |status| get_domain_status(status, DOMAIN).vms.is_empty())?;
    Ok(moved_count)
}

#[test]
fn vm_evicts_with_credits_alone_and_keeps_each_segment_within_its_credit() {
    run_isolated(|| {
        const PAGE_COUNT: usize = 4096;
        let (mut service, registration) = MockService::start_isolated(PAGE_COUNT)?;
        service.admit_region()?;
        let vm = registration.join().unwrap()?;
        (0..PAGE_COUNT)
            .step_by(3)
            .try_for_each(|index| vm.guest.write_page(index, PageClass::Random).map(drop))?;
        let credit = WriteCredit {
            max_segment_bytes: MIB / 2,
            codec: FastCodec::Lz4,
            thread_count: 1,
            is_room_reserved: false,
        };
        let mut claims: Vec<WrittenSegment> = Vec::new();
        let evicted_count = evict_with(&vm, vm.get_all_pages(), || {
            while claims.iter().map(|claim| claim.page_count).sum::<usize>() < PAGE_COUNT {
                match service.peer.receive_until(|message, _| Some(message))? {
                    ClientMessage::RequestWriteCredit { .. } => {
                        service.peer.send_message(&ServiceMessage::WriteCredit(credit))?
                    }
                    ClientMessage::SegmentWritten(claim) => claims.push(claim),
                    message => assert!(!matches!(message, ClientMessage::Publish { .. })),
                }
            }
            Ok(())
        })?;
        assert_eq!(evicted_count, PAGE_COUNT);
        assert_eq!(list_segments(std::process::id())?.len(), claims.len());
        assert!(claims.iter().all(|claim| claim.size <= credit.max_segment_bytes), "{claims:?}");
        drop(service);
        vm.verify_all()
    });
}

#[test]
fn client_of_a_sharing_domain_gets_no_write_credit() -> Result<()> {
    let host = ConfiguredHost::start(HostConfig { shares_pages: true, ..HostConfig::new(256) })?;
    assert_eq!(request_write_credit(&mut connect_writer(&host)?, true)?, None);
    Ok(())
}

#[test]
fn impossible_claim_closes_the_connection() -> Result<()> {
    let host = ConfiguredHost::start(HostConfig::new(256))?;
    let falsifications: [fn(&mut WrittenSegment); 6] = [
        |claim| claim.size = usize::MAX,
        |claim| claim.size = 1,
        |claim| claim.page_count = usize::MAX,
        |claim| (claim.page_count, claim.index_count) = (MAX_SEGMENT_PAGES, usize::MAX),
        |claim| claim.bases = vec![(Default::default(), usize::MAX)],
        |claim| claim.bases = vec![Default::default(); 1000],
    ];
    // The last claim is true, but has no credit.
    for falsify in falsifications.map(Some).into_iter().chain([None]) {
        let mut client = connect_writer(&host)?;
        let (_, mut claim) = create_segment(&client)?;
        if let Some(falsify) = falsify {
            request_write_credit(&mut client, false)?.expect("an isolated client writes");
            falsify(&mut claim);
        }
        client.peer.send_message(&ClientMessage::SegmentWritten(claim))?;
        assert_eq!(receive_refusal(&client.peer)?.reason, RefusalReason::Protocol);
        assert_eq!(host.service.get_status()?.usage.object_bytes, 0);
    }
    Ok(())
}

#[test]
fn segment_of_an_unprivileged_vm_is_settled_and_a_false_one_is_not() {
    run_isolated(|| {
        let mut host = ConfiguredHost::start(HostConfig::new(1024))?;
        let mut bystander = spawn_evicted_vm(&host.service.get_socket_path(OTHER_DOMAIN), 1, 256)?;
        type Falsification = fn(&mut SegmentDraft, &mut WrittenSegment);
        let cases: [(Falsification, usize); 3] = [
            (|_, _| {}, SEGMENT_PAGES),
            // A round would plan too little memory.
            (|_, claim| (claim.page_count, claim.index_count) = (8, 8), 0),
            // Records and tables are garbage.
            (
                |draft, claim| {
                    _ = draft.bytes.splice(HEADER_SIZE.., generate_bytes(2, claim.size - HEADER_SIZE))
                },
                0,
            ),
        ];
        for (falsify, expected_count) in cases {
            let client = connect_writer(&host)?;
            let (mut draft, mut claim) = create_segment(&client)?;
            falsify(&mut draft, &mut claim);
            let file = draft.write_file()?;
            fchown(&file, Some(Uid::from_raw(61_020)), None)?;
            assert_eq!(compact_segment(&mut host, client, claim, file)?, expected_count);
        }
        assert_eq!(host.service.compact(TIMEOUT)?.usage.fast_bytes, 0);
        bystander.verify_all().map(drop)
    });
}
