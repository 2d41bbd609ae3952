//! What `/proc` says about the clients' processes.
//!
//! A lost ledger looks like a first boot. Every client runs a thread whose name is derived from its
//! socket's path, and thread names are readable without privilege.

use std::collections::{BTreeMap, HashMap};
use std::fs;
use std::path::{Path, PathBuf};

use coldpool_protocol::{MARKER_THREAD_PREFIX, get_marker_thread_name, paths};
use coldpool_segment::DomainId;
use procfs::FromRead;
use procfs::process::Status;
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
    let read_marker = |path| {
        let name = fs::read_to_string(&path).ok()?;
        name.starts_with(MARKER_THREAD_PREFIX).then_some((path, name))
    };
    iterate_threads(pid).map(|directory| directory.join("comm")).filter_map(read_marker).collect()
}

impl Markers {
    /// Of several `domains` with one name, a process counts for the first that allows it.
    pub fn discover<'a>(
        runtime_directory: &Path,
        domains: impl Iterator<Item = (&'a DomainConfig, &'a DomainId)>,
    ) -> (Self, BTreeMap<u32, EarlierProcess>) {
        let get_marker = |domain: &DomainConfig| {
            get_marker_thread_name(&paths::get_domain_socket_path(runtime_directory, &domain.name))
        };
        let mut domains_by_marker = HashMap::<_, Vec<_>>::new();
        domains
            .for_each(|entry| domains_by_marker.entry(get_marker(entry.0) + "\n").or_default().push(entry));
        // The private writable mappings include each region twice, so they exceed the allowance.
        let estimate_charge = |pid: u32, (_, name): &Marker| {
            let status = read_status(pid)?;
            let groups = [&status.groups[..], &[status.egid]].concat();
            // Any process can take the name, so only those that could have joined are believed.
            let is_allowed = |domain: &DomainConfig| {
                is_privileged(status.euid) || domain.allows_user(status.euid, &groups)
            };
            let (_, identity) = domains_by_marker[name].iter().find(|(domain, _)| is_allowed(domain))?;
            Some((**identity, convert_kibibytes(status.vmdata)?))
        };
        let (mut own_markers, mut processes) = (Self::default(), BTreeMap::new());
        let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
        for pid in entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok()) {
            let mut markers = list_markers(pid);
            let mut process = EarlierProcess { client_count: markers.len(), ..EarlierProcess::default() };
            markers.retain(|(_, name)| domains_by_marker.contains_key(name));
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

/// Whether process `pid` runs a client. The pid alone may have been reused.
pub fn is_process_running(pid: u32) -> bool {
    !list_markers(pid).is_empty()
}

/// Returns the status of a thread that has an address space. The main thread loses its own if it exits first.
fn read_status(pid: u32) -> Option<Status> {
    let read_thread_status = |directory: PathBuf| {
        // The kernel can cut the thread's name within a character.
        let bytes = fs::read(directory.join("status")).ok()?;
        Status::from_read(String::from_utf8_lossy(&bytes).as_bytes())
            .ok()
            .filter(|status| status.vmsize.is_some())
    };
    read_thread_status(format!("/proc/{pid}").into())
        .or_else(|| iterate_threads(pid).find_map(read_thread_status))
}

/// Yields the directory of each thread.
fn iterate_threads(pid: u32) -> impl Iterator<Item = PathBuf> {
    fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten().map(|task| task.path())
}

fn convert_kibibytes(kibibytes: Option<u64>) -> Option<usize> {
    usize::try_from(kibibytes?).ok()?.checked_mul(1024)
}
