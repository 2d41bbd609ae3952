//! Finds direct I/O that `UFFDIO_MOVE` cannot see.
//!
//! `UFFDIO_MOVE` refuses pinned pages. Block devices and the local file systems pin the buffer of an
//! `O_DIRECT` transfer; NFS and others take plain references, so the device could write to a page
//! after its content was copied. So do vhost-scsi and kernel TLS, without any `O_DIRECT` descriptor.
//! No query in this module waits for a file server.

mod modules;
mod mounts;

use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::mem::MaybeUninit;
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd, RawFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use linux_raw_sys::general as kernel;
use rustix::fs::{Dev, FileType, Mode, OFlags, RawDir, SealFlags, SeekFrom};
use rustix::net::{ipproto, sockopt};
use rustix::path::DecInt;

use self::modules::ModuleFiles;
use self::mounts::MountTableCache;
use crate::directory::open_confined_directory;
use crate::file_system_type::{FileSystemCache, find_visible_magic};
use crate::memory_policy::migrate_pages;
use crate::private_descriptors::is_private;

/// File systems whose direct I/O pins user pages.
pub(crate) const PINNING_FILE_SYSTEMS: [u32; 4] =
    [kernel::EXT4_SUPER_MAGIC, kernel::XFS_SUPER_MAGIC, kernel::BTRFS_SUPER_MAGIC, kernel::F2FS_SUPER_MAGIC];
/// File systems whose direct I/O is known to take plain references, as `/proc/mounts` names them.
const REFERENCING_FILE_SYSTEMS: [&str; 4] = ["nfs", "nfs4", "ceph", "zfs"];

/// Never cleared: a transfer outlives its descriptor and the descriptor's flags, for as long as its server takes.
static HAS_HAD_UNPINNED_IO: AtomicBool = AtomicBool::new(false);
static NEXT_SCAN: AtomicU64 = AtomicU64::new(1);
static LAST_CLEAN_SCAN: AtomicU64 = AtomicU64::new(0);
static REPORTS_DESCRIPTORS: AtomicBool = AtomicBool::new(false);

/// Declares that the process passes each new descriptor to [`report_descriptor`].
pub fn declare_descriptor_reports() {
    REPORTS_DESCRIPTORS.store(true, Ordering::SeqCst);
}

/// Records that a transfer of this process may hold plain references from now on.
pub fn report_unpinned_io() {
    HAS_HAD_UNPINNED_IO.store(true, Ordering::SeqCst);
}

/// Call it before the first transfer through `descriptor`, which may be gone by the next scan. Async-signal-safe.
pub fn report_descriptor(descriptor: BorrowedFd<'_>) {
    if is_direct_file_without_pinning(descriptor, || find_visible_magic(descriptor))
        || is_tls_socket(descriptor)
    {
        report_unpinned_io();
    }
}

/// Numbers the scans of a process in the order in which they begin. The default precedes all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ScanNumber(u64);

impl ScanNumber {
    pub fn get_next() -> Self {
        Self(NEXT_SCAN.load(Ordering::SeqCst))
    }

    /// Whether this scan or a later one has found nothing that could hold plain references.
    fn is_clean(self) -> bool {
        self.0 <= LAST_CLEAN_SCAN.load(Ordering::SeqCst)
    }
}

/// The open descriptors of this process.
pub struct DescriptorDirectory {
    directory: Arc<OwnedFd>,
    file_systems: Arc<FileSystemCache>,
    /// Whether the mount table has one of [`REFERENCING_FILE_SYSTEMS`]. Without it, each scan reads the table.
    mounts: Option<Arc<MountTableCache>>,
    query_timeout: Duration,
    /// Absent if the process reports its descriptors, or cannot open the files.
    modules: Option<Arc<ModuleFiles>>,
}

impl DescriptorDirectory {
    /// The result stays usable after `chroot` and a change of uid, until the calling thread exits.
    /// A scan waits up to `query_timeout` for the type of a mount that the process cannot see, once per mount.
    pub fn open(query_timeout: Duration) -> io::Result<Self> {
        let thread_directory = open_confined_directory("/proc/thread-self".as_ref(), OFlags::PATH)?;
        let directory =
            rustix::fs::openat(&thread_directory, "fd", OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?;
        Ok(Self {
            directory: Arc::new(directory),
            file_systems: Arc::default(),
            mounts: MountTableCache::open(&thread_directory).ok().map(Arc::new),
            query_timeout,
            modules: (!REPORTS_DESCRIPTORS.load(Ordering::SeqCst))
                .then(ModuleFiles::open)
                .flatten()
                .map(Arc::new),
        })
    }

    /// Makes the directory usable until the calling thread exits.
    pub fn reopen(&mut self) -> io::Result<()> {
        self.open_with_shared_cache(self.query_timeout).map(|reopened| *self = reopened)
    }

    /// Like [`Self::open`]. The result knows every file system that a scan of `self` has waited for.
    pub fn open_with_shared_cache(&self, query_timeout: Duration) -> io::Result<Self> {
        let (file_systems, mounts) = (Arc::clone(&self.file_systems), self.mounts.clone());
        Ok(Self { file_systems, mounts, ..Self::open(query_timeout)? })
    }

    /// The kernel reports the number as the size of the directory.
    pub fn count_descriptors(&self) -> usize {
        rustix::fs::fstat(&self.directory).map_or(0, |status| status.st_size.try_into().unwrap_or(0))
    }

    /// Counts the descriptors of KVM's vCPUs.
    pub fn count_kvm_vcpus(&mut self) -> io::Result<usize> {
        rustix::fs::seek(&self.directory, SeekFrom::Start(0))?;
        let mut buffer = [MaybeUninit::uninit(); 4096];
        let (mut entries, mut vcpu_count) = (RawDir::new(&self.directory, &mut buffer), 0);
        while let Some(entry) = entries.next() {
            let target = rustix::fs::readlinkat(&self.directory, entry?.file_name(), Vec::new());
            vcpu_count +=
                usize::from(target.is_ok_and(|path| path.as_bytes().starts_with(b"anon_inode:kvm-vcpu:")));
        }
        Ok(vcpu_count)
    }

    /// Whether a transfer that began before `scan` may still hold plain references. It may have to scan.
    pub fn may_have_references(&mut self, scan: ScanNumber) -> bool {
        if !scan.is_clean() && !HAS_HAD_UNPINNED_IO.load(Ordering::SeqCst) {
            let _ = self.find_unpinned_direct_io();
        }
        !scan.is_clean()
    }

    /// Returns a descriptor of vhost-scsi, or one with `O_DIRECT` on a file system not known to pin pages.
    /// Fails if other transfers may hold plain references, and the process may not test its pages for them.
    pub fn find_unpinned_direct_io(&mut self) -> io::Result<Option<RawFd>> {
        let scan_number = NEXT_SCAN.fetch_add(1, Ordering::SeqCst);
        rustix::fs::seek(&self.directory, SeekFrom::Start(0))?;
        let mut buffer = [MaybeUninit::uninit(); 4096];
        let mut entries = RawDir::new(&self.directory, &mut buffer);
        let vhost_scsi_device = self.find_vhost_scsi_device();
        let (mut rings, mut sockets) = (Vec::new(), Vec::new());
        while let Some(entry) = entries.next() {
            let entry = entry?;
            let Ok(number @ 0..) = entry.file_name().to_string_lossy().parse::<RawFd>() else { continue };
            // SAFETY: the descriptor is only queried. If its owner closes it meanwhile, the queries fail or
            // describe another file, and neither has an effect.
            let descriptor = unsafe { BorrowedFd::borrow_raw(number) };
            // Most descriptors are segments, and this is the cheapest way to recognize a memfd.
            if rustix::fs::fcntl_get_seals(descriptor).is_ok_and(|seals| seals.contains(SealFlags::SHRINK))
                || is_private(descriptor)
            {
                continue;
            }
            let path = self.read_path(descriptor);
            if self.classify_descriptor(descriptor, &path, vhost_scsi_device) {
                return Ok(Some(number));
            }
            rings.extend((path == b"anon_inode:[io_uring]").then_some(number));
            sockets.extend(path.starts_with(b"socket:").then_some(descriptor));
        }
        if HAS_HAD_UNPINNED_IO.load(Ordering::SeqCst)
            || self.has_hidden_source(&rings, &sockets).unwrap_or(true)
        {
            migrate_pages(0..0).map_err(|error| io::Error::other(format!("mbind: {error}")))?;
        } else {
            LAST_CLEAN_SCAN.fetch_max(scan_number, Ordering::SeqCst);
        }
        Ok(None)
    }

    /// Whether `descriptor` is one that [`Self::find_unpinned_direct_io`] would return.
    pub fn is_unpinned_direct_io(&self, descriptor: BorrowedFd<'_>) -> bool {
        self.classify_descriptor(descriptor, &self.read_path(descriptor), self.find_vhost_scsi_device())
    }

    fn find_vhost_scsi_device(&self) -> Option<Dev> {
        self.modules.as_ref()?.find_vhost_scsi_device().ok()?
    }

    fn classify_descriptor(
        &self,
        descriptor: BorrowedFd<'_>,
        path: &[u8],
        vhost_scsi_device: Option<Dev>,
    ) -> bool {
        let (directory, name) = (Arc::clone(&self.directory), DecInt::from_fd(descriptor));
        // Closing a duplicate instead would release the program's record locks.
        let reopen_file =
            move || rustix::fs::openat(directory, name, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).ok();
        let find_magic = || self.file_systems.find_magic(descriptor, self.query_timeout, reopen_file);
        // The name also covers a node on a mount that the process cannot see.
        let is_unpinned = path.strip_suffix(b" (deleted)").unwrap_or(path).ends_with(b"/vhost-scsi")
            || path.starts_with(b"/")
                && vhost_scsi_device.is_some_and(|device| is_character_device(descriptor, device))
            || is_direct_file_without_pinning(descriptor, find_magic);
        if is_unpinned {
            report_unpinned_io();
        }
        is_unpinned
    }

    fn read_path(&self, descriptor: BorrowedFd<'_>) -> Vec<u8> {
        rustix::fs::readlinkat(&self.directory, DecInt::from_fd(descriptor), Vec::new())
            .unwrap_or_default()
            .into_bytes()
    }

    /// Whether a transfer may use kernel TLS, or a file that was neither reported nor found by a scan.
    fn has_hidden_source(&self, rings: &[RawFd], sockets: &[BorrowedFd<'_>]) -> io::Result<bool> {
        if !REPORTS_DESCRIPTORS.load(Ordering::SeqCst) {
            let has_suspect_module =
                self.modules.as_ref().map_or(Ok(true), |files| files.has_suspect_module())?;
            return Ok(has_suspect_module || self.has_referencing_mount()? || self.has_tls_receiver()?);
        }
        // A ring can open a file by itself. `fdinfo` omits the table of a ring that is busy.
        let has_empty_table = |number| {
            self.has_line(&format!("../fdinfo/{number}"), |line| line == "UserFiles:\t0").unwrap_or(false)
        };
        Ok(!rings.iter().all(has_empty_table) && self.has_referencing_mount()?
            || self.has_tls_receiver()? && sockets.iter().copied().any(is_tls_socket))
    }

    fn has_referencing_mount(&self) -> io::Result<bool> {
        let read_table = || {
            self.has_line("../mounts", |line| {
                line.split(' ').nth(2).is_some_and(|name| REFERENCING_FILE_SYSTEMS.contains(&name))
            })
        };
        self.mounts.as_ref().map_or_else(read_table, |cache| cache.get_result(read_table))
    }

    /// Whether a socket of the network namespace receives through kernel TLS.
    fn has_tls_receiver(&self) -> io::Result<bool> {
        match self.has_line("../net/tls_stat", |line| line.starts_with("TlsCurrRx") && !line.ends_with("\t0"))
        {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
            result => result,
        }
    }

    fn has_line(&self, path: &str, is_match: impl Fn(&str) -> bool) -> io::Result<bool> {
        let file = File::from(rustix::fs::openat(&self.directory, path, OFlags::CLOEXEC, Mode::empty())?);
        for line in BufReader::new(file).split(b'\n') {
            if is_match(&String::from_utf8_lossy(&line?)) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// Returns false unless the file is on a visible, local file system, since `fstat` may otherwise wait for a server.
fn is_character_device(descriptor: BorrowedFd<'_>, device: Dev) -> bool {
    find_visible_magic(descriptor)
        .is_some_and(|magic| magic == kernel::TMPFS_MAGIC || PINNING_FILE_SYSTEMS.contains(&magic))
        && rustix::fs::fstat(descriptor).is_ok_and(|status| {
            FileType::from_raw_mode(status.st_mode) == FileType::CharacterDevice && status.st_rdev == device
        })
}

fn is_direct_file_without_pinning(
    descriptor: BorrowedFd<'_>,
    find_magic: impl FnOnce() -> Option<u32>,
) -> bool {
    // Files on tmpfs and pipes copy instead of using the pages, and the block devices on devtmpfs pin them.
    let is_safe = |magic| {
        [kernel::TMPFS_MAGIC, kernel::PIPEFS_MAGIC].contains(&magic) || PINNING_FILE_SYSTEMS.contains(&magic)
    };
    let is_direct = rustix::fs::fcntl_getfl(descriptor).is_ok_and(|flags| flags.contains(OFlags::DIRECT));
    // An unknown file system is unsafe. The client's spill file never transfers pages of a region.
    is_direct && !is_private(descriptor) && !find_magic().is_some_and(is_safe)
}

fn is_tls_socket(descriptor: BorrowedFd<'_>) -> bool {
    // Other protocols lock the socket for the second query, and a receive holds that lock while it faults.
    if sockopt::socket_protocol(descriptor) != Ok(Some(ipproto::TCP)) {
        return false;
    }
    let (mut name, mut length) = ([0_u8; 4], 4);
    // SAFETY: the call writes only `length`, and at most that many bytes of `name`.
    unsafe {
        libc::getsockopt(
            descriptor.as_raw_fd(),
            libc::SOL_TCP,
            libc::TCP_ULP,
            name.as_mut_ptr().cast(),
            &raw mut length,
        )
    };
    name == *b"tls\0"
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    /// The kernel of a test host may have neither NFS nor TLS, so files stand in for `/proc`.
    #[test]
    fn nfs_mounts_tls_receivers_modules_and_file_tables_are_hidden_sources() -> io::Result<()> {
        let root = std::env::temp_dir().join(format!("coldpool-proc-{}", std::process::id()));
        ["fd", "fdinfo", "net"].iter().try_for_each(|name| fs::create_dir_all(root.join(name)))?;
        fs::write(root.join("tainted"), "512\n")?;
        let directory = DescriptorDirectory {
            directory: Arc::new(File::open(root.join("fd"))?.into()),
            mounts: None,
            modules: Some(Arc::new(ModuleFiles {
                devices: File::open("/dev/null")?,
                taints: File::open(root.join("tainted"))?,
            })),
            ..DescriptorDirectory::open(Duration::ZERO)?
        };
        let has_hidden_source = |file_system: &str, receiver_count: u32, ring_information: &str| {
            fs::write(root.join("mounts"), format!("nfs /nfs {file_system} rw 0 0\n"))?;
            fs::write(
                root.join("net/tls_stat"),
                format!("TlsCurrTxSw \t1\nTlsCurrRxSw \t{receiver_count}\n"),
            )?;
            fs::write(root.join("fdinfo/3"), ring_information)?;
            directory.has_hidden_source(&[3], &[])
        };
        assert!(!has_hidden_source("ext4", 0, "")?);
        assert!(has_hidden_source("ext4", 10, "")?);
        assert!(has_hidden_source("nfs4", 0, "UserFiles:\t0\n")?);
        fs::write(root.join("tainted"), "4608\n")?;
        assert!(has_hidden_source("ext4", 0, "")?);
        declare_descriptor_reports();
        assert!(!has_hidden_source("nfs4", 10, "UserFiles:\t0\n")?);
        assert!(!has_hidden_source("ext4", 0, "UserFiles:\t1\n")?);
        assert!(has_hidden_source("nfs4", 0, "UserFiles:\t1\n")?);
        assert!(has_hidden_source("nfs4", 0, "")?);
        fs::remove_dir_all(root)
    }
}
