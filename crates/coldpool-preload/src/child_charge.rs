//! Has the advised memory of a dormant child charged, without a thread. See `journal/forked-child-had-threads.md`.
//!
//! The child connects and reports its unpooled memory, but never reads an answer. The service measures the process,
//! and the locked ledger record stays in the socket's queue. The program may close the socket, which ends the charge.

use std::os::fd::{AsFd, BorrowedFd, IntoRawFd, OwnedFd};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI32, AtomicU64, AtomicUsize};

use coldpool_linux::private_descriptors::reserve_standard_streams;
use coldpool_linux::socket::PacketSocket;
use coldpool_protocol::{Capabilities, ClientMessage, Report, ReportExtension, encode_message};
use coldpool_segment::EncodingSet;
use rustix::net::SendFlags;

use crate::launch_options::get_launch_options;

const REASON: &str = "the process is a forked child that has not started a thread";

// Only the holder of the library's lock, or a new child, uses these.
static SOCKET_NUMBER: AtomicI32 = AtomicI32::new(-1);
static SOCKET_INODE_NUMBER: AtomicU64 = AtomicU64::new(0);
static REPORTED_BYTES: AtomicUsize = AtomicUsize::new(0);

/// Returns `None` unless the socket is still open.
fn get_socket() -> Option<BorrowedFd<'static>> {
    let number = Some(SOCKET_NUMBER.load(Relaxed)).filter(|number| *number >= 0)?;
    // SAFETY: the descriptor is only queried until it has turned out to be the socket.
    let socket = unsafe { BorrowedFd::borrow_raw(number) };
    rustix::net::sockopt::socket_type(socket).ok()?;
    (rustix::fs::fstat(socket).ok()?.st_ino == SOCKET_INODE_NUMBER.load(Relaxed)).then_some(socket)
}

fn send_message(socket: impl AsFd, message: &ClientMessage) -> Option<usize> {
    rustix::net::send(socket, &encode_message(message), SendFlags::NOSIGNAL).ok()
}

fn connect_to_service() -> Option<()> {
    let (options, _standard_streams) = (get_launch_options()?, reserve_standard_streams());
    // With its parent's name, the child would make the operator's commands ambiguous.
    let name = options.vm_name.as_ref().ok()?;
    let vm_name = format!("{name} (child)").parse().or_else(|_| name.parse()).ok()?;
    let socket = OwnedFd::from(PacketSocket::connect(&options.socket_path).ok()?);
    let capabilities = Capabilities::EXTENDED_CONTROL.union(Capabilities::HAS_UNPOOLED_MEMORY);
    let encodings = capabilities.announce_with(EncodingSet::REQUIRED);
    send_message(&socket, &ClientMessage::Hello { vm_name, encodings, previous_state: None })?;
    SOCKET_INODE_NUMBER.store(rustix::fs::fstat(&socket).ok()?.st_ino, Relaxed);
    SOCKET_NUMBER.store(socket.into_raw_fd(), Relaxed);
    Some(())
}

/// Call it in a new child, after [`end_charge`]. It does not wait for the service.
pub fn begin_charge(byte_count: usize) {
    if byte_count > 0 && connect_to_service().is_some() {
        update_charge(byte_count);
    }
}

pub fn update_charge(byte_count: usize) {
    if byte_count == 0 {
        end_charge();
    } else if let Some(socket) = get_socket()
        && REPORTED_BYTES.swap(byte_count, Relaxed) != byte_count
    {
        // Every command of the operator counts as finished, with an error.
        let report = Report {
            unpooled_bytes: byte_count,
            unpooled_reason: REASON.into(),
            finished_command_count: u64::MAX,
            ..Report::default()
        };
        let extension = ReportExtension { command_error: REASON.into(), ..ReportExtension::default() };
        send_message(socket, &ClientMessage::ExtendedReport(report.into(), extension.into()));
    }
}

/// In a new child, this closes its copy of the parent's socket.
pub fn end_charge() {
    if get_socket().is_some() {
        // SAFETY: the descriptor is this module's.
        unsafe { rustix::io::close(SOCKET_NUMBER.load(Relaxed)) };
    }
    forget_charge();
}

/// For a new child that shares its parent's descriptors.
pub fn forget_charge() {
    SOCKET_NUMBER.store(-1, Relaxed);
    REPORTED_BYTES.store(0, Relaxed);
}
