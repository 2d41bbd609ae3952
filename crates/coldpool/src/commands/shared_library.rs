//! Finds the copy of the embedded library that an earlier `run` has made, so that the VMs of one user share one.

use std::fs::{self, File};
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use coldpool_linux::memfd::SealedFile;
use rustix::fs::{AtFlags, Mode, OFlags, StatxFlags};

/// Returns another process's descriptor `number` that equals `own_copy`, whose content is `bytes`, in all but the inode.
pub fn find_shared_copy(own_copy: &SealedFile, bytes: &[u8], number: RawFd) -> Option<SealedFile> {
    let (own_name, own_metadata) =
        (fs::read_link(own_copy.get_proc_path()).ok()?, own_copy.get_file().metadata().ok()?);
    let open_copy = |path: &Path| {
        fs::read_link(path).ok().filter(|name| *name == own_name)?;
        // The descriptor can change meanwhile. Neither call waits for a FIFO or a file server.
        let handle = rustix::fs::open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).ok()?;
        let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
        let status = rustix::fs::statx(&handle, "", flags, StatxFlags::BASIC_STATS).ok()?;
        let device = rustix::fs::makedev(status.stx_dev_major, status.stx_dev_minor);
        let is_alike = (device, status.stx_uid, u32::from(status.stx_mode), status.stx_size)
            == (own_metadata.dev(), own_metadata.uid(), own_metadata.mode(), own_metadata.len());
        let path = is_alike.then(|| format!("/proc/self/fd/{}", handle.as_raw_fd()))?;
        let copy = SealedFile::verify(File::open(&path).ok()?.into()).ok()?;
        (fs::read(path).ok()? == bytes).then_some(copy)
    };
    let processes = fs::read_dir("/proc").ok()?.flatten();
    processes.map(|process| process.path().join(format!("fd/{number}"))).find_map(|path| open_copy(&path))
}
