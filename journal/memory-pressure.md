# Memory pressure

## Problem

At `ff33910` a VM at its allowance spilled at once. At a full budget under load, the pool was 3.5 to 5.4 times its compacted size while over
4 GiB were on disk, hot pages caused up to 27% of the faults, and spilled pages stayed on disk when memory returned.

## Design

[The manual](../docs/memory-pressure.md) has the order of the steps, and [the benchmarks](../docs/benchmarks.md#memory-pressure) the figures.
[Owned segments](owned-segments.md) and [unusable spill space](unusable-spill-space.md) have entries of their own.

| Decision | Why |
|---|---|
| Compression and spilling share one clock, which keeps a quarter of the resident pages staged (`22388ff`) | Only staging shows whether the guest uses a page |
| Compression starts at a watermark (`92b78fa`) | It began with a few hundred KiB left, its request took those, and every fault waited for the commit |
| Faults leave half of the watermark to the next request (`89ef97b`) | They took all that a commit freed, so batches shrank and their segments used up the descriptors |
| A fault takes that reserve after 250 ms (`d185c99`) | Reclaims took what each commit freed. A trace showed VMs that spilled after a wait of 1 s, beside 1 to 2 MiB of free allowance |

## Faults that wait

**The timeout of 20 s belonged to the VM.** A grant woke all waiting threads and restarted the timer, so a thread that lost the race for the memory waited
up to 32 s. Since `5756224` the waiting faults are queued again in their order, each with its own time; the same test then saw 20.2 and 21.5 s.
The wait for an owned segment to be freed has no timeout, because it needs neither the service nor the disk, and counts as soon as it lacks memory.

**Buffers could take the whole allowance.** A request stays charged until its answer. With a paused service, a small allowance then had no page left to spill,
and the VM stopped after 20 s. `743386d` keeps 1 MiB for the guest. It was found by reading, while looking for stalls of 5 to 10 s beside a paused service.
The guess that it caused those was wrong: they went on, because each resumed fault restarted the timer for spilling (`9a6cc3d`).

**An eviction returned with 256 KiB resident**, once. The first suspect was a batch of the pressure job, but jobs run in order. The size is that of a batch
that returns from the disk, and with 250 ms instead of 1 s before spilling, 2 of 4 storms failed in the same way. Returning pages pass through RAM, behind the
eviction's position. Holding them back would only move that moment past the call, so since `097beea` an explicit eviction waits for them and takes them.

## Results

All runs had 8 virtual cores and Linux 7.3. `longrun pressure --vms 100 --vm-mib 128`, one run per line:

| Build | Overcommit | Spilled, of the budget | Pool against a fresh one: mean, peak | Reservations against the invariant |
|---|--:|--:|--:|--:|
| `7c514a9` | 1.7 | 0.008% | 1.07, 1.12 | 1.08 |
| `918e5d6` | 1.7 | 0.0002% | 1.07, 1.13 | 1.08 |
| `097beea` | 1.4 | 0.022% | 1.13, 1.24 | 1.10 |
| `743386d`, tolerating 7% of garbage once less than 1/8 of the budget is available | 1.4 | **0.195%** | 1.12, 1.24 | 1.13 |
| `99b85ca` | 1.4 | 0.047% | 1.12, 1.21 | 1.07 |
| `d185c99` | 1.4 | 0.005% | 1.15, **1.27** | 1.14 |
| `918e5d6` | 1.4 | 0 | 1.14, **1.26** | 1.06 |
| `bb1392d` | 1.4 | 0 | 1.13, 1.248 | 1.14 |
| `bb1392d` | 1.4 | 0 | 1.14, 1.247 | 1.12 |
| `bb1392d` | 1.4 | 0 | 1.14, 1.242 | 1.12 |
| `bb1392d` | 1.7 | 0 | 1.08, 1.14 | 1.08 |

1.4 is the harder case: at the same load its hot sets are 44% of a VM instead of 28%, so each move of them kills a larger part of a smaller pool.
The peak misses the target of 1.25 in two runs, and meets it by less than 1% in those of `bb1392d`, which changed nothing in compaction's policy. The lower tolerance did not change it, and was dropped.
The roofline is 1.25: a move brings back 11.1% of each VM, a fifth of its evicted 55.5%, so even a pool without garbage reaches that ratio unless compaction works during the seconds of the move.

### Less garbage on a full host

Three more runs, of `e18d5c3`, all missed, with 1.256, 1.268 and 1.272: those of `bb1392d` had been luck, and one run had been too few to drop the lower tolerance.
`f50f967` switches it for a host with less than a quarter of its budget available, and also the delay before a scope is examined. Two runs each at 1.4, on ten machines:

| Tolerated garbage | Delay, ms | Pool, peak | Spilled, % of the budget |
|--:|--:|---|---|
| 14% | 100 | 1.245, 1.240 | 0, 0 |
| 10% | 300 | 1.234, 1.221 | 0.004, 0 |
| 7% | 300 | 1.254, 1.192 | 0, 0 |
| 7% | 100 | 1.237, 1.215 | 0.001, 0.034 |
| 4% | 300 | 1.203, 1.172 | 0.065, 0.052 |

`b35ea2c` tolerates 5% once less than an eighth is available. Other hosts keep 14%, because a lower tolerance copies more; how much more was not measured.

| Build | Overcommit | Runs | Pool, mean | Pool, peak | Spilled, % of the budget |
|---|--:|--:|---|---|---|
| `9749040` | 1.4 | 10 | 1.09 to 1.14 | 1.17 to 1.23 in eight, **1.256, 1.261** | At most 0.073 |
| `9749040` | 1.7 | 9 | 1.06 to 1.08 | 1.11 to 1.14 | At most 0.018 in eight, **0.20** |
| `f50f967`, at 14% and 300 ms | 1.7 | 6 | 1.06 to 1.08 | 1.12 to 1.15 | At most 0.008 |

If kept copies count as garbage, the peaks at 1.4 are 1.18 to 1.30, and three exceed 1.25. Neither tolerance meets both targets in every run, and the peak's target is at the roofline above.
Both runs that spilled over 0.1% had a lower tolerance, perhaps because rounds then compete with compression for the workers; that was not traced.
The lower one stays: it meets the peak's target in most runs, and 0.2% of this budget is 15 MiB.

## A spike

`longrun spike --vms 100 --vm-mib 128`, p99 in ms. Each VM holds the same 128 MiB, sampled in pieces of 2 MiB from the eight Debian 13 guests of the mixed corpus, with a
`base build --dense` of their image. `ff33910` has no bases, and `--domain-per-vm`. The builds did not alternate.

| Build | Service running | Service dead | Spilled, MiB: running, dead | Beside a disk of 200 IOPS (`slow-disk`) |
|---|---|---|---|---|
| `ff33910` | 5.2, 9.2, 4.9 | 2.6, 3.0, 2.8 | 3,500, 3,700 | 98, 98, 98 |
| `7c514a9` | 1.04 | 0.71 | 0, 1,100 | 0.38 |
| `918e5d6` | 2.61, 0.96, 0.92 | 2.57, 0.79, 0.68 | 0, 800 | 1.32, 0.45, 0.38 |

The first run in each column of `918e5d6` fell into the same five minutes, in which one VM on an idle host also had 1.04 ms instead of 0.38.
The hypervisor's other tenants are the probable cause. `slow-disk` has synthetic pages and no base.

In a profile at `7c514a9` no fault waited for memory, and the handler's own p99 was about 0.5 ms. The cores spent 27% on faults, 18% on guests, 15% on the service's workers
and 14% on control threads. The floor is the 0.38 ms of an idle host, and the rest is the wait for a core.

Synthetic pages without a base gave 4.0 and 1.9 ms. The workers' priority boost had reset their long time slice; with the slice (`e34870f`) one run gave 1.7 ms, which is within
that spread. A long slice for control threads gave 1.5 ms with and without it, but [costs latency on a busy host](fault-latency.md#variants).

## Overload in a domain that shares pages

32 VMs of 256 MiB share one domain and a budget of 4 GiB. With an idle threshold of 3 s and 190,000 accesses per second, 30% of them writes, they saturate the cores.
After a minute the VMs reach 204 segments, their publications are refused, and they spill. Commit `092ad66` selects the variants through the environment. One run of 90 s each:

| Variant | Spilled at the end, MiB | Pool against its size 40 s later | Rewritten, MiB |
|---|--:|--:|--:|
| None (two runs) | 717, 1,050 | 1.44, 1.49 | 437, 437 |
| Holders answer at a higher priority | 1,165 | 1.52 | 490 |
| Merges come before garbage | 856 | 1.52 | 896 |
| That, and control threads at a higher priority under pressure | 911 | 1.54 | 930 |
| Only segments with more than the mean garbage | 1,480 | 1.58 | 246 |
| That, merges first and for one VM at a time, and twice the watermark | 911 | 1.45 | 809 |
| Merges first and for one VM at a time, and a segment per batch | 663 | 1.45 | 565 |
| Segments with few holders first | 958 | 1.53 | 875 |
| That, and a working reserve of 1/32 | 7 | 1.29 | 1,670 |
| None, at `918e5d6`, which served a fifth more faults | 1,703 | 1.53 | 704 |

Priority was the first guess, and the order of the segments the second. Both were wrong: the limit is the reserve. A round copies about 8 MiB, and takes about 1 s on saturated cores
(0.08 s on idle ones), because it waits twice for the slowest holder. That is 5 to 10 MiB/s, while the guests publish 15 to 25 MiB/s in segments of 0.25 MiB, each of which must be merged once.

The larger reserve was rejected, since it would take 2.3% of every host's budget for an overload. Borrowing it only while garbage is high was not built.

The smallest reserve, of 8 MiB, has a related limit. On a full host, a dense round can lack the memory for its output, and a merge for its second source. `compact` then did not end,
and VMs stayed at 204 segments. `918e5d6` serves requests first, and merges old segments while they cannot be recompressed. That it cures the problem has not been shown.

## The service's size

The goal was fewer lines and half the constants. `crates/coldpool-service/src` had 6,723 lines and 89 named constants outside tests at `ff33910`, and has 10,436 and 80 at `918e5d6`.
[The service's core](service-core.md#the-cost) says why.
