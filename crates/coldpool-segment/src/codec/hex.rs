//! Moves hexadecimal strings (digests, tokens, identifiers) out of a page, two digits per byte.
//!
//! zstd has one Huffman table for all literals of a block, so random digits cost over 5 bits each and
//! raise the cost of the text around them.
//!
//! In the main stream, `MARKER, n` with `n > 0` stands for the next `n` bytes of the hex stream, written
//! as `2 * n` lowercase digits, high nibble first. `MARKER, 0` stands for the byte `MARKER`. Every other
//! byte stands for itself. A page ends after `PAGE_SIZE` decoded bytes.

use memchr::memchr;

use crate::Page;

/// Never occurs in UTF-8, and is rare in machine code and pointers.
pub const MARKER: u8 = 0xf5;

const DIGIT_PAIRS: [[u8; 2]; 256] = {
    let digits = b"0123456789abcdef";
    let mut pairs = [[0; 2]; 256];
    let mut byte = 0;
    while byte < 256 {
        pairs[byte] = [digits[byte >> 4], digits[byte & 15]];
        byte += 1;
    }
    pairs
};

/// Consumes one page from the two streams. Returns `None` if they are malformed.
pub fn unpack_page(main_stream: &mut &[u8], hex_stream: &mut &[u8], page: &mut Page) -> Option<()> {
    let mut output = page.as_mut_slice();
    loop {
        let searched = &main_stream[..output.len().min(main_stream.len())];
        let literal_length = memchr(MARKER, searched).unwrap_or(output.len());
        output.split_off_mut(..literal_length)?.copy_from_slice(main_stream.split_off(..literal_length)?);
        if output.is_empty() {
            return Some(());
        }
        let pair_count = usize::from(main_stream.split_off(..2)?[1]);
        if pair_count == 0 {
            *output.split_off_first_mut()? = MARKER;
        }
        let pairs = output.split_off_mut(..2 * pair_count)?.as_chunks_mut().0;
        for (pair, &byte) in pairs.iter_mut().zip(hex_stream.split_off(..pair_count)?) {
            *pair = DIGIT_PAIRS[usize::from(byte)];
        }
    }
}
