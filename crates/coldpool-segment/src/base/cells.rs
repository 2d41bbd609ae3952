//! Hashes of a page's cells that another guest's copy of the page keeps despite address space randomization.

use crate::Page;

const CELL_SIZE: usize = 32;
const MULTIPLIERS: [u64; 2] = [0x9e37_79b9_7f4a_7c15, 0xd6e8_feb8_6659_fd93];

/// Hashes each aligned cell with its offset, and with pointers cut to their page offset. A cell of zeros has no hash.
///
/// The index of a base stores these hashes, so they are part of its format.
pub fn hash_cells(page: &Page) -> impl Iterator<Item = Option<u64>> {
    page.as_chunks().0.iter().zip(1..).map(|(cell, seed)| {
        let words = read_words(cell).map(mask_pointer);
        (words != [0; _]).then(|| hash_words(words, seed))
    })
}

fn read_words(cell: &[u8; CELL_SIZE]) -> [u64; CELL_SIZE / 8] {
    std::array::from_fn(|index| u64::from_le_bytes(cell.as_chunks().0[index]))
}

/// Keeps only the page offset of a word that looks like a user or kernel address.
fn mask_pointer(word: u64) -> u64 {
    let is_user_address = (1 << 40..1 << 47).contains(&word);
    let is_kernel_address = word >> 56 == 0xff;
    if is_user_address || is_kernel_address { word & 0xfff } else { word }
}

/// Twice as fast as XXH3 for this length.
const fn hash_words([a, b, c, d]: [u64; CELL_SIZE / 8], seed: u64) -> u64 {
    multiply_and_fold(multiply_and_fold(a, b) ^ seed, multiply_and_fold(c, d))
}

#[expect(clippy::cast_possible_truncation, reason = "the halves of the product are combined")]
const fn multiply_and_fold(left: u64, right: u64) -> u64 {
    let product = (left ^ MULTIPLIERS[0]) as u128 * (right ^ MULTIPLIERS[1]) as u128;
    (product ^ product >> 64) as u64
}
