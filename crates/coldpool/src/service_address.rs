//! The option that locates a running service, shared by the operator's subcommands.

use std::path::{Path, PathBuf};

use coldpool_operator::{HostStatus, OperatorError, OperatorRequest, send_request};

pub const DEFAULT_RUNTIME_DIRECTORY: &str = "/run/coldpool";

#[derive(clap::Args)]
pub struct ServiceAddress {
    /// Runtime directory of the service
    #[arg(long = "runtime-dir", value_name = "DIR", default_value = DEFAULT_RUNTIME_DIRECTORY)]
    pub runtime_directory: PathBuf,
}

impl ServiceAddress {
    pub fn send_request(&self, request: &OperatorRequest) -> Result<HostStatus, OperatorError> {
        send_request(&self.runtime_directory, request)
    }

    pub fn get_status(&self) -> Result<HostStatus, OperatorError> {
        self.send_request(&OperatorRequest::GetStatus)
    }
}

/// Whether the file system of `runtime_directory` has no space for the ledger record of a new VM.
pub fn is_runtime_directory_full(runtime_directory: &Path) -> bool {
    // A tmpfs without a limit reports zero for both figures.
    rustix::fs::statvfs(runtime_directory).is_ok_and(|space| {
        space.f_blocks > 0 && space.f_bavail == 0 || space.f_files > 0 && space.f_favail == 0
    })
}
