//! After a restart: charges the clients of the earlier service, and rebuilds the index from their segments.

use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, Instant};

use coldpool_linux::memfd::SealedFile;
use coldpool_linux::shared_buffer::get_fixed_size;
use coldpool_linux::socket::{MAX_PACKET_DESCRIPTORS, Packet};
use coldpool_protocol::{Refusal, ServiceMessage};
use coldpool_segment::SegmentId;

use super::Service;
use super::messages::check_protocol;
use crate::client::{Client, ClientKey};
use crate::segment_file::SegmentFile;
use crate::segment_store::Origin;

/// Running clients reconnect well within this time. The others are paused, and charged all the same.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(1);
/// Arriving segments extend the recovery, but no client may withhold every grant for longer than this.
const MAX_RECOVERY_DURATION: Duration = Duration::from_secs(5);
/// After this long, another holder is asked for the same segment.
const FETCH_TIMEOUT: Duration = Duration::from_millis(400);
/// How long the event loop indexes recovered segments before it serves its clients again.
const INDEXING_SLICE: Duration = Duration::from_millis(50);

impl Service {
    pub(super) fn recover_clients(&mut self) -> io::Result<()> {
        for (id, record) in self.ledger.load_records()? {
            self.declare_domain(record.domain_id, &record.domain_name)?;
            let mut client = Client::new(id, record.domain_id, record.vm_name, record.pid);
            (client.allowance_bytes, client.unpooled_charge_bytes) =
                (record.allowance_bytes, record.unpooled_bytes);
            client.report.unpooled_bytes = record.unpooled_bytes;
            let key = self.add_client(client);
            self.set_held_segments(key, &record.segments);
        }
        if !self.clients.is_empty() || !self.unknown_clients.is_empty() {
            let unknown_bytes = self.unknown_clients.get_charged_bytes();
            tracing::info!(
                client_count = self.clients.len(),
                unknown_bytes,
                "waiting for the clients of an earlier service"
            );
            self.recovery_start_time = Instant::now();
            self.recovery_deadline = Some(self.recovery_start_time + RECOVERY_TIMEOUT);
        }
        Ok(())
    }

    pub(super) fn advance_recovery(&mut self) {
        let Some(deadline) = self.recovery_deadline else { return self.index_recovered_segments() };
        let is_back = |client: &Client| {
            client
                .session
                .as_ref()
                .is_some_and(|session| session.has_reported && session.fetched_segments.is_empty())
        };
        if Instant::now() >= deadline.min(self.recovery_start_time + MAX_RECOVERY_DURATION)
            || self.unknown_clients.is_empty() && self.clients.values().all(is_back)
        {
            self.index_recovered_segments();
            self.recovery_deadline = None;
            self.needs_rebalancing = true;
        }
    }

    /// Starts once the segments have arrived, so that each index is allocated once and never rehashed.
    fn index_recovered_segments(&mut self) {
        let deadline = Instant::now() + INDEXING_SLICE;
        let stores = self.domains.values_mut().map(|domain| &mut domain.store);
        for store in
            stores.filter(|store| store.has_unindexed_segments()).take_while(|_| Instant::now() < deadline)
        {
            store.index_recovered_segments(self.config.get_worker_count());
        }
    }

    /// Grants resume at the deadline, but a large pool takes longer to index.
    pub(super) fn is_recovering(&self) -> bool {
        self.recovery_deadline.is_some()
            || self.domains.values().any(|domain| domain.store.has_unindexed_segments())
    }

    /// Starts to fetch the segments of a client that has just reconnected.
    pub(super) fn request_segments(&mut self, key: ClientKey) {
        let client = self.get_client_mut(key);
        if let Some(session) = &mut client.session {
            session.unfetched_segments = client.segments.iter().copied().collect();
        }
        self.continue_fetching(key);
    }

    pub(super) fn fetch_missing_segments(&mut self) {
        let has_unfetched = |client: &Client| {
            client.session.as_ref().is_some_and(|session| !session.unfetched_segments.is_empty())
        };
        for key in self
            .clients
            .iter()
            .filter(|(_, client)| has_unfetched(client))
            .map(|(key, _)| *key)
            .collect::<Vec<_>>()
        {
            self.continue_fetching(key);
        }
    }

    /// Descriptors that were asked for and may still arrive. A paused client's stop counting.
    fn count_expected_descriptors(&self) -> usize {
        let sessions = self.clients.values().filter_map(|client| client.session.as_ref());
        let awaited = sessions.filter(|session| {
            !session.fetched_segments.is_empty() && session.fetch_time.elapsed() < MAX_RECOVERY_DURATION
        });
        awaited.map(|session| session.fetched_segments.len()).sum()
    }

    /// Asks for descriptors that the service lacks and no other client was just asked for.
    fn continue_fetching(&mut self, key: ClientKey) {
        let max_count = MAX_PACKET_DESCRIPTORS
            .min(self.get_spare_descriptor_count().saturating_sub(self.count_expected_descriptors()));
        let Some(Client { domain_id, session: Some(session), .. }) = self.clients.get_mut(&key) else {
            return;
        };
        let Some(domain) = self.domains.get_mut(domain_id).filter(|_| session.fetched_segments.is_empty())
        else {
            return;
        };
        session.unfetched_segments.retain(|id| {
            let Some(segment) = domain.store.get_segment_mut(*id).filter(|segment| segment.file.is_none())
            else {
                return false;
            };
            let should_wait = session.fetched_segments.len() >= max_count
                || segment.inquiry_time.is_some_and(|time| time.elapsed() < FETCH_TIMEOUT);
            if !should_wait {
                segment.inquiry_time = Some(Instant::now());
                session.fetched_segments.push(*id);
            }
            should_wait
        });
        if !session.fetched_segments.is_empty() {
            session.fetch_time = Instant::now();
            let segments = session.fetched_segments.clone();
            self.send(key, &ServiceMessage::FetchSegments { segments });
        }
    }

    pub(super) fn adopt_segments(&mut self, key: ClientKey, packet: &Packet) -> Result<(), Refusal> {
        let Some(Client { domain_id, session: Some(session), .. }) = self.clients.get_mut(&key) else {
            return Ok(());
        };
        let (domain_id, requested_ids) = (*domain_id, std::mem::take(&mut session.fetched_segments));
        check_protocol(!requested_ids.is_empty(), "Segments must answer FetchSegments")?;
        for descriptor in &packet.descriptors {
            let has_room = self.get_spare_descriptor_count() > 0;
            let store = &mut self.get_domain_mut(domain_id).store;
            let is_missing = |id| {
                has_room
                    && requested_ids.contains(&id)
                    && store.get_segment(id).is_some_and(|segment| segment.file.is_none())
            };
            match open_segment(descriptor, is_missing).map(|file| SegmentFile::open(file, domain_id)) {
                Some(Ok(file)) => {
                    store.insert_file(file, Origin::Recovery);
                    self.recovery_deadline =
                        self.recovery_deadline.map(|deadline| deadline.max(Instant::now() + FETCH_TIMEOUT));
                }
                Some(Err(error)) => {
                    self.log_client_event(key, format_args!("ignoring a VM's segment: {error}"))
                }
                None => {}
            }
        }
        // What was dropped for lack of descriptors is asked for again once compaction has freed some.
        if (packet.has_lost_descriptors || self.get_spare_descriptor_count() == 0)
            && let Some(session) = &mut self.get_client_mut(key).session
        {
            session.unfetched_segments.extend(requested_ids);
        }
        self.needs_rebalancing = true;
        self.continue_fetching(key);
        Ok(())
    }
}

fn open_segment(descriptor: &OwnedFd, is_missing: impl Fn(SegmentId) -> bool) -> Option<SealedFile> {
    // Closing even a duplicate of any other kind of file can block.
    let descriptor = get_fixed_size(descriptor).and_then(|_| descriptor.try_clone().ok())?;
    let file =
        SealedFile::verify(descriptor).ok().filter(|file| is_missing(SegmentId(file.get_inode_number())))?;
    // A file that another user made could change its mode, and mapping a sparse one would allocate.
    let metadata = file.get_file().metadata().ok()?;
    let is_own =
        metadata.uid() == rustix::process::geteuid().as_raw() && metadata.blocks() * 512 >= metadata.len();
    // The client's description, with its flags and locks, is not kept.
    SealedFile::verify(file.reopen().ok().filter(|_| is_own)?).ok()
}
