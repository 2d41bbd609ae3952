//! Finds out through `/proc/self/task` what the other threads of this process wait for.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{self, ErrorKind, Read};
use std::os::fd::{BorrowedFd, OwnedFd, RawFd};

use linux_raw_sys::general as kernel;
use rustix::fs::{AtFlags, Dir, FileType, Mode, OFlags, StatxFlags};

use crate::directory::open_confined_directory;
use crate::file_system_type::find_visible_magic;
use crate::private_descriptors::is_private;

/// Parts of the names of the kernel functions in which a call waits for a freeze. Inlining decides which is shown.
const FREEZE_FUNCTIONS: [&str; 5] = ["percpu_", "start_write", "vfs_write", "vfs_fallocate", "ftruncate"];
/// System calls that hold off a freeze while they copy to the file in their first argument.
const WRITE_CALLS: [libc::c_long; 5] =
    [libc::SYS_write, libc::SYS_writev, libc::SYS_pwrite64, libc::SYS_pwritev, libc::SYS_pwritev2];
/// Other system calls that copy between memory and the descriptor in their first argument.
const TRANSFER_CALLS: [libc::c_long; 9] = {
    use libc::*;
    [
        SYS_read,
        SYS_readv,
        SYS_pread64,
        SYS_preadv,
        SYS_preadv2,
        SYS_recvfrom,
        SYS_recvmsg,
        SYS_sendto,
        SYS_sendmsg,
    ]
};

pub struct ThreadDirectory(OwnedFd);

impl ThreadDirectory {
    /// The descriptor stays usable after `chroot` and a change of uid.
    pub fn open() -> io::Result<Self> {
        open_confined_directory("/proc/self/task".as_ref(), OFlags::RDONLY).map(Self)
    }

    /// A listing can skip threads if one that it has shown exits meanwhile.
    fn list_threads(&self) -> io::Result<BTreeSet<u32>> {
        let entries = Dir::read_from(&self.0)?.collect::<Result<Vec<_>, _>>()?;
        Ok(entries.iter().filter_map(|entry| entry.file_name().to_str().ok()?.parse().ok()).collect())
    }

    fn read_file(&self, thread: u32, name: &str) -> io::Result<String> {
        let flags = OFlags::RDONLY | OFlags::CLOEXEC;
        let mut file =
            File::from(rustix::fs::openat(&self.0, format!("{thread}/{name}"), flags, Mode::empty())?);
        let mut bytes = Vec::with_capacity(2048);
        file.read_to_end(&mut bytes)?;
        // The kernel can cut a thread's name inside a UTF-8 character.
        Ok(String::from_utf8_lossy(&bytes).into_owned())
    }

    /// The system call in which `thread` waits, -1 for none, or `None` if it runs. A process that is not dumpable
    /// may not read it.
    fn get_system_call(&self, thread: u32) -> io::Result<Option<libc::c_long>> {
        Ok(self.read_file(thread, "syscall")?.split(' ').next().and_then(|number| number.parse().ok()))
    }

    fn is_in_userfault(&self, thread: u32) -> bool {
        self.read_file(thread, "wchan").is_ok_and(|function| function == "handle_userfault")
    }

    /// Whether `thread` reads or writes a descriptor that is not a file on `device`. An anonymous device, as that of
    /// overlayfs, can lead to any other.
    fn is_transfer_elsewhere(&self, thread: u32, device: u64) -> Option<bool> {
        let text = self.read_file(thread, "syscall").ok()?;
        let mut fields = text.split(" 0x");
        let is_transfer =
            |number: &libc::c_long| WRITE_CALLS.contains(number) || TRANSFER_CALLS.contains(number);
        fields.next()?.parse().ok().filter(is_transfer)?;
        let path = format!("{thread}/fd/{}", u32::from_str_radix(fields.next()?, 16).ok()?);
        let status = rustix::fs::statx(&self.0, path, AtFlags::STATX_DONT_SYNC, StatxFlags::TYPE).ok()?;
        let is_on_other_device = status.stx_dev_major != 0
            && rustix::fs::makedev(status.stx_dev_major, status.stx_dev_minor) != device;
        Some(is_on_other_device || !FileType::from_raw_mode(status.stx_mode.into()).is_file())
    }

    /// Whether `thread` has a descriptor for which [`may_be_on_device`] holds, or an io_uring that may have files.
    fn has_file_on_device(&self, thread: u32, device: u64) -> io::Result<bool> {
        let flags = OFlags::DIRECTORY | OFlags::CLOEXEC;
        for entry in Dir::new(rustix::fs::openat(&self.0, format!("{thread}/fd"), flags, Mode::empty())?)? {
            let Ok(number @ 0..) = entry?.file_name().to_string_lossy().parse::<RawFd>() else { continue };
            let is_ring = rustix::fs::readlinkat(&self.0, format!("{thread}/fd/{number}"), Vec::new())
                .is_ok_and(|path| path.as_bytes() == b"anon_inode:[io_uring]");
            // `fdinfo` omits the table of a ring that is busy.
            let has_empty_table = || {
                self.read_file(thread, &format!("fdinfo/{number}"))
                    .is_ok_and(|text| text.contains("UserFiles:\t0\n"))
            };
            // SAFETY: the descriptor is only queried, which has no effect if its owner has closed or replaced it.
            if may_be_on_device(unsafe { BorrowedFd::borrow_raw(number) }, device).unwrap_or(false)
                || is_ring && !has_empty_table()
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn waits_for_freeze(&self, thread: u32) -> bool {
        self.read_file(thread, "wchan")
            .is_ok_and(|function| FREEZE_FUNCTIONS.iter().any(|part| function.contains(part)))
    }

    /// Whether the thread called `name` waits for the freeze of the file system on `device`, which may in turn wait
    /// for a system call that faults. A load, a store and a vCPU's `ioctl` hold no lock of a file system.
    ///
    /// With `requires_write`, a thread must also be seen in a write that has passed the freeze, which shows that the
    /// freeze is incomplete. Asynchronous I/O, a process that is not dumpable and other processes hide such writes.
    pub fn may_fault_block_freeze(&self, name: &str, device: u64, requires_write: bool) -> bool {
        let is_named = |thread: u32| self.read_file(thread, "comm").is_ok_and(|text| text.trim_end() == name);
        let faults_in_call = |thread: &u32| {
            self.is_in_userfault(*thread)
                && !matches!(self.get_system_call(*thread), Ok(None | Some(-1 | libc::SYS_ioctl)))
                // The call's descriptor may have been closed, and its number reused for another file.
                && !(requires_write && self.is_transfer_elsewhere(*thread, device).unwrap_or(false))
        };
        let holds_off_freeze = |thread: &u32| {
            self.get_system_call(*thread).unwrap_or(None).is_some_and(|number| WRITE_CALLS.contains(&number))
                && self.is_transfer_elsewhere(*thread, device) == Some(false)
                && !self.waits_for_freeze(*thread)
        };
        let threads = self.list_threads().unwrap_or_default();
        threads.iter().any(|thread| is_named(*thread) && self.waits_for_freeze(*thread))
            && (!requires_write || threads.iter().any(holds_off_freeze))
            && threads
                .into_iter()
                .find(faults_in_call)
                .is_some_and(|thread| self.has_file_on_device(thread, device).unwrap_or(true))
    }

    /// Returns the user time of `thread`, or `None` if it is certainly not inside `madvise`. There, a thread runs or
    /// sleeps uninterruptibly.
    fn inspect_thread(&self, thread: u32) -> io::Result<Option<UserTime>> {
        let status = match self.read_file(thread, "status") {
            Err(error) if matches!(error.raw_os_error(), Some(libc::ENOENT | libc::ESRCH)) => {
                return Ok(None);
            }
            result => result?,
        };
        let get_field = |name| status.lines().find_map(|line| line.strip_prefix(name)).unwrap_or("").trim();
        // `/proc` can belong to an outer pid namespace.
        let own_id = get_field("NSpid:").split('\t').next_back().and_then(|id| id.parse().ok());
        let own_id: libc::pid_t = own_id.ok_or(ErrorKind::InvalidData)?;
        // An io_uring worker shows the system call that created it.
        let is_in_other_call = || {
            !get_field("Name:").starts_with("iou-")
                && self
                    .get_system_call(thread)
                    .unwrap_or(None)
                    .is_some_and(|number| ![libc::SYS_madvise, libc::SYS_process_madvise].contains(&number))
        };
        // An io_uring's polling thread may never sleep, and leaves every `madvise` to a worker.
        if get_field("State:").starts_with(['S', 'T', 't', 'Z', 'X'])
            || get_field("Name:").starts_with("iou-sqp-")
            || own_id == rustix::thread::gettid().as_raw_pid()
            || get_field("State:").starts_with('D') && (self.is_in_userfault(thread) || is_in_other_call())
        {
            return Ok(None);
        }
        get_user_time(own_id).map(Some)
    }
}

/// Whether `descriptor` is a file of the program whose transfers may reach `device`.
fn may_be_on_device(descriptor: BorrowedFd<'_>, device: u64) -> io::Result<bool> {
    // Only files in memory, such as segments, have seals.
    if rustix::fs::fcntl_get_seals(descriptor).is_ok() || is_private(descriptor) {
        return Ok(false);
    }
    let status =
        rustix::fs::statx(descriptor, "", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::TYPE)?;
    let may_be_alias = || match find_visible_magic(descriptor) {
        None | Some(kernel::OVERLAYFS_SUPER_MAGIC | kernel::FUSE_SUPER_MAGIC) => true,
        // Each subvolume has its own anonymous device.
        Some(magic) => magic == kernel::BTRFS_SUPER_MAGIC && rustix::fs::major(device) == 0,
    };
    Ok(FileType::from_raw_mode(status.stx_mode.into()).is_file()
        && (rustix::fs::makedev(status.stx_dev_major, status.stx_dev_minor) == device
            || status.stx_dev_major == 0 && may_be_alias()))
}

/// Seconds and nanoseconds.
type UserTime = (libc::time_t, libc::c_long);

/// Unlike the scaled figure in `/proc`, this clock advances only while the thread is in user or guest mode.
fn get_user_time(thread_id: libc::pid_t) -> io::Result<UserTime> {
    const CPUCLOCK_VIRT: libc::clockid_t = 1;
    const CPUCLOCK_PERTHREAD_MASK: libc::clockid_t = 4;
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: the call writes only `time`.
    match unsafe {
        libc::clock_gettime(!thread_id << 3 | CPUCLOCK_PERTHREAD_MASK | CPUCLOCK_VIRT, &raw mut time)
    } {
        0 => Ok((time.tv_sec, time.tv_nsec)),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Ends once every `madvise` call that was in progress at its beginning has returned.
pub struct GracePeriod {
    /// The threads that have yet to be seen outside `madvise`, with their first user time.
    threads: BTreeMap<u32, Option<UserTime>>,
}

impl GracePeriod {
    /// Returns `None` if the threads cannot be listed completely now.
    pub fn begin(directory: &ThreadDirectory) -> Option<Self> {
        let threads = directory.list_threads().ok()?;
        let is_complete = threads.is_subset(&directory.list_threads().ok()?);
        is_complete.then(|| Self { threads: threads.into_iter().map(|thread| (thread, None)).collect() })
    }

    pub fn has_ended(&mut self, directory: &ThreadDirectory) -> bool {
        self.threads.retain(|thread, first_time| match directory.inspect_thread(*thread) {
            Ok(time) => time.is_some_and(|time| time <= *first_time.get_or_insert(time)),
            Err(_) => true,
        });
        self.threads.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use std::thread;
    use std::time::Duration;

    use rustix::event::{PollFd, PollFlags, poll};
    use rustix::mm::Advice;

    use super::*;
    use crate::mapping::{Mapping, advise};
    use crate::userfaultfd::{FaultScope, Userfaultfd};

    #[test]
    fn grace_period_lasts_until_a_discard_in_progress_returns() {
        let (directory, mapping) = (ThreadDirectory::open().unwrap(), Mapping::new(1).unwrap());
        let userfaultfd = Userfaultfd::open_with_events(FaultScope::UserModeOnly).unwrap();
        let addresses = mapping.get_addresses();
        // SAFETY: nothing accesses the mapping.
        let discard = unsafe {
            userfaultfd.register(addresses.clone()).unwrap();
            thread::spawn(|| advise(addresses, Advice::LinuxDontNeed))
        };
        poll(&mut [PollFd::new(&userfaultfd, PollFlags::IN)], None).unwrap();
        let mut period = (0..1000).find_map(|_| GracePeriod::begin(&directory)).unwrap();
        let mut poll_period = |_| {
            thread::sleep(Duration::from_millis(10));
            period.has_ended(&directory)
        };
        assert!(!(0..30).any(&mut poll_period));
        userfaultfd.read_events(&mut Vec::new()).unwrap();
        discard.join().unwrap().unwrap();
        assert!((0..6000).any(poll_period));
    }
}
