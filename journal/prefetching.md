# Prefetching

## Problem

In the [full-host job](where-the-time-goes.md), waking up and reading took 12 times their limits. Three mechanisms overlapped: [readahead](readahead.md) after four sequential faults,
[windows of 64 pages](wake-up-prefetching.md) around clustered faults, and two detectors of a [read-only pass](kept-references.md). All restored on other threads, so each guess cost two handoffs
on cores that had none to spare. None knew whether its guesses were right, and a page that left again was decoded a second time.

## Design

The client never sees the use of a prefetched page. So each predictor leaves a sample of its guesses absent, and counts the faults on them.

| Predictor | Guess | Sample | Who restores |
|---|---|---|---|
| Run lengths | A restore ends at 1, 2, 3, 4, 6, 8, 12 ... 512 pages of a run. It skips the ends that 60% of runs get beyond, or 90% in a shortage | Some runs stop at every end | The fault's worker, up to 32 pages in one `UFFDIO_COPY`. Readahead workers take the rest, and a sliding window beyond 512 |
| Dense blocks | The 32 pages around a fault, during a wake-up | One block in 16 | The fault's worker |
| Working set | The pages that faults restored in two wake-ups. A fault on one queues up to eight chunks | 16 pages per wake-up. Below 70%, the set is learned again | Readahead workers |

`heuristics/tests.rs` runs all of it in simulated time.

## What each predictor gains

Faults of a Debian guest of 1 GiB, recorded without prefetching and replayed against the heuristics, with steps that take no time. The guest was fully evicted before each request.
A burst is 2,000 requests with new random keys, and a scan reads 312 MiB of files through the page cache. Cells are faults, and pages restored per page used.

| | Burst, 7,359 pages | Scan, 83,444 pages | Runs of 16 pages, faults per run |
|---|---|---|--:|
| No prefetching | 7,359, 1.00 | 83,444, 1.00 | 16 |
| The window of 64 pages at its third fault, as before | 3,179, **6.47** | 5,027, 1.27 | |
| The fixed ends of runs | 7,306, 1.00 | 37,669, 1.12 | 8.0 |
| With learned run lengths | 6,799, 1.03 | 16,719, 1.14 | 1.2 |
| With dense blocks, one in 24 sampled | 6,799, 1.03 | 9,744, 1.22 | 1.2 |
| With the working set, in the third request | 5,209, 1.09 | 803, 1.18 | |

The third scan repeats the first one's trace; two real scans shared 99% of their pages, and two bursts 36%. The thresholds were chosen on these traces.
Filling blocks from 35% or 25% of use instead of 45% leaves 7,921 or 7,329 faults of the scan, at 1.27. Following descending runs too gained nothing.

**The trade-off is the first burst.** The windows of `62eadae` halve its faults on idle cores, and bring back 6.5 times what it uses. Memory is the purpose of the pool, so they are gone.

A wrong guess costs its decoding and its memory until the policy finds it cold. After runs of 256 pages, scattered faults waste at most 12 MiB until the estimates follow, and a stale working set is replayed once.
The pages of a predicted write keep no stored copy, so a wrong one is compressed again.

## The full host, in small

16 VMs of 256 MiB on four shared cores of a loaded machine, with an overcommit of 1.25, which leaves each VM about the headroom that it has among 300. Single runs; the first read had 32 VMs at 1.4.
At full size, the clients had taken 70 µs per page in the wake-up and 87 in the read.

| Phase | Change | Client µs per restored page | Decodes per restored page |
|---|---|--:|--:|
| Wake | Runs restored by the fault's worker: 1.25 faults per run, and no page in vain | 16 | 1.0 |
| Read | Evicting behind a scan once memory is short | 62 | 1.9, and 238,000 faults on the disk |
| | Evicting once the scan has taken more than is left | 31 | 1.8 |
| | A worker that does not yield, and a reader that waits for it | 21 | 1.1 |

Waiting for the shortage was too late: by then the VM had sent records to the disk, and publication had the buffers that the copies needed.

With 24 VMs at 1.33 on the same cores, in one run each, `995ff74` woke in 3.2 s against 10.6 s for release 0.3.0, and read in 7.4 s against 16.5 s. The clients took 10.6 and 25.9 CPU-seconds, against 32 and 55.

At full size on 32 reserved cores, one run of a nearby commit woke in 6.0 s and read in 15.6 s, against 19.9 and 35.2 s in an earlier run of 0.3.0. The clients took 151 and 427 CPU-seconds.
The read still wrote 3 GiB to the disk, so it does not avoid the shortage there. That was not traced.

## Evicting behind a reader

A page that is decoded for a pass or for such a scan is also copied into a cache of 3 to 9 MiB, by its segment and index. The eviction still moves the page first and compares every byte, but takes the copy instead of decoding.
The cache is only an optimization, so a miss decodes again. In a pass over 2 GiB, 92% of the pages had a copy; the others came before the pass was detected.

A keyed hash would need no cache, but only a comparison of the bytes may decide that a page is unchanged.

## Huge pages

Medians of 128 chunks on Linux 7.3, on a loaded machine:

| Way to restore 2 MiB | µs |
|---|--:|
| `UFFDIO_COPY`, then `MADV_COLLAPSE` | 810 to 1,160, and 1,310 to 6,920 |
| Fill a new huge page, and move it | 170, and 2 |
| Replace resident base pages: stage them, fill a huge page, free the page table, move, free them | 610 to 760 |

A chunk that left as a huge page has no page table, and takes the second way from Linux 7.2 on: ahead of a sequence of 8 MiB that is no pass, or if the working set has seven eighths of it.

**A chunk that has had a base page is still collapsed.** The kernel splits a huge page that is moved onto a page table, even an empty one, and only `MADV_DONTNEED` on guest RAM frees that table. That call waits until another thread
has read its event, while the caller must hold the lock that keeps faults out of the chunk. The kernel then discards whatever is mapped there by that time, so an unseen `mmap` could lose new data. That is too much risk for 0.7 ms per collapse.

## Wrong guesses

- **"Copies make the second decode go away."** Only 21% of the pages found theirs. The evicting worker yielded its core every 60 µs, fell behind, and the readers overwrote the cache.
- **"Any block can be filled, and only empty ones need sampling."** Among scattered cold pages no block was a sample, so filling never stopped. A synthetic day lost its saving: 5,400 refaults restored 55,000 pages.
- **"A VM without its full allowance is short of memory."** Releasing a segment raises the demand for a moment, so a VM on an empty host lost pages behind its own scan.
- **"A fault in a window continues its sequence."** A guest's write took over the window of a pass, whose pages then came back without their stored copies.
- **"A bypassed chunk gets written."** A migration's destination only reads most of them, and 126 MiB of zero pages counted as resident. The end of a bypass now looks for them.

## A repeated request

`coldpool-sim wake-up` with real pages, a VM of 1 GiB and the C interface. **No idle machine was available**: these are single runs on eight cores that other jobs shared.

| Run, pages | Plain, ms | First, ms | Later, ms | Later / plain | Growth / touched |
|--:|--:|--:|--:|--:|--:|
| 4 | 18.4 | 330 | 297 | 16 | 1.01 |
| 256 | 9.9 | 167 | 126 | 13 | 1.02 |

On four quieter cores, runs of 4 took 786 ms with 6,679 faults at first, and 272 ms with 1,049 faults later.

**Twice the time of plain memory is out of reach.** Plain memory takes 0.4 to 0.8 µs per page here, about what the kernel needs to allocate one. The new tenth of each request is 655 runs of 4 pages, which nothing predicts.
At the 50 to 120 µs that each took, they alone cost 1.8 to 3.5 times the whole request.

With eight busy threads on four cores and a VM of 256 MiB, in two alternating runs, prefetching was faster than none, except for one first request:

| Run, pages | None: first, later, ms | Prefetching |
|--:|---|---|
| 4 | 216, 744; 512, 461 | 282, 84; 179, 227 |
| 256 | 454, 425; 953, 233 | 49, 73; 82, 83 |

## Real guests

Emulated Debian guests of 1 GiB were evicted and settled before each of three bursts and three scans, in turn. Both releases ran at once on a loaded machine, so the times are rough.

| | Unpooled, s | 0.3.0, s | Now, s | 0.3.0: MiB restored | Now |
|---|--:|---|---|---|---|
| Burst | 0.5 | 1.6, 3.9, 2.3 | 1.8, 3.0, 4.1 | 207, 105, 213 | 75, 34, 30 |
| Scan | 13 | 19.7, 22.8, 16.6 | 18.3, 27.6, 19.7 | 281, 402, 437 | 289, 367, 381 |

**The third scan was not replayed**: it had 10,166 faults, like the first. A chunk remembers only the previous wake-up that touched it, and here a burst came between two scans. The emulated guest also faults so slowly that one scan
probably counts as several wake-ups. A longer memory would learn the scan, but then replay it for each burst, which shares its files.

One such guest with 826 MiB evicted migrated in 8.6 s, against 6.8 s for an unpooled one, in one run each on four loaded cores. The source grew by 25 MiB, and took 11.9 CPU-seconds against 0.8.
Eight migrations of a busy guest between full hosts left no differing page.

## What stands in the way

- **A pass reads 0.6 GiB/s on four cores**, from the fast tier, and they are 40% idle. A profile puts about 3 µs per page under the VM's lock: two moves with their TLB flushes, the comparison, and freeing. That caps any number of cores near 1.3 GiB/s.
  The next step is to move compared pages into the worker's buffer and decode into them again, which saves freeing, allocating and zeroing. The worker's holds no longer hand the lock to a sleeping thread; the machine was too noisy to measure that.
- **Short runs are installed one call at a time under that lock**, so a replay does not scale beyond a few cores.
- **Alternating workloads need several working sets**, or a replay that stops when its own samples stay unused.
- The records of the working set take 0.01% of the memory in which faults occur, and are not counted against the allowance.

## The patterns and their limits

| Pattern | What is restored ahead |
|---|---|
| A run of consecutive pages | As far as most of the VM's runs have gone, and otherwise at most half of the run so far. Long runs get a window of up to 8 MiB, on several cores |
| A wake-up that uses most pages of each 128 KiB that it touches | The whole 128 KiB |
| A wake-up that repeats earlier ones | The pages that two wake-ups have needed, on several cores |
| Scattered or slow refaults | Nothing |

The client cannot see the use of a prefetched page, so it leaves a sample of each prediction absent and counts the faults on it. Prefetching needs no service, and stays within the allowance.
From Linux 7.2, a huge page that left whole returns whole ahead of a long run, or if the working set covers it.
