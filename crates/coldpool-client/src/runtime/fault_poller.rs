//! The edge-triggered epoll set in which the fault workers wait.

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::time::Duration;

use coldpool_linux::waker::Waker;
use rustix::event::{Timespec, epoll};
use rustix::io::Errno;

use crate::error::abort_process;

/// What the fault workers wait on.
pub struct FaultPoller {
    epoll: OwnedFd,
    /// Never reset: each write is an edge.
    waker: Waker,
}

impl FaultPoller {
    pub fn new(userfaultfd: impl AsFd) -> io::Result<Self> {
        let poller = Self { epoll: epoll::create(epoll::CreateFlags::CLOEXEC)?, waker: Waker::new()? };
        for descriptor in [userfaultfd.as_fd(), poller.waker.as_fd()] {
            let flags = epoll::EventFlags::IN | epoll::EventFlags::ET;
            epoll::add(&poller.epoll, descriptor, epoll::EventData::new_u64(0), flags)?;
        }
        Ok(poller)
    }

    /// Makes one worker look for work.
    pub fn wake_worker(&self) {
        self.waker.wake();
    }

    /// Returns false after `timeout`.
    pub fn wait_for_event(&self, timeout: Option<Duration>) -> bool {
        let mut events = [std::mem::MaybeUninit::uninit(); 2];
        let timeout = timeout.and_then(|timeout| Timespec::try_from(timeout).ok());
        match epoll::wait(&self.epoll, &mut events, timeout.as_ref()) {
            Ok((events, _)) => !events.is_empty(),
            Err(Errno::INTR) => true,
            Err(errno) => abort_process(format_args!(
                "the program closed or replaced the client's descriptors: {errno}"
            )),
        }
    }
}
