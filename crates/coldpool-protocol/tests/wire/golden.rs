//! Packets written by earlier releases. VMs outlive upgrades, so their bytes and meaning are fixed.
//!
//! Never change a line of the fixture. For a new message, add a sample here and the line that the
//! failing test prints.

use std::fmt::{Debug, Write};

use coldpool_protocol::*;
use coldpool_segment::{DomainId, PageIndex, SegmentId};
use serde::Serialize;
use serde::de::DeserializeOwned;

const FIXTURE: &str = include_str!("../../../../tests/fixtures/protocol/v1.txt");

const CLIENT_ID: ClientId = ClientId(0x0102_0304_0506_0708_090a_0b0c_0d0e_0f10);
const DOMAIN_ID: DomainId = DomainId(0x1112_1314_1516_1718_191a_1b1c_1d1e_1f20);
const SEGMENT: SegmentId = SegmentId(70_001);
const ROUND: RoundId = RoundId(300);
const REFERENCE: PageReference = PageReference { segment_index: 1, page: PageIndex(1000) };
const POLICY: VmPolicy = VmPolicy { idle_threshold_ms: Some(120_000), min_resident_bytes: None };
const NEEDS: MemoryNeeds = MemoryNeeds {
    minimum_bytes: 1 << 20,
    used_bytes: 2 << 20,
    demand_bytes: 5 << 30,
    is_under_pressure: true,
};

pub fn list_client_messages() -> Vec<ClientMessage> {
    use ClientMessage::*;
    let segments = vec![HeldSegment { id: SEGMENT, size: 8192 }];
    let state =
        PreviousState { client_id: CLIENT_ID, domain_id: DOMAIN_ID, allowance_bytes: 3 << 20, segments };
    let statistics = ClientStatistics {
        region_bytes: 1,
        resident_bytes: 2,
        evicted_bytes: 3,
        filled_bytes: 4,
        spilled_bytes: 5,
        spill_reserved_bytes: 6,
        observed_cold_bytes: 7,
        refault_count: 8,
        probe_fault_count: 9,
        poisoned_page_count: 10,
        rejected_delivery_count: 11,
        refault_latency: LatencyHistogram { bucket_counts: [12; 24], total_microseconds: 13 },
    };
    let report = coldpool_protocol::Report {
        needs: NEEDS,
        returned_bytes: 14,
        answers_reclaim: true,
        dropped_references: vec![(SEGMENT, 15)],
        unpooled_bytes: 16,
        unpooled_reason: "shared".into(),
        finished_command_count: 17,
        is_drained: false,
        statistics,
        is_blocked: true,
        is_spill_failed: false,
        owned_segment_bytes: 18,
        policy: POLICY,
        eviction_blocker: "blocker".into(),
        command_error: "error".into(),
        extended_statistics: ExtendedStatistics { stall_microseconds: 19 },
    };
    let announcement =
        Announcement { encodings: coldpool_segment::EncodingSet(15), capabilities: Capabilities::BASELINE };
    vec![
        Hello { vm_name: "vm".parse().unwrap(), announcement: 3.into(), previous_state: None },
        Hello { vm_name: "vm-é".parse().unwrap(), announcement: 7.into(), previous_state: Some(state) },
        Admit { needs: NEEDS },
        RequestCredit { page_count: 4096 },
        Publish {
            fingerprints: vec![coldpool_segment::Fingerprint::compute(&[7; coldpool_segment::PAGE_SIZE])],
            segment_reservation_bytes: 65_536,
            may_deduplicate: true,
        },
        ReturnCredit,
        Release { segments: vec![SEGMENT] },
        Segments,
        LivePages { round: ROUND, segment: SEGMENT, bitmap: vec![0x81, 0x02] },
        RelocationFinished { round: ROUND },
        SuspectSegment { segment: SEGMENT },
        AdmitUnpooled { needs: NEEDS, request: UnpooledRequest { bytes: 6 << 30, is_temporary: true } },
        Hello { vm_name: "vm".parse().unwrap(), announcement, previous_state: None },
        Report(Box::new(report)),
        RequestSpillFile,
        Bases,
        PolicyReport(coldpool_protocol::PolicyReport {
            max_stall: Some(0.02.try_into().unwrap()),
            working_set_bytes: Some(1 << 20),
        }),
        RequestWriteCredit { page_count: 4096, is_urgent: true },
        SegmentWritten(WrittenSegment {
            id: SEGMENT,
            size: 8192,
            page_count: 7,
            index_count: 8,
            bases: vec![(coldpool_segment::BaseId([9; 8]), 1000)],
        }),
        SpillReport(coldpool_protocol::SpillReport { record_bytes: 16384, used_bytes: 4096 }),
    ]
}

pub fn list_service_messages() -> Vec<ServiceMessage> {
    use ServiceMessage::*;
    let mut messages = vec![
        Grant { bytes: 1 << 20 },
        Reclaim { bytes: 2 << 20, may_spill: true },
        Admitted,
        AdmissionRefused(RefusalReason::Budget.with_detail("full")),
        Credit { page_count: 512, needs_segment_reservation: true },
        Segments,
        Published { segments: vec![SegmentId(5), SEGMENT], references: vec![REFERENCE] },
        FetchSegments { segments: vec![SEGMENT] },
        LivenessQuery { round: ROUND, segments: vec![SEGMENT] },
        Relocate {
            source: SegmentId(4),
            segments: vec![SegmentId(5), SEGMENT],
            moves: vec![(PageIndex(6), REFERENCE)],
        },
        EndRelocation { round: ROUND },
    ];
    messages.extend(RefusalReason::ALL.map(|reason| Refused(reason.with_detail(reason))));
    messages.extend([EvictionMode::On, EvictionMode::Observe, EvictionMode::Off].map(SetEvictionMode));
    messages.extend([VmCommand::Evict, VmCommand::Restore, VmCommand::Resume].map(Command));
    let spill_policy = SpillPolicy { free_floor_bytes: 1 << 30, is_thin: true };
    messages.extend([
        HandshakeResponse {
            client_id: CLIENT_ID,
            domain_id: DOMAIN_ID,
            capabilities: Capabilities::BASELINE,
            is_isolated: true,
            spill_policy: Some(spill_policy),
        },
        SpillFile(Ok(spill_policy)),
        ReclaimUncovered { bytes: 3 << 20 },
        SetPolicy(POLICY),
        ReclaimByCompression { bytes: 4 << 20 },
        Base { id: SEGMENT, is_retired: true },
        AdmissionPending,
        ReclaimRestored { bytes: 5 << 20 },
        Incompressible { is_room_reserved: true },
        SetDefaultMaxStall(Some(0.02.try_into().unwrap())),
        SetMaxStall(0.02.try_into().unwrap()),
        WriteCredit(coldpool_protocol::WriteCredit {
            max_segment_bytes: 1 << 20,
            codec: coldpool_segment::FastCodec::Zstd,
            thread_count: 3,
            is_room_reserved: true,
        }),
        ReclaimIdleRecords { bytes: 4 << 20 },
        ReclaimSharedRecords { bytes: 4096 },
    ]);
    messages
}

/// Whether the line has the report or the handshake response of release 0.1.0.
fn is_retired(line: &str) -> bool {
    line.starts_with("client 010001") || line.starts_with("service 010000")
}

#[test]
fn retired_messages_are_malformed() {
    let lines: Vec<_> =
        FIXTURE.lines().filter(|line| is_retired(line)).filter_map(|line| line.split_once(' ')).collect();
    assert_eq!(lines.len(), 2);
    for (sender, digits) in lines {
        let parse_byte = |index| u8::from_str_radix(&digits[index..index + 2], 16).unwrap();
        let packet: Vec<_> = (0..digits.len()).step_by(2).map(parse_byte).collect();
        let error = match sender {
            "client" => decode_message::<ClientMessage>(&packet).err(),
            _ => decode_message::<ServiceMessage>(&packet).err(),
        };
        assert!(matches!(error, Some(ProtocolError::Malformed(_))), "{sender}: {error:?}");
    }
}

/// Checks that the fixture's lines for `sender` are the packets of `messages`, in order.
fn check_fixture<T: Debug + DeserializeOwned + PartialEq + Serialize>(sender: &str, messages: &[T]) {
    let format_line = |message: &T| {
        let packet = encode_message(message);
        assert_eq!(&decode_message::<T>(&packet).unwrap(), message);
        packet.iter().fold(format!("{sender} "), |mut line, byte| {
            write!(line, "{byte:02x}").unwrap();
            line
        })
    };
    let actual: Vec<_> = messages.iter().map(format_line).collect();
    let expected: Vec<_> =
        FIXTURE.lines().filter(|line| line.starts_with(sender) && !is_retired(line)).collect();
    assert!(actual == expected, "this build encodes the samples as:\n{}", actual.join("\n"));
}

#[test]
fn client_messages_keep_their_bytes() {
    check_fixture("client", &list_client_messages());
}

#[test]
fn service_messages_keep_their_bytes() {
    check_fixture("service", &list_service_messages());
}
