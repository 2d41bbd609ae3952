//! Whether the spill disk works: its last error, and the calls that it has yet to answer.

use std::time::{Duration, Instant};

use coldpool_protocol::SpillPolicy;

use super::account::Account;
use crate::allowance::SpillStatus;

pub const UNPINNED_IO_MESSAGE: &str = "direct I/O that does not pin pages prevents spilling";
/// A disk that takes longer for one call counts as failed until it answers again.
const DISK_TIMEOUT: Duration = Duration::from_secs(2);
/// How soon a full or failed disk is tried again.
const DISK_RETRY_INTERVAL: Duration = Duration::from_secs(5);
/// Each abandoned call keeps a thread, a buffer and the slots of a batch.
const MAX_ABANDONED_CALLS: usize = 2;

/// The number of a file system, if it is known.
pub type Device = Option<u64>;

#[derive(Default)]
pub struct DiskMonitor {
    policy: Option<SpillPolicy>,
    /// Why there is no spill file, or why the status is `Full` or `Failed`.
    error: String,
    retry_time: Option<Instant>,
    /// Set while the spill thread waits for the disk.
    call_start_time: Option<Instant>,
    /// The file system of that call.
    call_device: Device,
    /// The same for each earlier spill thread whose call still hangs.
    abandoned_devices: Vec<Device>,
    /// When the latest of those calls began.
    abandoned_call_time: Option<Instant>,
}

impl DiskMonitor {
    pub fn get_policy(&self) -> Option<SpillPolicy> {
        self.policy
    }

    pub fn set_policy(&mut self, policy: SpillPolicy) {
        self.policy = Some(policy);
    }

    /// Records why the client has got no spill file.
    pub fn record_missing_file(&mut self, error: String) {
        self.error = error;
    }

    pub(super) fn set_status(&mut self, account: &mut Account, status: SpillStatus, error: String) {
        account.allowance.set_spill_status(status);
        account.mark_changed();
        self.error = error;
        self.retry_time = (status != SpillStatus::Usable).then(|| account.get_time() + DISK_RETRY_INTERVAL);
    }

    pub(super) fn get_retry_time(&self) -> Option<Instant> {
        self.retry_time
    }

    pub(super) fn describe_missing_space(&self, account: &Account) -> String {
        match account.allowance.get_spill_status() {
            _ if account.allowance.has_unpinned_io() => UNPINNED_IO_MESSAGE.to_owned(),
            SpillStatus::Absent if self.error.is_empty() => "the service has no --spill-dir".to_owned(),
            SpillStatus::Usable => "no resident page can be spilled".to_owned(),
            SpillStatus::Failed => format!("the spill disk has failed: {}", self.error),
            SpillStatus::Absent | SpillStatus::Full => self.error.clone(),
        }
    }

    /// `start_time` identifies the call.
    pub fn begin_call(&mut self, device: Device, start_time: Instant) {
        (self.call_start_time, self.call_device) = (Some(start_time), device);
    }

    /// Returns false if the call has been abandoned meanwhile.
    pub fn end_call(&mut self, device: Device, start_time: Instant) -> bool {
        if self.call_start_time.take_if(|time| *time == start_time).is_some() {
            return true;
        }
        let index = self.abandoned_devices.iter().position(|other| *other == device);
        self.abandoned_devices.swap_remove(index.expect("an abandoned call is listed"));
        false
    }

    /// When the present call, or else one that starts at `next_call_time`, will count as hung.
    pub(super) fn get_call_deadline(
        &self,
        account: &Account,
        next_call_time: Option<Instant>,
    ) -> Option<Instant> {
        let start_time = self.call_start_time.or(next_call_time)?;
        (account.allowance.get_spill_status() != SpillStatus::Failed).then_some(start_time + DISK_TIMEOUT)
    }

    /// Marks a disk that hangs as failed. The spill thread tests it as soon as the call returns.
    pub(super) fn check_timeout(&mut self, account: &mut Account) {
        if self.get_call_deadline(account, None).is_some_and(|deadline| deadline <= account.get_time()) {
            self.set_status(account, SpillStatus::Failed, format!("no answer within {DISK_TIMEOUT:?}"));
            self.retry_time = Some(account.get_time());
        }
    }

    fn is_call_overdue(&self, now: Instant) -> bool {
        self.call_start_time.is_some_and(|time| time + DISK_TIMEOUT <= now)
    }

    pub(super) fn has_hanging_call(&self, now: Instant) -> bool {
        self.is_call_overdue(now) || !self.abandoned_devices.is_empty()
    }

    /// Whether the present call hangs, and `get_offered_device` returns another file system that could take over.
    pub(super) fn should_abandon_call(
        &self,
        account: &Account,
        get_offered_device: impl FnOnce() -> Option<Device>,
    ) -> bool {
        account.allowance.get_spill_status() == SpillStatus::Failed
            && self.is_call_overdue(account.get_time())
            && self.abandoned_devices.len() < MAX_ABANDONED_CALLS
            && get_offered_device().is_some_and(|device| device != self.call_device)
    }

    pub fn abandon_call(&mut self) {
        self.abandoned_call_time = self.call_start_time.take();
        self.abandoned_devices.push(self.call_device);
    }

    pub fn has_abandoned_call(&self, device: Device) -> bool {
        self.abandoned_devices.contains(&device)
    }

    /// When the call began that keeps the spill file from being written. After a failed move, that is an abandoned one.
    pub fn get_blocking_call_time(&self, is_spill_device: impl Fn(Device) -> bool) -> Option<Instant> {
        if self.abandoned_devices.iter().copied().any(is_spill_device) {
            self.abandoned_call_time
        } else {
            self.call_start_time
        }
    }
}
