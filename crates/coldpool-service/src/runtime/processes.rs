//! What `/proc` says about the clients' processes.
//!
//! A lost ledger looks like a first boot. Every client runs a thread whose name is derived from its
//! socket's path, and thread names are readable without privilege.

use std::collections::{BTreeMap, HashMap};
use std::fs;
use std::path::{Path, PathBuf};

use coldpool_protocol::{MARKER_THREAD_PREFIX, get_marker_thread_name, paths};
use coldpool_segment::DomainId;
use procfs::process::{Process, Status};
use rustix::io::Errno;
use rustix::process::{Pid, test_kill_process};

use crate::config::{DomainConfig, MAX_BYTES};
use crate::core::{EarlierProcess, ProcessMemory};

/// The `comm` file of a marker thread, and its content.
type Marker = (PathBuf, String);

/// The marker threads of this service's sockets that ran when it started, by pid.
#[derive(Default)]
pub struct Markers(HashMap<u32, Vec<Marker>>);

fn list_markers(pid: u32) -> Vec<Marker> {
    let tasks = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    let read_marker = |path| {
        let name = fs::read_to_string(&path).ok()?;
        name.starts_with(MARKER_THREAD_PREFIX).then_some((path, name))
    };
    tasks.map(|task| task.path().join("comm")).filter_map(read_marker).collect()
}

impl Markers {
    pub fn discover(
        runtime_directory: &Path,
        domains: &[DomainConfig],
        identities: &[DomainId],
    ) -> (Self, BTreeMap<u32, EarlierProcess>) {
        let get_marker = |domain: &DomainConfig| {
            get_marker_thread_name(&paths::get_domain_socket_path(runtime_directory, &domain.name))
        };
        let domains: HashMap<_, _> =
            domains.iter().zip(identities).map(|entry| (get_marker(entry.0) + "\n", entry)).collect();
        // The private writable mappings include each region twice, so they exceed the allowance.
        let estimate_charge = |pid: u32, (_, name): &Marker| {
            let (status, (domain, identity)) = (read_status(pid)?, domains[name]);
            // Any process can take the name, so only those that could have joined are believed.
            let is_allowed = is_privileged(status.euid)
                || domain.allows_user(status.euid, &[&status.groups[..], &[status.egid]].concat());
            is_allowed.then_some((*identity, convert_kibibytes(status.vmdata)?))
        };
        let (mut own_markers, mut processes) = (Self::default(), BTreeMap::new());
        let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
        for pid in entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok()) {
            let mut markers = list_markers(pid);
            let mut process = EarlierProcess { client_count: markers.len(), ..EarlierProcess::default() };
            markers.retain(|(_, name)| domains.contains_key(name));
            process.estimate = markers.first().and_then(|marker| estimate_charge(pid, marker));
            if process.estimate.is_some() {
                process.unknown_client_count = markers.len();
                own_markers.0.insert(pid, markers);
            }
            processes.extend((process.client_count > 0).then_some((pid, process)));
        }
        (own_markers, processes)
    }

    pub fn is_client_running(&self, pid: u32) -> bool {
        let is_running =
            |(path, name): &Marker| fs::read_to_string(path).is_ok_and(|content| content == *name);
        self.0.get(&pid).into_iter().flatten().any(is_running)
    }
}

/// Root and the service's own user may join every domain.
pub fn is_privileged(uid: u32) -> bool {
    uid == 0 || uid == rustix::process::geteuid().as_raw()
}

pub fn measure_process(pid: u32) -> ProcessMemory {
    let status = read_status(pid);
    let get_bytes = |select: fn(&Status) -> Option<u64>| convert_kibibytes(select(status.as_ref()?));
    ProcessMemory {
        // The address space and a client's overhead, or no limit if the process is not visible.
        claim_limit_bytes: get_bytes(|status| status.vmsize)
            .map_or(MAX_BYTES, |bytes| (bytes + bytes / 64 + (32 << 20)).min(MAX_BYTES)),
        resident_bytes: get_bytes(|status| Some(status.vmrss? + status.hugetlbpages.unwrap_or(0)))
            .unwrap_or(0),
        is_hidden: Pid::from_raw(pid.cast_signed())
            .is_none_or(|id| status.is_none() && test_kill_process(id) != Err(Errno::SRCH)),
    }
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
