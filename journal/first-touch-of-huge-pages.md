# The first touch of a huge page

## Problem

On Linux 6.18, 300 VMs filled 37.5 GiB in 8.4 s, against 1.4 s for plain memory. Two thirds of the cores were idle, and
[93% of the VMs](where-the-time-goes.md) had a client thread in uninterruptible sleep. On Linux 7.3, 48 VMs showed no such sleep, not even when the client was told that it ran on 6.18.

Kernel stacks on the real 6.18 gave the cause: 89 to 124 samples per run were in `__lru_add_drain_all` under `madvise_collapse`, and at most 52 anywhere else.
Before 7.2 [a huge page cannot be moved](kernel-bugs.md), so a first touch copied zeros and collapsed them. Each `MADV_COLLAPSE` first drains the
LRU batches of all cores, under one lock for the whole host. 19,200 chunks in 8.4 s are 0.44 ms each, one after another.

The [bypass](readahead.md#huge-pages) was meant to serve a booting guest, and hid this with one VM and one thread. But a VM has only one bypassed range, so a second writer's window ends that of the first.

## Options

| Option | Result |
|---|---|
| Leave the collapse to `khugepaged` | Not built. At its defaults it scans 16 MiB per 10 s for the whole host |
| Keep the chunk unregistered until the guest has faulted by itself | Not built. Inline unmapping and discards raise no event meanwhile, and it needs a timer |
| Unregister the chunk, populate it with `MADV_POPULATE_WRITE`, register it again | Not built. If unregistering fails, the fault worker waits for itself |
| **The same with the futex operation of `unshare_page`** | Chosen. It fails instead of waiting for the userfaultfd |

The three calls are in one hold of the lock, as the copy was. They split the mapping, which is safe from 6.17.

## Result

32 reserved EPYC cores, Linux 6.18, six alternating runs of `tools/full-host/run --vm-mib 128 --waves 1` on 1 GiB of `/usr/lib`. By mistake that fills 1.4 times the budget
without an eviction in between, so it measures a fill that ends in a shortage.

| | Half of the VMs, s | Last VM, s | VMs in uninterruptible sleep |
|---|---|---|---|
| Copy and collapse | 23.7 to 25.5, and once 34.6 | 29.4 to 31.2, and once 40.4 | 14% to 31% |
| Populate in a bypass | 12.5 to 18.6 | 25.9 to 29.1 | 0% |

The fill of the problem, 37.5 GiB without a shortage, is in [the main job](where-the-time-goes.md). Both later commits have many other changes too.

| | Last VM, s | Idle cores | VMs in uninterruptible sleep |
|---|---|---|---|
| Release 0.3.0 | 8.2 to 8.7 | 66% | 93% |
| `637ba50` | 2.1 and 2.3; 9.5 in the first run after the boot | 1% | |
| `6cceaa4`, alternating with 0.3.0 at 8.3 and 8.4 s, and 24.3 after the boot | 2.5 to 2.7 | 1% | 0% |
| Plain memory | 1.4 | | |

A second fill, which ends near the budget, took 4.1 and 4.4 s in `637ba50`, and 3.9 to 5.4 s in `6cceaa4`, against 8.3 to 9.2 s in 0.3.0.

## Base pages and several writers

QEMU preallocates with one thread per part of its RAM. Without huge pages there was no bypass, and under `run` each page took its own fault, since holes must stay holes.
The fault handler now begins the bypass itself, for each writer, and also for base pages after 128 of them in a row. It ends at the client's next report, so no worker has to wait for that.
A chunk of base pages qualifies as long as none of its pages is outside the region, so a writer whose bypass has ended gets the next at once.

QEMU's start with 2 GiB preallocated by two threads, as a multiple of the time without the pool. Medians of three, on a loaded machine:

| | Huge pages | Base pages |
|---|--:|--:|
| One bypass per VM, begun by a worker, for huge pages | 1.7 and 5.9 | 13.9 and 24.2 |
| One per writer, begun by its fault | 2.0 | 1.2 |

A bypass splits the mapping, and a raw `mremap` of the whole region then fails with `EFAULT`, as a test showed. So under `run`, only QEMU gets a bypass of base pages.

With huge pages the start takes 0.17 s without the pool, so most of the difference is the client's own start.

## What remains

- Linux 6.12, as in Debian 13, still copies and collapses: it can neither move a huge page nor split the mapping safely.
- A probe that finds a huge page hot collapses it too, on every kernel before 7.2. If each takes the 0.44 ms of this fill, a host has about 2,300 of those per second.
- In that shortage, a quarter to a third of the cores stay idle while over 70% of the VMs sleep. That was not traced.

## Before Linux 6.17

Before 6.17, a guest first touches huge pages at 1.5 GiB/s, against 11 GiB/s for plain memory
(`coldpool-sim bench --rows first-touch` of an earlier release on 32 AMD EPYC cores, with Linux 6.18 declared as 6.12.124).
Each such touch needs a collapse, and the kernel lets [those of all VMs take turns](first-touch-of-huge-pages.md), about 4.5 GiB/s per host.
Before 7.2, each probe of a huge page costs more too; [the journal](kernel-bugs.md) has figures.
