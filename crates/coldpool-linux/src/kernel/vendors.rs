//! The fixes that vendors have backported to a kernel whose upstream version stays the same.
//!
//! A build has the fixes of every build with a lower number. `journal/vendor-kernels.md` says how to add an entry.

use super::Version;
use super::bugs::{self, Bug};

/// One vendor's builds of one upstream release.
#[derive(Debug, PartialEq, Eq)]
pub struct Vendor {
    pub name: &'static str,
    pub version: Version,
    /// The word of `uname -r` that follows the build number.
    tag: &'static str,
    backports: &'static [Backport],
}

#[derive(Debug, PartialEq, Eq)]
struct Backport {
    bug: &'static Bug,
    first_build: u32,
    /// Where the vendor says so.
    source: &'static str,
}

/// The sources are entries of `SOURCES/kernel.changelog` in OpenELA's kernel-6.12.0-264.29.1.el10_3.
const RHEL_10: Vendor = Vendor {
    name: "RHEL 10",
    version: Version::new(6, 12, 0),
    tag: "el10",
    backports: &[
        Backport {
            bug: &bugs::UNPINNED_NESTED_PAGES,
            first_build: 100,
            source: "RHEL-82917, KVM: Pin (as in FOLL_PIN) pages during kvm_vcpu_map()",
        },
        Backport {
            bug: &bugs::SWAP_CACHE_MOVE,
            first_build: 249,
            source: "RHEL-145694, mm: fix kernel BUG when userfaultfd_move encounters swapcache",
        },
        Backport { bug: &bugs::SWAP_CACHE_RACE, first_build: 249, source: "RHEL-145694, CVE-2025-38242" },
        Backport {
            bug: &bugs::PARTIAL_MOVE_DURING_MIGRATION,
            first_build: 258,
            source: "RHEL-145695, CVE-2025-38686",
        },
        Backport {
            bug: &bugs::DISCARD_DURING_MAPPING_SPLIT,
            first_build: 258,
            source: "RHEL-145695, mm/madvise: thread VMA range state through madvise_behavior",
        },
    ],
};

/// The sources are in Proxmox's repository `pve-kernel`, at 7.0.14-36.
const PROXMOX_7_0: Vendor = Vendor {
    name: "Proxmox",
    version: Version::new(7, 0, 14),
    tag: "pve",
    backports: &[
        Backport {
            bug: &bugs::PAGE_TABLE_RECLAIM_FLUSH,
            first_build: 16,
            source: "debian/changelog, CVE-2026-74674",
        },
        Backport {
            bug: &bugs::SPLIT_LIVELOCK,
            first_build: 30,
            source: "patches/kernel/0281-userfaultfd-fix-UFFDIO_MOVE-livelock-on-large-folio-.patch of that build",
        },
    ],
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct VendorBuild {
    pub vendor: &'static Vendor,
    pub number: u32,
}

impl VendorBuild {
    /// Reads the output of `uname -r`, such as `6.12.0-264.9.1.el10_3.x86_64` or `7.0.14-36-pve`.
    pub fn parse(release: &str) -> Option<Self> {
        let mut words = release.split_once('-')?.1.split(['.', '-', '_', '+']);
        let number = words.next()?.parse().ok()?;
        let tag = words.find(|word| word.parse::<u32>().is_err())?;
        let is_match = |vendor: &&Vendor| (vendor.version, vendor.tag) == (Version::parse(release), tag);
        Some(Self { vendor: [&RHEL_10, &PROXMOX_7_0].into_iter().find(is_match)?, number })
    }

    /// Returns the vendor's first build without `bug`, if one is known.
    pub fn find_fix(self, bug: &Bug) -> Option<Self> {
        let backport = self.vendor.backports.iter().find(|backport| backport.bug == bug)?;
        Some(Self { number: backport.first_build, ..self })
    }
}
