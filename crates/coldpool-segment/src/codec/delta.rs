//! Stores a page as the differences between its 64-bit words and a prediction of them.
//!
//! Two guests' copies of a page differ by a few address space randomization offsets, and consecutive
//! array elements by a few strides, so a page has few distinct differences. They are numbered in order
//! of first use, which makes the codes equal for all copies of a page whatever their offsets are.
//!
//! A record is 512 one-byte codes, then the little-endian 64-bit differences, at most 254. Code 0 is the
//! difference zero, code 255 is the next unused difference, and any other code `n` is the `n`-th
//! difference. A word is its prediction plus its difference, modulo 2^64.

use crate::{PAGE_SIZE, Page};

const WORD_COUNT: usize = PAGE_SIZE / 8;
const NEW_DIFFERENCE: u8 = 255;
const MAX_DIFFERENCES: usize = NEW_DIFFERENCE as usize - 1;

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
