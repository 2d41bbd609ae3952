# Finding cold pages

## Problem

Reads count as use, and this kernel offers an unprivileged process no accessed bit. The only probe is to stage a page and see
whether it faults. The targets, for a 2.5 GiB guest that is 60% cold at a threshold T of 120 s:

- 95% of the cold pages in runs of 2 MiB leave within 3 T, and scattered ones within an hour;
- the guest loses under 2% of its throughput.

Staging every page once per threshold would cost 262,144 faults per 120 s. At the 43 µs of an early probe that is 9%, and at the
200 µs measured later 44%. It was never built.

The layouts and commands are [below](#its-results). "Simulated" figures come from the policy's unit tests,
with one rule removed at a time.

## Policies

1. **Chunks first** (before `08b71d7`). Stage a whole chunk; a touch returns all but 16 pages at each edge. A cold run of 2 MiB
   includes an edge of every chunk that it enters, so a cold edge starts a closer probe. A huge page returns whole. Hot chunks
   wait 1, 2, then 4 T. Page-by-page probes get 120 faults/s.
2. **Every hot chunk, every threshold** (`08b71d7`). Also splits each huge page once to probe its edges, then a sample.
3. **Samples and sweeps** (`dea47a2`). Hot chunks are probed in a rotating sample, and all at once when the sample
   changes. Page-by-page probes start at 10 faults/s and rise to 80 when they find something.
4. **Rate limits and bursts** (`32d4cb4`). Policy 3, with the changes in [Reaching 2%](#reaching-2).
5. **Growing edges, paced by cost** (`e86e4ab`). Policy 4, with the changes in [Guests that compute](#guests-that-compute).
6. **One limit on the loss** (`06ff147`, chosen). Policy 5, with [all costs under one limit](#one-limit-on-the-loss).

| | 1 | 2 | 3 |
|---|---|---|---|
| `unaligned` evicted after 3 T | 99.0%\* | 99.1% | 99.0% |
| The same in huge pages | 4.8%\* | 99.1% | 99.1% |
| `scattered` evicted after an hour | | 98.1% | 100% |
| The same in huge pages | | 80.5% | 100% |
| Probe faults in 3 T, `all-hot` | | 21,500 | 8,800 |
| Loss in 3 T, %: `all-hot` | | 1.7, 1.5, 2.5 | -0.1, 0.8, 1.3 |
| `all-hot`, huge pages | | 2.2, 1.5, 0.9 | 0.6, 0.4, 0.3 |
| `unaligned` | | 3.6, 3.1, 2.5 | 1.0, 1.2, 1.7 |
| `unaligned`, huge pages | | 12.0, 11.2, 11.1 | 10.7, 10.3, 11.0 |
| `scattered` | | 2.9, 2.4, 5.1 | 0.7, 1.9, 1.4 |
| `scattered`, huge pages | | 5.2, 7.5, 5.0 | 1.3, 1.5, 2.2 |

\* 256 MiB at T = 10 s. Policies 2 and 3 ran one after the other on the same machines, each beside an untracked guest.

The `scattered` rows flatter policy 3, which spends the first of the three thresholds at its lowest rate. Over six it loses
2.9%, 4.4% and 1.95%, and in huge pages 3.0%, 3.6% and 3.0%.

What each rule of policy 3 gains by itself (simulated):

| Without | Case | Evicted in time; with the rule, 95% or more |
|---|---|---|
| The sweep of huge pages' edges | Unaligned runs turn cold in huge pages | 44% |
| That sweep when the first cold run is found | One unaligned run of 8 MiB in huge pages | 75% |
| The sweep of hot chunks | Unaligned runs turn cold in 2.5 GiB | 15% |
| Edges taken from the resident pages, not from the chunk | A hot run shrinks between evicted ones | 89% |
| Ignoring the first early return (idle periods 1, 2, 4... T) | The working set moves into evicted pages | 55% |
| Least recently probed first (a fixed order) | Scattered pages, one hour | 46% |

Without longer idle periods after early returns, 48 of 50 scans at an interval of 2 T fault the whole guest in. With them, at most 2 do.

## Wrong guesses

- **"A fault costs 80 µs, so 120 per second cost 1%."** The guest's thread was blocked for 120 to 430 µs per fault, depending on
  the host's load, and lost about half as much again while it ran. A fault wakes two idle vCPUs, the handler's and then the guest's.
- **"Three faults per hot chunk are negligible."** For 2.5 GiB they are 32 per second, over a third of what scattered pages need.
- **"Splitting every huge page once is cheap."** With the collapse it blocked the guest for about 2 ms per page, estimated from the
  difference in blocked time. A guest with nothing cold now splits only the sample.
- **"Round robin reaches every chunk."** Policy 2 stayed at 80.5% in huge pages from minute 36 to the end of the hour, with 498 MiB
  never split. The likely cause: the cursor passed chunks that were in another probe, and its second lap met finished chunks,
  found nothing and lowered the rate. Short runs and a simulation of 128 chunks had both looked fine.
- **"Two guests side by side cancel the noise."** On a loaded machine the tracked one came out 6% to 30% faster. Exchanging their
  cores and calibrating the pair untracked left them within 1.1% of each other.

## Reaching 2%

Policy 3 missed the target in two cases. Its figures come from other machines than those of policy 4.

| Loss, % | Policy 3 | Policy 4 | Evicted by policy 4 |
|---|---|---|---|
| `unaligned`, huge pages | 10.7, 10.3, 11.0 | 0.4, 0.4, 0.6 | 1% to 2% |
| `scattered --periods 6`, huge pages | 3.0, 3.6, 3.0 | -0.1, 0.3, 0.6 | 0% |
| `scattered --periods 6` | 2.9, 4.4, 1.95 | 1.0, 1.0, 1.5 | 15% to 16% |

After later changes to the fault thread (`b335dab`), `scattered --periods 6` lost 0.6% to 0.9%, or 1.1% to 1.5%
with `--compute-steps 25000`, and `unaligned` lost 0.7% to 1.0%, or 0.2% to 1.1% in huge pages (three runs each).

### Partly cold huge pages

With every huge page split, the guest ran as fast as one that never had any: 0.19 µs more per page read. No policy can evict half
of a huge page and keep it whole, so for a busy guest the two targets conflict. Throughput wins, because the tenant did not ask for pooling.

The touch rate is measured without a split: stage the page whole, again after each touch, for up to 75 ms, and divide touches by time.

| Option | Why, or why not |
|---|---|
| Time the first touch of the ordinary probes | Not built. A sweep stages 160 pages at once, and a thread that waits in one fault cannot touch the others, so it would seem slow. Pages are measured 8 at a time, between ticks |
| A limit of 100 touches/s per page | Not built. 1,280 pages just under it cost 2.4% |
| A limit on the VM's sum, first come first served | Not built. A busy guest spends it all on a few pages |
| Each page may take 1/256 of what remains of the sum | Chosen |

| Step, for the busy `unaligned` guest | Loss, % | Probe faults | Evicted |
|---|---|---|---|
| A sum of 50,000/s; a measurement ends after 4 touches | 2.0, and 4.1 on a slow machine | 21,000 and 48,000 | 26% and 44% |
| A sum of 40,000/s; an early end only at high rates; no sweeps and a quarter of the limit if most pages exceed 100/s (`0cffb70`) | 0.2, 0.7, and 0.5 on the slow machine | 5,800 to 7,400 | 1% to 2% |

In simulation, the last of those rules alone cuts the measurements in 16 T from 4,395 to 1,652.

### Scattered pages

Each hot page must fault once, or else it hides its cold neighbours. Covering 95% of 262,144 hot pages in an hour takes 69 faults/s
at the very least, so 2% allows 290 µs per fault. Faults that were 2 ms apart took 250 to 570 µs. In one burst per threshold they
take 120 to 190 µs, but the guest runs at 6% to 16% of its speed in the worst 250 ms.

A guest that needs 9 s for one pass (`--compute-steps 25000`) spreads a burst out to 1 ms per fault. These runs were on different machines,
which vary more than most of the options do:

| Option | Loss, % | Blocked per fault, µs | Client CPU, % of a core |
|---|---|---|---|
| No bursts | 1.5 | 166 | 1.2 |
| One burst per threshold (chosen) | 1.1, 1.1, 1.3, 1.6, 2.3 | 113 to 208 | 0.9 to 1.5 |
| The fault thread spins for 4 ms\* | 0.8, 1.1 | 72, 120 | 7.4, 8.4 |
| It wakes every 80 µs for 4 ms\* | 1.4, 1.6 | 134, 146 | 2.4 |
| One burst per 5 thresholds | 0.9, 1.5 | 103, 151 | 1.0, 1.2 |

\* Over three thresholds instead of six.

Only the spin may help, and it takes more from the host than it gives to the guest. A fault thread on the faulting thread's core took
10 µs instead of 78 in a probe. It was not built: QEMU's sandbox can kill a thread for `sched_setaffinity`, and it would override an operator's pinning.

### More wrong guesses

- **"The busiest guest is the worst case."** The worst is one that is just slow enough to be swept: it pays for all probes, the
  eviction and the full limit of TLB misses. At 78,000 reads/s it lost 5.6% with `0cffb70`, and 2.7% to 3.2% with policy 4.
- **"Stopping the sweep at half the limit spreads that cost."** `3c7a101` (lost) tried that. It did in simulation, without fine probes. In real runs,
  they found the runs that the sweep had left, and rose to their full rate: 42,000 to 47,000 faults, a loss of 2.3% to 3.5% at 75,000 reads/s
  and 1.8% to 2.8% at 45,000. At 18,000 to 22,000 reads/s the rule had no effect, and those guests still lost 2.2% to 2.3% to 23,000 faults.
  About 10,000 of these come after the first threshold, from chunks whose cold run is already found.
- **"Fine probes that find cold pages should speed up."** In huge pages they met unaligned runs before the sweep did, and then ran
  at the full rate through hot pages. Waiting one threshold cut the faults in 3 T from 56,000 to 24,000. It delayed scattered pages in huge pages by one threshold.
- **"An idle VM's first threshold is the tracker's overhead."** With 4 KiB pages, most of its 0.15% is the kernel moving 655,360 page table
  entries, once. With huge pages it was needless splits: the first probe now keeps them whole, and 25 GiB take 0.5% instead of 2.3%.

## Guests that compute

Under policy 4, guests that compute between their reads lost 1.8% to 3.2% on `unaligned --huge-pages`, to 23,000 faults in 3 T and
to TLB misses. Policy 5 causes about 9,000 faults there, and 5,000 to 6,000 in 4 KiB pages.

| Change | Reason | Gain by itself |
|---|---|---|
| A cold edge grows by 64 pages per tick until it is touched | Policy 4 staged the whole rest of the chunk, and touches in random order then needed about eight faults to find both ends of the hot run. Staging cold pages costs nothing, so the search now comes from the cold side | 4.1 faults per chunk, the first touch included (simulated) |
| What remains of the chunk counts as hot | It was probed again in every threshold | 660 faults in the third threshold, where all chunks would take 3,800 (simulated) |
| Its fine probe waits 4 T, if this was its first edge probe | Beside a cold run there is usually a hot run | 7,000 fewer faults in 3 T, which come later at the lowest rate (simulated) |
| Cold pages around one hot run do not speed up fine probes | This is why `3c7a101` (lost) failed | Makes the wait of one threshold in huge pages unnecessary |
| A cold edge of a huge page starts no coarse sweep | It is new knowledge, not a change | 2,000 to 5,300 fewer faults in 3 T (simulated) |
| A guest is busy when most splits are refused, not when most rates exceed 100/s | A guest at 61/s per page was measured in full | 4,100 measuring faults instead of 5,900 at 78,000 reads/s (simulated) |

The margin beyond a touch grew from 4 to 8 pages, which leaves 98% of the cold pages evicted instead of 99%.

### The limit on touches

With these changes and the old limit of 40,000 touches/s, two guests still lost 2.2% and 2.3%, though they were blocked for only 0.7% and 0.8% of the time.
A TLB miss costs a guest that computes about 0.3 µs, not 0.19, and the rate of the pages that were split exceeds the measured one by
about a quarter, because low measurements are the ones that pass. Two limits then alternated on 16 machines, at 28,000 to 80,000 reads/s:

| Limit, touches/s | Median loss | Range | Runs above 2% |
|---|---|---|---|
| 32,000 | 1.56% | 0.9% to 3.1% | 3 of 16 |
| **25,000** | 1.46% | 0.7% to 3.0% | 2 of 16 |

The worst run of each was on one machine, where a fault blocked the guest for 600 µs. A lower limit would fail the guest that reads each
hot page once in 15 s, which needs 17,500. Even this one refuses a few of its pages by chance: 99.8% of `scattered --huge-pages` leave in the simulation, not 100%.

### Pacing by cost

`scattered --huge-pages --compute-steps 25000` lost 2.4% over 12 T at the fixed rate of 80 faults/s. Denser bursts and a longer spin were compared again, this time
all on each of eleven machines (128 MiB at T = 6 s, which has the same density of faults):

| Spin | Thresholds per burst | Blocked per fault, µs: median (range) | Client CPU, % of a core |
|---|---|---|---|
| **100 µs** | **1** | 133 (109 to 1,158) | 1.6 |
| 100 µs | 4 | 125 (105 to 967) | 1.5 |
| 500 µs | 4 | 158 (82 to 940) | 2.9 |
| 1 ms | 4 | 123 (78 to 602) | 3.7 |
| 3 ms | 1 | 119 (82 to 1,135) | 10.3 |

Machine by machine, the two long spins save about 30%. On a full host they would take that time from other guests. And the machines differ tenfold: on the
slowest, the guest lost 17%. No fixed rate can be right, so the client must know the cost.

It cannot see when a fault began, but it can time its own part, from reading the event to waking the thread. In 33 runs that took 22 to 336 µs, and
the guest was blocked 1.7 to 3.3 times as long, 2.5 in the median. Fine probes now slow down in proportion above 60 µs.

That alone would have stretched the hour on most of these machines, also for a guest that mostly sleeps and loses nothing by a delay. So the
time is first multiplied by the VM's use of a core, up to 1. For a busy guest on a slow host the two targets conflict, and throughput wins again.

| `scattered --periods 30 --throughput` | Loss at the fixed rate | Evicted | Loss when paced | Evicted |
|---|---|---|---|---|
| No computation | 0.6% | 100% | 1.3% | 97% |
| 25000 steps | 2.2% | 100% | 1.0%, 1.4% | 85%, 89% |
| 25000 steps, huge pages | 1.5% | 85% | 1.4%, 1.7% | 59%, 63% |
| 40000 steps, huge pages | 2.4% | 100% | 1.7% | 80% |

Each run had its own machine, and those of the paced runs were slower.

### Wrong guesses

- **"A hot remainder has hot edges."** A touch 17 pages from the end leaves the 8 pages of the old margin staged. They looked like a hot chunk that
  had turned cold and started a sweep, which then held back the real one: after a move of the working set, only 73% were evicted in 3 T. The simulation missed it, since
  it read every hot page in every tick. It now reads at the guest's pace, and a sweep needs 32 cold pages.
- **"Postponing the fine probe beside a cold run costs nothing."** Under the soak's Zipf accesses every coarse probe finds some cold edge, and each
  postponed the fine probe again. No layout of the benchmark shows that. In minute 5 of the soak, the VMs had evicted 7,450 MiB, against 8,080 with one
  postponement per chunk and 8,350 with none; it now settles at 7,900. Now only a chunk's first edge probe postpones it. In simulation, that costs a guest
  whose 4 KiB pages were all hot at first 10,200 to 11,500 faults in the 3 T after runs turn cold, instead of 6,700 to 7,100.
- **"An idle VM has no hot page."** Idle Debian guests keep a few in each of some hundred chunks, and each was probed in every threshold.
  Probing chunks with under 32 pages in RAM once in 16 T cut the faults in thresholds 10 to 14 from 3,500 and 2,000 to 1,600 and 3,200 for two guests, which is
  inconclusive; fine probes cause most of what remains.

### The idle VM

Figures are percent of a core, from the scheduler's statistics, with both builds side by side (three runs). A wake-up costs 80 to 200 µs with cold caches.
`df0a470` merges the two wake-ups per second into one, changes page states run by run, and keeps the scan for direct I/O away from segments, which had made a tick cost 1.2 ms.

| 2.5 GiB | First threshold, before | After | Later thresholds, before | After |
|---|---|---|---|---|
| 4 KiB pages | 0.122 to 0.155 | 0.090 to 0.122 | 0.050 to 0.067 | 0.013 to 0.024 |
| Huge pages | 0.086 to 0.090 | 0.046 to 0.053 | 0.063 to 0.066 | 0.018 to 0.019 |

In a profile of what remains in the first threshold, `UFFDIO_MOVE` takes 71% and the tracker's pass 6%. Every eviction needs that move, with or without a probe before it.

## One limit on the loss

Under policy 5, 5 of 90 runs lost 2.2% to 2.9%, all `unaligned --huge-pages` with computation. Three costs had separate limits or none: TLB misses, fine probes, and
the 8,000 faults of the first probes and the sweep. Policy 6 gives them 1.25% together, over a sliding window of 3 T.

| Option | Why, or why not |
|---|---|
| Leave a sweep to the sample once it cannot finish within the limit on touches | Not built. It does nothing for a slow host, where a guest that can finish also exceeds 2% |
| A token bucket for all probes | Not built. Its size adds to its rate in any window: a bucket that holds a sweep would let fine probes exceed the limit |
| A sliding window | Chosen. A sweep may spend three thresholds' allowance at once, and fine probes a third of what remains per burst |

Simulated loss in the worst window of 3 T, in percent, for `unaligned` in huge pages. In brackets is the share of the cold pages evicted in the first 3 T.

| Reads/s | Handling time | Neither rule | Unbiased sum of rates | Coarse probes wait | Both |
|--:|--:|--:|--:|--:|--:|
| 43,000 | 80 µs | 1.70 (68%) | 1.50 (58%) | 1.70 (68%) | 1.50 (58%) |
| 17,000 | 240 µs | 1.84 (98%) | 1.84 (98%) | 1.34 (68%) | 1.36 (71%) |
| 43,000 | 240 µs | 2.19 (68%) | 1.96 (58%) | 1.51 (42%) | 1.41 (42%) |
| 68,000 | 240 µs | 2.13 (44%) | 1.88 (37%) | 1.56 (37%) | 1.51 (35%) |

- **Unbiased sum of rates.** A huge page is split if its measurement is low, so the measured sum was too low. For a Poisson count X with mean λ, E[λ; X ≤ k] = E[X; X ≤ k + 1],
  so the pages that fail by one touch are charged too. Unlike a lower limit, this leaves a guest that is well below the limit alone.
- **Coarse probes wait**, the longest-waiting first. In a fixed order, the last chunks never got a turn. Half of the fine probes' loss counts against them: with none of it, and with unused
  faults carried beyond the limit, a window reached 1.74%; with all of it, fine probes would leave no room.
- **The limit is divided by the square of the utilization.** The guest of the detection runs turned out to use 40% of a core. With the plain quotient it would need faults under 130 µs for its hour.

Policies 5 and 6 alternated on 16 machines, and policy 6 ran once more on 16 others. Both had the longer calibration.

| `unaligned --huge-pages` | Policy | Runs | Median loss | Range | Evicted |
|---|--:|--:|--:|--:|--:|
| 8000 steps | 5 | 16 | 1.43% | 1.1% to 2.5% | 41% to 52% |
| | 6 | 24 | 1.24% | 0.7% to 1.7% | 28% to 43% |
| 14000 steps | 5 | 16 | 1.35% | 1.1% to 1.7% | 63% to 78% |
| | 6 | 24 | 1.13% | 0.6% to 1.5% | 42% to 71%, and once 2% |

The run that evicted 2% was on an overloaded machine, where both guests ran at three fifths of their usual speed. Such machines are rare and cannot be requested, so the evidence for them is thin.
The price on ordinary machines is 10 to 15 points of the cold pages of these guests. Guests that compute also get slower fine probes: in an hour they evicted 43% to 80% of their
scattered pages instead of 59% to 89%, and lost 1.1% to 1.3% instead of 1.0% to 1.7%. None of the 105 runs in the manual lost more than 1.7%.

### Wrong guesses

- **"Noise is half a point, and comes from the host."** Most came from calibrating the pair for only T/2. Their ratio then ranged from 0.994 to 1.004; over 3 T it ranged from 0.998 to 1.001 for the same guests.
- **"One mean handling time serves all probes."** A coarse fault moves up to 480 pages and took 80 to 160 µs where a fine one took 30 to 50 µs. Under one mean, `scattered --periods 6` evicted 3% instead of 9% to 15%.
- **"A handling time above 1 ms is a preemption after the wake-up."** One run had a mean of 750 µs while its guest was blocked for 74 µs per fault, so `59b38d2` counted at most 1 ms. On overloaded hosts the guest
  is really blocked that long: two of about 45 runs lost 2.7% and 2.8%, at 0.8 and 1.3 ms per fault. The cap is now 50 ms, which errs towards slower probes.
- **"A chunk that is entirely cold shows what fine probes will find."** After the working set of `aligned` moved, they met such chunks, expected few faults from then on, and staged too many hot pages:
  19,000 faults in one threshold, and 37,000 in huge pages. The simulation gave 17,920 and 38,400, and 1,536 and 2,560 once those results were ignored.
- **"So it shows nothing."** Chunks of more than eight runs get only fine probes. Ignoring their results kept a sparse idle guest at the lowest rate, for 50 thresholds instead of 5 (simulated). They count again.
- **"The limit makes it unnecessary to postpone fine probes beside a cold edge."** Without that rule the first 3 T cost 0.3 points more (simulated, 80 µs).

## The chosen policy

| Probe | Finds | A touch returns | Pace |
|---|---|---|---|
| Coarse | Cold chunks, and cold edges: the first and last 16 resident pages | All but the edges | Once per threshold |
| Growing edge | The part of a cold run that lies in the chunk | The edge, from 8 pages before the touch inward | 64 more pages every 1/32 of the threshold, until it is touched |
| Fine | Scattered cold pages | One page | One burst per threshold: 80 faults/s per VM on average, or 10 while it finds nothing |

These paces are upper bounds: the limit on the guest's loss comes first.

- **Loss limit.** Probes and split huge pages together may cost a VM an estimated 1.25% of one thread's time, averaged over three thresholds. The client counts 2.5 times
  its own handling time for each fault, and 0.3 µs for each touch of a split page; the [measured loss](#throughput-lost) is up to 1.7%. At the limit, coarse probes wait in turn, and fine probes get only what the
  others leave. A VM that uses less than one core makes up for delays, so its limit is divided by the square of its share of a core.
- **Samples.** Chunks that proved hot are probed in turn, at least 256 per threshold and each at least once in 16 thresholds.
  When one has turned cold, all are probed. A chunk with under 32 pages in RAM is probed only once in 16 thresholds.
- **Huge pages.** A hot huge page is split to probe its edges when the VM's first cold memory is found, when it is in a small
  sample, and when that sample has a cold edge. It is collapsed again unless 64 pages at its edges, or 256 scattered pages, are cold.
- **Busy huge pages stay whole.** A split slows every later access, so the tracker first stages the page whole a few times and
  measures its touch rate. The split pages of one VM may total 25,000 touches/s, and one page may take 1/128 of what remains:
  at most 195/s. If most pages are refused, that falls to a quarter, and only the sample is measured.
- **Short thresholds.** Below 120 s, the loss limit and the touch rates rise in inverse proportion. Under 24 s no touch rate is measured.
- **Scans.** If half of a chunk's pages return within one threshold, that is a scan. Two within eight thresholds raise the chunk's idle period to eight,
  until its next eviction. The results below predate that rule, and had [a backoff of up to 32](running-guests.md#the-saving-decays).

Only fine probes visit a chunk whose resident pages form more than eight runs. In a chunk whose first probe found a cold edge, they wait 4 thresholds more.

## Its results

A 2.5 GiB guest that only reads, at the 120 s threshold, on Linux 7.3 in Firecracker VMs with 4 or 8 AMD EPYC vCPUs on shared
hosts, whose speeds differ by up to a factor of 2. Whether a page is in RAM comes from the kernel's page map; staged pages count as in RAM. The layouts are 60% cold:
`aligned` in whole huge pages, `unaligned` in runs of exactly 2 MiB at every offset, and `scattered` page by page.
For the second column of figures, add `--huge-pages`.

### Cold pages evicted

The guest reads each hot page once in 15 s, in random order unless `--order` says otherwise. For faster guests, see the next section.

| `coldpool-sim idle ...` | Measured | 4 KiB pages | Huge pages |
|---|---|---|---|
| `aligned` | After 2 thresholds | 100% | 100% |
| `unaligned` | After 2 thresholds | 98.0% | 97.1% |
| `unaligned --order ascending` | After 2 thresholds | 97.7% | 97.7% |
| `unaligned --all-hot-for 3 --periods 6` | 2 thresholds after the pages turn cold | 97.9% | 97.9% |
| `aligned --move-after 3 --periods 6` | 2 thresholds after the working set moves | 100% | 100% |
| `unaligned --move-after 3 --periods 6` | 3 thresholds after it moves | 99.0% | 99.0% |
| `scattered --periods 30`, three runs | After one hour (95% after 56 to 58 minutes) | 100% | 99.8% to 99.9% |
| `aligned --scan-every 12 --periods 28` | 2 thresholds after each scan of all memory | 100% | |
| `aligned --scan-every 3 --periods 18` | Scans that met evicted pages | 2 of 6 | |

No hot page was evicted in any run.

### Throughput lost

`coldpool-sim idle LAYOUT --throughput` runs two guests side by side, each with one thread that reads without pauses, and
exchanges their cores four times a second. Both run untracked for three thresholds, then one is tracked for `--periods`, three by default. The loss
includes the effects of eviction. The target is 2%. Each cell gives the range of the runs, on different machines, and then the share of the cold pages
that was evicted by the end. Rows have three runs or more, except those of an hour. Noise is about 0.3 points.

| Layout | 4 KiB pages | Evicted | Huge pages | Evicted |
|---|---|---|---|---|
| `all-hot` | 0.5% to 1.1% | | -0.1% to 0.5% | |
| `aligned` | 0.3% to 0.5% | 100% | -0.3% to 0.3% | 100% |
| `unaligned` | 0.3% to 0.7% | 98% | 0.3% to 0.6% | **1% to 2%** |
| `unaligned --order ascending` | 0.1% to 0.3% | 98% | 0.5% to 1.3% | 98% |
| `scattered --periods 6` | 0.7% to 0.8% | 11% to 16% | 0.0% to 0.5% | **0%** |
| `scattered --periods 30` | 0.8% | 99% | | |

**A busy guest keeps the cold part of a huge page that it uses.** It reads about 600,000 pages/s here, and evicting its unaligned
runs would cost it 10% in TLB misses. Huge pages that are entirely cold still leave RAM, so only the two ends of a long run stay.

A burst of fine probes is noticeable: in its slowest 250 ms, the guest of `scattered --periods 6` ran at 27% to 31% of the other's speed, and that of the hour at 6%.
The client's threads used about 1% of a core over that run, eviction included.

`--compute-steps` adds computation before each read, which is the worst case. The faults are then too far apart to keep the fault thread awake,
and huge pages are touched rarely enough to be split. Such a guest reaches the loss limit, and keeps more of its cold pages instead.

| Layout | Steps | Pages/s | 4 KiB pages | Evicted | Huge pages | Evicted |
|---|---|---|---|---|---|---|
| `scattered --periods 6` | 25000 | 26,000 | 1.1% to 1.2% | 1% to 7% | 1.0% to 1.1% | 8% to 15% |
| `scattered --periods 30` | 25000 | 25,000 | 1.1%, 1.3% | 56%, 80% | 1.3%, 1.3% | 43%, 50% |
| `scattered --periods 30` | 40000 | 16,000 | | | 1.1% | 54% |
| `unaligned` | 25000 | 26,000 | 0.4% to 0.6% | 98% | 1.0% to 1.3% | 87% to 93% |
| `unaligned`, 24 runs | 14000 | 45,000 | | | 0.6% to 1.5% | 42% to 71%; 2% on an overloaded host |
| `unaligned`, 24 runs | 8000 | 73,000 | | | 0.7% to 1.7% | 28% to 43% |
| `unaligned` | 2500 | 190,000 | | | 0.3% to 0.8% | 9% to 11% |
| `unaligned --order ascending` | 25000 | 26,000 | 0.7% to 1.5% | 84% to 98% | 1.0% to 1.7% | 98% |

In `unaligned`, the loss includes finding and evicting up to 1.5 GiB within the three thresholds.

### Idle VM

`coldpool-sim idle all-cold --periods 6`, in percent of one core, for the VM's whole process. The target is 0.1%. The first threshold
includes the move of every page to the staging area, which any eviction needs once. With `--observe` nothing is evicted, which leaves the cost of tracking alone.

| Guest | First threshold | Eviction | Each later threshold | The same with `--observe` | Mean of the first three with `--observe` |
|---|---|---|---|---|---|
| 2.5 GiB, three runs | **0.10 to 0.13** | 6 to 7 core-seconds | 0.01 to 0.03 | 0.03 to 0.04 | 0.06 to 0.07 |
| 2.5 GiB, `--huge-pages`, three runs | 0.05 to 0.07 | 6 to 7 core-seconds | 0.01 to 0.03 | 0.03 to 0.05 | 0.04 to 0.05 |
| 25 GiB, `--size-mib 25600 --huge-pages` | **0.4** | 89 core-seconds | 0.03 to 0.08 | **0.2** | **0.2** |

A real guest is never entirely idle. Two Debian guests of [the corpus](../docs/benchmarks.md), with 2.5 GiB each, ran for an hour under `coldpool run` and
QEMU without KVM. They kept 8 and 15 MiB in RAM after 40 minutes. In the last 20 minutes the client's threads used 0.06% and 0.07% of a core on average, and 0.04%
to 0.12% per threshold, refaults and evictions included. In the first half hour, while most scattered pages left, they used 0.1% to 2.6%.

## Judging the simulation

The simulated guest first computed its loss with the policy's own estimates of a fault and a TLB miss, and the tests compared the
result with the policy's own limits. Any value of those constants passed. The guest now pays the worst costs that real guests measured
(3.3 times the handling time where the policy assumes 2.5, and 0.3 µs), and the tests assert the manual's promises on what the guest can observe.
The simulated losses above predate this, and use 2.5.

## Not built

- Limits that grow with the number of busy vCPUs. The loss of a whole guest is the mean over its threads, but one thread may take every fault.
- Skipping chunks that have nothing due. A pass costs about 0.6 µs per chunk in RAM, so an idle guest that keeps 25 GiB in `observe` mode takes 0.2% of a core.
- Spreading the first probes over more than one threshold would bring an idle VM's first threshold under 0.1% of a core. It saves no work, delays every
  VM's first eviction, and leaves no time for runs beside rarely read pages.
- `/proc/self/smaps` shows accessed bits per mapping, so splitting guest RAM into thousands of mappings could replace faults. It does not
  see a KVM guest's accesses, and a move cannot cross a boundary between mappings.

## Pages written after `MADV_FREE`

The kernel reports `MADV_FREE` and `MADV_DONTNEED` with the same event, before it acts, and never says when it has finished. A page
that is still mapped may therefore be about to be dropped, and staging it would let old bytes survive a discard.

| Option | Why not |
|---|---|
| Wait some seconds | The discarding thread can be descheduled for any time |
| Take a later write as proof | Another thread can write between the event and the drop |
| Read the page's flags | `/proc/kpageflags` needs root |
| Wait until every thread was seen outside `madvise` | `/proc` shows no system call for a running thread, and io_uring can discard too |

The preload library does know the advice. It follows `MADV_FREE` with `MADV_DONTNEED`, which the advice permits, and so removes the
case for `coldpool run`. For programs that link the client, it is a documented limit.
