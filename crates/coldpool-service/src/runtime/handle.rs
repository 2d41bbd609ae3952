//! Control of a running service from other threads, and from the operator's socket.

use std::collections::HashMap;
use std::io::{self, BufReader, Read, Write};
use std::os::unix::net::{UnixListener, UnixStream};
use std::sync::{Arc, mpsc};

use coldpool_operator::{HostStatus, OPERATOR_TIMEOUT, OperatorRequest, OperatorResponse};
use coldpool_protocol::ServiceMessage;
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use super::workers::Mailbox;
use super::{CheckedConfig, Service};
use crate::core::StatusBuilder;
use crate::{Config, DomainConfig};

const MAX_REQUEST_SIZE: u64 = 4096;

pub(super) type ReloadHandler = Arc<dyn Fn() -> Result<(), String> + Send + Sync>;

#[derive(Clone)]
pub struct ServiceHandle(pub(super) Mailbox);

impl ServiceHandle {
    pub fn execute(&self, request: OperatorRequest) -> OperatorResponse {
        self.execute_for_peer(request, None)
    }

    /// Drops `request` if `peer` has given up waiting, because it would override that operator's later commands.
    fn execute_for_peer(
        &self,
        request: OperatorRequest,
        mut peer: Option<Arc<UnixStream>>,
    ) -> OperatorResponse {
        if matches!(request, OperatorRequest::Reload) {
            self.call(|service| Ok(service.reload_handler.clone()))?()?;
        }
        let is_summary = matches!(request, OperatorRequest::GetSummary);
        let (mut request, mut builder) = (Some(request), StatusBuilder::default());
        let (instance_id, history) = loop {
            let (request, peer) = (request.take(), peer.take());
            let service_details;
            (builder, service_details) = self.call(move |service| {
                if peer.is_some_and(|peer| has_hung_up(&peer)) {
                    return Err("the connection is closed".to_owned());
                }
                request.map_or(Ok(()), |request| service.execute_request(request))?;
                let is_complete = service.core.extend_status(&mut builder);
                Ok((
                    builder,
                    is_complete.then(|| (service.instance_id, service.load_monitor.history.clone())),
                ))
            })?;
            if let Some(service_details) = service_details {
                break service_details;
            }
        };
        let mut status = HostStatus { instance_id, ..builder.finish() };
        history.complete_status(&mut status);
        status.domains.iter_mut().filter(|_| is_summary).for_each(|domain| domain.vms.clear());
        Ok(status)
    }

    /// Applies `config` without disturbing any VM. After an error the previous one stays in force.
    pub fn reconfigure(&self, config: Config) -> Result<(), String> {
        let current_bases = self.call(|service| Ok(service.core.get_base_files().clone()))?;
        let checked = CheckedConfig::new(config, Some(current_bases)).map_err(|error| error.to_string())?;
        self.call(|service| {
            let spill_status = checked.spill_status.clone().and_then(Result::ok);
            service.core.check_lowered_limits(&checked.config, spill_status)?;
            let result = service
                .core
                .check_base_capacity(checked.bases.values().flatten().copied(), checked.config.budget_bytes);
            result.map_err(|error| format!("cannot add the bases: {error}"))?;
            service.apply_config(checked).map_err(|error| error.to_string())
        })
    }

    /// Adds the users and groups of `domains` to the configured domains of the same names, and changes nothing else.
    pub fn add_accounts(&self, domains: Vec<DomainConfig>) -> Result<(), String> {
        let domains: HashMap<_, _> =
            domains.into_iter().map(|domain| (domain.name.clone(), domain)).collect();
        self.call(move |service| {
            for mut domain in service.core.get_config().domains.clone() {
                if domains.get(&domain.name).is_some_and(|other| domain.add_accounts(other)) {
                    service
                        .runtime_directory
                        .update_socket_mode(&domain)
                        .map_err(|error| error.to_string())?;
                    tracing::info!(domain = %domain.name, "allowing an account whose lookup had failed");
                    service.core.set_domain_accounts(domain);
                }
            }
            Ok(())
        })
    }

    /// Makes [`Service::run`] return. Clients keep their pages and reconnect to the next service.
    pub fn shut_down(&self) {
        self.0.post(|service| service.is_stopping = true);
    }

    fn call<T: Send + 'static>(
        &self,
        function: impl FnOnce(&mut Service) -> Result<T, String> + Send + 'static,
    ) -> Result<T, String> {
        let (sender, receiver) = mpsc::sync_channel(1);
        self.0.post(move |service| drop(sender.send(function(service))));
        receiver.recv().map_err(|_| "the service has stopped".to_owned())?
    }

    /// Each connection gets a thread, so that a slow reader cannot stall the event loop.
    pub(super) fn accept_operator(&self, listener: &UnixListener) {
        if let Ok((stream, _)) = listener.accept() {
            let handle = self.clone();
            let _ = std::thread::Builder::new()
                .name("coldpool-status".into())
                .spawn(move || handle.serve_operator(Arc::new(stream)));
        }
    }

    /// Answers the one request of an operator's connection.
    fn serve_operator(&self, peer: Arc<UnixStream>) -> io::Result<()> {
        let mut stream = &*peer;
        stream.set_read_timeout(Some(OPERATOR_TIMEOUT))?;
        stream.set_write_timeout(Some(OPERATOR_TIMEOUT))?;
        let request = serde_json::from_reader(BufReader::new(stream.take(MAX_REQUEST_SIZE)));
        let response = request
            .map_err(|error| format!("malformed request: {error}"))
            .and_then(|request| self.execute_for_peer(request, Some(peer.clone())));
        stream.write_all(&serde_json::to_vec(&response)?)
    }
}

fn has_hung_up(stream: &UnixStream) -> bool {
    poll(&mut [PollFd::new(stream, PollFlags::HUP)], Some(&Timespec::default())) == Ok(1)
}

impl Service {
    fn execute_request(&mut self, request: OperatorRequest) -> Result<(), String> {
        let mut result = Ok(());
        let actions = match request {
            OperatorRequest::GetStatus | OperatorRequest::GetSummary | OperatorRequest::Reload => Vec::new(),
            OperatorRequest::CommandVm { pid, command } => {
                self.core.command_vm(pid, &ServiceMessage::Command(command))?
            }
            OperatorRequest::SetVmMaxStall { pid, max_stall } => {
                self.core.command_vm(pid, &ServiceMessage::SetMaxStall(max_stall))?
            }
            OperatorRequest::SetVmPolicy { pid, policy } => {
                self.core.command_vm(pid, &ServiceMessage::SetPolicy(policy))?
            }
            OperatorRequest::Compact => {
                self.core.request_compaction();
                Vec::new()
            }
            OperatorRequest::SetEvictionMode(mode) => {
                tracing::info!(
                    mode = mode.map(tracing::field::display),
                    "the operator set the eviction mode"
                );
                result = self.runtime_directory.write_mode_override(mode);
                self.core.set_mode_override(mode)
            }
        };
        self.execute_actions(actions);
        self.report_deletions();
        result.map_err(|error| {
            format!("the mode is in force, but a restart of the service will undo it: {error}")
        })
    }
}
