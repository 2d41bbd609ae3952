//! Caches a result that depends on the mount table. Reading that table waits for every mount and unmount on the host, in
//! any namespace. Polling it for a change takes no lock.

use std::io;
use std::os::fd::{AsFd, OwnedFd};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{Mode, OFlags};

use crate::private_descriptors::make_private;
use crate::sync::Mutex;

pub(super) struct MountTableCache {
    /// Only polled. It stays usable after the thread that opened it has exited.
    mounts_file: OwnedFd,
    result: Mutex<Option<bool>>,
}

impl MountTableCache {
    /// `thread_directory` is a thread's directory in `/proc`.
    pub(super) fn open(thread_directory: impl AsFd) -> io::Result<Self> {
        let mounts_file = rustix::fs::openat(thread_directory, "mounts", OFlags::CLOEXEC, Mode::empty())?;
        Ok(Self { mounts_file: make_private(mounts_file), result: Mutex::new(None) })
    }

    /// Returns the result of `read_table`, which is called only if the table may have changed since its last success.
    pub(super) fn get_result(&self, read_table: impl FnOnce() -> io::Result<bool>) -> io::Result<bool> {
        // The kernel reports each change once, so the lock must cover both the poll and the read.
        let mut result = self.result.lock();
        let mut descriptors = [PollFd::new(&self.mounts_file, PollFlags::PRI)];
        let is_unchanged = poll(&mut descriptors, Some(&Timespec::default())) == Ok(0);
        let cached_result = result.take().filter(|_| is_unchanged);
        Ok(*result.insert(cached_result.map_or_else(read_table, Ok)?))
    }
}

#[cfg(test)]
mod tests {
    use std::fs::{self, File};
    use std::path::Path;
    use std::sync::Arc;
    use std::time::Duration;

    use rustix::mount::{MountFlags, MountPropagationFlags, mount, mount_change};
    use rustix::thread::{UnshareFlags, unshare_unsafe};

    use super::super::DescriptorDirectory;
    use super::*;

    /// A file stands in for the table's content, since the kernel of a test host may lack NFS.
    fn check_mount_table_reads(root: &Path) -> io::Result<()> {
        // SAFETY: the flag does not separate the descriptor table.
        unsafe { unshare_unsafe(UnshareFlags::NEWNS) }?;
        mount_change("/", MountPropagationFlags::PRIVATE | MountPropagationFlags::REC)?;
        let directory = DescriptorDirectory {
            directory: Arc::new(File::open(root.join("fd"))?.into()),
            ..DescriptorDirectory::open(Duration::ZERO)?
        };
        let write_table =
            |file_system: &str| fs::write(root.join("mounts"), format!("a /a {file_system} rw 0 0\n"));
        let add_mount = || mount("none", root.join("target"), "tmpfs", MountFlags::empty(), None);
        let is_read_skipped = || -> io::Result<bool> {
            write_table("ext4")?;
            add_mount()?;
            assert!(!directory.has_referencing_mount()?);
            write_table("nfs4")?;
            Ok(!directory.has_referencing_mount()?)
        };
        // Another process changes the table too if it deletes a mount point that this namespace has inherited.
        assert!((0..100).any(|_| is_read_skipped().unwrap()));

        add_mount()?;
        fs::remove_file(root.join("mounts"))?;
        assert!(directory.has_referencing_mount().is_err());
        write_table("nfs4")?;
        assert!(directory.has_referencing_mount()?);
        Ok(())
    }

    /// Otherwise a forked child can consume its events, and it counts as a file of the program on a frozen spill disk.
    #[test]
    fn polled_descriptor_is_private() -> io::Result<()> {
        let cache = MountTableCache::open(File::open("/proc/thread-self")?)?;
        assert!(crate::private_descriptors::is_private(cache.mounts_file.as_fd()));
        Ok(())
    }

    #[test]
    fn mount_table_is_read_again_only_after_a_mount_or_an_error() -> io::Result<()> {
        let root = std::env::temp_dir().join(format!("coldpool-mounts-{}", std::process::id()));
        ["fd", "target"].iter().try_for_each(|name| fs::create_dir_all(root.join(name)))?;
        // Only that thread enters a new mount namespace.
        std::thread::scope(|scope| scope.spawn(|| check_mount_table_reads(&root)).join().unwrap())?;
        fs::remove_dir_all(root)
    }
}
