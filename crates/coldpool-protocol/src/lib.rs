//! What the coldpool service exchanges with its clients.

#![forbid(unsafe_code)]

mod capabilities;
mod channel;
pub mod footprint;
mod identity;
pub mod launch;
mod markers;
mod max_stall;
mod message;
mod name;
pub mod paths;
mod statistics;

pub use capabilities::{Announcement, Capabilities};
pub use channel::{
    Channel, MAX_MESSAGE_SIZE, PROTOCOL_VERSION, ProtocolError, Received, decode_message, decode_packet,
    encode_message,
};
pub use identity::derive_identity;
pub use markers::{HostMarker, MARKER_THREAD_PREFIX, get_marker_thread_name};
pub use max_stall::{MaxStall, MaxStallError};
pub use message::*;
pub use name::{DomainName, MAX_NAME_LENGTH, NameError, VmName, is_control_character};
pub use statistics::{ClientStatistics, ExtendedStatistics, LatencyHistogram};
