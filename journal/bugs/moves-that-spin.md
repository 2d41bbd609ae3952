# A move spun in the kernel for as long as a huge page had a reference

A model that read the kernel's source predicted two stalls from [CVE-2026-99919](../kernel-bugs.md). Both were reproduced on Debian's 7.2.12 in an emulated host.

## Symptom

| Case | Before | After |
|---|---|---|
| Evicting part of a huge page that is pinned and partly discarded | 28 million failed splits in 45 s, and no end within 120 s | The test passes in 4 s |
| A probed huge page that a pipe references returns to a range with a page table | 20 million failed splits, and no end within 30 s | The test passes in 1 s, with 2 failed splits |

## Cause

`move_pages` repeats a split that fails with `EAGAIN` until a fatal signal. The client holds the pager's lock meanwhile, so a transfer that has pinned one page and faults on the next never ends.
The pagemap reports only huge pages that a PMD maps.

## Fix

A scan for nothing but written pages reports the empty entries of a page table, and nothing for a range without one. So the client can see the second case. It splits the page first, and copies it if that fails, as on a fixed kernel.

For the first case, the guard thread watches each move into the staging area. If one has used 100 ms of CPU time between its checks, it maps the zero page at the destination.
The kernel tests the destination before each attempt and under its page table lock, so exactly one of the move and the fill succeeds. The mover then frees that page and skips the chunk.
CPU time, unlike a timeout, leaves a move alone that only waits for a core.

With that alone, the first test took 12 s and 6.7 million failed splits, because every later attempt spun again. After its first interrupted move, a client therefore splits with `MADV_COLD` before each move,
and skips a page if the host's count of failed splits has changed. It does not do so from the start, because any process can raise that count and would keep all VMs of the host from spilling.

## Cost

Only on kernels that count as affected: one more wake-up per second, and one or two pagemap scans when staged pages return.

## What remains

The first such move still stalls the VM's faults for up to about 2 s, and each one does with huge pages below 2 MiB or without `/sys`. An unprivileged process has no sign of its own that a PTE maps a large folio.
By reading, two races are unbounded: a writer of the mmap lock that waits for the spinning move blocks the guard, and a second fault can allocate a page table between the scan and the move back.

## Tests

In `kernel_bugs`: `referenced_huge_page_returns_to_a_range_with_a_page_table`, which hangs without the fix only on an affected kernel, as does `partial_discards::discarded_part_of_a_pinned_huge_page_stays_charged_until_its_split`.
The two unit tests in `guest_memory/livelock.rs` check the guards on any kernel.
`known_issue_a_move_reaches_a_pinned_huge_page_that_is_mapped_as_base_pages` observes the call that would spin, under a declared version.
