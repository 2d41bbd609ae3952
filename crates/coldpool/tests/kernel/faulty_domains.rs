//! A faulty client stays within its domain's quota, and leaves descriptors and compaction to the other domains.

use std::time::Duration;

use coldpool_protocol::{
    ClientId, ClientMessage, HeldSegment, PreviousState, Refusal, RefusalReason, Report, ServiceMessage,
};
use coldpool_segment::{DomainId, EncodingSet, SegmentId};
use coldpool_testbed::{PageClass, SyntheticContent};

use crate::support::*;

const QUOTA_MIB: usize = 32;

fn start_host() -> Result<ConfiguredHost> {
    ConfiguredHost::start(HostConfig { quota_mib: Some(QUOTA_MIB), ..HostConfig::new(256) })
}

/// Connects a client that owns its segments.
fn admit_owner(host: &ConfiguredHost, allowance_bytes: usize) -> Result<MockClient> {
    let hello = create_hello(EncodingSet::SUPPORTED, None);
    let mut client = MockClient::connect_with(&host.service.get_socket_path(DOMAIN), &hello)?;
    client.request_admission(create_needs(allowance_bytes))?;
    Ok(client)
}

fn generate_pages(page_count: usize) -> Vec<u8> {
    let (content, mut pages) = (SyntheticContent::new(1), vec![[0; PAGE_SIZE]; page_count]);
    pages
        .iter_mut()
        .enumerate()
        .for_each(|(index, page)| content.generate_page(index, PageClass::Random, 0, page));
    pages.concat()
}

#[track_caller]
fn assert_refused_by_quota<T>(result: Result<T>) {
    let error = result.err().expect("nothing was refused");
    assert_eq!(
        error.downcast_ref::<Refusal>().map(|refusal| refusal.reason),
        Some(RefusalReason::Quota),
        "{error:#}"
    );
}

#[test]
fn client_that_keeps_released_segments_open_stays_within_the_quota() -> Result<()> {
    let host = start_host()?;
    let (mut client, bytes) = (admit_owner(&host, 8 * MIB)?, generate_pages(MIB / PAGE_SIZE));
    let leak_segment = |_| {
        let Delivery { files, segments, .. } = client.publish_bytes(&bytes)?;
        client.peer.send_message(&ClientMessage::Release { segments }).map(|()| files)
    };
    assert_refused_by_quota((0..QUOTA_MIB).map(leak_segment).collect::<Result<Vec<_>>>());
    Ok(())
}

#[test]
fn invented_segments_take_no_service_memory_beyond_the_quota() -> Result<()> {
    let host = start_host()?;
    let claim_segments = |index| {
        let segments = (0..236).map(|id| HeldSegment { id: SegmentId(id), size: 0 }).collect();
        let state = PreviousState {
            client_id: ClientId(index),
            domain_id: DomainId(1),
            allowance_bytes: 0,
            segments,
        };
        MockClient::connect_with(
            &host.service.get_socket_path(DOMAIN),
            &create_hello(EncodingSet::SUPPORTED, Some(state)),
        )
    };
    assert_refused_by_quota((1..=32).map(claim_segments).collect::<Result<Vec<_>>>());
    Ok(())
}

#[test]
fn client_that_reads_no_spill_file_gets_a_bounded_number() -> Result<()> {
    let host = start_host()?;
    let mut client = admit_owner(&host, MIB)?;
    for _ in 0..200 {
        client.peer.send_message(&ClientMessage::RequestSpillFile)?;
        std::thread::sleep(Duration::from_millis(5));
    }
    client.peer.send_message(&ClientMessage::Admit { needs: create_needs(MIB) })?;
    let mut file_count = 0;
    client.peer.receive_until(|message, descriptors| {
        file_count += descriptors.len();
        (message == ServiceMessage::Admitted).then_some(())
    })?;
    assert!(file_count < 100, "the client was sent {file_count} files");
    Ok(())
}

#[test]
fn slow_answers_do_not_prolong_a_round() -> Result<()> {
    let host = start_host()?;
    let (mut client, bytes) = (admit_owner(&host, 2 * MIB)?, generate_pages(2));
    let publish = |_| Ok((client.publish_bytes(&bytes)?.segments[0], 2));
    let dropped_references = (0..90).map(publish).collect::<Result<_>>()?;
    let report = Report { needs: create_needs(2 * MIB), dropped_references, ..Report::default() };
    client.peer.send_message(&ClientMessage::Report(Box::new(report)))?;
    let (round, segments) = client.peer.receive_until(|message, _| match message {
        ServiceMessage::LivenessQuery { round, segments } => Some((round, segments)),
        _ => None,
    })?;
    for segment in segments.into_iter().skip(1) {
        client.peer.send_message(&ClientMessage::LivePages { round, segment, bitmap: vec![3] })?;
        std::thread::sleep(Duration::from_millis(500));
        if host.service.get_status()?.compaction.finished_round_count > 0 {
            return Ok(());
        }
    }
    anyhow::bail!("the round has waited for every answer")
}
