# What one fault costs the client

## Problem

On a host with 300 VMs and 200,000 faults/s, a fault cost the client 94 µs of CPU time, as in release 0.3.0. The target was 0.7 of that, and a p99 of 2 ms from arrival with 1,000 VMs.
**Neither is met**: the cost is 0.87 to 0.90 of 0.3.0's, and that p99 was last measured at 5.8 to 6.3 ms, before most of the changes below.

## System calls

Calls of the fault worker per fault, from `strace`, for faults that are 1 ms apart. Each has one context switch, and none allocates.

| Fault | 0.3.0 | Now | Floor |
|---|--:|--:|--:|
| First write to a base page | 7 | 3 | 3: `epoll_wait`, `read`, `UFFDIO_COPY` |
| Probe | 4 | 3 | 3, with `UFFDIO_MOVE` |
| Read of a settled page | 6.7 | 5.5 | 4, with one `pread` |
| Write to a settled page | 8.6 | 5.3 | 4 |

A blocking `read` would save one more, but it releases a discard before the lock is held.

## Where the time goes

The guess was system calls, spinning and wake-ups. A profile of `bd64720`, on 32 reserved EPYC cores with Linux 6.18, showed that **cold caches and a cold branch predictor** cost more.
Each VM has its own addresses, and its worker runs once in 1.5 ms. A function of ten instructions took 0.3 to 1 µs.

| Part | Share of 94 µs |
|---|--:|
| Decoding, and its copies of pages | 32% |
| The page table, the allowance, the policy and the heuristics | 26% |
| `pread` | 12% |
| The reader's lookups and checksums | 7% |
| Sleeping and waking | 8% |
| `UFFDIO_COPY` and `read` | 7% |
| Others | 8% |

Without decoding, a fault executes about 10,000 instructions in the client, from about 60 pages of code. With warm caches, 16 threads of one VM cost 59 µs per fault, the wait for the lock included.

## Each change

On those reserved cores, variants were switched at run time within one fleet, and alternated with 0.3.0. The cells have three runs.

| Variant | 300 VMs: CPU, µs | p99 from arrival, ms | 1,000 VMs: CPU, µs | p99 from arrival, ms |
|---|---|---|---|---|
| 0.3.0 | 95, 93, 93 | 3.8, 4.5, 4.5 | 100, 98, 101 | 8.9, 5.3, 6.9 |
| Before | 97, 96, 97 | 7.5, 4.9, 6.9 | 101, 102, 102 | 11.6, 7.5, 7.5 |
| **Polling, an early read and more workers only in a burst; a lock is polled for less time after each timeout** (`bd64720`) | 94, 94, 94 | 2.7, 2.4, 2.7 | 98, 98, 97 | 5.8, 6.3, 5.8 |
| That, and no polling for events at all | 94, 94, 95 | 2.4, 2.7, 2.7 | | |
| That, and **one report per second** (`476ce7c` does so under steady small changes) | 93, 96, 93 | 2.2, 2.4, 2.7 | | |
| That, and no erasing of the stack | 92, 92, 92 | 2.4, 2.2, 2.4 | | |
| That, and a mapped group table | 93, 93, 94 | 2.4, 2.4, 2.2 | | |
| That, and mapped segments | 94, 91, 90 | 3.2, 2.7, 3.2 | | |
| Rare reports, no erasing, a mapped table and the four without a gain below | 92, 90, 91 | 2.2, 1.9, 1.9 | 92, 92, 91 | 3.8, 3.4, 4.1 |

With 1,000 VMs, rare reports took the control thread from 4.6 to 1.9 µs per fault. Reading one entry of the table instead of 64, reusing the same slots of the page cache,
prefetching the decoder's buffers and waiting without a timeout each gained nothing. Nor did it matter whether the decoder loads its tables in advance.

The later changes were measured on four loaded cores with Linux 7.3, with 16 to 60 VMs. Each figure is the median ratio to 0.3.0 of 11 to 50 alternating runs, and varies by about 0.03.

| Build | CPU time per fault |
|---|--:|
| Thin LTO (`4793e17`), with one codegen unit. Cargo had linked the C library without LTO, because it was also an rlib | 0.91 |
| **Fat LTO** (`fb2ad0a`), with one codegen unit, in the same runs | 0.86 |
| Fat LTO, and prefetching the client's state at each wake-up | 0.81 to 0.84, against 0.84 |
| Fat LTO, and prefetching the page's entry, chunk and history | 0.86, against 0.84 |
| A later tree, with one codegen unit and **with 16** | 0.87, and 0.89 to 0.90 |

Those builds also read without updating the access time (`e06b28a`), which had been 2% of the profile. The C library's `pread` (1%), the repeated scans of the table of sequences (`4288773`) and
the scan before a probed page returns (`504ebf4`) were removed without a measurement of their own.

## Sixteen threads of one VM

The target was 1.5 times the faults per second of 0.3.0. It is **not met**. On 16 of the reserved cores, at `bd64720`:

| Client | Thousands of faults/s | CPU per fault, µs |
|---|---|--:|
| 0.3.0 | 65, 69, 67 | 60 |
| 1 shard | 68, 67, 69 | 59 |
| 2 shards | 54, 51, 49 | 109 |
| 4 shards | 43, 41, 40 | 103 |
| 8 shards | 42, 41, 40 | 110 |

One shard keeps its four workers busy. With several, a third of the time went to polling locks. A worker that had not got the core's lock within 5 µs dropped its shard, took the core's lock,
and waited for the shard with it, which stopped all others. `576b49d` retries in the other order instead. It could not be measured on idle cores, so **the default stays one shard**.

## One later run on reserved cores

`tools/full-host` ran once with all of these changes, without 0.3.0 beside it.

| Load | Client CPU per fault, µs | Result |
|---|--:|---|
| 20,000 reads/s | | p99 of 0.47 ms from arrival, and 0.56 ms across a restart |
| 200,000 reads/s, with 7% of steal time | 87 | p99 of 11.6 ms from arrival |
| 16 threads of one VM, one shard | 64 | About 61,000 reads/s |

## What stands in the way

- Decoding and `pread` alone are 44% of a fault, so 0.7 needs the rest to be halved. Profile-guided layout might do that, but needs a recorded profile in each build.
- Scattered faults keep the table of sequences full, and each scans its 7 KiB several times, under the lock. A compact index of positions would avoid that.
- A fault takes the core's lock twice even with several shards. The hold that only ends a fault could do without it.
- Next, measure 1, 4 and 8 shards with 4 to 12 workers on 16 idle cores, and the p99 with 1,000 VMs again.
