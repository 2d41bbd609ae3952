//! The C library's `syscall`, through which a program can make the same calls as with the functions of their names.

use std::ffi::{c_int, c_long, c_void};

use super::advice::process_madvise;
use super::devices::ioctl;
use super::futexes::call_futex;
use super::mappings::{madvise, mlock, mlock2, mlockall, mprotect, munlock, munlockall, pkey_mprotect};
use super::memfds::{fallocate, memfd_create};
use super::processes::{fork_process, setns, unshare};
use super::residency::mincore;
use super::seccomp::{prctl, seccomp};
use super::unmapping::{mmap, mremap, munmap, shmat, shmdt};

type Syscall = unsafe extern "C" fn(c_long, ...) -> c_long;

pub fn get_next_syscall() -> Syscall {
    // SAFETY: the symbol has this signature.
    unsafe { get_next_function!(syscall: Syscall) }
}

/// Whether the kernel cannot read 8 bytes at `address`. A seccomp filter may forbid `process_vm_readv`.
pub fn is_unreadable(address: *const c_void) -> bool {
    const INVALID_OPERATION: c_long = -1;
    // SAFETY: the kernel reads a signal mask at `address`, then rejects the operation and changes nothing.
    let result = unsafe {
        get_next_syscall()(libc::SYS_rt_sigprocmask, INVALID_OPERATION, address, 0_usize, size_of::<u64>())
    };
    address.is_null() || result == -1 && super::get_errno() == libc::EFAULT
}

/// Returns the `clone` flags of a system call that creates a process or a thread.
///
/// # Safety
/// `argument` is the first argument of system call `number`, and no other thread unmaps its target.
#[expect(clippy::cast_possible_truncation, reason = "the flags of interest are in the lower half")]
unsafe fn get_clone_flags(number: c_long, argument: c_long) -> Option<c_int> {
    match number {
        #[cfg(target_arch = "x86_64")]
        libc::SYS_fork => Some(0),
        libc::SYS_clone => Some(argument as c_int),
        libc::SYS_clone3 if is_unreadable(argument as _) => None,
        // SAFETY: a `clone_args` starts with the flags.
        libc::SYS_clone3 => unsafe { (argument as *const u64).as_ref() }.map(|flags| *flags as c_int),
        _ => None,
    }
}

#[unsafe(no_mangle)]
#[expect(clippy::cast_possible_truncation, reason = "the kernel truncates the arguments too")]
unsafe extern "C" fn syscall(
    number: c_long,
    first: c_long,
    second: c_long,
    third: c_long,
    fourth: c_long,
    fifth: c_long,
    sixth: c_long,
) -> c_long {
    // SAFETY: the program asked for this call, and each function has the contract of its system call.
    unsafe {
        let call = || get_next_syscall()(number, first, second, third, fourth, fifth, sixth);
        match number {
            libc::SYS_fallocate => fallocate(first as _, second as _, third, fourth).into(),
            libc::SYS_futex => call_futex(second as _, sixth as _, [first as _, fifth as _], call),
            libc::SYS_ioctl => ioctl(first as _, second as _, third as _).into(),
            libc::SYS_madvise => madvise(first as _, second as _, third as _).into(),
            libc::SYS_memfd_create => memfd_create(first as _, second as _).into(),
            libc::SYS_prctl if first == libc::PR_SET_SECCOMP.into() => {
                prctl(first as _, second, third, fourth, fifth).into()
            }
            libc::SYS_seccomp => seccomp(first as _, second as _, third as _).into(),
            libc::SYS_mincore => mincore(first as _, second as _, third as _).into(),
            libc::SYS_mlock => mlock(first as _, second as _).into(),
            libc::SYS_mlock2 => mlock2(first as _, second as _, third as _).into(),
            libc::SYS_mlockall => mlockall(first as _).into(),
            libc::SYS_mmap => mmap(first as _, second as _, third as _, fourth as _, fifth as _, sixth) as _,
            libc::SYS_mprotect => mprotect(first as _, second as _, third as _).into(),
            libc::SYS_mremap => mremap(first as _, second as _, third as _, fourth as _, fifth as _) as _,
            libc::SYS_munlock => munlock(first as _, second as _).into(),
            libc::SYS_munlockall => munlockall().into(),
            libc::SYS_munmap => munmap(first as _, second as _).into(),
            libc::SYS_pkey_mprotect => pkey_mprotect(first as _, second as _, third as _, fourth as _).into(),
            libc::SYS_process_madvise => {
                process_madvise(first as _, second as _, third as _, fourth as _, fifth as _) as _
            }
            libc::SYS_setns => setns(first as _, second as _).into(),
            libc::SYS_shmat => shmat(first as _, second as _, third as _) as _,
            libc::SYS_shmdt => shmdt(first as _).into(),
            libc::SYS_unshare => unshare(first as _).into(),
            _ => match get_clone_flags(number, first) {
                Some(flags) if flags & libc::CLONE_VM == 0 => fork_process(flags, || call() as _).into(),
                _ => call(),
            },
        }
    }
}
