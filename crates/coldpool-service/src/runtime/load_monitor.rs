//! Samples the status on a thread of its own, and keeps the history in a file, so that a restart does not forget the peak.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use coldpool_operator::{HostStatus, OperatorRequest};
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};

use super::ServiceHandle;
use super::directory::inherit_owner;
use crate::load::LoadHistory;

/// A history of another format has another name, and is ignored.
const FILE_NAME: &str = "load-history-1";

#[derive(Clone)]
pub struct SharedHistory(Arc<Mutex<LoadHistory>>);

impl SharedHistory {
    pub fn complete_status(&self, status: &mut HostStatus) {
        self.0.lock().complete_status(status, get_uptime());
    }
}

/// The thread ends when this is dropped.
pub struct LoadMonitor {
    pub history: SharedHistory,
    _stop_sender: mpsc::Sender<()>,
}

impl LoadMonitor {
    pub fn spawn(runtime_directory: &Path, handle: ServiceHandle) -> io::Result<Self> {
        let path = runtime_directory.join(FILE_NAME);
        let stored_history = fs::read(&path).ok().and_then(|bytes| postcard::from_bytes(&bytes).ok());
        let history = SharedHistory(Arc::new(Mutex::new(stored_history.unwrap_or_default())));
        let (stop_sender, stop_receiver) = mpsc::channel();
        let monitor = Self { history: history.clone(), _stop_sender: stop_sender };
        std::thread::Builder::new().name("coldpool-load".into()).spawn(move || {
            while let Ok(status) = handle.execute(OperatorRequest::GetStatus) {
                let interval = history.0.lock().add_sample(&status, get_uptime());
                drop(status);
                let bytes = postcard::to_stdvec(&*history.0.lock()).expect("the history is serializable");
                // A full file system costs only the history after a restart.
                let _ = replace_file(&path, &bytes);
                if stop_receiver.recv_timeout(interval) != Err(RecvTimeoutError::Timeout) {
                    break;
                }
            }
        })?;
        Ok(monitor)
    }
}

fn replace_file(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let new_path: PathBuf = path.with_extension("new");
    fs::write(&new_path, bytes)?;
    inherit_owner(&new_path);
    fs::rename(new_path, path)
}

/// The runtime directory lasts until the next boot, as this clock does.
fn get_uptime() -> Duration {
    clock_gettime(ClockId::Boottime).try_into().unwrap_or_default()
}
