//! What the service knows about one client. It outlasts the client's connections.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::time::Instant;

use coldpool_protocol::{ClientId, MemoryNeeds, Refusal, RefusalReason, Report, VmName};
use coldpool_segment::{DomainId, EncodingSet, SegmentId};

use crate::service::ConnectionKey;

/// Names a client within one run of the service. Never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ClientKey(pub u64);

/// Progress of a client through one publication.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CreditState {
    None,
    Queued {
        page_count: usize,
    },
    /// The client is staging pages.
    Granted {
        page_count: usize,
        time: Instant,
    },
    /// The request is being encoded, or waits for its segment to be sealed.
    Received,
    /// The client is validating.
    Delivered {
        time: Instant,
    },
}

/// A request for room for a new region.
#[derive(Clone, Copy)]
pub struct PendingAdmission {
    pub start_time: Instant,
    pub minimum_bytes: usize,
}

/// State that ends with the connection.
pub struct Session {
    pub connection: ConnectionKey,
    pub encodings: EncodingSet,
    pub credit: CreditState,
    pub admission: Option<PendingAdmission>,
    /// When the unanswered `Reclaim` was sent.
    pub reclaim_time: Option<Instant>,
    /// What the latest `Reclaim` asked for.
    pub reclaim_bytes: usize,
    /// When the client last answered a `Reclaim` by returning less than half of it.
    pub reclaim_failure_time: Option<Instant>,
    pub has_reported: bool,
    pub last_message_time: Instant,
    /// A compaction round has given up waiting for the client, and it has sent nothing since.
    pub is_unresponsive: bool,
    pub sent_command_count: u64,
    /// The answer to the latest publication, if that was a refusal.
    pub publication_refusal: Option<Refusal>,
    /// The segments of the unanswered `FetchSegments`.
    pub fetched_segments: Vec<SegmentId>,
    /// When that was sent.
    pub fetch_time: Instant,
    /// Segments whose descriptors the client has yet to be asked for.
    pub unfetched_segments: HashSet<SegmentId>,
}

impl Session {
    pub fn new(connection: ConnectionKey, encodings: EncodingSet) -> Self {
        Self {
            connection,
            encodings,
            credit: CreditState::None,
            admission: None,
            reclaim_time: None,
            reclaim_bytes: 0,
            reclaim_failure_time: None,
            has_reported: false,
            last_message_time: Instant::now(),
            is_unresponsive: false,
            sent_command_count: 0,
            publication_refusal: None,
            fetched_segments: Vec::new(),
            fetch_time: Instant::now(),
            unfetched_segments: HashSet::new(),
        }
    }
}

pub struct Client {
    pub id: ClientId,
    pub domain_id: DomainId,
    pub name: VmName,
    pub pid: u32,
    /// Never below the client's own figure.
    pub allowance_bytes: usize,
    /// Allowance that the client gave up for a publication in progress.
    pub pledged_bytes: usize,
    /// The minimum that admission has confirmed. A higher one that the client merely reports binds nobody.
    pub admitted_minimum_bytes: usize,
    /// Bound on every byte count that the client reports.
    pub claim_limit_bytes: usize,
    /// The part of the reported unpooled memory that counts against the budget, and when it was determined.
    pub unpooled_charge_bytes: usize,
    pub unpooled_charge_time: Instant,
    /// The latest report, with its byte counts bounded.
    pub report: Report,
    pub segments: BTreeSet<SegmentId>,
    pub refusals: BTreeMap<RefusalReason, u64>,
    pub session: Option<Session>,
}

impl Client {
    pub fn new(id: ClientId, domain_id: DomainId, name: VmName, pid: u32) -> Self {
        Self {
            id,
            domain_id,
            name,
            pid,
            allowance_bytes: 0,
            pledged_bytes: 0,
            admitted_minimum_bytes: 0,
            claim_limit_bytes: 0,
            unpooled_charge_bytes: 0,
            unpooled_charge_time: Instant::now(),
            report: Report::default(),
            segments: BTreeSet::new(),
            refusals: BTreeMap::new(),
            session: None,
        }
    }

    /// The allowance, counting a pledge that will mostly be refunded.
    pub fn get_held_bytes(&self) -> usize {
        self.allowance_bytes + self.pledged_bytes
    }

    pub fn set_needs(&mut self, needs: MemoryNeeds) {
        let demand_bytes = needs.demand_bytes.min(self.claim_limit_bytes);
        self.report.needs = MemoryNeeds {
            minimum_bytes: needs.minimum_bytes.min(demand_bytes),
            used_bytes: needs.used_bytes.min(demand_bytes),
            demand_bytes,
            ..needs
        };
    }

    pub fn get_credit(&self) -> CreditState {
        self.session.as_ref().map_or(CreditState::None, |session| session.credit)
    }

    pub fn set_credit(&mut self, credit: CreditState) {
        if let Some(session) = &mut self.session {
            session.credit = credit;
            session.publication_refusal.take_if(|_| matches!(credit, CreditState::Delivered { .. }));
        }
    }

    pub fn is_responsive(&self) -> bool {
        self.session.as_ref().is_some_and(|session| !session.is_unresponsive)
    }
}
