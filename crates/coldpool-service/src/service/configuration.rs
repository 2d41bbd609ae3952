//! Applies a configuration, at start and on reload.

use coldpool_linux::process::generate_random;
use coldpool_protocol::{DomainName, ServiceMessage};
use coldpool_segment::DomainId;

use super::{EventSource, Service};
use crate::domain::Domain;
use crate::{Config, DomainConfig, StartError};

impl Service {
    pub(crate) fn apply_config(&mut self, config: Config) -> Result<(), StartError> {
        config.validate()?;
        if config.runtime_directory != self.config.runtime_directory {
            return Err(StartError::RuntimeDirectoryChanged);
        }
        // Everything that is likely to fail comes before the first change.
        let new_configs =
            config.domains.iter().filter(|domain| self.find_active_domain(&domain.name).is_none());
        let opened = new_configs.map(|domain| Ok((domain, self.runtime_directory.open_domain(domain)?)));
        for (domain_config, (id, listener)) in opened.collect::<Result<Vec<_>, StartError>>()? {
            let key = self.add_event_source(EventSource::Listener(id));
            self.watch_descriptor(&listener, key)?;
            self.declare_domain(id, &domain_config.name)?.listener = Some(listener);
            tracing::info!(domain = %domain_config.name, "listening");
        }
        let mut removed_listeners = Vec::new();
        for (id, domain) in self.domains.iter_mut().filter(|(_, domain)| !domain.is_removed()) {
            match config.domains.iter().find(|domain_config| domain_config.name == domain.config.name) {
                Some(domain_config) => {
                    domain.config = domain_config.clone();
                    self.runtime_directory.update_socket_mode(domain_config)?;
                }
                None => removed_listeners.extend(domain.listener.take().map(|listener| (*id, listener))),
            }
        }
        removed_listeners.into_iter().for_each(|(id, listener)| self.close_socket(id, listener));
        for name in self.runtime_directory.list_domains() {
            if self.find_active_domain(&name).is_none() {
                tracing::info!(domain = %name, "removing the domain");
                self.runtime_directory.remove_domain(&name)?;
            }
        }
        self.workers.set_max_thread_count(config.get_worker_count());
        self.config = config;
        self.needs_rebalancing = true;
        self.announce_eviction_mode();
        Ok(())
    }

    fn find_active_domain(&self, name: &DomainName) -> Option<&Domain> {
        self.domains.values().find(|domain| !domain.is_removed() && domain.config.name == *name)
    }

    /// Returns domain `id`, which counts as removed if it was not known.
    pub(super) fn declare_domain(&mut self, id: DomainId, name: &DomainName) -> std::io::Result<&mut Domain> {
        let index_seed = generate_random()?;
        Ok(self.domains.entry(id).or_insert_with(|| {
            Domain::new(DomainConfig::new(name.clone()), index_seed, self.handle.0.clone())
        }))
    }

    pub(super) fn remove_empty_domains(&mut self) {
        self.domains.retain(|id, domain| {
            !domain.is_removed()
                || domain.get_charged_bytes() + domain.closing_segment_bytes > 0
                || domain.job_count + domain.closing_count > 0
                || !domain.epochs.is_empty()
                || self.clients.values().any(|client| client.domain_id == *id)
                || self.connections.values().any(|connection| connection.domain_id == *id)
                || self.rounds.values().any(|round| round.domain_id == *id)
        });
        self.credit_rotation.retain(|id| self.domains.contains_key(id));
        self.event_sources.retain(
            |_, source| !matches!(source, EventSource::Listener(id) if !self.domains.contains_key(id)),
        );
    }

    pub(super) fn announce_eviction_mode(&mut self) {
        let message = ServiceMessage::SetEvictionMode(self.get_eviction_mode());
        for key in self.clients.keys().copied().collect::<Vec<_>>() {
            self.send(key, &message);
        }
    }
}
