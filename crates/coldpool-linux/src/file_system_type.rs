//! Finds the file system of an open file without waiting for a file server, as `fstatfs` and `fstat` can.

use std::collections::BTreeMap;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::time::{Duration, Instant};

use linux_raw_sys::general as kernel;

use crate::sync::{Condvar, Mutex};
use crate::thread::spawn_critical_thread;

/// Returns the ID of the file's mount, which the kernel never reuses.
fn get_mount_id(descriptor: BorrowedFd<'_>) -> Option<u64> {
    let flags = kernel::AT_EMPTY_PATH | kernel::AT_HANDLE_FID | kernel::AT_HANDLE_MNT_ID_UNIQUE;
    // A `file_handle` without room for the handle. The call fails with `EOVERFLOW`, after it has stored the ID.
    let (mut handle, mut mount_id) = ([0_u32; 2], 0_u64);
    let number = descriptor.as_raw_fd();
    // SAFETY: the call writes only `handle` and `mount_id`.
    unsafe {
        libc::syscall(
            libc::SYS_name_to_handle_at,
            number,
            c"".as_ptr(),
            &raw mut handle,
            &raw mut mount_id,
            flags,
        )
    };
    (mount_id != 0).then_some(mount_id)
}

/// Fails for a mount that is detached, in another namespace, or outside the process's root.
fn read_mount_magic(mount_id: u64) -> Option<u32> {
    // The first version of `mnt_id_req`.
    #[repr(C)]
    struct Request(u32, u32, u64, u64);
    let request = Request(kernel::MNT_ID_REQ_SIZE_VER0, 0, mount_id, kernel::STATMOUNT_SB_BASIC.into());
    // SAFETY: the structure holds only integers.
    let mut status: kernel::statmount = unsafe { std::mem::zeroed() };
    let (number, size) = (kernel::__NR_statmount.into(), size_of_val(&status));
    // SAFETY: the call reads `request`, and writes at most `size` bytes of `status`.
    let result = unsafe { libc::syscall(number, &raw const request, &raw mut status, size, 0) };
    status.sb_magic.try_into().ok().filter(|_| result == 0)
}

/// Returns the magic number of the file's file system, if its mount is visible to this process.
pub fn find_visible_magic(descriptor: BorrowedFd<'_>) -> Option<u32> {
    read_mount_magic(get_mount_id(descriptor)?)
}

#[derive(Clone, Copy)]
enum Entry {
    Known { magic: u32 },
    Querying { start_time: Instant },
}

/// The magic numbers of file systems, by mount ID.
#[derive(Default)]
pub struct FileSystemCache {
    entries: Mutex<BTreeMap<u64, Entry>>,
    query_condition: Condvar,
}

impl FileSystemCache {
    /// Returns `None` while the file system is unknown.
    ///
    /// For a mount that is not visible, a new thread calls `fstatfs` on the result of `reopen_file`. Callers wait for
    /// it until `timeout` after its start.
    pub fn find_magic(
        self: &Arc<Self>,
        descriptor: BorrowedFd<'_>,
        timeout: Duration,
        reopen_file: impl FnOnce() -> Option<OwnedFd> + Send + 'static,
    ) -> Option<u32> {
        let mount_id = get_mount_id(descriptor)?;
        let mut entries = self.entries.lock();
        if let std::collections::btree_map::Entry::Vacant(entry) = entries.entry(mount_id) {
            entry.insert(match read_mount_magic(mount_id) {
                Some(magic) => Entry::Known { magic },
                None => {
                    let cache = Arc::clone(self);
                    spawn_critical_thread("coldpool-statfs", move || {
                        cache.run_query(mount_id, reopen_file())
                    })
                    .ok()?;
                    Entry::Querying { start_time: Instant::now() }
                }
            });
        }
        loop {
            match *entries.get(&mount_id)? {
                Entry::Known { magic } => return Some(magic),
                Entry::Querying { start_time } => {
                    self.query_condition.wait_for(&mut entries, timeout.checked_sub(start_time.elapsed())?);
                }
            }
        }
    }

    fn run_query(&self, mount_id: u64, file: Option<OwnedFd>) {
        // The program may have reused the descriptor's number.
        let file = file.filter(|file| get_mount_id(file.as_fd()) == Some(mount_id));
        let magic = file.and_then(|file| rustix::fs::fstatfs(file).ok()?.f_type.try_into().ok());
        let mut entries = self.entries.lock();
        match magic {
            Some(magic) => entries.insert(mount_id, Entry::Known { magic }),
            None => entries.remove(&mount_id),
        };
        self.query_condition.notify_all();
    }
}
