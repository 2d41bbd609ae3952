//! Unaligned loads and vector comparisons. They are inlined into callers that are compiled for each vector width.

use wide::{u8x16, u16x16};

/// # Panics
/// If `bytes` has fewer than `N` elements from `offset` on.
#[inline(always)]
pub fn get_array<const N: usize, T>(bytes: &[T], offset: usize) -> &[T; N] {
    bytes[offset..offset + N].try_into().expect("the slice has N elements")
}

#[inline(always)]
pub fn load_u32(bytes: &[u8], offset: usize) -> u32 {
    u32::from_le_bytes(*get_array(bytes, offset))
}

#[inline(always)]
pub fn load_u64(bytes: &[u8], offset: usize) -> u64 {
    u64::from_le_bytes(*get_array(bytes, offset))
}

/// Bit `n` of the result is set if byte `n` of both arrays is equal.
#[inline(always)]
pub fn compare_bytes(left: &[u8; 32], right: &[u8; 32]) -> u32 {
    compare_half(left, right, 0) | compare_half(left, right, 16) << 16
}

#[inline(always)]
fn compare_half(left: &[u8; 32], right: &[u8; 32], offset: usize) -> u32 {
    u8x16::from_array(*get_array(left, offset))
        .simd_eq(u8x16::from_array(*get_array(right, offset)))
        .to_bitmask()
}

/// Bit `n` of the result is set if element `n` is not zero.
#[inline(always)]
pub fn find_nonzero_elements(elements: &[u16; 16]) -> u32 {
    u16x16::from_array(*elements).simd_eq(u16x16::splat(0)).to_bitmask() ^ 0xffff
}

/// Like [`std::array::from_fn`], which is not always inlined, and then stays at the baseline vector width.
#[inline(always)]
pub fn build_array<const N: usize, T: Copy + Default>(mut make_element: impl FnMut(usize) -> T) -> [T; N] {
    let mut array = [T::default(); N];
    for (index, element) in array.iter_mut().enumerate() {
        *element = make_element(index);
    }
    array
}

/// Reads one byte of each cache line.
#[inline(always)]
pub fn load_into_cache(bytes: &[u8]) {
    let mut sum = 0;
    for line in bytes.as_chunks::<64>().0 {
        sum ^= line[0];
    }
    std::hint::black_box(sum);
}

/// Yields the indexes of the set bits of `mask`, in ascending order.
#[inline(always)]
pub fn iterate_bits(mut mask: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let index = (mask != 0).then(|| mask.trailing_zeros() as usize);
        mask &= mask.wrapping_sub(1);
        index
    })
}
