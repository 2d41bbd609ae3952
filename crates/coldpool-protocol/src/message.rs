//! Messages on a domain's socket. Variants and fields are encoded by position: append, never reorder.
//!
//! Allowances change by increments (`Grant`, `returned_bytes`, `segment_reservation_bytes`), which commute, so the
//! two sides agree however their messages cross. The service adds before it sends and the client
//! subtracts before it sends, so the service's figure is never the lower one.

use std::fmt;

use coldpool_segment::{BaseId, DomainId, FastCodec, Fingerprint, PageIndex, SegmentId};
use serde::{Deserialize, Serialize};

use crate::{Announcement, Capabilities, ClientStatistics, ExtendedStatistics, MaxStall, VmName};

/// Limit on the pages of one publication.
pub const MAX_BATCH_PAGES: usize = 4096;
/// Limit on the segments that a client holds without `Capabilities::WIDE_SEGMENT_SLOTS`, or until it has evicted tens of GiB.
pub const BASIC_SEGMENT_LIMIT: usize = 236;
/// Limit on the segments that any client holds.
pub const MAX_HELD_SEGMENTS: usize = 2048;
/// Limit on the segments that the references of one message name.
pub const MAX_REFERENCED_SEGMENTS: usize = 1 << u8::BITS;
/// Limit on the moves of one `Relocate`.
pub const MAX_RELOCATION_MOVES: usize = 8192;
/// Limit on the bytes of each text in a report.
pub const MAX_REASON_LENGTH: usize = 512;

/// Names a client's ledger record. It is random, and known only to that client and the service.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ClientId(pub u128);

/// Distinguishes a compaction round's messages from late ones of an earlier round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RoundId(pub u64);

/// The content of a message that no supported release sends. It has no value, and keeps the later variants' positions.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Retired {}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ClientMessage {
    /// First message of a connection. Answered by `HandshakeResponse` or `Refused`.
    Hello {
        vm_name: VmName,
        announcement: Announcement,
        previous_state: Option<PreviousState>,
    },
    Retired(Retired),
    /// Asks for memory for a new region; `needs` includes it. Answered by `Admitted` or `AdmissionRefused`.
    Admit {
        needs: MemoryNeeds,
    },
    /// Queues for a credit. Answered by `Credit` or `Refused`.
    RequestCredit {
        page_count: usize,
    },
    /// Spends the credit. Carries a memfd of fixed size that starts with one page per fingerprint, and
    /// that the client leaves unchanged until the answer: `Published` or `Refused`.
    Publish {
        fingerprints: Vec<Fingerprint>,
        segment_reservation_bytes: usize,
        may_deduplicate: bool,
    },
    /// The batch is committed or abandoned.
    ReturnCredit,
    /// The client closed these segments.
    Release {
        segments: Vec<SegmentId>,
    },
    /// Answers `FetchSegments`. Carries the descriptors that the client still holds.
    Segments,
    /// Answers `LivenessQuery`, once per segment. Bit `n % 8` of byte `n / 8` is set if page `n` is referenced.
    LivePages {
        round: RoundId,
        segment: SegmentId,
        #[serde(with = "serde_bytes")]
        bitmap: Vec<u8>,
    },
    /// Answers `EndRelocation`.
    RelocationFinished {
        round: RoundId,
    },
    /// A page of this segment failed to decode. The service verifies that itself.
    SuspectSegment {
        segment: SegmentId,
    },
    Report(Box<Report>),
    /// Asks for a first spill file, or for one that replaces a failed one. Answered by `SpillFile`.
    RequestSpillFile,
    /// Follows a `HandshakeResponse` if the client has ever been sent a `Base`. Carries all that it holds.
    Bases,
    /// With [`Capabilities::UNPOOLED_ADMISSION`], asks for RAM for guest memory that is outside the pool or about to
    /// leave it. The latter is part of the minimum in `needs`. Answered like `Admit`, once that RAM is free.
    AdmitUnpooled {
        needs: MemoryNeeds,
        request: UnpooledRequest,
    },
    /// With [`Capabilities::MAX_STALL`], precedes the first `Report`, and any at which it has changed.
    PolicyReport(PolicyReport),
    /// With [`Capabilities::WRITTEN_SEGMENTS`], like `RequestCredit`, but the answer to an isolated client can also be
    /// `WriteCredit`. With `is_urgent` the VM is short of memory, and that answer waits for no other client.
    RequestWriteCredit {
        page_count: usize,
        is_urgent: bool,
    },
    /// Spends and returns a `WriteCredit`. The service asks for the file when it compacts it.
    SegmentWritten(WrittenSegment),
    /// With [`Capabilities::RECORD_SPILLING`], precedes any `Report` at which it has changed.
    SpillReport(SpillReport),
}

/// Both sizes are 0 while the spill file has no record.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SpillReport {
    /// The spilled guest memory that is compressed.
    pub record_bytes: usize,
    /// The disk space of all spilled pages.
    pub used_bytes: usize,
}

/// Permits an isolated client to write one segment of the fast tier, within its own allowance.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteCredit {
    pub max_segment_bytes: usize,
    pub codec: FastCodec,
    /// The client's share of the host's encoder threads.
    pub thread_count: usize,
    /// As in [`ServiceMessage::Incompressible`].
    pub is_room_reserved: bool,
}

/// What a client claims about a segment that it has written.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WrittenSegment {
    pub id: SegmentId,
    pub size: usize,
    pub page_count: usize,
    /// Includes the unused indexes.
    pub index_count: usize,
    /// The bases that it refers to, and the bytes that each saves.
    pub bases: Vec<(BaseId, usize)>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct UnpooledRequest {
    /// The part of the last reported `unpooled_bytes` that must be charged whether or not it is resident.
    pub bytes: usize,
    /// The memory is for another userfaultfd, and returns to the pool afterwards.
    pub is_temporary: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ServiceMessage {
    Retired(Retired),
    /// Refuses the connection or the current publication.
    Refused(Refusal),
    SetEvictionMode(EvictionMode),
    /// Raises the allowance.
    Grant {
        bytes: usize,
    },
    /// Asks to lower the allowance; below what is in use only with `may_spill`. Answered by a `Report`
    /// with `answers_reclaim`.
    Reclaim {
        bytes: usize,
        may_spill: bool,
    },
    Admitted,
    AdmissionRefused(Refusal),
    /// Permits one `Publish` of up to `page_count` pages. With `needs_segment_reservation`, the client must give up
    /// enough allowance to pay for the segment.
    Credit {
        page_count: usize,
        needs_segment_reservation: bool,
    },
    /// Carries segments that the following `Published` or `Relocate` messages refer to.
    Segments,
    /// One reference for each page of the request, in order.
    Published {
        segments: Vec<SegmentId>,
        references: Vec<PageReference>,
    },
    /// Asks for descriptors that a restarted service lacks.
    FetchSegments {
        segments: Vec<SegmentId>,
    },
    /// Asks which pages of these segments the client references.
    LivenessQuery {
        round: RoundId,
        segments: Vec<SegmentId>,
    },
    /// Offers new locations for pages of `source`.
    Relocate {
        source: SegmentId,
        segments: Vec<SegmentId>,
        moves: Vec<(PageIndex, PageReference)>,
    },
    /// Follows the last `Relocate` of a round.
    EndRelocation {
        round: RoundId,
    },
    /// An operator's command. Answered by a `Report` once it is finished.
    Command(VmCommand),
    /// Answers `Hello`. Carries the locked ledger record.
    HandshakeResponse {
        client_id: ClientId,
        /// The identity in the headers of the client's segments.
        domain_id: DomainId,
        /// Those that both sides have.
        capabilities: Capabilities,
        /// No other client shares its segments, which count against its own allowance. A client that was isolated
        /// closes a connection on which this is false.
        is_isolated: bool,
        /// `None` if the service has no spill directory.
        spill_policy: Option<SpillPolicy>,
    },
    /// Carries an empty spill file, unless it is a refusal. It answers `RequestSpillFile` within about a second,
    /// even if the disk hangs. It also comes unrequested, when a refused file or a new policy becomes available.
    SpillFile(Result<SpillPolicy, Refusal>),
    /// Like `Reclaim` without `may_spill`, but may go below `minimum_bytes`. It is sent only to a client that
    /// reports `is_spill_failed`, while another one reports `is_blocked`.
    ReclaimUncovered {
        bytes: usize,
    },
    /// Changes the fields that are set. The client keeps them, and counts the message as a `Command`.
    SetPolicy(VmPolicy),
    /// Like `Reclaim`, and takes what compressing the coldest pages frees, which may be nothing. It never spills.
    ReclaimByCompression {
        bytes: usize,
    },
    /// Describes the copy of a public base with inode number `id`. Carries the locked ledger record of the client's
    /// bases, then the copy if the following `Segments` need it. The client closes a retired copy once no segment
    /// needs it, and names it in a `Release`. Sent only to a client that announces the base-relative encoding.
    Base {
        id: SegmentId,
        is_retired: bool,
    },
    /// The verdict on `Admit` will follow. It is repeated until then, so that the service does not pass for hung.
    AdmissionPending,
    /// Like `Reclaim` with `may_spill`, but also takes the memory that a `Restore` protects. It is sent only while the
    /// clients' minimums exceed the budget or a quota.
    ReclaimRestored {
        bytes: usize,
    },
    /// The next `Published` saves nothing by compression or sharing, and the domain has no room to store such pages
    /// for a later match. A client that can spill them should keep them: in an idle eviction, or with `is_room_reserved`
    /// in any, because segments would then keep out VMs that `max_overcommit` admits.
    Incompressible {
        is_room_reserved: bool,
    },
    /// With [`Capabilities::MAX_STALL`], the objective of the client's domain or host, for this connection.
    SetDefaultMaxStall(Option<MaxStall>),
    /// Like `SetPolicy`, for the VM's own objective. It needs [`Capabilities::MAX_STALL`].
    SetMaxStall(MaxStall),
    /// Answers `RequestWriteCredit`, after the bases of the client's domain. Answered by `SegmentWritten` or `ReturnCredit`.
    WriteCredit(WriteCredit),
    /// Like `Reclaim`, but the client frees only records that its guest has not read lately, by writing them to its spill
    /// file. It needs [`Capabilities::RECORD_SPILLING`].
    ReclaimIdleRecords {
        bytes: usize,
    },
    /// With [`Capabilities::RECORD_SPILLING`], asks a client that shares pages to move the records of that many bytes of
    /// segments to its spill file, and to release those. Answered like `Reclaim`; the allowance stays.
    ReclaimSharedRecords {
        bytes: usize,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SpillPolicy {
    /// Disk space that reservations must leave free.
    pub free_floor_bytes: usize,
    /// The spill file is sparse and reserves nothing.
    pub is_thin: bool,
}

/// The state of a VM's reclaim policy.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PolicyReport {
    /// The objective in force.
    pub max_stall: Option<MaxStall>,
    /// The guest memory in RAM that has not proved cold. `None` without idle tracking.
    pub working_set_bytes: Option<usize>,
}

/// The settings of one VM that the operator can change while it runs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VmPolicy {
    /// 0 turns idle eviction off.
    pub idle_threshold_ms: Option<u32>,
    /// Guest memory that eviction leaves in RAM.
    pub min_resident_bytes: Option<usize>,
}

/// A page of the segment at `segment_index` in the message's `segments`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PageReference {
    pub segment_index: u8,
    pub page: PageIndex,
}

/// What a reconnecting client got from earlier connections.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PreviousState {
    pub client_id: ClientId,
    pub domain_id: DomainId,
    pub allowance_bytes: usize,
    pub segments: Vec<HeldSegment>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeldSegment {
    pub id: SegmentId,
    pub size: usize,
}

/// The allowances that a client can work with, all including its metadata and buffers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemoryNeeds {
    /// The lowest allowance that the client can accept.
    pub minimum_bytes: usize,
    /// Below this allowance the client must spill.
    pub used_bytes: usize,
    /// At this allowance the client can never need to spill.
    pub demand_bytes: usize,
    /// The client is close to its allowance and growing.
    pub is_under_pressure: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    pub needs: MemoryNeeds,
    /// Allowance given up since the previous report.
    pub returned_bytes: usize,
    pub answers_reclaim: bool,
    /// For each segment that lost references since the previous report, how many.
    pub dropped_references: Vec<(SegmentId, usize)>,
    /// Guest memory outside registered regions that counts against the budget.
    pub unpooled_bytes: usize,
    /// Why memory of this VM is not pooled; empty if all of it is.
    pub unpooled_reason: String,
    /// Commands of this connection that have finished.
    pub finished_command_count: u64,
    /// Eviction is suspended by [`VmCommand::Restore`].
    pub is_drained: bool,
    pub statistics: ClientStatistics,
    /// A fault waits for a grant, and cannot spill.
    pub is_blocked: bool,
    /// The spill file has failed or hangs.
    pub is_spill_failed: bool,
    /// For an isolated client, the part of `used_bytes` that is segments.
    pub owned_segment_bytes: usize,
    /// The settings in force.
    pub policy: VmPolicy,
    /// Why the client evicts nothing now; empty if it can.
    pub eviction_blocker: String,
    /// Why the last finished command was incomplete; empty if it was complete.
    pub command_error: String,
    pub extended_statistics: ExtendedStatistics,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EvictionMode {
    #[default]
    On,
    /// Clients find cold pages and report them, but evict nothing.
    Observe,
    /// Clients neither look for cold pages nor evict.
    Off,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum VmCommand {
    /// Treats all memory as cold now, and ends a suspension.
    Evict,
    /// Brings every page back into RAM and suspends eviction.
    Restore,
    /// Ends a suspension.
    Resume,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{detail}")]
pub struct Refusal {
    pub reason: RefusalReason,
    pub detail: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RefusalReason {
    /// The host has no capacity: in its budget, under its overcommit limit or on its spill disk.
    Budget,
    /// The domain's quota has no capacity.
    Quota,
    /// The client or the service is at its descriptor limit.
    Descriptors,
    /// The eviction mode is not `on`.
    EvictionOff,
    /// The client's domain was removed or recreated.
    DomainRemoved,
    /// The peer's uid may not join the domain.
    Permission,
    /// The message violates the protocol.
    Protocol,
    /// A system call failed in the service.
    Internal,
}

impl RefusalReason {
    pub const ALL: [Self; 8] = [
        Self::Budget,
        Self::Quota,
        Self::Descriptors,
        Self::EvictionOff,
        Self::DomainRemoved,
        Self::Permission,
        Self::Protocol,
        Self::Internal,
    ];

    /// Whether the VM does not fit: the budget, the overcommit limit, the spill disk or a quota has no capacity.
    pub fn is_out_of_capacity(self) -> bool {
        matches!(self, Self::Budget | Self::Quota)
    }

    pub fn with_detail(self, detail: impl fmt::Display) -> Refusal {
        Refusal { reason: self, detail: detail.to_string() }
    }
}

/// Writes the name that JSON and the configuration use.
impl fmt::Display for RefusalReason {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

/// Writes the name that JSON and the configuration use.
impl fmt::Display for EvictionMode {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}
