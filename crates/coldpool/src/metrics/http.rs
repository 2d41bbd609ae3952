//! Answers `GET /metrics`.
//!
//! One thread serves one connection at a time, so scrapers cannot consume the memory and the
//! descriptors that the service has budgeted for VMs.

use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::thread;
use std::time::{Duration, Instant};

use coldpool_operator::OperatorRequest;
use coldpool_service::ServiceHandle;

use super::exposition::encode_metrics;

const MAX_REQUEST_BYTES: usize = 8192;
const TIMEOUT: Duration = Duration::from_secs(2);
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
        for connection in listener.iter().flat_map(TcpListener::incoming) {
            match connection.map(|stream| answer_request(&stream, &service, settings)) {
                Ok(Ok(())) => {}
                Ok(Err(error)) => tracing::debug!("a metrics request failed: {error}"),
                // At the descriptor limit, `accept` would fail again at once.
                Err(_) => thread::sleep(TIMEOUT),
            }
        }
    })?;
    result
}

fn answer_request(
    mut stream: &TcpStream,
    service: &ServiceHandle,
    settings: MetricsSettings,
) -> io::Result<()> {
    let (status_line, content_type, body) = if read_is_scrape(stream)? {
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
    stream.set_write_timeout(Some(TIMEOUT))?;
    stream.write_all(head.as_bytes())?;
    stream.write_all(body.as_bytes())
}

/// Reads the head of a request and returns whether it asks for the metrics.
fn read_is_scrape(mut stream: &TcpStream) -> io::Result<bool> {
    let deadline = Instant::now() + TIMEOUT;
    let mut buffer = [0; MAX_REQUEST_BYTES];
    let mut length = 0;
    loop {
        // Fails once the remaining time is zero.
        stream.set_read_timeout(Some(deadline.saturating_duration_since(Instant::now())))?;
        match stream.read(&mut buffer[length..])? {
            0 => return Err(io::ErrorKind::UnexpectedEof.into()),
            byte_count => length += byte_count,
        }
        let mut headers = [httparse::EMPTY_HEADER; 64];
        let mut request = httparse::Request::new(&mut headers);
        if request.parse(&buffer[..length]).map_err(io::Error::other)?.is_complete() {
            let path = request.path.and_then(|target| target.split('?').next());
            return Ok(request.method == Some("GET") && path == Some("/metrics"));
        }
    }
}
