//! The exported symbols of the functions that `syscall` calls too.
//!
//! A call of an exported symbol reaches its first definition, which may be another library's and call `syscall` in
//! turn. So the functions are private, and never inlined, which keeps the optimizer from merging them with these.

use std::ffi::{c_char, c_int, c_long, c_uint, c_ulong, c_void};

use super::{advice, devices, mappings, memfds, processes, residency, seccomp, unmapping};

macro_rules! export_functions {
    ($($name:ident($($argument:ident: $type:ty),*) -> $result:ty = $function:path;)*) => {$(
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name($($argument: $type),*) -> $result {
            // SAFETY: the function has the contract of the symbol.
            unsafe { $function($($argument),*) }
        }
    )*};
}

export_functions! {
    fallocate(descriptor: c_int, mode: c_int, offset: libc::off_t, length: libc::off_t) -> c_int = memfds::fallocate;
    fallocate64(descriptor: c_int, mode: c_int, offset: libc::off_t, length: libc::off_t) -> c_int = memfds::fallocate;
    ioctl(descriptor: c_int, request: c_ulong, argument: *mut c_void) -> c_int = devices::ioctl;
    madvise(address: *mut c_void, length: usize, advice: c_int) -> c_int = mappings::madvise;
    memfd_create(name: *const c_char, flags: c_uint) -> c_int = memfds::memfd_create;
    mincore(address: *mut c_void, length: usize, vector: *mut u8) -> c_int = residency::mincore;
    mlock(address: *const c_void, length: usize) -> c_int = mappings::mlock;
    mlock2(address: *const c_void, length: usize, flags: c_uint) -> c_int = mappings::mlock2;
    mlockall(flags: c_int) -> c_int = mappings::mlockall;
    mmap(address: *mut c_void, length: usize, protection: c_int, flags: c_int, descriptor: c_int, offset: libc::off_t)
        -> *mut c_void = unmapping::mmap;
    mmap64(address: *mut c_void, length: usize, protection: c_int, flags: c_int, descriptor: c_int, offset: libc::off_t)
        -> *mut c_void = unmapping::mmap;
    mprotect(address: *const c_void, length: usize, protection: c_int) -> c_int = mappings::mprotect;
    mremap(address: *mut c_void, length: usize, new_length: usize, flags: c_int, new_address: *mut c_void)
        -> *mut c_void = unmapping::mremap;
    munlock(address: *const c_void, length: usize) -> c_int = mappings::munlock;
    munlockall() -> c_int = mappings::munlockall;
    munmap(address: *mut c_void, length: usize) -> c_int = unmapping::munmap;
    pkey_mprotect(address: *const c_void, length: usize, protection: c_int, key: c_int) -> c_int = mappings::pkey_mprotect;
    prctl(option: c_int, second: c_long, third: c_long, fourth: c_long, fifth: c_long) -> c_int = seccomp::prctl;
    process_madvise(process: c_int, ranges: *const libc::iovec, count: usize, advice: c_int, flags: c_uint)
        -> isize = advice::process_madvise;
    setns(descriptor: c_int, namespace_type: c_int) -> c_int = processes::setns;
    shmat(id: c_int, address: *mut c_void, flags: c_int) -> *mut c_void = unmapping::shmat;
    shmdt(address: *mut c_void) -> c_int = unmapping::shmdt;
    unshare(flags: c_int) -> c_int = processes::unshare;
}
