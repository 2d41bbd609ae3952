//! Memory that counts in the usage for as long as its holder exists.

use std::sync::Arc;

use super::usage::{MemoryUsage, Purpose};

/// The default holds nothing. A hold of the core's lock must end after a release, which resumes the faults that wait.
#[derive(Default)]
#[must_use = "dropping a reservation releases it"]
pub struct Reservation {
    target: Option<(Arc<MemoryUsage>, Purpose)>,
    bytes: usize,
}

impl Reservation {
    /// The caller has checked that `bytes` fit.
    pub fn new(usage: &Arc<MemoryUsage>, purpose: Purpose, bytes: usize) -> Self {
        usage.update_reservation(purpose, 0, bytes);
        Self { target: Some((Arc::clone(usage), purpose)), bytes }
    }

    pub fn get_bytes(&self) -> usize {
        self.bytes
    }

    /// Releases what exceeds `bytes`.
    pub fn shrink_to(&mut self, bytes: usize) {
        assert!(bytes <= self.bytes, "a reservation of {} bytes cannot cover {bytes}", self.bytes);
        let Some((usage, purpose)) = self.target.as_ref().filter(|_| bytes < self.bytes) else { return };
        usage.update_reservation(*purpose, std::mem::replace(&mut self.bytes, bytes), bytes);
        // The pages of a load report the change themselves, once they are mapped.
        if *purpose != Purpose::Load {
            usage.mark_changed();
        }
    }

    /// Takes over `other`, which must have the same purpose.
    pub fn absorb(&mut self, mut other: Self) {
        self.bytes += std::mem::take(&mut other.bytes);
        self.target = self.target.take().or(other.target.take());
    }

    /// Releases up to `bytes`.
    pub fn release_bytes(&mut self, bytes: usize) {
        self.shrink_to(self.bytes.saturating_sub(bytes));
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.shrink_to(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reservation_counts_for_its_own_purpose_until_it_is_dropped() {
        let usage = Arc::new(MemoryUsage::default());
        let get_totals = || [Purpose::Load, Purpose::Buffer].map(|purpose| usage.get_reserved_bytes(purpose));
        let (mut load, buffer) =
            (Reservation::new(&usage, Purpose::Load, 8), Reservation::new(&usage, Purpose::Buffer, 5));
        load.shrink_to(3);
        assert_eq!((get_totals(), usage.has_changed()), ([3, 5], false));
        drop((load, buffer));
        assert_eq!((get_totals(), usage.has_changed()), ([0, 0], true));
    }
}
