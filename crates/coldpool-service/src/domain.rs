//! One trust domain. Nothing that depends on page content exists outside this structure.

use std::collections::{BTreeMap, VecDeque};

use coldpool_linux::socket::PacketListener;
use coldpool_protocol::{ClientStatistics, RefusalReason};

use crate::client::ClientKey;
use crate::config::DomainConfig;
use crate::segment_store::{Segment, SegmentStore};
use crate::service::{Epoch, Service};
use crate::workers::{Mailbox, Workers};

/// Counters that must not fall when a client or a domain goes away.
#[derive(Clone, Default)]
pub struct Counters {
    pub refusals: BTreeMap<RefusalReason, u64>,
    pub departed_clients: ClientStatistics,
}

pub struct Domain {
    pub config: DomainConfig,
    /// `None` once the domain is removed. Its clients stay charged until they exit.
    pub listener: Option<PacketListener>,
    pub store: SegmentStore,
    /// Segments under construction, oldest first.
    pub epochs: VecDeque<Epoch>,
    pub credit_queue: VecDeque<ClientKey>,
    /// Requests that are being hashed or encoded, even if their connections have ended.
    pub job_count: usize,
    /// Memory set aside for publications, beyond their clients' pledges.
    pub reserved_bytes: usize,
    /// Segments that no client admits to holding, but that the kernel has not freed.
    pub lingering_bytes: usize,
    /// The size of those whose descriptors the workers have yet to close.
    pub closing_segment_bytes: usize,
    /// One thread, which a client of this domain can block.
    pub closer: Workers<Service>,
    /// Descriptors that `closer` has yet to close.
    pub closing_count: usize,
    /// Keys of the event sources that wait for `closer`.
    pub suspended_sources: Vec<u64>,
    pub counters: Counters,
}

impl Domain {
    pub fn new(config: DomainConfig, index_seed: u64, mailbox: Mailbox<Service>) -> Self {
        let closer = Workers::new("coldpool-close", mailbox);
        closer.set_max_thread_count(1);
        Self {
            config,
            listener: None,
            store: SegmentStore::new(index_seed),
            epochs: VecDeque::new(),
            credit_queue: VecDeque::new(),
            job_count: 0,
            reserved_bytes: 0,
            lingering_bytes: 0,
            closing_segment_bytes: 0,
            closer,
            closing_count: 0,
            suspended_sources: Vec::new(),
            counters: Counters::default(),
        }
    }

    pub fn is_removed(&self) -> bool {
        self.listener.is_none()
    }

    /// Its listener, segments and requests, and what is being closed.
    pub fn get_descriptor_count(&self) -> usize {
        1 + self.store.get_open_count() + self.epochs.len() + self.job_count + self.closing_count
    }

    pub fn get_object_bytes(&self) -> usize {
        self.store.get_charged_bytes() + self.lingering_bytes
    }

    /// The domain's charge apart from its clients.
    pub fn get_charged_bytes(&self) -> usize {
        self.get_object_bytes() + self.reserved_bytes
    }

    /// Removes the segments that no client, pending publication or round refers to.
    pub fn take_unheld_segments(&mut self) -> Vec<Segment> {
        let epochs = &self.epochs;
        self.store.take_unheld_segments(|id| epochs.iter().any(|epoch| epoch.refers_to(id)))
    }
}
