//! Holds the reads of one descriptor, as a disk that hangs would.

use std::io;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd, RawFd};

use anyhow::{Result, ensure};
use rustix::event::PollFlags;

use super::wait_for_socket;

/// While it exists, each `pread` of the descriptor waits for [`ReadGate::release_read`].
pub struct ReadGate(OwnedFd);

pub struct HeldRead(u64);

impl ReadGate {
    pub fn new(descriptor: RawFd) -> Result<Self> {
        Self::with_system_call(descriptor, libc::SYS_pread64)
    }

    /// Holds `system_call` instead of `pread`.
    pub fn with_system_call(descriptor: RawFd, system_call: libc::c_long) -> Result<Self> {
        Self::with_argument(system_call, 0, descriptor.try_into()?)
    }

    /// Holds each `system_call` whose argument `index` is `value`, whatever its descriptor.
    pub fn with_argument(system_call: libc::c_long, index: usize, value: u32) -> Result<Self> {
        let build =
            |code: u32, k: u32, jf: u8| libc::sock_filter { code: code.try_into().unwrap(), jt: 0, jf, k };
        let (load, jump) = (libc::BPF_LD | libc::BPF_W | libc::BPF_ABS, libc::BPF_JMP | libc::BPF_JEQ);
        let mut instructions = [
            build(load, std::mem::offset_of!(libc::seccomp_data, nr).try_into()?, 0),
            build(jump, system_call.try_into()?, 3),
            build(load, (std::mem::offset_of!(libc::seccomp_data, args) + 8 * index).try_into()?, 0),
            build(jump, value, 1),
            build(libc::BPF_RET, libc::SECCOMP_RET_USER_NOTIF, 0),
            build(libc::BPF_RET, libc::SECCOMP_RET_ALLOW, 0),
        ];
        let program =
            libc::sock_fprog { len: instructions.len().try_into()?, filter: instructions.as_mut_ptr() };
        let flags = libc::SECCOMP_FILTER_FLAG_NEW_LISTENER
            | libc::SECCOMP_FILTER_FLAG_TSYNC
            | libc::SECCOMP_FILTER_FLAG_TSYNC_ESRCH;
        // SAFETY: the call only reads `program` and its instructions.
        let listener = unsafe {
            libc::syscall(libc::SYS_seccomp, libc::SECCOMP_SET_MODE_FILTER, flags, &raw const program)
        };
        ensure!(listener >= 0, io::Error::last_os_error());
        // SAFETY: the call returned a new descriptor that nothing else owns.
        Ok(Self(unsafe { OwnedFd::from_raw_fd(listener.try_into()?) }))
    }

    /// Skips a read of the spill thread, which stays held so that no page leaves the disk without a fault.
    pub fn wait_for_read(&self) -> Result<HeldRead> {
        wait_for_socket(&self.0, PollFlags::IN)?;
        // SAFETY: the structure consists of integers, and the call writes only to it.
        let (result, request) = unsafe {
            let mut request: libc::seccomp_notif = std::mem::zeroed();
            (libc::ioctl(self.0.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_RECV, &raw mut request), request)
        };
        ensure!(result == 0, io::Error::last_os_error());
        let thread_name = std::fs::read_to_string(format!("/proc/self/task/{}/comm", request.pid))?;
        if thread_name.trim_end() == "coldpool-spill" {
            self.wait_for_read()
        } else {
            Ok(HeldRead(request.id))
        }
    }

    pub fn release_read(&self, HeldRead(id): HeldRead) -> Result<()> {
        let flags = libc::SECCOMP_USER_NOTIF_FLAG_CONTINUE.try_into()?;
        let response = libc::seccomp_notif_resp { id, val: 0, error: 0, flags };
        // SAFETY: the call only reads `response`.
        let result =
            unsafe { libc::ioctl(self.0.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_SEND, &raw const response) };
        ensure!(result == 0, io::Error::last_os_error());
        Ok(())
    }
}
