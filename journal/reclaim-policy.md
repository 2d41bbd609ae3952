# One reclaim policy

## Problem

On a synthetic day, 0.3.0 held 93% of the guests' size at the peak, where an oracle holds 73%. [Its tracker](idle-detection.md) knew ages per chunk, probed at
80 faults/s per VM whatever its size, and rarely split a huge page. It used an eighth of the 2% that it may cost a guest.

The targets: 80% of the oracle's evicted pages at the 95th percentile of memory and 90% on average; no VM above 1.5 times its objective over any
30 thresholds (T); in a shortage, at most three times the faults of exact LRU. The oracle evicts what was idle for 4 T, and pays nothing.

## The design

`crates/coldpool-policy` has no I/O, clock or dependency. [The manual](../docs/idle-tracking.md#how-it-works) has the rules.

| Decision | Reason |
|---|---|
| A chunk has one probe at a time | An eviction job takes whatever is staged in its ranges, at some later time. Staging more meanwhile would evict young pages |
| The bucket's level is the controller | The break-even time is 64 T when it is empty and 0.5 T when it is full, exponential in between. The level integrates the cost, so there is no second state and no gain to tune |
| Tournament trees instead of heaps | A fault may move a chunk's deadline, and must not allocate. An evicted chunk is in no tree, so an idle VM has no visits |
| One `Stripe` per region, one `StallBudget` per VM | A fault needs only its shard's lock. The stripe copies the periods at each visit |
| The policy hears of restored pages, not of refaults | Treating readahead like a fault gave 0.883 against 0.880, and needs only a hook in the page table |

## The simulator

`coldpool-sim policy` runs that crate against a simulated client. The guest pays 100 µs per probe fault, 140 per refault, 3 per moved run, 2 per page that returns
without a fault, 300 per split, 1,000 per collapse, and 0.3 for every access to a split huge page. Guests are samples of 16 to 64 chunks, with a fraction of a vCPU.
Seeds 1 to 3 served for tuning, and all tables here use seeds from 101. Cells are evicted pages as a share of the oracle's.

The "bound" knows every page's rate and pays only for refaults. It is 1.07 at the peak, so the oracle itself is barely affordable: a saving is nearly
proportional to the faults that the objective buys. That explains why the cost of a fault matters more than any rule.

The tables of this section are from `7e842b3`, where `NO_<RULE>=1` in the environment turns a rule off, with `day --seeds 101,102,103 --sample-chunks 32`. They predate the sample of runs (`680d428`) and the early return of 6 T (`499f49d`).
With both, 100 µs give 0.911 and 0.958: 0.902 and 0.953 for guests of 4 GiB or more, and 0.971 and 0.996 for smaller ones.

| Variant | At the peak | Mean | Stall, %: probes, refaults, TLB | Worst 30 T, of the objective | Bound |
|---|--:|--:|---|--:|--:|
| Probe of 50 µs | 0.997 | 1.019 | 0.29, 0.99, 0.07 | 1.14 | 1.18 |
| **100 µs** | **0.914** | **0.963** | 0.35, 1.14, 0.06 | 1.21 | 1.07 |
| 200 µs | 0.810 | 0.878 | 0.39, 1.27, 0.06 | 1.32 | 0.96 |
| 400 µs | 0.675 | 0.755 | 0.43, 1.37, 0.05 | **1.85** | 0.85 |
| Objective of 0.5% | 0.608 | 0.687 | 0.10, 0.33, 0.04 | **2.04** | 0.81 |
| 1% | 0.774 | 0.845 | 0.19, 0.64, 0.05 | 1.39 | 0.93 |
| 4% | 1.033 | 1.038 | 0.61, 1.70, 0.07 | 1.11 | 1.24 |
| The client sees 0.75 of a fault's cost | 0.968 | 0.999 | 0.44, 1.37, 0.07 | **1.54** | |
| It sees 1.5 | 0.840 | 0.904 | 0.25, 0.84, 0.06 | 0.90 | |
| `--traffic-factor 20`, seed 101 | 0.772 | 0.873 | 0.63, 0.63, 0.48 | **1.53** | 1.10 |

### What each rule gains by itself

| Without | At the peak | Mean | Worst 30 T | Where it matters |
|---|--:|--:|--:|---|
| Nothing | 0.914 | 0.963 | 1.21 | |
| Splitting (`SPLIT`) | **0.274** | 0.254 | 1.17 | |
| Levels: one backoff for all pages (`HISTORY`) | 0.859 | 0.921 | 1.17 | |
| The controller: a break-even time of 4 T (`CONTROLLER`) | 0.888 | 0.943 | 1.35 | |
| Touch rates (`RATE`) | 0.913 | 0.962 | 1.21 | At 20 times the traffic: 0.530 instead of 0.772, and 5.39 times the objective |
| Measuring again after a very early touch (`OUTDATED`) | 0.916 | 0.964 | 1.21 | There: 2.49 times the objective instead of 1.53 |
| Measuring costly splits more often (`REVIEW`) | 0.911 | 0.962 | 1.21 | There: 2.53 |
| The gate (`GATE`) | 0.914 | 0.963 | 1.21 | Never reached on these days. It is the guarantee when the controller is at its end |
| Samples of hot chunks (`SAMPLE`), and their longer probes (`HOLD`) | 0.914 | 0.963 | 1.23 | A heap that is read every 3 T. With them it is evicted once in 40 collections |
| A deeper debt for the backoffs (`DEBT`), and anticipated refaults (`RISK`) | 0.914 | 0.963 | 1.21 | A random read of 4 GiB per vCPU every 12 T. Each was added when that test averaged over 1.1 times its objective |
| Windows for sequential touches (`SEQUENCE`) | 0.916 | 0.963 | 1.21 | Nothing on these days. It bounds the faults of a scan over staged pages; the first rule to delete |

The sample of runs came last, because an end-to-end test allows a hot run half a fault per page, and the policy took more than one.

### Real guests

`tools/running-guests/run.py --record-accesses` backs a guest with a shared memfd, and unmaps it every 5 s. This kernel has neither `page_idle` nor soft-dirty bits.
Fault-around would mark 16 pages per read, and a registration for write protection turns it off. Two Debian guests with Redis, PostgreSQL and nginx ran for 55 minutes under TCG; the last 25 count.

| Requests/s | Cold for the oracle | At the peak | Mean | Stall, %: probes, refaults, TLB | Working set, of the oracle's |
|--:|--:|--:|--:|---|--:|
| 5 | 70% | 1.04 | 1.01 | 0.17, 1.31, 0.15 | 0.93 |
| 40 | 61% | 1.02 | 0.96 | 0.47, 0.99, 0.20 | 1.02 |

A trace has no rates, so a page that is accessed in every step is assumed to get 2 accesses per second. The TLB's share is a guess.

### A shortage

Two clock hands stage victims, and only in proportion to the evicted pages: one whole chunks, one single pages by their levels. [The client has since taken them over](full-host.md), with newer figures.
`coldpool-sim policy shortage --seed 101 --sample-chunks 32`, in faults per 100 accesses. Sizes are multiples of the RAM.

| Pattern | Probes and refaults | Refaults | Exact LRU |
|---|--:|--:|--:|
| A sliding window of 0.8, 0.95, 1.05 | 0.54, **1.68**, 10.2 | 0.50, 0.73, 6.7 | 0.50, 0.50, 5.75 |
| The same over shuffled pages: 0.5, 0.8, 0.95 | 0.99, **1.71**, **4.48** | 0.53, 0.85, 2.24 | 0.50 |
| A fixed set of 0.95, 1.2 | 0, 19.9 | 0, 16.8 | 0, 16.6 |
| Zipf of 0.8, 1.1 | 15.6, 4.6 | 13.8, 3.9 | 12.3, 3.3 |
| A loop of 1.05 | 17.1 | 14.1 | 100 |

Three of the eleven exceed three times LRU. With shuffled pages, only a fault per hot page shows which twentieth has left the window. The hands' rules have no valid ablation.

## On processes

All runs are single, on three cores of a machine with a load above 100. The new client was a build with `opt-level = 1`, and 0.3.0 a release build.

`coldpool-sim day --seed 100 --vms 256MiB,4x64MiB --threshold 2s --start 13h --length 40m --warm-up 30m`, as shares of the oracle's. The objective is then 100%.

| Client | Evicted at the peak | Saving: peak, mean | Stall, %: by the guests, by `status` |
|---|--:|---|---|
| 0.3.0 | 0.59 | 0.42, 0.44 | 6.3, 2.3 |
| The policy (`2e96c01`, `9d52628`) | 0.84 | **0.03, 0.25** | 8.4, 8.7 |
| And no prefetching once refaults outlast a threshold (`c4bde8f`) | 0.99 | 0.32, 0.41 | 8.6, 9.0 |
| No prefetching at all, and a break-even time of at least 4 T (lost) | 0.82 | 0.23, 0.33 | 6.0, 5.9 |
| `c4bde8f` with `--settle-after 5s` | 0.96 | 0.40, **0.72** | 11.0, 10.8 |
| 0.3.0 with `--settle-after 5s` | 0.51 | 0.45, 0.50 | 5.7, 1.9 |

**The pages leave, but the bytes do not follow yet: at the peak of this day, the saving is below that of 0.3.0.** The largest VM held 185 MiB in 128 MiB of segments. Compressed time does not shorten
`settle_after`, so everything stayed in the fast tier. Garbage and kept copies were not separated from that. The simulator has neither, and its 85 evictions per vCPU-second cost it nothing.

| Case | Result |
|---|---|
| A heap of 256 MiB, read in random order every 3 T of 2 s | Collections 5 to 8 take 1.3 times as long as on plain memory. With an early return of 4 T it was 3.2: the refaults stretched the period beyond that |
| 1 GiB with one hot page in four, read without pauses, for 5 T of 30 s | 98% of the cold pages evicted in 4 KiB pages, at 0.90 to 1.00 of the speed; the objective is 8% |
| The same in huge pages | 89% evicted, at **0.64 to 0.84** of the speed. Five busy guests shared the three cores |

The client counts a fault as its handling time plus as much again, but at least 30 and at most 150 µs more, plus the wait for the lock.

## Rules that lost

Figures are the peak and the mean on the tuning seeds, at the time of the trial.

| Rule | Result |
|---|---|
| A chunk is periodic once 128 pages have returned early, and must then be idle for 8 T | 0.72, 0.82 against 0.82, 0.91. Backups and warm pages trip it. It became "nearly all pages are resident and above level 0", which has no state |
| Three bits of level, two or more strikes before a backoff, other growth factors | 0.860 to 0.873 in 13 variants. The tail of a Zipf guest has nearly equal rates, so a better estimate sorts nothing |
| A late return lowers the level by one instead of resetting it | 0.860 against 0.870 |
| A whole probe of every base-page chunk each 16 T | 185 moves per vCPU-second and 0.72, against 112 and 0.78 at 64 T. The interval now grows with the chunk's runs |
| Replacing a touch rate when a measurement is four times as high | 0.733 against 0.753 at 20 times the traffic: four samples are that noisy |
| Refilling at 0.9 of the objective, with 12 T of capacity | 0.83 against 0.87 for the same worst case |

## Wrong guesses

- **"Without tokens, stop all visits."** Then nothing measures or collapses the split pages that keep the bucket empty.
- **"A long probe can fix its length when it begins."** The break-even time reaches 39 T during a move of the working set, and falls again within 8 T. Following the move took 36 T instead of 12.
- **"The shortage tests pass."** The simulated VM applied its limit only after a fault, and had none for 30 s. The tests were shorter, and could not fail. A run that beat the optimum exposed it.
- **"Microseconds are enough for deadlines."** A deadline that was rounded down stayed due without its chunk being due, and the simulator spun.

## What stands in the way

1. **The bytes** and
2. **the touch rates on a busy host** are the subject of [a later entry](peak-saving.md).
3. **Wire the hands.** [Done](full-host.md).
4. **Large periodic jobs** meet the objective on average, but their worst 12 T cost three times as much. Nothing can delay a refault.
5. The count of KVM's vCPUs has not run under KVM, and the costs of EPT refaults and TLB flushes are guesses.

## The probes and their backoff

| Probe | Stages | Finds |
|---|---|---|
| Whole | A 2 MiB chunk, which returns at the first touch | Cold chunks for one fault, and the touch rate of hot ones |
| Pages | The pages whose backoff has ended | Scattered cold pages. One page in 32 goes first, and spares hot runs the other faults |
| Sample | One in 32 pages that are in use | Runs that have turned cold. If one has, all busy runs are sampled |

Each page has a level from 0 to 3. A touch in a probe or an early return raises it, and a late return resets it. The backoff
grows with the level, from a quarter of a threshold to 8 thresholds, and up to 64 times more when the reserve is empty. So a heap that
is read every 3 thresholds stays after its first eviction, whereas the pages that a nightly backup has read leave again at once.

A page that returns for a read keeps its stored copy only if it is probed again within 2 thresholds.

A huge page is split only if its cold pages are worth its TLB misses, and is collapsed again when they no longer are.

An isolated VM with a spill file leaves cold pages that do not compress in the staging area. Their chunk is probed again once half of them have been
touched. If it has other pages in RAM, it is also probed after 4 thresholds, then 8, and so on up to 256.
