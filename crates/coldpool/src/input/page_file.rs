//! A file whose pages lie in extents at any byte offset.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use coldpool_segment::{PAGE_SIZE, Page};

struct Extent {
    first_page_index: u32,
    bytes: Range<u64>,
}

/// Numbers the pages of all extents consecutively. Zeros pad an extent's last page, as in a page cache.
pub struct PageFile {
    path: PathBuf,
    file: File,
    extents: Vec<Extent>,
    page_count: u32,
}

impl PageFile {
    /// `path` names `file` in errors.
    pub fn new(
        path: &Path,
        file: File,
        byte_ranges: impl IntoIterator<Item = Range<u64>>,
    ) -> anyhow::Result<Self> {
        let (size, mut extents, mut page_count) = (file.metadata()?.len(), Vec::new(), 0u32);
        for bytes in byte_ranges.into_iter().filter(|bytes| !bytes.is_empty()) {
            ensure!(
                bytes.end <= size,
                "truncated: it has {size} bytes, but its header implies {}",
                bytes.end
            );
            let first_page_index = page_count;
            page_count =
                u32::try_from(u64::from(page_count) + (bytes.end - bytes.start).div_ceil(PAGE_SIZE as u64))
                    .context("the size exceeds the limit of 16 TiB")?;
            extents.push(Extent { first_page_index, bytes });
        }
        Ok(Self { path: path.to_owned(), file, extents, page_count })
    }

    pub fn get_page_count(&self) -> u32 {
        self.page_count
    }

    pub fn get_size(&self) -> usize {
        self.page_count as usize * PAGE_SIZE
    }

    /// The pages must exist.
    pub fn read_pages(&self, first_page_index: u32, mut pages: &mut [Page]) -> io::Result<()> {
        let first_extent_index =
            self.extents.partition_point(|extent| extent.first_page_index <= first_page_index) - 1;
        for extent in &self.extents[first_extent_index..] {
            if pages.is_empty() {
                break;
            }
            let skipped_count = first_page_index.saturating_sub(extent.first_page_index);
            let offset = extent.bytes.start + u64::from(skipped_count) * PAGE_SIZE as u64;
            let length =
                usize::try_from(extent.bytes.end - offset).unwrap_or(usize::MAX).min(size_of_val(pages));
            let output = pages.split_off_mut(..length.div_ceil(PAGE_SIZE)).expect("length is within pages");
            let (content, padding) = output.as_flattened_mut().split_at_mut(length);
            padding.fill(0);
            self.file
                .read_exact_at(content, offset)
                .map_err(|error| io::Error::new(error.kind(), format!("{}: {error}", self.path.display())))?;
        }
        Ok(())
    }
}
