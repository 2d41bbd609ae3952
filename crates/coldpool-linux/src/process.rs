//! Process-wide facilities: random bytes, termination and the C allocator.

mod scratch;

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use zerocopy::{FromBytes, IntoBytes};

pub use self::scratch::run_and_erase;

/// Ends the process at once, without its signal handlers and exit handlers.
pub fn terminate_process() -> ! {
    let _ = rustix::process::kill_process(rustix::process::getpid(), rustix::process::Signal::KILL);
    // SAFETY: the call runs no code of the process. Process 1 of a pid namespace ignores its own `SIGKILL`.
    unsafe { libc::_exit(128 + libc::SIGKILL) }
}

/// Returns a value from the kernel's random number generator.
pub fn generate_random<T: FromBytes + IntoBytes>() -> io::Result<T> {
    // The kernel never shortens a read of up to 256 bytes.
    const { assert!(size_of::<T>() <= 256) };
    let mut value = T::new_zeroed();
    rustix::rand::getrandom(value.as_mut_bytes(), rustix::rand::GetRandomFlags::empty())?;
    Ok(value)
}

/// Makes `free` return large blocks to the kernel at once.
///
/// The threads keep their own arenas. With one, the event loop waited for preempted workers for a fifth of its time.
pub fn configure_allocator() {
    // SAFETY: `mallopt` takes its arguments by value and is thread-safe.
    unsafe { libc::mallopt(libc::M_MMAP_THRESHOLD, 256 << 10) };
}

/// Returns the allocator's free pages to the kernel.
pub fn trim_allocator() {
    // SAFETY: `malloc_trim` affects only free memory and is thread-safe.
    unsafe { libc::malloc_trim(0) };
}

/// Reads the present content of an open file of `/proc`, up to about 1 MiB: the exit helper gets its file from a VM.
pub(crate) fn read_text(file: &File) -> io::Result<String> {
    let (mut bytes, mut buffer) = (Vec::new(), [0; 1024]);
    while bytes.len() < 1 << 20
        && let length @ 1.. = file.read_at(&mut buffer, bytes.len() as u64)?
    {
        bytes.extend(&buffer[..length]);
    }
    Ok(String::from_utf8_lossy(&bytes).into_owned())
}
