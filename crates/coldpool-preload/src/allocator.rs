//! The library's heap. It never waits for a lock, and does not use `malloc` in normal operation.
//!
//! A signal handler can interrupt `malloc`, and then call the library or wait for one of the client's threads. It
//! can also interrupt the library, and a forked child can inherit a locked arena. So a locked arena is skipped.

use std::alloc::{GlobalAlloc, Layout};
use std::mem::ManuallyDrop;
use std::ptr;
use std::sync::atomic::{AtomicPtr, Ordering};

use coldpool_linux::mapping::{Mapping, MappingAllocator, is_mapped};
use coldpool_linux::sync::{Mutex, MutexGuard};
use dlmalloc::Dlmalloc;

const ARENA_COUNT: u8 = 8;
/// Growing an arena waits for the mmap lock, so it should be rare.
const ARENA_GROWTH_BYTES: usize = 1 << 20;

struct PageSource;

// SAFETY: each result of `alloc` is a new mapping of zeros, which only `free` and `free_part` unmap.
unsafe impl dlmalloc::Allocator for PageSource {
    fn alloc(&self, size: usize) -> (*mut u8, usize, u32) {
        let Ok(mapping) = Mapping::new(size).map(ManuallyDrop::new) else { return (ptr::null_mut(), 0, 0) };
        mapping.set_huge_pages(false);
        (mapping.get_addresses().start as *mut u8, size, 0)
    }

    fn remap(&self, _: *mut u8, _: usize, _: usize, _: bool) -> *mut u8 {
        ptr::null_mut()
    }

    fn free_part(&self, start: *mut u8, old_size: usize, new_size: usize) -> bool {
        self.free(start.wrapping_add(new_size), old_size - new_size)
    }

    fn free(&self, start: *mut u8, size: usize) -> bool {
        // SAFETY: `dlmalloc` passes only unused pages from `alloc`.
        unsafe { rustix::mm::munmap(start.cast(), size) }.is_ok()
    }

    fn can_release_part(&self, _: u32) -> bool {
        true
    }

    fn allocates_zeros(&self) -> bool {
        true
    }

    fn page_size(&self) -> usize {
        rustix::param::page_size()
    }
}

struct Arena {
    heap: Mutex<Dlmalloc<PageSource>>,
    /// Blocks that were freed while `heap` was locked, linked through their first bytes.
    deferred_blocks: AtomicPtr<u8>,
}

impl Arena {
    const fn new() -> Self {
        let mut heap = Dlmalloc::new_with_allocator(PageSource);
        assert!(heap.set_granularity(ARENA_GROWTH_BYTES));
        Self { heap: Mutex::new(heap), deferred_blocks: AtomicPtr::new(ptr::null_mut()) }
    }

    /// Also frees the deferred blocks.
    fn try_lock(&self) -> Option<MutexGuard<'_, Dlmalloc<PageSource>>> {
        let mut heap = self.heap.try_lock()?;
        let mut block = self.deferred_blocks.swap(ptr::null_mut(), Ordering::Acquire);
        while !block.is_null() {
            // SAFETY: this thread owns the list, whose blocks are unused, come from `heap` and start with a link.
            unsafe {
                let next_block = block.cast::<*mut u8>().read();
                heap.c_free(block);
                block = next_block;
            }
        }
        Some(heap)
    }

    /// # Safety
    /// `block` comes from this arena, and is unused.
    unsafe fn free_block(&self, block: *mut u8) {
        let _ = self.deferred_blocks.fetch_update(Ordering::Release, Ordering::Relaxed, |next_block| {
            // SAFETY: the caller's guarantee. Every block of `dlmalloc` is large and aligned enough for a pointer.
            unsafe { block.cast::<*mut u8>().write(next_block) };
            Some(block)
        });
        drop(self.try_lock());
    }
}

/// Returns the layout of a small block with the byte that follows it, which holds the index of its arena.
fn add_trailer(layout: Layout) -> Option<Layout> {
    Layout::from_size_align(layout.size() + 1, layout.align()).ok().filter(|_| !is_mapped(layout))
}

pub struct LibraryAllocator([Arena; ARENA_COUNT as usize]);

impl LibraryAllocator {
    pub const fn new() -> Self {
        Self([const { Arena::new() }; ARENA_COUNT as usize])
    }
}

// SAFETY: a block's layout and trailer decide who owns it. An index beyond the arenas stands for `MappingAllocator`.
unsafe impl GlobalAlloc for LibraryAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller guarantees `layout`, and the trailer lies within `full_layout`.
        unsafe {
            let Some(full_layout) = add_trailer(layout) else { return MappingAllocator.alloc(layout) };
            let allocate = |(index, arena): (u8, &Arena)| {
                let block = arena.try_lock()?.malloc(full_layout.size(), full_layout.align());
                (!block.is_null()).then_some((index, block))
            };
            // At `RLIMIT_AS` no arena can grow, but `malloc` has reserved address space.
            let (index, block) = (0..)
                .zip(&self.0)
                .find_map(allocate)
                .unwrap_or_else(|| (ARENA_COUNT, MappingAllocator.alloc(full_layout)));
            if !block.is_null() {
                block.add(layout.size()).write(index);
            }
            block
        }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's guarantee. A new mapping holds zeros already.
        unsafe {
            let block = self.alloc(layout);
            if !block.is_null() && !is_mapped(layout) {
                block.write_bytes(0, layout.size());
            }
            block
        }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the caller guarantees that `alloc` returned `block` for `layout`.
        unsafe {
            let Some(full_layout) = add_trailer(layout) else {
                return MappingAllocator.dealloc(block, layout);
            };
            match self.0.get(usize::from(block.add(layout.size()).read())) {
                Some(arena) => arena.free_block(block),
                None => MappingAllocator.dealloc(block, full_layout),
            }
        }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: the caller guarantees `block` and `new_size`, and the copy fits both blocks.
        unsafe {
            let new_layout = Layout::from_size_align_unchecked(new_size, layout.align());
            if is_mapped(layout) && is_mapped(new_layout) {
                return MappingAllocator.realloc(block, layout, new_size);
            }
            let new_block = self.alloc(new_layout);
            if !new_block.is_null() {
                new_block.copy_from_nonoverlapping(block, layout.size().min(new_size));
                self.dealloc(block, layout);
            }
            new_block
        }
    }
}

#[cfg(test)]
mod tests {
    use std::slice;

    use super::*;

    #[test]
    fn blocks_keep_their_content_and_alignment_while_any_number_of_arenas_is_locked() {
        let (allocator, content) =
            (LibraryAllocator::new(), (0..=250).cycle().take(1 << 20).collect::<Vec<u8>>());
        for (locked_count, alignment) in (0..=ARENA_COUNT.into()).zip([1, 64, 4096].into_iter().cycle()) {
            let _guards: Vec<_> = allocator.0[..locked_count].iter().map(Arena::try_lock).collect();
            let (create_layout, mut size) = (|size| Layout::from_size_align(size, alignment).unwrap(), 1);
            // SAFETY: each access lies within the present size of the block.
            unsafe {
                let mut block = allocator.alloc_zeroed(create_layout(size));
                assert_eq!(*block, 0);
                for new_size in [24, 5000, (120 << 10) - 1, 120 << 10, 1 << 20, 100] {
                    block.copy_from(content.as_ptr(), size);
                    block = allocator.realloc(block, create_layout(size), new_size);
                    assert!(block.addr().is_multiple_of(alignment));
                    assert!(content.starts_with(slice::from_raw_parts(block, size.min(new_size))));
                    size = new_size;
                }
                allocator.dealloc(block, create_layout(size));
            }
        }
    }

    #[test]
    fn a_block_that_is_freed_while_its_arena_is_locked_is_reused() {
        let (allocator, layout) = (LibraryAllocator::new(), Layout::new::<u8>());
        // SAFETY: the block is freed once, with its layout.
        unsafe {
            let block = allocator.alloc(layout);
            let guard = allocator.0[0].try_lock();
            allocator.dealloc(block, layout);
            drop(guard);
            assert_eq!(allocator.alloc(layout), block);
        }
    }
}
