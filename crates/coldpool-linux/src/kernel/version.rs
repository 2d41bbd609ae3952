//! Upstream kernel versions, and how to find them in what `uname` reports.

use std::fmt;

/// An upstream release. The order of the fields puts a release candidate before its release.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Version {
    series: [u32; 2],
    patch_level: u32,
    is_final: bool,
}

impl Version {
    pub const fn new(major: u32, minor: u32, patch_level: u32) -> Self {
        Self { series: [major, minor], patch_level, is_final: true }
    }

    /// The major and the minor number.
    pub(super) fn get_series(self) -> [u32; 2] {
        self.series
    }

    /// Reads the numbers at the start of `text`. A missing one is 0, so other text is older than any kernel.
    pub fn parse(text: &str) -> Self {
        let suffix =
            text.trim_start_matches(|character: char| character.is_ascii_digit() || character == '.');
        let mut numbers = text[..text.len() - suffix.len()].split('.');
        let [major, minor, patch_level] =
            std::array::from_fn(|_| numbers.next().and_then(|number| number.parse().ok()).unwrap_or(0));
        let is_final = !suffix.starts_with("-rc") && !suffix.starts_with("~rc");
        Self { series: [major, minor], patch_level, is_final }
    }

    /// Takes the output of `uname -r` and `uname -v`. Some of Debian's kernels have their patch level only in the
    /// package version, which is part of the latter.
    pub(super) fn from_uname(release: &str, build: &str) -> Self {
        let release = Self::parse(release);
        let package = build.split_once(" Debian ").map(|(_, text)| Self::parse(text));
        package.filter(|package| package.series == release.series).unwrap_or(release)
    }
}

impl fmt::Display for Version {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}.{}", self.series[0], self.series[1])?;
        match (self.patch_level, self.is_final) {
            (0, true) => Ok(()),
            (0, false) => write!(formatter, "-rc"),
            (patch_level, _) => write!(formatter, ".{patch_level}"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn upstream_version_is_found_in_each_form_of_uname() {
        for (release, build, expected) in [
            ("6.12.124+deb13-amd64", "#1 SMP PREEMPT_DYNAMIC Debian 6.12.124-1 (2026-12-30)", "6.12.124"),
            ("7.3.11+deb13-amd64", "#1 SMP PREEMPT_DYNAMIC Debian 7.3.11-1~bpo13+1 (2027-01-02)", "7.3.11"),
            ("6.1.0-37-amd64", "#1 SMP PREEMPT_DYNAMIC Debian 6.1.140-1 (2025-05-22)", "6.1.140"),
            ("7.2-amd64", "#1 SMP PREEMPT_DYNAMIC Debian 7.2~rc3-1~exp1 (2026-07-13)", "7.2-rc"),
            ("6.18.9-custom", "#1 SMP Debian 13 build", "6.18.9"),
            ("6.14.0-37-generic", "#37~24.04.1-Ubuntu SMP PREEMPT_DYNAMIC", "6.14"),
            ("6.17.0-rc1", "#1 SMP", "6.17-rc"),
            ("", "", "0.0"),
        ] {
            assert_eq!(Version::from_uname(release, build).to_string(), expected, "{release}");
        }
    }
}
