//! Features: a content-defined sample of a page's strings, from which its overlap with another page is estimated.

use multiversion::multiversion;

use super::bytes::{build_array, compare_bytes, get_array, load_u32, load_u64};
use crate::prefetch::prefetch;
use crate::{PAGE_SIZE, Page};

pub const MAX_FEATURES: usize = 256;
const MAX_FEATURES_PER_LINE: usize = 4;
const STRING_LENGTH: usize = 12;
const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
const BLOOM_WORDS: usize = 64;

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
    let (words, mut cell_hashes, mut cell_count) = (page.as_chunks::<8>().0, [0; PAGE_SIZE / 32], 0);
    // A word's hash depends on its offset, and its lowest bit marks a pointer.
    let word_hashes: [u32; PAGE_SIZE / 8] = build_array(|index| {
        let word = u64::from_le_bytes(words[index]);
        // Address space randomization preserves only the page offset of a pointer.
        let is_pointer = ((word >> 40).wrapping_sub(1) < 127) | (word >> 56 == 0xff);
        let word = if is_pointer { word & 0xfff } else { word };
        let hash = (word as u32 ^ ((word >> 32) as u32).rotate_left(13))
            .wrapping_add((index as u32) << 13)
            .wrapping_mul(0x9e37_79b1);
        (hash ^ hash >> 15).wrapping_mul(0x85eb_ca6b) & !7 | u32::from(is_pointer)
    });
    for [a, b, c, d] in word_hashes.as_chunks().0 {
        let hash = a.wrapping_add(*b).wrapping_add(*c).wrapping_add(*d);
        cell_hashes[cell_count % (PAGE_SIZE / 32)] = hash;
        cell_count += usize::from((hash & 7 != 0) & (hash >> 30 == 0));
    }
    for &hash in &cell_hashes[..cell_count] {
        insert_hash(finish_hash(hash.into()));
    }
    // The offsets are selected by a weak hash in byte lanes, so that the strong one is computed for few of them.
    let mut selectors = [0_u8; PAGE_SIZE];
    for (selector, [a, b, c, d, e, f]) in selectors.iter_mut().zip(page[..PAGE_SIZE - 7].array_windows()) {
        let sum = (a ^ (b >> 1)).wrapping_add(c << 1).wrapping_add(*d) ^ e.wrapping_add(f >> 2);
        *selector = sum.wrapping_add(*b) & 31;
    }
    let (mut offsets, mut offset_count) = ([0_u16; PAGE_SIZE / 64 * MAX_FEATURES_PER_LINE], 0);
    for start in (0..PAGE_SIZE).step_by(64) {
        let [low, high] =
            build_array(|half| compare_bytes(get_array(&selectors, start + 32 * half), &[5; 32]));
        let mut mask = u64::from(low) | u64::from(high) << 32;
        // A fixed number of steps has no branch. It skips the rest, which is mostly a repeated string.
        let selected_count = (mask.count_ones() as usize).min(MAX_FEATURES_PER_LINE);
        for offset in &mut offsets[offset_count..][..MAX_FEATURES_PER_LINE] {
            *offset = start as u16 + mask.trailing_zeros() as u16;
            mask &= mask.wrapping_sub(1);
        }
        offset_count += selected_count;
    }
    for &offset in &offsets[..offset_count] {
        let offset = usize::from(offset).min(PAGE_SIZE - STRING_LENGTH);
        insert_hash(finish_hash(
            load_u64(page, offset).wrapping_mul(MULTIPLIER) ^ u64::from(load_u32(page, offset + 8)),
        ));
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
        Self(build_array(|index| self.0[index] | other.0[index]))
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

    pub fn prefetch(&self) {
        self.0.iter().step_by(16).chain(self.0.last()).for_each(prefetch);
    }

    /// Returns the false positives per 1,024 lookups, with a margin of a half.
    pub fn estimate_false_positives(&self) -> u32 {
        let bit_count: u32 = self.0.iter().map(|word| word.count_ones()).sum();
        bit_count * bit_count * 3 / 2 / (BLOOM_WORDS * BLOOM_WORDS) as u32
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
        let flags = build_array(|position| {
            let (index, bits) = locate_bits(hashes[position]);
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
