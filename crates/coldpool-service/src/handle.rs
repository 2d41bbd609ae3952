//! Control of a running service from other threads, and from the operator's socket.

use std::io::{self, BufReader, Read, Write};
use std::os::unix::net::UnixStream;
use std::sync::mpsc;

use coldpool_operator::{OPERATOR_TIMEOUT, OperatorRequest, OperatorResponse};

use crate::workers::Mailbox;
use crate::{Config, Service};

const MAX_REQUEST_SIZE: u64 = 4096;

#[derive(Clone)]
pub struct ServiceHandle(pub(crate) Mailbox<Service>);

impl ServiceHandle {
    pub fn execute(&self, request: OperatorRequest) -> OperatorResponse {
        self.call(move |service| service.execute_request(&request))
    }

    /// Applies `config` without disturbing any VM. After an error the previous one stays in force.
    pub fn reconfigure(&self, config: Config) -> Result<(), String> {
        self.call(|service| service.apply_config(config).map_err(|error| error.to_string()))
    }

    /// Makes [`Service::run`] return. Clients keep their pages and reconnect to the next service.
    pub fn shut_down(&self) {
        self.0.post(Service::stop);
    }

    fn call<T: Send + 'static>(
        &self,
        function: impl FnOnce(&mut Service) -> Result<T, String> + Send + 'static,
    ) -> Result<T, String> {
        let (sender, receiver) = mpsc::sync_channel(1);
        self.0.post(move |service| drop(sender.send(function(service))));
        receiver.recv().map_err(|_| "the service has stopped".to_owned())?
    }

    /// Answers the one request of an operator's connection.
    pub(crate) fn serve_operator(&self, mut stream: &UnixStream) -> io::Result<()> {
        stream.set_read_timeout(Some(OPERATOR_TIMEOUT))?;
        stream.set_write_timeout(Some(OPERATOR_TIMEOUT))?;
        let request = serde_json::from_reader(BufReader::new(stream.take(MAX_REQUEST_SIZE)));
        let response = request
            .map_err(|error| format!("malformed request: {error}"))
            .and_then(|request| self.execute(request));
        stream.write_all(&serde_json::to_vec(&response)?)
    }
}
