//! Reasons, invisible in the memory map, for which addresses must stay out of the pool.

use std::ops::Range;
use std::os::fd::{BorrowedFd, RawFd};

#[derive(Clone, PartialEq)]
pub struct Restriction {
    pub addresses: Range<usize>,
    pub reason: String,
    /// The restriction ends when the program closes this descriptor. Without one, it never ends.
    pub descriptor: Option<DescriptorIdentity>,
}

impl Restriction {
    pub fn is_active(&self) -> bool {
        self.descriptor.is_none_or(|identity| DescriptorIdentity::read(identity.number) == Some(identity))
    }
}

#[derive(Clone, Copy, PartialEq)]
pub struct DescriptorIdentity {
    number: RawFd,
    device_number: u64,
    inode_number: u64,
}

impl DescriptorIdentity {
    /// Returns `None` unless `number` is an open descriptor.
    pub fn read(number: RawFd) -> Option<Self> {
        // SAFETY: the descriptor is only queried, which fails without an effect if it is closed.
        let descriptor = (number >= 0).then(|| unsafe { BorrowedFd::borrow_raw(number) })?;
        let status = rustix::fs::fstat(descriptor).ok()?;
        Some(Self { number, device_number: status.st_dev, inode_number: status.st_ino })
    }
}
