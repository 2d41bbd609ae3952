# Readahead

## Problem

A fault costs a round trip between two threads, 45 µs or more when they are on different cores. A guest that reads its
evicted memory in order, or touches fresh memory as it boots, therefore ran at under 90 MiB/s. zram restores 400 to
500 MiB/s in the faulting thread, and plain memory is first touched at 1.2 GiB/s.

## Window against waste

After four consecutive faults, workers map the pages ahead. The window grows with the length of the run, so at most
half of what a run brings in is unused. Commit `1d7ffa7` (lost) took the window and the worker count from the environment.

Restore speeds are medians of three guests from the `restore` row, in two runs on a busy 14-core VM, with 4 workers.
The last columns give the pages in RAM per page read, for runs of a fixed length with gaps between them.

| Largest window | First pass, MiB/s | Settled, MiB/s | Runs of 16 pages | 256 | 4,096 |
|---|--:|--:|--:|--:|--:|
| None | 88, 79 | 68, 69 | 1.00 | 1.00 | 1.00 |
| 256 KiB | 278, 250 | 190, 191 | 1.66 | 1.13 | 1.01 |
| 1 MiB | 478, 478 | 349, 378 | 1.68 | 1.65 | 1.04 |
| **8 MiB** | 824, 1,035 | 652, 755 | 1.73 | 1.63 | 1.46 |

The waste is temporary, since the idle tracker evicts the unused pages again, and readahead stops when the allowance is
short. Scattered faults cause none.

On an 8-core VM, three runs each:

| Workers, window | First pass, MiB/s | Settled, MiB/s |
|---|--:|--:|
| 4, 8 MiB | 931, 832, 903 | 866, 767, 812 |
| **8, 8 MiB** | 1,273, 1,071, 1,057 | 1,047, 855, 1,000 |
| 8, 16 MiB | 1,028, 1,242, 1,142 | 834, 1,171, 1,047 |

## Making the workers scale

At first the workers decoded in parallel but called `UFFDIO_COPY` under the pager's lock, which allocates the pages, and
the fault thread raced them page by page. Now a worker allocates its buffer without the lock and moves it into the
region, and a fault on a page that a worker has claimed waits for it. The two changes were timed together, on a quiet
32-core VM: restoring went from 741-795 to 1,164-1,215 MiB/s after the first pass, and from 576-693 to 710-950 when
settled. First touch went from 0.67-0.72 of plain memory's speed to 1.09-1.27.

Waiting had a bug. The fault thread resolved a waiting fault after a millisecond even if the worker had served it, and
so restored a page that the caller had evicted again meanwhile. Up to three of the tests that count evicted pages failed
in every run. A deferred fault is now only woken; the guest faults again if it still needs the page.

## Huge pages

A first write to an untouched 2 MiB chunk gets a huge page, as it would without the client: the fault thread zeroes one in a
mapping of its own and moves it in. For a booting guest that is too slow, since plain memory runs at 15 to 27 GiB/s.

The first figures misled. Under a hypervisor, free memory may have no host pages, which slows plain memory to 4 GiB/s, and
parallel workers then seemed to beat it (1.76). The benchmark now frees 2 GiB just before each run. Medians of five, against plain memory:

| Ahead of the guest | Ratio | Limit |
|---|--:|---|
| Four workers zero huge pages and move them in: `8adcc56` (lost) | 0.26 to 0.63 | Each move flushes the TLB of every thread, under the pager's lock |
| One worker unregisters a chunk, populates it and registers it again: `e8346b9` (lost) | 0.26 to 0.36 | Worker and guest probably wake each other for every chunk |
| **One worker unregisters up to 64 MiB, and the guest takes ordinary faults** | 0.74 | One round trip per window |

The last also allocates nothing in advance. Its risk is that a page which left RAM while unregistered would read as zeros, so the
one function that stages pages registers the range again first. The chunks are charged in full until then, or until the worker
has been idle for 50 ms.

An independent review found four more gaps, all from discards or from a region that was replaced. The worst is in Linux before 6.17,
where a discard skips the part of a mapping that was split off while it waited for its event, so those kernels get no bypass.

A read gets the small zero page. The huge zero page would be the exact equivalent, but `UFFDIO_MOVE` maps a wrong frame
for it on kernels without "mm/huge_memory: fix use of NULL folio in move_pages_huge_pmd()". For the same reason the
client splits a huge zero page that the region had before registration, before it stages it.

## Workers that exited

At `7c514a9`, a VM refilled discarded memory at 2 MiB/s, and the `latency` row never finished its storm. No test noticed, since the bytes were right. Three defects combined:

- A woken worker exited if another had taken its step. One run of the `restore` row started over 9,000 threads.
- Each fault on a hole that must not be filled reopened the window. The next fault then waited for a worker, which could only give the step back.
- A worker that had ended such a wait went to sleep without waking the guest, so the wait ran to its timeout.

Chunks that were populated before their registration also counted as discarded, so each hole in them took a fault. That is now so only under `coldpool run`.

Speculation also outlived an explicit eviction, and brought back up to 112 pages after it had returned. Such an eviction now cancels the queued steps and windows, and the plans that are being loaded.

## What remains

zstd takes about 5 µs per page and settled pages decode 2 to 3 blocks for each block's worth of pages
([similar-pages.md](similar-pages.md)), so 8 workers could restore about 2 GiB/s. They reach half of that. The rest is
page allocation, the TLB flush of each move, and the ramp-up after each hole in guest memory. Compaction also took
most cores during a restore, to copy pages that were about to die; it now [waits for a pause](compaction-policy.md).

Commit `ca6e4e1` (lost) took the step size, the window and the time that a fault waits for a step from the environment. With three guests on
8 cores, settled pages came back at 765 to 942 MiB/s with the defaults, at 718 with steps of 64 pages, and at 854 to 943 with 256.
Steps of 256 pages with a 16 MiB window and an 8 ms wait reached 976 and 1,142. That doubles the waste and the buffers, and lets a fault take 8 ms.


## Steps that outlived their reader

Up to `56fd115`, the test of one scan failed in 2 of 132 runs on a loaded machine: about 310 cold pages stayed in RAM for minutes. The first guesses were the
backoff of the idle period and a starved fine probe. A trace of every chunk showed instead that the pages did leave, and returned within two seconds in nine runs, with no access to them.

No readahead worker had fitted in the VM's memory during the scan, so the streams kept their windows. After the idle eviction a worker fitted, and the next fault, on a probed hot page, started it.
The chunk was then too fragmented for a coarse probe. `c08c392` empties the windows when no worker can start. Cancelling them at each idle eviction, as an explicit one does, would have
missed evictions under pressure, and would have ended the streams of a guest that is reading elsewhere.
With 16 tests at once on 8 cores, the old program failed 4 of 320 runs, and the new one none.
