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

## What remains

- Linux 6.12, as in Debian 13, still copies and collapses: it can neither move a huge page nor split the mapping safely.
- A probe that finds a huge page hot collapses it too, on every kernel before 7.2. If each takes the 0.44 ms of this fill, a host has about 2,300 of those per second.
- Several bypassed ranges per VM would save the remaining round trip per chunk.
- In that shortage, a quarter to a third of the cores stay idle while over 70% of the VMs sleep. That was not traced.
