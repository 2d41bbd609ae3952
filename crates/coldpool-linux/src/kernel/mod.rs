//! Decides from the kernel's version and its vendor's build number whether memory may be pooled, and which calls to avoid.

pub mod bugs;
mod vendors;
mod version;

use std::ops::Range;
use std::sync::LazyLock;
use std::{env, fmt, iter};

use self::bugs::{ALL_BUGS, Bug, Guard, UNPINNED_NESTED_PAGES};
use self::vendors::VendorBuild;
pub use self::version::Version;
use crate::HUGE_PAGE_SIZE;

pub const MIN_VERSION: Version = Version::new(6, 12, 0);
/// Replaces the output of `uname -r`, for a vendor's kernel that has the fixes of a later upstream release.
pub const VERSION_VARIABLE: &str = "COLDPOOL_KERNEL_VERSION";

/// Returns the running kernel, which is examined once.
pub fn get_kernel() -> Kernel {
    static KERNEL: LazyLock<Kernel> = LazyLock::new(|| {
        let names = rustix::system::uname();
        match env::var_os(VERSION_VARIABLE) {
            Some(text) => Kernel::from_uname(&text.to_string_lossy(), ""),
            None => {
                Kernel::from_uname(&names.release().to_string_lossy(), &names.version().to_string_lossy())
            }
        }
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
pub struct Kernel {
    version: Version,
    /// `None` unless the vendor is known.
    build: Option<VendorBuild>,
}

/// Why memory is not pooled on a kernel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum UnsafeKernel {
    #[error("{0} is too old; Linux {MIN_VERSION} or later is required")]
    TooOld(Kernel),
    #[error("on {kernel}, {} ({}); {fixed_in} fixes that{}", bug.effect, bug.reference, get_advice(bug))]
    Bug { kernel: Kernel, bug: &'static Bug, fixed_in: Kernel },
}

fn get_advice(bug: &Bug) -> String {
    match bug.guard {
        Guard::Decline => String::new(),
        Guard::Restrict(restriction) => format!(". Until then, {restriction}"),
    }
}

impl Kernel {
    /// Takes the output of `uname -r` and `uname -v`.
    fn from_uname(release: &str, build: &str) -> Self {
        Self { version: Version::from_uname(release, build), build: VendorBuild::parse(release) }
    }

    /// If this kernel has `bug`, returns the nearest one that does not: of its vendor, or else upstream.
    fn find_fix(self, bug: &Bug) -> Option<Self> {
        let version = bug.find_fix(self.version)?;
        match self.build.and_then(|build| Some((build, build.find_fix(bug)?))) {
            Some((build, fix)) => (build.number < fix.number).then_some(Self { build: Some(fix), ..self }),
            None => Some(Self { version, build: None }),
        }
    }

    pub fn has_bug(self, bug: &Bug) -> bool {
        self.find_fix(bug).is_some()
    }

    /// Returns the bugs of this kernel, each with the nearest release that fixes it.
    pub fn iterate_bugs(self) -> impl Iterator<Item = (&'static Bug, Self)> {
        ALL_BUGS.into_iter().filter_map(move |bug| Some((bug, self.find_fix(bug)?)))
    }

    /// Fails if no memory may be pooled. Of several bugs, the error names the one that was fixed last.
    pub fn check_pooling(self) -> Result<(), UnsafeKernel> {
        if self.version < MIN_VERSION {
            return Err(UnsafeKernel::TooOld(self));
        }
        self.check_bugs(|bug| bug.guard == Guard::Decline)
    }

    /// Returns the nearest release, from this one on, that passes [`Self::check_pooling`].
    pub fn find_poolable_kernel(self) -> Self {
        match self.check_pooling() {
            Ok(()) => self,
            Err(UnsafeKernel::TooOld(_)) => Self { version: MIN_VERSION, build: None }.find_poolable_kernel(),
            Err(UnsafeKernel::Bug { fixed_in, .. }) => fixed_in.find_poolable_kernel(),
        }
    }

    /// Fails if a VM that is offered VMX or SVM may not be pooled.
    pub fn check_nested_virtualization(self) -> Result<(), UnsafeKernel> {
        self.check_pooling()?;
        self.check_bugs(|bug| *bug == UNPINNED_NESTED_PAGES)
    }

    fn check_bugs(self, is_relevant: impl Fn(&Bug) -> bool) -> Result<(), UnsafeKernel> {
        let bugs = self.iterate_bugs().filter(|(bug, _)| is_relevant(bug));
        bugs.max_by_key(|(_, fixed_in)| (fixed_in.version, fixed_in.build.map(|build| build.number)))
            .map_or(Ok(()), |(bug, fixed_in)| Err(UnsafeKernel::Bug { kernel: self, bug, fixed_in }))
    }
}

impl fmt::Display for Kernel {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Linux {}", self.version)?;
        self.build
            .map_or(Ok(()), |build| write!(formatter, " ({} build {})", build.vendor.name, build.number))
    }
}

#[cfg(test)]
mod tests {
    use super::bugs::{PAGE_TABLE_RECLAIM_FLUSH, SPLIT_LIVELOCK, WHOLE_MOVE_DURING_MIGRATION};
    use super::*;

    fn parse_kernel(text: &str) -> Kernel {
        Kernel::from_uname(text, "")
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
    fn vendor_kernel_has_the_bugs_that_its_build_has_not_fixed() {
        const RHEL_BUGS: &[&str] = &["commit 4165b7d1c45c", "CVE-2026-99919"];
        for (release, build, expected_references) in [
            ("6.12.0-264.9.1.el10_3.x86_64", "#1 SMP PREEMPT_DYNAMIC", RHEL_BUGS),
            ("6.12.0-264.29.1.el10_3.x86_64_v2", "#1 SMP PREEMPT_DYNAMIC", RHEL_BUGS),
            ("6.12.0-264.29.1.0.1.el10_3.aarch64+debug", "#1 SMP PREEMPT_DYNAMIC", RHEL_BUGS),
            ("6.12.0-258.el10.x86_64", "#1 SMP PREEMPT_DYNAMIC", RHEL_BUGS),
            (
                "7.0.14-12-pve",
                "#1 SMP PREEMPT_DYNAMIC PMX 7.0.14-12 (2026-08-11T11:05Z)",
                &["commit 4165b7d1c45c", "CVE-2026-99919", "CVE-2026-74674"],
            ),
            ("7.0.14-19-pve", "#1 SMP PREEMPT_DYNAMIC PMX 7.0.14-19 (2026-09-18T07:31Z)", RHEL_BUGS),
            (
                "7.0.14-30-pve",
                "#1 SMP PREEMPT_DYNAMIC PMX 7.0.14-30 (2026-11-16T21:55Z)",
                &["commit 4165b7d1c45c"],
            ),
        ] {
            let kernel = Kernel::from_uname(release, build);
            let references: Vec<_> = kernel.iterate_bugs().map(|(bug, _)| bug.reference).collect();
            assert_eq!(references, expected_references, "{release}");
            assert_eq!(kernel.check_nested_virtualization(), Ok(()), "{release}");
        }
    }

    #[test]
    fn earlier_build_is_declined_and_told_the_build_that_pools() {
        for release in
            ["6.12.0-55.43.1.el10_0.x86_64", "6.12.0-211.74.1.el10_2.x86_64", "6.12.0-257.el10.x86_64"]
        {
            let error = parse_kernel(release).check_pooling().unwrap_err().to_string();
            assert!(error.ends_with("Linux 6.12 (RHEL 10 build 258) fixes that"), "{error}");
        }
    }

    #[test]
    fn unknown_build_is_judged_by_its_upstream_version() {
        for release in [
            "6.12.0-301.33.4.3.el10uek.x86_64",
            "6.12.0-264-generic",
            "6.12.0-264.custom.el10.x86_64",
            "6.12.0-el10",
            "6.12.9-264.el10.x86_64",
            "5.14.0-741.el9.x86_64",
            "6.14.11-9-pve",
        ] {
            let kernel = parse_kernel(release);
            assert!(kernel.build.is_none() && kernel.check_pooling().is_err(), "{release}");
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
