//! Credits bound the publications in flight. Domains take turns, and so do the clients of a domain.
//!
//! A credit stands for a place in the pipeline, not for memory: the request lives in the client's own
//! allowance. So the credit of a paused client can simply stop counting.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use coldpool_protocol::{EvictionMode, MAX_BATCH_PAGES, Refusal, RefusalReason, ServiceMessage};
use coldpool_segment::{DomainId, PAGE_SIZE, get_max_segment_size};

use super::Service;
use super::messages::check_protocol;
use super::placement::MAX_SEGMENTS_FOR_PUBLICATION;
use crate::client::{ClientKey, CreditState};

/// How long a credit counts while the service waits for its client.
const LEASE_DURATION: Duration = Duration::from_millis(300);
/// A client spends most of a credit's time outside the service, so fewer would leave cores idle.
const CREDITS_PER_WORKER: usize = 4;
const MIN_CREDIT_PAGES: usize = 32;

impl CreditState {
    fn is_counted(self, now: Instant) -> bool {
        match self {
            // The domain counts a request in progress, because the request can outlive the session.
            Self::None | Self::Queued { .. } | Self::Received => false,
            Self::Granted { time, .. } | Self::Delivered { time } => now < time + LEASE_DURATION,
        }
    }
}

impl Service {
    pub(super) fn queue_credit_request(&mut self, key: ClientKey, page_count: usize) -> Result<(), Refusal> {
        let client = self.get_client_mut(key);
        check_protocol(page_count > 0, "a credit must be for at least one page")?;
        check_protocol(
            matches!(client.get_credit(), CreditState::None | CreditState::Delivered { .. }),
            "a client may have one credit at a time",
        )?;
        client.set_credit(CreditState::Queued { page_count });
        let domain_id = client.domain_id;
        let queue = &mut self.get_domain_mut(domain_id).credit_queue;
        queue.push_back(key);
        if queue.len() == 1 {
            self.credit_rotation.push_back(domain_id);
        }
        Ok(())
    }

    pub(super) fn grant_credits(&mut self) {
        if self.credit_rotation.is_empty() || self.recovery_deadline.is_some() {
            return;
        }
        let now = Instant::now();
        let busy_domains = self.domains.iter().filter(|(_, domain)| domain.job_count > 0);
        let mut domain_counts: HashMap<DomainId, usize> =
            busy_domains.map(|(id, domain)| (*id, domain.job_count)).collect();
        for client in self.clients.values().filter(|client| client.get_credit().is_counted(now)) {
            *domain_counts.entry(client.domain_id).or_default() += 1;
        }
        let mut total_count: usize = domain_counts.values().sum();
        let limit = CREDITS_PER_WORKER * self.config.get_worker_count();
        // The last credits go only to domains that have none, so no domain can lock out the others.
        while let Some(position) = self
            .credit_rotation
            .iter()
            .position(|id| total_count < limit || total_count < 2 * limit && !domain_counts.contains_key(id))
        {
            let domain_id = self.credit_rotation.remove(position).expect("the position was just found");
            let queue = &mut self.get_domain_mut(domain_id).credit_queue;
            let key = queue.pop_front();
            if !queue.is_empty() {
                self.credit_rotation.push_back(domain_id);
            }
            if key.is_some_and(|key| self.answer_credit_request(key, total_count)) {
                *domain_counts.entry(domain_id).or_default() += 1;
                total_count += 1;
            }
        }
    }

    /// Returns whether a credit was granted.
    fn answer_credit_request(&mut self, key: ClientKey, credit_count: usize) -> bool {
        // The client may have reconnected or exited since it queued.
        let Some(CreditState::Queued { page_count }) =
            self.clients.get(&key).map(|client| client.get_credit())
        else {
            return false;
        };
        if let Err(refusal) = self.check_publication(key).and_then(|()| self.check_transmission_room(key)) {
            self.refuse_publication(key, refusal);
            return false;
        }
        // No segment may be too large for compaction to rewrite within its reserve.
        let mut page_count =
            page_count.min(MAX_BATCH_PAGES).min(self.config.get_compaction_reserve_bytes() / 2 / PAGE_SIZE);
        let free_bytes = self.get_free_bytes(self.clients[&key].domain_id).0 / (credit_count + 2);
        let needs_pledge = self.config.spill.is_some() && free_bytes < get_max_segment_size(page_count);
        if !needs_pledge {
            page_count = page_count.min((free_bytes / PAGE_SIZE).max(MIN_CREDIT_PAGES));
        }
        self.get_client_mut(key).set_credit(CreditState::Granted { page_count, time: Instant::now() });
        self.send(key, &ServiceMessage::Credit { page_count, needs_pledge });
        true
    }

    fn check_publication(&self, key: ClientKey) -> Result<(), Refusal> {
        let client = &self.clients[&key];
        if self.domains[&client.domain_id].is_removed() {
            Err(RefusalReason::DomainRemoved.with_detail("the client's domain was removed or recreated"))
        } else if self.get_eviction_mode() != EvictionMode::On {
            Err(RefusalReason::EvictionOff
                .with_detail(format_args!("the eviction mode is {}", self.get_eviction_mode())))
        } else if client.segments.len() >= MAX_SEGMENTS_FOR_PUBLICATION {
            Err(RefusalReason::Descriptors
                .with_detail(format_args!("the client holds {} segments", client.segments.len())))
        } else if self.get_spare_descriptor_count() < 2 || !self.has_descriptor_share(client.domain_id) {
            Err(self.build_descriptor_refusal())
        } else {
            Ok(())
        }
    }

    pub(super) fn refuse_publication(&mut self, key: ClientKey, refusal: Refusal) {
        let client = self.get_client_mut(key);
        client.set_credit(CreditState::None);
        if let Some(session) = &mut client.session {
            session.publication_refusal = Some(refusal.clone());
        }
        self.count_client_refusal(key, &refusal);
        self.send(key, &ServiceMessage::Refused(refusal));
    }
}
