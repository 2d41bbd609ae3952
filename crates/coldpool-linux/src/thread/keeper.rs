//! The thread that holds files in a descriptor table of its own.

use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};
use std::{io, iter};

use rustix::process::Pid;

use super::spawn_critical_thread;

/// Keeps files open even if the host program closes every descriptor of the process.
///
/// A parked thread holds the files in a descriptor table of its own until this value is dropped.
pub struct DescriptorKeeper {
    tasks: mpsc::Sender<Box<dyn FnOnce() + Send>>,
    thread_id: Pid,
}

impl DescriptorKeeper {
    /// The thread also holds `release_pipe`, to which it writes a byte unless it is killed. An error writes one too.
    /// It calls `check` every `interval`, under the conditions of [`Self::submit_task`].
    pub fn spawn(
        thread_name: &str,
        descriptors: &[BorrowedFd<'_>],
        release_pipe: Option<OwnedFd>,
        (interval, check): (Duration, impl Fn() + Send + 'static),
    ) -> io::Result<Self> {
        let pipe_number = release_pipe.as_ref().map(AsRawFd::as_raw_fd);
        let mut numbers: Vec<_> =
            descriptors.iter().map(AsRawFd::as_raw_fd).chain(pipe_number).map(i32::cast_unsigned).collect();
        numbers.sort_unstable();
        let (result_sender, result_receiver) = mpsc::channel();
        let (tasks, task_receiver) = mpsc::channel::<Box<dyn FnOnce() + Send>>();
        let spawn_result = spawn_critical_thread(thread_name, move || {
            let close_range = |first: u32, last: u32| {
                // SAFETY: UNSHARE gives this thread a private table first, and the thread uses no descriptor.
                match unsafe { libc::syscall(libc::SYS_close_range, first, last, libc::CLOSE_RANGE_UNSHARE) }
                {
                    0 => Ok(()),
                    _ => Err(io::Error::last_os_error()),
                }
            };
            // The highest range comes first, so that the kernel does not copy it into the new table.
            let starts = iter::once(0).chain(numbers.iter().map(|number| number + 1)).collect::<Vec<_>>();
            let gaps = starts.into_iter().zip([numbers, vec![u32::MAX]].concat());
            let result = gaps
                .rev()
                .filter(|(start, end)| start < end)
                .try_for_each(|(start, end)| close_range(start, end - 1));
            let pipe_number = pipe_number.filter(|_| result.is_ok());
            let _ = result_sender.send(result.map(|()| rustix::thread::gettid()));
            let mut check_time = Instant::now() + interval;
            loop {
                match task_receiver.recv_timeout(check_time.saturating_duration_since(Instant::now())) {
                    Ok(task) => task(),
                    Err(RecvTimeoutError::Timeout) => {
                        check();
                        check_time = Instant::now() + interval;
                    }
                    Err(RecvTimeoutError::Disconnected) => break,
                }
            }
            // SAFETY: the pipe is open in the table of this thread.
            let _ =
                pipe_number.map(|number| rustix::io::write(unsafe { BorrowedFd::borrow_raw(number) }, &[0]));
        });
        let result = spawn_result.and_then(|_| result_receiver.recv().map_err(io::Error::other)?);
        if let (Err(_), Some(pipe)) = (&result, release_pipe) {
            let _ = rustix::io::write(pipe, &[0]);
        }
        result.map(|thread_id| Self { tasks, thread_id })
    }

    pub fn get_thread_id(&self) -> Pid {
        self.thread_id
    }

    /// Makes the thread call `task`, which must neither use nor close any other descriptor than the kept ones.
    pub fn submit_task(&self, task: impl FnOnce() + Send + 'static) {
        let _ = self.tasks.send(Box::new(task));
    }
}
