//! `coldpool reload`: has the service read its configuration file again, and reports the result.

use std::path::PathBuf;

use anyhow::Context;
use coldpool_operator::{OperatorRequest, send_request};

use crate::config::Settings;
use crate::service_address::DEFAULT_RUNTIME_DIRECTORY;

/// Make the service apply its configuration file
///
/// Unlike SIGHUP, it waits for the result. If the service refuses the file, nothing changes and the exit status is 1.
#[derive(clap::Args)]
pub struct Arguments {
    /// Take the runtime directory from this configuration file
    #[arg(long, value_name = "FILE", conflicts_with = "runtime_dir")]
    config: Option<PathBuf>,
    /// Runtime directory of the service
    #[arg(long, value_name = "DIR", default_value = DEFAULT_RUNTIME_DIRECTORY)]
    runtime_dir: PathBuf,
}

pub fn execute(Arguments { config, mut runtime_dir }: Arguments) -> anyhow::Result<()> {
    if let Some(path) = config {
        let settings = Settings::read_file(&path).with_context(|| path.display().to_string())?;
        runtime_dir = settings.get_runtime_directory().to_owned();
    }
    // A reload can take long, so a short request first finds out whether the service answers.
    for request in [OperatorRequest::GetSummary, OperatorRequest::Reload] {
        send_request(&runtime_dir, &request)?;
    }
    Ok(())
}
