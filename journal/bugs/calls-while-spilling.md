# Calls of a VM that spills

## Problem

In the [independent check](../independent-check.md), a VM that spilled without pause took up to 51 s to unregister 192 MiB, and 26 s
for an eviction with a timeout of 2 s.

The first guess was that every hold of the pager's lock waits behind spill I/O. Timing each phase of the control thread showed
that most phases take under a second, and mainly wait for a core. The long calls had two other causes:

| Phase | Longest | Cause |
|---|--:|---|
| Handling one `Reclaim` | 27 s | It ran to its end, while evictions and the end of an unregistration waited for the control thread. The allowance fell only afterwards, so the guest could refill what each step had spilled. |
| One pass of a restore | 15 s | Each spilled page took its own direct read, under the lock, and then a wait for a core. |

## Options

| Option | Result |
|---|---|
| Lower the allowance to the target at once | Rejected: a VM whose pages turn out to be pinned would stop at its next fault. |
| Answer a `Reclaim` in part, and let the service ask again | Rejected: the service takes less than half for a refusal, and plans around the client for 500 ms. |
| **Spill 32 batches per turn of the event loop, and lower the allowance with each** | A slow turn takes about half a second. The returned bytes are reported together, in the answer. |
| Read neighbouring pages together | Not built: freed slots are reused, so neighbours lie all over the file. |
| **Sort up to 16,384 spilled pages by slot, and read up to 128 slots at a time without the lock** | The longest pass over the spilled pages of a running VM took 1.7 s. A page is mapped only if it still has the location that was read. |
| Let the caller of an eviction stop waiting at its timeout | Rejected: pages could leave RAM after the call, and its count would be wrong. |

## Result

The check's driver, with 12 VMs of 192 MiB and four guest threads each, under a budget of 1,400 MiB, on 8 AMD EPYC cores with Linux 7.3.
Two machines ran the builds alternately, four seeds each, for 160 or 200 s. Each figure is the longest call of one run, in seconds.

| Call | `1d82d46` | With both changes |
|---|---|---|
| Evict, with timeouts of up to 2 s | 3.5, 4.1, 4.2, 5.2, 6.4, 6.5, 6.7, 11.2 | 2.6, 2.7, 2.9, 2.9, 3.0, 3.0, 3.2, 3.2 |
| Unregister | 4.5, 5.9, 6.4, 7.0, 10.4, 21.4, 24.1, 26.6 | 2.0, 3.0, 3.0, 3.0, 3.1, 3.2, 3.6, 4.0 |

An unregistration of 3 s is mostly its wait for a larger allowance, which times out with `ENOMEM`.
Two runs of 300 s on `2a2242a` gave 2.6 and 3.6 s for evictions, and 3.1 and 3.4 s for unregistering.

## What remains

- A pass of the idle tracker and the spilling of a newly registered region still run to their end on the control thread.
- A fault reads and writes the spill file under the lock.
- In a file of several GiB whose slots are fully shuffled, the sorted pages are too far apart to share reads.
