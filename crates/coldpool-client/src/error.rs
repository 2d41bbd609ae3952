//! Errors of the client's public operations.

use std::io;
use std::ops::Range;
use std::path::PathBuf;

use coldpool_linux::kernel::UnsafeKernel;
use coldpool_linux::memory_map::UnsupportedMapping;
use coldpool_linux::userfaultfd::OpenError;
use coldpool_protocol::{Refusal, RefusalReason};
use rustix::io::Errno;

use crate::addresses::{MAX_REGION_BYTES, MAX_REGIONS, MAX_SHARD_COUNT};
pub use crate::standard_error::print_error;
use crate::standard_error::{format_line, write_line};

/// What happens after a page that cannot be restored has been reported on standard error.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum FailureAction {
    /// Every access to the page raises `SIGBUS`.
    #[default]
    RaiseSigbus,
    /// The process is killed, for programs that might survive `SIGBUS`.
    TerminateProcess,
}

#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    #[error(transparent)]
    Userfaultfd(#[from] OpenError),
    #[error(transparent)]
    Kernel(#[from] UnsafeKernel),
    #[error("the host's page size is {0} bytes; 4096 is required")]
    PageSize(usize),
    #[error("cannot connect to {}: {cause}", path.display())]
    Connect { path: PathBuf, cause: io::Error },
    #[error("the service is down or does not answer")]
    NotConnected,
    #[error("the service refused: {0}")]
    Refused(#[from] Refusal),
    #[error("range {0:#x?} is empty or not aligned to 4096 bytes")]
    Unaligned(Range<usize>),
    #[error("range {addresses:#x?} cannot be pooled: {cause}")]
    Unsupported { addresses: Range<usize>, cause: UnsupportedMapping },
    #[error("range {0:#x?} overlaps a registered region")]
    Overlap(Range<usize>),
    #[error("range {0:#x?} is not within registered regions")]
    NotRegistered(Range<usize>),
    #[error("range {0:#x?} is not exactly one registered region")]
    NotRegion(Range<usize>),
    #[error("a client manages at most {MAX_REGIONS} regions and {MAX_REGION_BYTES} bytes")]
    RegionLimit,
    #[error("neither the budget nor spill space covers {bytes} more bytes: {cause}")]
    Uncovered { bytes: usize, cause: io::Error },
    #[error("the budget has no capacity to restore {0} bytes")]
    OutOfMemory(usize),
    #[error("the page at {0:#x} cannot be restored")]
    Unrestorable(usize),
    #[error("COLDPOOL_SHARDS is {0:?}; it must be a number from 1 to {MAX_SHARD_COUNT}")]
    ShardCount(std::ffi::OsString),
    #[error("the registration was cancelled")]
    Cancelled,
    #[error("the client belongs to the parent of this forked process")]
    Forked,
    #[error("cannot {operation}: {cause}")]
    System { operation: &'static str, cause: io::Error },
}

impl Error {
    /// Whether a registration failed because the budget, a quota or the spill disk has no capacity.
    pub fn is_out_of_capacity(&self) -> bool {
        matches!(self, Self::Uncovered { .. })
            || matches!(self, Self::Refused(refusal) if refusal.reason.is_out_of_capacity())
    }

    /// The positive errno that the C API reports for this error.
    pub fn get_errno(&self) -> i32 {
        let errno = match self {
            // `ENOENT` means that the service is down, and here `/proc` is missing.
            Self::System { cause, .. } if cause.kind() == io::ErrorKind::NotFound => Errno::NOTSUP,
            Self::Connect { cause, .. } | Self::System { cause, .. } => {
                Errno::from_io_error(cause).unwrap_or(Errno::IO)
            }
            Self::Userfaultfd(OpenError::Denied { .. }) => Errno::PERM,
            Self::Userfaultfd(OpenError::MissingFeature(_)) | Self::Kernel(_) | Self::PageSize(_) => {
                Errno::NOTSUP
            }
            Self::NotConnected => Errno::NOTCONN,
            Self::Refused(refusal) => match refusal.reason {
                RefusalReason::Budget | RefusalReason::Quota => Errno::NOMEM,
                RefusalReason::Permission | RefusalReason::DomainRemoved => Errno::ACCESS,
                RefusalReason::Descriptors => Errno::MFILE,
                RefusalReason::Protocol => Errno::PROTO,
                RefusalReason::EvictionOff | RefusalReason::Internal => Errno::IO,
            },
            Self::ShardCount(_)
            | Self::Unaligned(_)
            | Self::Unsupported { .. }
            | Self::NotRegistered(_)
            | Self::NotRegion(_) => Errno::INVAL,
            Self::Overlap(_) => Errno::EXIST,
            Self::RegionLimit => Errno::TOOBIG,
            Self::Uncovered { .. } | Self::OutOfMemory(_) => Errno::NOMEM,
            Self::Unrestorable(_) => Errno::IO,
            Self::Cancelled => Errno::CANCELED,
            Self::Forked => Errno::CHILD,
        };
        errno.raw_os_error()
    }
}

/// Names the operation that a failed system call was part of.
pub(crate) trait Context<T> {
    fn context(self, operation: &'static str) -> Result<T, Error>;
}

impl<T, E: Into<io::Error>> Context<T> for Result<T, E> {
    fn context(self, operation: &'static str) -> Result<T, Error> {
        self.map_err(|cause| Error::System { operation, cause: cause.into() })
    }
}

/// Stops the process when continuing could show the guest wrong bytes.
pub(crate) fn abort_process(message: impl std::fmt::Display) -> ! {
    // No thread starts for this line, since a filter that kills threads can be the cause.
    write_line(&format_line(format_args!("{message}; aborting")));
    std::process::abort()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_missing_proc_file_does_not_pass_for_a_missing_service() {
        let error = Err::<(), _>(Errno::NOENT).context("open /proc/self/fd").unwrap_err();
        assert_eq!(error.get_errno(), Errno::NOTSUP.raw_os_error());
    }
}
