//! A file system on a loop device that a test can fill, freeze or shut down.
//!
//! Each of these would harm the machine's own file systems. The disk therefore has no mount point that could be
//! mistaken for it: it is reachable only through a descriptor, and each call checks that descriptor's device.

#![allow(unsafe_code)]

use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::{self, Command};
use std::sync::mpsc;
use std::time::Duration;
use std::{env, thread};

use anyhow::{Result, bail, ensure};
use rustix::fs::FallocateFlags;
use rustix::mount::MountPropagationFlags;
use rustix::thread::UnshareFlags;

const MIB: usize = 1 << 20;
const THAW_TIMEOUT: Duration = Duration::from_secs(1200);
const DISK_BYTES: u64 = 1 << 30;
const FIFREEZE: libc::c_ulong = 0xc004_5877;
const FITHAW: libc::c_ulong = 0xc004_5878;
const FS_IOC_SHUTDOWN: libc::c_ulong = 0x8004_587d;
const SHUTDOWN_WITHOUT_FLUSH: u32 = 2;

pub struct LoopDisk {
    pub root: DiskRoot,
    /// A process that waits for a frozen disk cannot be killed, so a timer thaws it if the test hangs.
    /// The timer outlasts every passing test, also in an emulated host.
    _thaw_timer: mpsc::Sender<()>,
}

impl LoopDisk {
    /// Puts the image beside the running program.
    pub fn create(file_system: &str) -> Result<Self> {
        Self::create_in(&env::current_exe()?.with_file_name(""), file_system, DISK_BYTES)
    }

    pub fn create_in(parent: &Path, file_system: &str, size_bytes: u64) -> Result<Self> {
        let root = thread::scope(|scope| {
            scope.spawn(|| mount_image(parent, file_system, size_bytes)).join().unwrap()
        })?;
        let (thaw_timer, cancellation) = mpsc::channel();
        let timer_root = DiskRoot::open(&root.get_locator())?;
        thread::spawn(move || {
            let _ = cancellation.recv_timeout(THAW_TIMEOUT);
            let _ = timer_root.thaw();
        });
        Ok(Self { root, _thaw_timer: thaw_timer })
    }
}

impl Drop for LoopDisk {
    fn drop(&mut self) {
        let _ = self.root.thaw();
    }
}

/// The mount belongs to a namespace that ends with the calling thread. The result keeps the file system alive.
fn mount_image(parent: &Path, file_system: &str, size_bytes: u64) -> Result<DiskRoot> {
    // SAFETY: the new namespace belongs to this thread and affects no descriptor.
    unsafe { rustix::thread::unshare_unsafe(UnshareFlags::NEWNS) }?;
    rustix::mount::mount_change("/", MountPropagationFlags::PRIVATE | MountPropagationFlags::REC)?;
    let directory = tempfile::tempdir_in(parent)?;
    let (image_path, mount_point) = (directory.path().join("image"), directory.path().join("mount"));
    File::create(&image_path)?.set_len(size_bytes)?;
    fs::create_dir(&mount_point)?;
    // On ext4, root could use the reserved blocks that `statvfs` does not report.
    let options: &[&str] = if file_system == "ext4" { &["-m", "0"] } else { &[] };
    run_command(Command::new(format!("/sbin/mkfs.{file_system}")).args(options).arg(&image_path))?;
    run_command(Command::new("mount").args(["-o", "loop"]).args([&image_path, &mount_point]))?;
    let device = fs::metadata(&mount_point)?.dev();
    ensure!(device != fs::metadata(&directory)?.dev(), "{} is no mount point", mount_point.display());
    let root = DiskRoot { file: File::open(&mount_point)?, device, size_bytes };
    fs::create_dir(root.get_spill_directory())?;
    rustix::mount::unmount(&mount_point, rustix::mount::UnmountFlags::DETACH)?;
    Ok(root)
}

/// The root directory of a [`LoopDisk`].
pub struct DiskRoot {
    file: File,
    /// The `st_dev` of the file system that [`mount_image`] mounted.
    device: u64,
    size_bytes: u64,
}

impl DiskRoot {
    /// `locator` is the result of [`Self::get_locator`], possibly in another process.
    pub fn open(locator: &str) -> Result<Self> {
        let [device, size, path] = locator.splitn(3, ':').collect::<Vec<_>>()[..] else {
            bail!("the locator {locator:?} lacks a device or a size");
        };
        Ok(Self { file: File::open(path)?, device: device.parse()?, size_bytes: size.parse()? })
    }

    pub fn get_locator(&self) -> String {
        format!("{}:{}:{}", self.device, self.size_bytes, self.get_path().display())
    }

    pub fn get_path(&self) -> PathBuf {
        format!("/proc/{}/fd/{}", process::id(), self.file.as_raw_fd()).into()
    }

    pub fn get_spill_directory(&self) -> PathBuf {
        self.get_path().join("spill")
    }

    fn check_device(&self, file: &File) -> Result<()> {
        let status = rustix::fs::fstatvfs(file)?;
        let is_loop_disk =
            file.metadata()?.dev() == self.device && status.f_blocks * status.f_frsize <= self.size_bytes;
        ensure!(is_loop_disk, "the descriptor is not on the test's loop disk, device {:#x}", self.device);
        Ok(())
    }

    /// Every later write waits until [`Self::thaw`].
    pub fn freeze(&self) -> Result<()> {
        self.call_ioctl(FIFREEZE, 0)
    }

    pub fn thaw(&self) -> Result<()> {
        self.call_ioctl(FITHAW, 0)
    }

    /// Every later call fails with `EIO`.
    pub fn shut_down(&self) -> Result<()> {
        self.call_ioctl(FS_IOC_SHUTDOWN, SHUTDOWN_WITHOUT_FLUSH)
    }

    /// Allocates all free space to the returned file.
    pub fn fill(&self) -> Result<File> {
        let file = tempfile::tempfile_in(self.get_path())?;
        self.check_device(&file)?;
        for length in [16 * MIB, MIB, 4096].map(|length| length as u64) {
            while rustix::fs::fallocate(&file, FallocateFlags::empty(), file.metadata()?.len(), length)
                .is_ok()
            {}
        }
        Ok(file)
    }

    fn call_ioctl(&self, request: libc::c_ulong, argument: u32) -> Result<()> {
        self.check_device(&self.file)?;
        // SAFETY: each of the requests above reads at most `argument`.
        let result = unsafe { libc::ioctl(self.file.as_raw_fd(), request, &raw const argument) };
        ensure!(result == 0, "ioctl {request:#x} failed: {}", std::io::Error::last_os_error());
        Ok(())
    }
}

fn run_command(command: &mut Command) -> Result<()> {
    let output = command.output()?;
    ensure!(output.status.success(), "{command:?} failed: {}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}
