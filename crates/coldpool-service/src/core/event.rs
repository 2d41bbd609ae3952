//! What the core is told, and what it asks for. It names sockets and files by keys, and never holds one.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use coldpool_protocol::{
    ClientId, ClientMessage, DomainName, HeldSegment, Refusal, RoundId, ServiceMessage, SpillPolicy, VmName,
};
use coldpool_segment::{
    BaseId, CompressionProfile, DomainId, EncodingSet, FastCodec, Fingerprint, PageIndex, SegmentId,
};
use serde::{Deserialize, Serialize};

use super::Setup;
use super::compaction::{DuplicateSearch, Tolerance};
use super::store::{IndexJob, IndexResult};

/// Time since the service started.
pub type Time = Duration;

/// Names a connection. Like the other keys, it is never reused within one run of the service.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionKey(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ClientKey(pub u64);

/// Names a segment within its scope, from before its file exists.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SegmentKey(pub u64);

pub type Location = (SegmentKey, PageIndex);

pub enum Event {
    Reconfigured(Box<Setup>),
    /// `fresh_id` is random, and names the client if it is a new one.
    Connected {
        connection: ConnectionKey,
        domain: DomainId,
        peer: Peer,
        fresh_id: ClientId,
    },
    Message {
        connection: ConnectionKey,
        message: ClientMessage,
        inspection: Inspection,
    },
    /// The peer has read every descriptor and every `Relocate` that it was sent.
    OutputRead(ConnectionKey),
    /// The peer closed the connection, or `refusal` says why it must end. Answered by [`Action::Disconnect`].
    Disconnected {
        connection: ConnectionKey,
        refusal: Option<Refusal>,
    },
    /// The socket has left the event loop, and none of its descriptors is in flight.
    SocketClosed(ConnectionKey),
    /// `count` descriptors from the domain's peers are waiting to be closed.
    ClosingCountChanged {
        domain: DomainId,
        count: usize,
    },
    ClientExited(ClientKey),
    ProcessExited(u32),
    ProcessMeasured {
        client: ClientKey,
        memory: ProcessMemory,
    },
    /// Answers [`Action::CheckSpillDisk`].
    SpillDiskChecked {
        connection: Option<ConnectionKey>,
        result: Result<SpillDiskStatus, String>,
    },
    /// One [`Action::Encode`] has finished. `Sealed` reports its errors.
    Encoded {
        segment: SegmentKey,
        first_block_index: usize,
        /// The size of its blocks.
        stored_bytes: usize,
    },
    Sealed {
        segment: SegmentKey,
        result: Result<SegmentInfo, String>,
    },
    SegmentClosed(SegmentKey),
    /// The last descriptor of a segment that the service has closed is gone, in any process.
    SegmentDeleted(SegmentKey),
    SegmentCorrupt(SegmentKey),
    /// Answers [`Action::UpdateIndex`] with the result of [`IndexJob::apply_changes`].
    IndexUpdated(IndexResult),
    /// Answers [`Action::LoadBase`] with the inode number of the new copy.
    BaseLoaded {
        info: BaseInfo,
        result: Result<SegmentId, String>,
    },
    BaseVerified {
        id: SegmentId,
        is_intact: bool,
    },
    /// Answers [`Action::Rewrite`], and returns its sources with their targets and validation results.
    Rewritten {
        round: RoundId,
        sources: Vec<RewriteSource>,
        outputs: Result<Vec<SegmentInfo>, RewriteError>,
    },
    /// Answers [`Action::FindDuplicates`] with the result of [`DuplicateSearch::find_duplicates`].
    DuplicatesFound {
        round: RoundId,
        sources: Vec<RewriteSource>,
    },
}

/// What the kernel says about a message or its sender.
pub enum Inspection {
    None,
    /// Accompanies `Hello` and `Admit`.
    Process(ProcessMemory),
    /// `Publish` carries a valid request. Without this, its descriptor was lost at the descriptor limit.
    Request,
    /// The valid files of a `Segments` message, which are now open.
    Segments {
        files: Vec<(SegmentKey, SegmentInfo)>,
        has_lost_descriptors: bool,
    },
    /// The files of a `Bases` message that have the header of a base.
    Bases(Vec<(SegmentId, BaseInfo)>),
}

/// The runtime executes actions in order, and all of them before it passes the next event.
pub enum Action {
    /// If this fails, `connection` must end without being sent anything more.
    WriteRecord {
        id: ClientId,
        record: Record,
        connection: Option<ConnectionKey>,
    },
    Send {
        connection: ConnectionKey,
        message: ServiceMessage,
        attachments: Vec<Attachment>,
    },
    /// Sends `FetchSegments`. The files that arrive must have `identity` in their headers.
    Fetch {
        connection: ConnectionKey,
        identity: DomainId,
        /// The client may have written the files itself.
        is_owned: bool,
        segments: Vec<(SegmentId, SegmentKey)>,
    },
    Disconnect {
        connection: ConnectionKey,
        refusal: Option<Refusal>,
    },
    /// Deletes the record and raises `ClientExited`, if no process holds the record's lock.
    CheckClient {
        client: ClientKey,
        id: ClientId,
        pid: u32,
    },
    /// Raises `ProcessExited` if an [`EarlierProcess`] no longer runs a client.
    CheckProcess(u32),
    MeasureProcess {
        client: ClientKey,
        pid: u32,
    },
    /// Measures the disk, and creates a spill file if `should_create` is set, for `connection` if there is one.
    CheckSpillDisk {
        connection: Option<ConnectionKey>,
        should_create: bool,
    },
    Encode(RequestEncoding),
    Seal(SegmentKey),
    UpdateIndex(IndexJob),
    CloseSegment(SegmentKey),
    /// Raises `SegmentCorrupt` if a page does not decode to its fingerprint.
    VerifySegment(SegmentKey),
    Rewrite(Box<Rewrite>),
    CancelRewrite(RoundId),
    FindDuplicates(DuplicateSearch),
    LoadBase {
        path: PathBuf,
        info: BaseInfo,
    },
    /// Keeps a file of the present event open, and compares it with its digest.
    VerifyBase(SegmentId),
    /// Raises `SegmentDeleted` with `key` once the kernel has freed the copy.
    CloseBase {
        id: SegmentId,
        key: SegmentKey,
    },
    LogSkippedBase {
        path: PathBuf,
        error: String,
    },
    /// A line of the log about a VM of `domain`.
    Log {
        domain: DomainName,
        text: String,
    },
    /// The domain has been refused `count` times for this reason.
    LogRefusal {
        domain: DomainName,
        pid: u32,
        count: u64,
        refusal: Refusal,
    },
}

/// Encodes the `pages` of the request in the present event as blocks from `first_block_index` on.
pub struct RequestEncoding {
    pub segment: SegmentKey,
    pub identity: DomainId,
    pub encodings: EncodingSet,
    pub codec: FastCodec,
    pub bases: Vec<SegmentId>,
    pub first_block_index: usize,
    /// Each page's index in the request, and the fingerprint that the client claims.
    pub pages: Vec<(usize, Fingerprint)>,
    /// The segment has no other request, so `Sealed` follows `Encoded` without [`Action::Seal`].
    pub should_seal: bool,
}

/// A descriptor that a message carries.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Attachment {
    LockedRecord(ClientId),
    /// The file that was last created for the connection.
    SpillFile,
    Segment(SegmentKey),
    Base(SegmentId),
}

pub type BaseDigest = [u8; 32];

/// What the header of a base says.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BaseInfo {
    pub id: BaseId,
    pub digest: BaseDigest,
    pub size: usize,
    pub page_count: usize,
}

#[derive(Clone, Debug)]
pub struct Peer {
    /// Zero if the peer is outside the service's pid namespace.
    pub pid: u32,
    pub uid: u32,
    pub groups: Vec<u32>,
    /// The peer is root or the service's own user.
    pub is_privileged: bool,
    /// The process had a client of the domain when its user was removed. It may reconnect, but not join.
    pub is_former_member: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct ProcessMemory {
    /// The most that the process can truthfully claim.
    pub claim_limit_bytes: usize,
    pub resident_bytes: usize,
    /// Its private writable mappings.
    pub data_bytes: usize,
    /// The process exists, but a pid namespace or `hidepid` hides it.
    pub is_hidden: bool,
}

/// A process that ran clients when the service started.
#[derive(Clone, Copy, Debug, Default)]
pub struct EarlierProcess {
    /// Of any socket, because a jailed client knows this service's under another path.
    pub client_count: usize,
    /// Those of this service's sockets that are not accounted for yet.
    pub unknown_client_count: usize,
    /// Their domain, and an upper bound of their allowances.
    pub estimate: Option<(DomainId, usize)>,
}

/// What a restarted service must know about a client that may be paused.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Record {
    /// The identity of a shared scope, or the one derived from the client's identifier.
    pub domain_id: DomainId,
    pub domain_name: DomainName,
    pub vm_name: VmName,
    pub pid: u32,
    pub allowance_bytes: usize,
    pub unpooled_bytes: usize,
    /// Without those that the allowance covers.
    pub segments: Vec<HeldSegment>,
    /// `None` in a record of release 0.1.0 or 0.2.0.
    #[serde(skip)]
    pub extension: Option<RecordExtension>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct RecordExtension {
    /// The identity of the domain that the client joined, which a later domain of that name does not have.
    pub domain: DomainId,
    /// The identity in the headers of its segments.
    pub scope_identity: DomainId,
    /// The admitted size of its guest.
    pub region_bytes: usize,
    pub has_exit_helper: bool,
    /// The disk space that it has reserved.
    pub spill_reserved_bytes: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SpillDiskStatus {
    pub policy: SpillPolicy,
    pub free_bytes: usize,
    /// A client keeps its spill file if the new one has the same device number.
    pub device: u64,
}

impl SpillDiskStatus {
    /// The space above the floor.
    pub fn get_unreserved_bytes(self) -> isize {
        match self.policy.is_thin {
            true => isize::MAX,
            false => self.free_bytes.cast_signed().saturating_sub_unsigned(self.policy.free_floor_bytes),
        }
    }
}

/// One per page index. A real segment's are a mapping, which keeps its file alive.
pub type Fingerprints = Arc<dyn AsRef<[Fingerprint]> + Send + Sync>;

pub struct SegmentInfo {
    pub id: SegmentId,
    /// RAM that the file occupies.
    pub size: usize,
    pub encodings: EncodingSet,
    pub is_recompressed: bool,
    pub fingerprints: Fingerprints,
    pub base_ids: Vec<BaseId>,
    /// The bytes that each of `base_ids` saves.
    pub base_savings: Vec<usize>,
}

/// Copies the live pages of those `sources` that are worth it into new segments.
pub struct Rewrite {
    pub round: RoundId,
    pub sources: Vec<RewriteSource>,
    pub tolerance: Tolerance,
    pub identity: DomainId,
    pub profile: CompressionProfile,
    pub encodings: EncodingSet,
    /// The copies that the outputs may refer to.
    pub bases: Vec<SegmentId>,
    /// Set if a source must be replaced even if that takes more memory: by how much the outputs may exceed the sources
    /// that they free. The pages that do not fit then stay where they are.
    pub max_growth_bytes: Option<usize>,
    /// How many dense records may be encoded again, to free the dead ones that they refer to.
    pub max_reencoded_count: usize,
    /// Its tasks run only when no other is queued.
    pub is_background: bool,
    /// VMs wait for the memory that it frees, so it does not yield its core to them.
    pub is_urgent: bool,
    /// Pages with one fingerprint are copied once.
    pub may_deduplicate: bool,
    /// Output `n` has this key plus `n`.
    pub first_key: SegmentKey,
    pub max_output_count: usize,
    pub max_output_bytes: usize,
    pub max_segment_bytes: usize,
    pub max_task_count: usize,
    /// A page refers only to pages of its task, so each task gets at least this many.
    pub task_page_count: usize,
    /// Threads that join the workers while it runs.
    pub extra_worker_count: usize,
    /// Private pages of different holders may share a dense block.
    pub may_mix_holders: bool,
}

pub struct RewriteSource {
    pub key: SegmentKey,
    /// Each holder's referenced pages: bit `n % 8` of byte `n / 8` stands for page `n`.
    pub bitmaps: BTreeMap<ClientKey, Vec<u8>>,
    /// The new location of each page index. A page that has one from the start needs no copy.
    pub targets: Vec<Option<Location>>,
    /// What rewriting gains besides the garbage, in bytes.
    pub bonus_bytes: usize,
    /// Set by the rewrite, like the fields below.
    pub dead_bytes: usize,
    /// Dead records that live ones refer to, and that are no `dead_bytes` for lack of `max_reencoded_count`.
    pub retained_bytes: usize,
    pub encoded_count: usize,
    pub is_chosen: bool,
}

impl RewriteSource {
    pub(super) fn new(key: SegmentKey) -> Self {
        Self {
            key,
            bitmaps: BTreeMap::new(),
            targets: Vec::new(),
            bonus_bytes: 0,
            dead_bytes: 0,
            retained_bytes: 0,
            encoded_count: 0,
            is_chosen: false,
        }
    }

    pub(super) fn get_memory_bytes(&self) -> usize {
        size_of_val(&self.targets[..]) + self.bitmaps.values().map(Vec::len).sum::<usize>()
    }

    /// Yields the pages that `holder` references, from the byte of its bitmap that has `start` on.
    pub fn iterate_references(&self, holder: ClientKey, start: usize) -> impl Iterator<Item = usize> {
        let bytes = self.bitmaps.get(&holder).into_iter().flatten().enumerate().skip(start / 8);
        let pages = bytes.filter(|(_, byte)| **byte != 0).flat_map(|(index, byte)| {
            (0..8).filter(move |bit| byte >> bit & 1 == 1).map(move |bit| index * 8 + bit)
        });
        pages.filter(move |page| (start..self.targets.len()).contains(page))
    }
}

#[derive(Debug, PartialEq, Eq)]
pub enum RewriteError {
    /// The dense copy was larger than its sources.
    NoSizeGain,
    /// A page of this source, or of its base, is damaged.
    Damaged(SegmentKey),
    /// This source needs a base of which the service has no verified copy.
    MissingBase(SegmentKey),
    Failed(String),
}

/// An action, or a message whose connection is not resolved yet.
pub enum Output {
    Message(ClientKey, ServiceMessage, Vec<Attachment>),
    Action(Action),
}

/// Collects what the modules ask for during one event.
///
/// The records in `changed_records` are written before any of `outputs`, so no client hears of a grant or a
/// delivery that a crash could make the service forget.
#[derive(Default)]
pub struct Outbox {
    pub changed_records: BTreeSet<ClientKey>,
    pub outputs: Vec<Output>,
}

impl Outbox {
    /// Does nothing if the client is not connected.
    pub(super) fn send(&mut self, client: ClientKey, message: ServiceMessage) {
        self.outputs.push(Output::Message(client, message, Vec::new()));
    }

    pub(super) fn push_action(&mut self, action: Action) {
        self.outputs.push(Output::Action(action));
    }
}
