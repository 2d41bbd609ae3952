//! Guest memory whose checks are cheap enough for millions of accesses per second.
//!
//! Traffic reads and writes only the first word of a page. The remainder never changes, so a wrong byte there
//! stays until a scan or the final verification finds it.

use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Result, ensure};
use coldpool_segment::{PAGE_SIZE, Page};
use coldpool_sim::GuestMemory;
use twox_hash::XxHash3_64;

use super::PageSource;

#[derive(Default)]
struct ExpectedPage {
    first_word: AtomicU64,
    remainder_hash: u64,
}

/// Only one thread at a time may access the first word of a page.
pub struct CheckedMemory {
    pub memory: GuestMemory,
    expected_pages: Vec<ExpectedPage>,
}

fn split_page(page: &Page) -> (u64, u64) {
    let (first_word, remainder) = page.split_first_chunk().expect("a page is longer than a word");
    (u64::from_ne_bytes(*first_word), XxHash3_64::oneshot(remainder))
}

impl CheckedMemory {
    pub fn new(page_count: u32, has_huge_pages: bool) -> Result<Self> {
        Ok(Self {
            memory: GuestMemory::new(page_count as usize, has_huge_pages)?,
            expected_pages: (0..page_count).map(|_| ExpectedPage::default()).collect(),
        })
    }

    pub fn fill_pages(&mut self, source: &PageSource) -> Result<()> {
        let (reader, mut page) = (source.open()?, [0; PAGE_SIZE]);
        for (page_index, expected_page) in (0..).zip(&mut self.expected_pages) {
            reader.read_page(page_index, &mut page)?;
            let (first_word, remainder_hash) = split_page(&page);
            *expected_page = ExpectedPage { first_word: first_word.into(), remainder_hash };
            self.memory.write_page(page_index as usize, &page);
        }
        Ok(())
    }

    pub fn access_first_word(&self, page_index: u32, is_write: bool) -> Result<()> {
        let index = page_index as usize;
        let expected_word = self.expected_pages[index].first_word.load(Ordering::Relaxed);
        let word = if is_write {
            self.expected_pages[index].first_word.store(expected_word.wrapping_add(1), Ordering::Relaxed);
            self.memory.swap_first_word(index, expected_word.wrapping_add(1))
        } else {
            self.memory.load_first_word(index)
        };
        ensure!(
            word == expected_word,
            "page {page_index} starts with {word:#x} instead of {expected_word:#x}"
        );
        Ok(())
    }

    /// Reads and checks all of a page except its first word.
    pub fn check_remainder(&self, page_index: u32) -> Result<()> {
        let mut page = [0; PAGE_SIZE];
        self.memory.read_page(page_index as usize, &mut page);
        let expected_hash = self.expected_pages[page_index as usize].remainder_hash;
        ensure!(
            split_page(&page).1 == expected_hash,
            "page {page_index} has wrong bytes after its first word"
        );
        Ok(())
    }

    pub fn check_page(&self, page_index: u32) -> Result<()> {
        self.access_first_word(page_index, false)?;
        self.check_remainder(page_index)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_memory() -> CheckedMemory {
        let mut memory = CheckedMemory::new(4, false).unwrap();
        memory.fill_pages(&PageSource { path: None, seed: 1 }).unwrap();
        memory
    }

    #[test]
    fn one_wrong_bit_anywhere_fails_the_check() {
        let (memory, mut page) = (create_memory(), [0; PAGE_SIZE]);
        for (page_index, offset) in (0..).zip([0, 7, 8, PAGE_SIZE - 1]) {
            memory.check_page(page_index).unwrap();
            memory.memory.read_page(page_index as usize, &mut page);
            page[offset] ^= 1;
            memory.memory.write_page(page_index as usize, &page);
            assert!(memory.check_page(page_index).is_err());
        }
    }

    #[test]
    fn a_lost_write_fails_the_next_read_and_write() {
        let memory = create_memory();
        let stale_word = memory.memory.load_first_word(0);
        memory.access_first_word(0, true).unwrap();
        memory.check_page(0).unwrap();
        memory.memory.store_first_word(0, stale_word);
        assert!(memory.access_first_word(0, false).is_err() && memory.access_first_word(0, true).is_err());
    }
}
