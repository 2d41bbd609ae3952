//! A VM that has evicted tens of GiB holds more segments than a small one may.

use coldpool_protocol::{
    Announcement, BASIC_SEGMENT_LIMIT, Capabilities, ClientMessage, ClientStatistics, Refusal, RefusalReason,
    Report,
};
use coldpool_segment::EncodingSet;
use coldpool_testbed::{PageClass, SyntheticContent};

use crate::support::*;

/// More than one byte can number.
const SEGMENT_COUNT: usize = 300;

#[test]
fn client_restores_pages_from_hundreds_of_segments() {
    run_isolated(|| {
        const PAGES_PER_SEGMENT: usize = 16;
        let (mut service, vm) = MockService::start(2 * SEGMENT_COUNT * PAGES_PER_SEGMENT)?;
        for start in vm.get_all_pages().step_by(PAGES_PER_SEGMENT) {
            assert_eq!(service.evict_pages(&vm, start..start + PAGES_PER_SEGMENT)?, PAGES_PER_SEGMENT);
        }
        assert!(list_segments(std::process::id())?.len() > SEGMENT_COUNT);
        vm.verify_all()
    });
}

/// Returns how many segments of one page, up to [`SEGMENT_COUNT`], a client gets that reports `evicted_bytes` and takes
/// part in no merge.
fn count_delivered_segments(capabilities: Capabilities, evicted_bytes: usize) -> Result<usize> {
    let host = ConfiguredHost::start(HostConfig::new(256))?;
    let hello = create_hello_with(Announcement { encodings: EncodingSet::SUPPORTED, capabilities }, None);
    let mut client = MockClient::connect_with(&host.service.get_socket_path(DOMAIN), &hello)?;
    let needs = create_needs(64 * MIB);
    client.request_admission(needs)?;
    let (content, mut page, mut deliveries) = (SyntheticContent::new(1), [0; PAGE_SIZE], Vec::new());
    for index in 0..SEGMENT_COUNT {
        content.generate_page(index, PageClass::Random, 0, &mut page);
        match client.publish_bytes(&page) {
            Ok(delivery) => deliveries.push(delivery),
            Err(error) => {
                assert_eq!(error.downcast::<Refusal>()?.reason, RefusalReason::Descriptors);
                break;
            }
        }
        let statistics = ClientStatistics { evicted_bytes, ..ClientStatistics::default() };
        let report = Report { needs, statistics, ..Report::default() };
        client.peer.send_message(&ClientMessage::Report(Box::new(report)))?;
    }
    Ok(deliveries.len())
}

#[test]
fn only_a_client_with_wide_slots_and_many_evicted_pages_gets_more_than_the_basic_limit() -> Result<()> {
    let basic_capabilities = Capabilities::BASELINE;
    assert_eq!(count_delivered_segments(Capabilities::ALL, 128 << 30)?, SEGMENT_COUNT);
    assert!(count_delivered_segments(Capabilities::ALL, 32 << 30)? < BASIC_SEGMENT_LIMIT);
    assert!(count_delivered_segments(basic_capabilities, 128 << 30)? < BASIC_SEGMENT_LIMIT);
    Ok(())
}
