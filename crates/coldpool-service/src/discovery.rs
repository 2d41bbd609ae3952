//! Finds live clients that the ledger does not know, through `/proc`.
//!
//! A lost ledger looks like a first boot. Every client runs a thread whose name is derived from its
//! socket's path, and thread names are readable without privilege.

use std::collections::HashMap;
use std::fs;
use std::path::{Path, PathBuf};

use coldpool_protocol::{MARKER_THREAD_PREFIX, get_marker_thread_name, paths};
use procfs::process::{Process, Status};
use rustix::io::Errno;
use rustix::process::{Pid, test_kill_process};

use crate::config::{DomainConfig, MAX_BYTES};

/// A process with clients that have neither a ledger record nor a connection.
struct UnknownProcess {
    /// The `comm` files of its marker threads, with their content.
    markers: Vec<(PathBuf, String)>,
    unknown_client_count: usize,
    /// Its private writable mappings. They include each region twice, so they exceed its allowance.
    charged_bytes: usize,
}

#[derive(Default)]
pub struct UnknownClients {
    processes: HashMap<u32, UnknownProcess>,
    /// By pid, the clients that ran when the service started and have not connected since. These are of any
    /// socket, because a jailed client knows this service's under another path.
    earlier_client_counts: HashMap<u32, usize>,
}

/// Returns the `comm` files of the marker threads of process `pid`, with their content.
fn list_markers(pid: u32) -> Vec<(PathBuf, String)> {
    let tasks = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    let read_marker = |path| {
        let name = fs::read_to_string(&path).ok()?;
        name.starts_with(MARKER_THREAD_PREFIX).then_some((path, name))
    };
    tasks.map(|task| task.path().join("comm")).filter_map(read_marker).collect()
}

impl UnknownClients {
    pub fn discover(runtime_directory: &Path, domains: &[DomainConfig]) -> Self {
        let get_marker = |domain: &DomainConfig| {
            get_marker_thread_name(&paths::get_domain_socket_path(runtime_directory, &domain.name))
        };
        let domains: HashMap<_, _> =
            domains.iter().map(|domain| (get_marker(domain) + "\n", domain)).collect();
        let inspect_process = |pid: u32, mut markers: Vec<(PathBuf, String)>| {
            markers.retain(|(_, name)| domains.contains_key(name));
            let domain = domains[&markers.first()?.1];
            let status = read_status(pid)?;
            // Any process can take the name, so only those that could have joined are believed.
            let is_allowed =
                domain.allows_user(status.euid, || [&status.groups[..], &[status.egid]].concat());
            let process = UnknownProcess {
                unknown_client_count: markers.len(),
                markers,
                charged_bytes: convert_kibibytes(status.vmdata)?,
            };
            is_allowed.then_some((pid, process))
        };
        let mut clients = Self::default();
        let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
        for pid in entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok()) {
            let markers = list_markers(pid);
            if !markers.is_empty() {
                clients.earlier_client_counts.insert(pid, markers.len());
                clients.processes.extend(inspect_process(pid, markers));
            }
        }
        clients
    }

    /// Whether process `pid` can have a client of an earlier service that has not connected to this one.
    pub fn may_be_earlier_client(&self, pid: u32) -> bool {
        self.earlier_client_counts.get(&pid).is_some_and(|count| *count > 0) || is_process_hidden(pid)
    }

    /// Notes that a client of process `pid` has stated what it holds.
    pub fn count_reconnection(&mut self, pid: u32) {
        self.earlier_client_counts.entry(pid).and_modify(|count| *count = count.saturating_sub(1));
    }

    /// Notes that one client of process `pid` is accounted for.
    pub fn identify_client(&mut self, pid: u32) {
        if let Some(process) = self.processes.get_mut(&pid) {
            process.unknown_client_count -= 1;
            if process.unknown_client_count == 0 {
                self.processes.remove(&pid);
            }
        }
    }

    pub fn remove_exited_processes(&mut self) {
        let is_running =
            |(path, name): &(PathBuf, String)| fs::read_to_string(path).is_ok_and(|content| content == *name);
        self.processes.retain(|_, process| process.markers.iter().any(is_running));
    }

    pub fn is_empty(&self) -> bool {
        self.processes.is_empty()
    }

    pub fn get_charged_bytes(&self) -> usize {
        self.processes.values().map(|process| process.charged_bytes).sum()
    }
}

/// The most memory that process `pid` can truthfully claim: its address space and a client's overhead.
/// Unbounded if the process is not visible.
pub fn get_claim_limit(pid: u32) -> usize {
    let address_space_bytes = read_status(pid).and_then(|status| convert_kibibytes(status.vmsize));
    address_space_bytes.map_or(MAX_BYTES, |bytes| (bytes + bytes / 64 + (32 << 20)).min(MAX_BYTES))
}

/// Zero if the process is not visible.
pub fn get_resident_bytes(pid: u32) -> usize {
    let get_kibibytes = |status: Status| Some(status.vmrss? + status.hugetlbpages.unwrap_or(0));
    convert_kibibytes(read_status(pid).and_then(get_kibibytes)).unwrap_or(0)
}

/// Whether process `pid` exists, but a pid namespace or `hidepid` keeps it from this one.
pub fn is_process_hidden(pid: u32) -> bool {
    Pid::from_raw(pid.cast_signed())
        .is_none_or(|id| read_status(pid).is_none() && test_kill_process(id) != Err(Errno::SRCH))
}

pub fn is_process_running(pid: u32) -> bool {
    read_status(pid).is_some_and(|status| status.vmsize.is_some())
}

fn read_status(pid: u32) -> Option<Status> {
    Process::new(pid.try_into().ok()?).ok()?.status().ok()
}

fn convert_kibibytes(kibibytes: Option<u64>) -> Option<usize> {
    usize::try_from(kibibytes?).ok()?.checked_mul(1024)
}
