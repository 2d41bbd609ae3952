//! Experiment only: parameters that all processes read from the file `COLDPOOL_PARAMETERS`.

use std::os::fd::AsRawFd;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicI32, Ordering};

pub static PARAMETERS: LazyLock<&'static [AtomicI32; 32]> = LazyLock::new(|| {
    let Ok(path) = std::env::var("COLDPOOL_PARAMETERS") else { return Box::leak(Box::default()) };
    let file = std::fs::File::options().read(true).write(true).open(path).unwrap();
    // SAFETY: the file has one page, and is never unmapped.
    unsafe { &*libc::mmap(std::ptr::null_mut(), 4096, 3, libc::MAP_SHARED, file.as_raw_fd(), 0).cast() }
});

pub fn get_parameter(index: usize) -> i32 {
    PARAMETERS[index].load(Ordering::Relaxed)
}
