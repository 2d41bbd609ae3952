//! The option that locates a running service, shared by the operator's subcommands.

use std::path::PathBuf;

use coldpool_operator::{HostStatus, OperatorError, OperatorRequest, send_request};

pub const DEFAULT_RUNTIME_DIRECTORY: &str = "/run/coldpool";

#[derive(clap::Args)]
pub struct ServiceAddress {
    /// Runtime directory of the service
    #[arg(long = "runtime-dir", value_name = "DIR", default_value = DEFAULT_RUNTIME_DIRECTORY)]
    runtime_directory: PathBuf,
}

impl ServiceAddress {
    pub fn send_request(&self, request: &OperatorRequest) -> Result<HostStatus, OperatorError> {
        send_request(&self.runtime_directory, request)
    }

    pub fn get_status(&self) -> Result<HostStatus, OperatorError> {
        self.send_request(&OperatorRequest::GetStatus)
    }
}
