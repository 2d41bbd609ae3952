//! The public bases: which are configured, which copies of them are in RAM, and which clients hold those.
//!
//! A copy is a sealed memfd, named by its inode number. Encoders use only the current copy of a configured base. Any
//! other copy is retired: its holders close it once no segment needs it, and it is charged until then. A current
//! copy is retired too for the holders whose domain does not use it.
//!
//! What encoders use follows from the configuration alone. A client's copy can spare a restarted service the loading,
//! but only if it hashes to the digest of the configured file.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::Duration;

use coldpool_operator::{BaseState, BaseStatus};
use coldpool_protocol::{ClientId, HeldSegment, Refusal, RefusalReason, RoundId, ServiceMessage};
use coldpool_segment::{BaseId, DomainId, MAX_BASES, PAGE_SIZE, SegmentId};

use super::budget::Budget;
use super::registry::Registry;
use super::store::Store;
use super::{
    Action, Attachment, BaseDigest, BaseInfo, ClientKey, Outbox, Output, Record, RequestEncoding, SegmentKey,
    Time,
};

/// Limit on the copies that clients can make the service keep open.
pub const MAX_BASE_COPIES: usize = 2 * MAX_BASES;
/// Any client can suspect a copy, and a verification reads all of it.
const VERIFICATION_INTERVAL: Duration = Duration::from_secs(60);
/// The domain of every base record.
const RECORD_DOMAIN: DomainId = DomainId(0);
const RECORD_NAME: &str = "public-bases";

/// Maps a client's identifier to that of the ledger record that lists its bases, and back.
pub fn get_base_record_id(id: ClientId) -> ClientId {
    ClientId(!id.0)
}

pub fn is_base_record(record: &Record) -> bool {
    record.domain_id == RECORD_DOMAIN
}

/// The memfd, and the page tables of the service's mapping.
fn get_charged_bytes(size: usize) -> usize {
    (size + size / 512).next_multiple_of(PAGE_SIZE)
}

/// How far a configured base is.
enum Stage {
    /// Waiting for the recovery, which may bring a copy.
    Pending,
    /// Charged, and waiting for the clients to return that much allowance.
    Reserved,
    Loading,
    Current(SegmentId),
    /// Skipped until the budget has memory for it.
    Deferred(String),
    Skipped(String),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum CopyState {
    /// Known only from the ledger.
    Recorded,
    Verifying,
    Open,
    Damaged,
}

struct Copy {
    size: usize,
    /// `None` while the copy is only recorded.
    info: Option<BaseInfo>,
    state: CopyState,
    is_retired: bool,
    holders: BTreeMap<ClientKey, Holder>,
}

#[derive(Clone, Copy, Default)]
struct Holder {
    /// What the client was last told.
    is_retired: bool,
    /// The client has sent or received the copy on its present connection, and has not released it since.
    is_confirmed: bool,
}

/// Work whose output may refer to bases.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum EncodingJob {
    Publication(SegmentKey),
    Round(RoundId),
}

#[derive(Default)]
pub struct Bases {
    files: BTreeMap<PathBuf, Result<BaseInfo, String>>,
    /// The paths of the domains without a list of their own.
    default_paths: Vec<PathBuf>,
    /// Some holders have yet to hear that their copy is retired, or no longer is.
    has_outdated_holders: bool,
    /// These stay open even without a holder.
    pinned_copies: BTreeMap<EncodingJob, BTreeSet<SegmentId>>,
    stages: BTreeMap<BaseDigest, (BaseInfo, Stage)>,
    copies: BTreeMap<SegmentId, Copy>,
    /// The sizes of loads in progress, whether or not they are still configured.
    loading_sizes: BTreeMap<BaseDigest, usize>,
    /// The sizes of closed copies that the kernel has not freed yet.
    pending_deletions: BTreeMap<SegmentKey, usize>,
    /// When each open copy may be verified again; `None` while that is in progress.
    verification_times: BTreeMap<SegmentId, Option<Time>>,
}

impl Bases {
    /// Replaces the configured bases. Those that were skipped get another attempt.
    pub fn configure(
        &mut self,
        files: BTreeMap<PathBuf, Result<BaseInfo, String>>,
        default_paths: Vec<PathBuf>,
    ) {
        let mut old_stages = std::mem::take(&mut self.stages);
        for info in files.values().flatten() {
            let kept = old_stages
                .remove(&info.digest)
                .filter(|(_, stage)| !matches!(stage, Stage::Deferred(_) | Stage::Skipped(_)));
            self.stages.entry(info.digest).or_insert(kept.unwrap_or((*info, Stage::Pending)));
        }
        // Of several copies with one digest, the next `advance` retires all but one again.
        for copy in self.copies.values_mut().filter(|copy| copy.state == CopyState::Open) {
            copy.is_retired &= !matches!(
                copy.info.and_then(|info| self.stages.get(&info.digest)),
                Some((_, Stage::Pending))
            );
        }
        (self.files, self.default_paths, self.has_outdated_holders) = (files, default_paths, true);
    }

    pub fn get_files(&self) -> &BTreeMap<PathBuf, Result<BaseInfo, String>> {
        &self.files
    }

    /// The memory that `infos` need beside what is charged already.
    pub fn count_missing_bytes(&self, infos: impl Iterator<Item = BaseInfo>) -> usize {
        let is_missing = |info: &BaseInfo| {
            let stage = self.stages.get(&info.digest).map(|(_, stage)| stage);
            let is_copy = |copy: &Copy| match copy.state {
                CopyState::Open | CopyState::Verifying => copy.info == Some(*info),
                // The ledger has only the size, and the recovery may yet bring the file.
                CopyState::Recorded => copy.size == info.size && matches!(stage, Some(Stage::Pending)),
                CopyState::Damaged => false,
            };
            matches!(stage, None | Some(Stage::Pending | Stage::Deferred(_) | Stage::Skipped(_)))
                && !self.copies.values().any(is_copy)
        };
        let sizes: BTreeMap<_, _> = infos.filter(is_missing).map(|info| (info.digest, info.size)).collect();
        sizes.into_values().map(get_charged_bytes).sum()
    }

    /// Whether a base will be usable in a bounded time. A segment that is rewritten before would lose it.
    pub fn is_loading(&self) -> bool {
        !self.loading_sizes.is_empty()
            || self.copies.values().any(|copy| copy.state == CopyState::Verifying && self.is_awaited(copy))
    }

    fn is_awaited(&self, copy: &Copy) -> bool {
        matches!(copy.info.and_then(|info| self.stages.get(&info.digest)), Some((_, Stage::Pending)))
    }

    /// The current copies of the bases at `paths`, each once.
    pub fn list_current_copies(&self, paths: &[PathBuf]) -> Vec<SegmentId> {
        let find_copy =
            |path: &PathBuf| match self.stages.get(&self.files.get(path)?.as_ref().ok()?.digest)? {
                (_, Stage::Current(id)) => Some(*id),
                _ => None,
            };
        paths.iter().filter_map(find_copy).collect::<BTreeSet<_>>().into_iter().collect()
    }

    /// Whether a copy of `base` is open, and all such copies are retired for `client`.
    pub fn is_retired(&self, base: BaseId, client: ClientKey, registry: &Registry) -> bool {
        self.find_copy(base).is_some_and(|id| self.is_copy_retired(id, client, registry))
    }

    fn is_copy_retired(&self, id: SegmentId, client: ClientKey, registry: &Registry) -> bool {
        let (copy, domain) =
            (&self.copies[&id], &registry.get_domains()[&registry.get_client(client).scope.domain]);
        let paths = domain.config.bases.as_ref().unwrap_or(&self.default_paths);
        let mut infos = paths.iter().filter_map(|path| self.files.get(path)).flatten();
        copy.is_retired || copy.info.is_some_and(|info| !infos.any(|other| other.digest == info.digest))
    }

    /// Whether a segment that refers to `bases` can be delivered now.
    pub fn can_deliver(&self, bases: &[BaseId]) -> bool {
        bases.iter().all(|base| self.find_copy(*base).is_some())
    }

    /// Whether a segment that refers to `bases` cannot be read until a copy has been verified.
    pub fn is_awaiting_verification(&self, bases: &[BaseId]) -> bool {
        let copies = self.copies.values().filter(|copy| copy.state == CopyState::Verifying);
        copies
            .filter_map(|copy| copy.info)
            .any(|info| bases.contains(&info.id) && self.find_copy(info.id).is_none())
    }

    /// Returns an open copy of `base`, the current one if there is one.
    fn find_copy(&self, base: BaseId) -> Option<SegmentId> {
        let is_match =
            |copy: &Copy| copy.state == CopyState::Open && copy.info.is_some_and(|info| info.id == base);
        let copies = self.copies.iter().filter(|(_, copy)| is_match(copy));
        copies.min_by_key(|(_, copy)| copy.is_retired).map(|(id, _)| *id)
    }

    /// Sends the client those of `bases` that it may lack. It can close a retired copy at any moment.
    pub fn deliver_bases(
        &mut self,
        client: ClientKey,
        bases: &BTreeSet<BaseId>,
        registry: &Registry,
        outbox: &mut Outbox,
    ) -> Result<(), Refusal> {
        let ids: Option<Vec<_>> = bases.iter().map(|base| self.find_copy(*base)).collect();
        let ids =
            ids.ok_or_else(|| RefusalReason::Internal.with_detail("a base of the answer is not loaded"))?;
        self.deliver_copies(client, ids, registry, outbox);
        Ok(())
    }

    /// Like [`Self::deliver_bases`], for open copies.
    pub fn deliver_copies(
        &mut self,
        client: ClientKey,
        ids: Vec<SegmentId>,
        registry: &Registry,
        outbox: &mut Outbox,
    ) {
        for id in ids {
            let holder = self.get_holder(id, client);
            if !std::mem::replace(&mut holder.is_confirmed, true) || holder.is_retired {
                self.write_record(client, registry, outbox);
                self.announce_copy(client, id, Some(Attachment::Base(id)), registry, outbox);
            }
        }
    }

    fn get_holder(&mut self, id: SegmentId, client: ClientKey) -> &mut Holder {
        self.copies.get_mut(&id).expect("the copy exists").holders.entry(client).or_default()
    }

    fn announce_copy(
        &mut self,
        client: ClientKey,
        id: SegmentId,
        file: Option<Attachment>,
        registry: &Registry,
        outbox: &mut Outbox,
    ) {
        let is_retired = self.is_copy_retired(id, client, registry);
        self.get_holder(id, client).is_retired = is_retired;
        let record = Attachment::LockedRecord(get_base_record_id(registry.get_client(client).id));
        let message = ServiceMessage::Base { id, is_retired };
        outbox.outputs.push(Output::Message(client, message, [record].into_iter().chain(file).collect()));
    }

    fn write_record(&self, key: ClientKey, registry: &Registry, outbox: &mut Outbox) {
        let client = registry.get_client(key);
        let copies = self.copies.iter().filter(|(_, copy)| copy.holders.contains_key(&key));
        let record = Record {
            domain_id: RECORD_DOMAIN,
            domain_name: RECORD_NAME.parse().expect("the name is valid"),
            vm_name: RECORD_NAME.parse().expect("the name is valid"),
            pid: 0,
            allowance_bytes: 0,
            unpooled_bytes: 0,
            segments: copies.map(|(id, copy)| HeldSegment { id: *id, size: copy.size }).collect(),
            extension: None,
        };
        let connection = client.session.as_ref().map(|session| session.connection);
        outbox.push_action(Action::WriteRecord { id: get_base_record_id(client.id), record, connection });
    }

    fn declare_copy(&mut self, id: SegmentId, size: usize) -> &mut Copy {
        let (state, holders) = (CopyState::Recorded, BTreeMap::new());
        self.copies.entry(id).or_insert(Copy { size, info: None, state, is_retired: false, holders })
    }

    /// Charges the copies in a client's base record.
    pub fn recover_record(&mut self, client: ClientKey, record: &Record) {
        record.segments.iter().for_each(|held| {
            _ = self.declare_copy(held.id, held.size).holders.insert(client, Holder::default())
        });
    }

    /// Replaces what the client holds with the `files` that it has sent after a handshake.
    pub fn set_holdings(
        &mut self,
        client: ClientKey,
        mut files: Vec<(SegmentId, BaseInfo)>,
        registry: &Registry,
        store: &mut Store,
        outbox: &mut Outbox,
    ) {
        self.remove_client(client);
        files.retain(|(id, info)| {
            if self.copies.len() >= MAX_BASE_COPIES && !self.copies.contains_key(id) {
                return false;
            }
            let copy = self.declare_copy(*id, info.size);
            if copy.state == CopyState::Recorded {
                (copy.size, copy.info, copy.state) = (info.size, Some(*info), CopyState::Verifying);
                outbox.push_action(Action::VerifyBase(*id));
            }
            copy.holders.insert(client, Holder { is_retired: false, is_confirmed: true });
            if self.is_copy_retired(*id, client, registry) {
                store.mark_obsolete_segments(client, info.id);
            }
            true
        });
        self.write_record(client, registry, outbox);
        files.into_iter().for_each(|(id, _)| self.announce_copy(client, id, None, registry, outbox));
    }

    /// Does nothing unless `id` names a copy that the client holds.
    pub fn record_release(&mut self, client: ClientKey, id: SegmentId) {
        if let Some(holder) = self.copies.get_mut(&id).and_then(|copy| copy.holders.get_mut(&client)) {
            holder.is_confirmed = false;
        }
    }

    /// A copy that was sent on the ended connection may never have arrived.
    pub fn end_session(&mut self, client: ClientKey) {
        let holders = self.copies.values_mut().filter_map(|copy| copy.holders.get_mut(&client));
        holders.for_each(|holder| holder.is_confirmed = false);
    }

    /// Follows a `Release`. If that crossed a delivery, the client has the copy again, and a segment that needs it.
    pub fn remove_holder(
        &mut self,
        client: ClientKey,
        registry: &Registry,
        store: &Store,
        outbox: &mut Outbox,
    ) {
        let list_copies = |is_confirmed| {
            let has_state = move |copy: &Copy| {
                copy.holders.get(&client).is_some_and(|holder| holder.is_confirmed == is_confirmed)
            };
            self.copies.iter().filter(move |(_, copy)| has_state(copy))
        };
        let is_needed = |info: BaseInfo| {
            !list_copies(true).any(|(_, copy)| copy.info == Some(info))
                && store.iterate_holdings(client).any(|(_, segment)| segment.base_ids.contains(&info.id))
        };
        let released = list_copies(false).filter(|(_, copy)| !copy.info.is_some_and(is_needed));
        for id in released.map(|(id, _)| *id).collect::<Vec<_>>() {
            self.copies.entry(id).and_modify(|copy| _ = copy.holders.remove(&client));
            self.write_record(client, registry, outbox);
        }
    }

    pub fn remove_client(&mut self, client: ClientKey) {
        self.copies.values_mut().for_each(|copy| _ = copy.holders.remove(&client));
    }

    /// Has the current copies that `client` holds compared with their digests, after a page has failed to decode.
    pub fn verify_held_copies(&mut self, client: ClientKey, now: Time, outbox: &mut Outbox) {
        for (id, copy) in &self.copies {
            let is_due =
                self.verification_times.get(id).is_none_or(|time| time.is_some_and(|time| time <= now));
            if is_due
                && copy.state == CopyState::Open
                && !copy.is_retired
                && copy.holders.contains_key(&client)
            {
                self.verification_times.insert(*id, None);
                outbox.push_action(Action::VerifyBase(*id));
            }
        }
    }

    /// A damaged copy is retired, and its base is loaded again.
    pub fn finish_verification(&mut self, id: SegmentId, is_intact: bool, now: Time) {
        self.verification_times.entry(id).and_modify(|time| *time = Some(now + VERIFICATION_INTERVAL));
        for (_, stage) in self.stages.values_mut() {
            if !is_intact && matches!(stage, Stage::Current(current_id) if *current_id == id) {
                *stage = Stage::Pending;
            }
        }
        let state = if is_intact { CopyState::Open } else { CopyState::Damaged };
        self.copies.entry(id).and_modify(|copy| copy.state = state);
    }

    pub fn finish_loading(&mut self, info: BaseInfo, result: Result<SegmentId, String>) {
        self.loading_sizes.remove(&info.digest);
        match (result, self.stages.get_mut(&info.digest)) {
            (Ok(id), _) => {
                let copy = self.declare_copy(id, info.size);
                (copy.info, copy.state) = (Some(info), CopyState::Open);
            }
            (Err(error), Some((_, stage @ Stage::Loading))) => *stage = Stage::Skipped(error),
            (Err(_), _) => {}
        }
    }

    /// Keeps the copies with which `action` encodes pages open until [`Self::unpin_copies`].
    pub fn pin_copies(&mut self, action: &Action) {
        let (job, ids) = match action {
            Action::Encode(RequestEncoding { segment, bases, .. }) => {
                (EncodingJob::Publication(*segment), bases)
            }
            Action::Rewrite(rewrite) => (EncodingJob::Round(rewrite.round), &rewrite.bases),
            _ => return,
        };
        self.pinned_copies.entry(job).or_default().extend(ids);
    }

    pub fn unpin_copies(&mut self, job: EncodingJob) {
        self.pinned_copies.remove(&job);
    }

    pub fn record_deletion(&mut self, key: SegmentKey) {
        self.pending_deletions.remove(&key);
    }

    /// Adopts, retires and closes copies, and loads the missing ones if `may_load`.
    pub fn advance(
        &mut self,
        may_load: bool,
        registry: &Registry,
        store: &mut Store,
        budget: &mut Budget,
        outbox: &mut Outbox,
    ) {
        for id in self.copies.keys().copied().collect::<Vec<_>>() {
            self.advance_copy(id, store, outbox);
        }
        if std::mem::take(&mut self.has_outdated_holders) {
            self.update_holders(registry, store, outbox);
        }
        budget.set_base_bytes(self.get_total_bytes());
        for digest in self.stages.keys().copied().filter(|_| may_load).collect::<Vec<_>>() {
            self.advance_stage(digest, budget, outbox);
            budget.set_base_bytes(self.get_total_bytes());
        }
    }

    fn update_holders(&mut self, registry: &Registry, store: &mut Store, outbox: &mut Outbox) {
        let holders = self.copies.iter().flat_map(|(id, copy)| {
            copy.holders
                .iter()
                .filter_map(|(client, holder)| Some((*id, copy.info?.id, *client, holder.is_retired)))
        });
        for (id, base, client, was_retired) in holders.collect::<Vec<_>>() {
            if self.is_copy_retired(id, client, registry) != was_retired {
                if !was_retired {
                    store.mark_obsolete_segments(client, base);
                }
                self.announce_copy(client, id, None, registry, outbox);
            }
        }
    }

    fn advance_copy(&mut self, id: SegmentId, store: &mut Store, outbox: &mut Outbox) {
        let copy = self.copies.get_mut(&id).expect("the key was just listed");
        if let (Some(info), CopyState::Open | CopyState::Damaged, false) =
            (copy.info, copy.state, copy.is_retired)
        {
            match self.stages.get_mut(&info.digest).filter(|_| copy.state == CopyState::Open) {
                Some((_, Stage::Current(current_id))) if *current_id == id => return,
                Some((_, Stage::Current(_))) | None => copy.is_retired = true,
                Some((_, stage)) => return *stage = Stage::Current(id),
            }
            self.has_outdated_holders = true;
        }
        let copy = &self.copies[&id];
        let is_pinned = || {
            self.pinned_copies.values().any(|ids| ids.contains(&id))
                || copy
                    .info
                    .is_some_and(|info| self.find_copy(info.id) == Some(id) && store.is_base_pinned(info.id))
        };
        if copy.holders.is_empty() && copy.state != CopyState::Verifying && !is_pinned() {
            if copy.state != CopyState::Recorded {
                let key = store.allocate_keys(1);
                self.pending_deletions.insert(key, copy.size);
                outbox.push_action(Action::CloseBase { id, key });
            }
            self.copies.remove(&id);
            self.verification_times.remove(&id);
        }
    }

    fn advance_stage(&mut self, digest: BaseDigest, budget: &Budget, outbox: &mut Outbox) {
        let has_digest = |info: &BaseInfo| info.digest == digest;
        let is_arriving = self.loading_sizes.contains_key(&digest)
            || (self.copies.values())
                .any(|copy| copy.state == CopyState::Verifying && copy.info.as_ref().is_some_and(has_digest));
        let mut paths = self.files.iter().filter(|(_, result)| result.as_ref().is_ok_and(has_digest));
        let Some(((info, stage), (path, _))) = self.stages.get_mut(&digest).zip(paths.next()) else { return };
        let mut defer = |error: String| {
            outbox.push_action(Action::LogSkippedBase { path: path.clone(), error: error.clone() });
            Stage::Deferred(error)
        };
        let (needed_bytes, capacity_bytes) = (get_charged_bytes(info.size), budget.get_base_capacity_bytes());
        match stage {
            Stage::Pending if !is_arriving => {
                *stage = check_capacity(needed_bytes, capacity_bytes).map_or_else(defer, |()| Stage::Reserved)
            }
            Stage::Deferred(_) if needed_bytes <= capacity_bytes => *stage = Stage::Reserved,
            Stage::Reserved if !budget.is_limit_reachable() => {
                *stage =
                    defer("VMs that are paused or cannot spill hold the memory that loading needs".to_owned())
            }
            Stage::Reserved if budget.is_within_limit() => {
                *stage = Stage::Loading;
                self.loading_sizes.insert(digest, info.size);
                outbox.push_action(Action::LoadBase { path: path.clone(), info: *info });
            }
            _ => {}
        }
    }

    /// Whether a configured base waits for memory. Pages that leave a retired base meanwhile would never refer to it.
    pub fn has_waiting_base(&self) -> bool {
        self.stages.values().any(|(_, stage)| {
            matches!(stage, Stage::Pending | Stage::Reserved | Stage::Loading | Stage::Deferred(_))
        })
    }

    /// Leaves in `ids` the copies that `client` holds, and as many others as it can still take.
    pub fn limit_new_copies(&self, client: ClientKey, ids: &mut Vec<SegmentId>) {
        let mut held_count = self.copies.values().filter(|copy| copy.holders.contains_key(&client)).count();
        ids.retain(|id| {
            let is_held = self.copies[id].holders.contains_key(&client);
            held_count += usize::from(!is_held);
            is_held || held_count <= MAX_BASES
        });
    }

    /// Whether [`Self::advance`] can start a load now.
    pub fn can_load(&self, budget: &Budget) -> bool {
        self.stages.values().any(|(_, stage)| matches!(stage, Stage::Reserved)) && budget.is_within_limit()
    }

    pub fn get_total_bytes(&self) -> usize {
        let reserved = self.stages.values().filter(|(_, stage)| matches!(stage, Stage::Reserved));
        let sizes = reserved.map(|(info, _)| info.size).chain(self.copies.values().map(|copy| copy.size));
        let other_sizes = self.loading_sizes.values().chain(self.pending_deletions.values()).copied();
        sizes.chain(other_sizes).map(get_charged_bytes).sum()
    }

    /// The configured files, then the other copies.
    pub fn build_status(&self) -> Vec<BaseStatus> {
        let describe = |path: Option<&Path>, info: Option<BaseInfo>, size, state, error| BaseStatus {
            path: path.map(|path| path.to_string_lossy().into_owned()),
            id: info.map(|info| info.id.to_string()),
            page_count: info.map_or(0, |info| info.page_count),
            size_bytes: size,
            saved_bytes: 0,
            state,
            error,
        };
        let files = self.files.iter().map(|(path, result)| {
            let (state, error) = match result.as_ref().map(|info| &self.stages[&info.digest].1) {
                Ok(Stage::Current(_)) => (BaseState::Loaded, None),
                Ok(Stage::Deferred(error) | Stage::Skipped(error)) | Err(error) => {
                    (BaseState::Skipped, Some(error.clone()))
                }
                Ok(_) => (BaseState::Loading, None),
            };
            let info = result.as_ref().ok().copied();
            describe(Some(path), info, info.map_or(0, |info| info.size), state, error)
        });
        let copies = self.copies.values().filter(|copy| copy.is_retired || copy.state == CopyState::Recorded);
        let other_copies = copies.map(|copy| {
            let error = (copy.state == CopyState::Damaged).then(|| "the copy in RAM is damaged".to_owned());
            describe(None, copy.info, copy.size, BaseState::Retired, error)
        });
        files.chain(other_copies).collect()
    }
}

pub fn check_capacity(needed_bytes: usize, available_bytes: usize) -> Result<(), String> {
    if needed_bytes <= available_bytes {
        return Ok(());
    }
    let [needed, available_size] =
        [needed_bytes, available_bytes].map(|bytes| bytesize::ByteSize(bytes as u64));
    Err(format!("the budget has {available_size} left beside the VMs, and loading needs {needed}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn base_whose_copy_is_charged_but_not_yet_verified_needs_no_more_memory() {
        let info = BaseInfo { id: BaseId([1; 8]), digest: [1; 32], size: 1 << 20, page_count: 256 };
        let (mut bases, other_info) = (Bases::default(), BaseInfo { digest: [2; 32], ..info });
        let count_bytes =
            |bases: &Bases| [info, other_info].map(|info| bases.count_missing_bytes([info].into_iter()));
        let charged_bytes = get_charged_bytes(info.size);
        bases.configure([("base".into(), Ok(info))].into(), Vec::new());
        assert_eq!(count_bytes(&bases), [charged_bytes; 2]);

        bases.declare_copy(SegmentId(1), info.size);
        assert_eq!(count_bytes(&bases), [0, charged_bytes]);
        let copy = bases.declare_copy(SegmentId(1), info.size);
        (copy.info, copy.state) = (Some(info), CopyState::Verifying);
        assert_eq!(count_bytes(&bases), [0, charged_bytes]);
        bases.finish_verification(SegmentId(1), false, Time::ZERO);
        assert_eq!(count_bytes(&bases), [charged_bytes; 2]);
    }
}
