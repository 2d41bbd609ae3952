//! The reference policy: it knows every page's age, and evicts whatever was idle for four thresholds.

use serde::{Deserialize, Serialize};

use crate::TICKS_PER_THRESHOLD;

pub const ORACLE_IDLE_TICKS: u32 = 4 * TICKS_PER_THRESHOLD;

/// The oracle's state at the end of a tick.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OracleSample {
    pub evicted_page_count: u64,
    /// The size of the evicted pages minus their compressed size.
    pub saved_bytes: u64,
    /// Evicted pages that were accessed during the tick.
    pub refault_count: u64,
}

#[derive(Clone, Copy, Default)]
struct PageTotal {
    page_count: u64,
    saved_bytes: u64,
}

pub struct Oracle {
    page_saved_bytes: Vec<u16>,
    last_access_ticks: Vec<u32>,
    /// The resident pages by the tick of their last access, modulo [`ORACLE_IDLE_TICKS`].
    resident_totals: [PageTotal; ORACLE_IDLE_TICKS as usize],
    evicted_total: PageTotal,
    tick: u32,
}

impl Oracle {
    /// `page_saved_bytes` has what evicting each page saves. All pages count as accessed just before the first tick.
    pub fn new(page_saved_bytes: Vec<u16>) -> Self {
        let mut resident_totals = [PageTotal::default(); ORACLE_IDLE_TICKS as usize];
        resident_totals[0] = PageTotal {
            page_count: page_saved_bytes.len() as u64,
            saved_bytes: page_saved_bytes.iter().copied().map(u64::from).sum(),
        };
        let last_access_ticks = vec![0; page_saved_bytes.len()];
        Self {
            page_saved_bytes,
            last_access_ticks,
            resident_totals,
            evicted_total: PageTotal::default(),
            tick: 0,
        }
    }

    /// Advances by one tick, in which the guest accesses `pages`.
    pub fn record_tick(&mut self, pages: impl IntoIterator<Item = u32>) -> OracleSample {
        self.tick += 1;
        let (mut accessed_total, mut refault_count) = (PageTotal::default(), 0);
        for page in pages {
            let last_access_tick = std::mem::replace(&mut self.last_access_ticks[page as usize], self.tick);
            let previous_total = match self.tick - last_access_tick {
                0 => continue,
                1..=ORACLE_IDLE_TICKS => {
                    &mut self.resident_totals[(last_access_tick % ORACLE_IDLE_TICKS) as usize]
                }
                _ => {
                    refault_count += 1;
                    &mut self.evicted_total
                }
            };
            let saved_bytes = u64::from(self.page_saved_bytes[page as usize]);
            previous_total.page_count -= 1;
            previous_total.saved_bytes -= saved_bytes;
            accessed_total.page_count += 1;
            accessed_total.saved_bytes += saved_bytes;
        }
        let slot = &mut self.resident_totals[(self.tick % ORACLE_IDLE_TICKS) as usize];
        let expired_total = std::mem::replace(slot, accessed_total);
        self.evicted_total.page_count += expired_total.page_count;
        self.evicted_total.saved_bytes += expired_total.saved_bytes;
        let PageTotal { page_count: evicted_page_count, saved_bytes } = self.evicted_total;
        OracleSample { evicted_page_count, saved_bytes, refault_count }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn an_untouched_page_is_evicted_after_exactly_four_thresholds() {
        let mut oracle = Oracle::new(vec![1_000, 3_000]);
        for _ in 1..32 {
            assert_eq!(oracle.record_tick([0, 0]), OracleSample::default());
        }
        let expected_sample = OracleSample { evicted_page_count: 1, saved_bytes: 3_000, refault_count: 0 };
        assert_eq!(oracle.record_tick([0]), expected_sample);
        assert_eq!(oracle.record_tick([1, 1]), OracleSample { refault_count: 1, ..OracleSample::default() });
    }

    #[test]
    fn samples_equal_a_search_of_the_recent_ticks() {
        let mut generator = SmallRng::seed_from_u64(1);
        let page_saved_bytes: Vec<u16> = (0..200).map(|_| generator.random_range(0..4_096)).collect();
        let mut oracle = Oracle::new(page_saved_bytes.clone());
        let (mut history, mut evicted_pages) = (vec![Vec::from_iter(0..200_u32)], Vec::new());
        for _ in 0..300 {
            let pages: Vec<u32> = (0..6).map(|_| generator.random_range(0..200)).collect();
            let refault_count = evicted_pages.iter().filter(|page| pages.contains(page)).count() as u64;
            history.push(pages.clone());
            evicted_pages = (0..200)
                .filter(|page| !history.iter().rev().take(32).any(|pages| pages.contains(page)))
                .collect();
            let expected_sample = OracleSample {
                evicted_page_count: evicted_pages.len() as u64,
                saved_bytes: evicted_pages
                    .iter()
                    .map(|page| u64::from(page_saved_bytes[*page as usize]))
                    .sum(),
                refault_count,
            };
            assert_eq!(oracle.record_tick(pages), expected_sample);
        }
        assert!(!evicted_pages.is_empty());
    }
}
