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

## Parallel readers

None of those variants helped 16 sequential readers. Two later changes did, in single runs on 8 cores with Linux 7.3 and blocks of at most 8 pages:

| Change | MiB/s: 1 / 2 / 4 / 8 / 16 / 32 threads |
|---|---|
| Zero pages stay mapped while readers run in parallel (512 MiB VM) | 580 / 649 / 477 / 289 / 199 / 255 |
| That, and a long reader waits up to 16 ms for a queued step (1 GiB VM) | 599 / 1,065 / 544 / 481 / 548 / 319 |

Unmapping a zero page is a move, whose TLB flush interrupts every running thread while the lock is held. And a reader that overtook the workers faulted
page by page, on fault workers at nice -20, which left the readahead workers even less time.

At 5 µs of decoding per page, 8 cores could restore 6 GiB/s. The suspected remainder is the end of an isolated VM's restore: once pages and segments
together fill its allowance, readahead stops, and the control thread alone empties one segment after another. A single reader never gets there, because
it counts as a [pass](kept-references.md#the-read-only-pass), but for that it decodes every page twice.

## Stopping a VM

`SIGSTOP` and the freezer do not complete while a system call faults on an evicted page. In Linux 6.12, `handle_userfault` in `fs/userfaultfd.c` sleeps
interruptibly and returns `VM_FAULT_RETRY` as soon as a signal is pending. The thread can act on that signal only on its way to user space, so a fault
inside a system call is repeated at once, until the page arrives. The workers that would supply it belong to the same thread group and cgroup, and
have stopped.

Only a handler outside both could end this, and a VM would then depend on another process. The VM continues correctly when it resumes.
