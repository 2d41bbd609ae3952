//! The edge-triggered epoll set in which the fault workers wait.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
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
    /// `userfaultfds` has one per shard.
    pub fn new<'a>(userfaultfds: impl Iterator<Item = BorrowedFd<'a>>) -> io::Result<Self> {
        let poller = Self { epoll: epoll::create(epoll::CreateFlags::CLOEXEC)?, waker: Waker::new()? };
        let add_source = |index, descriptor: BorrowedFd<'_>| {
            epoll::add(
                &poller.epoll,
                descriptor,
                epoll::EventData::new_u64(index),
                epoll::EventFlags::IN | epoll::EventFlags::ET,
            )
        };
        (0..).zip(userfaultfds).try_for_each(|(index, descriptor)| add_source(index, descriptor))?;
        add_source(0, poller.waker.as_fd())?;
        Ok(poller)
    }

    pub fn get_waker(&self) -> BorrowedFd<'_> {
        self.waker.as_fd()
    }

    /// Makes one worker look for work.
    pub fn wake_worker(&self) {
        self.waker.wake();
    }

    /// Returns the shard at which to look for work, or `None` after `timeout`. Any other event is left to another worker.
    pub fn wait_for_event(&self, timeout: Option<Duration>) -> Option<usize> {
        let mut events = [std::mem::MaybeUninit::uninit(); 1];
        let timeout = timeout.and_then(|timeout| Timespec::try_from(timeout).ok());
        match epoll::wait(&self.epoll, &mut events, timeout.as_ref()) {
            Ok((events, _)) => events.first().and_then(|event| usize::try_from(event.data.u64()).ok()),
            Err(Errno::INTR) => Some(0),
            Err(errno) => abort_process(format_args!(
                "the program closed or replaced the client's descriptors: {errno}"
            )),
        }
    }
}
