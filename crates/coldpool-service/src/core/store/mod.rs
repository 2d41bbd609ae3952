//! Each scope's segments, their holders and their index.
//!
//! Holder lists only guide accounting and compaction. What keeps a segment alive is the kernel's count of its
//! descriptors, so it stays charged until the kernel says that it is gone.
//!
//! The service keeps the files of a shared scope open. It opens one of a private scope only while a publication or
//! a round pins it, and has no index for that scope: a paused service must not keep alive what a client frees.

mod common_files;
mod fetching;
mod index;
mod indexing;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use coldpool_linux::socket::MAX_PACKET_DESCRIPTORS;
use coldpool_protocol::{
    BASIC_SEGMENT_LIMIT, HeldSegment, MAX_HELD_SEGMENTS, Refusal, RefusalReason, ServiceMessage,
    WrittenSegment,
};
use coldpool_segment::{BaseId, EncodingSet, Fingerprint, MAX_SEGMENT_PAGES, PAGE_SIZE, SegmentId};
use hashbrown::HashMap;

use self::common_files::CommonFiles;
use self::fetching::Fetch;
pub use self::index::{MAX_INDEX_BYTES_PER_PAGE, iterate_pages};
use self::indexing::SharedIndex;
pub use self::indexing::{IndexJob, IndexResult, IndexState};
use super::budget::{Budget, Charge, Resource};
use super::deadlines::Deadlines;
use super::registry::{Scope, ScopeKey};
use super::{Action, Attachment, ClientKey, Fingerprints, Outbox, Output, SegmentInfo, SegmentKey, Time};

/// A client with more segments than this gets duplicates instead of further shared ones, and has some merged.
pub const MAX_SEGMENTS_FOR_SHARING: usize = 160;
/// A client with this many segments publishes no more. The rest of its limit is left to compaction.
pub const MAX_SEGMENTS_FOR_PUBLICATION: usize = BASIC_SEGMENT_LIMIT - 32;
/// A client with this many segments is sent no more. With its other descriptors it stays within 256.
pub const MAX_DELIVERED_SEGMENTS: usize = BASIC_SEGMENT_LIMIT - 12;
/// Those limits hold for a client that has stored up to this much.
const BASIC_STORED_BYTES: usize = 32 << 30;
/// Beyond that, they rise by one for each half of the pages that a segment can hold.
const STORED_BYTES_PER_EXTRA_SEGMENT: usize = 256 << 20;
/// A segment is verified at most this often, however many clients suspect it.
const VERIFICATION_INTERVAL: Duration = Duration::from_secs(30);

/// Where a segment's file comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    Publication,
    Compaction,
    Recovery,
}

/// What the file says, or the client that wrote it.
#[derive(Clone, Copy)]
pub struct Content {
    pub page_count: usize,
    pub index_count: usize,
    pub encodings: EncodingSet,
    pub is_recompressed: bool,
}

struct OpenFile {
    fingerprints: Fingerprints,
    /// Released once the file is closed.
    charges: Vec<Charge>,
}

pub struct Segment {
    pub scope: Scope,
    pub id: SegmentId,
    pub size: usize,
    pub origin: Origin,
    pub creation_time: Time,
    pub holders: BTreeSet<ClientKey>,
    /// `None` until a holder has sent the file to a restarted service.
    pub content: Option<Content>,
    /// An upper bound of the dead bytes: what the last query found, and a page for each reference dropped since.
    pub garbage_bytes: usize,
    /// Some of its pages are indexed in another segment.
    pub has_duplicates: bool,
    pub is_corrupt: bool,
    /// The bases that its blocks refer to, once its content is known.
    pub base_ids: Vec<BaseId>,
    pub base_savings: Vec<usize>,
    /// It may keep a retired base alive.
    pub is_obsolete: bool,
    file: Option<OpenFile>,
    index_state: IndexState,
    /// The runtime will report the file's deletion.
    is_watched: bool,
    /// When a holder was last asked for the file, or last reported corruption.
    query_time: Option<Time>,
    /// Its bytes and its count.
    charges: [Charge; 2],
}

impl Segment {
    /// Whether its pages may be handed out or copied now.
    pub fn is_usable(&self) -> bool {
        self.file.is_some() && !self.is_corrupt
    }

    /// Whether settling would encode its pages again.
    pub fn is_fast(&self) -> bool {
        self.content.is_some_and(|content| !content.is_recompressed)
    }

    /// A guess, until the content is known.
    pub fn estimate_page_count(&self) -> usize {
        self.content.map_or((self.size / 1024).min(MAX_SEGMENT_PAGES), |content| content.page_count)
    }

    /// Whether a fetched file is what rounds have planned their memory for. Huge pages can round its size up.
    fn matches_file(&self, info: &SegmentInfo) -> bool {
        self.content.is_none_or(|content| {
            (content.index_count, content.encodings) == ((*info.fingerprints).as_ref().len(), info.encodings)
                && info.size <= self.size.next_multiple_of(2 << 20)
        })
    }

    fn add_garbage(&mut self, page_count: usize) {
        self.garbage_bytes =
            self.garbage_bytes.saturating_add(page_count.saturating_mul(PAGE_SIZE)).min(self.size);
    }

    fn record_duplicates(&mut self, page_count: usize) {
        self.has_duplicates |= page_count > 0;
        self.add_garbage(page_count);
    }
}

fn charge_segment(scope: Scope, size: usize, budget: &mut Budget) -> [Charge; 2] {
    let resource = if scope.is_owned { Resource::OwnedSegments } else { Resource::Segments };
    [budget.charge(scope.domain, resource, size), budget.charge(scope.domain, Resource::SegmentCount, 1)]
}

#[derive(Default)]
pub struct Store {
    segments: HashMap<SegmentKey, Segment>,
    keys: BTreeMap<(ScopeKey, SegmentId), SegmentKey>,
    holdings: BTreeMap<ClientKey, BTreeMap<SegmentId, SegmentKey>>,
    /// The size of each client's `holdings`.
    held_bytes: HashMap<ClientKey, usize>,
    /// How many of a client's segments count toward no limit.
    extra_segment_counts: HashMap<ClientKey, usize>,
    /// The clients with more than [`MAX_SEGMENTS_FOR_SHARING`].
    clients_near_descriptor_limit: BTreeSet<(ScopeKey, ClientKey)>,
    common_files: CommonFiles,
    indexes: BTreeMap<ScopeKey, SharedIndex>,
    /// The scopes whose index may need a job, and those whose recovered segments are not all indexed.
    changed_indexes: BTreeSet<ScopeKey>,
    recovering_scopes: BTreeSet<ScopeKey>,
    /// A pinned segment stays open. A key may be pinned before its segment is sealed.
    pin_counts: HashMap<SegmentKey, usize>,
    /// Segments that may have to be closed or forgotten.
    changed_segments: BTreeSet<SegmentKey>,
    changed_scopes: BTreeSet<ScopeKey>,
    /// The references that the holders of each changed scope have dropped.
    dropped_counts: HashMap<ScopeKey, usize>,
    closing_charges: HashMap<SegmentKey, Vec<Charge>>,
    /// Segments that no client admits to holding, but that the kernel has not freed.
    pending_deletions: HashMap<SegmentKey, Charge>,
    fetches: BTreeMap<ClientKey, Fetch>,
    fetch_deadlines: Deadlines<ClientKey>,
    index_seed: u64,
    last_key: u64,
}

impl Store {
    pub fn new(index_seed: u64) -> Self {
        Self { index_seed, ..Self::default() }
    }

    /// Returns the first of `count` consecutive new keys.
    pub fn allocate_keys(&mut self, count: usize) -> SegmentKey {
        let first_key = SegmentKey(self.last_key + 1);
        self.last_key += count as u64;
        first_key
    }

    pub fn get_segment(&self, key: SegmentKey) -> Option<&Segment> {
        self.segments.get(&key)
    }

    /// Returns one fingerprint per page index, while the file is open.
    pub fn get_fingerprints(&self, key: SegmentKey) -> Option<&[Fingerprint]> {
        Some((*self.segments.get(&key)?.file.as_ref()?.fingerprints).as_ref())
    }

    pub fn has_segment(&self, scope: ScopeKey, id: SegmentId) -> bool {
        self.keys.contains_key(&(scope, id))
    }

    pub fn iterate_segments(&self, scope: ScopeKey) -> impl Iterator<Item = (SegmentKey, &Segment)> {
        let entries = self.keys.range((scope, SegmentId(0))..=(scope, SegmentId(u64::MAX)));
        entries.map(|(_, key)| (*key, &self.segments[key]))
    }

    pub fn iterate_holdings(&self, client: ClientKey) -> impl Iterator<Item = (SegmentKey, &Segment)> {
        self.holdings.get(&client).into_iter().flatten().map(|(_, key)| (*key, &self.segments[key]))
    }

    pub fn get_held_bytes(&self, client: ClientKey) -> usize {
        self.held_bytes.get(&client).copied().unwrap_or(0)
    }

    pub fn count_holdings(&self, client: ClientKey) -> usize {
        self.holdings.get(&client).map_or(0, BTreeMap::len)
    }

    /// The number to compare with the limits on a client's segments.
    pub fn count_limited_holdings(&self, client: ClientKey) -> usize {
        self.count_holdings(client)
            .saturating_sub(self.extra_segment_counts.get(&client).copied().unwrap_or(0))
    }

    /// Raises the limits of a client with wide slots, whose segments hold `stored_bytes` of its pages. They never fall
    /// while it holds a segment, since a merge needs room for its output.
    pub fn raise_segment_limits(&mut self, client: ClientKey, scope: ScopeKey, stored_bytes: usize) {
        let held_count = self.count_holdings(client);
        let stored_count = stored_bytes.saturating_sub(BASIC_STORED_BYTES) / STORED_BYTES_PER_EXTRA_SEGMENT;
        // An earlier service has raised them further.
        let recovered_count =
            if held_count > BASIC_SEGMENT_LIMIT && !self.extra_segment_counts.contains_key(&client) {
                held_count - MAX_SEGMENTS_FOR_PUBLICATION
            } else {
                0
            };
        let count = stored_count.max(recovered_count).min(MAX_HELD_SEGMENTS - BASIC_SEGMENT_LIMIT);
        if count > 0 && held_count > 0 {
            let extra_count = self.extra_segment_counts.entry(client).or_default();
            *extra_count = count.max(*extra_count);
            if self.count_limited_holdings(client) <= MAX_SEGMENTS_FOR_SHARING {
                self.clients_near_descriptor_limit.remove(&(scope, client));
            }
        }
    }

    /// The number of scopes that hold the file of `segment`. Rewriting it for one of several frees nothing.
    pub fn count_scopes(&self, segment: &Segment) -> usize {
        self.common_files.count_scopes(segment)
    }

    /// Whether a segment that may be about to be delivered refers to `base`.
    pub fn is_base_pinned(&self, base: BaseId) -> bool {
        let mut segments = self.pin_counts.keys().filter_map(|key| self.segments.get(key));
        segments.any(|segment| segment.base_ids.contains(&base))
    }

    pub fn is_holder(&self, client: ClientKey, key: SegmentKey) -> bool {
        self.segments.get(&key).is_some_and(|segment| segment.holders.contains(&client))
    }

    pub fn iterate_clients_near_descriptor_limit(&self, scope: ScopeKey) -> impl Iterator<Item = ClientKey> {
        self.clients_near_descriptor_limit
            .range((scope, ClientKey(0))..=(scope, ClientKey(u64::MAX)))
            .map(|(_, key)| *key)
    }

    pub fn has_client_at_publication_limit(&self, scope: ScopeKey) -> bool {
        let mut clients = self.iterate_clients_near_descriptor_limit(scope);
        clients.any(|client| self.count_limited_holdings(client) >= MAX_SEGMENTS_FOR_PUBLICATION)
    }

    pub fn is_closing(&self, key: SegmentKey) -> bool {
        self.closing_charges.contains_key(&key)
    }

    pub fn has_changed_scopes(&self) -> bool {
        !self.changed_scopes.is_empty()
    }

    /// Returns a scope whose segments have changed since it was last returned, and the references dropped since.
    pub fn pop_changed_scope(&mut self) -> Option<(ScopeKey, usize)> {
        let scope = self.changed_scopes.pop_first()?;
        Some((scope, self.dropped_counts.remove(&scope).unwrap_or(0)))
    }

    fn declare_segment(
        &mut self,
        key: SegmentKey,
        scope: Scope,
        id: SegmentId,
        now: Time,
        budget: &mut Budget,
    ) -> &mut Segment {
        self.keys.insert((scope.key, id), key);
        self.changed_segments.insert(key);
        self.segments.entry(key).or_insert_with(|| {
            let segment = Segment {
                scope,
                id,
                size: 0,
                origin: Origin::Recovery,
                creation_time: now,
                holders: BTreeSet::new(),
                content: None,
                garbage_bytes: usize::MAX,
                has_duplicates: false,
                is_corrupt: false,
                base_ids: Vec::new(),
                base_savings: Vec::new(),
                is_obsolete: false,
                file: None,
                index_state: IndexState::Absent,
                is_watched: false,
                query_time: None,
                charges: charge_segment(scope, 0, budget),
            };
            self.common_files.add_segment(&segment, budget);
            segment
        })
    }

    /// Adds a segment that the service has just sealed. Returns its size.
    pub fn insert_segment(
        &mut self,
        key: SegmentKey,
        scope: Scope,
        info: SegmentInfo,
        origin: Origin,
        now: Time,
        budget: &mut Budget,
    ) -> usize {
        // A client has claimed this inode number in advance.
        if let Some(conflicting_key) = self.keys.get(&(scope.key, info.id)).copied() {
            self.segments[&conflicting_key]
                .holders
                .clone()
                .into_iter()
                .for_each(|holder| self.remove_holder(holder, info.id));
        }
        let segment = self.declare_segment(key, scope, info.id, now, budget);
        // No client reports the pages that died while compaction copied them.
        (segment.origin, segment.garbage_bytes) =
            (origin, if origin == Origin::Publication { 0 } else { info.size });
        self.open_file(key, info, budget);
        self.segments[&key].size
    }

    /// Adds a segment that `client` claims to have written. Returns its size.
    pub fn insert_written_segment(
        &mut self,
        client: ClientKey,
        scope: Scope,
        WrittenSegment { id, size, page_count, index_count, bases }: &WrittenSegment,
        now: Time,
        budget: &mut Budget,
    ) -> usize {
        let key = self.allocate_keys(1);
        let segment = self.declare_segment(key, scope, *id, now, budget);
        (segment.origin, segment.garbage_bytes) = (Origin::Publication, 0);
        (segment.base_ids, segment.base_savings) = bases.iter().copied().unzip();
        segment.content = Some(Content {
            page_count: *page_count,
            index_count: *index_count,
            encodings: EncodingSet::RECORDS,
            is_recompressed: false,
        });
        self.recharge_segment(key, scope, *size, budget);
        self.add_holder(client, key);
        self.segments[&key].size
    }

    fn recharge_segment(&mut self, key: SegmentKey, scope: Scope, size: usize, budget: &mut Budget) {
        let (segment, size) =
            (self.segments.get_mut(&key).expect("the segment is declared"), size.next_multiple_of(PAGE_SIZE));
        for holder in &segment.holders {
            self.held_bytes.entry(*holder).and_modify(|bytes| *bytes = *bytes - segment.size + size);
        }
        self.common_files.remove_segment(segment, budget);
        (segment.scope, segment.size) = (scope, size);
        let size = if self.common_files.add_segment(segment, budget) { 0 } else { size };
        let old_charges = std::mem::replace(&mut segment.charges, charge_segment(scope, size, budget));
        budget.release(old_charges);
    }

    fn open_file(&mut self, key: SegmentKey, info: SegmentInfo, budget: &mut Budget) {
        let SegmentInfo { size, encodings, is_recompressed, fingerprints, base_ids, base_savings, .. } = info;
        let (scope, page_count) =
            (self.segments[&key].scope, iterate_pages((*fingerprints).as_ref()).count());
        self.recharge_segment(key, scope, size, budget);
        let segment = self.segments.get_mut(&key).expect("the segment is declared");
        (segment.base_ids, segment.base_savings) = (base_ids, base_savings);
        segment.content = Some(Content {
            page_count,
            index_count: (*fingerprints).as_ref().len(),
            encodings,
            is_recompressed,
        });
        let charges = vec![
            budget.charge(scope.domain, Resource::Descriptors, 1),
            budget.charge(scope.domain, Resource::Working, if scope.is_owned { segment.size } else { 0 }),
        ];
        (segment.file, segment.query_time) = (Some(OpenFile { fingerprints, charges }), None);
        if !scope.is_private() {
            self.add_to_index(key, budget);
        }
        self.changed_segments.insert(key);
    }

    /// Replaces what the client holds with what its ledger record or its `Hello` says.
    pub fn set_holdings(
        &mut self,
        client: ClientKey,
        scope: Scope,
        held_segments: &[HeldSegment],
        now: Time,
        budget: &mut Budget,
    ) {
        let kept_ids: BTreeSet<_> = held_segments.iter().map(|held| held.id).collect();
        let old_ids: Vec<_> = self.iterate_holdings(client).map(|(_, segment)| segment.id).collect();
        old_ids.into_iter().filter(|id| !kept_ids.contains(id)).for_each(|id| self.remove_holder(client, id));
        for HeldSegment { id, size } in held_segments {
            let known_key = self.keys.get(&(scope.key, *id)).copied();
            let key = known_key.unwrap_or_else(|| self.allocate_keys(1));
            let segment = self.declare_segment(key, scope, *id, now, budget);
            if known_key.is_none() || segment.scope != scope {
                let size = known_key.map_or(*size, |_| segment.size);
                self.recharge_segment(key, scope, size, budget);
            }
            self.add_holder(client, key);
        }
    }

    fn add_holder(&mut self, client: ClientKey, key: SegmentKey) {
        let segment = self.segments.get_mut(&key).expect("the segment exists");
        *self.held_bytes.entry(client).or_default() +=
            if segment.holders.insert(client) { segment.size } else { 0 };
        let scope = segment.scope.key;
        self.holdings.entry(client).or_default().insert(segment.id, key);
        let is_near_limit = self.count_limited_holdings(client) > MAX_SEGMENTS_FOR_SHARING;
        self.clients_near_descriptor_limit.extend(is_near_limit.then_some((scope, client)));
        self.changed_scopes.insert(scope);
    }

    pub fn remove_holder(&mut self, client: ClientKey, id: SegmentId) {
        let Some(key) = self.holdings.get_mut(&client).and_then(|holdings| holdings.remove(&id)) else {
            return;
        };
        let (held_count, limited_count) = (self.count_holdings(client), self.count_limited_holdings(client));
        let segment = self.segments.get_mut(&key).expect("a held segment exists");
        segment.holders.remove(&client);
        self.held_bytes.entry(client).and_modify(|bytes| *bytes -= segment.size);
        // Any page may have been the holder's own.
        segment.garbage_bytes = segment.size;
        self.changed_segments.insert(key);
        if limited_count <= MAX_SEGMENTS_FOR_SHARING {
            self.clients_near_descriptor_limit.remove(&(segment.scope.key, client));
        }
        if held_count == 0 {
            self.holdings.remove(&client);
            self.held_bytes.remove(&client);
            self.extra_segment_counts.remove(&client);
        }
    }

    pub fn record_dropped_references(&mut self, client: ClientKey, id: SegmentId, count: usize) {
        let key = self.holdings.get(&client).and_then(|holdings| holdings.get(&id));
        if let Some(segment) = key.and_then(|key| self.segments.get_mut(key)) {
            segment.add_garbage(count);
            let dropped_count = self.dropped_counts.entry(segment.scope.key).or_default();
            *dropped_count = dropped_count.saturating_add(count);
            self.changed_scopes.insert(segment.scope.key);
        }
    }

    /// Counts as garbage the pages that the holders were offered to find elsewhere.
    pub fn record_moved_pages(&mut self, key: SegmentKey, count: usize) {
        self.segments.entry(key).and_modify(|segment| segment.add_garbage(count));
    }

    /// Restarts the estimate of garbage, because the holders are being asked for the truth.
    pub fn reset_garbage(&mut self, key: SegmentKey) {
        self.segments.entry(key).and_modify(|segment| segment.garbage_bytes = 0);
    }

    /// Adds what a round has found dead. `was_copied` says that the live pages now exist elsewhere too.
    pub fn record_garbage(&mut self, key: SegmentKey, dead_bytes: usize, was_copied: bool) {
        if let Some(segment) = self.segments.get_mut(&key) {
            segment.garbage_bytes = segment.garbage_bytes.saturating_add(dead_bytes).min(segment.size);
            segment.has_duplicates |= was_copied;
        }
    }

    /// Has compaction replace the client's segments that may refer to `base`.
    pub fn mark_obsolete_segments(&mut self, client: ClientKey, base: BaseId) {
        for key in self.iterate_holdings(client).map(|(key, _)| key).collect::<Vec<_>>() {
            let segment = self.segments.get_mut(&key).expect("a held segment exists");
            segment.is_obsolete |= segment.content.is_none() || segment.base_ids.contains(&base);
            self.changed_scopes.insert(segment.scope.key);
            // A match would give the base to further clients.
            if segment.is_obsolete {
                self.remove_from_index(key, false);
            }
        }
    }

    /// Returns those of `keys` that the client lacks, if it can be sent them.
    pub fn check_delivery(&self, client: ClientKey, keys: &[SegmentKey]) -> Result<Vec<SegmentKey>, Refusal> {
        let new_keys: Vec<_> = keys.iter().copied().filter(|key| !self.is_holder(client, *key)).collect();
        if self.count_limited_holdings(client) + new_keys.len() > MAX_DELIVERED_SEGMENTS {
            return Err(RefusalReason::Descriptors.with_detail("the client cannot take more segments now"));
        }
        if !new_keys.iter().all(|key| self.get_segment(*key).is_some_and(Segment::is_usable)) {
            return Err(RefusalReason::Internal.with_detail("a segment of the answer is lost or corrupt"));
        }
        Ok(new_keys)
    }

    /// Sends the `new_keys` from [`Self::check_delivery`], and returns the identifiers of all `keys`.
    pub fn deliver_segments(
        &mut self,
        client: ClientKey,
        keys: &[SegmentKey],
        new_keys: &[SegmentKey],
        outbox: &mut Outbox,
    ) -> Vec<SegmentId> {
        for packet in new_keys.chunks(MAX_PACKET_DESCRIPTORS) {
            packet.iter().for_each(|key| self.add_holder(client, *key));
            outbox.changed_records.extend((!self.segments[&packet[0]].scope.is_owned).then_some(client));
            let attachments = packet.iter().copied().map(Attachment::Segment).collect();
            outbox.outputs.push(Output::Message(client, ServiceMessage::Segments, attachments));
        }
        keys.iter().map(|key| self.segments[key].id).collect()
    }

    pub fn pin_segment(&mut self, key: SegmentKey) {
        *self.pin_counts.entry(key).or_default() += 1;
    }

    pub fn unpin_segment(&mut self, key: SegmentKey) {
        if let Some(count @ 2..) = self.pin_counts.remove(&key) {
            self.pin_counts.insert(key, count - 1);
        }
        self.changed_segments.insert(key);
    }

    /// Closes the files that are no longer needed, and forgets the segments that no client holds.
    pub fn release_segments(&mut self, budget: &mut Budget, outbox: &mut Outbox) {
        while let Some(key) = self.changed_segments.pop_first() {
            let Some(segment) = self.segments.get_mut(&key) else { continue };
            let (scope, size, is_held) = (segment.scope, segment.size, !segment.holders.is_empty());
            self.changed_scopes.insert(scope.key);
            if self.pin_counts.contains_key(&key) {
                continue;
            }
            if let Some(OpenFile { mut charges, .. }) =
                segment.file.take_if(|_| !is_held || scope.is_private())
            {
                segment.is_watched = true;
                charges.push(budget.charge(scope.domain, Resource::Closing, if is_held { 0 } else { size }));
                self.closing_charges.entry(key).or_default().extend(charges);
                if !self.remove_from_index(key, true) {
                    outbox.push_action(Action::CloseSegment(key));
                }
            }
            if !is_held && let Some(segment) = self.segments.remove(&key) {
                if self.keys.get(&(scope.key, segment.id)) == Some(&key) {
                    self.keys.remove(&(scope.key, segment.id));
                }
                let is_last = self.common_files.count_scopes(&segment) == 1;
                self.common_files.remove_segment(&segment, budget);
                budget.release(segment.charges);
                if segment.is_watched && is_last {
                    self.pending_deletions.insert(key, budget.charge(scope.domain, Resource::Segments, size));
                }
            }
        }
    }

    pub fn finish_closing(&mut self, key: SegmentKey, budget: &mut Budget) {
        budget.release(self.closing_charges.remove(&key).into_iter().flatten());
    }

    pub fn record_deletion(&mut self, key: SegmentKey, budget: &mut Budget) {
        self.segments.entry(key).and_modify(|segment| segment.is_watched = false);
        budget.release(self.pending_deletions.remove(&key));
    }

    /// A holder's report of corruption is only a hint, so the service decodes the segment itself.
    pub fn request_verification(&mut self, client: ClientKey, id: SegmentId, now: Time, outbox: &mut Outbox) {
        let Some(key) = self.holdings.get(&client).and_then(|holdings| holdings.get(&id)) else { return };
        let segment = self.segments.get_mut(key).expect("a held segment exists");
        if segment.is_usable() && segment.query_time.is_none_or(|time| now > time + VERIFICATION_INTERVAL) {
            segment.query_time = Some(now);
            outbox.push_action(Action::VerifySegment(*key));
        }
    }

    /// Stops handing out the segment's pages. Its holders keep it.
    pub fn mark_corrupt(&mut self, key: SegmentKey) {
        if let Some(segment) = self.segments.get_mut(&key) {
            segment.is_corrupt = true;
            self.remove_from_index(key, false);
        }
    }
}
