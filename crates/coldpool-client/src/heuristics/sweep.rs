//! Detects a read-only pass that is no single stream: one of several threads that read interleaved packets, or one
//! that discards and the ends of regions interrupt. It follows only the front of the sequential reads. No I/O.

use crate::addresses::{Addresses, CHUNK_SIZE, split_aligned};

/// How far from the front the readers of one pass can be. QEMU's multifd channels each take 512 KiB.
const MAX_DISTANCE: usize = 16 << 20;
const MAX_SCORE: usize = 32;
/// A pass has at least this many faults for each sequential read fault elsewhere.
const MISS_PENALTY: usize = 4;
/// Limit on [`Sweep::backlog`].
const MAX_BACKLOG_LENGTH: usize = 64;

#[derive(Default)]
pub struct Sweep {
    /// From the first fault to the highest.
    covered: Addresses,
    /// Pages behind the readers that no worker has evicted yet.
    passed: Addresses,
    /// The same for earlier passes and regions. Workers that lack a core can be far behind when one ends.
    backlog: Vec<Addresses>,
    /// The absent pages that the readers have gone through.
    consumed_bytes: usize,
    score: usize,
}

impl Sweep {
    /// Records a sequential read fault that has advanced its stream by `consumed_bytes`.
    /// Readers that have covered `pass_bytes` are making a pass.
    pub fn record_fault(&mut self, address: usize, consumed_bytes: usize, pass_bytes: usize) {
        if address.abs_diff(self.covered.end) <= MAX_DISTANCE {
            self.score = MAX_SCORE.min(self.score + 1);
            self.covered.end = self.covered.end.max(address);
            self.consumed_bytes += consumed_bytes;
            // Independent readers that are lined up cover a long range too, but read little of it.
            if (pass_bytes + MAX_DISTANCE..=4 * self.consumed_bytes).contains(&self.covered.len()) {
                self.passed.end = self.covered.end - MAX_DISTANCE;
            }
        } else if let Some(score) = self.score.checked_sub(MISS_PENALTY) {
            self.score = score;
        } else {
            let mut backlog = std::mem::take(&mut self.backlog);
            if self.passed.len() >= CHUNK_SIZE && backlog.len() < MAX_BACKLOG_LENGTH {
                backlog.push(self.passed.clone());
            }
            *self = Self { covered: address..address, passed: address..address, backlog, ..Self::default() };
        }
    }

    pub fn count_passed_parts(&self) -> usize {
        self.backlog.iter().chain([&self.passed]).map(|range| range.len() / CHUNK_SIZE).sum()
    }

    /// Takes the next part to evict, which lies in one chunk.
    pub fn take_passed_part(&mut self) -> Option<Addresses> {
        self.backlog.retain(|range| range.len() >= CHUNK_SIZE);
        let range = self.backlog.first_mut().unwrap_or(&mut self.passed);
        let part = split_aligned(range, CHUNK_SIZE).next().filter(|_| range.len() >= CHUNK_SIZE)?;
        range.start = part.end;
        Some(part)
    }
}

#[cfg(test)]
mod tests {
    use std::iter;

    use super::*;

    /// On saturated cores, the workers get to the parts only after the readers have gone on to another region.
    #[test]
    fn parts_behind_a_pass_are_evicted_although_it_has_ended() {
        const PASS_BYTES: usize = 128 << 20;
        let (mut sweep, starts) = (Sweep::default(), [1 << 30, 3 << 30, 2 << 30]);
        for address in starts.iter().flat_map(|start| (*start..=start + PASS_BYTES).step_by(64 << 10)) {
            sweep.record_fault(address, 64 << 10, 8 << 20);
        }
        let part_count = sweep.count_passed_parts();
        let parts: Vec<_> = iter::from_fn(|| sweep.take_passed_part()).collect();
        assert!((1..=parts.len()).contains(&part_count) && sweep.count_passed_parts() == 0);
        for start in starts {
            let pass_parts = parts.iter().filter(|part| (start..start + PASS_BYTES).contains(&part.start));
            let bytes: usize = pass_parts.map(ExactSizeIterator::len).sum();
            assert!(
                bytes >= PASS_BYTES - MAX_DISTANCE - CHUNK_SIZE,
                "{bytes} bytes of the pass at {start:#x}"
            );
        }
    }
}
