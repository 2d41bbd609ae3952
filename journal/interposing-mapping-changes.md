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

## The effect of each call

Advised memory behaves like plain memory, in its content and in which pages fault on a userfaultfd of the program. Without huge pages,
that costs one fault for the first touch of each page.

| Call on advised memory | Effect |
|---|---|
| `munmap`, `MAP_FIXED`, `SHM_REMAP`, `sbrk`, `brk` | The range's content is dropped. Nothing is restored. |
| `MADV_DONTNEED`, `MADV_HUGEPAGE`, `MADV_NOHUGEPAGE`, `MADV_DONTFORK`, and advice on dumps, access patterns or paging | Passed to the kernel. The range stays pooled. |
| `MADV_FREE` | The pages are dropped at once, unless a transfer may still write to them. |
| `munlock`, `munlockall` | Pooled ranges stay pooled, and locked ones join the pool. |
| `mincore` | Evicted pages count as resident. |
| `mremap`, `mprotect`, `mlock`, `mlockall`, other advice, `free`, `realloc`, and `fork`, `_Fork` or `clone` for ranges without `MADV_DONTFORK` | The range is restored first, and pooled again if it can be. If a region then needs more than 16 MiB and the budget has no room or the service hangs, the call fails with `ENOMEM`; `free` leaks the block. While the service is down, and for up to 15 s after it returns, the call waits for that memory instead, except for `free` and in QEMU. It stops waiting once the socket has been missing, or the service has refused the program, for 15 s. |
| `UFFDIO_REGISTER` | It waits until the whole range has [room](../docs/integration.md#postcopy-and-background-snapshots), touched or not, or fails with `ENOMEM`. The range is then restored. |
| A DMA mapping, and `daemon` or `forkpty` for ranges without `MADV_DONTFORK` | The range is restored even beyond the budget. |

The library sees only calls through the C library, including `syscall`. A program must not change advised memory by a system call
instruction of its own, install guard regions in it through io_uring, or advise pages that hold a stack, other heap blocks, or a block of an allocator that precedes the library.
Other advice through io_uring loses no content, but `MADV_MERGEABLE`, `MADV_UNMERGEABLE` and `MADV_DONTFORK` have no effect on the pool. To find an unseen `MADV_DOFORK`,
a `fork` beside memory with `MADV_DONTFORK` takes about 50 ms for each resident GiB of 4 KiB pages, except in QEMU.
Up to 1,024 ranges that differ in their properties or do not touch are pooled. Memory that an inline `mremap` moves keeps its content, but is
restored beyond the budget and leaves the pool. The call can also fail with `EFAULT`, and the program aborts if the client cannot tell what a call did. The child of such a `fork` lacks pooled memory, and gets `SIGSEGV`. A statically linked program runs outside the pool, with a
warning. One that is set-user-ID or set-group-ID, or has file capabilities, needs `--allow-unpooled`; to pool it, use ambient capabilities.

A forked child has no thread or connection of the library, and is not charged.
It pools its copy once it advises memory, starts a thread,
or calls `daemon` or `setsid`. It then has its parent's settings, and is isolated if its parent is.
`unshare` and `setns` that need a single thread still work for 1 s after `setsid`.

## Resource limits of the process

- The client raises the soft `RLIMIT_NOFILE` by 472 for its segments, and by 2 for each beyond 236. If the hard limit prevents that, eviction stops once segments
  have half of the free descriptors, and `status` says so.
- The client needs as much address space again as the pooled RAM, which `RLIMIT_DATA` does not count, and sets 64 MiB aside, or 1/32 of a lower limit but at least 8 MiB, so that faults still work at `RLIMIT_AS`, `RLIMIT_DATA` or `vm.max_map_count`.
