//! A process whose client cannot start, as at a limit on tasks or descriptors.
//!
//! Until it can, a connection that needs no thread reports the advised memory and asks for its admission.

use std::os::fd::OwnedFd;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::time::{Duration, Instant};

use coldpool_client::Error;
use coldpool_linux::socket::PacketSocket;
use coldpool_protocol::{
    Announcement, Capabilities, Channel, ClientMessage, MAX_REASON_LENGTH, MemoryNeeds, ProtocolError,
    Refusal, Report, ServiceMessage, UnpooledRequest,
};
use coldpool_segment::EncodingSet;

use crate::launch_options::get_launch_options;

/// The delay between attempts grows with the age of the failure. Each one briefly takes the last free tasks.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(20);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);
/// Larger than any message for a client without regions.
const RECEIVE_BUFFER_SIZE: usize = 4096;

pub struct StartFailure {
    pub reason: String,
    /// No later attempt can succeed, so only the report is repeated at `retry_time`.
    pub is_permanent: bool,
    pub retry_time: Instant,
    pub first_time: Instant,
    reporter: Option<Reporter>,
    /// Its lock keeps the memory charged while the service restarts.
    ledger_record: Option<OwnedFd>,
    /// The admission that has no verdict yet.
    admission: Option<Admission>,
}

struct Admission {
    /// `None` once it is sent.
    request: Option<UnpooledRequest>,
    reply: SyncSender<Result<(), Error>>,
}

struct Reporter {
    channel: Channel,
    /// `None` until the service has answered `Hello`.
    capabilities: Option<Capabilities>,
    /// When a message last came, or an admission was requested.
    silence_start: Instant,
    /// The `unpooled_bytes` of the last report. `None` if a report is due in any case.
    reported_bytes: Option<usize>,
    command_count: u64,
}

impl StartFailure {
    /// Records in `failure` that an attempt has failed with `cause`, and schedules the next one.
    pub fn record_attempt(
        failure: &mut Option<Self>,
        cause: impl std::fmt::Display,
        is_permanent: bool,
    ) -> &mut Self {
        let now = Instant::now();
        let failure = failure.get_or_insert_with(|| Self {
            reason: String::new(),
            is_permanent,
            retry_time: now,
            first_time: now,
            reporter: None,
            ledger_record: None,
            admission: None,
        });
        let notice = if is_permanent { "" } else { "; the VM joins the pool once that succeeds" };
        (failure.reason, failure.is_permanent) = (format!("{cause}{notice}"), is_permanent);
        failure.reason.truncate(failure.reason.floor_char_boundary(MAX_REASON_LENGTH));
        failure.schedule_retry();
        failure
    }

    pub fn schedule_retry(&mut self) {
        self.retry_time =
            Instant::now() + (self.first_time.elapsed() / 2).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
    }

    /// Returns the channel of the verdict, which only [`Self::report_unpooled_memory`] fills. It is disconnected if the
    /// service is down, or has no such admission.
    pub fn request_admission(&mut self, request: UnpooledRequest) -> Receiver<Result<(), Error>> {
        let (reply, verdict) = mpsc::sync_channel(1);
        self.admission = Some(Admission { request: Some(request), reply });
        if let Some(reporter) = self.reporter.as_mut().filter(|reporter| reporter.capabilities.is_some()) {
            reporter.silence_start = Instant::now();
        }
        verdict
    }

    /// Since when the service has owed an answer and sent nothing.
    pub fn get_silence_start(&self) -> Instant {
        let is_waiting = |reporter: &&Reporter| reporter.capabilities.is_none() || self.admission.is_some();
        self.reporter.as_ref().filter(is_waiting).map_or_else(Instant::now, |reporter| reporter.silence_start)
    }

    /// Connects if necessary, and answers the service's messages. It never blocks.
    pub fn report_unpooled_memory(&mut self, unpooled_bytes: usize) {
        if self.receive_messages().is_err() {
            (self.reporter, self.admission) = (None, None);
        }
        self.reporter = self.reporter.take().or_else(Reporter::connect);
        let Some(reporter) = &mut self.reporter else { return self.admission = None };
        if reporter.reported_bytes.replace(unpooled_bytes) != Some(unpooled_bytes) {
            let message = ClientMessage::Report(Box::new(Report {
                unpooled_bytes,
                unpooled_reason: self.reason.clone(),
                finished_command_count: reporter.command_count,
                command_error: if reporter.command_count > 0 { self.reason.clone() } else { String::new() },
                ..Report::default()
            }));
            reporter.channel.enqueue(&message, Vec::new());
        }
        if let Some(capabilities) = reporter.capabilities {
            self.admission.take_if(|_| !capabilities.contains(Capabilities::UNPOOLED_ADMISSION));
            if let Some(request) = self.admission.as_mut().and_then(|admission| admission.request.take()) {
                let message = ClientMessage::AdmitUnpooled { needs: MemoryNeeds::default(), request };
                reporter.channel.enqueue(&message, Vec::new());
            }
        }
        // The next receive reports the end of the connection.
        let _ = reporter.channel.flush();
    }

    fn receive_messages(&mut self) -> Result<(), ProtocolError> {
        let Some(reporter) = &mut self.reporter else { return Ok(()) };
        let mut send_verdict = |verdict: Result<(), Refusal>| {
            let _ = self.admission.take().map(|admission| admission.reply.send(verdict.map_err(Error::from)));
        };
        let mut buffer = vec![0; RECEIVE_BUFFER_SIZE];
        while let Some(mut received) = reporter.channel.receive(&mut buffer)? {
            reporter.silence_start = Instant::now();
            match received.message {
                ServiceMessage::HandshakeResponse { capabilities, .. } => {
                    reporter.capabilities = Some(capabilities);
                    self.ledger_record =
                        received.descriptors.pop().map(coldpool_linux::private_descriptors::make_private);
                }
                ServiceMessage::Admitted => send_verdict(Ok(())),
                ServiceMessage::AdmissionRefused(refusal) | ServiceMessage::Refused(refusal) => {
                    send_verdict(Err(refusal));
                }
                ServiceMessage::Command(_)
                | ServiceMessage::SetPolicy(_)
                | ServiceMessage::SetMaxStall(_) => {
                    (reporter.command_count, reporter.reported_bytes) = (reporter.command_count + 1, None);
                }
                _ => {}
            }
        }
        Ok(())
    }
}

impl Reporter {
    fn connect() -> Option<Self> {
        let options = get_launch_options()?;
        let capabilities = Capabilities::BASELINE.union(Capabilities::UNPOOLED_ADMISSION);
        let hello = ClientMessage::Hello {
            vm_name: options.vm_name.as_ref().ok()?.parse().ok()?,
            announcement: Announcement {
                encodings: EncodingSet::REQUIRED,
                capabilities: capabilities.union(Capabilities::HAS_UNPOOLED_MEMORY),
            },
            previous_state: None,
        };
        let mut channel = Channel::new(PacketSocket::connect(&options.socket_path).ok()?.into_private());
        channel.enqueue(&hello, Vec::new());
        Some(Self {
            channel,
            capabilities: None,
            silence_start: Instant::now(),
            reported_bytes: None,
            command_count: 0,
        })
    }
}
