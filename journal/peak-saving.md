# The saving at the peak

## Problem

[The policy](reclaim-policy.md#on-processes) evicted 0.99 of the oracle's pages on small VMs, and saved 0.32 of its bytes. No day with a large VM had a valid run.
The targets are 0.80 of the oracle's saving at the 95th percentile of memory and 0.90 on average. T is the idle threshold.

## Where the bytes were

`coldpool-sim day` now divides memory by what it holds. Cells are means, in percent of the guests' size, and each row is a single run with real pages and no base.

| Build and day | In RAM (oracle) | Fast tier | Other segments | Clients | Page tables | Service | Evicted / stored (oracle) |
|---|--:|--:|--:|--:|--:|--:|--:|
| `62eadae`; seed 1, 1 GiB, T of 2 s, on 4 cores with 35% of steal | 66.2 (40.4) | **23.6** | 0.9 | 0.8 | 0.3 | 1.1 | **1.38** (3.15) |
| The same with `--settle-after 10s`; seed 2, 4 GiB, T of 4 s | 52.7 (40.2) | 2.9 | 15.4 | 0.6 | 0.3 | 0.9 | 2.58 (2.43) |
| This entry's changes; seed 101, 24 GiB, T of 4 s | **68.1** (40.0) | 1.4 | 8.6 | 0.4 | 0.1 | 0.2 | 3.20 (2.58) |

Settling in the VM's time (`80b0323`) and less garbage (`8cbea1d`) closed the gap in bytes: an evicted page now takes less than the oracle's. Metadata is under 2%.
**What remains is pages that stay in RAM, and all of them belong to VMs that have spent their objective.**

## Results

On 32 reserved cores of AMD EPYC with Linux 6.18, itself a virtual machine. Six days and their controls ran at once, and kept two thirds of the cores busy. The build was `9463659` with the changes up to
`93f6ec2`, and a few counters. Each day is `--threshold 4s --start 13h --length 2h --warm-up 2h`, so the objective is 60%. No rule was tuned on these seeds. Every byte was correct.

| Day | VMs | Saving / oracle: p95, mean | Evicted / oracle: p95, mean | Stall, %: by the guests, by `status` | The guests' worst 30 T |
|---|---|--:|--:|--:|--:|
| Seed 101 | **Host of 24 GiB** | **0.56, 0.58** | 0.51, 0.53 | 26.5, 24.8 | 73.7 |
| | 16 GiB, 53% cold | **0.15, 0.19** | 0.16, 0.19 | 58.9, 56.8 | 60.1 |
| | 4 GiB, 94% cold | 1.31, 1.26 | 1.05, 1.01 | 54.1, 58.3 | 55.4 |
| | 2 of 1 GiB | 1.08, 1.06 | 1.00, 0.98 | 64.7, 54.3 | 73.7 |
| | 4 of 256 MiB | 0.96, 0.99 | 1.01, 1.01 | 17.1, 14.5 | 23.9 |
| | 16 of 64 MiB | 0.99, 1.00 | 0.98, 0.99 | 4.4, 3.6 | 6.5 |
| Seed 102 | **Host of 6 GiB** | **0.77, 0.75** | 0.72, 0.69 | 14.5, 14.3 | 53.5 |
| | 4 GiB, 49% cold | 0.47, 0.46 | 0.41, 0.41 | 47.0, 53.6 | 47.9 |
| | The 11 others, by size | 1.04 to 1.14 | 1.01 to 1.06 | | 53.5 |
| | Release 0.3.0 | 0.31, 0.30 | 0.37, 0.35 | 9.3, 2.5 | 25.4 |
| | `--max-stall 2%` | 0.33, 0.32 | 0.31, 0.30 | 2.4, 3.1 | **3.64** |
| | `--overcommit 1.4` | 0.74, 0.69 | 0.76, 0.72 | 17.3, 16.5 | 74.3 |

- The pool took 9.3 and 13.6 cores per TiB of guests, once divided by the compression of time. Release 0.3.0 took 10.5 on the second host.
- The overcommitted host had up to 380 MiB on disk. The report did not yet tell raw pages from records there.
- The run at 2% exceeded 1.5 times its objective. A VM without tokens went on with 400 whole probes per T, which `addb727` ended.
- The 2 GiB VM of seed 2, half of whose pages move each hour, saved 0.05 and 0.26, after 0.59 and 0.62 in a run with half the load on the machine and the earlier prefetching.

With the code of `c49eca0`, on eight shared cores with Linux 7.3: `day --seed 104 --vms 1GiB,2x512MiB,4x256MiB --threshold 4s --start 13h --length 1h --warm-up 1h`. A fault cost 75 to 110 µs.

| Settings | Saving / oracle: p95, mean | Evicted / oracle: p95, mean | Stall, %: by the guests, by `status` | The guests' worst 30 T |
|---|--:|--:|--:|--:|
| The defaults | 1.05, 1.06 | 1.00, 1.00 | 24.7, 21.9 | 58.6 |
| `--overcommit 1.4`: 112 MiB of records on disk, and no raw page | 0.93, 0.94 | 0.97, 0.97 | 14.9, 14.3 | 34.2 |
| `--max-stall 2%` | 0.49, 0.50 | 0.47, 0.47 | 2.3, 2.0 | **3.01** |
| The host of seed 102 instead, with the defaults | 0.81, 0.82 | 0.83, 0.82 | 12.6, 13.9 | 56.6 |
| Its VM of 4 GiB | 0.65, 0.65 | 0.63, 0.64 | 56.6, 60.3 | 56.6 |

Sixty evicted, idle VMs took 0.35 CPU-seconds in 40 s, and 0.33 with release 0.3.0 (`many-vms`). A heap that is read every 3 T stays in RAM from its third or fourth pass on, which then takes 1.1 to 1.2 times as long as on plain memory.

## Why a large, busy VM misses

The 16 GiB VM paid 370 to 530 µs per fault, and a VM of 256 MiB beside it 130 to 160. Waits for the lock before a fault's event was read added a sixth. Its objective therefore bought 35,000 faults per T.
Nearly all of its pages are active, so one pass over them takes 120 T, and four of five pages that it evicts soon return. The simulator agrees that the price of a fault decides:

| Probe | At the peak, mean | VMs of 4 GiB or more | Worst 30 T, of the objective | The bound |
|--:|--:|--:|--:|--:|
| 100 µs | 0.91, 0.95 | 0.90, 0.95 | 1.18 | 1.07 |
| 200 µs | 0.81, 0.88 | 0.80, 0.86 | 1.31 | 0.96 |
| 400 µs | 0.68, 0.75 | 0.66, 0.74 | 2.19 | 0.85 |

That is `policy day --seeds 101,102,103 --sample-chunks 32`. Two faults of the benchmark made it worse, and were fixed after those runs (`c49eca0`). All vCPUs of the host began their batches at the same instants,
so faults came eight at a time. And a large VM was evicted while it was still being filled, so that its day began with a wake-up and an empty bucket.

## Each change

| Change | Evidence | Gain by itself |
|---|---|---|
| Drop the stored copy of a page that stays in RAM for 2 T (`9cf9bb1`) | A chunk with refaults never dropped its copies | Evicted / stored 2.66 instead of 2.58, for 16% more rewriting. The saving stayed 0.77. Dropping every copy gave 2.57 and 0.73 |
| Stage at most 2 runs per hold of the lock (`9a72914`), and split a huge page once per probe (`6510ee2`) | A run took seven system calls and two TLB flushes, and a probe up to 256 runs in one hold | Not measured alone |
| Few whole probes of split chunks (`4145056`) | A VM of 2 GiB began no probe of single pages for 4 T, and 1,200 whole ones per 2 T. Each moved over 100 runs twice, and each measurement paused all probes for 6 ms | Not measured alone. The 16 GiB VM above had 170 to 1,000 per 2 T, with eight times the chunks |
| Censor the longest of four samples, and verify a rate with a longer probe before splitting (`4145056`, `addb727`) | A busy guest's huge pages were all split | A guest of 1 GiB that only reads, at an objective of 8%, ran at 0.93 of its speed over 6 T. With `4145056` alone it was 0.79, and before 0.64 to 0.84. Its huge pages are still split once, and collapsed at once |
| Review busy runs (`ef6b6eb`) | A run that turned cold stayed for 12 to 20 T | 95% leave within 3 T, at 31 phases and in 1,280 chunks. Simulated days are unchanged, and the traces of real guests lose up to 0.04 |
| Pages that left before tracking began count as old (`3178ba5`) | Their times were in units of another threshold | The test of periodic scans no longer waits for the first eviction |

## Real guests

`tools/running-guests/run.py --record-accesses` now saves the RAM too, from which `coldpool-sim policy trace` computes the oracle's saving. For minutes 30 to 45 it is 42% of a guest's RAM at 5 requests/s, and 35% at 100.

One pooled guest at 100 requests/s, with the policy of `ef6b6eb` and no base, took 878 to 894 MiB in minutes 15 to 20, and its control 1,194. That is 30% of its RAM, or 0.85 of the oracle's saving in that other run.
In its first 14 minutes it saved only 18% on average, while most of its segments were in the fast tier. The median request took 6.1 ms against 6.0. Release 0.3.0 did not run beside it.

## What failed

| Idea | Result |
|---|---|
| 21 variants of the backoffs, the levels, the break-even range, the pace and the order at a closed gate | 0.788 to 0.804 against 0.797, as the mean of days with faults of 100, 160 and 250 µs. None was kept |
| A break-even time of at least 2 T | The same saving on processes, for 11% less CPU. Small VMs lost up to 0.12 in simulation |
| Measuring split chunks only with 32 of their pages | It misses the head of a Zipf distribution: 5.8 times the objective at 20 times the traffic, against 1.3 |
| Charging evictions to the bucket | Not built. `status` is within 1.3 times of the guests' stall without it, so it would only spend the objective on time that no guest loses |

The first guess was that kept copies were a large part of the gap. Each survey of a segment already dropped them.

## What stands in the way

1. **The cost of a fault with several vCPUs.** At 100 µs the simulator meets both targets. Profile `day --vms 16GiB` alone on reserved cores: a fault takes the core's lock twice, and half of the fault workers' time is wake-ups and TLB flushes.
2. **A guest whose tail is flat.** If the oracle's own refaults exceed the objective, no policy reaches it. Only accessed bits would make probes of hot pages free.
3. With 20 times the traffic, one simulated guest of twelve has 2.1 times its objective. Its hottest pages move into split chunks; the simulator charges them TLB misses that they would hardly have.
4. A working set of more than about 150,000 pages per vCPU that moves at once empties the bucket with its refaults, and is then followed slowly.
5. No day has run on processes with a threshold of 120 s, or through a whole 24 hours with this policy.
