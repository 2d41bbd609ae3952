//! Keeps a hardware memory error in a [`SealedMapping`](crate::memfd::SealedMapping) from ending the process.
//!
//! The kernel answers each access to such a page with `SIGBUS`. The handler maps zeros in its place, and notes the file.
//! The client must not use this module, because it installs a signal handler.

use std::ffi::{c_int, c_void};
use std::fs::File;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::{io, mem, ptr};

use linux_raw_sys::general::{procmap_query, procmap_query_flags};
use rustix::ioctl::{Opcode, Updater, ioctl, opcode};
use rustix::mm::{MapFlags, ProtFlags, mmap_anonymous};

use crate::signals::unblock_signal;

const PROCMAP_QUERY: Opcode = opcode::read_write::<procmap_query>(b'f', 17);
pub(crate) const MEMFD_NAME_PREFIX: &[u8] = b"/memfd:coldpool-";

/// Opened in advance, because the process may be at its descriptor limit when an error occurs.
static MAPS_FILE: OnceLock<File> = OnceLock::new();
/// The inode numbers that [`take_damaged_inodes`] has yet to return. Zero is a free slot.
static DAMAGED_INODES: [AtomicU64; 64] = [const { AtomicU64::new(0) }; 64];

/// Installs the handler. It covers only the threads that call [`unblock_memory_errors`], and their children.
pub fn install_memory_error_handler() -> io::Result<()> {
    let _ = MAPS_FILE.set(File::open("/proc/self/maps")?);
    // SAFETY: zeros are a valid `sigaction`, and the handler makes only system calls and atomic operations.
    unsafe {
        let mut action = mem::zeroed::<libc::sigaction>();
        action.sa_sigaction = handle_sigbus as *const () as libc::sighandler_t;
        action.sa_flags = libc::SA_SIGINFO | libc::SA_RESTART;
        libc::sigaction(libc::SIGBUS, &raw const action, ptr::null_mut());
    }
    Ok(())
}

/// A fault in a thread that blocks `SIGBUS` ends the process whatever the handler.
pub fn unblock_memory_errors() {
    unblock_signal(libc::SIGBUS);
}

/// Yields the inode numbers of the files whose mappings have lost a page since the last call.
pub fn take_damaged_inodes() -> impl Iterator<Item = u64> {
    DAMAGED_INODES.iter().map(|slot| slot.swap(0, Ordering::Relaxed)).filter(|inode| *inode != 0)
}

extern "C" fn handle_sigbus(_: c_int, information: *mut libc::siginfo_t, _: *mut c_void) {
    // SAFETY: the kernel passes a valid `siginfo_t`, whose address is used only for the codes of a fault.
    let (code, address) = unsafe { ((*information).si_code, (*information).si_addr().addr()) };
    let is_handled = match code {
        // With `vm.memory_failure_early_kill`, this announces an error that nothing has accessed yet.
        libc::BUS_MCEERR_AO => true,
        libc::BUS_MCEERR_AR | libc::BUS_ADRERR => replace_page(address).is_some(),
        _ => false,
    };
    if !is_handled {
        // SAFETY: both calls are async-signal-safe. The signal ends the process when the handler returns.
        unsafe {
            libc::signal(libc::SIGBUS, libc::SIG_DFL);
            libc::raise(libc::SIGBUS);
        }
    }
}

/// Returns `None` unless `address` is in a read-only mapping of a segment or a base.
fn replace_page(address: usize) -> Option<()> {
    let (mut name, page_size) = ([0_u8; 64], rustix::param::page_size());
    let query = query_mapping(MAPS_FILE.get()?.as_fd(), address as u64, 0, &mut name)?;
    // A mapping without a name is the replacement that another thread has made since the fault.
    let is_sealed_mapping = name.starts_with(MEMFD_NAME_PREFIX) || query.vma_name_size == 0;
    if query.vma_flags != procmap_query_flags::PROCMAP_QUERY_VMA_READABLE as u64 || !is_sealed_mapping {
        return None;
    }
    let (page, flags) = ((address - address % page_size) as *mut c_void, MapFlags::PRIVATE | MapFlags::FIXED);
    // SAFETY: the faulting thread borrows the mapping, so its owner keeps the range, and later unmaps all of it. The
    // page's bytes are lost already, and any bytes are valid for the readers of a segment or a base.
    unsafe { mmap_anonymous(page, page_size, ProtFlags::READ, flags) }.ok()?;
    let record_inode = |slot: &AtomicU64| {
        let result = slot.compare_exchange(0, query.inode, Ordering::Relaxed, Ordering::Relaxed);
        result.is_ok() || result == Err(query.inode)
    };
    DAMAGED_INODES.iter().any(record_inode);
    Some(())
}

/// Describes the mapping at `address`, and writes its name, if it has one, to `name`. Fails if that does not fit.
pub(crate) fn query_mapping(
    maps_file: BorrowedFd<'_>,
    address: u64,
    query_flags: u64,
    name: &mut [u8],
) -> Option<procmap_query> {
    let mut query = procmap_query {
        size: size_of::<procmap_query>() as u64,
        query_flags,
        query_addr: address,
        vma_name_size: name.len().try_into().ok()?,
        vma_name_addr: name.as_mut_ptr().expose_provenance() as u64,
        // SAFETY: all fields are integers.
        ..unsafe { mem::zeroed() }
    };
    // SAFETY: the request takes a `procmap_query`, and writes at most `vma_name_size` bytes to `name`.
    unsafe { ioctl(maps_file, Updater::<PROCMAP_QUERY, _>::new(&mut query)) }.ok()?;
    Some(query)
}
