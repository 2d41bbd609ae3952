//! A process whose client cannot start yet, as at a limit on tasks or descriptors.
//!
//! Until it can, a connection that needs no thread reports the advised memory, so that the service charges it.

use std::os::fd::OwnedFd;
use std::time::{Duration, Instant};

use coldpool_linux::socket::PacketSocket;
use coldpool_protocol::{
    Announcement, Capabilities, Channel, ClientMessage, MAX_REASON_LENGTH, ProtocolError, Report,
    ServiceMessage,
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
    pub retry_time: Instant,
    first_time: Instant,
    reporter: Option<Reporter>,
    /// Its lock keeps the memory charged while the service restarts.
    ledger_record: Option<OwnedFd>,
}

struct Reporter {
    channel: Channel,
    /// The `unpooled_bytes` of the last report. `None` if a report is due in any case.
    reported_bytes: Option<usize>,
    command_count: u64,
}

impl StartFailure {
    /// Records in `failure` that an attempt has failed with `cause`, and schedules the next one.
    pub fn record_attempt(failure: &mut Option<Self>, cause: impl std::fmt::Display) -> &mut Self {
        let now = Instant::now();
        let failure = failure.get_or_insert_with(|| Self {
            reason: String::new(),
            retry_time: now,
            first_time: now,
            reporter: None,
            ledger_record: None,
        });
        failure.reason = format!("{cause}; the VM joins the pool once that succeeds");
        failure.reason.truncate(failure.reason.floor_char_boundary(MAX_REASON_LENGTH));
        failure.retry_time = now + ((now - failure.first_time) / 2).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
        failure
    }

    /// Connects if necessary, and answers the service's messages. It never blocks.
    pub fn report_unpooled_memory(&mut self, unpooled_bytes: usize) {
        self.reporter.take_if(|reporter| reporter.receive_messages(&mut self.ledger_record).is_err());
        self.reporter = self.reporter.take().or_else(Reporter::connect);
        let Some(reporter) = &mut self.reporter else { return };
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
        // The next receive reports the end of the connection.
        let _ = reporter.channel.flush();
    }
}

impl Reporter {
    fn connect() -> Option<Self> {
        let options = get_launch_options()?;
        let hello = ClientMessage::Hello {
            vm_name: options.vm_name.as_ref().ok()?.parse().ok()?,
            announcement: Announcement {
                encodings: EncodingSet::REQUIRED,
                capabilities: Capabilities::BASELINE.union(Capabilities::HAS_UNPOOLED_MEMORY),
            },
            previous_state: None,
        };
        let mut channel = Channel::new(PacketSocket::connect(&options.socket_path).ok()?.into_private());
        channel.enqueue(&hello, Vec::new());
        Some(Self { channel, reported_bytes: None, command_count: 0 })
    }

    fn receive_messages(&mut self, ledger_record: &mut Option<OwnedFd>) -> Result<(), ProtocolError> {
        let mut buffer = vec![0; RECEIVE_BUFFER_SIZE];
        while let Some(mut received) = self.channel.receive(&mut buffer)? {
            match received.message {
                ServiceMessage::HandshakeResponse { .. } => {
                    *ledger_record =
                        received.descriptors.pop().map(coldpool_linux::private_descriptors::make_private);
                }
                ServiceMessage::Command(_)
                | ServiceMessage::SetPolicy(_)
                | ServiceMessage::SetMaxStall(_) => {
                    (self.command_count, self.reported_bytes) = (self.command_count + 1, None);
                }
                _ => {}
            }
        }
        Ok(())
    }
}
