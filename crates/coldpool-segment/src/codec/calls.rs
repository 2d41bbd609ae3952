//! Converts the targets of x86 `call rel32` instructions between relative and absolute form, so that
//! calls of one function become equal byte strings.
//!
//! The scan finds the next byte `0xe8` that has four more bytes after it, and continues after those four.
//! If they are a little-endian integer that fits in 25 signed bits, the offset of the `0xe8` in the
//! block is added to it, modulo 2^25. The result fits in 25 bits too, so decoding selects the same calls.

use memchr::memchr;

use crate::{PAGE_SIZE, Page};

const CALL_OPCODE: u8 = 0xe8;
const CALL_LENGTH: usize = 5;
const UNUSED_BITS: u32 = 32 - 25;

/// Decodes `page`, which has index `page_index` in its block.
pub fn make_relative(page: &mut Page, page_index: usize) {
    let mut offset = 0;
    while let Some(distance) = memchr(CALL_OPCODE, &page[offset..]) {
        offset += distance;
        let Some(operand) = page[offset + 1..].first_chunk_mut() else { break };
        if matches!(operand, [_, _, _, 0x00 | 0xff]) {
            let block_offset = i32::try_from(page_index * PAGE_SIZE + offset).unwrap_or(0);
            let target = i32::from_le_bytes(*operand).wrapping_sub(block_offset);
            *operand = (target << UNUSED_BITS >> UNUSED_BITS).to_le_bytes();
        }
        offset += CALL_LENGTH;
    }
}
