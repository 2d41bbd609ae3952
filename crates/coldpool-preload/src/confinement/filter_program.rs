//! Tells a seccomp allowlist from a denylist, which the library's threads can inherit.

use std::ffi::{c_uint, c_void};
use std::slice;

use libc::{
    BPF_ABS, BPF_ALU, BPF_AND, BPF_JA, BPF_JEQ, BPF_JGE, BPF_JGT, BPF_JMP, BPF_JSET, BPF_LD, BPF_RET,
    sock_filter,
};
use linux_raw_sys::ptrace as kernel;
use rustix::io::Errno;

use super::delegate::{has_delegate, start_delegate};
use crate::interposers::is_unreadable;
use crate::launch_options::get_launch_options;

/// Above every system call, and below the numbers of the x32 ABI, which denylists refuse too.
const UNKNOWN_SYSTEM_CALL: u32 = 0xFFF;
#[cfg(target_arch = "aarch64")]
const ARCHITECTURE: u32 = kernel::AUDIT_ARCH_AARCH64;
#[cfg(target_arch = "riscv64")]
const ARCHITECTURE: u32 = kernel::AUDIT_ARCH_RISCV64;
#[cfg(not(any(target_arch = "aarch64", target_arch = "riscv64")))]
const ARCHITECTURE: u32 = kernel::AUDIT_ARCH_X86_64;

/// Returns the filter's action for a system call that does not exist, or `None` for an instruction that no compiler
/// of filters emits.
fn compute_default_action(instructions: &[sock_filter]) -> Option<u32> {
    let (mut index, mut accumulator) = (0, 0);
    loop {
        let sock_filter { code, jt, jf, k } = *instructions.get(index)?;
        let get_offset = |condition| usize::from(if condition { jt } else { jf });
        index += 1;
        match u32::from(code) {
            // A `seccomp_data` starts with these two words.
            code if code == BPF_LD | BPF_ABS => {
                accumulator = [UNKNOWN_SYSTEM_CALL, ARCHITECTURE].get(k as usize / 4).copied().unwrap_or(0);
            }
            code if code == BPF_ALU | BPF_AND => accumulator &= k,
            code if code == BPF_JMP | BPF_JA => index += k as usize,
            code if code == BPF_JMP | BPF_JEQ => index += get_offset(accumulator == k),
            code if code == BPF_JMP | BPF_JGT => index += get_offset(accumulator > k),
            code if code == BPF_JMP | BPF_JGE => index += get_offset(accumulator >= k),
            code if code == BPF_JMP | BPF_JSET => index += get_offset(accumulator & k != 0),
            BPF_RET => return Some(k),
            _ => return None,
        }
    }
}

/// Precedes the installation of the filter `program` with `flags`. No thread could escape one for all threads.
///
/// # Safety
/// `program` is unreadable, or a `sock_fprog` whose instructions are unreadable or complete.
pub unsafe fn prepare_filter(flags: c_uint, program: *const c_void) -> Result<(), Errno> {
    if has_delegate() || flags & kernel::SECCOMP_FILTER_FLAG_TSYNC != 0 || get_launch_options().is_none() {
        return Ok(());
    }
    // SAFETY: the caller's guarantee. Libraries probe the kernel's features with a null `program`.
    let instructions = unsafe {
        let Some(program) =
            (!is_unreadable(program)).then(|| program.cast::<libc::sock_fprog>().read_unaligned())
        else {
            return Ok(());
        };
        if is_unreadable(program.filter.cast()) {
            return Ok(());
        }
        slice::from_raw_parts(program.filter, program.len.into())
    };
    match compute_default_action(instructions) {
        Some(libc::SECCOMP_RET_ALLOW | libc::SECCOMP_RET_LOG) => Ok(()),
        _ => start_delegate(),
    }
}
