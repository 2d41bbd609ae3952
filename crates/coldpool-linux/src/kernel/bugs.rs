//! The kernel bugs that the client's calls can reach. `journal/kernel-bugs.md` has the evidence.
//!
//! Only verified backports are listed, so a stable kernel may count as affected although it has the fix. Those of vendors
//! are in [`super::vendors`].

use super::{MIN_VERSION, Version};

/// What the client does on a kernel that has a bug.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Guard {
    /// No sequence of calls avoids the bug, so no memory is pooled.
    Decline,
    /// Memory is pooled, with the described restriction.
    Restrict(&'static str),
}

#[derive(Debug, PartialEq, Eq)]
pub struct Bug {
    /// A CVE, or else the upstream commit of the fix.
    pub reference: &'static str,
    pub effect: &'static str,
    pub guard: Guard,
    /// The first supported release that has the bug.
    introduced_in: Version,
    /// The first fixed release of each stable series that got a backport.
    backported_to: &'static [Version],
    fixed_in: Version,
}

impl Bug {
    /// If `version` has the bug, returns the nearest release that does not.
    pub(super) fn find_fix(&self, version: Version) -> Option<Version> {
        let backport = self.backported_to.iter().find(|fix| fix.get_series() == version.get_series());
        let fix = *backport.unwrap_or(&self.fixed_in);
        (version.get_series() >= self.introduced_in.get_series() && version < fix).then_some(fix)
    }
}

pub const ALL_BUGS: [&Bug; 8] = [
    &SWAP_CACHE_MOVE,
    &SWAP_CACHE_RACE,
    &PARTIAL_MOVE_DURING_MIGRATION,
    &WHOLE_MOVE_DURING_MIGRATION,
    &SPLIT_LIVELOCK,
    &PAGE_TABLE_RECLAIM_FLUSH,
    &DISCARD_DURING_MAPPING_SPLIT,
    &UNPINNED_NESTED_PAGES,
];

pub const SWAP_CACHE_MOVE: Bug = Bug {
    reference: "commit c50f8e6053b0",
    effect: "moving a page that is in the swap cache can crash the host",
    guard: Guard::Decline,
    introduced_in: MIN_VERSION,
    backported_to: &[Version::new(6, 12, 20)],
    fixed_in: Version::new(6, 14, 0),
};

pub const SWAP_CACHE_RACE: Bug = Bug {
    reference: "CVE-2025-38242",
    effect: "moving a page while it is swapped in can crash the host",
    guard: Guard::Decline,
    introduced_in: MIN_VERSION,
    backported_to: &[Version::new(6, 12, 37), Version::new(6, 15, 5)],
    fixed_in: Version::new(6, 16, 0),
};

pub const PARTIAL_MOVE_DURING_MIGRATION: Bug = Bug {
    reference: "CVE-2025-38686",
    effect: "moving part of a huge page while the kernel migrates it can crash the host",
    guard: Guard::Decline,
    introduced_in: MIN_VERSION,
    backported_to: &[Version::new(6, 12, 43), Version::new(6, 16, 2)],
    fixed_in: Version::new(6, 17, 0),
};

pub const WHOLE_MOVE_DURING_MIGRATION: Bug = Bug {
    reference: "commit 4165b7d1c45c",
    effect: "moving a whole huge page while the kernel migrates it can crash the host",
    guard: Guard::Restrict("huge pages are split for each move and then collapsed, which is slower"),
    introduced_in: MIN_VERSION,
    backported_to: &[],
    fixed_in: Version::new(7, 2, 0),
};

pub const SPLIT_LIVELOCK: Bug = Bug {
    reference: "CVE-2026-99919",
    effect: "a move that must split a huge page spins while the page has an extra reference",
    guard: Guard::Restrict(
        "the client splits huge pages itself, but one that is mapped as 4 KiB pages can stall a VM for 2 s",
    ),
    introduced_in: MIN_VERSION,
    backported_to: &[Version::new(6, 12, 118), Version::new(7, 3, 4)],
    fixed_in: Version::new(7, 4, 0),
};

pub const PAGE_TABLE_RECLAIM_FLUSH: Bug = Bug {
    reference: "CVE-2026-74674",
    effect: "an MADV_DONTNEED that frees a page table can corrupt the host's memory",
    guard: Guard::Restrict("coldpool discards less than 2 MiB per call, but a VMM's balloon may not"),
    introduced_in: Version::new(7, 0, 0),
    backported_to: &[Version::new(7, 1, 9)],
    fixed_in: Version::new(7, 2, 0),
};

pub const DISCARD_DURING_MAPPING_SPLIT: Bug = Bug {
    reference: "MADV_DONTNEED with userfaultfd events",
    effect: "a discard skips the part of a mapping that was split off while it waited",
    guard: Guard::Restrict("each first touch of a huge page goes through the client, which is slower"),
    introduced_in: MIN_VERSION,
    backported_to: &[],
    fixed_in: Version::new(6, 17, 0),
};

pub const UNPINNED_NESTED_PAGES: Bug = Bug {
    reference: "commit 2bcb52a3602b",
    effect: "KVM's writes for a nested guest can be lost",
    guard: Guard::Restrict(
        "a VM that is offered VMX or SVM is not pooled; to pool it, use -cpu host,-vmx,-svm, \
         or load kvm_intel or kvm_amd with nested=0",
    ),
    introduced_in: MIN_VERSION,
    backported_to: &[],
    fixed_in: Version::new(6, 13, 0),
};
