//! Feeds arbitrary packets to the message parsers.

#![no_main]

#[path = "../../crates/coldpool-protocol/tests/wire/invariants.rs"]
mod invariants;

libfuzzer_sys::fuzz_target!(|packet: &[u8]| {
    invariants::check_packet(packet);
    let _ = serde_json::from_slice::<coldpool_operator::OperatorRequest>(packet);
});
