//! Converts pointers to nearby objects between absolute and self-relative form, so that objects of one
//! layout become equal byte strings. List heads in kernel slabs and the object graphs that allocators
//! and garbage collectors lay out in order are full of such pointers.
//!
//! `base` is the low 32 bits of the page's virtual address, as guessed from its content. An aligned
//! little-endian 32-bit word at `offset` (a compressed pointer, or the low half of a full one) with
//! `distance = word - (base + offset)` in `-MAX_DISTANCE..MAX_DISTANCE` is stored as `TAG + distance`.
//! Arithmetic is modulo 2^32. A page that already has a word in that range of `TAG` cannot be converted.

use crate::Page;

const MAX_DISTANCE: u32 = 4096;
pub const TAG: u32 = 0x9d9d_8000;

/// The conversion must remove this many distinct words from the page to pay for storing `base`.
const MIN_SAVED_WORDS: u32 = 4;

/// Returns the `base` with which [`make_relative`] simplifies `page`, if there is one.
pub fn find_base(page: &Page) -> Option<u32> {
    let base = guess_base(page)?;
    // Bitmaps of the distinct values of the converted words, before and after the conversion.
    let (mut absolute_values, mut relative_values) = ([0u64; 256], [0u64; 256]);
    let insert = |bitmap: &mut [u64; 256], value: u32| bitmap[value as usize / 64 % 256] |= 1 << (value % 64);
    for (word, offset) in read_words(page).zip((0..).step_by(4)) {
        if is_near(word, TAG) {
            return None;
        }
        if is_near(word, base.wrapping_add(offset)) {
            insert(&mut absolute_values, word);
            insert(&mut relative_values, word.wrapping_sub(offset));
        }
    }
    let count_values = |bitmap: [u64; 256]| bitmap.iter().map(|bits| bits.count_ones()).sum::<u32>();
    (count_values(relative_values) + MIN_SAVED_WORDS <= count_values(absolute_values)).then_some(base)
}

/// Returns the page address that the most words point into. A word that repeats the previous word of
/// its hash bucket is a constant, and has no vote.
fn guess_base(page: &Page) -> Option<u32> {
    let (mut previous_words, mut votes) = ([0u32; 256], [0u16; 256]);
    for word in read_words(page) {
        let bucket = ((word >> 12).wrapping_mul(0x9e37_79b1) >> 24) as usize;
        // Bucket 0 also receives the small integers.
        votes[bucket] += u16::from(matches!(word ^ previous_words[bucket], 1..4096));
        previous_words[bucket] = word;
    }
    votes[0] = 0;
    let most_votes = votes.iter().copied().max().filter(|&count| u32::from(count) >= MIN_SAVED_WORDS)?;
    Some(previous_words[votes.iter().position(|&count| count == most_votes)?] & !0xfff)
}

/// `base` must come from [`find_base`] on the same page.
pub fn make_relative(page: &mut Page, base: u32) {
    move_origin(page, |offset| (base.wrapping_add(offset), TAG));
}

pub fn make_absolute(page: &mut Page, base: u32) {
    move_origin(page, |offset| (TAG, base.wrapping_add(offset)));
}

/// Moves each word that is near the first origin of its offset to the same distance from the second.
fn move_origin(page: &mut Page, get_origins: impl Fn(u32) -> (u32, u32)) {
    for (bytes, index) in page.as_chunks_mut().0.iter_mut().zip(0..1024) {
        let (source, destination) = get_origins(4 * index);
        let word = u32::from_le_bytes(*bytes);
        let shift = if is_near(word, source) { destination.wrapping_sub(source) } else { 0 };
        *bytes = word.wrapping_add(shift).to_le_bytes();
    }
}

fn is_near(word: u32, origin: u32) -> bool {
    word.wrapping_sub(origin).wrapping_add(MAX_DISTANCE) < 2 * MAX_DISTANCE
}

fn read_words(page: &Page) -> impl Iterator<Item = u32> {
    page.as_chunks().0.iter().map(|bytes| u32::from_le_bytes(*bytes))
}
