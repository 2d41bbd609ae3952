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

pub fn make_absolute(page: &mut Page, base: u32) {
    for (bytes, index) in page.as_chunks_mut().0.iter_mut().zip(0..1024) {
        let distance = u32::from_le_bytes(*bytes).wrapping_sub(TAG);
        if distance.wrapping_add(MAX_DISTANCE) < 2 * MAX_DISTANCE {
            *bytes = base.wrapping_add(4 * index).wrapping_add(distance).to_le_bytes();
        }
    }
}
