//! Splits what a partial discard has left of a huge page. It keeps all 2 MiB allocated, and looks like base pages.

use coldpool_linux::mapping::advise;
use rustix::mm::Advice;

use super::guest_memory::GuestMemory;
use crate::addresses::Addresses;

/// A failure of another process can fall into an attempt, but rarely into so many.
const MAX_ATTEMPT_COUNT: usize = 8;
/// The kernel counts no failure if it skips a page that is locked at that moment.
const MIN_SUCCESS_COUNT: usize = 2;

impl GuestMemory {
    /// Splits every huge page of which `chunk` maps only a part. Returns false if one may remain, as while any of
    /// its pages is pinned.
    pub fn split_remainders(&self, chunk: &Addresses) -> bool {
        let read_counter = || self.handles.split_failure_counter.as_ref()?.read_digits();
        let split = |_: &usize| {
            let initial_digits = read_counter();
            // SAFETY: the advice does not change the content of memory.
            let _ = unsafe { advise(chunk.clone(), Advice::LinuxCold) };
            read_counter() == initial_digits
        };
        (0..MAX_ATTEMPT_COUNT).filter(split).nth(MIN_SUCCESS_COUNT - 1).is_some()
    }
}
