//! Splits a page into sequences: lazy LZ77 parsing over hash chains.

use multiversion::multiversion;

use super::bytes::{compare_bytes, find_nonzero_elements, get_array};
use super::symbols::{
    MAX_SEQUENCES, MIN_MATCH_LENGTH, NEW_OFFSET_KIND, PAGE_START, RecentOffsets, Sequence, Window,
};
use crate::PAGE_SIZE;

const HASH_BITS: u32 = 14;
/// The hash of the inside of a run of one byte, so that the other chains lead to the starts of runs.
const RUN_HASH: u16 = 0;
/// Only one in this many indexes of a reference is a candidate. A match is then extended backwards.
const REFERENCE_STEP: usize = 4;
/// Candidates from a chain, for an index and for the one after a match.
const SEARCH_DEPTH: usize = 4;
const LAZY_DEPTH: usize = 2;
/// A match of this length is taken without trying the next index.
const GOOD_LENGTH: i64 = 24;
/// Estimates in quarter bits. A new offset also costs its logarithm.
const LITERAL_COST: i64 = 20;
const RECENT_OFFSET_COSTS: [i64; 3] = [34, 44, 44];
const NEW_OFFSET_COST: i64 = 42;
const ALIGNED_OFFSET_SAVING: i64 = 6;
/// After a failed search, the parser skips one byte for every 16 literals of the run.
const SKIP_SHIFT: usize = 4;
/// A match with a new offset gives way to a later one that covers all but this many of its bytes.
const MAX_UNCOVERED_BYTES: usize = 2;
const LAZY_COST: i64 = 4;
const PAGE_END: usize = PAGE_START + PAGE_SIZE;

pub struct Parser {
    /// For each hash of 5 bytes, the last index of the window that has it, or zero.
    heads: [u16; 1 << HASH_BITS],
    /// For each index, the previous one with the same hash, or zero.
    chains: [u16; 1 << 16],
    /// Those of one page, by their index modulo 4.
    hashes: [[u16; PAGE_SIZE / 4]; 4],
    /// The recent offsets before each sequence.
    earlier_offsets: [[u16; 3]; MAX_SEQUENCES],
}

/// `saving << 32 | length << 16 | offset`, where the saving is in quarter bits. The best match is the largest.
type Match = i64;

impl Parser {
    pub fn new() -> Box<Self> {
        Box::new(Self { heads: [0; _], chains: [0; _], hashes: [[0; _]; _], earlier_offsets: [[0; _]; _] })
    }

    /// Replaces `sequences` by those of the page of `window`.
    pub fn parse_page(&mut self, window: &Window, reference_count: usize, sequences: &mut Vec<Sequence>) {
        build_chains(self, window, reference_count);
        sequences.clear();
        find_sequences(self, window, reference_count, sequences);
    }

    /// Tries the first `RECENT` recent offsets and `DEPTH` indexes of the chain.
    #[inline(always)]
    fn find_match<const RECENT: usize, const DEPTH: usize>(
        &self,
        window: &Window,
        index: usize,
        recent_offsets: &RecentOffsets,
    ) -> Match {
        let best = self.compare_candidates::<false, RECENT, DEPTH>(window, index, recent_offsets);
        if best >> 16 & 0xffff < 32 && index + 32 <= PAGE_END {
            return best;
        }
        self.compare_candidates::<true, RECENT, DEPTH>(window, index, recent_offsets)
    }

    /// Without `IS_EXACT`, this has no branch, and compares 32 bytes even beyond the page.
    #[inline(always)]
    fn compare_candidates<const IS_EXACT: bool, const RECENT: usize, const DEPTH: usize>(
        &self,
        window: &Window,
        index: usize,
        recent_offsets: &RecentOffsets,
    ) -> Match {
        let mut best = 0;
        for (offset, cost) in recent_offsets.0.iter().zip(&RECENT_OFFSET_COSTS).take(RECENT) {
            best = best.max(make_match::<IS_EXACT>(window, index, *offset, *cost));
        }
        let mut candidate = index;
        for _ in 0..DEPTH {
            candidate = self.chains[candidate & 0xffff].into();
            let offset = index - candidate;
            let cost = NEW_OFFSET_COST + 4 * i64::from((offset | 1).ilog2())
                - ALIGNED_OFFSET_SAVING * i64::from(offset.is_multiple_of(8));
            if IS_EXACT && candidate == 0 {
                break;
            }
            let new_match = make_match::<IS_EXACT>(window, index, offset, cost);
            best = best.max(std::hint::select_unpredictable(candidate == 0, 0, new_match));
        }
        best
    }
}

/// Links every index of the page, and some of those of the references, to the previous one with the same hash.
#[multiversion(targets(
    "x86_64+avx512bw+avx512dq+avx512vl+bmi1+bmi2+lzcnt+popcnt",
    "x86_64+avx2+bmi1+bmi2+lzcnt+popcnt"
))]
fn build_chains(parser: &mut Parser, window: &Window, reference_count: usize) {
    parser.heads.fill(0);
    for number in (1..=reference_count).rev() {
        insert_page::<REFERENCE_STEP>(parser, window, PAGE_START - number * PAGE_SIZE);
    }
    insert_page::<1>(parser, window, PAGE_START);
}

#[inline(always)]
fn insert_page<const STEP: usize>(parser: &mut Parser, window: &Window, start: usize) {
    let start = start & 0xf000;
    // Each phase is a sequence of adjacent 32-bit words, so it vectorizes.
    let hashes = &mut parser.hashes;
    for phase in (0..4).step_by(STEP) {
        let words = window.0[start + phase..][..PAGE_SIZE].as_chunks().0;
        let previous_words = window.0[start + phase - 1..][..PAGE_SIZE].as_chunks().0;
        let next_words = window.0[start + phase + 1..][..PAGE_SIZE].as_chunks::<4>().0;
        for (((hash, word), previous_word), next_word) in
            hashes[phase].iter_mut().zip(words).zip(previous_words).zip(next_words)
        {
            let (word, previous_word) = (u32::from_le_bytes(*word), u32::from_le_bytes(*previous_word));
            let product = (word ^ 0x5bd1_e995)
                .wrapping_add(u32::from_le_bytes(*next_word) >> 24 << 11)
                .wrapping_mul(0x9e37_79b1)
                >> (32 - HASH_BITS);
            *hash = if word == previous_word { RUN_HASH } else { product as u16 };
        }
    }
    #[expect(clippy::needless_range_loop, reason = "the index is that of the inner arrays")]
    for word_index in 0..PAGE_SIZE / 4 {
        for phase in (0..4).step_by(STEP) {
            let index = start + 4 * word_index + phase;
            let head = &mut parser.heads[usize::from(hashes[phase][word_index]) % (1 << HASH_BITS)];
            parser.chains[index] = std::mem::replace(head, index as u16);
        }
    }
}

#[multiversion(targets(
    "x86_64+avx512bw+avx512dq+avx512vl+bmi1+bmi2+lzcnt+popcnt",
    "x86_64+avx2+bmi1+bmi2+lzcnt+popcnt"
))]
fn find_sequences(
    parser: &mut Parser,
    window: &Window,
    reference_count: usize,
    sequences: &mut Vec<Sequence>,
) {
    let mut recent_offsets = RecentOffsets::new(reference_count);
    let (mut run_start, mut index) = (PAGE_START, PAGE_START);
    while index <= PAGE_END - MIN_MATCH_LENGTH {
        // Skips the indexes that have neither a chain nor a profitable match at a recent offset.
        let mut candidates = find_nonzero_elements(get_array(&parser.chains, index & 0xbfff));
        for (kind, offset) in recent_offsets.0.into_iter().enumerate() {
            let equal = compare_bytes(window.get_bytes(index), window.get_bytes(index - offset));
            candidates |= equal & equal >> 1 & if kind == 0 { u32::MAX } else { equal >> 2 };
        }
        index += (candidates | 1 << 16).trailing_zeros() as usize;
        if candidates as u16 == 0 || index > PAGE_END - MIN_MATCH_LENGTH {
            continue;
        }
        let mut best = parser.find_match::<3, SEARCH_DEPTH>(window, index, &recent_offsets);
        if best >> 32 <= 0 {
            index += 1 + ((index - run_start) >> SKIP_SHIFT);
            continue;
        }
        while best >> 16 & 0xffff < GOOD_LENGTH && index < PAGE_END - MIN_MATCH_LENGTH {
            let next = parser.find_match::<1, LAZY_DEPTH>(window, index + 1, &recent_offsets);
            if next >> 32 <= (best >> 32) + LAZY_COST {
                break;
            }
            (best, index) = (next, index + 1);
        }
        let (end, offset) = (index + (best >> 16 & 0xffff) as usize, (best & 0xffff) as usize);
        let window_start = PAGE_START - reference_count * PAGE_SIZE;
        let start = find_match_start(window, index, offset, PAGE_START.max(window_start + offset));
        // The chains lack most positions of a long match, so it is often found after shorter ones that it covers.
        while start < run_start
            && let Some(last) = sequences.last()
            && let last_start = run_start - usize::from(last.match_length)
            && start
                <= last_start
                    + if usize::from(last.kind) == NEW_OFFSET_KIND { MAX_UNCOVERED_BYTES } else { 0 }
        {
            run_start = last_start - usize::from(last.run_length);
            sequences.pop();
            recent_offsets = RecentOffsets(parser.earlier_offsets[sequences.len()].map(usize::from));
        }
        index = start.max(run_start);
        parser.earlier_offsets[sequences.len()] = recent_offsets.0.map(|offset| offset as u16);
        let kind = recent_offsets.find_kind(offset);
        sequences.push(Sequence {
            run_length: (index - run_start) as u16,
            match_length: (end - index) as u16,
            kind: kind as u16,
            offset: offset as u16,
        });
        recent_offsets.record_offset(kind, offset);
        (run_start, index) = (end, end);
    }
    if run_start < PAGE_END {
        sequences.push(Sequence { run_length: (PAGE_END - run_start) as u16, ..Sequence::default() });
    }
}

#[inline(always)]
fn make_match<const IS_EXACT: bool>(window: &Window, index: usize, offset: usize, cost: i64) -> Match {
    let length = if IS_EXACT {
        get_match_length(window, index, offset) as i64
    } else {
        compare_bytes(window.get_bytes(index), window.get_bytes(index - offset)).trailing_ones().into()
    };
    (length * LITERAL_COST - cost) << 32 | length << 16 | offset as i64
}

/// Extends the match at `index` backwards, as far as `min_index`.
#[inline(always)]
fn find_match_start(window: &Window, index: usize, offset: usize, min_index: usize) -> usize {
    let mut start = index;
    loop {
        let equal = compare_bytes(window.get_bytes(start - 32), window.get_bytes(start - 32 - offset));
        start -= equal.leading_ones() as usize;
        if equal != u32::MAX || start <= min_index {
            return start.max(min_index).min(index);
        }
    }
}

#[inline(always)]
fn get_match_length(window: &Window, index: usize, offset: usize) -> usize {
    let mut end = index;
    loop {
        let equal = compare_bytes(window.get_bytes(end), window.get_bytes(end - offset));
        end += equal.trailing_ones() as usize;
        if equal != u32::MAX || end >= PAGE_END {
            return end.min(PAGE_END) - index;
        }
    }
}
