//! Closes what a client can influence on a thread of its domain, because `close` can block.
//!
//! It waits for a FUSE server's flush or a socket's `SO_LINGER`, and it frees a memfd of any size. Closing a
//! connection or a listener also closes the descriptors that are queued in it.

use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use coldpool_segment::DomainId;
use rustix::event::epoll;

use super::connections::{ConnectionKey, Phase};
use super::{EventSource, Service};

/// While a domain has this many descriptors to close, the service takes no input from it.
const MAX_CLOSING_COUNT: usize = 64;

impl Service {
    pub(super) fn close_descriptors(&mut self, domain_id: DomainId, descriptors: Vec<OwnedFd>) {
        let count = descriptors.len();
        if count > 0 {
            self.close_in_background(domain_id, descriptors, count);
        }
    }

    pub(super) fn close_socket(&mut self, domain_id: DomainId, socket: impl AsFd + Send + 'static) {
        let _ = epoll::delete(&self.epoll, &socket);
        // The peer must not wait for the thread.
        let _ = rustix::net::shutdown(&socket, rustix::net::Shutdown::Both);
        self.close_in_background(domain_id, socket, 1);
    }

    /// Drops `owner`, which has `count` descriptors.
    fn close_in_background(&mut self, domain_id: DomainId, owner: impl Send + 'static, count: usize) {
        let domain = self.get_domain_mut(domain_id);
        domain.closing_count += count;
        domain
            .closer
            .submit(move |_| drop(owner), move |service, ()| service.finish_closing(domain_id, count));
    }

    fn finish_closing(&mut self, domain_id: DomainId, count: usize) {
        let domain = self.get_domain_mut(domain_id);
        domain.closing_count -= count;
        if domain.closing_count < MAX_CLOSING_COUNT {
            for key in std::mem::take(&mut domain.suspended_sources) {
                if let Some((_, socket)) = self.find_input_socket(key)
                    && self.watch_descriptor(socket, key).is_err()
                {
                    self.close_connection(ConnectionKey(key), None);
                }
            }
        }
    }

    /// Stops watching event source `key`, and returns true, if its domain has too much to close.
    pub(super) fn suspend_if_congested(&mut self, key: u64) -> bool {
        let is_congested = |(id, _): &(DomainId, _)| self.domains[id].closing_count >= MAX_CLOSING_COUNT;
        let Some((domain_id, socket)) = self.find_input_socket(key).filter(is_congested) else {
            return false;
        };
        if epoll::delete(&self.epoll, socket).is_ok() {
            self.get_domain_mut(domain_id).suspended_sources.push(key);
        }
        true
    }

    /// The socket of event source `key`, if descriptors can still arrive through it.
    fn find_input_socket(&self, key: u64) -> Option<(DomainId, BorrowedFd<'_>)> {
        match *self.event_sources.get(&key)? {
            EventSource::Listener(id) => Some((id, self.domains.get(&id)?.listener.as_ref()?.as_fd())),
            _ => {
                let connection = self.connections.get(&ConnectionKey(key))?;
                (connection.phase != Phase::Closing).then(|| (connection.domain_id, connection.as_fd()))
            }
        }
    }
}
