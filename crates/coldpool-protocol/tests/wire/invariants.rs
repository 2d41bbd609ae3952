//! What must hold for any packet. The fuzz target shares this file.

use std::fmt::Debug;

use coldpool_protocol::{ClientMessage, ServiceMessage, decode_message, encode_message};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Runs every parser on `packet`. Each must refuse it or return a value that survives a round trip.
pub fn check_packet(packet: &[u8]) {
    check_round_trip::<ServiceMessage>(packet);
    match check_round_trip(packet) {
        Some(ClientMessage::Hello { vm_name, .. }) => assert!(!vm_name.as_str().contains(char::is_control)),
        Some(ClientMessage::Report(report)) => {
            // The service sums the figures of all clients, whatever their values.
            let mut total = report.statistics.clone();
            total.merge(&report.statistics);
            assert!(total.evicted_bytes >= report.statistics.evicted_bytes);
            assert!(total.refault_latency.get_quantile(0.5) <= total.refault_latency.get_quantile(0.99));
        }
        _ => {}
    }
}

fn check_round_trip<T: Debug + DeserializeOwned + PartialEq + Serialize>(packet: &[u8]) -> Option<T> {
    let message: T = decode_message(packet).ok()?;
    let encoded = encode_message(&message);
    assert!(encoded.len() <= packet.len());
    assert_eq!(decode_message::<T>(&encoded).unwrap(), message);
    Some(message)
}
