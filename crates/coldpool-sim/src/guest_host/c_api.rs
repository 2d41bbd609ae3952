//! A client from a `libcoldpool.so` that is loaded at run time, so that it can be of another release.

#![allow(unsafe_code)]

use std::ffi::{CString, c_char, c_int, c_void};
use std::ops::Range;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::time::Duration;
use std::{io, ptr};

use anyhow::{Context, Result};
use coldpool_sim::GuestMemory;
use libloading::Library;

type Connect = unsafe extern "C" fn(*const c_char, *const c_char, *mut *mut c_void) -> c_int;
type RegisterRegion = unsafe extern "C" fn(*mut c_void, usize, usize) -> c_int;
type SetIdleThreshold = unsafe extern "C" fn(*mut c_void, u32) -> c_int;
type EvictRange = unsafe extern "C" fn(*mut c_void, usize, usize, u32) -> i64;

/// It is never closed, and its library is never unloaded.
pub struct LibraryClient {
    library: &'static Library,
    client: *mut c_void,
    region: Range<usize>,
}

impl LibraryClient {
    /// Connects, and registers the first `page_count` pages of `memory`.
    pub fn attach(
        library_path: &Path,
        socket_path: &Path,
        name: &str,
        memory: &GuestMemory,
        page_count: usize,
    ) -> Result<Self> {
        let (socket_path, name) = (CString::new(socket_path.as_os_str().as_bytes())?, CString::new(name)?);
        let (mut client, region) = (ptr::null_mut(), memory.get_addresses(0..page_count));
        // SAFETY: every release of the library has the signatures of `coldpool.h`, and the strings outlive the
        // call. Guest memory is never unmapped, remapped or locked.
        unsafe {
            let library = &*Box::leak(Box::new(Library::new(library_path)?));
            let connect = library.get::<Connect>(b"coldpool_connect")?;
            check_result(connect(socket_path.as_ptr(), name.as_ptr(), &raw mut client).into())
                .context("coldpool_connect")?;
            let register_region = library.get::<RegisterRegion>(b"coldpool_register_region")?;
            check_result(register_region(client, region.start, region.len()).into())
                .context("coldpool_register_region")?;
            Ok(Self { library, client, region })
        }
    }

    pub fn set_idle_threshold(&self, threshold: Duration) -> Result<()> {
        let milliseconds = threshold.as_millis().try_into()?;
        // SAFETY: the signature is that of `coldpool.h`, and the client is open.
        let result = unsafe {
            self.library.get::<SetIdleThreshold>(b"coldpool_set_idle_threshold")?(self.client, milliseconds)
        };
        check_result(result.into()).context("coldpool_set_idle_threshold")
    }

    pub fn evict_region(&self, timeout: Duration) -> Result<()> {
        let (Self { library, client, region }, milliseconds) = (self, timeout.as_millis().try_into()?);
        // SAFETY: the signature is that of `coldpool.h`, and the client is open and manages the region.
        let result = unsafe {
            library.get::<EvictRange>(b"coldpool_evict_range")?(
                *client,
                region.start,
                region.len(),
                milliseconds,
            )
        };
        check_result(result).context("coldpool_evict_range")
    }
}

fn check_result(result: i64) -> Result<()> {
    if result < 0 { Err(io::Error::from_raw_os_error((-result).try_into()?).into()) } else { Ok(()) }
}
