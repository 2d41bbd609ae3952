# Parallel faults

## Problem

One thread resolved all faults of a VM, and held the pager's lock while it decoded, decrypted and waited for the disk. There were three ways to restore
a page: for faults, for readahead, and for spilled pages in bulk.

## Design

There is one way: plan and reserve allowance under the lock, load without it, and map only the pages whose state is unchanged. The mapping stays under the lock.
Reading a discard event releases its caller at once, so a copy that ran outside the lock could land after the discard had returned.

| Who takes a fault | Verdict |
|---|---|
| A dispatcher hands it to a pool | Not built: every fault would pay for a second wake-up |
| Every worker blocks in `poll` or `read` | Not built: the kernel wakes all of them |
| **Every worker waits in one edge-triggered epoll set** | The kernel wakes the one that slept last, and that one resolves the fault |

A worker reads events before it maps its previous page. Otherwise one thread that faults again quickly would look like two, and two that alternate like one.
Faults on spilled pages do pay for a hand-over, to workers of their own, so that a hung disk can never occupy the last reader of the userfaultfd.
At first a read of several events started only one worker, and the test with four held disk reads hung.

## The lock

The first measurement showed no gain from more than four threads. The serial part of a fault (one `read`, one `UFFDIO_COPY` and the bookkeeping) was
estimated at 8 µs, a roofline of 125,000 faults/s. But the mutex parks a waiter almost at once, and waking a virtual core takes longer than the hold.

Commit `43029f6` selected variants through the environment. These are single runs of the `restore` row on 16 quiet cores with Linux 6.18, with blocks
of 16 pages, in a 1 GiB VM that held up to 600 MiB of files from `/usr` and was otherwise untouched. Similar variants differ by 20%.

| Variant | Random, faults/s: 1 / 4 / 16 threads | In order, MiB/s: 1 / 4 / 16 / 32 threads |
|---|---|---|
| None | 5,795 / 17,435 / 16,462 | 369 / 162 / 62 / 71 |
| No fair hand-over of the lock | 5,427 / 18,162 / 17,123 | 422 / 286 / 73 / 80 |
| That, and **polling the lock for 100 µs** | 7,133 / 25,276 / 30,321 | 497 / 343 / 87 / 120 |
| A: those, and **waking the guest after the unlock** | 7,926 / 28,700 / 42,145 | 539 / 332 / 105 / 142 |
| A, and copying instead of moving | 6,967 / 24,663 / 34,676 | 450 / 321 / 111 / 129 |
| A, and waiting 20 ms for a claimed step | 6,009 / 23,091 / 34,742 | 416 / 325 / 85 / 107 |
| That, and windows of at least 4 MiB | 6,159 / 24,089 / 35,429 | 407 / 351 / 89 / 80 |
| That, and copying | 7,154 / 23,118 / 32,778 | 370 / 296 / 124 / 75 |
| That, and **polling for events after close refaults** | 8,971 / 25,955 / 37,672 | 383 / 321 / 102 / 87 |

The bold ones stayed. So did the fair hand-over, without which a background loop retakes the lock before a parked fault worker has woken.
Mapping outside the lock would lift the roofline, but needs another way to order a copy against a discard. It was not built.

### Fewer workers, and a backlog

A profile with 16 readers showed the lock held for 27 µs per fault, not 8: 10 in `read`, 9 in `UFFDIO_COPY`, and the rest in bookkeeping. `read` is slow because it
waits for the kernel's `fault_pending_wqh` lock, which `UFFDIO_WAKE` holds while it wakes a thread on another virtual core. Every hold began with a read, and with one worker
per reader, each read returned one event.

A worker now reads only when no fault is queued. That needs fewer workers than readers. Commit `0d15bdf` selects the variants at run time. In thousands of faults/s, for 16 readers
of two mixed guests on 8 cores with Linux 7.3, without prefetching:

| Fault workers | 4 | 5 | 6 | 8 |
|---|---|---|---|---|
| A read in every hold | | 35, 39 | | 58 |
| A read only without a backlog | 79, 71, 70, 75 | 92, 66, 74 | 62, 75, 64, 66 | 59, 55, 50, 45, 41 |

The machine's speed drifted by a third between runs. `ff33910` reached 15 there. On 16 reserved cores with the whole corpus in one VM, **four** workers gave 73 and 59, six gave 64 and 54,
and eight gave 50 and 45. Three were 15% slower than four on the small machine. Waking another worker only if one is idle gained 5%, which is within the noise.

Four workers that each need 55 µs per fault have a roofline of 73,000 faults/s, and somewhat more with LZ4 bases ([results](fault-latency.md#results)). More workers would need the read and the copy outside the lock, and both order a restore against a discard.

### Prefetching for uniform faults

Wake-up prefetching cut those 16 readers to 29,000 reads/s: a window holds the lock for many short copies, and hardly any of its pages is read soon. Three faults in a chunk within a second
are chance at that rate. The table has faults / prefetched pages, in a simulation on a recorded guest's traces, and on 26,000 uniform reads of 120,000 pages. λ is the chunk's share of the VM's refaults.

| Rule | Key reads | Table scan | Uniform |
|---|---|---|---|
| No prefetching | 9,222 / 0 | 30,508 / 0 | 26,000 / 0 |
| 3 faults | 1,679 / 70,384 | 1,797 / 72,232 | 2,349 / 117,651 |
| 3 + 2λ faults | 1,989 / 65,908 | 1,995 / 69,957 | 24,679 / 9,622 |
| 2 + λ + 3√λ faults | 2,049 / 65,588 | 1,864 / 71,263 | 25,326 / 5,200 |
| **3 faults, while more than a fifth of the VM's refaults reach 3 + 2λ** | 1,679 / 70,384 | 1,797 / 72,232 | 26,000 / 0 |

The cost is a single reader that goes on to read most of a VM at random: with idle cores, prefetching gave it 1.5 to 3 reads per fault.

Many threads that read all of one sixteenth of a VM at random do form a cluster. For 16 and 32 threads on 256 MiB, on 8 cores, in single runs of each phase:

| Build | Reads/s, thousands | Median fault, ms | p99 at 20,000 reads/s, ms |
|---|---|---|---|
| `ff33910` | 12 to 16 | 1.0 to 2.6 | 1.7 to 3.7, below the rate |
| `f7d34b6`, which prefetches | 50 to 130 | 0.5 to 4.7 | 5.2 to 12.6 |
| **`ee45175`: no prefetching while all fault workers exist** | 23 to 50 | 0.2 to 0.6 | 2.6 to 10.5 |

Prefetching wins on throughput only because that load reads every page. The recorded guest uses a tenth to two fifths of them, so the faults go first. No build reaches a p99 of 2 ms there.
The machine's hypervisor took over 4 ms to back each fresh 2 MiB, and a copy probably pays that under the lock.

## Parallel readers

None of those variants helped 16 sequential readers. Two later changes did, in single runs on 8 cores with Linux 7.3 and blocks of at most 8 pages:

| Change | MiB/s: 1 / 2 / 4 / 8 / 16 / 32 threads |
|---|---|
| Zero pages stay mapped while readers run in parallel (512 MiB VM) | 580 / 649 / 477 / 289 / 199 / 255 |
| That, and a long reader waits up to 16 ms for a queued step (1 GiB VM) | 599 / 1,065 / 544 / 481 / 548 / 319 |

Unmapping a zero page is a move, whose TLB flush interrupts every running thread while the lock is held. And a reader that overtook the workers faulted
page by page, on fault workers at nice -20, which left the readahead workers even less time.

The suspected remainder was the end of an isolated VM's restore: once pages and segments together fill its allowance, readahead stops, and the control thread alone empties
one segment after another. A timeline of CPU samples confirmed that tail, but the cores were half idle before it too. For 16 readers of two settled mixed guests on 8 cores, in single runs:

| Change | MiB/s |
|---|--:|
| None | 138 |
| [Workers stay, and holes need no fault](readahead.md#workers-that-exited) | 310 to 375 |
| That, with windows four times as large | 285 |
| That, with four fault workers instead of eight | 519 |
| That, and no fair hand-over from readahead workers | 605 |
| **Six fault workers, no hand-over, and one hold per step** | 465 |
| **That, and segments are freed earlier for parallel readers** | 550 |
| That, and zero pages are unmapped before a segment is freed (dropped) | 554 |

One reader reaches 304 MiB/s there, and 53 before. It counts as a [pass](kept-references.md#the-read-only-pass), so it decodes every page twice.

Settling groups pages by similarity, so a step of 128 pages decodes nearly a block per page. With the allocation and the move, that is about 30 µs, a roofline of 1 GiB/s on these 8 cores. The goal of 3 GiB/s
would need restores in block order, across steps. The tail still takes a third of the time.

## A worker that starved the faults

The independent check found guests that waited for a paused service. A VM at its allowance had two idle workers. One exited and freed 320 KiB, which resumed the waiting faults and
ended the shortage. That backlog spent the memory on a new worker, so the faults waited again, with a new timer. The idle timeout and the time before a spill are both one second, so the VM never spilled.

A fault now keeps its first wait time, and an extra fault worker needs spare memory. Reading the code had suggested another cause, an unanswered request that is larger than the resident floor. That bug was real too.

## Stopping a VM

`SIGSTOP` and the freezer do not complete while a system call faults on an evicted page. In Linux 6.12, `handle_userfault` in `fs/userfaultfd.c` sleeps
interruptibly and returns `VM_FAULT_RETRY` as soon as a signal is pending. The thread can act on that signal only on its way to user space, so a fault
inside a system call is repeated at once, until the page arrives. The workers that would supply it belong to the same thread group and cgroup, and
have stopped.

With four threads in `pwrite`, 5 of 6 pauses stayed incomplete at `f7d34b6`, and the process used up to four cores meanwhile.
Only a handler outside both could end this, and a VM would then depend on another process. The VM continues correctly when it resumes.

No thread can be exempt: `do_signal_stop` marks every thread of the group, and `fault_signal_pending` ends a kernel fault only for a fatal signal.
[The exit helper](bugs/vhost-sent-zeros.md) is outside the group, but has neither the page table nor the keys, and poisoning the page would lose it.
The thread runs no code of the program meanwhile, so what fails is the report of the stop, and a core is wasted.

A prototype tried the outside handler on Linux 7.3, as a `CLONE_VM` process, which shares the page table and the keys. Four threads called `pwrite` on absent pages, and each stop had 0.5 s.

| Handler | Incomplete stops |
|---|--:|
| A thread | 60 of 60 |
| A `CLONE_VM` process | 0 of 60 |
| The same, with a lock that a thread of the VM holds now and then, as the pager's | 2 of 60 |
| The same, while it cannot supply the page, as when a fault waits for memory | 5 of 5 |

It was not adopted. A seccomp filter that the VM installed for all of its threads left that process unfiltered, with write access to all of the VM's memory, which would void QEMU's `-sandbox`.
The freezer would stop it too, since it is in the VM's cgroup. The last row is the case of the test, and has no fix: `fault_signal_pending` in `include/linux/sched/signal.h` is
`fatal_signal_pending(current) || (user_mode(regs) && signal_pending(current))`, so only the page, poison or death ends a fault in the kernel.

## First touches at random

`do_anonymous_page` in `mm/memory.c` hands every fault on an empty entry of a registered mapping to `handle_userfault`. It cannot tell an untouched page from an evicted one,
and registration covers whole mappings, of which a process has at most 65,530. So a first touch that readahead has not predicted costs a round trip, about 18 times
the kernel's own fault. A huge page pays that once per 2 MiB.

## A planted bug that escaped

On `d83221f`, the fault round missed `load-outlives-discard` of `tools/check-planted-bugs`, which an earlier run had caught. A whole discard must fit into the load of a page,
and the page must be read before it is written or discarded again. The random operations did that only by chance.

Each VM now has a thread that evicts a range, lets a second thread load it, and discards it 8 µs to 1 ms after a chosen access. It waits 3 ms before it reads the range, because a read maps zeros,
which would keep a late stale page out. Then it rewrites the range, to keep the memory pressure. It races at most a tenth of the page rate, and its reads do not count towards the end of a round.

The table has the plant on `696b44d`, with the tool's round and `--seed` from 1 up. Five rounds ran at a time on 2 cores each, or two on the same 10 cores. A round that missed took 49 to 73 s.

| Workload | Cores | Caught | Seconds to a catch: median | Maximum |
|---|--:|--:|--:|--:|
| Random operations | 2 | 4 of 10 | 28 | 45 |
| Random operations | 10 | 6 of 10 | 9 | 32 |
| **With the discard races** | 2 | 20 of 20 | 6 | 17 |
| **With the discard races** | 10 | 20 of 20 | 2 | 5 |

Without the plant, 10 of 10 seeds pass on 2 cores. The new thread costs some other coverage: two seeds on 10 cores had 57 rejected deliveries instead of 80, though a fifth more refaults.

### Which loads are raced

A temporary log counted the plans that finished with a discarded page, in one round each:

| VM size | Fault | Explicit restore | Readahead | Prefetch |
|---|--:|--:|--:|--:|
| 24 MiB | 25 | 8 | 0 | 0 |
| 64 MiB | 33 | 8 | 0 | 0 |
| 256 MiB | 17 | 6 | 14 | 0 |
| **256 MiB, and 384 random reads precede a prefetch race** | 18 | 9 | 8 | 1 |

The assumption that every round exercises readahead was wrong. Its worker takes 1 MiB, and all extra workers may take a 64th of the VM.
Prefetching stays rare: that last round prefetched only 9 windows. All four kinds share the check that the plant removes.

### Two wrong verdicts

The runs of the old workload also showed two errors of the harness. Both failed the round, but with a message that the tool rejects.

- The checker knew only a page's previous content. After a second discard or a store to one word, it did not recognize the discarded bytes. It now keeps their digest.
- One of the four rounds that the table counts as not caught on 10 cores reported a hang in the final read. After a wrong read, the checker stopped reading the history, and the VM blocked on the socket.
  Changing one word before the final read reproduced that message. The checker now closes the socket, and its verdict comes first.
