//! Answers `GET /metrics`.
//!
//! One thread serves a few non-blocking connections, so scrapers cannot consume the memory and the
//! descriptors that the service has budgeted for VMs. A new connection replaces the one that has been idle longest.

use std::collections::VecDeque;
use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::thread;
use std::time::{Duration, Instant};

use coldpool_operator::OperatorRequest;
use coldpool_service::ServiceHandle;
use rustix::event::{PollFd, PollFlags, poll};

use super::exposition::encode_metrics;

const MAX_REQUEST_BYTES: usize = 8192;
const MAX_CONNECTIONS: usize = 8;
/// A connection ends after this long without progress.
const TIMEOUT: Duration = Duration::from_secs(2);
/// No new connection replaces one that has been idle for less, because its request may be in transit.
const MIN_IDLE_DURATION: Duration = Duration::from_millis(10);
const OPENMETRICS_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

#[derive(Clone, Copy, PartialEq)]
pub struct MetricsSettings {
    pub address: SocketAddr,
    /// Exports every figure of each VM. Off by default, because a fleet's series cost is mostly its VMs; turn it on
    /// to investigate one host. See `journal/metrics-per-vm.md`.
    pub is_detailed: bool,
}

/// If it returns an error of `bind`, the endpoint keeps trying.
pub fn start_endpoint(settings: MetricsSettings, service: ServiceHandle) -> io::Result<()> {
    let bind_listener = move || {
        let listener = TcpListener::bind(settings.address)?;
        listener.set_nonblocking(true)?;
        tracing::info!("serving metrics at http://{}/metrics", listener.local_addr()?);
        io::Result::Ok(listener)
    };
    let mut listener = None;
    let result = bind_listener().map(|bound_listener| listener = Some(bound_listener));
    thread::Builder::new().name("metrics".into()).spawn(move || {
        while listener.is_none() {
            thread::sleep(TIMEOUT);
            listener = bind_listener().ok();
        }
        let mut connections = Vec::new();
        while let Some(listener) = &listener {
            // At the descriptor limit, `accept` would fail again at once.
            if serve_connections(listener, &mut connections, &service, settings).is_err() {
                thread::sleep(TIMEOUT / 10);
            }
        }
    })?;
    result
}

/// Waits for one event, advances each connection, and accepts at most one more.
fn serve_connections(
    listener: &TcpListener,
    connections: &mut Vec<Connection>,
    service: &ServiceHandle,
    settings: MetricsSettings,
) -> io::Result<()> {
    let mut sources = vec![PollFd::new(listener, PollFlags::IN)];
    sources.extend(connections.iter().map(|connection| {
        PollFd::new(
            &connection.stream,
            if connection.response.is_some() { PollFlags::OUT } else { PollFlags::IN },
        )
    }));
    poll(&mut sources, Some(&TIMEOUT.try_into().map_err(io::Error::other)?))?;
    let has_new_connection = !sources[0].revents().is_empty();
    // The time that other responses take to build is no connection's idle time.
    let poll_time = Instant::now();
    connections.retain_mut(|connection| match connection.advance_exchange(service, settings) {
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
            poll_time < connection.progress_time + TIMEOUT
        }
        result => {
            result.unwrap_or_else(|error| tracing::debug!("a metrics request failed: {error}"));
            false
        }
    });
    connections.sort_by_key(|connection| connection.progress_time);
    if has_new_connection && connections.len() == MAX_CONNECTIONS {
        match MIN_IDLE_DURATION.checked_sub(poll_time.duration_since(connections[0].progress_time)) {
            Some(duration) => thread::sleep(duration),
            None => drop(connections.remove(0)),
        }
    }
    if has_new_connection && connections.len() < MAX_CONNECTIONS {
        let stream = listener.accept()?.0;
        stream.set_nonblocking(true)?;
        connections.push(Connection {
            stream,
            request: Vec::new(),
            response: None,
            progress_time: Instant::now(),
        });
    }
    Ok(())
}

struct Connection {
    stream: TcpStream,
    request: Vec<u8>,
    /// The bytes that are not sent yet.
    response: Option<VecDeque<u8>>,
    /// When it was accepted, or last took a part of its response.
    progress_time: Instant,
}

impl Connection {
    /// Fails with `WouldBlock` until the whole response is sent.
    fn advance_exchange(&mut self, service: &ServiceHandle, settings: MetricsSettings) -> io::Result<()> {
        if self.response.is_none() {
            self.response =
                Some(build_response(self.read_is_scrape()?, service, settings).into_bytes().into());
        }
        while let Some(response) = self.response.as_mut().filter(|response| !response.is_empty()) {
            response.drain(..self.stream.write(response.as_slices().0)?);
            self.progress_time = Instant::now();
        }
        Ok(())
    }

    /// Reads the head of a request and returns whether it asks for the metrics.
    fn read_is_scrape(&mut self) -> io::Result<bool> {
        let mut buffer = [0; MAX_REQUEST_BYTES];
        loop {
            match self.stream.read(&mut buffer[self.request.len()..])? {
                0 => return Err(io::ErrorKind::UnexpectedEof.into()),
                byte_count => self.request.extend(&buffer[self.request.len()..][..byte_count]),
            }
            let mut headers = [httparse::EMPTY_HEADER; 64];
            let mut request = httparse::Request::new(&mut headers);
            if request.parse(&self.request).map_err(io::Error::other)?.is_complete() {
                let path = request.path.and_then(|target| target.split('?').next());
                return Ok(request.method == Some("GET") && path == Some("/metrics"));
            }
        }
    }
}

fn build_response(is_scrape: bool, service: &ServiceHandle, settings: MetricsSettings) -> String {
    let (status_line, content_type, mut body) = if is_scrape {
        match service.execute(OperatorRequest::GetStatus) {
            Ok(status) => ("200 OK", OPENMETRICS_TYPE, encode_metrics(status, settings.is_detailed)),
            Err(reason) => ("503 Service Unavailable", "text/plain", reason),
        }
    } else {
        ("404 Not Found", "text/plain", "the only resource is GET /metrics\n".to_owned())
    };
    let head = format!(
        "HTTP/1.1 {status_line}\r\nContent-Type: {content_type}\r\nContent-Length: {}\r\nConnection: close\r\n\r\n",
        body.len()
    );
    body.insert_str(0, &head);
    body
}
