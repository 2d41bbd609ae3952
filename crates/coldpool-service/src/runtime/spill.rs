//! The thread that touches the spill directory, whose disk can hang.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::sync::mpsc;

use coldpool_linux::spill_directory::{SpillDirectoryError, create_spill_file};
use coldpool_protocol::SpillPolicy;

use super::StartError;
use super::workers::BlockingThread;
use crate::config::MAX_BYTES;
use crate::core::{DISK_TIMEOUT, SpillDiskStatus};
use crate::{ConfigError, SpillConfig};

pub struct SpillDirectory {
    config: SpillConfig,
    thread: BlockingThread,
}

type Check<E> = Result<(SpillDiskStatus, Option<File>), E>;

fn check_directory(config: &SpillConfig, should_create: bool) -> Check<SpillDirectoryError> {
    let file = should_create.then(|| create_spill_file(&config.directory)).transpose()?;
    let disk = rustix::fs::statvfs(&config.directory).map_err(io::Error::from)?;
    let policy = SpillPolicy { free_floor_bytes: config.get_free_floor_bytes()?, is_thin: config.is_thin };
    let free_bytes =
        usize::try_from(disk.f_bavail.saturating_mul(disk.f_frsize)).unwrap_or(MAX_BYTES).min(MAX_BYTES);
    Ok((SpillDiskStatus { policy, free_bytes }, file))
}

impl SpillDirectory {
    /// Also returns the first status. Only an invalid path is an error: VMs need the service more than a disk.
    pub fn open(config: &SpillConfig) -> Result<(Self, Result<SpillDiskStatus, String>), StartError> {
        let directory = Self { config: config.clone(), thread: BlockingThread::spawn("coldpool-spill")? };
        let (sender, receiver) = mpsc::channel();
        directory.check(true, move |result| drop(sender.send(result.map(|(status, _)| status))));
        let status = receiver
            .recv_timeout(DISK_TIMEOUT)
            .unwrap_or(Err(config.describe_error(io::Error::from(ErrorKind::TimedOut).into())));
        let is_configuration_error = |cause: &SpillDirectoryError| match cause {
            SpillDirectoryError::Io(error) => {
                matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory)
            }
            cause => matches!(cause, SpillDirectoryError::InMemory),
        };
        match status {
            Err(ConfigError::SpillUnusable { path, cause }) if is_configuration_error(&cause) => {
                Err(ConfigError::SpillUnusable { path, cause }.into())
            }
            status => Ok((directory, status.map_err(|error| error.to_string()))),
        }
    }

    /// Calls `complete` on the directory's thread.
    pub fn check(&self, should_create: bool, complete: impl FnOnce(Check<ConfigError>) + Send + 'static) {
        let config = self.config.clone();
        self.thread.submit(move || {
            complete(check_directory(&config, should_create).map_err(|cause| config.describe_error(cause)))
        });
    }
}
