//! Reversible filters that turn addresses and counters into repeated strings.

use multiversion::multiversion;

use super::bytes::{build_array, compare_bytes, get_array, iterate_bits, load_u64};
use crate::{PAGE_SIZE, Page};

const WORD_COUNT: usize = PAGE_SIZE / 8;
pub const MAX_STRIDE: usize = 32;
/// A page with fewer bytes 0x00 and 0xff, the high bytes of most numbers and pointers, gets no conversion.
const MIN_SIGN_BYTES: u16 = 64;
/// A page's address is guessed from this many of its bytes, if enough of their values point into one page.
const GUESS_BYTES: usize = PAGE_SIZE / 2;
const MIN_VOTES: u16 = 4;
/// The conversion of pointers must remove this many distinct words.
const MIN_SAVED_WORDS: u16 = 16;
/// Fewer progressions than this occur by chance.
const MIN_PROGRESSIONS: u16 = 24;
/// A predictor must leave less than this share of the distinct words.
const STRIDE_PERCENT: u16 = 55;
const REFERENCE_PERCENT: u16 = 75;
const CALL_OPCODE: u8 = 0xe8;
const POINTER_RANGE: u32 = 1 << 15;
const POINTER_TAG: u32 = 0x9d9d_8000;
/// The codes and this many differences fill a page.
const MAX_DIFFERENCES: usize = WORD_COUNT - WORD_COUNT / 8;
const NEW_DIFFERENCE: u8 = 255;

type Words = [u64; WORD_COUNT];

/// Makes the addresses in a page independent of their position. The references get the same kind of conversion.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Conversion {
    None,
    /// Relative targets of x86 calls become offsets from the start of the page.
    Calls,
    /// Pointers near `address`, the low 32 bits of the page's virtual address, become relative to themselves.
    Pointers {
        address: u32,
    },
}

/// A page with a predictor is stored as the numbered differences between its 64-bit words and their predictions.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Predictor {
    /// The word at the same offset in the first reference.
    Reference,
    /// The word `stride` words earlier, or zero where there is none.
    EarlierWord { stride: usize },
}

impl Conversion {
    pub fn apply(self, page: &mut Page) {
        match self {
            Self::None => {}
            Self::Calls => convert_calls(page, 1),
            Self::Pointers { address } => exchange_pointers(page, address),
        }
    }

    pub fn revert(self, page: &mut Page) {
        if self == Self::Calls { convert_calls(page, -1) } else { self.apply(page) }
    }
}

/// Adds `sign` times its offset to each call displacement of 25 signed bits.
#[multiversion(targets("x86_64+avx2+bmi1+bmi2+lzcnt+popcnt"))]
fn convert_calls(page: &mut Page, sign: i32) {
    let mut next_offset = 0;
    for start in (0..PAGE_SIZE).step_by(32) {
        for index in iterate_bits(compare_bytes(get_array(page, start), &[CALL_OPCODE; 32]).into()) {
            let offset = start + index;
            if let Some(operand) = page[offset + 1..].first_chunk_mut()
                && offset >= next_offset
            {
                let displacement = i32::from_le_bytes(*operand);
                let target = displacement.wrapping_add(sign * offset as i32) << 7 >> 7;
                *operand =
                    if displacement << 7 >> 7 == displacement { target } else { displacement }.to_le_bytes();
                next_offset = offset + 5;
            }
        }
    }
}

/// Exchanges the 32-bit values near their own address with those near [`POINTER_TAG`].
/// This is its own inverse if `address` is far from the tag.
#[multiversion(targets(
    "x86_64+avx512bw+avx512dq+avx512vl+bmi1+bmi2+lzcnt+popcnt",
    "x86_64+avx2+bmi1+bmi2+lzcnt+popcnt"
))]
fn exchange_pointers(page: &mut Page, address: u32) {
    for (index, bytes) in page.as_chunks_mut().0.iter_mut().enumerate() {
        let (word, origin) = (u32::from_le_bytes(*bytes), address.wrapping_add(4 * index as u32));
        let is_near = |origin: u32| word.wrapping_sub(origin).wrapping_add(POINTER_RANGE) < 2 * POINTER_RANGE;
        let shift = POINTER_TAG.wrapping_sub(origin);
        let shift = if is_near(origin) {
            shift
        } else if is_near(POINTER_TAG) {
            shift.wrapping_neg()
        } else {
            0
        };
        *bytes = word.wrapping_add(shift).to_le_bytes();
    }
}

/// Returns the page address that the most 32-bit values point into, if there are enough of them.
pub fn guess_address(page: &Page) -> Option<u32> {
    let (mut previous_words, mut votes) = ([0_u32; 256], [0_u16; 256]);
    for word in page[..GUESS_BYTES].as_chunks().0.iter().map(|bytes| u32::from_le_bytes(*bytes)) {
        if word.wrapping_add(1 << 16) >= 1 << 17 {
            let bucket = ((word >> 12).wrapping_mul(0x9e37_79b1) >> 24) as usize;
            // A value that repeats the previous one of its bucket is a constant, and has no vote.
            votes[bucket] += u16::from(matches!(word ^ previous_words[bucket], 1..4096));
            previous_words[bucket] = word;
        }
    }
    let most_votes = votes.iter().copied().max().filter(|&count| count >= MIN_VOTES)?;
    let address = previous_words[votes.iter().position(|&count| count == most_votes)?] & !0xfff;
    (address.abs_diff(POINTER_TAG) > 4 * POINTER_RANGE).then_some(address)
}

/// Returns the conversion that simplifies `page`, and whether a predictor is worth trying.
#[multiversion(targets(
    "x86_64+avx512bw+avx512dq+avx512vl+bmi1+bmi2+lzcnt+popcnt",
    "x86_64+avx2+bmi1+bmi2+lzcnt+popcnt"
))]
pub fn select_conversion(page: &Page) -> (Conversion, bool) {
    let (mut sign_count, mut call_count) = (0_u16, 0_u16);
    for (opcode, top_byte) in page[..PAGE_SIZE - 128].iter().zip(&page[4..]) {
        let is_sign = top_byte.wrapping_add(1) < 2;
        sign_count += u16::from(is_sign);
        call_count += u16::from(is_sign & (*opcode == CALL_OPCODE));
    }
    if sign_count < MIN_SIGN_BYTES {
        return (Conversion::None, sign_count > 0);
    }
    if call_count >= 12 && sign_count < 1400 && sign_count / 40 < call_count {
        return (Conversion::Calls, false);
    }
    let conversion =
        guess_address(page).map(|address| Conversion::Pointers { address }).filter(|conversion| {
            let mut converted_page = *page;
            conversion.apply(&mut converted_page);
            count_distinct_words(&read_words(&converted_page)) + MIN_SAVED_WORDS
                <= count_distinct_words(&read_words(page))
        });
    (conversion.unwrap_or(Conversion::None), true)
}

/// Replaces `page` by its numbered differences, if a predictor leaves clearly fewer distinct words.
#[multiversion(targets(
    "x86_64+avx512bw+avx512dq+avx512vl+bmi1+bmi2+lzcnt+popcnt",
    "x86_64+avx2+bmi1+bmi2+lzcnt+popcnt"
))]
pub fn apply_predictor(page: &mut Page, reference: Option<&Page>) -> Option<Predictor> {
    let words = read_words(page);
    let mut best = None;
    if let Some(reference) = reference {
        let differences = subtract_words(&words, &read_words(reference));
        if differences.iter().filter(|difference| *difference & 0xff == 0).count() >= WORD_COUNT / 4 {
            let changed_words = build_array(|index| if differences[index] == 0 { 0 } else { words[index] });
            let count = count_distinct_words(&differences);
            if (count + 4) * 100 < count_distinct_words(&changed_words) * REFERENCE_PERCENT {
                best = Some((count, Predictor::Reference, differences));
            }
        }
    }
    if let Some(stride) = find_stride(&words) {
        let mut predictions = [0; WORD_COUNT];
        predictions[stride..].copy_from_slice(&words[..WORD_COUNT - stride]);
        let differences = subtract_words(&words, &predictions);
        let count = count_distinct_words(&differences);
        if count
            < best.as_ref().map_or(count_distinct_words(&words) * STRIDE_PERCENT / 100, |(count, ..)| *count)
        {
            best = Some((count, Predictor::EarlierWord { stride }, differences));
        }
    }
    let (_, predictor, differences) = best.as_ref()?;
    *page = number_differences(differences)?;
    Some(*predictor)
}

/// The inverse of [`apply_predictor`]. Every `record` decodes to some page.
/// `page` starts as the reference, if the predictor uses one.
#[multiversion(targets("x86_64+avx2+bmi1+bmi2+lzcnt+popcnt"))]
pub fn revert_predictor(predictor: Predictor, record: &Page, page: &mut Page) {
    let mut used_count = 0;
    for (index, &code) in record[..WORD_COUNT].iter().enumerate() {
        used_count += usize::from(code == NEW_DIFFERENCE);
        let number = std::hint::select_unpredictable(code == NEW_DIFFERENCE, used_count, code.into());
        let difference = load_u64(record, WORD_COUNT - 8 + 8 * number.min(MAX_DIFFERENCES));
        let prediction = match predictor {
            Predictor::Reference => load_u64(page, 8 * index),
            Predictor::EarlierWord { stride } => {
                index.checked_sub(stride).map_or(0, |index| load_u64(page, 8 * index))
            }
        };
        let word = prediction.wrapping_add(std::hint::select_unpredictable(code == 0, 0, difference));
        page[8 * index..][..8].copy_from_slice(&word.to_le_bytes());
    }
}

/// Finds the stride at which the most words continue a non-constant arithmetic progression.
#[inline(always)]
fn find_stride(words: &Words) -> Option<usize> {
    let low_bits: [u16; WORD_COUNT] = build_array(|index| words[index] as u16);
    let (mut best_count, mut best_stride) = (MIN_PROGRESSIONS, None);
    for stride in 1..=MAX_STRIDE {
        const START: usize = 2 * MAX_STRIDE;
        let (a, b, c) = (&low_bits[START..], &low_bits[START - stride..], &low_bits[START - 2 * stride..]);
        let mut count = 0_u16;
        for ((a, b), c) in a.iter().zip(b).zip(c) {
            count += u16::from((a != b) & (a.wrapping_sub(*b) == b.wrapping_sub(*c)));
        }
        if count > best_count {
            (best_count, best_stride) = (count, Some(stride));
        }
    }
    best_stride
}

/// Returns one code per word, then the distinct differences in order of first use.
/// Code 0 is the difference zero, [`NEW_DIFFERENCE`] is the next unused one, and any other `n` is the `n`-th.
fn number_differences(differences: &Words) -> Option<Page> {
    let (mut record, mut codes_by_hash, mut count) = ([0; PAGE_SIZE], [0_u8; 4096], 0);
    for (index, &difference) in differences.iter().enumerate().filter(|(_, difference)| **difference != 0) {
        let code = &mut codes_by_hash[hash_word(difference)];
        if *code != 0 && load_u64(&record, WORD_COUNT - 8 + 8 * usize::from(*code)) == difference {
            record[index] = *code;
        } else {
            record[index] = NEW_DIFFERENCE;
            *record[WORD_COUNT + 8 * count..].first_chunk_mut()? = difference.to_le_bytes();
            count += 1;
            *code = u8::try_from(count).ok().filter(|code| *code != NEW_DIFFERENCE).unwrap_or(*code);
        }
    }
    Some(record)
}

/// An estimate that counts words with equal hashes once.
#[inline(always)]
fn count_distinct_words(words: &Words) -> u16 {
    let mut flags = [0_u8; 4096];
    for word in words {
        flags[hash_word(*word)] = 1;
    }
    flags.iter().copied().map(u16::from).sum()
}

#[inline(always)]
fn hash_word(word: u64) -> usize {
    ((word ^ word >> 29).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 52) as usize
}

#[inline(always)]
fn subtract_words(words: &Words, predictions: &Words) -> Words {
    build_array(|index| words[index].wrapping_sub(predictions[index]))
}

#[inline(always)]
fn read_words(page: &Page) -> Words {
    build_array(|index| load_u64(page, 8 * index))
}
