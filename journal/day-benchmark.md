# The benchmark of a day

## Problem

More VMs must fit at the busiest hour, but every benchmark of release 0.3.0 either evicted explicitly or used a fixed hot set. None showed how many of the
cold pages the pool finds while traffic changes, or what that costs a guest. [The manual](../docs/benchmarks.md#a-day) has the method of `coldpool-sim day` (`7004bda`).

## Decisions

| Question | Choice | Alternative, and why not |
|---|---|---|
| Where the model lives | `coldpool-workload` (`cc20e67`), a pure function of a seed | A model each for the benchmark and the simulator. A difference between their results could then be the model's |
| Drawing accesses | Each page at most once per tick, by geometric skips within bands of equal rate | Single Zipf accesses. At 5,000 per second and vCPU, a compression of 120 needs 600,000 per second from each vCPU, mostly to pages that are resident anyway. The price is that a hot huge page looks up to several times less busy; `--max-repeats` undoes that |
| The amount of traffic | Bisected until the oracle holds a given share cold at the peak | Fixed rates. The cold share would then vary with the seed, and "60% cold" could not be asked for. The oracle's share is within 0.04 of the request in the crate's test |
| Checking reads | Traffic uses one word of a page. The rest never changes, and its hash is checked by scans and at the end | The testbed's shadow model, which regenerates and compares a page per access. With one word, 24 GiB of guests at a compression of 120 take 0.57 cores on plain memory |
| A VM larger than the corpus | Further copies are XORed with a constant byte | Plain repetition, or a stamp in each page. Deduplication or similarity would store the copies almost free, and the oracle cannot |
| Memory | `RssAnon`, `VmPTE` and the blocks of unnamed open files, minus the control's | `smaps_rollup` walks 4 million entries of a split 16 GiB VM under its `mmap` lock, twice a second. A cgroup also counts the page cache of the corpus, and needs one per VM for the split by size. `MemAvailable` fails on a shared machine |
| Stall | Time in accesses, minus that of a separate run on plain memory | Counting slow accesses needs a cut-off, and a clock read per access. A control in the same run doubles the memory; `--control-only` allows that where it fits |
| Other releases | The VM runs under the given `coldpool run`, or loads the given `libcoldpool.so` | The testbed's VM links this tree's client |

## Release 0.3.0

All runs used 4 cores of AMD EPYC with Linux 7.3, real pages, no bases and `coldpool run`. Other jobs ran on the machine, and at times on these cores, so stall is too high by an unknown amount.
The harness was a development build, which optimizes these crates fully and checks overflow. Each is a single run. Every byte was correct.

### A whole day

`day --seed 100 --vms 2GiB,1GiB,2x256MiB,8x64MiB --threshold 2s`. Steal time was 0.2%, and the run used 2.5 cores in its worst window.

![Memory through the day](plots/day-0.3.0.svg)

| VMs | Memory at p95 (oracle), % | Mean (oracle), % | Saving / oracle: p95, mean | Evicted / oracle: p95, mean | Stall, %: mean, worst | By `status` |
|---|--:|--:|--:|--:|--:|--:|
| **Host** | **88.6 (62.7)** | 80.1 (54.1) | **0.31, 0.43** | 0.38, 0.52 | 8.3, 48.5 | 2.9, 24.0 |
| 2 GiB | 90.9 (61.9) | 80.8 (52.1) | 0.24, 0.40 | 0.27, 0.45 | 29.9, 48.5 | 9.7, 24.0 |
| 1 GiB | 95.8 (66.2) | 88.5 (56.2) | 0.12, 0.26 | 0.14, 0.30 | 16.9, 34.2 | 5.1, 12.8 |
| 2 of 256 MiB | 85.4 (71.4) | 77.7 (62.1) | 0.51, 0.59 | 0.60, 0.68 | 7.8, 11.1 | 2.6, 5.9 |
| 8 of 64 MiB | 65.1 (55.9) | 57.9 (50.1) | 0.79, 0.84 | 0.93, 0.98 | 4.7, 9.2 | 1.8, 4.5 |

- At the peak, 13% more VMs fit, where the oracle fits 59% more.
- Small VMs do well and large ones do not, as the fixed pace of probes per VM predicts. The 2 GiB VM has runs of 512 pages, the easiest layout, and still reaches only 0.24.
- The kernel's count of evicted pages and that of `status` differ by at most 0.02 of the oracle's in these rows.
- `status` shows a third of the stall that the guests measure.
- The pool took 2.0 cores, at only 3,600 refaults and 1,600 probe faults per second. Divided by the compression, that is 8.6 cores per TiB. This is an extrapolation:
  it understates any cost that does not grow with the compression. Where the CPU time goes was not traced.

### A host at 1.4 times its budget

`day --seed 100 --vms 1GiB,2x256MiB,8x64MiB --threshold 2s --start 13h --length 2h --warm-up 1h --overcommit 1.4 --spill-dir DIR`.
The oracle needs 65% of the guests' size, and the budget is 71%. The pool needed 84% in RAM and on disk, with 348 MiB of raw pages spilled. The 1 GiB VM stalled for 98% of
its time and made 39% of its accesses. The run used 3.7 of its 4 cores, so this does not separate a collapse from a lack of CPU. A host this small also loses a larger share of its budget to fixed reserves.

## The first version of the new policy

`day --seed 100 --vms 1GiB,2x256MiB,8x64MiB --threshold 2s --start 13h --length 2h --warm-up 1h`, without a shortage. Each build ran once, on the same 4 cores and against one control.

| | 0.3.0 | `cc29898` |
|---|--:|--:|
| **Saving / oracle: p95, mean** | 0.41, 0.41 | **0.21, 0.26** |
| Evicted / oracle: p95, mean | 0.49, 0.49 | 0.64, 0.64 |
| The 1 GiB VM at p95: saving, evicted | 0.31, 0.36 | -0.07, 0.33 |
| Memfds and evicted pages at the end, MiB | 288, 639 | 584, 823 |
| Published, and rewritten by compaction, GB | 0.9, 1.3 | 5.8, 3.1 |
| Mean stall: by the guests, by `status`, % | 7.2, 2.4 | 8.9, 8.9 |
| The pool's cores | 1.5 | 2.0 |

It evicts more and saves less: an evicted byte takes 0.71 bytes of memfds instead of 0.45. It publishes six times as much, so garbage or the kept copies of pages that returned are the likely cause; that was not traced.
Other changes lie between the two builds too. `status` now agrees with the guests. At this compression the default stall objective is above 100%, so it does not limit the churn.

## What failed

The first plan was the default layout of 24 GiB at a threshold of 1 s, for a day in 12 minutes. On 4 cores the pool took 3.2 of them, the 16 GiB VM made 21% of its accesses, and the saving at p95
was nil, although a fifth of the oracle's pages were evicted. That run measured the cores. The wrong guess was that the guests' accesses would be the limit; they took 0.57 cores.
So the default threshold is 4 s, and the report shows the cores used, the accesses made and the longest lag. Release 0.3.0 needed 0.7 cores per GiB of guests in a short run at a threshold of 1 s, and 0.5 over a day at 2 s.

## Open

- Release 0.3.0 has no valid run with the 16 GiB VM, and none at a threshold of 120 s.
- The stand-in vCPUs are mostly idle, so the TLB misses of split huge pages hardly show. Nor do KVM's costs of a fault.
- A VM that lags makes its accesses later than the oracle assumes.
