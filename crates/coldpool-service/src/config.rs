//! The service's configuration, and the limits that follow from it.

use std::collections::{BTreeSet, HashSet};
use std::io;
use std::num::NonZeroUsize;
use std::os::unix::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use coldpool_linux::spill_directory::{SpillDirectoryError, check_reservation_support};
use coldpool_protocol::footprint::count_reservable_pages;
use coldpool_protocol::{DomainName, EvictionMode, MaxStall, paths};
use coldpool_segment::{Base, BaseError, MAX_BASES};
use rustix::process::{Resource, getrlimit};
use serde::{Deserialize, Serialize};

/// A worker's page buffer, fast encoder, decoder and stack.
pub(crate) const WORKER_BYTES: usize = 3 << 19;
/// The service's own memory, its smallest working reserve and one small client.
pub const MIN_BUDGET_BYTES: usize = 24 << 20;
/// Far above any host, and low enough that sums of byte counts cannot overflow.
pub(crate) const MAX_BYTES: usize = 1 << 48;
/// Smaller segments would be useless, so a lower `RLIMIT_FSIZE` makes their writes fail instead.
const MIN_FILE_BYTES: usize = 1 << 20;
pub const MAX_DOMAINS: usize = 4096;
/// What a POSIX ACL of 64 KiB holds beside the five entries of every socket.
const MAX_ACCOUNTS: usize = 8186;

#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    #[error("a budget of {0} bytes is outside the supported range of 24 MiB to 256 TiB")]
    Budget(usize),
    #[error("domain {0} is declared twice")]
    DuplicateDomain(DomainName),
    #[error("{0} domains exceed the limit of {MAX_DOMAINS}")]
    DomainCount(usize),
    #[error("{0} bases exceed the limit of {MAX_BASES}")]
    BaseCount(usize),
    #[error("socket path {} exceeds the kernel's limit of 107 bytes", .0.display())]
    SocketPathLength(PathBuf),
    #[error("domain {0} may list at most {MAX_ACCOUNTS} users and groups, and none with the ID 4294967295")]
    Accounts(DomainName),
    #[error("cannot use base {}: {cause}", path.display())]
    BaseUnusable { path: PathBuf, cause: BaseError },
    #[error("cannot use spill directory {}: {cause}", path.display())]
    SpillUnusable { path: PathBuf, cause: SpillDirectoryError },
}

#[derive(Clone, Debug, PartialEq)]
pub struct Config {
    pub runtime_directory: PathBuf,
    /// Bounds the memory of the service and its clients together.
    pub budget_bytes: usize,
    pub domains: Vec<DomainConfig>,
    /// Without it, the service admits no more guest memory than the budget.
    pub spill: Option<SpillConfig>,
    /// Caps the service's CPU use. The default, one per core, assumes that a storm should drain quickly.
    pub encoder_thread_count: NonZeroUsize,
    /// Age at which a segment is encoded again, densely, unless its VM has a short idle threshold. The default
    /// assumes memory that stays cold for hours.
    pub settle_after: Duration,
    pub eviction_mode: EvictionMode,
    /// The stall objective of every VM whose domain has none, and that has none of its own.
    pub max_stall: Option<MaxStall>,
    /// The public bases of every domain without a list of its own.
    pub bases: Vec<PathBuf>,
    /// Bounds each segment. The default follows `RLIMIT_FSIZE`, which also applies to memfds.
    pub max_file_bytes: usize,
}

impl Config {
    pub fn new(
        runtime_directory: impl Into<PathBuf>,
        budget_bytes: usize,
        domains: Vec<DomainConfig>,
    ) -> Self {
        let file_size_limit =
            getrlimit(Resource::Fsize).current.and_then(|limit| usize::try_from(limit).ok());
        Self {
            runtime_directory: runtime_directory.into(),
            budget_bytes,
            domains,
            spill: None,
            encoder_thread_count: std::thread::available_parallelism().unwrap_or(NonZeroUsize::MIN),
            settle_after: Duration::from_secs(300),
            eviction_mode: EvictionMode::On,
            max_stall: None,
            bases: Vec::new(),
            max_file_bytes: file_size_limit.unwrap_or(MAX_BYTES).clamp(MIN_FILE_BYTES, MAX_BYTES),
        }
    }

    /// Touches no file.
    pub fn validate(&self) -> Result<(), ConfigError> {
        if !(MIN_BUDGET_BYTES..=MAX_BYTES).contains(&self.budget_bytes) {
            return Err(ConfigError::Budget(self.budget_bytes));
        }
        if self.domains.len() > MAX_DOMAINS {
            return Err(ConfigError::DomainCount(self.domains.len()));
        }
        let mut names = HashSet::new();
        if let Some(domain) = self.domains.iter().find(|domain| !names.insert(&domain.name)) {
            return Err(ConfigError::DuplicateDomain(domain.name.clone()));
        }
        match self.list_base_paths().len() {
            ..=MAX_BASES => Ok(()),
            count => Err(ConfigError::BaseCount(count)),
        }
    }

    pub(crate) fn list_base_paths(&self) -> BTreeSet<&PathBuf> {
        self.domains.iter().flat_map(|domain| domain.bases.iter().flatten()).chain(&self.bases).collect()
    }

    /// Fails if a start could not create a domain's socket.
    pub fn check_sockets(&self) -> Result<(), ConfigError> {
        let directory = std::path::absolute(&self.runtime_directory).unwrap_or_default();
        for DomainConfig { name, allowed_uids, allowed_gids, .. } in &self.domains {
            let path = paths::get_domain_socket_path(&directory, name);
            if SocketAddr::from_pathname(&path).is_err() {
                return Err(ConfigError::SocketPathLength(path));
            }
            let id_sets = [allowed_uids, allowed_gids].map(BTreeSet::from_iter);
            if id_sets[0].len() + id_sets[1].len() > MAX_ACCOUNTS
                || id_sets.iter().any(|ids| ids.contains(&u32::MAX))
            {
                return Err(ConfigError::Accounts(name.clone()));
            }
        }
        Ok(())
    }

    /// Reads every base whole, and compares it with its digest.
    pub fn check_bases(&self) -> Result<(), ConfigError> {
        self.list_base_paths().into_iter().try_for_each(|path| {
            let result = Base::open_file(path).and_then(|base| base.verify_digest());
            result.map_err(|cause| ConfigError::BaseUnusable { path: path.clone(), cause })
        })
    }

    /// The part of the budget that no client gets, so that compression runs when the rest is full.
    pub fn get_working_reserve_bytes(&self) -> usize {
        (self.budget_bytes / 128).max(8 << 20)
    }

    /// Workers get up to half of the working reserve.
    pub(crate) fn get_worker_count(&self) -> usize {
        (self.get_working_reserve_bytes() / 2 / WORKER_BYTES).min(self.encoder_thread_count.get())
    }

    pub(crate) fn get_compaction_reserve_bytes(&self) -> usize {
        self.get_working_reserve_bytes() - self.get_worker_count() * WORKER_BYTES
    }

    /// A segment of this size can be rewritten within the compaction reserve, which also pays for an owned source.
    pub fn get_max_segment_bytes(&self, is_owned: bool) -> usize {
        self.get_compaction_reserve_bytes() / if is_owned { 3 } else { 2 }
    }

    /// A number of pages whose segment stays within `max_file_bytes`, whatever their content.
    pub(crate) fn get_max_file_page_count(&self) -> usize {
        count_reservable_pages(self.max_file_bytes, 0)
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct DomainConfig {
    pub name: DomainName,
    /// Users that may join, besides root and the service's own.
    pub allowed_uids: Vec<u32>,
    /// Groups, primary or supplementary, whose members may join.
    pub allowed_gids: Vec<u32>,
    /// Bounds the domain's allowances and segments.
    pub quota_bytes: Option<usize>,
    /// Makes each VM that attaches a trust domain of its own. A VM keeps what it had when it attached.
    pub isolate_vms: bool,
    /// Replaces [`Config::bases`] for this domain.
    pub bases: Option<Vec<PathBuf>>,
    /// Replaces [`Config::max_stall`] for this domain.
    pub max_stall: Option<MaxStall>,
}

impl DomainConfig {
    pub fn new(name: DomainName) -> Self {
        Self {
            name,
            allowed_uids: Vec::new(),
            allowed_gids: Vec::new(),
            quota_bytes: None,
            isolate_vms: false,
            bases: None,
            max_stall: None,
        }
    }

    /// Adds the users and groups of `other`. Returns whether any is new.
    pub(crate) fn add_accounts(&mut self, other: &Self) -> bool {
        let add_ids = |ids: &mut Vec<u32>, other_ids: &[u32]| {
            let new_ids: Vec<_> = other_ids.iter().filter(|id| !ids.contains(id)).copied().collect();
            ids.extend(&new_ids);
            !new_ids.is_empty()
        };
        add_ids(&mut self.allowed_uids, &other.allowed_uids)
            | add_ids(&mut self.allowed_gids, &other.allowed_gids)
    }

    pub(crate) fn is_closed(&self) -> bool {
        self.allowed_uids.is_empty() && self.allowed_gids.is_empty()
    }

    pub(crate) fn allows_user(&self, uid: u32, groups: &[u32]) -> bool {
        self.allowed_uids.contains(&uid) || groups.iter().any(|gid| self.allowed_gids.contains(gid))
    }
}

/// Disk space that reservations leave free.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum FreeFloor {
    Bytes(usize),
    /// Of the file system's size, from 0 to 1.
    Fraction(f64),
}

#[expect(clippy::cast_possible_truncation, reason = "the conversion saturates")]
pub(crate) fn scale_bytes(bytes: usize, factor: f64) -> usize {
    (bytes as f64 * factor) as usize
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SpillConfig {
    /// The helper process gets it as an argument, because serde refuses a path that is not UTF-8.
    #[serde(skip)]
    pub directory: PathBuf,
    pub free_floor: FreeFloor,
    /// Limit on the guests' total size, as a multiple of the budget. Without it, only the disk limits that size.
    pub max_overcommit: Option<f64>,
    /// Reserves no disk space, which admits more guest memory than the disk holds. Off by default, because
    /// a full disk then blocks a VM. Turn it on only where guests are known not to wake together; see
    /// `journal/budget-escrow.md`.
    pub is_thin: bool,
}

impl SpillConfig {
    pub fn new(directory: impl Into<PathBuf>) -> Self {
        Self {
            directory: directory.into(),
            free_floor: FreeFloor::Bytes(1 << 30),
            max_overcommit: None,
            is_thin: false,
        }
    }

    /// Blocks while the disk hangs.
    pub fn get_free_floor_bytes(&self) -> io::Result<usize> {
        match self.free_floor {
            FreeFloor::Bytes(bytes) => Ok(bytes),
            FreeFloor::Fraction(fraction) => {
                let status = rustix::fs::statvfs(&self.directory)?;
                Ok(scale_bytes((status.f_blocks * status.f_frsize).try_into().unwrap_or(MAX_BYTES), fraction))
            }
        }
    }

    pub(crate) fn check_reservation_support(&self) -> Result<(), SpillDirectoryError> {
        if self.is_thin { Ok(()) } else { check_reservation_support(&self.directory) }
    }

    pub(crate) fn describe_error(&self, cause: SpillDirectoryError) -> ConfigError {
        ConfigError::SpillUnusable { path: self.directory.clone(), cause }
    }
}
