//! Properties of the parsers on arbitrary and damaged packets, and the size limits of valid ones.

use coldpool_protocol::*;
use coldpool_segment::{DomainId, EncodingSet, MAX_SEGMENT_PAGES, PageIndex, SegmentId};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{Index, select};

use crate::golden::{list_client_messages, list_service_messages};
use crate::invariants::check_packet;

fn generate_valid_packet() -> impl Strategy<Value = Vec<u8>> {
    let mut packets: Vec<_> = list_client_messages().iter().map(encode_message).collect();
    packets.extend(list_service_messages().iter().map(encode_message));
    select(packets)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(4096))]

    #[test]
    fn arbitrary_body_is_refused_or_round_trips(variant in 0..20_u8, body in vec(any::<u8>(), 0..40)) {
        check_packet(&[&PROTOCOL_VERSION.to_le_bytes()[..], &[variant], &body].concat());
    }

    #[test]
    fn damaged_packet_is_refused_or_round_trips(
        mut packet in generate_valid_packet(),
        splices in vec((any::<Index>(), vec(any::<u8>(), 0..10)), 1..4),
    ) {
        for (index, replacement) in splices {
            let offset = index.index(packet.len() + 1);
            packet.splice(offset..packet.len().min(offset + 1), replacement);
        }
        check_packet(&packet);
    }

    #[test]
    fn truncated_or_extended_packet_is_refused(message in select(list_client_messages()), length: Index) {
        let mut packet = encode_message(&message);
        let length = length.index(2 * packet.len());
        prop_assert_eq!(length == packet.len(), {
            packet.resize(length, 0);
            decode_message::<ClientMessage>(&packet).is_ok()
        });
    }

    #[test]
    fn other_version_is_refused_by_number(mut packet in generate_valid_packet(), version: u16) {
        prop_assume!(version != PROTOCOL_VERSION);
        packet[..2].copy_from_slice(&version.to_le_bytes());
        let result = decode_message::<ServiceMessage>(&packet);
        prop_assert!(matches!(result, Err(ProtocolError::Version(actual)) if actual == version));
    }

    #[test]
    fn accepted_domain_name_is_one_path_component(text in "[a./_\\-\\x00 é]{0,4}") {
        if let Ok(name) = text.parse::<DomainName>() {
            let components: Vec<_> = std::path::Path::new(name.as_str()).components().collect();
            prop_assert_eq!(components, [std::path::Component::Normal(text.as_ref())]);
        }
    }
}

#[test]
fn names_are_validated_when_decoded() {
    for name in ["", "escape\u{1b}[2J", "line\nbreak", "override\u{202e}", &"n".repeat(MAX_NAME_LENGTH + 1)] {
        // The fields of `Hello`, which is variant 0, with an unchecked string as the name.
        let encode_hello = |name: &str| encode_message(&(0_u8, name, EncodingSet::REQUIRED, None::<()>));
        assert!(decode_message::<ClientMessage>(&encode_hello("valid")).is_ok());
        assert!(decode_message::<ClientMessage>(&encode_hello(name)).is_err(), "{name:?}");
    }
}

#[test]
fn declared_length_beyond_the_packet_is_refused_without_allocating_it() {
    let mut packet = encode_message(&ClientMessage::Release { segments: Vec::new() });
    packet.pop();
    packet.extend(&encode_message(&(usize::MAX / 8))[2..]);
    assert!(matches!(decode_message::<ClientMessage>(&packet), Err(ProtocolError::Malformed(_))));
}

#[test]
fn largest_valid_messages_fit_one_packet() {
    let (segment, page) = (SegmentId(u64::MAX), PageIndex::from_usize(MAX_SEGMENT_PAGES - 1));
    let segments = vec![segment; MAX_REFERENCED_SEGMENTS];
    let reference = PageReference { segment_index: u8::MAX, page };
    let previous_state = Some(PreviousState {
        client_id: ClientId(u128::MAX),
        domain_id: DomainId(u128::MAX),
        allowance_bytes: usize::MAX,
        segments: vec![HeldSegment { id: segment, size: usize::MAX }; MAX_HELD_SEGMENTS],
    });
    let vm_name = "n".repeat(MAX_NAME_LENGTH).parse().unwrap();
    let bitmap = vec![u8::MAX; MAX_SEGMENT_PAGES / 8];
    let moves = vec![(page, reference); MAX_RELOCATION_MOVES];
    let packets = [
        encode_message(&ClientMessage::Hello { vm_name, announcement: u32::MAX.into(), previous_state }),
        encode_message(&ClientMessage::LivePages { round: RoundId(u64::MAX), segment, bitmap }),
        encode_message(&ServiceMessage::Published {
            segments: segments.clone(),
            references: vec![reference; MAX_BATCH_PAGES],
        }),
        encode_message(&ServiceMessage::Relocate { source: segment, segments, moves }),
    ];
    for (index, packet) in packets.iter().enumerate() {
        assert!(packet.len() <= MAX_MESSAGE_SIZE, "packet {index} has {} bytes", packet.len());
    }
}
