//! Copies into a file mapping with plain stores, and turns their `SIGBUS` into an error.
//!
//! A store that waits for a frozen file system holds only the lock of its own mapping. A copy by the kernel would hold
//! the mmap lock, and stop every thread that maps memory.

use std::ffi::{c_int, c_void};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize, compiler_fence};
use std::{io, mem, ptr};

use rustix::mm::{MapFlags, ProtFlags, mmap_anonymous};

use crate::mapping::MappedRange;
use crate::signals::block_signals;

/// The destination of the copy in progress, or 0. The thread that sets it owns the other variables.
static START: AtomicUsize = AtomicUsize::new(0);
static LENGTH: AtomicUsize = AtomicUsize::new(0);
static HAS_FAULTED: AtomicBool = AtomicBool::new(false);
// SAFETY: zeros are the default action.
static mut PROGRAM_ACTION: libc::sigaction = unsafe { mem::zeroed() };

/// Fills `destination`, a writable mapping of the length of `bytes`. It fails if another thread is in this function.
pub(crate) fn copy_to_mapping(destination: &mut MappedRange, bytes: &[u8]) -> io::Result<()> {
    let addresses = destination.get_addresses();
    assert_eq!(addresses.len(), bytes.len());
    START.compare_exchange(0, addresses.start, SeqCst, SeqCst).map_err(|_| io::ErrorKind::ResourceBusy)?;
    LENGTH.store(bytes.len(), SeqCst);
    HAS_FAULTED.store(false, SeqCst);
    let result = run_with_handler(|| {
        // SAFETY: no reference points into `destination`, which the handler keeps mapped.
        unsafe { ptr::copy_nonoverlapping(bytes.as_ptr(), destination.as_ptr().cast(), bytes.len()) }
    });
    let has_faulted = HAS_FAULTED.load(SeqCst);
    LENGTH.store(0, SeqCst);
    START.store(0, SeqCst);
    if has_faulted { Err(io::Error::other("the file system rejected a store to a mapping")) } else { result }
}

/// Installs [`handle_sigbus`] for the duration of `copy`. An action that the program sets meanwhile stays.
fn run_with_handler(copy: impl FnOnce()) -> io::Result<()> {
    let (_signals, handler) = (block_signals(), handle_sigbus as *const () as libc::sighandler_t);
    // SAFETY: zeros are a valid action and an empty set, and the calls access only their arguments. The caller owns
    // `PROGRAM_ACTION`, which is written only while the handler is not installed.
    unsafe {
        let (mut action, mut signals): (libc::sigaction, libc::sigset_t) = mem::zeroed();
        let set_action = |new_action, old_action| match libc::sigaction(libc::SIGBUS, new_action, old_action)
        {
            0 => Ok(()),
            _ => Err(io::Error::last_os_error()),
        };
        set_action(ptr::null(), &raw mut action)?;
        // The program can have saved the handler during an earlier copy, and restored it since.
        if action.sa_sigaction != handler {
            PROGRAM_ACTION = action;
        }
        action.sa_sigaction = handler;
        action.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK | libc::SA_RESTART;
        set_action(&raw const action, ptr::null_mut())?;
        libc::sigaddset(&raw mut signals, libc::SIGBUS);
        libc::pthread_sigmask(libc::SIG_UNBLOCK, &raw const signals, ptr::null_mut());
        compiler_fence(SeqCst);
        copy();
        compiler_fence(SeqCst);
        set_action(ptr::null(), &raw mut action)?;
        if action.sa_sigaction == handler {
            set_action(&raw const PROGRAM_ACTION, ptr::null_mut())
        } else {
            Ok(())
        }
    }
}

/// Lets a failed copy end in anonymous memory. Any other signal is sent again, to the program's action.
extern "C" fn handle_sigbus(signal: c_int, information: *mut libc::siginfo_t, _context: *mut c_void) {
    let (start, length) = (START.load(SeqCst), LENGTH.load(SeqCst));
    // A shared mapping does not count towards `RLIMIT_DATA`.
    let (protection, flags) = (ProtFlags::READ | ProtFlags::WRITE, MapFlags::SHARED | MapFlags::FIXED);
    // SAFETY: the kernel passes valid `information`. Only the copying thread faults in the destination, which it
    // owns, and all calls are async-signal-safe.
    unsafe {
        let is_copy_fault = (*information).si_code > 0
            && (start..start + length).contains(&((*information).si_addr() as usize));
        if is_copy_fault && mmap_anonymous(start as _, length, protection, flags).is_ok() {
            return HAS_FAULTED.store(true, SeqCst);
        }
        libc::sigaction(signal, &raw const PROGRAM_ACTION, ptr::null_mut());
        libc::syscall(libc::SYS_rt_tgsigqueueinfo, libc::getpid(), libc::gettid(), signal, information);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::memfd::create_memfd;

    static SIGNAL_COUNT: AtomicUsize = AtomicUsize::new(0);

    extern "C" fn count_signal(_: c_int) {
        SIGNAL_COUNT.fetch_add(1, SeqCst);
    }

    /// One test, because the action belongs to the process.
    #[test]
    fn failed_store_is_an_error_and_other_signals_reach_the_program() {
        let (file, length) = (create_memfd("copy").unwrap(), 2 * rustix::param::page_size());
        let copy_bytes = || {
            let protection = ProtFlags::READ | ProtFlags::WRITE;
            let mut mapping = MappedRange::map_file(&file, 0..length, protection, MapFlags::SHARED).unwrap();
            copy_to_mapping(&mut mapping, &vec![7; length])
        };
        let program_handler = count_signal as *const () as libc::sighandler_t;
        // SAFETY: the handler only counts.
        let set_handler = |handler| unsafe { libc::signal(libc::SIGBUS, handler) };
        set_handler(program_handler);

        file.set_len(length as u64 / 2).unwrap();
        assert!(copy_bytes().is_err());
        file.set_len(length as u64).unwrap();
        copy_bytes().unwrap();
        assert_eq!(io::read_to_string(&file).unwrap().into_bytes(), vec![7; length]);
        assert_eq!((SIGNAL_COUNT.load(SeqCst), set_handler(program_handler)), (0, program_handler));

        // SAFETY: the signal has a handler.
        run_with_handler(|| assert_eq!(unsafe { libc::raise(libc::SIGBUS) }, 0)).unwrap();
        assert_eq!((SIGNAL_COUNT.load(SeqCst), set_handler(libc::SIG_DFL)), (1, program_handler));
    }
}
