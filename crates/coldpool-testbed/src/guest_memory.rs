//! The RAM of a stand-in VM. This is the only module of the crate that touches it.

#![allow(unsafe_code)]

use std::fs::File;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicU64, Ordering};
use std::{array, io, ptr};

use coldpool_client::Client;
use coldpool_linux::mapping::{Mapping, advise};
use coldpool_linux::userfaultfd::Userfaultfd;
use coldpool_segment::{PAGE_SIZE, Page};
use rustix::mm::Advice;

const WORDS_PER_PAGE: usize = PAGE_SIZE / size_of::<u64>();

/// A private anonymous mapping that is never unmapped, so no registration can outlive it.
pub struct GuestMemory {
    mapping: &'static Mapping,
}

impl GuestMemory {
    pub fn new(page_count: usize, uses_huge_pages: bool) -> io::Result<Self> {
        let mapping = Mapping::with_huge_page_offset(page_count * PAGE_SIZE, 0)?;
        mapping.set_huge_pages(uses_huge_pages);
        Ok(Self { mapping: Box::leak(Box::new(mapping)) })
    }

    /// Converts page indexes to addresses. Panics if `pages` is out of bounds.
    pub fn get_addresses(&self, pages: Range<usize>) -> Range<usize> {
        let addresses = self.mapping.get_addresses();
        assert!(
            pages.start <= pages.end && pages.end <= addresses.len() / PAGE_SIZE,
            "pages {pages:?} are out of bounds"
        );
        addresses.start + pages.start * PAGE_SIZE..addresses.start + pages.end * PAGE_SIZE
    }

    fn get_words(&self, page_index: usize) -> &[AtomicU64; WORDS_PER_PAGE] {
        let address = self.get_addresses(page_index..page_index + 1).start;
        // SAFETY: the page is aligned and stays mapped. All accesses are atomic, so other threads and the
        // kernel may change it at any time.
        unsafe { &*ptr::with_exposed_provenance(address) }
    }

    pub fn read_page(&self, page_index: usize, page: &mut Page) {
        for (bytes, word) in page.as_chunks_mut().0.iter_mut().zip(self.get_words(page_index)) {
            *bytes = word.load(Ordering::Relaxed).to_ne_bytes();
        }
    }

    pub fn write_page(&self, page_index: usize, page: &Page) {
        for (bytes, word) in page.as_chunks().0.iter().zip(self.get_words(page_index)) {
            word.store(u64::from_ne_bytes(*bytes), Ordering::Relaxed);
        }
    }

    pub fn load_first_word(&self, page_index: usize) -> u64 {
        std::hint::black_box(self.get_words(page_index)[0].load(Ordering::Relaxed))
    }

    pub fn store_first_word(&self, page_index: usize, word: u64) {
        self.get_words(page_index)[0].store(word, Ordering::Relaxed);
    }

    /// Returns the previous word. The access is a write, and so is its fault.
    pub fn swap_first_word(&self, page_index: usize, word: u64) -> u64 {
        self.get_words(page_index)[0].swap(word, Ordering::Relaxed)
    }

    /// Pins pages until the process exits, as a device's long-term mapping does.
    pub fn pin_pages(&self, pages: Range<usize>) -> io::Result<()> {
        let (ring, addresses) = (io_uring::IoUring::new(1)?, self.get_addresses(pages));
        let buffer = libc::iovec {
            iov_base: ptr::with_exposed_provenance_mut(addresses.start),
            iov_len: addresses.len(),
        };
        // SAFETY: the range stays mapped, and no operation is ever submitted to the ring.
        unsafe { ring.submitter().register_buffers(&[buffer]) }?;
        std::mem::forget(ring);
        Ok(())
    }

    /// `system_call` is `pread64` or `pwrite64`.
    pub fn transfer_pages(
        &self,
        system_call: libc::c_long,
        file: &File,
        pages: Range<usize>,
        offset: usize,
    ) -> io::Result<()> {
        assert!([libc::SYS_pread64, libc::SYS_pwrite64].contains(&system_call));
        let addresses = self.get_addresses(pages);
        // SAFETY: both calls access only the range, whose atomic words the kernel may change at any time.
        let result =
            unsafe { libc::syscall(system_call, file.as_raw_fd(), addresses.start, addresses.len(), offset) };
        match usize::try_from(result).map_err(|_| io::Error::last_os_error())? {
            length if length == addresses.len() => Ok(()),
            length => Err(io::Error::other(format!("transferred {length} of {} bytes", addresses.len()))),
        }
    }

    /// Writes `page` and reads what it replaces. The first access is a write, and so is its fault.
    pub fn replace_page(&self, page_index: usize, page: &Page, previous_page: &mut Page) {
        let first_word = u64::from_ne_bytes(array::from_fn(|offset| page[offset]));
        let previous_word = self.swap_first_word(page_index, first_word);
        self.read_page(page_index, previous_page);
        previous_page[..size_of::<u64>()].copy_from_slice(&previous_word.to_ne_bytes());
        self.write_page(page_index, page);
    }

    /// Causes a write fault without changing the content.
    pub fn dirty_page(&self, page_index: usize) {
        let _ = self.get_words(page_index)[0].compare_exchange(0, 0, Ordering::SeqCst, Ordering::SeqCst);
    }

    /// Offers all pages to KSM. The call goes through the C library, where `coldpool run` intercepts it.
    pub fn mark_mergeable(&self) -> io::Result<()> {
        let addresses = self.mapping.get_addresses();
        // SAFETY: the advice does not change the content.
        match unsafe { libc::madvise(addresses.start as *mut _, addresses.len(), libc::MADV_MERGEABLE) } {
            0 => Ok(()),
            _ => Err(io::Error::last_os_error()),
        }
    }

    /// Drops pages as a balloon driver does.
    pub fn discard_pages(&self, pages: Range<usize>) -> io::Result<()> {
        // SAFETY: the range holds only atomic words, to which a discard is a concurrent store of zero.
        unsafe { advise(self.get_addresses(pages), Advice::LinuxDontNeed) }
    }

    pub fn register_with_client(&self, client: &Client) -> Result<(), coldpool_client::Error> {
        self.register_pages(client, 0..self.mapping.get_addresses().len() / PAGE_SIZE)
    }

    pub fn register_pages(&self, client: &Client, pages: Range<usize>) -> Result<(), coldpool_client::Error> {
        // SAFETY: the mapping is never unmapped, remapped or locked, and is accessed only atomically.
        unsafe { client.register_region(self.get_addresses(pages)) }
    }

    pub fn register_with_userfaultfd(&self, userfaultfd: &Userfaultfd) -> io::Result<()> {
        // SAFETY: any content is valid for the atomic words of the mapping.
        Ok(unsafe { userfaultfd.register(self.mapping.get_addresses()) }?)
    }
}
