//! Reads a raw RAM dump. Only fingerprints stay in memory: 12 bytes per page that needs a segment.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use coldpool_segment::{Fingerprint, PAGE_SIZE, Page, find_fill_pattern};
use indicatif::ProgressBar;
use rayon::prelude::*;

const PAGES_PER_READ: u32 = 256;

pub struct Dump {
    path: PathBuf,
    file: File,
    page_count: u32,
}

/// The pages of a dump that are not all zeros.
#[derive(Default)]
pub struct DumpContent {
    /// Pages that repeat one non-zero word and need no segment.
    pub filled_page_count: usize,
    /// The index and fingerprint of every other page, in address order.
    pub stored_pages: Vec<(u32, Fingerprint)>,
}

impl DumpContent {
    pub fn get_non_zero_bytes(&self) -> usize {
        (self.filled_page_count + self.stored_pages.len()) * PAGE_SIZE
    }
}

impl Dump {
    /// Refuses files whose pages are not aligned, since no two guests would seem to share any.
    pub fn open(path: &Path) -> anyhow::Result<Self> {
        const ADVICE: &str = "expected raw RAM, as QEMU's pmemsave or a memory-backend-file writes it";
        let metadata = path.metadata()?;
        ensure!(metadata.is_file(), "not a regular file; {ADVICE}");
        let size = metadata.len();
        ensure!(
            size > 0 && size.is_multiple_of(PAGE_SIZE as u64),
            "the size of {size} bytes is not a positive multiple of {PAGE_SIZE}; {ADVICE}"
        );
        let page_count =
            u32::try_from(size / PAGE_SIZE as u64).context("the size exceeds the limit of 16 TiB")?;
        let file = File::open(path)?;
        let mut magic = [0; 4];
        file.read_exact_at(&mut magic, 0)?;
        ensure!(magic != *b"\x7fELF", "this is an ELF core file; {ADVICE}");
        Ok(Self { path: path.to_owned(), file, page_count })
    }

    pub fn get_size(&self) -> usize {
        self.page_count as usize * PAGE_SIZE
    }

    pub fn read_pages(&self, first_page_index: u32, pages: &mut [Page]) -> io::Result<()> {
        let offset = u64::from(first_page_index) * PAGE_SIZE as u64;
        let add_path =
            |error: io::Error| io::Error::new(error.kind(), format!("{}: {error}", self.path.display()));
        self.file.read_exact_at(pages.as_flattened_mut(), offset).map_err(add_path)
    }

    pub fn scan_content(&self, progress: &ProgressBar) -> io::Result<DumpContent> {
        let scan_chunk = |buffer: &mut Vec<Page>, first_page_index: u32| {
            let pages = &mut buffer[..PAGES_PER_READ.min(self.page_count - first_page_index) as usize];
            self.read_pages(first_page_index, pages)?;
            let mut content = DumpContent::default();
            for (page, page_index) in pages.iter().zip(first_page_index..) {
                match find_fill_pattern(page) {
                    Some([0, 0, 0, 0]) => {}
                    Some(_) => content.filled_page_count += 1,
                    None => content.stored_pages.push((page_index, Fingerprint::compute(page))),
                }
            }
            progress.inc(size_of_val(pages) as u64);
            Ok(content)
        };
        (0..self.page_count)
            .into_par_iter()
            .step_by(PAGES_PER_READ as usize)
            .map_init(|| vec![[0; PAGE_SIZE]; PAGES_PER_READ as usize], scan_chunk)
            .try_reduce(DumpContent::default, |mut content, next| {
                content.filled_page_count += next.filled_page_count;
                content.stored_pages.extend(next.stored_pages);
                Ok(content)
            })
    }
}
