# Behaving like plain memory during registration and release

## Problem

Every guest that arrived by postcopy migration had wrong pages. QEMU advises `MADV_NOHUGEPAGE`, discards each page that the source has
rewritten, and registers its own userfaultfd. The advice released the region, and 50 ms later the library registered it again, in the
middle of the discards. Registration scanned for populated pages and then wrote to them with `MADV_POPULATE_WRITE`. A page that was
discarded in between became a page of zeros, which never faults, so QEMU never fetched its content.

Every earlier test compared content, and a hole and a page of zeros have the same. The kind of fault is wider than this race: **whether a
page is mapped is part of the program's state**. The test in `tests/run/races.h` therefore compares both with an unpooled twin.

## Making pages movable without filling holes

The write was there because `UFFDIO_MOVE` refuses a page that a `fork` once shared, and because a page under `MADV_FREE` could vanish
from the staging area.

| Option | Outcome |
|---|---|
| Exclude interposed discards with a lock | Misses raw system calls and the C API. |
| Populate after trapping | The client's own handler then fills the hole. |
| Populate after trapping, under the pager's lock, so that no discard proceeds | Deadlocks if reclaim drops a lazily freed page, and stalls faults for the whole region. |
| A futex operation that ORs 0 into the page, when a move returns `EBUSY` | Chosen. It is a write fault that the kernel fails instead of reporting it to a userfaultfd. Registration touches no page, and memory that was never shared pays nothing. |

Chunks that are populated at registration count as having seen a discard, so the existing check of staged pages covers `MADV_FREE`.

## The other races of this kind

These came from reading the code with that question in mind.

| Race | Fix |
|---|---|
| Readahead mapped untouched and discarded pages ahead of a sequential access. | Never in a chunk with a discard. Under `run`, only in a touched chunk that is eligible for a huge page, where the kernel may do the same. The cost is that without huge pages each first touch is one fault. |
| The kernel drops pages some time after their discard event. A release forgot that; after a new registration the page could be staged, and outlive the discard. | Unconfirmed discards carry over to the next region. |
| `munmap`, `mprotect` or `mremap` found no advised memory and went to the kernel without the lock, while another thread advised the range. | Such calls are counted, and new advice waits for those that began before it. |
| `munmap` dropped the content before it unmapped, so another thread could read zeros. | The call runs under the pager's lock, and the regions are forgotten if it succeeds. |
| Before Linux 6.17, a discard that waits for its event skips whatever a concurrent call splits off its mapping. | Interposed discards hold the library's lock for reading. |
| One range with and without `MADV_DONTFORK` was missing from a child altogether. | Ranges are divided where their mappings differ. |

The first version of the readahead rule made reading 1 GiB of untouched huge pages take 261,000 faults instead of about 1,000: each window
was spent on chunks that the guest had yet to touch. A stream now pauses at such a chunk until its first fault, which leaves about 13,000
on a loaded host. A discarded chunk that has only been read since may be filled too, as by the kernel's huge zero page.

A presence test needs huge pages off, since `khugepaged` fills holes in the twin too. With them, the test compares content only.

## Results

With the library of ff33910, both race tests fail at their first seed, and the postcopy test's guest finds 88 wrong pages before its migration
stalls. Afterwards, both race tests passed 300 seeds on Linux 7.3 (`COLDPOOL_TEST_RACE_SEEDS=300`), and 200 with the guards for 6.12.124.
