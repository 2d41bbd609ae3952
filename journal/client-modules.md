# The client's modules and shards

## Problem

One struct, `Pager`, held the client's state in 38 fields. Its methods were in 24 files, 18 of which formed an import cycle. Policy could be tested only
against a kernel and a real clock. One lock and one userfaultfd served a VM of any size. Each compaction scanned the whole page table, so eviction was quadratic,
and an 8-bit segment slot ended it at 80 GiB. The model check ran a hand-written copy of the locking code.

## Modules

`9269d8e` and `d231270` replaced it by [modules with private state](../docs/architecture.md#the-clients-modules).

| Decision | Alternative | Reason |
|---|---|---|
| A test parses the source, and fails on cycles between files, on imports from above, and on I/O or a clock in `core` | A crate for each module, or clippy's `disallowed-methods` | Neither sees a cycle inside a module. The test found a new one within the hour. It matches names, so a call through a trait object escapes it |
| Shards queue events, and the lock's guard routes them and wakes threads when it is dropped | Each caller wakes | A forgotten wake-up was a possible bug at every call |
| Loads, buffers, pending restores and exemptions are a `Reservation`, which counts until it is dropped | Paired additions and subtractions | No error path can leak one. Borrowed bytes, the excess credit and the reserves are limits and not usage, so they stay private fields |
| Usage counters are atomic, but reservations are made under the core's lock | Compare-and-swap | A fault that finds no memory must join the waiters in the same step |

Publication, admission and the handling of messages are still in `runtime/control`, where they read the clock and send on the socket. Their deadlines are
collected in one list, not in a timer table. Of the session, only the schedule of reconnections is in `core`.

## Large VMs

`abe6b2b` added a set of chunks for each segment and for each kind of page, and slots of 11 bits. One VM of 128 GiB was filled with very compressible pages and evicted in
waves of 1 GiB. The run ended at its timeout of 1,000 s. It shared six cores with builds, at a load average of 80 to 200, so only the CPU time says much.

| Evicted, GiB | 8 | 24 | 40 | 56 | 72 | 88 | 104 |
|---|--:|--:|--:|--:|--:|--:|--:|
| CPU s per GiB in the last 8, of the service and the VM | 6.7 | 5.9 | 7.5 | 6.9 | 6.8 | 9.8 | 6.1 |

In another run, 0.3.0 took eight times as long per GiB at 80 GiB as at 8, and stopped there. No wave was refused now, and the VM ended with 344 segments.
After a rollback, 0.3.0 refused its connection but kept its allowance of 15,981 MiB charged, and the VM read its pages correctly. It rejoined the new service in 2 s.

Since `87ce9fd`, a VM whose first region exceeds 8 GiB has stripes of 8 GiB even with one shard. They share a userfaultfd, so the region stays one mapping. A split or a merge then copies one stripe's
tables, and a release or a discard takes the lock once per stripe. Two holds still grow with the size: registering populated memory, and `munmap` of a region, which is a single call under the lock.
A large region that follows a small first one is not striped either.

## The fault path

A fault on a pooled page allocates nothing, which a test checks. If no other fault is outstanding, `UFFDIO_COPY` wakes the thread, which saves a system call.
Otherwise the wake-up follows the unlock, since the woken thread can preempt the holder.

## Shards

With `COLDPOOL_SHARDS` above 1, aligned stripes of a region go to the shards in turn (`26c1eb0`). Each shard has a userfaultfd and a lock.
Threads read a VM of 768 MiB at random for 1.5 s, right after its eviction. These are medians of three alternating runs on six cores, at a load average of 105 to 150.
The CPU time includes the guest's threads. The step from 0.3.0 includes the new segment format, which may explain all of it.

| Client | 1 thread: faults/s | CPU µs per fault | 16 threads: faults/s | CPU µs per fault |
|---|--:|--:|--:|--:|
| 0.3.0 | 12,900 | 77 | 28,100 | 106 |
| 1 shard | 20,700 | 46 | 35,700 | 88 |
| 4 shards | 17,700 | 45 | 29,600 | 89 |

Four shards cost no more CPU time, and gained nothing: six busy cores are the limit before the lock is. The ranges overlap (30,400 to 43,600 against 26,100 to 39,900).
So **the default is one shard**, also after [a measurement on idle cores](fault-cost.md#sixteen-threads-of-one-vm). Stripes also split the region's mapping, and a raw `mremap` cannot move
several mappings with userfaultfds at once.

With four shards, that made nine tests of `remapping` fail or hang. None of the hangs was the client's: after the `EFAULT`, the test waited for an event or an abort that only a successful call causes.
Those tests now ask for one shard, and 242 tests of `run`, all but the QEMU and KVM groups, pass with four. `spilling_skips_damaged_staged_pages` assumes one staging area. CI runs `promises` with one shard and with four.

## Checking the real locks

`src/model` runs the fault workers, the disk worker, the core and two shards under shuttle, on real userfaultfds. Only the waits and the guest's events are simulated.
The control and spill threads are replaced by steps on single pages, which call the real shard. Unlike the copy that it replaces, the check samples
schedules (600 per run) and does not enumerate them. It assumes sequential consistency.

`tools/check-planted-bugs` plants 22 bugs for it, and it finds all. At first it missed four:

| Missed | Added |
|---|---|
| The usage counters are read in the wrong order; a reservation ends before its page is charged | A thread that compares the footprint with the mapped pages. The window was too short for a second fault to overrun the allowance in it |
| A spill write ignores its ticket; a spill location is reused | Long pauses during a write, and between a load's plan and its end |

Of the 19 bugs of the old model, 16 are among these. A skipped validation is planted for the fault harness. A skipped checksum and a fault that is dropped
after `EAGAIN` have no plant, since the new model neither corrupts segments nor makes the kernel busy.
