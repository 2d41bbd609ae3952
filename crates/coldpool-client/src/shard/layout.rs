//! Which shard an address belongs to.

use crate::addresses::{Addresses, CHUNK_SIZE, split_aligned};

/// More stripes would spread a hot range over more shards, but each costs two mappings.
const STRIPES_PER_SHARD: usize = 8;
/// Bounds the hold of the lock that splits, merges or removes a stripe.
const MAX_STRIPE_BYTES: usize = 8 << 30;

/// Aligned stripes of the address space go to the shards in turn. No chunk crosses a stripe.
#[derive(Clone, Copy, Debug)]
pub struct StripeLayout {
    shard_count: usize,
    stripe_shift: u32,
}

impl StripeLayout {
    /// One shard, whose one stripe holds every address of user space.
    pub const SINGLE: Self = Self { shard_count: 1, stripe_shift: usize::BITS - 1 };

    /// Divides a VM of about `region_bytes` among `shard_count` shards.
    pub fn new(shard_count: usize, region_bytes: usize) -> Self {
        let stripe_bytes =
            (region_bytes / (shard_count * STRIPES_PER_SHARD)).clamp(CHUNK_SIZE, MAX_STRIPE_BYTES);
        match shard_count {
            1 if region_bytes <= MAX_STRIPE_BYTES => Self::SINGLE,
            1 => Self { shard_count, stripe_shift: MAX_STRIPE_BYTES.ilog2() },
            _ => Self { shard_count, stripe_shift: stripe_bytes.ilog2() },
        }
    }

    pub fn get_shard_index(self, address: usize) -> usize {
        (address >> self.stripe_shift) % self.shard_count
    }

    /// Yields the parts of `addresses` that each lie in one stripe.
    pub fn split_range(self, addresses: &Addresses) -> impl Iterator<Item = Addresses> + use<> {
        split_aligned(addresses, 1 << self.stripe_shift)
    }

    /// Returns the first stripes of `addresses`, as many as one hold of the lock may visit.
    pub fn get_first_hold(self, addresses: &Addresses) -> Addresses {
        let alignment = MAX_STRIPE_BYTES.max(1 << self.stripe_shift);
        (split_aligned(addresses, alignment).next().filter(|_| addresses.len() > MAX_STRIPE_BYTES))
            .unwrap_or(addresses.clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stripes_and_holds_of_a_large_vm_are_bounded() {
        let region = (1 << 40) + 4096..(1 << 40) + (512 << 30);
        for layout in [1, 4].map(|shard_count| StripeLayout::new(shard_count, region.len())) {
            assert!(layout.split_range(&region).all(|stripe| stripe.len() <= MAX_STRIPE_BYTES));
            assert_eq!(layout.get_first_hold(&region), region.start..(1 << 40) + MAX_STRIPE_BYTES);
            let small_region = (1 << 40) - 4096..(1 << 40) + 4096;
            assert_eq!(layout.get_first_hold(&small_region), small_region);
        }
    }

    #[test]
    fn stripes_hold_whole_chunks_and_go_to_the_shards_in_turn() {
        let region = (1 << 40) + 4096..(1 << 40) + (1 << 30);
        assert!(StripeLayout::new(1, region.len()).split_range(&region).eq([region.clone()]));
        for region_bytes in [0, region.len()] {
            let layout = StripeLayout::new(4, region_bytes);
            for (position, stripe) in layout.split_range(&region).enumerate() {
                assert!(stripe.end.is_multiple_of(CHUNK_SIZE));
                assert_eq!(
                    [stripe.start, stripe.end - 1].map(|address| layout.get_shard_index(address)),
                    [position % 4; 2]
                );
            }
        }
    }
}
