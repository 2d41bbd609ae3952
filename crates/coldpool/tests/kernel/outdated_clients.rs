//! The service refuses clients older than release 0.3.0, and keeps charging them.

use coldpool_protocol::footprint::Footprint;
use coldpool_protocol::{
    Announcement, Capabilities, ClientMessage, ClientStatistics, HeldSegment, PreviousState, Refusal,
    RefusalReason, Report,
};
use coldpool_segment::EncodingSet;
use coldpool_testbed::PageClass;

use crate::support::*;

const GUEST_BYTES: usize = 160 * MIB;
/// The announcements of releases 0.1.0 and 0.2.0.
const OUTDATED_ANNOUNCEMENTS: [u32; 2] = [0x7, 0x3_000f];

#[test]
fn outdated_client_stays_charged_at_its_full_size_with_its_segments() -> Result<()> {
    for announcement in OUTDATED_ANNOUNCEMENTS.map(Announcement::from) {
        let mut host = ConfiguredHost::start(HostConfig { shares_pages: true, ..HostConfig::new(256) })?;
        let socket_path = host.service.get_socket_path(DOMAIN);
        let mut neighbor = host.start_filled_vm(OTHER_DOMAIN, 1, 160, PageClass::Random)?;
        let mut client = MockClient::connect(&socket_path)?;
        let needs = Footprint::new(GUEST_BYTES, false).get_needs(usize::MAX / 2);
        client.request_admission(needs)?;
        let statistics = ClientStatistics { region_bytes: GUEST_BYTES, ..ClientStatistics::default() };
        client.peer.send_message(&ClientMessage::Report(Box::new(Report {
            needs,
            statistics,
            ..Report::default()
        })))?;
        let delivery = client.publish_bytes(&generate_bytes(1, MIB))?;
        let segment_bytes = delivery.files[0].get_size();
        let state = PreviousState {
            client_id: client.client_id,
            domain_id: client.domain_id,
            allowance_bytes: needs.minimum_bytes,
            segments: vec![HeldSegment { id: delivery.segments[0], size: segment_bytes }],
        };

        for _ in 0..2 {
            host.service.restart()?;
            let hello = create_hello_with(announcement, Some(state.clone()));
            let refusal: Refusal =
                MockClient::connect_with(&socket_path, &hello).err().unwrap().downcast()?;
            assert_eq!(refusal.reason, RefusalReason::Protocol);
            let status = host.service.wait_for_status(TIMEOUT, |status| {
                get_domain_status(status, OTHER_DOMAIN).usage.allowance_bytes < 256 * MIB - GUEST_BYTES
            })?;
            let [vm] = &get_domain_status(&status, DOMAIN).vms[..] else { panic!("{status:?}") };
            assert!(
                vm.eviction_blocker.as_ref().is_some_and(|text| text.contains("older than release 0.3.0"))
            );
            assert_eq!(vm.usage.allowance_bytes + vm.usage.unpooled_bytes, needs.demand_bytes);
            assert_eq!(vm.usage.object_bytes, segment_bytes.next_multiple_of(PAGE_SIZE));
        }
        drop((client, delivery));
        host.service.wait_for_status(TIMEOUT, |status| get_domain_status(status, DOMAIN).vms.is_empty())?;
        neighbor.verify_all()?;
    }
    Ok(())
}

#[test]
fn client_that_lacks_one_capability_of_the_baseline_is_refused() -> Result<()> {
    let service = start_service()?;
    let baseline = Announcement { encodings: EncodingSet::SUPPORTED, capabilities: Capabilities::BASELINE };
    for bit in 16..21 {
        let hello = create_hello_with((u32::from(baseline) & !(1 << bit)).into(), None);
        let error = MockClient::connect_with(&service.get_socket_path(DOMAIN), &hello).err().unwrap();
        assert!(error.to_string().contains("restart or migrate the VM"), "{error}");
    }
    Ok(())
}
