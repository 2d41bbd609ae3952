//! Finds the kernel modules that may take plain references without any descriptor that a scan would see.

use std::fs::File;
use std::io;

use rustix::fs::Dev;

use crate::process::read_text;

const MISC_MAJOR: u32 = 10;
const TAINT_OOT_MODULE: u64 = 1 << 12;

/// They stay usable after `chroot`, and show a module that is loaded later.
pub(super) struct ModuleFiles {
    pub(super) devices: File,
    pub(super) taints: File,
}

impl ModuleFiles {
    pub(super) fn open() -> Option<Self> {
        Some(Self {
            devices: File::open("/proc/misc").ok()?,
            taints: File::open("/proc/sys/kernel/tainted").ok()?,
        })
    }

    /// The minor number is dynamic, and exists only while the module is loaded.
    pub(super) fn find_vhost_scsi_device(&self) -> io::Result<Option<Dev>> {
        let devices = read_text(&self.devices)?;
        let minor = devices.lines().find_map(|line| line.strip_suffix(" vhost-scsi")?.trim().parse().ok());
        Ok(minor.map(|minor| rustix::fs::makedev(MISC_MAJOR, minor)))
    }

    /// Whether the kernel has vhost-scsi, or has ever loaded an out-of-tree module, which can be a file system.
    pub(super) fn has_suspect_module(&self) -> io::Result<bool> {
        let taints: u64 = read_text(&self.taints)?.trim().parse().map_err(io::Error::other)?;
        Ok(taints & TAINT_OOT_MODULE != 0 || self.find_vhost_scsi_device()?.is_some())
    }
}
