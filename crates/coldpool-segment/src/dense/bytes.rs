//! Unaligned loads and vector comparisons. They are inlined into callers that are compiled for each vector width.

use wide::u8x16;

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
    let compare_half = |offset| {
        u8x16::from_array(*get_array(left, offset))
            .simd_eq(u8x16::from_array(*get_array(right, offset)))
            .to_bitmask()
    };
    compare_half(0) | compare_half(16) << 16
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
