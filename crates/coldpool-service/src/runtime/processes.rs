//! What `/proc` says about the clients' processes.
//!
//! A lost ledger looks like a first boot. Every client runs a thread whose name is derived from its
//! socket's path, and thread names are readable without privilege.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::fs;
use std::path::{Path, PathBuf};

use coldpool_protocol::{
    ClientId, DomainName, HostMarker, MARKER_THREAD_PREFIX, get_marker_thread_name, paths,
};
use coldpool_segment::DomainId;
use procfs::FromRead;
use procfs::process::{MountInfos, Stat, Status};
use rustix::io::Errno;
use rustix::process::{Pid, test_kill_process};

use super::former_members::FormerMembers;
use super::requests::SEALER_THREAD_NAME;
use crate::config::{DomainConfig, MAX_BYTES};
use crate::core::{EarlierProcess, ProcessMemory};

/// The `comm` file of a marker thread, and its content.
type Marker = (PathBuf, String);

/// The marker threads of this service's sockets that ran when it started, by pid.
#[derive(Default)]
pub struct Markers(HashMap<u32, Vec<Marker>>);

/// Returns the `comm` file and the name of each thread of a client or a service.
fn list_own_threads(pid: u32) -> Vec<Marker> {
    let read_name = |path| {
        let name = fs::read_to_string(&path).ok()?;
        name.starts_with("coldp").then_some((path, name))
    };
    iterate_threads(pid).map(|directory| directory.join("comm")).filter_map(read_name).collect()
}

fn is_marker((_, name): &Marker) -> bool {
    name.starts_with(MARKER_THREAD_PREFIX)
}

/// Returns the device, and the path on it, that process `pid` reaches by the canonical `path`.
fn locate_path(pid: u32, path: &Path) -> Option<(String, PathBuf)> {
    let mounts = MountInfos::from_file(format!("/proc/{pid}/mountinfo")).ok()?;
    let ancestors = mounts.into_iter().filter(|mount| path.starts_with(&mount.mount_point));
    // Of several mounts at one point, the last is on top.
    let mount = ancestors.max_by_key(|mount| mount.mount_point.components().count())?;
    Some((mount.majmin, Path::new(&mount.root).join(path.strip_prefix(&mount.mount_point).ok()?)))
}

/// Leaves out the processes for which `runtime_directory` names that of a service in another mount namespace.
fn list_processes(runtime_directory: &Path) -> Vec<(u32, Vec<Marker>)> {
    let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
    let pids = entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok());
    let mut processes: Vec<_> =
        pids.map(|pid| (pid, list_own_threads(pid))).filter(|(_, threads)| !threads.is_empty()).collect();
    let Ok(path) = runtime_directory.canonicalize() else { return processes };
    let Some(own_location) = locate_path(std::process::id(), &path) else { return processes };
    let services = processes
        .iter()
        .filter(|(_, threads)| threads.iter().any(|(_, name)| name.trim_end() == SEALER_THREAD_NAME));
    let foreign_locations: HashSet<_> = services
        .filter_map(|(pid, _)| locate_path(*pid, &path))
        .filter(|location| *location != own_location)
        .collect();
    if !foreign_locations.is_empty() {
        processes.retain(|(pid, _)| {
            locate_path(*pid, &path).is_none_or(|location| !foreign_locations.contains(&location))
        });
    }
    processes
}

/// Returns the processes with a client of one of `domains` that allows their user.
pub fn list_socket_clients(runtime_directory: &Path, domains: &[&DomainConfig]) -> Vec<(DomainName, u32)> {
    if domains.is_empty() {
        return Vec::new();
    }
    let domains: HashMap<_, _> =
        domains.iter().map(|domain| (build_marker_content(runtime_directory, domain), domain)).collect();
    let find_client = |pid, (_, name): &Marker| {
        let domain = domains.get(name)?;
        read_user(pid)
            .filter(|(uid, groups)| domain.allows_user(*uid, groups))
            .map(|_| (domain.name.clone(), pid))
    };
    let processes = list_processes(runtime_directory);
    processes
        .iter()
        .flat_map(|(pid, threads)| threads.iter().filter_map(|thread| find_client(*pid, thread)))
        .collect()
}

fn build_marker_content(runtime_directory: &Path, domain: &DomainConfig) -> String {
    get_marker_thread_name(&paths::get_domain_socket_path(runtime_directory, &domain.name)) + "\n"
}

impl Markers {
    /// Of several `domains` with one name, a process counts for the first that allows it. One whose socket belongs to
    /// none of them counts for `unknown_domain`.
    pub fn discover<'a>(
        runtime_directory: &Path,
        domains: impl Iterator<Item = (&'a DomainConfig, &'a DomainId)>,
        (unknown_identity, unknown_domain): &(DomainId, DomainConfig),
        former_members: &FormerMembers,
    ) -> (Self, BTreeMap<u32, EarlierProcess>) {
        let host_marker =
            HostMarker::new(&paths::get_domain_socket_path(runtime_directory, &unknown_domain.name));
        let mut domains_by_marker = HashMap::<_, Vec<_>>::new();
        for entry in domains {
            domains_by_marker
                .entry(build_marker_content(runtime_directory, entry.0))
                .or_default()
                .push(entry);
        }
        // The private writable mappings include each region twice, so they exceed the allowance.
        let estimate_charge = |pid: u32, (_, name): &Marker, held_bytes: usize| {
            let status = read_status(pid)?;
            let groups = list_groups(&status);
            // Any process can take the name, so only those that could have joined are believed.
            let is_allowed = |(domain, _): &&(&DomainConfig, &DomainId)| {
                is_privileged(status.euid)
                    || domain.allows_user(status.euid, &groups)
                    || former_members.is_member(&domain.name, pid)
            };
            let identity = match domains_by_marker.get(name) {
                Some(domains) => domains.iter().find(is_allowed)?.1,
                None => domains_by_marker.values().flatten().find(is_allowed).and(Some(unknown_identity))?,
            };
            Some((*identity, convert_kibibytes(status.vmdata)? + held_bytes.min(MAX_BYTES)))
        };
        let (mut own_markers, mut processes) = (Self::default(), BTreeMap::new());
        for (pid, mut markers) in list_processes(runtime_directory) {
            let held_bytes = markers
                .iter()
                .filter_map(|(_, name)| host_marker.parse_name(name))
                .reduce(usize::saturating_add);
            markers.retain(is_marker);
            let mut process = EarlierProcess { client_count: markers.len(), ..EarlierProcess::default() };
            let is_known = |(_, name): &Marker| domains_by_marker.contains_key(name);
            if held_bytes.is_none() || markers.iter().any(is_known) {
                markers.retain(is_known);
            }
            process.estimate =
                markers.first().and_then(|marker| estimate_charge(pid, marker, held_bytes.unwrap_or(0)));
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
        data_bytes: get_bytes(|status| status.vmdata).unwrap_or(0),
        is_hidden: Pid::from_raw(pid.cast_signed())
            .is_none_or(|id| status.is_none() && test_kill_process(id) != Err(Errno::SRCH)),
    }
}

/// Whether process `pid` runs a client. The pid alone may have been reused.
pub fn is_process_running(pid: u32) -> bool {
    list_own_threads(pid).iter().any(is_marker)
}

/// The start time of each client's process, which tells it from a later one with its pid.
#[derive(Default)]
pub struct ClientProcesses(HashMap<ClientId, (u32, u64)>);

impl ClientProcesses {
    /// Client `id` runs in the process `pid` that has `start_time`, if that is known.
    pub fn record_process(&mut self, id: ClientId, pid: u32, start_time: Option<u64>) {
        self.0.extend(start_time.map(|start_time| (id, (pid, start_time))));
    }

    pub fn remove_client(&mut self, id: ClientId) {
        self.0.remove(&id);
    }

    pub fn get_start_time(&self, id: ClientId, pid: u32) -> Option<u64> {
        self.0.get(&id).filter(|(known_pid, _)| *known_pid == pid).map(|(_, time)| *time)
    }
}

/// Whether process `pid` runs a client, and is not known to have started at another time than `start_time`.
pub fn is_same_client_running(pid: u32, start_time: Option<u64>) -> bool {
    is_process_running(pid) && start_time.zip(read_start_time(pid)).is_none_or(|(known, time)| known == time)
}

/// Returns the effective uid and all groups.
pub fn read_user(pid: u32) -> Option<(u32, Vec<u32>)> {
    read_status(pid).map(|status| (status.euid, list_groups(&status)))
}

fn list_groups(status: &Status) -> Vec<u32> {
    [&status.groups[..], &[status.egid]].concat()
}

/// In clock ticks since the boot.
pub fn read_start_time(pid: u32) -> Option<u64> {
    read_proc_file::<Stat>(format!("/proc/{pid}/stat").into()).map(|stat| stat.starttime)
}

fn read_proc_file<T: FromRead>(path: PathBuf) -> Option<T> {
    // The kernel can cut the thread's name within a character.
    T::from_read(String::from_utf8_lossy(&fs::read(path).ok()?).as_bytes()).ok()
}

/// Returns the status of a thread that has an address space. The main thread loses its own if it exits first.
fn read_status(pid: u32) -> Option<Status> {
    let read_thread_status = |directory: PathBuf| {
        read_proc_file::<Status>(directory.join("status")).filter(|status| status.vmsize.is_some())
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
