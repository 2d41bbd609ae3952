//! The thread that waits for the spill directory, whose disk can hang.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::sync::mpsc;
use std::time::Duration;

use coldpool_linux::spill_directory::{SpillDirectoryError, create_spill_file};
use coldpool_linux::thread::spawn_critical_thread;
use coldpool_protocol::SpillPolicy;
use serde::{Deserialize, Serialize};

use super::spill_helper::SpillHelper;
use crate::SpillConfig;
use crate::config::MAX_BYTES;
use crate::core::SpillDiskStatus;

/// Longer than the service waits, because a command has only one attempt.
const PROBE_TIMEOUT: Duration = Duration::from_secs(10);

type Task = Box<dyn FnOnce(&mut SpillHelper) + Send>;

pub struct SpillDirectory {
    config: SpillConfig,
    tasks: mpsc::Sender<Task>,
    last_file_id: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize, thiserror::Error)]
#[error("{text}")]
pub struct SpillError {
    pub text: String,
    /// The path is invalid, as opposed to a disk that has failed.
    pub is_configuration_error: bool,
}

impl SpillError {
    pub fn new(config: &SpillConfig, cause: SpillDirectoryError) -> Self {
        let is_configuration_error = match &cause {
            SpillDirectoryError::Io(error) => {
                matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory)
            }
            cause => matches!(cause, SpillDirectoryError::InMemory),
        };
        Self { text: config.describe_error(cause).to_string(), is_configuration_error }
    }
}

/// A spill file whose destructor never waits for the disk: the helper closes its duplicate afterwards.
pub struct SpillFile {
    pub file: File,
    _duplicate: HelperDuplicate,
}

struct HelperDuplicate {
    file_id: u64,
    tasks: mpsc::Sender<Task>,
}

impl Drop for HelperDuplicate {
    fn drop(&mut self) {
        let file_id = self.file_id;
        let _ = self.tasks.send(Box::new(move |helper| helper.close_file(file_id)));
    }
}

pub type Check<E, F = File> = Result<(SpillDiskStatus, Option<F>), E>;

/// Runs in the helper process.
pub fn check_directory(config: &SpillConfig, should_create: bool) -> Check<SpillDirectoryError> {
    config.check_reservation_support()?;
    let file = should_create.then(|| create_spill_file(&config.directory)).transpose()?;
    let disk = rustix::fs::statvfs(&config.directory).map_err(io::Error::from)?;
    let policy = SpillPolicy { free_floor_bytes: config.get_free_floor_bytes()?, is_thin: config.is_thin };
    let free_bytes =
        usize::try_from(disk.f_bavail.saturating_mul(disk.f_frsize)).unwrap_or(MAX_BYTES).min(MAX_BYTES);
    let device = config.directory.metadata()?.dev();
    Ok((SpillDiskStatus { policy, free_bytes, device }, file))
}

/// Creates a spill file as the service does. A disk that hangs gives an error, and keeps no thread of the caller.
pub fn probe_spill_directory(config: &SpillConfig) -> io::Result<()> {
    SpillDirectory::open(config, PROBE_TIMEOUT)?.1.map(drop).map_err(io::Error::other)
}

impl SpillDirectory {
    /// Also returns the first status, for which it waits up to `timeout`.
    pub fn open(
        config: &SpillConfig,
        timeout: Duration,
    ) -> io::Result<(Self, Result<SpillDiskStatus, SpillError>)> {
        let (tasks, receiver) = mpsc::channel::<Task>();
        spawn_critical_thread("coldpool-spill", move || {
            let mut helper = SpillHelper::default();
            receiver.into_iter().for_each(|task| task(&mut helper));
        })?;
        let mut directory = Self { config: config.clone(), tasks, last_file_id: 0 };
        let (sender, receiver) = mpsc::channel();
        directory.check(true, move |result| drop(sender.send(result.map(|(status, _)| status))));
        let timeout_error = SpillError::new(config, io::Error::from(ErrorKind::TimedOut).into());
        Ok((directory, receiver.recv_timeout(timeout).unwrap_or(Err(timeout_error))))
    }

    /// Calls `complete` on the directory's thread.
    pub fn check(
        &mut self,
        should_create: bool,
        complete: impl FnOnce(Check<SpillError, SpillFile>) + Send + 'static,
    ) {
        self.last_file_id += 1;
        let (config, tasks, file_id) = (self.config.clone(), self.tasks.clone(), self.last_file_id);
        let _ = self.tasks.send(Box::new(move |helper| {
            let wrap_file = |file| SpillFile { file, _duplicate: HelperDuplicate { file_id, tasks } };
            let result = helper.check_directory(&config, should_create.then_some(file_id));
            complete(result.map(|(status, file)| (status, file.map(wrap_file))))
        }));
    }
}
