//! Why a page did not return.

use rustix::io::Errno;

use crate::store::loader::LoadError;

/// Why the kernel did not map a page into a region.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum InstallError {
    /// A discard is in progress, or memory is short. No event will say when that ends.
    #[error("the kernel cannot map it now")]
    Busy,
    /// The range was unmapped or unregistered, or the process is exiting.
    #[error("it is not registered")]
    Unmapped,
    /// The fault was a late duplicate, or a discard has yet to drop the page.
    #[error("the kernel maps it already")]
    Present,
    #[error("the kernel refused to map it: {0}")]
    Refused(Errno),
}

impl From<Errno> for InstallError {
    fn from(errno: Errno) -> Self {
        match errno {
            Errno::AGAIN | Errno::NOMEM | Errno::INTR => Self::Busy,
            Errno::NOENT | Errno::SRCH => Self::Unmapped,
            Errno::EXIST => Self::Present,
            _ => Self::Refused(errno),
        }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum RestoreError {
    #[error(transparent)]
    Load(#[from] LoadError),
    #[error("a memory error has damaged it")]
    Damaged,
    #[error(transparent)]
    Install(#[from] InstallError),
}

/// The page cannot be mapped or poisoned now, and no event will say when it can.
#[derive(Debug)]
pub struct KernelBusy;
