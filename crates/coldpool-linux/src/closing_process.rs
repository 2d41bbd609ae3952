//! Closes a peer's descriptors in another process. See `journal/bugs/blocking-close-stopped-a-socket.md`.
//!
//! `close` waits for a FUSE server's flush, which not even `SIGKILL` ends. A thread that waits so keeps its process
//! from exiting. A child that shares the descriptor table does not, but it keeps that table and the address space
//! alive. So a second child empties both if the service exits first.

use std::ffi::{c_int, c_void};
use std::fs::File;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd, RawFd};
use std::{io, ptr};

use linux_raw_sys::general::procmap_query_flags::PROCMAP_QUERY_COVERING_OR_NEXT_VMA;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::process::{
    Pid, PidfdFlags, Signal, WaitOptions, getpid, getppid, kill_process, pidfd_open,
    set_parent_process_death_signal, waitpid,
};

use crate::interruption::interrupt_waits;
use crate::mapping::Mapping;
use crate::memory_errors::{MEMFD_NAME_PREFIX, query_mapping};

const STACK_SIZE: usize = 256 << 10;
/// The service opens less than a third of this, and the kernel assigns the lowest free number.
const MAX_DESCRIPTOR_COUNT: RawFd = 1 << 16;

/// Closes `descriptors`, and waits for that. If this process exits meanwhile, its `lock`, sockets, memfds and memory are
/// released all the same. At a limit on processes or descriptors, the calling thread closes them itself.
pub fn close_in_child(mut descriptors: Vec<OwnedFd>, lock: RawFd) {
    let _ = run_children(&mut descriptors, lock);
    interrupt_waits(|| drop(descriptors));
}

fn run_children(descriptors: &mut Vec<OwnedFd>, lock: RawFd) -> io::Result<()> {
    let (parent_pid, parent) = (getpid(), pidfd_open(getpid(), PidfdFlags::empty())?);
    let mut release_resources = || {
        let _ = rustix::io::retry_on_intr(|| poll(&mut [PollFd::new(&parent, PollFlags::IN)], None));
        // SAFETY: this child is killed unless the parent has exited, and the other runs no more code after that.
        unsafe {
            close_own_descriptors(lock);
            unmap_memory();
        }
    };
    let mut close_descriptors = || {
        if set_parent_process_death_signal(Some(Signal::KILL)).is_ok() && getppid() == Some(parent_pid) {
            interrupt_waits(|| while descriptors.pop().is_some() {});
        }
    };
    let stacks = [Mapping::new(STACK_SIZE)?, Mapping::new(STACK_SIZE)?];
    // SAFETY: both children end before their closures and stacks do. This thread makes only raw system calls meanwhile,
    // and so does the first child while this thread lives, so only the second uses the thread's local storage.
    unsafe {
        let guard_pid = spawn_child(&mut release_resources, &stacks[0])?;
        let result = spawn_child(&mut close_descriptors, &stacks[1]).map(wait_for_child);
        let _ = kill_process(guard_pid, Signal::KILL);
        wait_for_child(guard_pid);
        result
    }
}

/// Runs `body` in a process that shares the memory and the descriptors of this one.
///
/// # Safety
/// `body` and `stack` outlive the child, which shares the local storage of the calling thread.
unsafe fn spawn_child<F: FnMut()>(body: &mut F, stack: &Mapping) -> io::Result<Pid> {
    extern "C" fn run_child<F: FnMut()>(body: *mut c_void) -> c_int {
        // SAFETY: the parent passes an `F`, and does not use it while the child runs.
        unsafe { (*body.cast::<F>())() };
        0
    }
    let flags = libc::CLONE_VM | libc::CLONE_FILES | libc::SIGCHLD;
    // SAFETY: the caller keeps `body` and `stack` alive.
    let pid = unsafe {
        libc::clone(run_child::<F>, stack.get_addresses().end as _, flags, ptr::from_mut(body).cast())
    };
    Pid::from_raw(pid.max(0)).ok_or_else(io::Error::last_os_error)
}

/// If `SIGCHLD` is ignored, the call fails, but only once the child has exited.
fn wait_for_child(pid: Pid) {
    let _ = rustix::io::retry_on_intr(|| waitpid(Some(pid), WaitOptions::empty()));
}

/// Leaves the other kinds of descriptor, among which may be more of a FUSE server.
///
/// # Safety
/// No descriptor has a user any more.
unsafe fn close_own_descriptors(lock: RawFd) {
    // SAFETY: the caller guarantees that. A number that is not open fails both queries.
    unsafe {
        rustix::io::close(lock);
        interrupt_waits(|| {
            for number in 0..MAX_DESCRIPTOR_COUNT {
                let descriptor = BorrowedFd::borrow_raw(number);
                if rustix::fs::fcntl_get_seals(descriptor).is_ok()
                    || rustix::net::sockopt::socket_type(descriptor).is_ok()
                {
                    rustix::io::close(number);
                }
            }
        });
    }
}

/// Unmaps the anonymous memory and the memfds, except for the calling process's stack.
///
/// # Safety
/// Nothing but that stack is used afterwards.
unsafe fn unmap_memory() {
    let Ok(maps_file) = File::open("/proc/self/maps") else { return };
    let (stack_address, mut address) = (ptr::from_ref(&maps_file).addr() as u64, 0);
    let mut name = [0; libc::PATH_MAX as usize];
    while let Some(mapping) =
        query_mapping(maps_file.as_fd(), address, PROCMAP_QUERY_COVERING_OR_NEXT_VMA as u64, &mut name)
    {
        address = mapping.vma_end;
        let is_data = mapping.inode == 0 || name.starts_with(MEMFD_NAME_PREFIX);
        if is_data && !(mapping.vma_start..address).contains(&stack_address) {
            let length = usize::try_from(address - mapping.vma_start).unwrap_or(0);
            // SAFETY: the caller uses none of it again.
            let _ = unsafe { rustix::mm::munmap(mapping.vma_start as *mut c_void, length) };
        }
    }
    // Its destructor would call the C library, whose data is gone.
    std::mem::forget(maps_file);
}
