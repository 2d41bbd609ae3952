# Staging by `UFFDIO_MOVE`

## Problem

Between the moment when a page is copied for compression and the moment when it is freed, the guest may write to it. So may a device:
QEMU passes guest buffers to `O_DIRECT` and io_uring, and those writes do not go through the page tables. A write that is lost
there corrupts the guest silently.

## Options

- **Write-protect** the page with userfaultfd, copy and compare it, then free it with `MADV_DONTNEED`. This works from Linux 5.7.
- **Move** the page to a private staging area with `UFFDIO_MOVE`, and work on it there. This needs Linux 6.8.

Both were probed before the client was written, on Linux 7.3 in a 32-core VM.

| Concurrent writer | Write-protect | Move |
|---|---|---|
| Four threads | No loss | No loss |
| An io_uring read into a registered buffer | Lost, and the read reports success | `EBUSY`; the data is kept |
| 1,000 racing `O_DIRECT` reads | 66 lost | None lost; 45 times `EBUSY` |

| Thousand pages released per second, beside four spinning threads | Single pages | Runs of 16 | Runs of 512 |
|---|---|---|---|
| Write-protect | 13 | 162 | 725 |
| Move | 15 | 175 | 710 |
| Move, freeing the staging area 512 pages at a time | 28 | 294 | 950 |

Write protection passes every test with CPU writers, which is what makes it dangerous. It guards the page table entry, and a device that
pinned the page earlier never looks at that again. A move fails on a pinned page, and afterwards no new pin can reach the page without a fault.

Speed does not decide. Without the spinning threads, single pages move at 179,000 per second, which points to TLB shootdowns as the cost
of both options. So the client moves runs and frees in steps of 1 MiB.

## Choice

Move. A touch of a staged page moves it back and cancels that page alone. The tests in `crates/coldpool/tests/kernel/pinned_pages.rs` repeat both
device races against the client.

Staging is also the idle probe. Write tracking is far cheaper, at 1.1 µs for a touch against 43 µs for a staged page, but it misses reads, and
a page that is only read would be evicted and restored without end. The test kernel refuses userfaultfd's read-write protection, so that was not measured.

## What a move does not cover

| Case | Handling |
|---|---|
| Shared, file-backed or locked memory gives `EINVAL` | Such regions are refused by name. This rules out vhost-user. |
| A page that a `fork` once shared gives `EBUSY`, even after the child has exited | Regions get `MADV_DONTFORK`, and registration write-faults each populated page. |
| KSM pages cannot be moved | `coldpool run` never forwards `MADV_MERGEABLE`. |
| A move of part of a huge page with an extra reference can spin in the kernel (CVE-2026-99919; not reproduced here) | Huge pages move whole, or are split first. |
| A plain page reference is not a pin, and NFS takes those for `O_DIRECT` | The client stops evicting while such a file is open: see [direct-io.md](direct-io.md). |
| Freeing a staged page would raise a discard event in the client's own handler | The staging area has a second userfaultfd, without events. |

The price is the minimum kernel of 6.8, a staging mapping as large as each region, and private anonymous guest RAM only.

## A split can fail for a few milliseconds

In 1 of about 45 runs of the `storm` scenario, a VM with huge pages kept exactly 2 MiB after `evict_range` had returned. A loop reproduced it within seconds:
eight processes on each of three 4-core VMs (Linux 7.3) fill 256 huge pages, evict them, and check.

Temporary trace statements showed 91 failures in 717,824 huge pages. Each was the `MADV_COLD` that splits a huge page after its move; no move failed.
`MADV_COLD` only tries the folio's lock. Of 85 folios whose flags were read one attempt later, 69 were still locked. The split succeeded after about 2 ms
in the median and 11 ms at most, including the time of the split and of the trace. The holder was not identified. DAMON is the likely one: it was sampling physical
memory, which locks folios, and no huge page was migrated.

Two changes:

- The job splits a huge page in the same hold of the pager's lock as it moves it, so a part that fails never enters a batch and cannot be counted twice.
- It retries those parts when its queue is empty, after 1, 4, 16 and 64 ms. The control thread waits in `poll`, without the lock.

| Three runs each, alternating | Huge pages | Failed splits | Calls that left a huge page |
|---|---|---|---|
| Before | 1,680,128 | 226 | 221 of 6,563 |
| After | 1,387,008 | 5 | 0 of 5,418 |

The first change alone removes most failures, probably because the move waits for the folio's lock and the split now follows at once. The retry covers the rest.

A pinned huge page that is staged whole fails its move, and is skipped without a retry. If a batch covers only part of it, the split fails first, and
a pin cannot be told from a lock. That costs a job 85 ms of delays, however many pages are pinned. Idle tracking does not retry, since it probes the page again.
