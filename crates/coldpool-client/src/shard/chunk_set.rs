//! A sparse set of chunks, whose operations take time in proportion to the logarithm of its size.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::iter;

use crate::addresses::{Addresses, CHUNK_SIZE};

const WORD_BITS: usize = u64::BITS as usize;
/// The addresses that one word covers.
const WORD_SPAN: usize = WORD_BITS * CHUNK_SIZE;

/// It names a chunk by the aligned huge page in which it lies, which two regions can share.
#[derive(Clone, Default)]
pub struct ChunkSet {
    /// By address divided by [`WORD_SPAN`]. No word is 0.
    words: BTreeMap<usize, u64>,
}

fn get_mask(address: usize) -> u64 {
    1 << (address % WORD_SPAN / CHUNK_SIZE)
}

impl ChunkSet {
    pub fn insert(&mut self, address: usize) {
        *self.words.entry(address / WORD_SPAN).or_default() |= get_mask(address);
    }

    pub fn remove(&mut self, address: usize) {
        if let Entry::Occupied(mut entry) = self.words.entry(address / WORD_SPAN) {
            *entry.get_mut() &= !get_mask(address);
            if *entry.get() == 0 {
                entry.remove();
            }
        }
    }

    pub fn insert_all(&mut self, other: &Self) {
        other.words.iter().for_each(|(index, word)| *self.words.entry(*index).or_default() |= word);
    }

    /// Yields, in ascending order, the huge pages of the set that overlap `addresses`, clipped to it.
    pub fn iterate_ranges(&self, addresses: Addresses) -> impl Iterator<Item = Addresses> {
        let Addresses { start, end } = addresses;
        let iterate_word = |(index, word): (&usize, &u64)| {
            let (base, clear_lowest_bit) =
                (index * WORD_SPAN, |word: &u64| Some(word & (word - 1)).filter(|word| *word > 0));
            iter::successors(Some(*word), clear_lowest_bit)
                .map(move |word| base + word.trailing_zeros() as usize * CHUNK_SIZE)
        };
        (self.words.range(start / WORD_SPAN..).flat_map(iterate_word))
            .skip_while(move |address| address + CHUNK_SIZE <= start)
            .map(move |address| address.max(start)..(address + CHUNK_SIZE).min(end))
            .take_while(|range| !range.is_empty())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_are_ascending_and_clipped() {
        let mut set = ChunkSet::default();
        [1000, 3, 63, 64, 5].into_iter().for_each(|index| set.insert(index * CHUNK_SIZE + 1));
        [5, 1000, 2000].into_iter().for_each(|index| set.remove(index * CHUNK_SIZE));
        let get_range = |index: usize| index * CHUNK_SIZE..(index + 1) * CHUNK_SIZE;
        assert!(set.iterate_ranges(0..usize::MAX).eq([3, 63, 64].map(get_range)));
        let (start, end) = (63 * CHUNK_SIZE + 1, 64 * CHUNK_SIZE + 1);
        assert!(set.iterate_ranges(start..end).eq([start..64 * CHUNK_SIZE, 64 * CHUNK_SIZE..end]));
        assert_eq!(set.iterate_ranges(4 * CHUNK_SIZE..63 * CHUNK_SIZE).count(), 0);
    }
}
