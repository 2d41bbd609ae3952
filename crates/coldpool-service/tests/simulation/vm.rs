//! A client that speaks the protocol with the real `AllowanceController`, and checks everything that it is sent.

use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;

use coldpool_client::allowance::{AllowanceController, ReclaimKind, SpillStatus};
use coldpool_protocol::footprint::{Footprint, count_reservable_pages};
use coldpool_protocol::*;
use coldpool_segment::{DomainId, EncodingSet, Fingerprint, PageIndex, SegmentId, get_max_segment_size};
use coldpool_service::core::ConnectionKey;

use crate::kernel::{File, Kernel, STORED_PAGE_BYTES};

pub const REGION_BYTES: usize = 32 << 20;
/// Only these pages are tracked one by one. The rest of the guest is a number of bytes.
pub const PAGE_COUNT: usize = 48;

pub type Packet<T> = (T, Vec<Rc<File>>);

#[derive(Clone, Copy)]
pub struct Page {
    pub content: Fingerprint,
    pub location: Option<(SegmentId, PageIndex)>,
}

#[derive(Default)]
pub struct Vm {
    /// VMs with the same number may share segments.
    pub tenant: usize,
    pub domain_index: usize,
    pub capabilities: Capabilities,
    /// Replaces [`REGION_BYTES`].
    pub region_bytes: Option<usize>,
    pub policy: VmPolicy,
    pub is_running: bool,
    pub is_paused: bool,
    pub connection: Option<ConnectionKey>,
    pub is_established: bool,
    pub inbox: VecDeque<Packet<ServiceMessage>>,
    pub outbox: Vec<Packet<ClientMessage>>,
    pub membership: Option<(ClientId, DomainId)>,
    pub allowance: AllowanceController,
    pub footprint: Footprint,
    /// Resident memory outside the pool.
    pub unpooled_bytes: usize,
    pub pages: Vec<Page>,
    pub files: BTreeMap<SegmentId, Rc<File>>,
    pub dropped_counts: BTreeMap<SegmentId, usize>,
    /// The pages that await a credit or an answer.
    pub batch: Option<Vec<(usize, Fingerprint)>>,
    pub is_awaiting_answer: bool,
    pub is_relocating: bool,
    pub moved_page_count: usize,
}

impl Vm {
    fn send(&mut self, message: ClientMessage) {
        if self.is_established {
            self.outbox.push((message, Vec::new()));
        }
    }

    pub fn build_hello(&mut self) -> ClientMessage {
        self.allowance.reset_connection();
        let previous_state = self.membership.map(|(client_id, domain_id)| PreviousState {
            client_id,
            domain_id,
            allowance_bytes: self.allowance.get_bytes(),
            segments: self.files.values().map(|file| HeldSegment { id: file.id, size: file.size }).collect(),
        });
        let announcement =
            Announcement { encodings: EncodingSet::SUPPORTED, capabilities: self.capabilities };
        ClientMessage::Hello { vm_name: "vm".parse().unwrap(), announcement, previous_state }
    }

    pub fn close_connection(&mut self) {
        (self.connection, self.is_established, self.batch, self.is_relocating) = (None, false, None, false);
        self.is_awaiting_answer = false;
        self.inbox.clear();
        self.outbox.clear();
        self.allowance.end_admission();
        self.release_segments();
    }

    fn release_segments(&mut self) {
        if !self.is_awaiting_answer && !self.is_relocating {
            let is_referenced =
                |id| self.pages.iter().any(|page| page.location.is_some_and(|(segment, _)| segment == id));
            let segments: Vec<_> =
                self.files.extract_if(.., |id, _| !is_referenced(*id)).map(|(id, _)| id).collect();
            if !segments.is_empty() {
                self.send(ClientMessage::Release { segments });
            }
        }
        let held_bytes = self.files.values().map(|file| file.size).sum();
        self.footprint.owned_segment_bytes = self.footprint.owned_segment_bytes.map(|_| held_bytes);
    }

    pub fn send_report(&mut self) {
        self.release_segments();
        self.allowance.set_reserved_spill_bytes(self.allowance.get_spill_target(&self.footprint));
        let (returned_bytes, answers_reclaim) = self.allowance.take_report();
        let Footprint { region_bytes, spilled_bytes, .. } = self.footprint;
        let report = Report {
            needs: MemoryNeeds {
                is_under_pressure: spilled_bytes > 0,
                ..self.allowance.get_needs(&self.footprint)
            },
            returned_bytes,
            answers_reclaim,
            dropped_references: std::mem::take(&mut self.dropped_counts).into_iter().collect(),
            unpooled_bytes: self.unpooled_bytes,
            policy: self.policy,
            statistics: ClientStatistics { region_bytes, spilled_bytes, ..ClientStatistics::default() },
            ..Report::default()
        };
        self.send(ClientMessage::Report(Box::new(report)));
    }

    /// Makes the guest use `bytes`, in RAM as far as the allowance permits.
    pub fn set_touched_bytes(&mut self, bytes: usize) {
        self.footprint.charged_bytes = bytes;
        self.footprint.spilled_bytes =
            self.footprint.get_used_bytes().saturating_sub(self.allowance.get_bytes()).min(bytes);
        self.footprint.charged_bytes -= self.footprint.spilled_bytes;
    }

    pub fn get_touched_bytes(&self) -> usize {
        self.footprint.charged_bytes + self.footprint.spilled_bytes
    }

    fn read_page(&self, (segment, index): (SegmentId, PageIndex)) -> Fingerprint {
        self.files[&segment].pages[index.to_usize()]
    }

    pub fn write_page(&mut self, index: usize, content: Fingerprint) {
        let old_page = std::mem::replace(&mut self.pages[index], Page { content, location: None });
        if let Some(location) = old_page.location {
            assert_eq!(self.read_page(location), old_page.content, "P1 is violated");
            *self.dropped_counts.entry(location.0).or_default() += 1;
        }
    }

    pub fn evict_pages(&mut self) {
        let resident = self.pages.iter().enumerate().filter(|(_, page)| page.location.is_none());
        let batch: Vec<_> = resident.map(|(index, page)| (index, page.content)).collect();
        if self.is_established && self.footprint.region_bytes > 0 && self.batch.is_none() && !batch.is_empty()
        {
            let (page_count, is_urgent) = (batch.len(), self.footprint.spilled_bytes > 0);
            self.send(match self.capabilities.contains(Capabilities::WRITTEN_SEGMENTS) {
                true => ClientMessage::RequestWriteCredit { page_count, is_urgent },
                false => ClientMessage::RequestCredit { page_count },
            });
            self.batch = Some(batch);
        }
    }

    pub fn request_admission(&mut self) {
        if self.is_established && self.footprint.region_bytes == 0 && !self.allowance.has_pending_region() {
            self.allowance.begin_admission(self.region_bytes.unwrap_or(REGION_BYTES), 0);
            self.send(ClientMessage::Admit { needs: self.allowance.get_needs(&self.footprint) });
        }
    }

    fn establish_connection(&mut self, client_id: ClientId, domain_id: DomainId, is_isolated: bool) {
        assert_eq!(*self.membership.get_or_insert((client_id, domain_id)), (client_id, domain_id));
        self.footprint.owned_segment_bytes = is_isolated.then_some(0);
        self.is_established = true;
        self.allowance.set_spill_status(SpillStatus::Usable);
        self.send_report();
        self.request_admission();
    }

    fn spill_records(&mut self, id: SegmentId) {
        for page in &mut self.pages {
            if page.location.take_if(|(segment, _)| *segment == id).is_some() {
                self.footprint.spilled_bytes += coldpool_segment::PAGE_SIZE;
                *self.dropped_counts.entry(id).or_default() += 1;
            }
        }
        self.release_segments();
    }

    fn reclaim(&mut self, bytes: usize, kind: ReclaimKind) {
        self.allowance.begin_reclaim(bytes, kind);
        self.allowance.set_reserved_spill_bytes(self.allowance.get_spill_target(&self.footprint));
        for id in self.files.keys().copied().collect::<Vec<_>>() {
            if self.allowance.must_spill_segments(&self.footprint) {
                self.spill_records(id);
            }
        }
        let touched_bytes = self.get_touched_bytes();
        if kind == ReclaimKind::InUse {
            self.footprint.charged_bytes -=
                self.allowance.get_reclaim_shortfall(&self.footprint).min(self.footprint.charged_bytes);
        }
        self.allowance.advance_reclaim(&self.footprint, 0);
        self.allowance.finish_reclaim();
        self.set_touched_bytes(touched_bytes);
        self.send_report();
    }

    fn publish(&mut self, page_count: usize, needs_segment_reservation: bool) {
        let batch = self.batch.as_mut().expect("a credit was requested");
        let owned_limit = self.footprint.owned_segment_bytes.map_or(usize::MAX, |_| {
            count_reservable_pages(self.allowance.get_max_segment_reservation(&self.footprint), 0)
        });
        batch.truncate(page_count.min(owned_limit));
        if batch.is_empty() {
            self.batch = None;
            return self.send(ClientMessage::ReturnCredit);
        }
        let fingerprints: Vec<_> = batch.iter().map(|(_, content)| *content).collect();
        let bytes = if needs_segment_reservation { get_max_segment_size(fingerprints.len()) } else { 0 };
        self.allowance.expect_segment(bytes);
        self.allowance.set_reserved_spill_bytes(self.allowance.get_spill_target(&self.footprint));
        let segment_reservation_bytes =
            if self.allowance.reserve_segment(&self.footprint, bytes) { bytes } else { 0 };
        self.allowance.expect_segment(0);
        self.is_awaiting_answer = true;
        self.send(ClientMessage::Publish { fingerprints, segment_reservation_bytes, may_deduplicate: true });
    }

    fn write_segment(&mut self, credit: WriteCredit, kernel: &Rc<Kernel>) {
        assert!(self.footprint.owned_segment_bytes.is_some(), "a client of a sharing domain may write");
        let mut batch = self.batch.take().expect("a credit was requested");
        batch.retain(|(index, content)| self.pages[*index].content == *content);
        let max_bytes =
            credit.max_segment_bytes.min(self.allowance.get_max_segment_reservation(&self.footprint));
        batch.truncate(count_reservable_pages(max_bytes, 0));
        let spilled = Footprint { charged_bytes: 0, spilled_bytes: 0, ..self.footprint };
        let size = (batch.len() * STORED_PAGE_BYTES).next_multiple_of(coldpool_segment::PAGE_SIZE);
        if batch.is_empty() || !self.allowance.can_own_segment(&spilled, size, 0) {
            return self.send(ClientMessage::ReturnCredit);
        }
        let (_, identity) = self.membership.expect("the client has joined");
        let file = kernel.create_file(identity, batch.iter().map(|(_, content)| *content).collect(), false);
        file.mark_owned();
        file.encodings.set(EncodingSet::RECORDS);
        file.tenant.set(Some(self.tenant));
        let (id, page_count) = (file.id, batch.len());
        for (position, (index, _)) in batch.into_iter().enumerate() {
            self.pages[index].location = Some((id, PageIndex::from_usize(position)));
        }
        self.accept_file(file);
        let segment = WrittenSegment { id, size, page_count, index_count: page_count, bases: Vec::new() };
        self.send(ClientMessage::SegmentWritten(segment));
        self.send_report();
    }

    /// An owner declines a segment that does not fit into its allowance even after spilling.
    fn accept_file(&mut self, file: Rc<File>) {
        if let Some(owned_bytes) = self.footprint.owned_segment_bytes {
            let spilled = Footprint { charged_bytes: 0, spilled_bytes: 0, ..self.footprint };
            if !self.allowance.can_own_segment(&spilled, file.size, 0) {
                return self.send(ClientMessage::Release { segments: vec![file.id] });
            }
            self.footprint.owned_segment_bytes = Some(owned_bytes + file.size);
        }
        self.files.insert(file.id, file);
    }

    pub fn handle_message(&mut self, (message, files): Packet<ServiceMessage>, kernel: &Rc<Kernel>) {
        for file in files {
            assert_eq!(
                file.tenant.replace(Some(self.tenant)).unwrap_or(self.tenant),
                self.tenant,
                "P3 is violated"
            );
            assert_eq!(Some(file.identity), self.membership.map(|(_, identity)| identity));
            self.accept_file(file);
            self.is_relocating = self.is_relocating || !self.is_awaiting_answer;
        }
        let resolve = |segments: &[SegmentId], reference: PageReference| {
            (segments[usize::from(reference.segment_index)], reference.page)
        };
        match message {
            ServiceMessage::HandshakeResponse { client_id, domain_id, is_isolated, .. } => {
                self.establish_connection(client_id, domain_id, is_isolated)
            }
            ServiceMessage::Grant { bytes } => {
                self.allowance.add_grant(bytes);
                self.set_touched_bytes(self.get_touched_bytes());
                self.send_report();
            }
            ServiceMessage::Reclaim { bytes, may_spill } => {
                self.reclaim(bytes, if may_spill { ReclaimKind::InUse } else { ReclaimKind::Unused })
            }
            ServiceMessage::ReclaimSharedRecords { .. } => {
                self.files.keys().next().copied().into_iter().for_each(|id| self.spill_records(id));
                self.reclaim(0, ReclaimKind::Unused)
            }
            ServiceMessage::ReclaimByCompression { bytes } => self.reclaim(bytes, ReclaimKind::ByCompression),
            ServiceMessage::Admitted => {
                self.allowance.mark_admitted();
                self.allowance.set_reserved_spill_bytes(self.allowance.get_spill_target(&self.footprint));
                self.footprint.region_bytes = if self.allowance.is_covered(&self.footprint) {
                    self.region_bytes.unwrap_or(REGION_BYTES)
                } else {
                    0
                };
                self.allowance.end_admission();
                self.send_report();
            }
            ServiceMessage::AdmissionRefused(_) => self.allowance.end_admission(),
            ServiceMessage::Credit { page_count, needs_segment_reservation } => {
                self.publish(page_count, needs_segment_reservation)
            }
            ServiceMessage::WriteCredit(credit) => self.write_segment(credit, kernel),
            ServiceMessage::Refused(_) => (self.batch, self.is_awaiting_answer) = (None, false),
            ServiceMessage::Published { segments, references } => {
                for ((index, content), reference) in
                    self.batch.take().expect("a batch was sent").into_iter().zip(references)
                {
                    let location = resolve(&segments, reference);
                    // The client may have released a segment that the service still believed it to hold.
                    if self.files.contains_key(&location.0) && self.pages[index].content == content {
                        assert_eq!(self.read_page(location), content, "a reference names another page");
                        self.pages[index].location = Some(location);
                    } else {
                        *self.dropped_counts.entry(location.0).or_default() += 1;
                    }
                }
                self.is_awaiting_answer = false;
                self.send(ClientMessage::ReturnCredit);
                self.send_report();
            }
            ServiceMessage::FetchSegments { segments } => {
                let files = segments.iter().filter_map(|id| self.files.get(id).cloned()).collect();
                self.outbox.push((ClientMessage::Segments, files));
            }
            ServiceMessage::LivenessQuery { round, segments } => {
                for segment in segments {
                    let mut bitmap = Vec::new();
                    for (_, index) in
                        self.pages.iter().filter_map(|page| page.location).filter(|(id, _)| *id == segment)
                    {
                        bitmap.resize(bitmap.len().max(index.to_usize() / 8 + 1), 0);
                        bitmap[index.to_usize() / 8] |= 1 << (index.to_usize() % 8);
                    }
                    self.send(ClientMessage::LivePages { round, segment, bitmap });
                }
            }
            ServiceMessage::Relocate { source, segments, moves } => {
                self.is_relocating = true;
                let moves: BTreeMap<_, _> = moves
                    .into_iter()
                    .map(|(page, reference)| ((source, page), resolve(&segments, reference)))
                    .collect();
                for index in 0..self.pages.len() {
                    let target =
                        self.pages[index].location.and_then(|location| moves.get(&location).copied());
                    if let Some(target) = target.filter(|(id, _)| self.files.contains_key(id)) {
                        assert_eq!(
                            self.read_page(target),
                            self.pages[index].content,
                            "a move names another page"
                        );
                        self.pages[index].location = Some(target);
                        self.moved_page_count += 1;
                    }
                }
            }
            ServiceMessage::EndRelocation { round } => {
                self.is_relocating = false;
                self.send_report();
                self.send(ClientMessage::RelocationFinished { round });
            }
            _ => {}
        }
    }
}
