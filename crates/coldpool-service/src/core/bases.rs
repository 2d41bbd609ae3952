//! The public bases: which are configured, which copies of them are in RAM, and which clients hold those.
//!
//! A copy is a sealed memfd, named by its inode number. Encoders use only the current copy of a configured base. Any
//! other copy is retired: its holders close it once no segment needs it, and it is charged until then.
//!
//! What encoders use follows from the configuration alone. A client's copy can spare a restarted service the loading,
//! but only if it hashes to the digest of the configured file.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use coldpool_operator::{BaseState, BaseStatus};
use coldpool_protocol::{ClientId, HeldSegment, ServiceMessage};
use coldpool_segment::{BaseId, DomainId, MAX_BASES, PAGE_SIZE, SegmentId};

use super::budget::Budget;
use super::registry::Registry;
use super::store::Store;
use super::{Action, Attachment, BaseDigest, BaseInfo, ClientKey, Outbox, Output, Record, SegmentKey};

/// Limit on the copies that clients can make the service keep open.
pub const MAX_BASE_COPIES: usize = 2 * MAX_BASES;
/// The domain of every base record. Release 0.1.0 charges a file once per domain, so this makes it once per host.
const RECORD_DOMAIN: DomainId = DomainId(0);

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
    holders: BTreeSet<ClientKey>,
}

#[derive(Default)]
pub struct Bases {
    files: BTreeMap<PathBuf, Result<BaseInfo, String>>,
    stages: BTreeMap<BaseDigest, (BaseInfo, Stage)>,
    copies: BTreeMap<SegmentId, Copy>,
    /// The sizes of loads in progress, whether or not they are still configured.
    loading_sizes: BTreeMap<BaseDigest, usize>,
    /// The sizes of closed copies that the kernel has not freed yet.
    pending_deletions: BTreeMap<SegmentKey, usize>,
}

impl Bases {
    /// Replaces the configured bases. Those that were skipped get another attempt.
    pub fn configure(&mut self, files: BTreeMap<PathBuf, Result<BaseInfo, String>>) {
        let mut old_stages = std::mem::take(&mut self.stages);
        for info in files.values().flatten() {
            let kept =
                old_stages.remove(&info.digest).filter(|(_, stage)| !matches!(stage, Stage::Skipped(_)));
            self.stages.entry(info.digest).or_insert(kept.unwrap_or((*info, Stage::Pending)));
        }
        self.files = files;
    }

    pub fn get_files(&self) -> &BTreeMap<PathBuf, Result<BaseInfo, String>> {
        &self.files
    }

    /// The memory that `infos` need beside what is charged already.
    pub fn count_missing_bytes(&self, infos: impl Iterator<Item = BaseInfo>) -> usize {
        let is_missing = |info: &BaseInfo| {
            matches!(self.stages.get(&info.digest), None | Some((_, Stage::Pending | Stage::Skipped(_))))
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

    /// Whether a copy of `base` is open, and all such copies are retired.
    pub fn is_retired(&self, base: BaseId) -> bool {
        self.find_copy(base).is_some_and(|id| self.copies[&id].is_retired)
    }

    /// Returns an open copy of `base`, the current one if there is one.
    fn find_copy(&self, base: BaseId) -> Option<SegmentId> {
        let is_match =
            |copy: &Copy| copy.state == CopyState::Open && copy.info.is_some_and(|info| info.id == base);
        let copies = self.copies.iter().filter(|(_, copy)| is_match(copy));
        copies.min_by_key(|(_, copy)| copy.is_retired).map(|(id, _)| *id)
    }

    /// Sends the client those of `bases` that it lacks. It refuses a segment whose base the service lacks too.
    pub fn deliver_bases(
        &mut self,
        client: ClientKey,
        bases: impl Iterator<Item = BaseId>,
        registry: &Registry,
        outbox: &mut Outbox,
    ) {
        for id in bases.filter_map(|base| self.find_copy(base)).collect::<Vec<_>>() {
            if self.copies.get_mut(&id).is_some_and(|copy| copy.holders.insert(client)) {
                self.write_record(client, registry, outbox);
                self.announce_copy(client, id, Some(Attachment::Base(id)), registry, outbox);
            }
        }
    }

    fn announce_copy(
        &self,
        client: ClientKey,
        id: SegmentId,
        file: Option<Attachment>,
        registry: &Registry,
        outbox: &mut Outbox,
    ) {
        let record = Attachment::LockedRecord(get_base_record_id(registry.get_client(client).id));
        let message = ServiceMessage::Base { id, is_retired: self.copies[&id].is_retired };
        outbox.outputs.push(Output::Message(client, message, [record].into_iter().chain(file).collect()));
    }

    fn write_record(&self, key: ClientKey, registry: &Registry, outbox: &mut Outbox) {
        let client = registry.get_client(key);
        let copies = self.copies.iter().filter(|(_, copy)| copy.holders.contains(&key));
        let record = Record {
            domain_id: RECORD_DOMAIN,
            domain_name: "public-bases".parse().expect("the name is valid"),
            vm_name: client.name.clone(),
            pid: 0,
            allowance_bytes: 0,
            unpooled_bytes: 0,
            segments: copies.map(|(id, copy)| HeldSegment { id: *id, size: copy.size }).collect(),
        };
        let connection = client.session.as_ref().map(|session| session.connection);
        outbox.push_action(Action::WriteRecord { id: get_base_record_id(client.id), record, connection });
    }

    fn declare_copy(&mut self, id: SegmentId, size: usize) -> &mut Copy {
        let (state, holders) = (CopyState::Recorded, BTreeSet::new());
        self.copies.entry(id).or_insert(Copy { size, info: None, state, is_retired: false, holders })
    }

    /// Charges the copies in a client's base record.
    pub fn recover_record(&mut self, client: ClientKey, record: &Record) {
        record
            .segments
            .iter()
            .for_each(|held| _ = self.declare_copy(held.id, held.size).holders.insert(client));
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
            if copy.is_retired {
                store.mark_obsolete_segments(client, info.id);
            }
            copy.holders.insert(client)
        });
        self.write_record(client, registry, outbox);
        files.into_iter().for_each(|(id, _)| self.announce_copy(client, id, None, registry, outbox));
    }

    /// Does nothing unless `id` names a copy that the client holds.
    pub fn remove_holder(
        &mut self,
        client: ClientKey,
        id: SegmentId,
        registry: &Registry,
        outbox: &mut Outbox,
    ) {
        if self.copies.get_mut(&id).is_some_and(|copy| copy.holders.remove(&client)) {
            self.write_record(client, registry, outbox);
        }
    }

    pub fn remove_client(&mut self, client: ClientKey) {
        self.copies.values_mut().for_each(|copy| _ = copy.holders.remove(&client));
    }

    pub fn finish_verification(&mut self, id: SegmentId, is_intact: bool) {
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
            self.advance_copy(id, registry, store, outbox);
        }
        budget.set_base_bytes(self.get_total_bytes());
        for digest in self.stages.keys().copied().filter(|_| may_load).collect::<Vec<_>>() {
            self.advance_stage(digest, budget, outbox);
            budget.set_base_bytes(self.get_total_bytes());
        }
    }

    fn advance_copy(&mut self, id: SegmentId, registry: &Registry, store: &mut Store, outbox: &mut Outbox) {
        let copy = self.copies.get_mut(&id).expect("the key was just listed");
        if let (Some(info), CopyState::Open | CopyState::Damaged, false) =
            (copy.info, copy.state, copy.is_retired)
        {
            match self.stages.get_mut(&info.digest).filter(|_| copy.state == CopyState::Open) {
                Some((_, Stage::Current(current_id))) if *current_id == id => return,
                Some((_, Stage::Current(_))) | None => copy.is_retired = true,
                Some((_, stage)) => return *stage = Stage::Current(id),
            }
            for holder in copy.holders.clone() {
                store.mark_obsolete_segments(holder, info.id);
                self.announce_copy(holder, id, None, registry, outbox);
            }
        }
        let copy = &self.copies[&id];
        if copy.holders.is_empty() && copy.state != CopyState::Verifying {
            if copy.state != CopyState::Recorded {
                let key = store.allocate_keys(1);
                self.pending_deletions.insert(key, copy.size);
                outbox.push_action(Action::CloseBase { id, key });
            }
            self.copies.remove(&id);
        }
    }

    fn advance_stage(&mut self, digest: BaseDigest, budget: &Budget, outbox: &mut Outbox) {
        let has_digest = |info: &BaseInfo| info.digest == digest;
        let is_arriving = self.loading_sizes.contains_key(&digest)
            || (self.copies.values())
                .any(|copy| copy.state == CopyState::Verifying && copy.info.as_ref().is_some_and(has_digest));
        let mut paths = self.files.iter().filter(|(_, result)| result.as_ref().is_ok_and(has_digest));
        let Some(((info, stage), (path, _))) = self.stages.get_mut(&digest).zip(paths.next()) else { return };
        match stage {
            Stage::Pending if !is_arriving => {
                *stage = match check_capacity(get_charged_bytes(info.size), budget.get_surplus_bytes()) {
                    Ok(()) => Stage::Reserved,
                    Err(error) => {
                        outbox
                            .push_action(Action::LogSkippedBase { path: path.clone(), error: error.clone() });
                        Stage::Skipped(error)
                    }
                };
            }
            Stage::Reserved if budget.is_within_limit() => {
                *stage = Stage::Loading;
                self.loading_sizes.insert(digest, info.size);
                outbox.push_action(Action::LoadBase { path: path.clone(), info: *info });
            }
            _ => {}
        }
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
            state,
            error,
        };
        let files = self.files.iter().map(|(path, result)| {
            let (state, error) = match result.as_ref().map(|info| &self.stages[&info.digest].1) {
                Ok(Stage::Current(_)) => (BaseState::Loaded, None),
                Ok(Stage::Skipped(error)) | Err(error) => (BaseState::Skipped, Some(error.clone())),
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
