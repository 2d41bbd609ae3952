//! Threads whose stacks are placed like every [`Mapping`]. The C library would let the kernel place them.

use std::ffi::c_void;
use std::mem::{self, MaybeUninit};
use std::sync::atomic::{AtomicPtr, Ordering};
use std::time::{Duration, Instant};
use std::{io, process, ptr, thread};

use rustix::mm::{MprotectFlags, mprotect};

use crate::mapping::{Mapping, make_room_for_thread};

type Body = Box<dyn FnOnce() + Send>;

struct UnjoinedThread {
    pthread: libc::pthread_t,
    pid: u32,
    _stack: Mapping,
    /// The link of [`DETACHED_THREADS`].
    next: AtomicPtr<UnjoinedThread>,
}

/// The threads whose handles were dropped. Each spawn frees the stacks of those that have ended.
static DETACHED_THREADS: AtomicPtr<UnjoinedThread> = AtomicPtr::new(ptr::null_mut());

/// Dropping it detaches the thread.
pub struct ThreadHandle(Option<Box<UnjoinedThread>>);

impl ThreadHandle {
    pub(super) fn spawn(stack_size: usize, body: Body) -> io::Result<Self> {
        extern "C" fn run_body(body: *mut c_void) -> *mut c_void {
            // SAFETY: `spawn` gives this thread the box.
            (unsafe { Box::from_raw(body.cast::<Body>()) })();
            ptr::null_mut()
        }
        join_detached_threads();
        let guard_size = rustix::param::page_size();
        let stack = Mapping::new(guard_size + stack_size)?;
        stack.set_huge_pages(false);
        let addresses = stack.get_addresses();
        // SAFETY: nothing uses the stack yet.
        unsafe { mprotect(addresses.start as _, guard_size, MprotectFlags::empty()) }?;
        make_room_for_thread()?;
        let (mut attributes, mut pthread) = (MaybeUninit::uninit(), 0);
        let (attributes, body) = (attributes.as_mut_ptr(), Box::into_raw(Box::new(body)));
        // SAFETY: the stack stays mapped until the thread is joined, and `body` has one owner in either case.
        unsafe {
            libc::pthread_attr_init(attributes);
            let stack_start = addresses.start + guard_size;
            libc::pthread_attr_setstack(attributes, stack_start as _, addresses.end - stack_start);
            let errno = libc::pthread_create(&raw mut pthread, attributes, run_body, body.cast());
            libc::pthread_attr_destroy(attributes);
            if errno != 0 {
                drop(Box::from_raw(body));
                return Err(io::Error::from_raw_os_error(errno));
            }
        }
        Ok(Self(Some(Box::new(UnjoinedThread {
            pthread,
            pid: process::id(),
            _stack: stack,
            next: AtomicPtr::default(),
        }))))
    }

    /// Returns whether the thread has ended.
    pub fn try_join(&mut self) -> bool {
        self.join_with(libc::pthread_tryjoin_np)
    }

    /// Waits until the thread has ended.
    pub fn join(&mut self) {
        self.join_with(libc::pthread_join);
    }

    /// Returns whether the thread has ended within `timeout`.
    pub fn join_within(&mut self, timeout: Duration) -> bool {
        let start_time = Instant::now();
        while !self.try_join() && start_time.elapsed() < timeout {
            thread::sleep(Duration::from_micros(100) + start_time.elapsed() / 8);
        }
        self.try_join()
    }

    pub(super) fn detach(&mut self) {
        drop(Self(self.0.take()));
    }

    fn join_with(&mut self, join: unsafe extern "C" fn(libc::pthread_t, *mut *mut c_void) -> i32) -> bool {
        // A forked child has the handle, but not the thread.
        mem::forget(self.0.take_if(|thread| thread.pid != process::id()));
        // SAFETY: this value owns the thread, and forgets it after the one join that succeeds.
        self.0.take_if(|thread| unsafe { join(thread.pthread, ptr::null_mut()) } == 0);
        self.0.is_none()
    }
}

impl Drop for ThreadHandle {
    fn drop(&mut self) {
        let Some(thread) = self.0.take().map(Box::into_raw) else { return };
        let _ = DETACHED_THREADS.fetch_update(Ordering::Release, Ordering::Relaxed, |next| {
            // SAFETY: no other thread sees the box before the update succeeds.
            unsafe { (*thread).next = next.into() };
            Some(thread)
        });
    }
}

fn join_detached_threads() {
    let mut next = DETACHED_THREADS.swap(ptr::null_mut(), Ordering::Acquire);
    while !next.is_null() {
        // SAFETY: the swap made this thread the owner of the list, whose entries are boxes.
        let thread = unsafe { Box::from_raw(next) };
        next = thread.next.load(Ordering::Relaxed);
        ThreadHandle(Some(thread)).try_join();
    }
}
