# An isolated VM writes its own fast segments

## Problem

The storms of [the main job](where-the-time-goes.md) took 0.7 of the time of release 0.3.0, and should take 0.4. A page was copied into a request, read from it by the service, encoded, written,
read back and compared. Each batch of 1,000 pages took two round trips, and [the event loop](event-loop-in-storms.md) handled each page. One large VM [evicted at 0.5 GiB/s](parallel-eviction.md).

## Design

The service answers a `RequestWriteCredit` with a codec, a size limit and a number of threads. The client encodes staged pages into a memfd, seals it, and then validates and commits it with the
same code as a segment from the service. `SegmentWritten` tells the service the size, and carries no descriptor. The service still encodes for sharing domains, for clients of 0.3.0 (`62eadae` encodes for all), and with the dense codec.

| Decision | Reason |
|---|---|
| A credit per segment remains | It brings the checks of the segment headroom and the descriptors, the bases and the codec, and bounds the VMs that encode at once. A VM that is short of memory skips the queue |
| The service gets only a claim | The allowance pays for the segment, so a false claim costs no other VM memory. A round fetches the file as after a restart, and skips it unless it has the claimed format, indexes and size |
| Validation reads the sealed file | Decoding each record right after its encoding would save an estimated 6%, but would not cover the writer and the tables |
| Bases are read with `pread` | With a mapping, a memory error in a base's index would kill every VM that evicts. 64 rows of the page table are kept around the latest match, and only one miss in 16 searches the other bases |
| The dense codec stays in the service | Its many small reads need mapped bases |
| A turn of the control thread takes up to 2,048 pages per thread | Messages are served between turns. Each step of 32 pages sets aside its worst case, so a segment fills by what the pages really take |
| Encoders use mappings that core dumps exclude | The heap would keep guest bytes |

The costs: the encoding and the fast segments are charged to the VM's cgroup, and a VM holds every base of its domain, so a paused one delays the end of a base that it does not refer to.

## Storms

`tools/full-host/run` on 32 reserved cores of AMD EPYC with Linux 6.18, in two sessions, each with runs of release 0.3.0. Cells have both storms, and one row is one run.
**The final setting, the changes of `9512fac` with four credits per core, was not run.** The target of 0.4 is missed: `9512fac` took 0.39 to 0.45 in the first storm and 0.41 to 0.44 in the second, depending on the run of 0.3.0.

| 300 VMs of 256 MiB | Last VM, s | Idle cores, % | CPU-s of the service | Of the clients | GiB after the second |
|---|---|---|---|---|--:|
| 0.3.0 | 11.2, 12.5 | 21, 26 | 159, 155 | 118, 135 | 15.8 |
| | 11.0, 12.5 | 22, 25 | 153, 157 | 118, 137 | 15.8 |
| | 12.9, 12.5 | 29, 26 | 160, 155 | 121, 137 | 15.8 |
| The service encodes, `6cceaa4`, earlier | 6.9, 8.6 | 8, 5 | 89, 130 | 114, 126 | 22.8 |
| The VM encodes, `9463659`, four credits per core | 5.3, 6.9 | 1, 0 | 1, 3 | 159, 211 | 22.0 |
| | 4.9, 8.3 | 1, 0 | 1, 8 | 149, 254 | 21.3 |
| `9512fac`, two credits per core | 4.9, 5.1 | 10, 10 | 1, 7 | 135, 138 | 23.7 |
| | 5.0, 5.5 | 8, 8 | 1, 8 | 141, 148 | 23.7 |
| With 1.25 credits per core | 5.6, 6.5 | 19, 15 | 1, 12 | 137, 162 | 24.3 |
| With LZ4's acceleration 2 | 5.0, 5.2 | 9, 8 | 1, 7 | 138, 141 | 24.2 |

- **The second storm used zstd** in `9463659`, because the host counted as short of memory. The codec now follows the available memory less what is spilled, which saves 70 to 110 CPU-s.
- **Larger turns, fewer scans of the descriptors and fewer credits** saved about 10% of the first storm's CPU time together; they were not timed apart.
- **The wrong guess was that fewer credits would pay through the caches.** They left cores idle, so the limit is four per core again.

| Other hosts, one run each | 0.3.0, s | `9512fac`, s | Idle cores of `9512fac`, % |
|---|---|---|---|
| 150 GiB | 18.3, 20.0, in an earlier session | 9.4, 10.7 | 7, 5 |
| 150 VMs at an overcommit of 2: storm, second fill, storm | 4.4, 11.1, 4.1 | 2.1, 4.4, 3.1 | 9, 5, 3 |
| 1,000 VMs of 64 MiB | | 5.1, 7.4 | 11, **31**; `9463659` had 3 and 6 |

The run at an overcommit of 2 and the one with 1.25 credits failed the job's check that 99% of all pages are in segments when the second storm ends. In a repetition of the first with 32 VMs, the second fill had moved
records to the disk, and 3% of the pages were still there or passing through RAM. In another, 2% were still resident three seconds later. Probably pages that return from the disk outside the range of an eviction are not all stored again; that was not traced, and 0.3.0 passes.
By the source there are three causes. The check runs while records outside the evicted range are still on their way back. `PressureReclaim::run_turn` forgets the returned pages whenever it sees a shortfall,
even one that a grant ends a moment later. And their job drops a batch that saves little. Returning records to a segment directly, instead of through guest RAM, would remove all three.

Of the samples of `9463659`, LZ4 took 26% to encode and 9% to decode, `pread` 11% (mostly of bases), splitting and freeing pages 9%, copies, hashes and comparisons 9%, and writing the segment 5%.
At 13.8 µs per page, the limit of 0.25 needs a codec that is twice as fast, and validation of base pages without two system calls each.

## One large VM

`tools/measure-large-vm.py` with 4 GiB on 16 of those cores. Phases are in ms of the control thread, from temporary timers. **The target of 1.5 GiB/s, or 2,670 ms, is missed.**

| Variant | GiB/s | Stage | Encode | Seal | Validate | Commit | CPU-s/GiB |
|---|--:|--:|--:|--:|--:|--:|--:|
| The service encodes, `6cceaa4` | 0.50 | | | | | | 6.1 |
| 15 threads, each waiting for the core's lock, `9463659` | 0.58 | | | | | | 5.2 |
| One waits at a time, and buffers are kept | 0.92 | 781 | 2,231 | 124 | 566 | 490 | 5.7 |
| That, writing through a mapping, `f6fcf4c` | 0.83 | 814 | 2,428 | 381 | 560 | 517 | 5.9 |
| Through a mapping, with 8 threads | 0.97 | 844 | 1,846 | 297 | 524 | 535 | 4.4 |

The tree has 8 threads and `pwrite`, which was not run. The wrong guess was that the inode's lock limits the encoding: in a loop of 8 writers, a mapping took 1.3 µs per page and `pwrite` 3, but the product gained nothing.
What does limit it was not traced; more threads make it slower. Staging and the commit take 1.3 s on the control thread alone, so they must overlap with the encoding, or split and free pages outside the lock.

On four shared cores, a VM of 512 GiB with very compressible pages was evicted in waves of 1 GiB without a refusal, at 451 MiB/s for its first 8 GiB and 454 for its last. It ended with 1,972 segments, close to the limit of 2,004 for
publication. Settling was kept out of that run. In another, it began after five minutes, took the CPU time from 3.3 to 8 s per GiB, and halved the rate; that run was stopped at 208 GiB.

## What did not help

- **A faster LZ4.** On 48,000 pages of the corpus, the accelerations 1, 2, 4 and 8 took 6.2, 5.5, 4.8 and 3.9 µs, for 2,033, 2,088, 2,178 and 2,339 bytes. Reusing its table gained nothing.
- **Timing 15 threads on a shared machine.** A thread that yields or is preempted holds up the turn, so those runs showed no effect of any change.

## Not built

- **Writing during an outage.** The client could do it without a credit, but would then ignore the host's limit on segments. It spills compressed records instead.
- **Freeing a staged huge page whole**, which would save its split and most of `madvise`. Linux before 7.2 [must split it for the move](kernel-bugs.md) anyway.
