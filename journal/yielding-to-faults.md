# Yielding to faults

## Problem

In a storm, the service's workers and the clients' control threads keep every core busy. A guest thread that wakes from a
fault then waits for the rest of a 3 ms time slice, although its page took 0.1 ms.

## Options

Commit `5c439f7` (lost) switched between them at run time. The figures are from the storm phase of the `latency` row: 200 VMs,
20,000 faults/s, on a quiet 32-core VM with Linux 6.18. Each cell has the p99 of three runs, in µs.

| Background work | Access, unpinned | From arrival, unpinned | Access, pinned | From arrival, pinned | Storm, GiB/s |
|---|---|---|---|---|---|
| Floor: yields, and the handler decodes nothing | 897, 465, 514 | 1,802, 1,270, 1,335 | 168, 160, 145 | 1,384, 1,163, 1,294 | 2.3 to 2.8 |
| Does not yield | 3,490, 3,375, 3,310 | 5,603, 5,276, 4,850 | 954, 1,032, 1,020 | 5,505, 5,472, 5,964 | 2.0 to 2.4 |
| **Calls `sched_yield` every 60 µs** | 860, 717, 762 | 1,655, 1,532, 1,663 | 498, 422, 444 | 2,023, 1,843, 1,794 | 2.2 to 2.7 |
| That, and the service's workers are `SCHED_IDLE` | 729, 643, 750 | 1,262, 1,180, 1,556 | 573, 471, 451 | 1,835, 1,139, 1,081 | 2.1 to 2.7 |

Yielding is what meets the 2 ms limit. It was expected to cost throughput, and did not.

`SCHED_IDLE` gains another 0.2 to 0.7 ms from arrival, but such a thread gets 0.3% of a core beside a busy guest. A host
that is short of both CPU and memory would stop compressing when it most needs to, so it was rejected. That starvation
follows from the scheduler's weights and was not measured. The clients' threads cannot use it in any case: they take the
lock that faults need.

A yield to a CPU-bound thread loses a whole slice. After one, the next yield is delayed by a quarter of the time lost, so
background work keeps a fifth of a core on a busy host.

The service's workers also ask for a 10 ms slice, which keeps their share of a core but lets waking guests preempt them.
[fault-latency.md](fault-latency.md#variants) has the figures.

