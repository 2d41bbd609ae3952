//! Finds live clients that the ledger does not know, through `/proc`.
//!
//! A lost ledger looks like a first boot. Every client runs a thread whose name is derived from its
//! socket's path, and thread names are readable without privilege.

use std::collections::HashMap;
use std::fs;
use std::path::{Path, PathBuf};

use coldpool_protocol::{get_marker_thread_name, paths};
use procfs::process::{Process, Status};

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
pub struct UnknownClients(HashMap<u32, UnknownProcess>);

impl UnknownClients {
    pub fn discover(runtime_directory: &Path, domains: &[DomainConfig]) -> Self {
        let get_marker = |domain: &DomainConfig| {
            get_marker_thread_name(&paths::get_domain_socket_path(runtime_directory, &domain.name))
        };
        let domains: HashMap<_, _> =
            domains.iter().map(|domain| (get_marker(domain) + "\n", domain)).collect();
        let inspect_process = |pid: u32| {
            let tasks = fs::read_dir(format!("/proc/{pid}/task"))
                .ok()?
                .flatten()
                .map(|task| task.path().join("comm"));
            let read_marker = |path| {
                fs::read_to_string(&path)
                    .ok()
                    .filter(|name| domains.contains_key(name))
                    .map(|name| (path, name))
            };
            let markers: Vec<_> = tasks.filter_map(read_marker).collect();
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
        let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
        Self(
            entries
                .filter_map(|entry| entry.file_name().to_str()?.parse().ok())
                .filter_map(inspect_process)
                .collect(),
        )
    }

    /// Notes that one client of process `pid` is accounted for.
    pub fn identify_client(&mut self, pid: u32) {
        if let Some(process) = self.0.get_mut(&pid) {
            process.unknown_client_count -= 1;
            if process.unknown_client_count == 0 {
                self.0.remove(&pid);
            }
        }
    }

    pub fn remove_exited_processes(&mut self) {
        let is_running =
            |(path, name): &(PathBuf, String)| fs::read_to_string(path).is_ok_and(|content| content == *name);
        self.0.retain(|_, process| process.markers.iter().any(is_running));
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn get_charged_bytes(&self) -> usize {
        self.0.values().map(|process| process.charged_bytes).sum()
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
    read_status(pid).and_then(|status| convert_kibibytes(status.vmrss)).unwrap_or(0)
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
