//! Makes system calls of the test process fail, as an older kernel or a sandbox would.

use anyhow::Result;
pub use seccompiler::SeccompAction;
use seccompiler::{BpfProgram, SeccompCmpArgLen, SeccompCmpOp, SeccompCondition, SeccompFilter, SeccompRule};

pub const USERFAULTFD_IOC_NEW: u64 = 0xaa00;
pub const UFFDIO_UNREGISTER: u64 = 0x8010_aa01;
pub const UFFDIO_COPY: u64 = 0xc028_aa03;
pub const UFFDIO_MOVE: u64 = 0xc028_aa05;
pub const UFFDIO_POISON: u64 = 0xc020_aa08;
pub const UFFDIO_API: u64 = 0xc018_aa3f;

pub fn fail_with(errno: i32) -> SeccompAction {
    SeccompAction::Errno(errno.cast_unsigned())
}

/// Applies `action` to every call of system call `number`, in all threads.
pub fn filter_system_call(number: i64, action: SeccompAction) -> Result<()> {
    apply_filter(number, Vec::new(), action)
}

/// Applies `action` to every `ioctl` with this `request`, in all threads.
pub fn filter_ioctl(request: u64, action: SeccompAction) -> Result<()> {
    filter_request(libc::SYS_ioctl, request, action)
}

/// Applies `action` to every call of system call `number` whose second argument is `request`, in all threads.
pub fn filter_request(number: i64, request: u64, action: SeccompAction) -> Result<()> {
    let condition = SeccompCondition::new(1, SeccompCmpArgLen::Dword, SeccompCmpOp::Eq, request)?;
    apply_filter(number, vec![SeccompRule::new(vec![condition])?], action)
}

/// Applies `action` to every call of system call `number` in the calling thread.
pub fn filter_own_thread(number: i64, action: SeccompAction) -> Result<()> {
    Ok(seccompiler::apply_filter(&compile_filter(number, Vec::new(), action)?)?)
}

fn apply_filter(number: i64, rules: Vec<SeccompRule>, action: SeccompAction) -> Result<()> {
    Ok(seccompiler::apply_filter_all_threads(&compile_filter(number, rules, action)?)?)
}

fn compile_filter(number: i64, rules: Vec<SeccompRule>, action: SeccompAction) -> Result<BpfProgram> {
    let architecture = std::env::consts::ARCH.try_into()?;
    Ok(SeccompFilter::new([(number, rules)].into(), SeccompAction::Allow, action, architecture)?
        .try_into()?)
}

/// Makes the `userfaultfd` system call fail unless it has `UFFD_USER_MODE_ONLY`.
pub fn deny_full_userfaultfd() -> Result<()> {
    let condition = SeccompCondition::new(0, SeccompCmpArgLen::Dword, SeccompCmpOp::MaskedEq(1), 0)?;
    apply_filter(libc::SYS_userfaultfd, vec![SeccompRule::new(vec![condition])?], fail_with(libc::EPERM))
}

/// Applies `action` to every `MADV_DONTNEED` of at least `min_length` bytes, in all threads.
pub fn filter_long_discards(min_length: usize, action: SeccompAction) -> Result<()> {
    let conditions = vec![
        SeccompCondition::new(1, SeccompCmpArgLen::Qword, SeccompCmpOp::Ge, min_length as u64)?,
        SeccompCondition::new(2, SeccompCmpArgLen::Dword, SeccompCmpOp::Eq, libc::MADV_DONTNEED.try_into()?)?,
    ];
    apply_filter(libc::SYS_madvise, vec![SeccompRule::new(conditions)?], action)
}

/// Applies `action` to every `madvise` with this `advice`, in all threads.
pub fn filter_advice(advice: i32, action: SeccompAction) -> Result<()> {
    let condition = SeccompCondition::new(2, SeccompCmpArgLen::Dword, SeccompCmpOp::Eq, advice.try_into()?)?;
    apply_filter(libc::SYS_madvise, vec![SeccompRule::new(vec![condition])?], action)
}

/// Applies `action` to every `mmap` of at least `min_length` bytes that the client places, in all threads.
pub fn filter_long_placed_mappings(min_length: usize, action: SeccompAction) -> Result<()> {
    let flag = libc::MAP_FIXED_NOREPLACE.try_into()?;
    let conditions = vec![
        SeccompCondition::new(1, SeccompCmpArgLen::Qword, SeccompCmpOp::Ge, min_length as u64)?,
        SeccompCondition::new(3, SeccompCmpArgLen::Dword, SeccompCmpOp::MaskedEq(flag), flag)?,
    ];
    apply_filter(libc::SYS_mmap, vec![SeccompRule::new(conditions)?], action)
}
