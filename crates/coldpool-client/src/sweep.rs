//! Detects a read-only pass that is no single stream: one of several threads that read interleaved packets, or one
//! that discards and the ends of regions interrupt. It follows only the front of the sequential reads. No I/O.

use crate::addresses::{Addresses, CHUNK_SIZE, split_aligned};

/// How far from the front the readers of one pass can be. QEMU's multifd channels each take 512 KiB.
const MAX_DISTANCE: usize = 16 << 20;
const MAX_SCORE: usize = 32;
/// A pass has at least this many faults for each sequential read fault elsewhere.
const MISS_PENALTY: usize = 4;

#[derive(Default)]
pub struct Sweep {
    /// From the first fault to the highest.
    covered: Addresses,
    /// Pages behind the readers that no worker has evicted yet.
    passed: Addresses,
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
            *self = Self { covered: address..address, passed: address..address, ..Self::default() };
        }
    }

    pub fn count_passed_parts(&self) -> usize {
        self.passed.len() / CHUNK_SIZE
    }

    /// Takes the next part to evict, which lies in one chunk.
    pub fn take_passed_part(&mut self) -> Option<Addresses> {
        let part =
            split_aligned(&self.passed, CHUNK_SIZE).next().filter(|_| self.count_passed_parts() > 0)?;
        self.passed.start = part.end;
        Some(part)
    }
}
