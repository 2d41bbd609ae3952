//! Devices write to guest pages without the page tables. Eviction must not take such a page.

use std::fs::{File, OpenOptions};
use std::io::Write;
use std::ops::Range;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::sync::Mutex;
use std::time::{Duration, UNIX_EPOCH};

use coldpool_sim::wait_until;
use io_uring::{IoUring, opcode, types};
use rustix::fs::{Mode, OFlags};
use rustix::mount::MountPropagationFlags;
use rustix::thread::UnshareFlags;
use tempfile::NamedTempFile;

use crate::support::*;

/// Creates a file on disk: tmpfs copies instead of pinning.
fn create_disk_file(bytes: &[u8]) -> Result<NamedTempFile> {
    let mut file = NamedTempFile::new_in(env!("CARGO_TARGET_TMPDIR"))?;
    file.write_all(bytes)?;
    file.as_file().sync_all()?;
    Ok(file)
}

pub fn open_direct(path: &Path) -> Result<File> {
    Ok(OpenOptions::new().read(true).custom_flags(libc::O_DIRECT).open(path)?)
}

pub fn register_buffer(ring: &IoUring, addresses: Range<usize>) -> Result<()> {
    let buffer = libc::iovec { iov_base: addresses.start as _, iov_len: addresses.len() };
    // SAFETY: the buffer is guest memory, which stays mapped.
    Ok(unsafe { ring.submitter().register_buffers(&[buffer]) }?)
}

fn read_into_registered_buffer(
    ring: &mut IoUring,
    file: &File,
    offset: usize,
    addresses: Range<usize>,
) -> Result<()> {
    let read = opcode::ReadFixed::new(
        types::Fd(file.as_raw_fd()),
        addresses.start as _,
        addresses.len().try_into()?,
        0,
    );
    // SAFETY: the file and the buffer outlive the request, which completes below.
    unsafe { ring.submission().push(&read.offset(offset as u64).build()) }?;
    ring.submit_and_wait(1)?;
    assert_eq!(
        ring.completion().next().map(|completion| completion.result()),
        Some(addresses.len().try_into()?)
    );
    Ok(())
}

/// Repeats `read(file, offset, addresses)` into guest memory while it is evicted, and checks each result.
fn race_reads_with_eviction(read: impl Fn(&File, usize, Range<usize>) -> Result<()>) {
    const LENGTH: usize = 64 * PAGE_SIZE;
    for_each_page_size(|spec| {
        let (_service, vm) = LocalVm::start_with_guest(|| create_filled_guest(&spec))?;
        let content = generate_bytes(1, 7 * LENGTH);
        let file = open_direct(create_disk_file(&content)?.path())?;
        vm.race_with_eviction(0..1024, 400, |round| {
            let (first_page, offset) = (round % 4 * 160, round % 7 * LENGTH);
            let addresses = vm.guest.get_addresses(first_page..first_page + 64);
            read(&file, offset, addresses.clone())?;
            assert!(read_memory(addresses) == content[offset..][..LENGTH], "read {round} was lost");
            Ok(())
        })?;
        vm.verify_pages(544..2048)
    });
}

#[test]
fn direct_reads_that_race_eviction_are_never_lost() {
    race_reads_with_eviction(|file, offset, addresses| {
        // SAFETY: the buffer is guest memory.
        let length = unsafe {
            libc::pread(file.as_raw_fd(), addresses.start as _, addresses.len(), offset.try_into()?)
        };
        assert_eq!(length, addresses.len().cast_signed(), "{}", std::io::Error::last_os_error());
        Ok(())
    });
}

#[test]
fn reads_into_buffers_registered_during_eviction_are_never_lost() {
    race_reads_with_eviction(|file, offset, addresses| {
        let mut ring = IoUring::new(1)?;
        register_buffer(&ring, addresses.clone())?;
        read_into_registered_buffer(&mut ring, file, offset, addresses)?;
        Ok(ring.submitter().unregister_buffers()?)
    });
}

#[test]
fn pinned_pages_stay_while_their_neighbors_are_evicted() {
    run_isolated(|| {
        let (_service, vm) = LocalVm::start(64)?;
        let (mut ring, pinned) = (IoUring::new(1)?, vm.guest.get_addresses(10..13));
        register_buffer(&ring, pinned.clone())?;
        assert_eq!(vm.evict_pages(0..64)?, 61);
        let content = generate_bytes(1, pinned.len());
        read_into_registered_buffer(&mut ring, create_disk_file(&content)?.as_file(), 0, pinned.clone())?;
        ring.submitter().unregister_buffers()?;
        vm.evict_all()?;
        assert!(read_memory(pinned) == content);
        vm.verify_pages(0..10)?;
        vm.verify_pages(13..64)
    });
}

/// A file system with `hangs_in_statfs` answers nothing from its first `statfs` until this is unlocked.
pub static STATFS_LOCK: Mutex<()> = Mutex::new(());

/// A file system whose root is one empty regular file.
struct SingleFile {
    hangs_in_statfs: bool,
}

impl fuser::Filesystem for SingleFile {
    fn statfs(&self, _: &fuser::Request, _: fuser::INodeNo, reply: fuser::ReplyStatfs) {
        if self.hangs_in_statfs {
            drop(STATFS_LOCK.lock());
        }
        reply.statfs(0, 0, 0, 0, 0, 512, 255, 0);
    }

    fn getattr(
        &self,
        _: &fuser::Request,
        ino: fuser::INodeNo,
        _: Option<fuser::FileHandle>,
        reply: fuser::ReplyAttr,
    ) {
        let attributes = fuser::FileAttr {
            ino,
            size: 0,
            blocks: 0,
            atime: UNIX_EPOCH,
            mtime: UNIX_EPOCH,
            ctime: UNIX_EPOCH,
            crtime: UNIX_EPOCH,
            kind: fuser::FileType::RegularFile,
            perm: 0o400,
            nlink: 1,
            uid: 0,
            gid: 0,
            rdev: 0,
            blksize: 4096,
            flags: 0,
        };
        reply.attr(&Duration::ZERO, &attributes);
    }
}

/// Mounts over `mount_point` in a private namespace, and returns an `O_PATH` descriptor of the file.
pub fn mount_fuse_file(
    mount_point: &Path,
    hangs_in_statfs: bool,
) -> Result<(fuser::BackgroundSession, OwnedFd)> {
    let mount = || {
        // SAFETY: the new namespace belongs to this thread and affects no descriptor.
        unsafe { rustix::thread::unshare_unsafe(UnshareFlags::NEWNS) }?;
        rustix::mount::mount_change("/", MountPropagationFlags::PRIVATE | MountPropagationFlags::REC)?;
        let session =
            fuser::spawn_mount(SingleFile { hangs_in_statfs }, mount_point, &fuser::Config::default())?;
        Ok((session, rustix::fs::open(mount_point, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?))
    };
    std::thread::scope(|scope| scope.spawn(mount).join().unwrap())
}

/// The parent serves the mount: a process that dies with a file of its own FUSE server open never exits.
#[test]
fn eviction_stops_while_direct_io_is_open_on_a_file_system_that_may_not_pin() -> Result<()> {
    run_if_child(|path| {
        let (mut service, vm) = LocalVm::start(64)?;
        let file = open_direct(Path::new(path))?;
        assert_eq!(vm.evict_pages(0..64)?, 0);
        assert_eq!(count_populated_pages(vm.get_region())?, 64);
        service.wait_for_status(TIMEOUT, |status| {
            let mut reasons = get_domain_status(status, DOMAIN).vms.iter().flat_map(|vm| &vm.unpooled_reason);
            reasons.any(|reason| reason.contains("direct I/O"))
        })?;
        drop(file);
        let _buffered_file = File::open(path)?;
        vm.evict_all()?;
        vm.verify_all()
    });
    let mount_point = NamedTempFile::new()?;
    let (_session, file) = mount_fuse_file(mount_point.path(), false)?;
    spawn_child(&format!("/proc/{}/fd/{}", std::process::id(), file.as_raw_fd())).assert_success();
    Ok(())
}

/// Lists the minor number of `/dev/fuse` as that of vhost-scsi.
pub const DEVICES: &str = "232 kvm\n229 vhost-scsi\n";

/// Returns an empty file that stands for `/proc/misc` in the calling thread and in those that it starts.
#[allow(unsafe_code)]
pub fn replace_device_list() -> anyhow::Result<NamedTempFile> {
    let device_list = NamedTempFile::new()?;
    // SAFETY: the descriptor table stays shared.
    unsafe { rustix::thread::unshare_unsafe(rustix::thread::UnshareFlags::NEWNS) }?;
    let script = r#"mount --make-rprivate / && mount --bind "$0" /proc/misc"#;
    assert!(
        std::process::Command::new("sh").args(["-c", script]).arg(device_list.path()).status()?.success()
    );
    Ok(device_list)
}

/// The module appears after the client's start if `is_loaded_late`.
fn check_renamed_vhost_scsi(is_loaded_late: bool) -> anyhow::Result<()> {
    let device_list = replace_device_list()?;
    std::fs::write(&device_list, if is_loaded_late { "" } else { DEVICES })?;
    let (_service, vm) = LocalVm::start(64)?;
    std::fs::write(&device_list, DEVICES)?;
    let _other_device = File::open("/dev/zero")?;
    assert_eq!(vm.evict_pages(0..32)?, 32);
    let _device = File::open("/dev/fuse")?;
    anyhow::ensure!(vm.evict_pages(32..64)? == 0, "pages were evicted while the device was open");
    vm.verify_all()
}

#[test]
fn eviction_stops_while_vhost_scsi_is_open_under_another_name() {
    run_isolated(|| check_renamed_vhost_scsi(false));
}

#[test]
fn eviction_stops_for_a_renamed_vhost_scsi_node_whose_module_is_loaded_late() {
    run_isolated(|| check_renamed_vhost_scsi(true));
}

/// The scan also recognizes the device by its name, so a regular file stands in for it.
#[test]
fn eviction_and_probing_stop_while_vhost_scsi_is_open() {
    const IDLE_THRESHOLD: Duration = Duration::from_millis(20);
    run_isolated(|| {
        let (_service, vm) = LocalVm::start(64)?;
        let directory = tempfile::tempdir()?;
        let device = File::create(directory.path().join("vhost-scsi"))?;
        assert_eq!(vm.evict_pages(0..64)?, 0);
        vm.client.set_idle_threshold(Some(IDLE_THRESHOLD))?;
        for _ in 0..40 {
            // A probe is then due, and the control thread starts due probes before it answers an eviction.
            std::thread::sleep(IDLE_THRESHOLD / 4);
            assert_eq!(vm.evict_pages(0..1)?, 0);
            assert_eq!(count_populated_pages(vm.get_region())?, 64);
        }
        drop(device);
        wait_until(TIMEOUT, "idle eviction", || Ok(vm.client.get_statistics().resident_bytes == 0))?;
        vm.verify_all()
    });
}
