//! Recognizes the creation of a vhost-user device. QEMU sends its RAM only when the guest's driver starts, which cannot
//! be refused, but it asks for the peer's features at once and waits for the reply.

use std::cell::Cell;
use std::ffi::{CStr, c_int, c_void};
use std::mem::MaybeUninit;
use std::os::fd::BorrowedFd;
use std::ptr;

use rustix::fs::{OFlags, fcntl_getfl};
use rustix::io::Errno;
use rustix::net::RecvFlags;

use super::export::{Admission, share_for_device};
use crate::confinement::has_delegate;

/// The request `VHOST_USER_GET_FEATURES`, the flags of a reply in version 1, and the size of the payload.
const REPLY_HEADER: [u32; 3] = [1, 0b101, 8];
/// QEMU tries a disk four times before it reports the failure.
const MAX_REFUSAL_COUNT: usize = 4;
/// After a failure, QEMU reconnects a network backend for ever, under its global lock. For a crypto backend it exits.
const INFALLIBLE_CALLERS: [&CStr; 2] = [c"vhost_net_init", c"cryptodev_vhost_init"];

thread_local! {
    /// Since the thread's last poll.
    static REFUSAL_COUNT: Cell<usize> = const { Cell::new(0) };
}

pub(super) fn forget_refusals() {
    REFUSAL_COUNT.set(0);
}

/// Follows a `recvmsg` on `socket` that has returned `length`. After an error, the whole reply has been dropped.
///
/// # Safety
/// That call has filled `message`.
pub unsafe fn admit_vhost_user_device(
    socket: c_int,
    message: &libc::msghdr,
    length: usize,
) -> Result<(), Errno> {
    // SAFETY: the socket is open, and the kernel has written `length` bytes to the message's buffers.
    let (socket, is_reply) = unsafe {
        let is_reply = length == size_of_val(&REPLY_HEADER)
            && (*message.msg_iov).iov_len == length
            && (*message.msg_iov).iov_base.cast::<[u32; 3]>().read_unaligned() == REPLY_HEADER;
        (BorrowedFd::borrow_raw(socket), is_reply)
    };
    // The peer of a serial port can send the same bytes, but QEMU never blocks on that socket.
    if !is_reply || has_delegate() || fcntl_getfl(socket).is_ok_and(|flags| flags.contains(OFlags::NONBLOCK))
    {
        return Ok(());
    }
    let can_fail = REFUSAL_COUNT.get() < MAX_REFUSAL_COUNT && !has_infallible_caller();
    let admission = if can_fail { Admission::Required } else { Admission::Overdrawn };
    share_for_device("the VM has a vhost-user device", admission).inspect_err(|_| {
        REFUSAL_COUNT.set(REFUSAL_COUNT.get() + 1);
        // The next attempt can use the same connection.
        let _ = rustix::net::recv(socket, &mut [0; REPLY_HEADER[2] as usize], RecvFlags::WAITALL);
    })
}

/// A QEMU with loadable modules exports its functions.
fn has_infallible_caller() -> bool {
    let mut addresses = [ptr::null_mut::<c_void>(); 32];
    // SAFETY: the call writes at most that many addresses.
    let count = unsafe { libc::backtrace(addresses.as_mut_ptr(), 32) };
    addresses.iter().take(count.try_into().unwrap_or(0)).any(|address| {
        let mut information = MaybeUninit::<libc::Dl_info>::zeroed();
        // SAFETY: `dladdr` writes only `information`, for which zeros are valid, and a symbol's name is a C string.
        unsafe {
            libc::dladdr(*address, information.as_mut_ptr());
            let name = information.assume_init().dli_sname;
            !name.is_null() && INFALLIBLE_CALLERS.contains(&CStr::from_ptr(name))
        }
    })
}
