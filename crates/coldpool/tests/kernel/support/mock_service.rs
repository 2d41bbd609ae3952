//! A service whose every delivery the test chooses.

use std::fs::File;
use std::io::{PipeReader, Write};
use std::ops::Range;
use std::os::fd::OwnedFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::Result;
use coldpool_linux::memfd::{SealedFile, create_memfd};
use coldpool_linux::socket::PacketListener;
use coldpool_protocol::{
    Capabilities, ClientId, ClientMessage, EvictionMode, MemoryNeeds, PageReference, Report, ServiceMessage,
    SpillPolicy, VmCommand,
};
use coldpool_segment::{DomainId, PAGE_SIZE, Page, PageIndex, SegmentId};
use rustix::event::{PollFd, PollFlags, poll};
use tempfile::TempDir;

use super::segment::{DOMAIN_ID, Tier, encode_segment};
use super::{
    LocalVm, MIB, Peer, create_filled_guest, create_options, create_vm_spec, list_segments, wait_for_socket,
};

/// After this long without an answer, the client requests the same pages again.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(10);
const SPILL_POLICY: SpillPolicy = SpillPolicy { free_floor_bytes: 0, is_thin: false };

/// A valid segment until a test changes a field.
pub struct SegmentDraft {
    pub file: File,
    pub id: SegmentId,
    pub bytes: Vec<u8>,
    pub is_sealed: bool,
}

impl SegmentDraft {
    pub fn new(pages: &[Page]) -> Result<Self> {
        Self::with_domain(pages, DOMAIN_ID)
    }

    pub fn with_domain(pages: &[Page], domain_id: DomainId) -> Result<Self> {
        let file = create_memfd("coldpool-segment")?;
        let id = SegmentId(file.metadata()?.ino());
        Ok(Self { file, id, bytes: encode_segment((id, domain_id), Tier::Lz4, &[], pages), is_sealed: true })
    }

    pub fn write_file(mut self) -> Result<std::os::fd::OwnedFd> {
        self.file.write_all(&self.bytes)?;
        Ok(if self.is_sealed { SealedFile::seal(self.file)?.into() } else { self.file.into() })
    }
}

/// Refers to `pages` of a message's first segment.
pub fn create_references(pages: Range<usize>) -> Vec<PageReference> {
    pages.map(|index| PageReference { segment_index: 0, page: PageIndex::from_usize(index) }).collect()
}

pub struct Publication {
    pub pages: Vec<Page>,
    pub segment_reservation_bytes: usize,
    pub may_deduplicate: bool,
}

impl Publication {
    /// Returns `None` for any message but `Publish`.
    fn from_message(message: ClientMessage, mut descriptors: Vec<std::os::fd::OwnedFd>) -> Option<Self> {
        let ClientMessage::Publish { fingerprints, segment_reservation_bytes, may_deduplicate } = message
        else {
            return None;
        };
        let request = File::from(descriptors.remove(0));
        assert!(request.write_all_at(&[1], 0).is_err(), "the service can write to the request");
        let mut pages = vec![[0; PAGE_SIZE]; fingerprints.len()];
        request.read_exact_at(pages.as_flattened_mut(), 0).expect("the request has a page per fingerprint");
        Some(Self { pages, segment_reservation_bytes, may_deduplicate })
    }
}

/// Evicts `pages` while `answer` plays the service. Returns the number of pages that left RAM.
pub fn evict_with(vm: &LocalVm, pages: Range<usize>, answer: impl FnOnce() -> Result<()>) -> Result<usize> {
    thread::scope(|scope| {
        let eviction = scope.spawn(|| vm.evict_pages(pages));
        answer().unwrap();
        eviction.join().unwrap()
    })
}

pub struct MockService {
    pub peer: Peer<ClientMessage>,
    listener: PacketListener,
    _directory: TempDir,
}

/// Accepts a connection, and answers its `Hello` with `response`.
fn accept_client(
    listener: &PacketListener,
    response: &ServiceMessage,
    spill_file: Option<File>,
) -> Result<Peer<ClientMessage>> {
    wait_for_socket(listener, PollFlags::IN)?;
    let mut peer = Peer::new(listener.accept()?);
    peer.receive_until(|message, _| matches!(message, ClientMessage::Hello { .. }).then_some(()))?;
    peer.send_with_descriptors(response, vec![create_memfd("record")?.into()])?;
    if let Some(file) = spill_file {
        peer.receive_until(|message, _| matches!(message, ClientMessage::RequestSpillFile).then_some(()))?;
        peer.send_with_descriptors(&ServiceMessage::SpillFile(Ok(SPILL_POLICY)), vec![file.into()])?;
    }
    // A client that rejects the response closes the connection.
    let _ = peer.send_message(&ServiceMessage::SetEvictionMode(EvictionMode::On));
    Ok(peer)
}

fn create_response(is_isolated: bool, has_spill_file: bool) -> ServiceMessage {
    ServiceMessage::HandshakeResponse {
        client_id: ClientId(1),
        domain_id: DOMAIN_ID,
        capabilities: if is_isolated { Capabilities::ALL } else { Capabilities::BASELINE },
        is_isolated,
        spill_policy: has_spill_file.then_some(SPILL_POLICY),
    }
}

impl MockService {
    /// Starts a filled VM and admits it.
    pub fn start(page_count: usize) -> Result<(Self, LocalVm)> {
        Self::start_with_admission(page_count, None, Self::admit_region)
    }

    /// Like [`Self::start`], and also returns the spill file that the VM got.
    pub fn start_with_spill_file(page_count: usize) -> Result<(Self, LocalVm, File)> {
        let spill_file = tempfile::tempfile_in(env!("CARGO_TARGET_TMPDIR"))?;
        let (service, vm) =
            Self::start_with_admission(page_count, Some(spill_file.try_clone()?), Self::admit_region)?;
        Ok((service, vm, spill_file))
    }

    pub fn start_with_admission(
        page_count: usize,
        spill_file: Option<File>,
        admit_region: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<(Self, LocalVm)> {
        Self::start_with_guest(create_filled_guest(&create_vm_spec(1, page_count))?, spill_file, admit_region)
    }

    pub fn start_with_guest(
        guest: coldpool_sim::Guest,
        spill_file: Option<File>,
        admit_region: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<(Self, LocalVm)> {
        let (mut service, registration) =
            Self::start_handshake(guest, &create_response(false, spill_file.is_some()), spill_file)?;
        admit_region(&mut service)?;
        Ok((service, registration.join().unwrap()?))
    }

    /// Starts a filled VM that owns its segments. The returned thread waits for its admission.
    pub fn start_isolated(page_count: usize) -> Result<(Self, JoinHandle<Result<LocalVm>>)> {
        let response = create_response(true, false);
        Self::start_handshake(create_filled_guest(&create_vm_spec(1, page_count))?, &response, None)
    }

    fn start_handshake(
        guest: coldpool_sim::Guest,
        response: &ServiceMessage,
        spill_file: Option<File>,
    ) -> Result<(Self, JoinHandle<Result<LocalVm>>)> {
        let directory = tempfile::tempdir()?;
        let socket_path = directory.path().join("pool.sock");
        let listener = PacketListener::bind(&socket_path)?;
        let registration = thread::spawn(move || LocalVm::attach(create_options(&socket_path), guest));
        let peer = accept_client(&listener, response, spill_file)?;
        Ok((Self { peer, listener, _directory: directory }, registration))
    }

    /// Closes the connection, and answers the next one as a domain that shares pages.
    pub fn reconnect(self) -> Result<Self> {
        drop(self.peer);
        Ok(Self { peer: accept_client(&self.listener, &create_response(false, false), None)?, ..self })
    }

    pub fn receive_admission_request(&self) -> Result<MemoryNeeds> {
        self.peer.receive_until(|message, _| match message {
            ClientMessage::Admit { needs } => Some(needs),
            _ => None,
        })
    }

    pub fn admit_region(&mut self) -> Result<()> {
        self.receive_admission_request()?;
        self.peer.send_message(&ServiceMessage::Grant { bytes: 1024 * MIB })?;
        self.peer.send_message(&ServiceMessage::Admitted)
    }

    /// Returns once the client has applied the grant.
    pub fn grant_allowance(&mut self, bytes: usize) -> Result<()> {
        self.peer.send_message(&ServiceMessage::Grant { bytes })?;
        self.peer.send_message(&ServiceMessage::Command(VmCommand::Resume))?;
        self.peer.receive_until(|message, _| {
            matches!(message, ClientMessage::Report(report) if report.finished_command_count > 0)
                .then_some(())
        })
    }

    /// Returns the report that answers the reclaim, with the `returned_bytes` of the earlier ones added.
    pub fn reclaim_allowance(&mut self, bytes: usize, may_spill: bool) -> Result<Report> {
        self.peer.send_message(&ServiceMessage::Reclaim { bytes, may_spill })?;
        self.receive_reclaim_answer()
    }

    pub fn receive_reclaim_answer(&self) -> Result<Report> {
        let mut returned_bytes = 0;
        self.peer.receive_until(|message, _| {
            let ClientMessage::Report(report) = message else { return None };
            returned_bytes += report.returned_bytes;
            report.answers_reclaim.then_some(Report { returned_bytes, ..*report })
        })
    }

    /// Answers the next request correctly.
    pub fn serve_request(&mut self) -> Result<SegmentId> {
        let pages = self.receive_request()?;
        self.publish_pages(&pages)
    }

    /// Evicts `pages`, and returns the number that left RAM.
    pub fn evict_pages(&mut self, vm: &LocalVm, pages: Range<usize>) -> Result<usize> {
        self.evict_pages_after(vm, pages, |_| Ok(()))
    }

    /// Like [`Self::evict_pages`], but `answer_first` handles the first requests. Any number can follow, because
    /// a busy huge page and a late answer each cause another.
    pub fn evict_pages_after(
        &mut self,
        vm: &LocalVm,
        pages: Range<usize>,
        answer_first: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<usize> {
        let (completion, completion_writer) = std::io::pipe()?;
        thread::scope(|scope| {
            let (page_count, start_time) = (pages.len(), Instant::now());
            let eviction = scope.spawn(|| (vm.evict_pages(pages), { completion_writer }).0);
            let published_count =
                answer_first(self).and_then(|()| self.serve_until_closed(&completion)).unwrap();
            assert!(
                published_count <= page_count || start_time.elapsed() >= ANSWER_TIMEOUT,
                "the client published {published_count} pages for a range of {page_count}"
            );
            eviction.join().unwrap()
        })
    }

    /// Returns the number of pages in the requests.
    fn serve_until_closed(&mut self, pipe: &PipeReader) -> Result<usize> {
        let mut page_count = 0;
        loop {
            let mut entries =
                [PollFd::new(pipe, PollFlags::IN), PollFd::new(self.peer.get_socket(), PollFlags::IN)];
            poll(&mut entries, None)?;
            if !entries[0].revents().is_empty() {
                return Ok(page_count);
            }
            let (message, descriptors) =
                self.peer.receive_until(|message, descriptors| Some((message, descriptors)))?;
            page_count += self.serve_message(message, descriptors)?;
        }
    }

    /// Answers a request for a credit or a publication, and returns the number of published pages.
    pub fn serve_message(&mut self, message: ClientMessage, descriptors: Vec<OwnedFd>) -> Result<usize> {
        if let ClientMessage::RequestCredit { page_count }
        | ClientMessage::RequestWriteCredit { page_count, .. } = message
        {
            self.peer
                .send_message(&ServiceMessage::Credit { page_count, needs_segment_reservation: false })?;
        }
        let Some(Publication { pages, .. }) = Publication::from_message(message, descriptors) else {
            return Ok(0);
        };
        self.publish_pages(&pages).map(|_| pages.len())
    }

    /// Evicts `pages` of a VM without segments, and returns the one segment that then holds them.
    pub fn evict_into_segment(&mut self, vm: &LocalVm, pages: Range<usize>) -> Result<SegmentId> {
        self.evict_pages(vm, pages)?;
        match list_segments(std::process::id())?[..] {
            [(_, inode)] => Ok(SegmentId(inode)),
            ref segments => anyhow::bail!("expected one segment, found {segments:?}"),
        }
    }

    /// Answers requests until they have had exactly `page_count` pages.
    pub fn serve_pages(&mut self, mut page_count: usize) -> Result<()> {
        while page_count > 0 {
            let pages = self.receive_request()?;
            assert!(pages.len() <= page_count, "{} pages, expected {page_count}", pages.len());
            page_count -= pages.len();
            self.publish_pages(&pages)?;
        }
        Ok(())
    }

    /// Grants a credit and returns the pages that the client publishes with it. They are staged now.
    pub fn receive_request(&mut self) -> Result<Vec<Page>> {
        Ok(self.receive_request_and_reservation(false)?.0)
    }

    pub fn receive_request_and_reservation(
        &mut self,
        needs_segment_reservation: bool,
    ) -> Result<(Vec<Page>, usize)> {
        self.grant_credit(needs_segment_reservation)?;
        self.receive_publication()
            .map(|publication| (publication.pages, publication.segment_reservation_bytes))
    }

    /// Waits for a credit request, and grants all of its pages.
    pub fn grant_credit(&mut self, needs_segment_reservation: bool) -> Result<()> {
        let page_count = self.peer.receive_until(|message, _| match message {
            ClientMessage::RequestCredit { page_count }
            | ClientMessage::RequestWriteCredit { page_count, .. } => Some(page_count),
            _ => None,
        })?;
        self.peer.send_message(&ServiceMessage::Credit { page_count, needs_segment_reservation })
    }

    /// Waits for the client to spend a credit.
    pub fn receive_publication(&mut self) -> Result<Publication> {
        self.peer.receive_until(Publication::from_message)
    }

    pub fn send_segment(&mut self, draft: SegmentDraft) -> Result<SegmentId> {
        let id = draft.id;
        self.peer.send_with_descriptors(&ServiceMessage::Segments, vec![draft.write_file()?])?;
        Ok(id)
    }

    pub fn publish_segment(
        &mut self,
        draft: SegmentDraft,
        references: Vec<PageReference>,
    ) -> Result<SegmentId> {
        let id = self.send_segment(draft)?;
        self.peer.send_message(&ServiceMessage::Published { segments: vec![id], references })?;
        Ok(id)
    }

    pub fn publish_pages(&mut self, pages: &[Page]) -> Result<SegmentId> {
        self.publish_segment(SegmentDraft::new(pages)?, create_references(0..pages.len()))
    }
}
