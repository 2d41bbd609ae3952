//! What a restore takes along when it leaves the lock, and how it loads the content there.

use std::io;
use std::sync::Arc;

use coldpool_linux::mapping::MappedArray;
use coldpool_linux::process::run_and_erase;
use coldpool_linux::thread::Yielder;
use coldpool_segment::{Page, PageIndex, PageReader, build_filled_page};
use smallvec::SmallVec;

use crate::addresses::{DISK_RUN_PAGES, PREFETCH_STEP_PAGES, RUN_PAGES};
use crate::page_state::PageState;
use crate::store::copy_cache::{CopyCache, CopyKey};
use crate::store::packed_slot::PackedSlot;
use crate::store::segment_table::{ChecksumKey, SegmentError, ValidatedSegment};
use crate::store::spill_file::{SpillError, SpillRead};

/// Reading this many unneeded slots costs about as much as another request.
const MAX_SLOT_DISTANCE: usize = 16;

#[derive(Debug, thiserror::Error)]
pub enum LoadError {
    #[error(transparent)]
    Segment(#[from] SegmentError),
    #[error(transparent)]
    Spill(#[from] SpillError),
}

/// Where the content of a page comes from. It owns all that loading needs.
pub enum Source {
    /// The shared zero page, which needs no loading.
    SharedZeros,
    Pattern([u8; 4]),
    Segment {
        segment: Arc<ValidatedSegment>,
        page: PageIndex,
        checksum: u32,
    },
    Spill(SpillRead),
}

pub struct PlannedPage {
    pub address: usize,
    /// The content is valid only while the page has this state.
    pub state: PageState,
    pub source: Source,
    pub error: Option<LoadError>,
}

impl PlannedPage {
    fn get_copy_key(&self) -> CopyKey {
        match &self.source {
            Source::Segment { segment, page, .. } if self.error.is_none() => {
                (self.address, Some((segment.get_id(), *page)))
            }
            _ => (self.address, None),
        }
    }

    /// Loading in this order reads each block once, and the spill file from start to end.
    fn get_load_order(&self) -> (u64, usize) {
        match &self.source {
            Source::Segment { segment, page, .. } => (segment.get_id().0, page.to_usize()),
            Source::Spill(read) => (0, read.get_slot()),
            Source::SharedZeros | Source::Pattern(_) => (0, 0),
        }
    }
}

/// The buffers of one thread. Page `n` of a plan is loaded into page `n` of [`Self::get_pages`].
pub struct Loader {
    key: ChecksumKey,
    reader: PageReader,
    pages: MappedArray<Page>,
    /// Touched only by a plan with several spilled pages.
    slots: MappedArray<Page>,
    /// Touched only by a plan with a spilled record.
    packed_slot: MappedArray<Page>,
    /// Absent in a thread that a fault waits for.
    yielder: Option<Yielder>,
    /// A restore moves the pages out of the buffer, so each load must allocate them again.
    is_buffer_moved: bool,
    /// A load takes the pages that this has instead of decoding them.
    pub copy_cache: Option<Arc<CopyCache>>,
}

impl Loader {
    pub fn for_faults(key: ChecksumKey) -> io::Result<Self> {
        Ok(Self { is_buffer_moved: false, ..Self::new(key, RUN_PAGES, None)? })
    }

    pub fn for_disk_faults(key: ChecksumKey) -> io::Result<Self> {
        Ok(Self { is_buffer_moved: false, ..Self::new(key, DISK_RUN_PAGES, None)? })
    }

    pub fn for_prefetching(key: ChecksumKey) -> io::Result<Self> {
        Self::new(key, PREFETCH_STEP_PAGES, None)
    }

    pub fn for_background(key: ChecksumKey, page_count: usize) -> io::Result<Self> {
        Self::new(key, page_count, Some(Yielder::default()))
    }

    fn new(key: ChecksumKey, page_count: usize, yielder: Option<Yielder>) -> io::Result<Self> {
        let (pages, slots) = (MappedArray::new(page_count)?, MappedArray::new(page_count)?);
        Ok(Self {
            key,
            reader: PageReader::new()?,
            pages,
            slots,
            packed_slot: MappedArray::new(1)?,
            yielder,
            is_buffer_moved: true,
            copy_cache: None,
        })
    }

    pub fn is_yielding(&self) -> bool {
        self.yielder.is_some()
    }

    pub fn get_pages(&mut self) -> &mut [Page] {
        &mut self.pages
    }

    /// Loads and verifies the content of `pages`, or sets their errors. It may wait for the disk.
    pub fn load_pages(&mut self, pages: &mut [PlannedPage]) {
        run_and_erase(|| self.load_contents(pages));
    }

    /// Gives `cache` what [`Self::load_pages`] has loaded for `pages`.
    pub fn insert_copies(&self, pages: &[PlannedPage], cache: &CopyCache) {
        run_and_erase(|| cache.insert_copies(&list_copy_keys(pages), &self.pages));
    }

    fn load_contents(&mut self, pages: &mut [PlannedPage]) {
        let mut order: SmallVec<[usize; 1]> =
            (0..pages.len()).filter(|index| !matches!(pages[*index].source, Source::SharedZeros)).collect();
        if let ([first, .., last], true) = (&order[..], self.is_buffer_moved) {
            self.pages.populate(*first..last + 1);
        }
        if let Some(cache) = &self.copy_cache {
            cache.take_copies(&list_copy_keys(pages), |index, copy| {
                self.pages[index] = *copy;
                order.retain(|other| *other != index);
            });
        }
        order.sort_unstable_by_key(|index| pages[*index].get_load_order());
        // The slots that `self.slots` holds.
        let mut read_slots = 0..0;
        for (position, &index) in order.iter().enumerate() {
            self.yielder.iter_mut().for_each(Yielder::yield_if_due);
            let content = &mut self.pages[index];
            pages[index].error = match &pages[index].source {
                Source::SharedZeros => None,
                Source::Pattern(pattern) => {
                    *content = build_filled_page(*pattern);
                    None
                }
                Source::Segment { segment, page, checksum } => {
                    let result = segment.read_verified_page(&mut self.reader, *page, self.key, *checksum);
                    result.map(|decoded| *content = *decoded).err().map(LoadError::from)
                }
                Source::Spill(read) => {
                    if !read_slots.contains(&read.get_slot()) {
                        let later_pages = order[position..].iter().map(|index| &pages[*index]);
                        let slot_count =
                            count_nearby_slots(read.get_slot(), later_pages).min(self.slots.len());
                        // After an error, reading the pages one by one finds the unreadable ones.
                        let is_read =
                            order.len() > 1 && read.read_slots(&mut self.slots[..slot_count]).is_ok();
                        read_slots = read.get_slot()..read.get_slot() + if is_read { slot_count } else { 0 };
                    }
                    let slot =
                        if read.get_origin().is_some() { &mut self.packed_slot[0] } else { &mut *content };
                    let mut result = if read_slots.is_empty() {
                        read.read_page(slot)
                    } else {
                        *slot = self.slots[read.get_slot() - read_slots.start];
                        // The read may have been in another file than this slot.
                        read.decrypt_page(slot).or_else(|_| read.read_page(slot))
                    };
                    if let (Ok(()), Some(origin)) = (&result, read.get_origin()) {
                        result = (PackedSlot { content: &self.packed_slot[0], origin })
                            .read_page(&mut self.reader, pages[index].address)
                            .filter(|(page, checksum)| self.key.compute_checksum(page) == *checksum)
                            .map(|(page, _)| *content = *page)
                            .ok_or(SpillError::Record);
                    }
                    result.err().map(LoadError::from)
                }
            };
        }
    }
}

fn list_copy_keys(pages: &[PlannedPage]) -> SmallVec<[CopyKey; PREFETCH_STEP_PAGES]> {
    pages.iter().map(PlannedPage::get_copy_key).collect()
}

/// The length of the read from `first_slot` that serves the first spilled ones of `pages`.
fn count_nearby_slots<'a>(first_slot: usize, pages: impl Iterator<Item = &'a PlannedPage>) -> usize {
    let mut last_slot = first_slot;
    for page in pages {
        match &page.source {
            Source::Spill(read) if read.get_slot() - last_slot <= MAX_SLOT_DISTANCE => {
                last_slot = read.get_slot()
            }
            _ => break,
        }
    }
    last_slot + 1 - first_slot
}
