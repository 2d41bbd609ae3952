//! Decides from the kernel's version whether memory may be pooled, and which calls to avoid.

pub mod bugs;
mod version;

use std::ops::Range;
use std::sync::LazyLock;
use std::{env, fmt, iter};

use self::bugs::{ALL_BUGS, Bug, Guard, UNPINNED_NESTED_PAGES};
pub use self::version::Version;
use crate::HUGE_PAGE_SIZE;

pub const MIN_VERSION: Version = Version::new(6, 12, 0);
/// Replaces the version from `uname`, for a vendor's kernel that has the fixes of a later upstream release.
pub const VERSION_VARIABLE: &str = "COLDPOOL_KERNEL_VERSION";

/// Returns the running kernel, which is examined once.
pub fn get_kernel() -> Kernel {
    static KERNEL: LazyLock<Kernel> = LazyLock::new(|| {
        let names = rustix::system::uname();
        Kernel(match env::var_os(VERSION_VARIABLE) {
            Some(text) => Version::parse(&text.to_string_lossy()),
            None => {
                Version::from_uname(&names.release().to_string_lossy(), &names.version().to_string_lossy())
            }
        })
    });
    *KERNEL
}

/// Divides `addresses` into the ranges of consecutive calls: one, unless the kernel has `bug`, which only a call
/// that covers a whole huge page can reach. An empty range stays, so that the kernel decides its result.
pub(crate) fn split_to_avoid(bug: &Bug, addresses: Range<usize>) -> impl Iterator<Item = Range<usize>> {
    let max_length = if get_kernel().has_bug(bug) { HUGE_PAGE_SIZE / 2 } else { usize::MAX };
    let end = addresses.end;
    let get_part = move |start: usize| start..end.min(start.saturating_add(max_length));
    iter::successors(Some(get_part(addresses.start)), move |part| {
        (part.end < end).then(|| get_part(part.end))
    })
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Kernel(Version);

/// Why memory is not pooled on a kernel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum UnsafeKernel {
    #[error("{0} is too old; Linux {MIN_VERSION} or later is required")]
    TooOld(Kernel),
    #[error("on {kernel}, {} ({}); Linux {fixed_in} fixes that{}", bug.effect, bug.reference, get_advice(bug))]
    Bug { kernel: Kernel, bug: &'static Bug, fixed_in: Version },
}

fn get_advice(bug: &Bug) -> String {
    match bug.guard {
        Guard::Decline => String::new(),
        Guard::Restrict(restriction) => format!(". Until then, {restriction}"),
    }
}

impl Kernel {
    pub fn has_bug(self, bug: &Bug) -> bool {
        bug.find_fix(self.0).is_some()
    }

    /// Returns the bugs of this kernel, each with the nearest release that fixes it.
    pub fn iterate_bugs(self) -> impl Iterator<Item = (&'static Bug, Version)> {
        ALL_BUGS.into_iter().filter_map(move |bug| Some((bug, bug.find_fix(self.0)?)))
    }

    /// Fails if no memory may be pooled. Of several bugs, the error names the one that was fixed last.
    pub fn check_pooling(self) -> Result<(), UnsafeKernel> {
        if self.0 < MIN_VERSION {
            return Err(UnsafeKernel::TooOld(self));
        }
        self.check_bugs(|bug| bug.guard == Guard::Decline)
    }

    /// Returns the nearest release, from this one on, that passes [`Self::check_pooling`].
    pub fn find_poolable_version(self) -> Version {
        match self.check_pooling() {
            Ok(()) => self.0,
            Err(UnsafeKernel::TooOld(_)) => Self(MIN_VERSION).find_poolable_version(),
            Err(UnsafeKernel::Bug { fixed_in, .. }) => Self(fixed_in).find_poolable_version(),
        }
    }

    /// Fails if a VM that is offered VMX or SVM may not be pooled.
    pub fn check_nested_virtualization(self) -> Result<(), UnsafeKernel> {
        self.check_pooling()?;
        self.check_bugs(|bug| *bug == UNPINNED_NESTED_PAGES)
    }

    fn check_bugs(self, is_relevant: impl Fn(&Bug) -> bool) -> Result<(), UnsafeKernel> {
        let bugs = self.iterate_bugs().filter(|(bug, _)| is_relevant(bug));
        bugs.max_by_key(|(_, fixed_in)| *fixed_in)
            .map_or(Ok(()), |(bug, fixed_in)| Err(UnsafeKernel::Bug { kernel: self, bug, fixed_in }))
    }
}

impl fmt::Display for Kernel {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Linux {}", self.0)
    }
}

#[cfg(test)]
mod tests {
    use super::bugs::{PAGE_TABLE_RECLAIM_FLUSH, SPLIT_LIVELOCK, WHOLE_MOVE_DURING_MIGRATION};
    use super::*;

    fn parse_kernel(text: &str) -> Kernel {
        Kernel(Version::parse(text))
    }

    #[test]
    fn declined_kernel_is_told_a_release_that_pools() {
        for (version, expected_fix) in [
            ("6.12.19", "6.12.43"),
            ("6.12.42", "6.12.43"),
            ("6.13.12", "6.17"),
            ("6.15.5", "6.17"),
            ("6.16.1", "6.16.2"),
            ("6.17-rc1", "6.17"),
        ] {
            let error = parse_kernel(version).check_pooling().unwrap_err().to_string();
            assert!(error.ends_with(&format!("Linux {expected_fix} fixes that")), "{error}");
            assert_eq!(parse_kernel(expected_fix).check_pooling(), Ok(()));
        }
    }

    #[test]
    fn kernel_before_the_minimum_is_declined() {
        for kernel in ["6.8.12", "6.11.11", "6.12-rc7", "unknown"].map(parse_kernel) {
            assert_eq!(kernel.check_pooling(), Err(UnsafeKernel::TooOld(kernel)));
        }
    }

    #[test]
    fn backport_fixes_only_its_own_series() {
        for (bug, affected_versions, fixed_versions) in [
            (&SPLIT_LIVELOCK, ["6.12.117", "7.2.12", "7.3.3"], ["6.12.118", "7.3.4", "7.4"]),
            (&PAGE_TABLE_RECLAIM_FLUSH, ["7.0-rc1", "7.0.14", "7.1.8"], ["6.19.6", "7.1.9", "7.2"]),
            (&WHOLE_MOVE_DURING_MIGRATION, ["6.12.124", "7.0", "7.2-rc3"], ["7.2", "7.2.6", "8.0"]),
        ] {
            assert_eq!(affected_versions.map(|text| parse_kernel(text).has_bug(bug)), [true; 3], "{bug:?}");
            assert_eq!(fixed_versions.map(|text| parse_kernel(text).has_bug(bug)), [false; 3], "{bug:?}");
        }
    }
}
