//! Reads the configured bases' files, with a timeout because their disk can hang.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::Duration;

use coldpool_linux::thread::spawn_critical_thread;
use coldpool_segment::{Base, BaseError, SegmentSource};
use rustix::io::Errno;

use super::bases::describe_base;
use crate::Config;
use crate::core::BaseInfo;

/// The inspection ends once no file has yielded a byte for this long.
const READ_TIMEOUT: Duration = Duration::from_secs(10);

pub type Inspections = BTreeMap<PathBuf, Result<BaseInfo, BaseError>>;

struct ObservedFile<'a> {
    file: &'a File,
    report_progress: &'a dyn Fn(),
}

impl SegmentSource for ObservedFile<'_> {
    fn read_bytes(&self, offset: usize, buffer: &mut [u8]) -> io::Result<()> {
        self.file.read_bytes(offset, buffer).inspect(|()| (self.report_progress)())
    }
}

/// Reads the header of each configured base. With `should_verify`, also compares the file with its digest.
pub fn inspect_bases(config: &Config, should_verify: bool) -> io::Result<Inspections> {
    let ((sender, receiver), mut inspections) = (mpsc::sync_channel(1), Inspections::new());
    for path in config.list_base_paths().into_iter().cloned() {
        inspections.insert(path.clone(), Err(BaseError::Io(ErrorKind::TimedOut.into())));
        let sender = sender.clone();
        spawn_critical_thread("coldpool-base", move || {
            let result = inspect_base(&path, should_verify, &|| drop(sender.try_send(None)));
            let _ = sender.send(Some((path, result)));
        })?;
    }
    drop(sender);
    while let Ok(inspection) = receiver.recv_timeout(READ_TIMEOUT) {
        inspections.extend(inspection);
    }
    Ok(inspections)
}

fn inspect_base(path: &Path, should_verify: bool, report_progress: &dyn Fn()) -> Result<BaseInfo, BaseError> {
    let base = Base::open_file(path)?;
    let info = describe_base(&base);
    if should_verify {
        Base::open(ObservedFile { file: base.get_source(), report_progress }, info.size)?.verify_digest()?;
    }
    Ok(info)
}

/// Whether `error` is one of the disk, and says nothing about the file.
pub fn is_disk_failure(error: &BaseError) -> bool {
    matches!(error, BaseError::Io(cause)
        if cause.kind() == ErrorKind::TimedOut || Errno::from_io_error(cause) == Some(Errno::IO))
}
