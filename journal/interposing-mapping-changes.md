# Attaching unmodified programs

## Problem

The client's contract is that a region is released before its mapping changes. An unmodified program does not know that.
A missed `munmap` lets the client stage pages of whatever reuses the address, and a missed `mremap` or `fork` yields zeros
or a crash.

## One rule for every change

The library keeps the ranges that the program advised. Any call that changes a mapping first restores and unregisters the
regions that it overlaps. 50 ms later a thread offers the remaining parts to the client again, and `/proc/self/smaps`
decides whether they can be pooled. So no interposer knows what makes memory poolable, and undoing an `mlock` or `mprotect`
resumes pooling with no further code.

The rule also solves an ordering problem. QEMU advises `MERGEABLE`, `HUGEPAGE`, `DONTFORK`, `MERGEABLE`, and the client
reads a region's huge page eligibility once. `HUGEPAGE` counts as a change, so the second `MERGEABLE` registers the region
anew. The region is still empty then. Updating a live region's properties instead would have added an entry point to the client.

The cost is that a small change to a large cold region restores all of it. QEMU makes such a change only to replace
a page with a hardware error. Only `munmap` discards instead of restoring, and only a region that it covers whole: `MAP_FIXED`
and `mremap` can fail and leave the old content in place.

## Small changes to large regions

That cost turned out to matter. On an overcommitted host a region does not fit its allowance, so a 1 MiB `MAP_FIXED` failed, and so would
QEMU's `MADV_NOHUGEPAGE` before postcopy. The rule now applies to pages instead of regions:

- The client splits a region at the ends of the changed range. That copies its page table and restores nothing.
- `munmap` and `MAP_FIXED` run under the pager's lock, where no page can move. If the call succeeds the regions are forgotten, and if it
  fails they are intact, so neither case restores a page. Faults in other regions wait for the call.
- Advice that only sets a flag changes the live region; see [waiting for the service](waiting-for-the-service.md).

Regions are not merged again. At the limit of 1,024, a change restores its whole region as before.

## Calls that were not on the first list

- `mprotect`: `UFFDIO_MOVE` needs equal protection on both sides.
- `free` and `realloc`: glibc unmaps a large block without going through `munmap`, so a program that advises the result of
  `aligned_alloc` would leave a stale region behind.
- `ioctl(UFFDIO_REGISTER)`: a range has one userfaultfd, so postcopy migration would fail with `EBUSY`.
- `fork`: under KSM a child inherits the memory. Regions without the program's own `MADV_DONTFORK` are restored first.
  QEMU sets that flag, so its helper processes cost nothing.

## Postcopy needs presence, not only content

The first postcopy test hung the destination. Unregistering left evicted zero pages absent, since they read as zeros anyway. But
QEMU had received those pages, so its own userfaultfd never asked the source for them. A released region must map every page
that was mapped before its eviction; the shared zero page is enough.

## No lock for unrelated calls

An allocator calls `munmap` with its lock held, and the client's threads call `free` while the library's lock holder waits
for them. Either would deadlock on a mutex. A reader-writer lock fails at `fork`: the child inherits readers that
do not exist, and taking the lock before the fork can deadlock with an allocator's own handler. So the first check is a
binary search in a fixed array under a sequence lock, and only an overlap takes the mutex.
