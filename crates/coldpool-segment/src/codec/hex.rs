//! Moves hexadecimal strings (digests, tokens, identifiers) out of a page, two digits per byte.
//!
//! zstd has one Huffman table for all literals of a block, so random digits cost over 5 bits each and
//! raise the cost of the text around them.
//!
//! In the main stream, `MARKER, n` with `n > 0` stands for the next `n` bytes of the hex stream, written
//! as `2 * n` lowercase digits, high nibble first. `MARKER, 0` stands for the byte `MARKER`. Every other
//! byte stands for itself. A page ends after `PAGE_SIZE` decoded bytes.

use memchr::{memchr, memchr_iter};
use multiversion::multiversion;

use crate::{PAGE_SIZE, Page};

/// Never occurs in UTF-8, and is rare in machine code and pointers.
pub const MARKER: u8 = 0xf5;

/// At least 15, so that every run contains an aligned 8-byte word.
const MIN_RUN_DIGITS: usize = 16;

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

/// Appends `page` to the two streams. Returns false, with both unchanged, unless that takes fewer than
/// `PAGE_SIZE` bytes.
#[multiversion(targets = "simd")]
pub fn pack_page(page: &Page, main_stream: &mut Vec<u8>, hex_stream: &mut Vec<u8>) -> bool {
    let mut is_digit = [0; PAGE_SIZE];
    for (flag, byte) in is_digit.iter_mut().zip(page) {
        *flag = u8::from((byte.wrapping_sub(b'0') < 10) | (byte.wrapping_sub(b'a') < 6));
    }
    let (main_start, hex_start) = (main_stream.len(), hex_stream.len());
    let (mut packed_end, mut scanned_end) = (0, 0);
    while let Some(run) = find_digit_run(&is_digit, scanned_end) {
        scanned_end = run.end;
        if run.len() >= MIN_RUN_DIGITS {
            let pair_count = u8::try_from(run.len() / 2).unwrap_or(u8::MAX);
            let digits_start = run.start + run.len() % 2;
            append_escaped(&page[packed_end..digits_start], main_stream);
            main_stream.extend([MARKER, pair_count]);
            packed_end = digits_start + 2 * usize::from(pair_count);
            scanned_end = packed_end;
            let pairs = page[digits_start..packed_end].as_chunks().0;
            hex_stream.extend(pairs.iter().map(|&[high, low]| parse_digit(high) << 4 | parse_digit(low)));
        }
    }
    if packed_end == 0 {
        return false;
    }
    append_escaped(&page[packed_end..], main_stream);
    let is_shorter = main_stream.len() - main_start + hex_stream.len() - hex_start < PAGE_SIZE;
    if !is_shorter {
        main_stream.truncate(main_start);
        hex_stream.truncate(hex_start);
    }
    is_shorter
}

/// Finds the first run of digits in `start..` that contains an aligned 8-byte word.
fn find_digit_run(is_digit: &[u8; PAGE_SIZE], start: usize) -> Option<std::ops::Range<usize>> {
    let words = is_digit.as_chunks::<8>().0;
    let first_index = (start.div_ceil(8)..words.len()).find(|&index| words[index] == [1; 8])?;
    let end_index = (first_index..words.len()).find(|&index| words[index] != [1; 8]);
    let get_non_digit_bits = |index: usize| u64::from_le_bytes(words[index]) ^ u64::from_le_bytes([1; 8]);
    let prefix_length =
        first_index.checked_sub(1).map_or(0, |index| get_non_digit_bits(index).leading_zeros() / 8);
    let end = end_index
        .map_or(PAGE_SIZE, |index| 8 * index + get_non_digit_bits(index).trailing_zeros() as usize / 8);
    Some((8 * first_index - prefix_length as usize).max(start)..end)
}

fn parse_digit(digit: u8) -> u8 {
    (digit & 15) + 9 * (digit >> 6)
}

fn append_escaped(bytes: &[u8], main_stream: &mut Vec<u8>) {
    let mut start = 0;
    for marker_index in memchr_iter(MARKER, bytes) {
        main_stream.extend_from_slice(&bytes[start..=marker_index]);
        main_stream.push(0);
        start = marker_index + 1;
    }
    main_stream.extend_from_slice(&bytes[start..]);
}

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
