//! Features: a content-defined sample of a page's strings, from which its overlap with another page is estimated.

use std::array;

use multiversion::multiversion;

use super::bytes::{compare_bytes, get_array, iterate_bits, load_u32, load_u64};
use crate::{PAGE_SIZE, Page};

pub const MAX_FEATURES: usize = 256;
const STRING_LENGTH: usize = 12;
const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
const BLOOM_WORDS: usize = 128;

/// The distinct hashes of one in 32 strings at any offset, and of one in four aligned cells that hold a pointer.
pub struct Features {
    hashes: [u32; MAX_FEATURES],
    count: usize,
}

impl Features {
    pub fn compute(page: &Page) -> Self {
        let mut features = Self { hashes: [0; _], count: 0 };
        features.count = compute_hashes(page, &mut features.hashes);
        features
    }

    pub fn get_hashes(&self) -> &[u32] {
        &self.hashes[..self.count]
    }
}

#[multiversion(targets(
    "x86_64+avx512bw+avx512dq+avx512vl+bmi1+bmi2+lzcnt+popcnt",
    "x86_64+avx2+bmi1+bmi2+lzcnt+popcnt"
))]
fn compute_hashes(page: &Page, hashes: &mut [u32; MAX_FEATURES]) -> usize {
    let (mut recent_hashes, mut count) = ([0; 1024], 0);
    let mut insert_hash = |hash: u32| {
        hashes[count % MAX_FEATURES] = hash;
        let is_new = std::mem::replace(&mut recent_hashes[(hash >> 22) as usize], hash) != hash;
        count += usize::from(is_new & (count < MAX_FEATURES - 1));
    };
    for (cell, cell_index) in page.as_chunks::<32>().0.iter().zip(0_u64..) {
        let (mut hash, mut has_pointer) = (cell_index, false);
        for word in cell.as_chunks().0.iter().map(|bytes| u64::from_le_bytes(*bytes)) {
            // Address space randomization preserves only the page offset of a pointer.
            let is_pointer = ((word >> 40).wrapping_sub(1) < 127) | (word >> 56 == 0xff);
            hash = hash.rotate_left(23).wrapping_add(if is_pointer { word & 0xfff } else { word });
            hash = hash.wrapping_mul(MULTIPLIER);
            has_pointer |= is_pointer;
        }
        if has_pointer & (hash >> 62 == 0) {
            insert_hash(finish_hash(hash));
        }
    }
    // The offsets are selected by a weak hash in byte lanes, so that the strong one is computed for few of them.
    let mut selectors = [0_u8; PAGE_SIZE];
    for (selector, [a, b, c, d, e, f]) in selectors.iter_mut().zip(page[..PAGE_SIZE - 7].array_windows()) {
        let sum = (a ^ (b >> 1)).wrapping_add(c << 1).wrapping_add(*d) ^ e.wrapping_add(f >> 2);
        *selector = sum.wrapping_add(*b) & 31;
    }
    for start in (0..PAGE_SIZE).step_by(64) {
        let masks: [u64; 2] =
            array::from_fn(|half| compare_bytes(get_array(&selectors, start + 32 * half), &[5; 32]).into());
        for offset in iterate_bits(masks[0] | masks[1] << 32) {
            let offset = (start + offset).min(PAGE_SIZE - STRING_LENGTH);
            let hash =
                load_u64(page, offset).wrapping_mul(MULTIPLIER) ^ u64::from(load_u32(page, offset + 8));
            insert_hash(finish_hash(hash));
        }
    }
    count
}

#[inline(always)]
fn finish_hash(hash: u64) -> u32 {
    ((hash ^ hash >> 29).wrapping_mul(MULTIPLIER) >> 32) as u32
}

/// A subset of one page's [`Features`], by position.
#[derive(Clone, Copy, Default)]
pub struct FeatureSet([u64; MAX_FEATURES / 64]);

impl FeatureSet {
    pub fn contains(&self, position: usize) -> bool {
        self.0[position / 64] >> (position % 64) & 1 != 0
    }

    pub fn unite(self, other: Self) -> Self {
        Self(array::from_fn(|index| self.0[index] | other.0[index]))
    }

    pub fn count_features(&self) -> u32 {
        self.0.iter().map(|word| word.count_ones()).sum()
    }
}

/// A Bloom filter of one page's features.
#[derive(Clone, Copy)]
pub struct BloomFilter([u32; BLOOM_WORDS]);

impl BloomFilter {
    pub fn new(features: &Features) -> Self {
        let mut words = [0; BLOOM_WORDS];
        for &hash in features.get_hashes() {
            let (index, bits) = locate_bits(hash);
            words[index] |= bits;
        }
        Self(words)
    }

    /// Returns those of `features` that the filter's page probably has too.
    pub fn find_features(&self, features: &Features) -> FeatureSet {
        find_features(self, features)
    }
}

#[multiversion(targets(
    "x86_64+avx512bw+avx512dq+avx512vl+bmi1+bmi2+lzcnt+popcnt",
    "x86_64+avx2+bmi1+bmi2+lzcnt+popcnt"
))]
fn find_features(filter: &BloomFilter, features: &Features) -> FeatureSet {
    let mut set = FeatureSet::default();
    for (group, hashes) in
        features.hashes.as_chunks::<32>().0[..features.count.div_ceil(32)].iter().enumerate()
    {
        let flags = hashes.map(|hash| {
            let (index, bits) = locate_bits(hash);
            u8::from(filter.0[index] & bits == bits)
        });
        let valid_mask = (1 << (features.count - 32 * group).min(32)) - 1;
        set.0[group / 2] |= (u64::from(compare_bytes(&flags, &[1; 32])) & valid_mask) << (group % 2 * 32);
    }
    set
}

#[inline(always)]
fn locate_bits(hash: u32) -> (usize, u32) {
    ((hash >> 10) as usize % BLOOM_WORDS, 1 << (hash % 32) | 1 << (hash >> 5 & 31))
}
