//! Which shard an address belongs to.

use crate::addresses::{Addresses, CHUNK_SIZE, split_aligned};

/// More stripes would spread a hot range over more shards, but each costs two mappings.
const STRIPES_PER_SHARD: usize = 8;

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
        let stripe_bytes = (region_bytes / (shard_count * STRIPES_PER_SHARD)).max(CHUNK_SIZE);
        if shard_count == 1 { Self::SINGLE } else { Self { shard_count, stripe_shift: stripe_bytes.ilog2() } }
    }

    pub fn get_shard_index(self, address: usize) -> usize {
        (address >> self.stripe_shift) % self.shard_count
    }

    /// Yields the parts of `addresses` that each lie in one stripe.
    pub fn split_range(self, addresses: &Addresses) -> impl Iterator<Item = Addresses> + use<> {
        split_aligned(addresses, 1 << self.stripe_shift)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
