//! Reasons, invisible in the memory map, for which addresses must stay out of the pool.

use std::ops::Range;
use std::os::fd::{BorrowedFd, RawFd};
use std::sync::Arc;

use crate::open_file::OpenFileMonitor;

#[derive(Clone, PartialEq)]
pub struct Restriction {
    pub addresses: Range<usize>,
    pub reason: String,
    /// The restriction ends when the program closes this descriptor. Without one, it never ends.
    pub descriptor: Option<DescriptorIdentity>,
}

impl Restriction {
    pub fn for_mutex(addresses: Range<usize>) -> Self {
        Self {
            addresses,
            reason: "the page holds a robust or priority-inheritance mutex".into(),
            descriptor: None,
        }
    }

    pub fn is_active(&self) -> bool {
        self.descriptor.as_ref().is_none_or(DescriptorIdentity::is_open)
    }
}

#[derive(Clone, PartialEq)]
pub struct DescriptorIdentity {
    number: RawFd,
    device_number: u64,
    inode_number: u64,
    /// Also follows the duplicates of the descriptor.
    monitor: Option<Arc<OpenFileMonitor>>,
}

impl DescriptorIdentity {
    /// Returns `None` unless `number` is an open descriptor.
    pub fn read(number: RawFd) -> Option<Self> {
        // SAFETY: the descriptor is only queried, which fails without an effect if it is closed.
        let descriptor = (number >= 0).then(|| unsafe { BorrowedFd::borrow_raw(number) })?;
        let status = rustix::fs::fstat(descriptor).ok()?;
        Some(Self { number, device_number: status.st_dev, inode_number: status.st_ino, monitor: None })
    }

    /// Like [`Self::read`], for a file that is readable and that opening once more leaves unchanged.
    pub fn read_with_duplicates(number: RawFd) -> Option<Self> {
        let identity = Self::read(number)?;
        Some(Self { monitor: OpenFileMonitor::start(number).map(Arc::new), ..identity })
    }

    fn is_open(&self) -> bool {
        let has_same_file = |other: Self| {
            (other.device_number, other.inode_number) == (self.device_number, self.inode_number)
        };
        (self.monitor.as_deref().and_then(OpenFileMonitor::is_open))
            .unwrap_or_else(|| Self::read(self.number).is_some_and(has_same_file))
    }
}
