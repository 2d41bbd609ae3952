# Compaction measured at `ff33910`

Commands are arguments of `coldpool-sim longrun`, from a release build. Unless noted, they ran on 8 virtual cores of an AMD EPYC with
31 GiB and Linux 7.3, with 300 VMs of synthetic pages. Pool sizes and descriptors come from the kernel, and every page read is checked. A **fresh pool** is an empty one
into which the same live pages are evicted.

## Garbage

90% of the pages are refaulted at random, or 90% of the VMs exit. Times run from the moment when the service can see the garbage.
The storm is the eviction that filled the pool.

| Command, three or four runs | Before, MiB | After, MiB | Against fresh | First round, s | Last segment freed, s | Storm, s |
|---|--:|--:|--:|--:|--:|--:|
| `garbage refault --vm-mib 64` | 3,427 | 421 | 0.93 | 0.8 to 0.9 | 5.0 to 6.2 | 13.7 to 14.1 |
| `garbage exit --vm-mib 64` | 3,427 | 426 to 429 | 1.01 | 0.2 to 0.3 | 0.6 to 1.1 | 7.7 to 13.9 |
| `garbage refault --dumps DIR` | 1,536 | 233 | 0.99 | 0.4 to 0.5 | 1.9 | 3.3 to 3.6 |
| `garbage exit --dumps DIR` | 1,536 | 262 to 263 | 1.01 | 0.1 to 0.2 | 0.7 to 1.0 | 2.8 to 3.6 |
| `garbage refault --dumps DIR --settle` | 1,019 | 217 to 218 | 0.92 | 0.4 | 2.5 to 2.7 | 2.8 to 3.4 |
| `garbage exit --dumps DIR --settle` | 1,018 | 196 to 197 | 0.75 | 0.1 to 0.2 | 1.3 to 1.5 | 3.2 to 3.5 |

The dumps are the 18 guests of the one-image corpus, on 16 of 32 cores, while other work used the rest. Against a fresh pool that is settled too, the last two rows are
1.10 and 1.05.

Every pool is compacted in less time than it took to fill, but only a tenth of it is live. After exits, a live byte takes 0.8 times as long as in a storm with 30 remaining VMs. With the two that remain of the
dumps, each of which validates on one thread, it takes 2.4 times as long, or 4 times if settled. After refaults it takes 4 to 6 times as long, or 8 times if settled, because the service and each holder decode a whole block for it.
Compaction then keeps all cores busy, and the p99 of a fault is 0.7 to 2.0 ms meanwhile.

These scenarios pause the service while the garbage appears, so no page is copied twice. In `garbage gradual-refault --vms 100 --vm-mib 64` it keeps
running, and writes 379 to 518 MiB to shrink a pool of 1,153 MiB to between 141 and 148 MiB (four runs).

## Churn

`churn` runs 20 rounds. Each replaces a tenth of the VMs and makes Zipf accesses, half of them writes. The pool ends a round at 1.05 times the fresh size on average, and
1.06 at worst. Write amplification is 5.5 to 5.6 in three runs: compaction writes about 4.6 bytes for each byte that eviction writes.

## Paused holders and a full budget

| Command, with `--vms 100 --vm-mib 64`, four to six runs | Before, MiB | While paused, MiB | After, MiB | Rewritten, MiB | Fresh, MiB |
|---|--:|--:|--:|--:|--:|
| `paused-holder before-survey` | 1,153 | 257 to 355 | 141 | 141 | 145 |
| `paused-holder after-survey` | 1,153 | 311 to 404 | 141 | 141 | 145 |
| `full-budget --spill-dir DIR` | 394 to 415 | | 52 to 55 | 67 to 135 | |

In the last row the guests need twice the budget of 3,200 MiB, and memory use peaks at 3,124 MiB. The fault harness also runs with compaction on.

## Descriptors

| Command, higher of two runs | Situation | Peak of a VM | Peak of the service |
|---|---|--:|--:|
| `trickle --vms 1 --vm-mib 256` | 16,384 evictions of four pages | 222 | 223 |
| `trickle --vms 1 --vm-mib 16384 --step-pages 2048` | One VM of 16 GiB | 199 | 203 |
| `sharing --vms 1000 --vm-mib 64` | One VM shares pages with 1,000 others | 159 | |
| `trickle --vm-mib 16 --step-pages 16 --descriptor-limit 1024` | A restart with 3,220 segments under a limit of 1,024 | 133 | 887 |

With 1 TiB evicted from 1,000 VMs, the service peaks at 12,100 descriptors.

## Soak

`soak` runs 300 VMs of 32 MiB for 30 minutes, with Zipf reads, writes and discards, and replaces one VM each second. The idle threshold is 10 s and `settle_after`
is 60 s. The peaks in memory are settling rounds, whose copies exist beside their sources. Write amplification is 5.4.

| Mean of the samples | Minutes 5 to 10 | Minutes 25 to 30 |
|---|--:|--:|
| Memory of all processes and segments, MiB | 3,940 | 3,990 |
| Heap of the service, MiB | 43 | 49 |
| Descriptors of all processes | 12,495 | 13,059 |
| Descriptors of the service | 723 | 779 |
| Threads of all processes | 2,110 | 2,111 |

Descriptors differ from run to run. In another, all processes had 11,905 and 11,924, and the service 730 and 738.

![Memory during the soak](plots/soak-memory.svg)

![Descriptors and threads of all processes during the soak](plots/soak-host.svg)

![Descriptors, threads and heap of the service during the soak](plots/soak-service.svg)
