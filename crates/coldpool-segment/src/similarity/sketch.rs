//! The sketch of a page: min-hashes of its content, and an estimate of its complexity.

use memchr::{memchr2, memrchr2};

use crate::Page;

pub const FEATURE_COUNT: usize = 8;

/// Length of the hashed byte strings. Shorter ones match by chance in text; longer ones miss short records.
const STRING_LENGTH: usize = 32;

const MULTIPLIERS: [u64; 2] = [0x9e37_79b9_7f4a_7c15, 0xd6e8_feb8_6659_fd93];
const BYTE_HASHES: [u64; 256] = {
    let (mut hashes, mut byte) = ([0; 256], 0);
    while byte < hashes.len() {
        hashes[byte] = hash_words([byte as u64; _], 0);
        byte += 1;
    }
    hashes
};

/// Each feature word lends its low bits to the complexity.
const COMPLEXITY_BITS_PER_WORD: usize = 2;
const COMPLEXITY_MASK: u32 = (1 << COMPLEXITY_BITS_PER_WORD) - 1;
const COMPLEXITY_UNIT: u32 = 4;

/// A 32-byte description of a page's content, equal in part for similar pages.
///
/// Its features are the smallest hashes of two kinds of string:
/// - aligned cells with their offset, and with pointers cut to their page offset, which match
///   another guest's copy of the page despite address space randomization;
/// - strings at any offset, which match the same records in a page cache, a log and a heap despite
///   different alignment. Strings with a byte 0x00 or 0xff are skipped: they are mostly headers and pointers.
///
/// The default is empty. It describes a page that a base has, which is stored as a reference.
#[derive(Clone, Copy, Debug, Default)]
pub struct Sketch([u32; FEATURE_COUNT]);

impl Sketch {
    pub fn compute(page: &Page) -> Self {
        let mut smallest_hashes = [u64::MAX; FEATURE_COUNT];
        let mut insert_hash = |hash: u64| {
            if hash < smallest_hashes[FEATURE_COUNT - 1] {
                replace_largest_hash(&mut smallest_hashes, hash);
            }
        };
        hash_cells(page).flatten().for_each(&mut insert_hash);
        for run in iterate_runs(page) {
            // A gear hash: a byte's term is shifted out after `STRING_LENGTH` steps.
            let append_byte =
                |hash: u64, byte: &u8| (hash << (64 / STRING_LENGTH)).wrapping_add(BYTE_HASHES[usize::from(*byte)]);
            let (prefix, rest) = run.split_at(STRING_LENGTH - 1);
            let mut hash = prefix.iter().fold(0, append_byte);
            for byte in rest {
                hash = append_byte(hash, byte);
                insert_hash(hash.wrapping_mul(MULTIPLIERS[0]));
            }
        }

        let complexity = count_new_quadgrams(page) / COMPLEXITY_UNIT;
        Self(std::array::from_fn(|index| {
            // Small hashes have no entropy in their high bits, and gear hashes little in their low bits.
            let hash = (multiply_and_fold(smallest_hashes[index], 0) & 0xffff_ffff) as u32;
            let feature = if smallest_hashes[index] == u64::MAX { 0 } else { hash & !COMPLEXITY_MASK };
            feature | complexity >> (index * COMPLEXITY_BITS_PER_WORD) & COMPLEXITY_MASK
        }))
    }

    /// Whether the page adds nothing to the time to decode its block.
    pub(super) fn is_empty(&self) -> bool {
        self.0 == [0; FEATURE_COUNT]
    }

    /// Returns up to [`FEATURE_COUNT`] features. A nearly empty page has fewer.
    pub(super) fn get_features(&self) -> impl Iterator<Item = u32> {
        self.0.iter().map(|word| word & !COMPLEXITY_MASK).filter(|&feature| feature != 0)
    }

    /// Divides `total` among the features, and returns the part that falls to those that `is_selected`.
    pub(super) fn get_share(&self, total: u32, mut is_selected: impl FnMut(u32) -> bool) -> u32 {
        let selected_count = self.get_features().filter(|&feature| is_selected(feature)).count();
        u32::try_from(total as usize * selected_count / FEATURE_COUNT).expect("a share is at most total")
    }

    /// Returns a number below 4096 that grows with the page's compressed size and decoding time.
    pub(super) fn get_complexity(&self) -> u32 {
        let append_bits = |value: u32, word: &u32| value << COMPLEXITY_BITS_PER_WORD | word & COMPLEXITY_MASK;
        self.0.iter().rev().fold(0, append_bits) * COMPLEXITY_UNIT
    }
}

/// Yields the maximal runs of at least `STRING_LENGTH` bytes without 0x00 and 0xff.
fn iterate_runs(mut bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        while let Some(index) = memrchr2(0x00, 0xff, bytes.get(..STRING_LENGTH)?) {
            bytes = &bytes[index + 1..];
        }
        bytes.split_off(..memchr2(0x00, 0xff, bytes).unwrap_or(bytes.len()))
    })
}

/// `hashes` are ascending and distinct.
#[cold]
fn replace_largest_hash(hashes: &mut [u64; FEATURE_COUNT], hash: u64) {
    if !hashes.contains(&hash) {
        hashes[FEATURE_COUNT - 1] = hash;
        hashes.sort_unstable();
    }
}

/// Hashes each aligned cell with its offset, and with pointers cut to their page offset. A cell of zeros has no hash.
///
/// The index of a base stores these hashes, so they are part of its format.
pub fn hash_cells(page: &Page) -> impl Iterator<Item = Option<u64>> {
    page.as_chunks().0.iter().zip(1..).map(|(cell, seed)| {
        let words = read_words(cell).map(mask_pointer);
        (words != [0; _]).then(|| hash_words(words, seed))
    })
}

fn read_words(string: &[u8; STRING_LENGTH]) -> [u64; STRING_LENGTH / 8] {
    std::array::from_fn(|index| u64::from_le_bytes(string.as_chunks().0[index]))
}

/// Keeps only the page offset of a word that looks like a user or kernel address.
fn mask_pointer(word: u64) -> u64 {
    let is_user_address = (1 << 40..1 << 47).contains(&word);
    let is_kernel_address = word >> 56 == 0xff;
    if is_user_address || is_kernel_address { word & 0xfff } else { word }
}

/// Twice as fast as XXH3 for this length.
const fn hash_words([a, b, c, d]: [u64; STRING_LENGTH / 8], seed: u64) -> u64 {
    multiply_and_fold(multiply_and_fold(a, b) ^ seed, multiply_and_fold(c, d))
}

#[expect(clippy::cast_possible_truncation, reason = "the halves of the product are combined")]
const fn multiply_and_fold(left: u64, right: u64) -> u64 {
    let product = (left ^ MULTIPLIERS[0]) as u128 * (right ^ MULTIPLIERS[1]) as u128;
    (product ^ product >> 64) as u64
}

/// Counts the 4-byte strings that a small cache of the preceding ones does not contain.
fn count_new_quadgrams(page: &Page) -> u32 {
    let mut cache = [0; 4096];
    let is_new = |quadgram: u32| {
        let slot = &mut cache[(quadgram.wrapping_mul(0x9e37_79b1) >> 20) as usize];
        u32::from(std::mem::replace(slot, quadgram) != quadgram)
    };
    page.array_windows().copied().map(u32::from_le_bytes).map(is_new).sum()
}
