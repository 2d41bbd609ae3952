//! A client whose every message the test chooses.

use std::os::fd::OwnedFd;
use std::path::Path;

use anyhow::{Result, bail};
use coldpool_linux::memfd::SealedFile;
use coldpool_linux::socket::PacketSocket;
use coldpool_protocol::{
    Announcement, Capabilities, ClientId, ClientMessage, MemoryNeeds, PageReference, PreviousState, Refusal,
    ServiceMessage,
};
use coldpool_segment::{DomainId, EncodingSet, Fingerprint, Header, PAGE_SIZE, SegmentId, read_header};

use super::{Peer, create_sealed_file};

pub struct MockClient {
    pub peer: Peer<ServiceMessage>,
    pub client_id: ClientId,
    pub domain_id: DomainId,
    _ledger_record: Vec<OwnedFd>,
}

/// The answer to a publication.
pub struct Delivery {
    pub files: Vec<SealedFile>,
    pub segments: Vec<SegmentId>,
    pub references: Vec<PageReference>,
}

pub fn connect_peer(socket_path: &Path) -> Result<Peer<ServiceMessage>> {
    Ok(Peer::new(PacketSocket::connect(socket_path)?))
}

pub fn create_hello(encodings: EncodingSet, previous_state: Option<PreviousState>) -> ClientMessage {
    create_hello_with(Announcement { encodings, capabilities: Capabilities::BASELINE }, previous_state)
}

pub fn create_hello_with(announcement: Announcement, previous_state: Option<PreviousState>) -> ClientMessage {
    ClientMessage::Hello { vm_name: "mock".parse().unwrap(), announcement, previous_state }
}

pub fn create_publish(bytes: &[u8], segment_reservation_bytes: usize) -> ClientMessage {
    let fingerprints = bytes.as_chunks().0.iter().map(Fingerprint::compute).collect();
    ClientMessage::Publish { fingerprints, segment_reservation_bytes, may_deduplicate: true }
}

pub fn create_needs(bytes: usize) -> MemoryNeeds {
    MemoryNeeds { minimum_bytes: bytes, used_bytes: bytes, demand_bytes: bytes, is_under_pressure: false }
}

/// Skips messages until the service refuses something.
pub fn receive_refusal(peer: &Peer<ServiceMessage>) -> Result<Refusal> {
    peer.receive_until(|message, _| match message {
        ServiceMessage::Refused(refusal) | ServiceMessage::AdmissionRefused(refusal) => Some(refusal),
        _ => None,
    })
}

/// An error that the service sent downcasts to [`Refusal`].
impl MockClient {
    pub fn connect(socket_path: &Path) -> Result<Self> {
        Self::connect_with(socket_path, &create_hello(EncodingSet::SUPPORTED, None))
    }

    pub fn connect_with(socket_path: &Path, hello: &ClientMessage) -> Result<Self> {
        let mut peer = connect_peer(socket_path)?;
        // A service that refuses the uid may close the connection before it reads anything.
        let _ = peer.send_message(hello);
        match peer.receive_until(|message, descriptors| Some((message, descriptors)))? {
            (ServiceMessage::HandshakeResponse { client_id, domain_id, .. }, _ledger_record) => {
                Ok(Self { peer, client_id, domain_id, _ledger_record })
            }
            (ServiceMessage::Refused(refusal), _) => Err(refusal.into()),
            (message, _) => bail!("the first message is {message:?}"),
        }
    }

    pub fn request_admission(&mut self, needs: MemoryNeeds) -> Result<()> {
        self.peer.send_message(&ClientMessage::Admit { needs })?;
        self.peer.receive_until(|message, _| match message {
            ServiceMessage::Admitted => Some(Ok(())),
            ServiceMessage::AdmissionRefused(refusal) => Some(Err(refusal.into())),
            _ => None,
        })?
    }

    /// Returns the number of pages that the credit permits.
    pub fn request_credit(&mut self, page_count: usize) -> Result<usize> {
        self.peer.send_message(&ClientMessage::RequestCredit { page_count })?;
        self.peer.receive_until(|message, _| match message {
            ServiceMessage::Credit { page_count, .. } => Some(Ok(page_count)),
            ServiceMessage::Refused(refusal) => Some(Err(refusal.into())),
            _ => None,
        })?
    }

    pub fn send_request(&mut self, request: OwnedFd, segment_reservation_bytes: usize) -> Result<()> {
        let mut bytes = vec![0; usize::try_from(rustix::fs::fstat(&request)?.st_size)?];
        rustix::io::pread(&request, &mut bytes[..], 0)?;
        let message = create_publish(&bytes, segment_reservation_bytes);
        self.peer.send_with_descriptors(&message, vec![request])
    }

    pub fn receive_delivery(&mut self) -> Result<Delivery> {
        let mut files = Vec::new();
        let (segments, references) = self.peer.receive_until(|message, descriptors| {
            files.extend(descriptors.into_iter().map(|descriptor| SealedFile::verify(descriptor).unwrap()));
            match message {
                ServiceMessage::Published { segments, references } => Some(Ok((segments, references))),
                ServiceMessage::Refused(refusal) => Some(Err(refusal)),
                _ => None,
            }
        })??;
        Ok(Delivery { files, segments, references })
    }

    pub fn publish_bytes(&mut self, bytes: &[u8]) -> Result<Delivery> {
        assert_eq!(self.request_credit(bytes.len() / PAGE_SIZE)?, bytes.len() / PAGE_SIZE);
        self.send_request(create_sealed_file(bytes)?, 0)?;
        let delivery = self.receive_delivery()?;
        self.peer.send_message(&ClientMessage::ReturnCredit)?;
        Ok(delivery)
    }

    pub fn read_header(&self, file: &SealedFile) -> Result<Header> {
        Ok(read_header(file.get_file(), file.get_size(), SegmentId(file.get_inode_number()), self.domain_id)?)
    }
}
