//! What the client's threads have in common.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use coldpool_linux::direct_io::DescriptorDirectory;
use coldpool_linux::process::generate_random;
use coldpool_linux::thread::Yielder;
use coldpool_linux::waker::Waker;
use parking_lot::{Condvar, Mutex, MutexGuard};

use crate::descriptor_limit::raise_descriptor_limit;
use crate::error::{Context, Error};
use crate::guest_memory::KernelHandles;
use crate::pager::Pager;
use crate::segment_table::ChecksumKey;
use crate::{FailureAction, FaultScope};

pub struct Shared {
    pub pager: Mutex<Pager>,
    pub handles: Arc<KernelHandles>,
    pub checksum_key: ChecksumKey,
    pub control_waker: Waker,
    /// Becomes readable when the fault thread must exit.
    pub shutdown_waker: Waker,
    /// Signalled when readahead work appears.
    pub readahead_condition: Condvar,
    pub is_connected: AtomicBool,
}

impl Shared {
    pub fn new(fault_scope: FaultScope, failure_action: FailureAction) -> Result<Self, Error> {
        raise_descriptor_limit();
        let checksum_key = ChecksumKey(generate_random().context("generate a checksum key")?);
        let descriptors = DescriptorDirectory::open().context("open /proc/self/fd")?;
        Ok(Self {
            pager: Mutex::new(Pager::new(checksum_key, descriptors, failure_action)),
            handles: Arc::new(KernelHandles::open(fault_scope)?),
            checksum_key,
            control_waker: Waker::new().context("create an eventfd")?,
            shutdown_waker: Waker::new().context("create an eventfd")?,
            readahead_condition: Condvar::new(),
            is_connected: AtomicBool::new(false),
        })
    }

    /// Runs one short step of background work under the lock, then hands the lock and the core to any
    /// fault that waits.
    pub fn run_step<T>(&self, yielder: &mut Yielder, step: impl FnOnce(&mut Pager) -> T) -> T {
        let mut pager = self.pager.lock();
        let result = step(&mut pager);
        self.unlock(pager);
        yielder.yield_if_due();
        result
    }

    /// Releases the lock, and wakes the control thread if the service should hear of a change.
    pub fn unlock(&self, mut pager: MutexGuard<'_, Pager>) {
        let should_wake = pager.take_wake_request();
        MutexGuard::unlock_fair(pager);
        if should_wake {
            self.control_waker.wake();
        }
    }
}
