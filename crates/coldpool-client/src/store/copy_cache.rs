//! Copies of the pages that were decoded for a reader that they will be evicted behind. Evicting a page compares it with
//! its record, and a copy saves decoding that a second time.

use std::collections::VecDeque;

use coldpool_linux::mapping::MappedArray;
use coldpool_linux::sync::Mutex;
use coldpool_segment::{PAGE_SIZE, Page, PageIndex, SegmentId};

use crate::allowance::Reservation;

const BLOCK_PAGES: usize = 32;
const BLOCK_SIZE: usize = BLOCK_PAGES * PAGE_SIZE;

/// A segment never changes, so this identifies the content.
type RecordKey = (SegmentId, PageIndex);
/// The address of a guest page, and its record if it has one.
pub type CopyKey = (usize, Option<RecordKey>);

/// The copies of an aligned range of guest pages.
struct Block {
    /// The guest address divided by [`BLOCK_SIZE`].
    number: usize,
    keys: [Option<RecordKey>; BLOCK_PAGES],
    pages: MappedArray<Page>,
}

#[derive(Default)]
struct Blocks {
    /// The next one to be reused comes first. A thread takes a block out while it copies pages.
    idle: VecDeque<Block>,
    allocated_count: usize,
    reservation: Reservation,
}

#[derive(Default)]
pub struct CopyCache {
    blocks: Mutex<Blocks>,
}

fn get_slot(page: &CopyKey) -> usize {
    page.0 % BLOCK_SIZE / PAGE_SIZE
}

/// Groups `pages` by their block, and yields the index of each group's first page with it.
fn group_pages(pages: &[CopyKey]) -> impl Iterator<Item = (usize, &[CopyKey])> {
    let groups = pages.chunk_by(|first, second| first.0 / BLOCK_SIZE == second.0 / BLOCK_SIZE);
    groups.scan(0, |index, group| Some((std::mem::replace(index, *index + group.len()), group)))
}

impl CopyCache {
    /// Adds `reservation` to the memory that the blocks may take.
    pub fn grow(&self, reservation: Reservation) {
        self.blocks.lock().reservation.absorb(reservation);
    }

    pub fn get_bytes(&self) -> usize {
        self.blocks.lock().reservation.get_bytes()
    }

    fn take_block(&self, number: usize) -> Option<Block> {
        let idle = &mut self.blocks.lock().idle;
        idle.remove(idle.iter().rposition(|block| block.number == number)?)
    }

    /// Takes a block without copies, or else a new one, or else the oldest.
    fn take_free_block(&self, number: usize) -> Option<Block> {
        let mut blocks = self.blocks.lock();
        let is_used = |block: &Block| block.keys.iter().any(Option::is_some);
        let pages = if blocks.allocated_count < blocks.reservation.get_bytes() / BLOCK_SIZE
            && blocks.idle.front().is_none_or(is_used)
        {
            blocks.allocated_count += 1;
            drop(blocks);
            MappedArray::new(BLOCK_PAGES).ok()?
        } else {
            blocks.idle.pop_front()?.pages
        };
        Some(Block { number, keys: [None; _], pages })
    }

    /// Keeps the verified `contents` of the ascending `pages`.
    pub fn insert_copies(&self, pages: &[CopyKey], contents: &[Page]) {
        for (index, group) in group_pages(pages).filter(|(_, group)| group.iter().any(|it| it.1.is_some())) {
            let number = group[0].0 / BLOCK_SIZE;
            let Some(mut block) = self.take_block(number).or_else(|| self.take_free_block(number)) else {
                return;
            };
            for (page, content) in group.iter().zip(&contents[index..]) {
                if let Some(key) = page.1 {
                    (block.keys[get_slot(page)], block.pages[get_slot(page)]) = (Some(key), *content);
                }
            }
            self.blocks.lock().idle.push_back(block);
        }
    }

    /// Removes the copies of the ascending `pages`, and calls `consume` with each and the index of its page.
    pub fn take_copies(&self, pages: &[CopyKey], mut consume: impl FnMut(usize, &Page)) {
        for (index, group) in group_pages(pages) {
            let Some(mut block) = self.take_block(group[0].0 / BLOCK_SIZE) else { continue };
            for (index, page) in (index..).zip(group) {
                if block.keys[get_slot(page)].take().is_some_and(|key| Some(key) == page.1) {
                    consume(index, &block.pages[get_slot(page)]);
                }
            }
            let idle = &mut self.blocks.lock().idle;
            if block.keys.iter().any(Option::is_some) {
                idle.push_back(block)
            } else {
                idle.push_front(block)
            }
        }
    }
}
