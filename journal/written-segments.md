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

RESULTS

## What did not help

- **A faster LZ4.** On 48,000 pages of the corpus, the accelerations 1, 2, 4 and 8 took 6.2, 5.5, 4.8 and 3.9 µs, for 2,033, 2,088, 2,178 and 2,339 bytes. Reusing its table gained nothing.
- **Timing 15 threads on a shared machine.** A thread that yields or is preempted holds up the turn, so those runs showed no effect of any change.

## Not built

- **Writing during an outage.** The client could do it without a credit, but would then ignore the host's limit on segments. It spills compressed records instead.
- **Freeing a staged huge page whole**, which would save its split and most of `madvise`. Linux before 7.2 [must split it for the move](kernel-bugs.md) anyway.
