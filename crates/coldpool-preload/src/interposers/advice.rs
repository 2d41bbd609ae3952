//! The other functions through which a program can give advice on its own memory.

use std::ffi::{c_int, c_uint, c_void};
use std::slice;

use rustix::io::Errno;

use super::mappings::madvise;
use super::{get_errno, set_errno};

#[unsafe(no_mangle)]
unsafe extern "C" fn posix_madvise(address: *mut c_void, length: usize, advice: c_int) -> c_int {
    // SAFETY: the program asked for this call. The C library ignores the advice that Linux would take for a discard.
    if advice == libc::POSIX_MADV_DONTNEED || unsafe { madvise(address, length, advice) } == 0 {
        0
    } else {
        get_errno()
    }
}

#[inline(never)]
#[expect(clippy::cast_possible_truncation, reason = "the result is a length")]
pub(super) unsafe fn process_madvise(
    process: c_int,
    ranges: *const libc::iovec,
    count: usize,
    advice: c_int,
    flags: c_uint,
) -> isize {
    let call = |process: c_int, count: usize, advice: c_int| {
        (forward_call!(SYS_process_madvise, process, ranges, count, advice, flags))()
    };
    // The kernel takes `MADV_NORMAL` only for the caller's address space, and reads `ranges` before it uses `process`.
    if count == 0
        || call(process, 0, libc::MADV_NORMAL).is_err()
        || call(-1, count, advice) != Err(Errno::BADF)
    {
        return call(process, count, advice).map_err(set_errno).map_or(-1, |byte_count| byte_count as isize);
    }
    let mut byte_count = 0;
    // SAFETY: the kernel has read `count` ranges there, and the program asked for this advice on each.
    unsafe {
        for range in slice::from_raw_parts(ranges, count).iter().filter(|range| range.iov_len > 0) {
            if madvise(range.iov_base, range.iov_len, advice) != 0 {
                return if byte_count == 0 { -1 } else { byte_count };
            }
            byte_count += range.iov_len.cast_signed();
        }
    }
    byte_count
}
