//! Pages and the properties computed from their content.

use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

pub const PAGE_SIZE: usize = 4096;

pub type Page = [u8; PAGE_SIZE];

/// XXH3-64 of a page. Equal fingerprints only propose a match; a byte comparison decides.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Hash,
    FromBytes,
    IntoBytes,
    Immutable,
    KnownLayout,
    Unaligned,
    Serialize,
    Deserialize,
)]
#[repr(transparent)]
pub struct Fingerprint([u8; 8]);

impl Fingerprint {
    /// Marks the unused page indexes of a short block. No page has this fingerprint.
    pub const UNUSED: Self = Self([0; 8]);

    pub fn compute(page: &Page) -> Self {
        Self(twox_hash::XxHash3_64::oneshot(page).max(1).to_le_bytes())
    }

    pub fn to_u64(self) -> u64 {
        u64::from_le_bytes(self.0)
    }
}

/// Returns the four bytes that `page` repeats, if it holds nothing else. Such a page needs no segment.
pub fn find_fill_pattern(page: &Page) -> Option<[u8; 4]> {
    (page[4..] == page[..PAGE_SIZE - 4]).then(|| [page[0], page[1], page[2], page[3]])
}

/// The inverse of [`find_fill_pattern`].
pub fn build_filled_page(pattern: [u8; 4]) -> Page {
    zerocopy::transmute!([pattern; PAGE_SIZE / 4])
}
