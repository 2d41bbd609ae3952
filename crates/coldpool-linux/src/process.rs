//! Process-wide facilities: random bytes, the kernel's version and the C allocator.

use std::io;

use zerocopy::{FromBytes, IntoBytes};

/// Returns a value from the kernel's random number generator.
pub fn generate_random<T: FromBytes + IntoBytes>() -> io::Result<T> {
    // The kernel never shortens a read of up to 256 bytes.
    const { assert!(size_of::<T>() <= 256) };
    let mut value = T::new_zeroed();
    rustix::rand::getrandom(value.as_mut_bytes(), rustix::rand::GetRandomFlags::empty())?;
    Ok(value)
}

/// Returns the major and minor version of the running kernel. A part that is not a number is 0.
pub fn get_kernel_version() -> [u32; 2] {
    parse_kernel_version(&rustix::system::uname().release().to_string_lossy())
}

fn parse_kernel_version(release: &str) -> [u32; 2] {
    let mut parts = release.split(|character: char| !character.is_ascii_digit());
    std::array::from_fn(|_| parts.next().and_then(|part| part.parse().ok()).unwrap_or(0))
}

/// Makes `free` return large blocks to the kernel at once, and bounds the per-thread arenas.
pub fn configure_allocator() {
    // SAFETY: `mallopt` takes its arguments by value and is thread-safe.
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, 256 << 10);
        libc::mallopt(libc::M_ARENA_MAX, 1);
    }
}

/// Returns the allocator's free pages to the kernel.
pub fn trim_allocator() {
    // SAFETY: `malloc_trim` affects only free memory and is thread-safe.
    unsafe { libc::malloc_trim(0) };
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn kernel_version_ignores_the_suffix_of_the_release() {
        let releases = ["6.12.48+deb13-amd64", "6.17-rc1", "7.3.0", ""];
        assert_eq!(releases.map(parse_kernel_version), [[6, 12], [6, 17], [7, 3], [0, 0]]);
    }
}
