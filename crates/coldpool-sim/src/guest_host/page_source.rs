//! The initial content of a VM: a slice of a file of packed pages, or synthetic pages.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use coldpool_segment::{PAGE_SIZE, Page};
use coldpool_sim::{PageClass, SyntheticContent};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PageSource {
    /// Without a file, the pages are synthetic.
    pub path: Option<PathBuf>,
    /// Determines where in the file the slice starts.
    pub seed: u64,
}

pub enum PageReader {
    File { file: File, file_page_count: u64, first_page: u64 },
    Synthetic(SyntheticContent),
}

impl PageSource {
    pub fn open(&self) -> Result<PageReader> {
        let Some(path) = &self.path else {
            return Ok(PageReader::Synthetic(SyntheticContent::new(self.seed)));
        };
        let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
        let file_page_count = file.metadata()?.len() / PAGE_SIZE as u64;
        ensure!(file_page_count > 0, "{} contains no page", path.display());
        // Fibonacci hashing spreads consecutive seeds over the file.
        let first_page = (self.seed.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 16) % file_page_count;
        Ok(PageReader::File { file, file_page_count, first_page })
    }
}

impl PageReader {
    /// A VM that is larger than the file gets it again with every byte XORed with a constant. Those pages compress
    /// about as well, and are neither duplicates of the earlier ones nor similar to them.
    pub fn read_page(&self, page_index: u32, page: &mut Page) -> Result<()> {
        match self {
            Self::File { file, file_page_count, first_page } => {
                let index = u64::from(page_index);
                file.read_exact_at(page, (first_page + index) % file_page_count * PAGE_SIZE as u64)?;
                let mask = (index / file_page_count).to_le_bytes()[0];
                page.iter_mut().for_each(|byte| *byte ^= mask);
            }
            Self::Synthetic(content) => {
                content.generate_page(page_index as usize, PageClass::Private, 0, page)
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn a_vm_larger_than_the_file_has_no_duplicate_pages() {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, [[0x10; PAGE_SIZE], [0x20; PAGE_SIZE], [0x30; PAGE_SIZE]].concat()).unwrap();
        let reader = PageSource { path: Some(file.path().into()), seed: 5 }.open().unwrap();
        let read_last_byte = |page_index| {
            let mut page = [0; PAGE_SIZE];
            reader.read_page(page_index, &mut page).unwrap();
            page[PAGE_SIZE - 1]
        };
        assert_eq!(
            BTreeSet::from_iter((0..6).map(read_last_byte)),
            [0x10, 0x11, 0x20, 0x21, 0x30, 0x31].into()
        );
    }
}
