//! What the operator is told after `coldpool compact`.

use coldpool_operator::OperatorRequest;
use coldpool_protocol::{ClientMessage, ServiceMessage};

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
