//! Checks the wrappers, and the kernel behavior that coldpool relies on, against the running kernel.

#![allow(unsafe_code)]

use std::fs::File;
use std::io::Write;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use coldpool_linux::mapping::Mapping;
use coldpool_linux::memfd::{SealError, SealedFile, create_memfd};
use coldpool_linux::pagemap::Pagemap;
use coldpool_linux::userfaultfd::{Event, FaultScope, Userfaultfd};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{FallocateFlags, SealFlags};
use rustix::io::Errno;
use rustix::mm::Advice;

const PAGE_SIZE: usize = 4096;

/// A mapping of base pages that the tests access only through volatile operations.
struct Pages(Mapping);

impl Pages {
    fn new(page_count: usize) -> Self {
        let mapping = Mapping::new(page_count * PAGE_SIZE).unwrap();
        mapping.set_huge_pages(false);
        Self(mapping)
    }

    fn with_userfaultfd(page_count: usize, userfaultfd: &Userfaultfd) -> Self {
        let pages = Self::new(page_count);
        // SAFETY: no Rust value lives in the mapping.
        unsafe { userfaultfd.register(pages.0.get_addresses()) }.unwrap();
        pages
    }

    fn get_addresses(&self, pages: Range<usize>) -> Range<usize> {
        let start = self.0.get_addresses().start;
        start + pages.start * PAGE_SIZE..start + pages.end * PAGE_SIZE
    }

    fn get_address(&self, page_index: usize) -> usize {
        self.get_addresses(page_index..page_index).start
    }

    fn write_byte(&self, page_index: usize, value: u8) {
        // SAFETY: the tests pass indexes of this mapping, and no reference points into it.
        unsafe { (self.get_address(page_index) as *mut u8).write_volatile(value) }
    }

    fn read_byte(&self, page_index: usize) -> u8 {
        // SAFETY: as in `write_byte`.
        unsafe { (self.get_address(page_index) as *const u8).read_volatile() }
    }
}

#[test]
fn move_reports_its_progress_before_a_hole_and_then_the_hole() {
    let userfaultfd = Userfaultfd::open_without_events().unwrap();
    let (source, destination) = (Pages::new(4), Pages::with_userfaultfd(4, &userfaultfd));
    [0, 1, 3].into_iter().for_each(|page_index| source.write_byte(page_index, 7));
    // SAFETY: no reference points into `source`.
    let move_from = |first| unsafe {
        userfaultfd.move_pages(destination.get_address(first), source.get_addresses(first..4))
    };
    assert_eq!([0, 2, 3].map(move_from), [Ok(2 * PAGE_SIZE), Err(Errno::NOENT), Ok(PAGE_SIZE)]);
    assert_eq!([destination.read_byte(1), source.read_byte(1)], [7, 0]);
}

#[test]
fn copy_reports_its_progress_before_a_present_page_and_never_overwrites_it() {
    let userfaultfd = Userfaultfd::open_without_events().unwrap();
    let pages = Pages::with_userfaultfd(3, &userfaultfd);
    assert_eq!(userfaultfd.copy_pages(pages.get_address(2), &[1; PAGE_SIZE]), Ok(PAGE_SIZE));
    assert_eq!(userfaultfd.copy_pages(pages.get_address(0), &[2; 3 * PAGE_SIZE]), Ok(2 * PAGE_SIZE));
    assert_eq!(userfaultfd.copy_pages(pages.get_address(2), &[2; PAGE_SIZE]), Err(Errno::EXIST));
    assert_eq!([0, 1, 2].map(|page_index| pages.read_byte(page_index)), [2, 2, 1]);
}

#[test]
fn unread_discard_blocks_its_caller_and_every_copy() {
    let userfaultfd = Userfaultfd::open_with_events(FaultScope::UserModeOnly).unwrap();
    let pages = Pages::with_userfaultfd(2, &userfaultfd);
    let mut events = Vec::new();
    let (copy_result, was_discard_finished) = std::thread::scope(|scope| {
        // SAFETY: no reference points into `pages`.
        let discard = scope.spawn(|| unsafe {
            coldpool_linux::mapping::advise(pages.get_addresses(1..2), Advice::LinuxDontNeed)
        });
        poll(&mut [PollFd::new(&userfaultfd, PollFlags::IN)], None).unwrap();
        let observations =
            (userfaultfd.copy_pages(pages.get_address(0), &[1; PAGE_SIZE]), discard.is_finished());
        userfaultfd.read_events(&mut events).unwrap();
        observations
    });
    assert_eq!((copy_result, was_discard_finished), (Err(Errno::AGAIN), false));
    assert_eq!(events, [Event::Remove(pages.get_addresses(1..2))]);
    assert_eq!(userfaultfd.copy_pages(pages.get_address(0), &[1; PAGE_SIZE]), Ok(PAGE_SIZE));
}

#[test]
fn pagemap_reports_each_run_once_when_they_exceed_one_call() {
    const RUN_COUNT: usize = 3000;
    let pages = Pages::new(3 * RUN_COUNT);
    let mut expected = Vec::new();
    for page_index in (0..3 * RUN_COUNT).step_by(3) {
        let is_zero_page = page_index % 2 == 0;
        if is_zero_page {
            pages.read_byte(page_index);
        } else {
            pages.write_byte(page_index, 1);
        }
        expected.push((pages.get_addresses(page_index..page_index + 1), is_zero_page));
    }
    for run_count in [1, 63, 64, 65, 128, 513, RUN_COUNT] {
        let mut actual = Vec::new();
        let addresses = pages.get_addresses(0..3 * run_count);
        Pagemap::open()
            .unwrap()
            .visit_populated_pages(addresses, |run| actual.push((run.addresses, run.is_zero_page)))
            .unwrap();
        assert!(actual == expected[..run_count], "{} runs instead of {run_count}", actual.len());
    }
}

#[test]
fn sealed_file_refuses_every_change_through_its_writable_description() {
    let mut file = create_memfd("test").unwrap();
    file.write_all(&[1; PAGE_SIZE]).unwrap();
    let sealed = SealedFile::seal(file).unwrap();
    let file = sealed.get_file();
    assert!(file.write_at(&[2], 0).is_err() && file.set_len(0).is_err() && file.set_len(1 << 20).is_err());
    assert_eq!(
        rustix::fs::fallocate(file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, 0, 4096),
        Err(Errno::PERM)
    );
    assert_eq!(*sealed.map_tail(1).unwrap(), [1; PAGE_SIZE - 1]);
}

#[test]
fn sealing_waits_for_a_page_that_the_kernel_references_but_not_forever() {
    let mut file = create_memfd("test").unwrap();
    file.write_all(&[1; PAGE_SIZE]).unwrap();
    // The pipe references the page until it is closed.
    let pipe = std::io::pipe().unwrap();
    rustix::fs::sendfile(&pipe.1, &file, Some(&mut 0), PAGE_SIZE).unwrap();
    let seal_file = || SealedFile::seal(file.try_clone().unwrap());
    assert_eq!(seal_file().unwrap_err().kind(), std::io::ErrorKind::ResourceBusy);
    std::thread::scope(|scope| {
        let sealer = scope.spawn(seal_file);
        // Attempts take the inode's lock in turn, so the other thread's fail meanwhile too.
        for _ in 0..3 {
            assert_eq!(rustix::fs::fcntl_add_seals(&file, SealFlags::WRITE), Err(Errno::BUSY));
        }
        drop(pipe);
        sealer.join().unwrap().unwrap();
    });
}

#[test]
fn verification_requires_each_seal() {
    let required = [SealFlags::WRITE, SealFlags::SHRINK, SealFlags::GROW, SealFlags::SEAL];
    for missing in required {
        let file = create_memfd("test").unwrap();
        let seals = (SealFlags::from_iter(required) | SealFlags::FUTURE_WRITE) - missing;
        rustix::fs::fcntl_add_seals(&file, seals).unwrap();
        assert!(matches!(SealedFile::verify(file.into()), Err(SealError::MissingSeals(_))), "{missing:?}");
    }
    assert!(matches!(
        SealedFile::verify(File::open("/dev/null").unwrap().into()),
        Err(SealError::NotMemfd(_))
    ));
}

#[test]
fn checked_move_counts_every_page_while_page_table_entries_change() {
    const LENGTH: usize = 16 * PAGE_SIZE;
    let (userfaultfd, pagemap) = (Userfaultfd::open_without_events().unwrap(), Pagemap::open().unwrap());
    let mapping = Mapping::new(2 * LENGTH).unwrap();
    let addresses = mapping.get_addresses();
    let (mut source, mut destination) = (addresses.start, addresses.start + LENGTH);
    // SAFETY: the mapping holds no Rust value.
    unsafe { userfaultfd.register(addresses.clone()) }.unwrap();
    assert_eq!(userfaultfd.copy_pages(source, &[1; LENGTH]), Ok(LENGTH));
    std::thread::scope(|scope| {
        let mover = scope.spawn(|| {
            for _ in 0..50_000 {
                let mut offset = 0;
                while offset < LENGTH {
                    let pages = source + offset..source + LENGTH;
                    // SAFETY: the page is present. Reading it sets the accessed bit, which the other thread clears.
                    assert_eq!(unsafe { (pages.start as *const u8).read_volatile() }, 1);
                    // SAFETY: no reference points into the mapping.
                    offset +=
                        unsafe { userfaultfd.move_pages_checked(destination + offset, pages, &pagemap) }
                            .unwrap();
                }
                (source, destination) = (destination, source);
            }
        });
        while !mover.is_finished() {
            // SAFETY: the advice does not change the content of memory.
            unsafe { coldpool_linux::mapping::advise(addresses.clone(), rustix::mm::Advice::LinuxCold) }
                .unwrap();
        }
    });
}
