//! A heap whose large blocks are placed like every [`Mapping`]. `malloc` would let the kernel place them.

use std::alloc::{GlobalAlloc, Layout, System};
use std::mem::ManuallyDrop;
use std::ptr::{self, NonNull};

use rustix::mm::{MremapFlags, mremap_fixed};

use super::reserve::retry_with_reserve;
use super::{MappedRange, Mapping};

/// Just below the default `M_MMAP_THRESHOLD`.
const MIN_MAPPED_BYTES: usize = 120 << 10;

pub struct MappingAllocator;

/// Whether a block of `layout` is a mapping. The others come from `malloc`.
pub fn is_mapped(layout: Layout) -> bool {
    layout.size() >= MIN_MAPPED_BYTES && layout.align() <= rustix::param::page_size()
}

fn allocate_with_reserve(allocate: impl Fn() -> *mut u8) -> *mut u8 {
    retry_with_reserve(|| NonNull::new(allocate()).ok_or(())).map_or(ptr::null_mut(), NonNull::as_ptr)
}

// SAFETY: a block's layout decides who owns it. A mapping is page-aligned, zeroed and of at least the layout's size.
unsafe impl GlobalAlloc for MappingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        if !is_mapped(layout) {
            // SAFETY: the caller's guarantee.
            return allocate_with_reserve(|| unsafe { System.alloc(layout) });
        }
        allocate_with_reserve(|| {
            Mapping::new(layout.size())
                .map_or(ptr::null_mut(), |mapping| ManuallyDrop::new(mapping).0.as_ptr().cast())
        })
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's guarantee.
        unsafe {
            if is_mapped(layout) {
                self.alloc(layout)
            } else {
                allocate_with_reserve(|| System.alloc_zeroed(layout))
            }
        }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        if is_mapped(layout) {
            return drop(MappedRange(block as usize..block as usize + layout.size()));
        }
        // SAFETY: the caller's guarantee.
        unsafe { System.dealloc(block, layout) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: the caller guarantees `block` and `new_size`. A successful `mremap_fixed` moves the pages of
        // `block` over `new_block`, which nothing uses yet, so that a growing table never takes twice its size.
        unsafe {
            let new_layout = Layout::from_size_align_unchecked(new_size, layout.align());
            if !is_mapped(layout) && !is_mapped(new_layout) {
                return allocate_with_reserve(|| System.realloc(block, layout, new_size));
            }
            let new_block = self.alloc(new_layout);
            if new_block.is_null() {
                return new_block;
            }
            if is_mapped(layout) && is_mapped(new_layout) {
                return allocate_with_reserve(|| {
                    mremap_fixed(
                        block.cast(),
                        layout.size(),
                        new_size,
                        MremapFlags::MAYMOVE,
                        new_block.cast(),
                    )
                    .map_or(ptr::null_mut(), <*mut _>::cast)
                });
            }
            new_block.copy_from_nonoverlapping(block, layout.size().min(new_size));
            self.dealloc(block, layout);
            new_block
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn block_keeps_its_content_when_it_grows_and_shrinks_across_the_threshold() {
        let create_layout = |size| Layout::array::<u8>(size).unwrap();
        let (mut size, content) = (100, (0..=250).cycle().take(1 << 20).collect::<Vec<u8>>());
        // SAFETY: each access lies within the present size of the block.
        unsafe {
            let mut block = MappingAllocator.alloc(create_layout(size));
            for new_size in [5000, MIN_MAPPED_BYTES + 1, 1 << 20, MIN_MAPPED_BYTES, 100] {
                block.copy_from(content.as_ptr(), size);
                block = MappingAllocator.realloc(block, create_layout(size), new_size);
                assert!(content.starts_with(std::slice::from_raw_parts(block, size.min(new_size))));
                size = new_size;
            }
            MappingAllocator.dealloc(block, create_layout(size));
        }
    }
}
