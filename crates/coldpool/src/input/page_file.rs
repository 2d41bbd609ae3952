//! A file whose pages lie in extents at any byte offset.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use coldpool_segment::{PAGE_SIZE, Page};
use rustix::fs::SeekFrom;
use rustix::io::Errno;

const CHUNK_PAGES: u32 = 256;

struct Extent {
    indexes: Range<u32>,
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
            extents.push(Extent { indexes: first_page_index..page_count, bytes });
        }
        Ok(Self { path: path.to_owned(), file, extents, page_count })
    }

    pub fn get_size(&self) -> usize {
        self.page_count as usize * PAGE_SIZE
    }

    /// Partitions the page indexes into ranges for [`Self::read_chunk`].
    pub fn list_chunks(&self) -> impl Iterator<Item = Range<u32>> {
        self.extents.iter().flat_map(|Extent { indexes, .. }| {
            let starts = indexes.clone().step_by(CHUNK_PAGES as usize);
            starts.map(|start| start..indexes.end.min(start.saturating_add(CHUNK_PAGES)))
        })
    }

    /// Returns the pages of a range from [`Self::list_chunks`], or none if they all lie in a hole of the file.
    pub fn read_chunk<'a>(&self, indexes: Range<u32>, buffer: &'a mut Vec<Page>) -> io::Result<&'a [Page]> {
        let bytes = self.locate_pages(&indexes);
        match rustix::fs::seek(&self.file, SeekFrom::Data(bytes.start)) {
            Ok(data_offset) if data_offset >= bytes.end => return Ok(&[]),
            Err(Errno::NXIO) => return Ok(&[]),
            _ => buffer.resize(indexes.len(), [0; PAGE_SIZE]),
        }
        self.read_bytes(bytes, buffer)?;
        Ok(buffer)
    }

    /// `index` must be below the page count.
    pub fn read_page(&self, index: u32) -> io::Result<Page> {
        let mut pages = [[0; PAGE_SIZE]];
        self.read_bytes(self.locate_pages(&(index..index + 1)), &mut pages)?;
        Ok(pages[0])
    }

    /// `indexes` must lie in one extent.
    fn locate_pages(&self, indexes: &Range<u32>) -> Range<u64> {
        let extent =
            &self.extents[self.extents.partition_point(|extent| extent.indexes.end <= indexes.start)];
        let get_offset =
            |index: u32| extent.bytes.start + u64::from(index - extent.indexes.start) * PAGE_SIZE as u64;
        get_offset(indexes.start)..get_offset(indexes.end).min(extent.bytes.end)
    }

    fn read_bytes(&self, bytes: Range<u64>, pages: &mut [Page]) -> io::Result<()> {
        let length = usize::try_from(bytes.end - bytes.start).expect("the bytes fit in pages");
        let (content, padding) = pages.as_flattened_mut().split_at_mut(length);
        padding.fill(0);
        let add_path =
            |error: io::Error| io::Error::new(error.kind(), format!("{}: {error}", self.path.display()));
        self.file.read_exact_at(content, bytes.start).map_err(add_path)
    }
}
