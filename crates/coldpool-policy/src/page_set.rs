//! A set of the pages of one chunk.

use std::ops::Range;

use crate::CHUNK_PAGES;

/// Holds page offsets below [`CHUNK_PAGES`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PageSet([u64; CHUNK_PAGES / 64]);

impl PageSet {
    pub fn insert(&mut self, offset: usize) {
        self.0[offset / 64] |= 1 << (offset % 64);
    }

    pub fn remove(&mut self, offset: usize) {
        self.0[offset / 64] &= !(1 << (offset % 64));
    }

    pub fn contains(&self, offset: usize) -> bool {
        self.0[offset / 64] >> (offset % 64) & 1 == 1
    }

    pub fn len(&self) -> usize {
        self.0.iter().map(|word| word.count_ones() as usize).sum()
    }

    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Yields the offsets in ascending order.
    pub fn iter(&self) -> impl Iterator<Item = usize> + use<> {
        self.0.into_iter().enumerate().flat_map(|(index, mut word)| {
            std::iter::from_fn(move || {
                let bit = (word != 0).then(|| word.trailing_zeros() as usize)?;
                word &= word - 1;
                Some(index * 64 + bit)
            })
        })
    }

    /// Yields the maximal runs of consecutive offsets, in ascending order.
    pub fn iterate_runs(&self) -> impl Iterator<Item = Range<usize>> + use<> {
        let mut offsets = self.iter().peekable();
        std::iter::from_fn(move || {
            let start = offsets.next()?;
            let mut end = start + 1;
            while offsets.next_if_eq(&end).is_some() {
                end += 1;
            }
            Some(start..end)
        })
    }
}

impl FromIterator<usize> for PageSet {
    fn from_iter<I: IntoIterator<Item = usize>>(offsets: I) -> Self {
        let mut set = Self::default();
        offsets.into_iter().for_each(|offset| set.insert(offset));
        set
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn runs_cross_word_boundaries() {
        let runs = [0..1, 60..130, 511..512];
        let set: PageSet = runs.iter().cloned().flatten().collect();
        assert_eq!((set.len(), set.iterate_runs().collect::<Vec<_>>()), (72, runs.to_vec()));
    }
}
