//! Damage to the files of a host: the ledger, a VM's spill file and a public base.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use procfs::process::{FDTarget, Process};
use rustix::fs::FallocateFlags;
use serde::Serialize;
use tempfile::TempDir;

use super::Environment;
use crate::{PAGE_SIZE, ServiceProcess, build_base};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub enum LedgerDamage {
    None,
    Deleted,
    /// Replaced by an old copy, on whose files no client holds a lock.
    Replaced,
    /// Old content written over the files in place, so the clients' locks mark stale values as valid.
    RolledBack,
}

impl LedgerDamage {
    pub const ALL: [Self; 4] = [Self::None, Self::Deleted, Self::Replaced, Self::RolledBack];
}

/// The content of the ledger's files at one time.
#[derive(Default)]
pub struct LedgerSnapshot(BTreeMap<PathBuf, Vec<u8>>);

fn get_ledger_directory(service: &ServiceProcess) -> PathBuf {
    service.get_runtime_directory().join("ledger")
}

impl LedgerSnapshot {
    /// Skips the files that a running service removes meanwhile.
    pub fn take(service: &ServiceProcess) -> Self {
        let entries = walkdir::WalkDir::new(get_ledger_directory(service)).into_iter().flatten();
        Self(entries.filter_map(|entry| Some((entry.path().into(), fs::read(entry.path()).ok()?))).collect())
    }

    /// Applies `damage` to the ledger of a dead service, with this snapshot as the old copy.
    pub fn damage_ledger(&self, service: &ServiceProcess, damage: LedgerDamage) -> io::Result<()> {
        let directory = get_ledger_directory(service);
        match damage {
            LedgerDamage::None => return Ok(()),
            LedgerDamage::Deleted | LedgerDamage::Replaced if directory.exists() => {
                fs::remove_dir_all(directory)?
            }
            _ => Self::take(service)
                .0
                .keys()
                .filter(|path| !self.0.contains_key(*path))
                .try_for_each(fs::remove_file)?,
        }
        if damage != LedgerDamage::Deleted {
            for (path, content) in &self.0 {
                fs::create_dir_all(path.parent().expect("a ledger file has a directory"))?;
                fs::write(path, content)?;
            }
        }
        Ok(())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub enum SpillDamage {
    /// Reads return zeros.
    Zeroed,
    /// Reads fail.
    Truncated,
}

/// Damages the file that the VM with `pid` has open in `spill_directory`. Returns whether it has one.
pub fn damage_spill_file(pid: u32, spill_directory: &Path, damage: SpillDamage) -> Result<bool> {
    // The path of a file on a detached mount lacks the mount point.
    let name = spill_directory.file_name();
    let Ok(descriptors) = Process::new(pid.cast_signed()).and_then(|process| process.fd()) else {
        return Ok(false);
    };
    let is_spill_file = |target: &FDTarget| matches!(target, FDTarget::Path(path) if path.parent().and_then(Path::file_name) == name);
    let Some(file) =
        descriptors.flatten().filter(|descriptor| is_spill_file(&descriptor.target)).find_map(|descriptor| {
            File::options().write(true).open(format!("/proc/{pid}/fd/{}", descriptor.fd)).ok()
        })
    else {
        return Ok(false);
    };
    let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
    match damage {
        SpillDamage::Zeroed => rustix::fs::fallocate(&file, flags, 0, file.metadata()?.len().max(1)),
        SpillDamage::Truncated => rustix::fs::ftruncate(&file, 0),
    }
    .with_context(|| format!("cannot damage the spill file of process {pid}"))?;
    Ok(true)
}

#[derive(Clone, Copy, Debug)]
pub enum BaseChange {
    /// Added, or replaced by the other version.
    Replaced,
    Removed,
    Corrupted,
    Truncated,
}

/// The configured base of a host, with two versions that each cover three quarters of the VMs' image.
pub struct BaseFile {
    directory: TempDir,
    /// The first is the one that was installed last.
    pub versions: [Vec<u8>; 2],
}

impl BaseFile {
    pub fn build(environment: &Environment, vm_size_bytes: usize) -> Result<Self> {
        let directory = TempDir::with_prefix_in("coldpool-base-", &environment.disk_directory)?;
        let mut file = Self { directory, versions: Default::default() };
        let (page_count, path) = (vm_size_bytes / PAGE_SIZE, file.get_path());
        for (index, pages) in [(1, page_count / 4..page_count), (0, 0..page_count / 4 * 3)] {
            build_base(&environment.launcher, 0, pages, &path)?;
            file.versions[index] = fs::read(&path)?;
        }
        Ok(file)
    }

    pub fn get_path(&self) -> PathBuf {
        self.directory.path().join("image.base")
    }

    /// Writes in place, so a service that is loading the base can see any mixture of old and new bytes.
    pub fn apply_change(&mut self, change: BaseChange) -> io::Result<()> {
        let (path, middle) = (self.get_path(), self.versions[0].len() / 2);
        match change {
            BaseChange::Replaced => {
                self.versions.reverse();
                fs::write(path, &self.versions[0])
            }
            BaseChange::Removed if path.exists() => fs::remove_file(path),
            BaseChange::Removed => Ok(()),
            BaseChange::Corrupted => {
                let mut bytes = self.versions[0].clone();
                bytes[middle] ^= 1;
                fs::write(path, bytes)
            }
            BaseChange::Truncated => fs::write(path, &self.versions[0][..middle]),
        }
    }
}
