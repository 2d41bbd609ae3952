//! Stores a page as the differences between its 64-bit words and a prediction of them.
//!
//! Two guests' copies of a page differ by a few address space randomization offsets, and consecutive
//! array elements by a few strides, so a page has few distinct differences. They are numbered in order
//! of first use, which makes the codes equal for all copies of a page whatever their offsets are.
//!
//! A record is 512 one-byte codes, then the little-endian 64-bit differences, at most 254. Code 0 is the
//! difference zero, code 255 is the next unused difference, and any other code `n` is the `n`-th
//! difference. A word is its prediction plus its difference, modulo 2^64.

use std::slice;

use multiversion::multiversion;

use crate::{PAGE_SIZE, Page};

const WORD_COUNT: usize = PAGE_SIZE / 8;
const NEW_DIFFERENCE: u8 = 255;
const MAX_DIFFERENCES: usize = NEW_DIFFERENCE as usize - 1;

/// The longest stride that the encoder tries: 256 bytes, which covers most objects of slabs and heaps.
const MAX_STRIDE: u8 = 32;
/// Fewer progressions than this occur by chance.
const MIN_PROGRESSION_COUNT: u32 = 4;

/// A record is used if its distinct differences are fewer than this share of the page's distinct words.
const MAX_DISTINCT_PERCENT: usize = 70;

type Words = [u64; WORD_COUNT];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Predictor {
    /// The word at the same offset, `distance` pages earlier in the block.
    EarlierPage { distance: u8 },
    /// The word `stride` words earlier in the same page, or zero where there is none.
    EarlierWord { stride: u8 },
}

impl Predictor {
    pub const PREVIOUS_PAGE: Self = Self::EarlierPage { distance: 1 };
}

/// Returns the best predictor for `page`, if it leaves clearly fewer distinct words than there are in
/// `alternative`, the bytes that would be stored otherwise.
pub fn choose_predictor(page: &Page, earlier_pages: &[Page], alternative: &Page) -> Option<Predictor> {
    let words = read_words(page);
    let distinct_count = count_distinct(&read_words(alternative), WORD_COUNT);
    let mut limit = (distinct_count * MAX_DISTINCT_PERCENT / 100).min(MAX_DIFFERENCES + 1);
    let mut best_predictor = None;
    for predictor in [find_similar_page(page, earlier_pages), find_stride(&words)].into_iter().flatten() {
        let difference_count = count_distinct(&compute_differences(&words, earlier_pages, predictor), limit);
        if difference_count < limit {
            (limit, best_predictor) = (difference_count, Some(predictor));
        }
    }
    best_predictor
}

/// Whether the record of `page` against `base_page` has clearly fewer distinct words than `page`.
pub fn is_similar(page: &Page, base_page: &Page) -> bool {
    let words = read_words(page);
    let differences = compute_differences(&words, slice::from_ref(base_page), Predictor::PREVIOUS_PAGE);
    let difference_count = count_distinct(&differences, MAX_DIFFERENCES + 1);
    let limit = difference_count * 100 / MAX_DISTINCT_PERCENT;
    difference_count <= MAX_DIFFERENCES && count_distinct(&words, limit + 1) > limit
}

/// Finds the page with the most equal words, where equality of the page offset bits, which
/// randomization preserves, counts most.
#[multiversion(targets = "simd")]
fn find_similar_page(page: &Page, earlier_pages: &[Page]) -> Option<Predictor> {
    let count_mismatches = |other: &Page| -> u32 {
        let word_pairs = page.as_chunks().0.iter().zip(other.as_chunks().0);
        word_pairs
            .map(|(left, right)| u64::from_le_bytes(*left) ^ u64::from_le_bytes(*right))
            .map(|bits| 4 * u32::from(bits & 0xfff != 0) + u32::from(bits != 0))
            .sum()
    };
    let mut best = None;
    for (other, distance) in earlier_pages.iter().rev().zip(1..=u8::MAX) {
        let score = (count_mismatches(other), distance);
        best = Some(best.map_or(score, |best: (u32, u8)| best.min(score)));
    }
    let (_, distance) = best?;
    Some(Predictor::EarlierPage { distance })
}

/// Finds the stride at which the most words continue a non-constant arithmetic progression.
#[multiversion(targets = "simd")]
fn find_stride(words: &Words) -> Option<Predictor> {
    #[expect(
        clippy::cast_possible_truncation,
        reason = "SSE2 compares only 32 bits, and the low half varies most"
    )]
    let halves = words.map(|word| word as u32);
    let count_progressions = |stride: usize| -> u32 {
        let triples = halves.iter().zip(&halves[stride..]).zip(&halves[2 * stride..]);
        triples.map(|((a, b), c)| u32::from((a != b) & (b.wrapping_sub(*a) == c.wrapping_sub(*b)))).sum()
    };
    let mut counts = [(0, 0); MAX_STRIDE as usize];
    for (count, stride) in counts.iter_mut().zip((1..=MAX_STRIDE).rev()) {
        *count = (count_progressions(stride.into()), stride);
    }
    let (count, stride) = counts.into_iter().max_by_key(|(count, _)| *count)?;
    (count >= MIN_PROGRESSION_COUNT).then_some(Predictor::EarlierWord { stride })
}

/// Appends the record of `page`. `predictor` must come from [`choose_predictor`], or satisfy [`is_similar`].
pub fn encode_page(page: &Page, earlier_pages: &[Page], predictor: Predictor, stream: &mut Vec<u8>) {
    let mut table = WordTable::new();
    let differences = compute_differences(&read_words(page), earlier_pages, predictor);
    stream.extend(differences.iter().map(|&difference| match table.insert(difference) {
        Some(index) => u8::try_from(index).expect("choose_predictor enforces MAX_DIFFERENCES"),
        None => NEW_DIFFERENCE,
    }));
    stream.extend(table.words[1..=table.nonzero_count].iter().flat_map(|word| word.to_le_bytes()));
}

/// Consumes one record. Returns `None` if it or `predictor` is malformed.
pub fn decode_page(
    stream: &mut &[u8],
    earlier_pages: &[Page],
    predictor: Predictor,
    page: &mut Page,
) -> Option<()> {
    let codes = stream.split_off(..WORD_COUNT)?;
    let difference_count = memchr::memchr_iter(NEW_DIFFERENCE, codes).count();
    let stored_differences = stream.split_off(..8 * difference_count)?.as_chunks().0;
    let highest_code = codes.iter().map(|code| code.wrapping_add(1)).max()?.saturating_sub(1);
    if difference_count > MAX_DIFFERENCES || usize::from(highest_code) > difference_count {
        return None;
    }
    let mut table = [[0; 8]; 256];
    table[1..=difference_count].copy_from_slice(stored_differences);

    let mut used_count = 0u8;
    let differences = codes.iter().map(|&code| {
        used_count += u8::from(code == NEW_DIFFERENCE);
        let index = std::hint::select_unpredictable(code == NEW_DIFFERENCE, used_count, code);
        u64::from_le_bytes(table[usize::from(index)])
    });
    let add = |prediction, difference| u64::from_le_bytes(prediction).wrapping_add(difference).to_le_bytes();
    let words = page.as_chunks_mut().0;
    match predictor {
        Predictor::EarlierPage { distance } => {
            let base = earlier_pages.get(earlier_pages.len().checked_sub(distance.into())?)?;
            for ((word, prediction), difference) in words.iter_mut().zip(base.as_chunks().0).zip(differences)
            {
                *word = add(*prediction, difference);
            }
        }
        Predictor::EarlierWord { stride: 0 } => return None,
        Predictor::EarlierWord { stride } => {
            for (index, difference) in differences.enumerate() {
                let prediction = index.checked_sub(stride.into()).map_or([0; 8], |earlier| words[earlier]);
                words[index] = add(prediction, difference);
            }
        }
    }
    Some(())
}

fn read_words(page: &Page) -> Words {
    let chunks = page.as_chunks().0;
    std::array::from_fn(|index| u64::from_le_bytes(chunks[index]))
}

fn compute_differences(words: &Words, earlier_pages: &[Page], predictor: Predictor) -> Words {
    let mut differences = *words;
    let (predicted, predictions) = match predictor {
        Predictor::EarlierPage { distance } => {
            (&mut differences[..], &read_words(&earlier_pages[earlier_pages.len() - usize::from(distance)]))
        }
        Predictor::EarlierWord { stride } => (&mut differences[stride.into()..], words),
    };
    for (word, prediction) in predicted.iter_mut().zip(predictions) {
        *word = word.wrapping_sub(*prediction);
    }
    differences
}

/// Counts the distinct non-zero words, and stops at `limit`.
fn count_distinct(words: &Words, limit: usize) -> usize {
    let mut table = WordTable::new();
    for &word in words {
        if table.nonzero_count == limit {
            break;
        }
        table.insert(word);
    }
    table.nonzero_count
}

/// Numbers up to `WORD_COUNT` distinct words in order of insertion. Zero is always present, at index 0.
struct WordTable {
    /// Indexes into `words`, with linear probing. Index 0 marks a free slot.
    slots: [u16; Self::SLOT_COUNT],
    words: [u64; WORD_COUNT + 1],
    nonzero_count: usize,
}

impl WordTable {
    const SLOT_COUNT: usize = 8 * WORD_COUNT;

    fn new() -> Self {
        Self { slots: [0; _], words: [0; _], nonzero_count: 0 }
    }

    /// Returns the index of `word` if it was already present.
    fn insert(&mut self, word: u64) -> Option<u16> {
        let mut slot = (word.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 52) as usize;
        loop {
            match self.slots[slot] {
                index if self.words[usize::from(index)] == word => return Some(index),
                0 => break,
                _ => slot = (slot + 1) % Self::SLOT_COUNT,
            }
        }
        self.nonzero_count += 1;
        self.words[self.nonzero_count] = word;
        self.slots[slot] = u16::try_from(self.nonzero_count).expect("a page has WORD_COUNT words");
        None
    }
}
