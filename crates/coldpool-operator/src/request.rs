//! The operator's socket: one JSON request and one JSON response per stream connection.

use std::io::{self, BufReader, Write};
use std::net::Shutdown;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::time::Duration;

use coldpool_protocol::{EvictionMode, MaxStall, VmCommand, VmPolicy};
use serde::{Deserialize, Serialize};

use crate::status::HostStatus;

/// How long either side waits for the other.
pub const OPERATOR_TIMEOUT: Duration = Duration::from_millis(1800);
/// A reload reads every base.
const RELOAD_TIMEOUT: Duration = Duration::from_secs(3600);

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OperatorRequest {
    GetStatus,
    /// The status without the lists of VMs.
    GetSummary,
    /// Sends `command` to the VM with this pid. Its `is_command_pending` shows when it has finished.
    CommandVm {
        pid: u32,
        command: VmCommand,
    },
    /// Like `CommandVm`, for a change of the VM's settings.
    SetVmPolicy {
        pid: u32,
        policy: VmPolicy,
    },
    /// Like `SetVmPolicy`, for the stall objective.
    SetVmMaxStall {
        pid: u32,
        max_stall: MaxStall,
    },
    /// Collects garbage and recompresses every segment now. `compaction.requested_bytes` falls to zero.
    Compact,
    /// Overrides the configured mode until the host restarts; `None` removes the override.
    SetEvictionMode(Option<EvictionMode>),
    /// Applies the configuration file, and is answered once that has succeeded or failed.
    Reload,
}

/// The status after the request took effect, or why it did not.
pub type OperatorResponse = Result<HostStatus, String>;

#[derive(Debug, thiserror::Error)]
pub enum OperatorError {
    #[error("the service at {} does not answer: {cause}", path.display())]
    Unreachable { path: PathBuf, cause: io::Error },
    #[error("{0}")]
    Rejected(String),
}

pub fn get_operator_socket_path(runtime_directory: &Path) -> PathBuf {
    runtime_directory.join("operator.sock")
}

pub fn send_request(
    runtime_directory: &Path,
    request: &OperatorRequest,
) -> Result<HostStatus, OperatorError> {
    let path = get_operator_socket_path(runtime_directory);
    match exchange_messages(&path, request) {
        Ok(response) => response.map_err(OperatorError::Rejected),
        Err(cause) if cause.kind() == io::ErrorKind::WouldBlock => {
            Err(OperatorError::Unreachable { path, cause: io::ErrorKind::TimedOut.into() })
        }
        Err(cause) => Err(OperatorError::Unreachable { path, cause }),
    }
}

fn exchange_messages(path: &Path, request: &OperatorRequest) -> io::Result<OperatorResponse> {
    let mut stream: UnixStream = coldpool_linux::socket::connect_stream(path)?;
    let timeout = if matches!(request, OperatorRequest::Reload) { RELOAD_TIMEOUT } else { OPERATOR_TIMEOUT };
    stream.set_read_timeout(Some(timeout))?;
    stream.write_all(&serde_json::to_vec(request)?)?;
    stream.shutdown(Shutdown::Write)?;
    Ok(serde_json::from_reader(BufReader::new(stream))?)
}
