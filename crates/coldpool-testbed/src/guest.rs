//! Guest memory with a shadow model, against which every byte read is checked.
//!
//! The model keeps four bytes per page, from which the expected content is regenerated. They also form a
//! sequence lock: writers exclude each other, while any number of readers can fault on a page together.

use std::iter::Sum;
use std::ops::Range;
use std::sync::atomic::{AtomicU32, Ordering, fence};
use std::time::{Duration, Instant};
use std::{hint, io, thread};

use coldpool_segment::{PAGE_SIZE, Page};
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;
use twox_hash::XxHash3_128;

use crate::content::DumpFile;
use crate::guest_memory::GuestMemory;
use crate::{ContentSource, PageClass, SyntheticContent, VmError, VmSpec};

const LOCK_BIT: u32 = 1;
const ZERO_PAGE: Page = [0; PAGE_SIZE];
/// A non-zero version makes the model resident from the start, so that a baseline measurement includes it.
const INITIAL_STATE: PageState = PageState { class: Some(PageClass::Zero), version: 1 };

/// What the model knows of a page.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PageState {
    /// `None` stands for the non-zero page of the dump.
    pub class: Option<PageClass>,
    /// Increases with every write and discard.
    pub version: u32,
}

impl PageState {
    fn pack(self) -> u32 {
        self.version << 4 | self.class.map_or(7, |class| class as u32) << 1
    }

    fn unpack(word: u32) -> Self {
        Self { class: PageClass::ALL.get((word >> 1 & 7) as usize).copied(), version: word >> 4 }
    }

    fn get_next_version(self, class: Option<PageClass>) -> Self {
        Self { class, version: self.version + 1 }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FillReport {
    pub written_page_count: usize,
    pub non_zero_page_count: usize,
}

impl Sum for FillReport {
    fn sum<I: Iterator<Item = Self>>(reports: I) -> Self {
        reports.fold(Self::default(), |total, report| Self {
            written_page_count: total.written_page_count + report.written_page_count,
            non_zero_page_count: total.non_zero_page_count + report.non_zero_page_count,
        })
    }
}

pub struct Guest {
    pub(crate) memory: GuestMemory,
    states: Box<[AtomicU32]>,
    synthetic_content: SyntheticContent,
    dump: Option<DumpFile>,
}

/// A read whose bytes have not been checked yet.
pub struct PageDigest {
    page_index: usize,
    state: PageState,
    hash: u128,
}

impl Guest {
    pub fn new(spec: &VmSpec) -> io::Result<Self> {
        let page_count = spec.get_page_count();
        let (synthetic_content, dump) = match &spec.content {
            ContentSource::Synthetic(content) => (*content, None),
            ContentSource::Dump { path, offset_bytes } => (
                SyntheticContent::new(XxHash3_64::oneshot(spec.name.as_bytes())),
                Some(DumpFile::open(path, *offset_bytes)?),
            ),
        };
        Ok(Self {
            memory: GuestMemory::new(page_count, spec.uses_huge_pages)?,
            states: (0..page_count).map(|_| AtomicU32::new(INITIAL_STATE.pack())).collect(),
            synthetic_content,
            dump,
        })
    }

    pub fn get_page_count(&self) -> usize {
        self.states.len()
    }

    pub fn get_addresses(&self, pages: Range<usize>) -> Range<usize> {
        self.memory.get_addresses(pages)
    }

    /// Returns the state of a page once no write to it is in progress.
    pub fn get_state(&self, page_index: usize) -> PageState {
        loop {
            let word = self.states[page_index].load(Ordering::Acquire);
            if word & LOCK_BIT == 0 {
                return PageState::unpack(word);
            }
            thread::yield_now();
        }
    }

    fn lock_page(&self, page_index: usize) -> PageState {
        loop {
            let word = self.states[page_index].fetch_or(LOCK_BIT, Ordering::Acquire);
            if word & LOCK_BIT == 0 {
                fence(Ordering::Release);
                return PageState::unpack(word);
            }
            thread::yield_now();
        }
    }

    fn unlock_page(&self, page_index: usize, state: PageState) {
        self.states[page_index].store(state.pack(), Ordering::Release);
    }

    fn generate_page(&self, page_index: usize, state: PageState, page: &mut Page) -> io::Result<()> {
        match (state.class, &self.dump) {
            (Some(class), _) => self.synthetic_content.generate_page(page_index, class, state.version, page),
            (None, Some(dump)) => dump.read_page(page_index, page)?,
            (None, None) => unreachable!("page {page_index} refers to a dump, but the guest has none"),
        }
        Ok(())
    }

    fn check_page(&self, page_index: usize, state: PageState, actual_page: &Page) -> Result<(), VmError> {
        let mut expected_page = ZERO_PAGE;
        self.generate_page(page_index, state, &mut expected_page)?;
        if *actual_page == expected_page {
            return Ok(());
        }
        let offset = actual_page.iter().zip(expected_page).take_while(|(a, b)| **a == *b).count();
        Err(VmError::WrongBytes { page_index, offset, state, is_all_zero: *actual_page == ZERO_PAGE })
    }

    /// Reads a page and checks all of its bytes.
    pub fn verify_page(&self, page_index: usize) -> Result<PageState, VmError> {
        self.verify_page_timed(page_index).map(|(state, _)| state)
    }

    /// Like [`Self::verify_page`]; also returns when the read started and ended, without the check.
    pub fn verify_page_timed(&self, page_index: usize) -> Result<(PageState, Range<Instant>), VmError> {
        let mut page = ZERO_PAGE;
        let (state, interval) = self.read_page_timed(page_index, &mut page);
        self.check_page(page_index, state, &page).map(|()| (state, interval))
    }

    /// Like [`Self::verify_page_timed`], but leaves the check to [`Self::check_digest`].
    pub fn digest_page_timed(&self, page_index: usize) -> (PageDigest, Range<Instant>) {
        let mut page = ZERO_PAGE;
        let (state, interval) = self.read_page_timed(page_index, &mut page);
        (PageDigest { page_index, state, hash: XxHash3_128::oneshot(&page) }, interval)
    }

    pub fn check_digest(&self, &PageDigest { page_index, state, hash }: &PageDigest) -> Result<(), VmError> {
        let mut expected_page = ZERO_PAGE;
        self.generate_page(page_index, state, &mut expected_page)?;
        let build_error =
            || VmError::Other(format!("the bytes read from page {page_index} differ from {state:?}"));
        (XxHash3_128::oneshot(&expected_page) == hash).then_some(()).ok_or_else(build_error)
    }

    fn read_page_timed(&self, page_index: usize, page: &mut Page) -> (PageState, Range<Instant>) {
        let start = Instant::now();
        loop {
            let state = self.get_state(page_index);
            self.memory.read_page(page_index, page);
            fence(Ordering::Acquire);
            if self.states[page_index].load(Ordering::Relaxed) == state.pack() {
                return (state, start..Instant::now());
            }
        }
    }

    /// Reads, in order, every page that was ever written, without the cost of checking it.
    pub fn time_sequential_read(&self) -> Duration {
        let mut page = ZERO_PAGE;
        let start = Instant::now();
        for page_index in 0..self.get_page_count() {
            if self.get_state(page_index) != INITIAL_STATE {
                self.memory.read_page(page_index, &mut page);
                hint::black_box(&page);
            }
        }
        start.elapsed()
    }

    /// Causes a write fault on every page, in order.
    pub fn time_sequential_touch(&self) -> Duration {
        let start = Instant::now();
        (0..self.get_page_count()).for_each(|page_index| self.memory.dirty_page(page_index));
        start.elapsed()
    }

    /// Writes a new version of a page, and checks the bytes that it replaces.
    pub fn write_page(&self, page_index: usize, class: PageClass) -> Result<PageState, VmError> {
        let (mut page, mut previous_page) = (ZERO_PAGE, ZERO_PAGE);
        let previous_state = self.lock_page(page_index);
        let state = previous_state.get_next_version(Some(class));
        self.synthetic_content.generate_page(page_index, class, state.version, &mut page);
        self.memory.replace_page(page_index, &page, &mut previous_page);
        self.unlock_page(page_index, state);
        self.check_page(page_index, previous_state, &previous_page).map(|()| state)
    }

    /// Writes the page of the content source. A hole in a dump leaves the page untouched.
    pub fn fill_page(&self, page_index: usize) -> Result<FillReport, VmError> {
        let mut page = ZERO_PAGE;
        let class = match &self.dump {
            Some(dump) if dump.is_hole(page_index)? => return Ok(FillReport::default()),
            Some(dump) => {
                dump.read_page(page_index, &mut page)?;
                (page == ZERO_PAGE).then_some(PageClass::Zero)
            }
            None => Some(self.synthetic_content.get_class(page_index)),
        };
        let state = self.lock_page(page_index).get_next_version(class);
        if let Some(class) = class {
            self.synthetic_content.generate_page(page_index, class, state.version, &mut page);
        }
        self.memory.write_page(page_index, &page);
        self.unlock_page(page_index, state);
        Ok(FillReport { written_page_count: 1, non_zero_page_count: (class != Some(PageClass::Zero)).into() })
    }

    /// Drops pages with `MADV_DONTNEED`. They must read as zeros afterwards.
    pub fn discard_pages(&self, pages: Range<usize>) -> Result<(), VmError> {
        let states: Vec<_> = pages.clone().map(|page_index| self.lock_page(page_index)).collect();
        let result = self.memory.discard_pages(pages.clone());
        for (page_index, state) in pages.zip(states) {
            self.unlock_page(page_index, state.get_next_version(Some(PageClass::Zero)));
        }
        Ok(result?)
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use super::*;

    fn create_guest(content: ContentSource) -> Guest {
        Guest::new(&VmSpec::new("guest", 64 * PAGE_SIZE, content)).unwrap()
    }

    #[test]
    fn one_changed_byte_fails_reads_and_writes_of_every_class() {
        let guest = create_guest(ContentSource::Synthetic(SyntheticContent::new(1)));
        for (page_index, class) in PageClass::ALL.into_iter().enumerate() {
            let state = guest.write_page(page_index, class).unwrap();
            assert_eq!(guest.verify_page(page_index).unwrap(), state);
            let (earlier_digest, _) = guest.digest_page_timed(page_index);
            let mut page = ZERO_PAGE;
            guest.memory.read_page(page_index, &mut page);
            page[4095] ^= 1;
            guest.memory.write_page(page_index, &page);
            assert!(matches!(guest.verify_page(page_index), Err(VmError::WrongBytes { offset: 4095, .. })));
            assert!(guest.check_digest(&earlier_digest).is_ok());
            assert!(guest.check_digest(&guest.digest_page_timed(page_index).0).is_err());
            assert!(matches!(guest.write_page(page_index, class), Err(VmError::WrongBytes { .. })));
        }
    }

    #[test]
    fn a_stale_version_is_detected() {
        let guest = create_guest(ContentSource::Synthetic(SyntheticContent::new(1)));
        for class in [PageClass::Similar, PageClass::Private, PageClass::Random] {
            let (page_index, mut stale_page) = (class as usize, ZERO_PAGE);
            guest.write_page(page_index, class).unwrap();
            guest.memory.read_page(page_index, &mut stale_page);
            guest.write_page(page_index, class).unwrap();
            guest.memory.write_page(page_index, &stale_page);
            assert!(guest.verify_page(page_index).is_err());
        }
    }

    #[test]
    fn racing_readers_writers_and_discards_agree_with_the_model() {
        let guest = create_guest(ContentSource::Synthetic(SyntheticContent::new(1)));
        thread::scope(|scope| {
            scope.spawn(|| (0..20_000).for_each(|_| _ = guest.write_page(0, PageClass::Private).unwrap()));
            scope.spawn(|| (0..2_000).for_each(|_| guest.discard_pages(0..2).unwrap()));
            (0..20_000).for_each(|_| _ = guest.verify_page(0).unwrap());
        });
    }

    #[test]
    fn fill_skips_the_holes_of_a_dump() {
        let file = tempfile::NamedTempFile::new_in("/dev/shm").unwrap();
        file.as_file().write_all_at(&[[7; PAGE_SIZE], ZERO_PAGE].concat(), 9 * PAGE_SIZE as u64).unwrap();
        let guest = create_guest(ContentSource::Dump { path: file.path().into(), offset_bytes: 4096 });
        let report: FillReport = (0..64).map(|page_index| guest.fill_page(page_index).unwrap()).sum();
        assert_eq!(report, FillReport { written_page_count: 2, non_zero_page_count: 1 });
        assert_eq!(guest.verify_page(8).unwrap().class, None);
    }
}
