//! The seccomp filter of the library's threads. They share the VMM's memory, so a compromised VMM could take them over.
//!
//! They cannot start a program or a process, map code, reach a network, signal or read another process, create a file,
//! or control any device but a userfaultfd.

use std::collections::BTreeMap;
use std::ffi::{c_int, c_long};

use libc::*;
use linux_raw_sys::ioctl::VHOST_VDPA_GET_DEVICE_ID;
use seccompiler::{
    BpfProgram, SeccompAction, SeccompCmpArgLen, SeccompCmpOp, SeccompCondition, SeccompFilter, SeccompRule,
};

const SYS_STATMOUNT: c_long = linux_raw_sys::general::__NR_statmount as c_long;

#[rustfmt::skip]
const UNCONDITIONAL_CALLS: &[c_long] = &[
    // Segments, the spill file and `/proc`
    SYS_read, SYS_write, SYS_pread64, SYS_pwrite64, SYS_readv, SYS_writev, SYS_preadv, SYS_pwritev, SYS_preadv2,
    SYS_pwritev2, SYS_lseek, SYS_close, SYS_close_range, SYS_fcntl, SYS_fstat, SYS_newfstatat, SYS_statx, SYS_fstatfs,
    SYS_statfs, SYS_readlinkat, SYS_getdents64, SYS_getcwd, SYS_fchdir, SYS_name_to_handle_at, SYS_STATMOUNT,
    SYS_memfd_create,
    SYS_fchmod, SYS_ftruncate, SYS_fallocate, SYS_fadvise64, SYS_sync_file_range, SYS_fdatasync, SYS_pipe2,
    // The service and the exit helper
    SYS_connect, SYS_sendmsg, SYS_recvmsg, SYS_sendto, SYS_recvfrom, SYS_getsockopt, SYS_setsockopt, SYS_shutdown,
    // Waiting
    SYS_futex, SYS_ppoll, SYS_epoll_create1, SYS_epoll_ctl, SYS_epoll_pwait, SYS_epoll_pwait2, SYS_eventfd2, SYS_nanosleep,
    SYS_clock_nanosleep, SYS_clock_gettime, SYS_sched_yield, SYS_restart_syscall,
    // Memory
    SYS_userfaultfd, SYS_munmap, SYS_mremap, SYS_madvise, SYS_msync, SYS_mincore, SYS_munlock, SYS_brk, SYS_mbind,
    SYS_get_mempolicy,
    // Threads
    SYS_exit, SYS_exit_group, SYS_set_robust_list, SYS_rseq, SYS_gettid, SYS_getpid, SYS_rt_sigaction, SYS_rt_sigprocmask,
    SYS_rt_sigreturn, SYS_sigaltstack, SYS_getcpu,
    SYS_sched_getaffinity, SYS_getpriority, SYS_getrandom, SYS_uname, SYS_capget, SYS_getrusage,
    // The C library changes the ids of all threads, and aborts if one fails.
    SYS_setuid, SYS_setgid, SYS_setreuid, SYS_setregid, SYS_setresuid, SYS_setresgid, SYS_setgroups,
];
#[cfg(target_arch = "x86_64")]
const LEGACY_CALLS: &[c_long] = &[SYS_stat, SYS_readlink, SYS_poll, SYS_epoll_wait, SYS_pause];
#[cfg(not(target_arch = "x86_64"))]
const LEGACY_CALLS: &[c_long] = &[];

const ALL_BITS: c_int = -1;
/// Every request of userfaultfd has this type.
const USERFAULTFD_TYPE: c_int = 0xAA00;
/// `PAGEMAP_SCAN` and `PROCMAP_QUERY`, without their sizes. They differ in the lowest bit.
const PROC_REQUESTS: c_int = 0x6610;

/// Each entry allows a call if the argument at the index, under the mask, has the value.
#[expect(clippy::cast_possible_truncation, reason = "requests have 32 bits")]
fn list_conditional_calls() -> Vec<(c_long, u8, c_int, c_int)> {
    let pid = std::process::id().cast_signed();
    vec![
        // `clone3` has its flags in memory. The C library uses `clone` after `ENOSYS`.
        (SYS_clone, 0, CLONE_THREAD, CLONE_THREAD),
        (SYS_mmap, 2, PROT_EXEC, 0),
        (SYS_mprotect, 2, PROT_EXEC, 0),
        (SYS_openat, 2, O_CREAT | O_TRUNC, 0),
        #[cfg(target_arch = "x86_64")]
        (SYS_open, 1, O_CREAT | O_TRUNC, 0),
        (SYS_socket, 0, ALL_BITS, AF_UNIX),
        (SYS_socketpair, 0, ALL_BITS, AF_UNIX),
        (SYS_ioctl, 1, 0xFF00, USERFAULTFD_TYPE),
        (SYS_ioctl, 1, 0xFFFE, PROC_REQUESTS),
        (SYS_ioctl, 1, ALL_BITS, TIOCOUTQ as c_int),
        (SYS_ioctl, 1, ALL_BITS, FIONREAD as c_int),
        (SYS_ioctl, 1, ALL_BITS, VHOST_VDPA_GET_DEVICE_ID.cast_signed()),
        (SYS_prctl, 0, ALL_BITS, PR_SET_NAME),
        (SYS_prctl, 0, ALL_BITS, PR_GET_SECCOMP),
        (SYS_prlimit64, 0, ALL_BITS, 0),
        (SYS_sched_setattr, 0, ALL_BITS, 0),
        (SYS_kill, 0, ALL_BITS, pid),
        (SYS_pidfd_open, 0, ALL_BITS, pid),
        (SYS_tgkill, 0, ALL_BITS, pid),
        (SYS_rt_tgsigqueueinfo, 0, ALL_BITS, pid),
        (SYS_process_vm_readv, 0, ALL_BITS, pid),
    ]
}

/// Confines the calling thread and its later threads. Any other call gives `ENOSYS`, which ends no guest.
pub fn install_allowlist() -> Result<(), Box<dyn std::error::Error>> {
    let mut rules: BTreeMap<_, _> =
        UNCONDITIONAL_CALLS.iter().chain(LEGACY_CALLS).map(|number| (*number, Vec::new())).collect();
    for (number, index, mask, value) in list_conditional_calls() {
        let operation = SeccompCmpOp::MaskedEq(mask.cast_unsigned().into());
        let condition =
            SeccompCondition::new(index, SeccompCmpArgLen::Dword, operation, value.cast_unsigned().into())?;
        rules.entry(number).or_default().push(SeccompRule::new(vec![condition])?);
    }
    let (denial, architecture) =
        (SeccompAction::Errno(ENOSYS.cast_unsigned()), std::env::consts::ARCH.try_into()?);
    let program =
        BpfProgram::try_from(SeccompFilter::new(rules, denial, SeccompAction::Allow, architecture)?)?;
    Ok(seccompiler::apply_filter(&program)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_confined_thread_and_its_threads_cannot_leave_the_process() {
        // Each call is one that the kernel would refuse with another error.
        let calls: [(c_long, [c_long; 3]); 12] = [
            (SYS_execve, [0; 3]),
            (SYS_ptrace, [-1, -1, 0]),
            (SYS_clone, [CLONE_SIGHAND.into(), 0, 0]),
            (SYS_clone3, [0; 3]),
            (SYS_io_uring_setup, [0; 3]),
            (SYS_socket, [AF_INET.into(), -1, 0]),
            (SYS_mmap, [0, 0, PROT_EXEC.into()]),
            (SYS_mprotect, [1, 0, PROT_EXEC.into()]),
            (SYS_openat, [-1, 0, O_CREAT.into()]),
            (SYS_ioctl, [-1, 0xAE80, 0]),
            (SYS_kill, [c_int::MAX.into(), 0, 0]),
            (SYS_unlinkat, [-1, 0, 0]),
        ];
        let list_denied_calls = move || {
            let is_denied = |(number, [first, second, third]): &(c_long, [c_long; 3])| {
                // SAFETY: the arguments are invalid, so the call has no effect.
                unsafe { crate::interposers::get_next_syscall()(*number, *first, *second, *third, 0, 0, 0) };
                std::io::Error::last_os_error().raw_os_error() == Some(ENOSYS)
            };
            calls.into_iter().filter(is_denied).collect::<Vec<_>>()
        };
        let list_in_confined_thread = move || {
            install_allowlist().unwrap();
            std::thread::spawn(list_denied_calls).join().unwrap()
        };
        assert_eq!(std::thread::spawn(list_in_confined_thread).join().unwrap(), calls);
    }
}
