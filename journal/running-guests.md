# Running guests

## Problem

Every other benchmark evicts a dump on command and reads it at random. None showed what a guest under default settings saves over time, what compaction costs it, or how it wakes up.

## Method

`tools/running-guests` boots 1 GiB Debian guests under QEMU 7.2 with TCG. Each has Redis, PostgreSQL and nginx under Zipf traffic with 10% writes, runs `find` and `tar` every 15 minutes, and verifies
every value. Each pooled guest has its own service and its release's packaged configuration, and with 0.2 a base, of which it is charged a 25th. Memory comes from the kernel.

Controls and builds ran side by side on 12 cores of a machine that was often saturated by other work. The load affects all alike, so compare within a run; absolute times mean little.
The 90-minute run was made once, and a timeout cut off its final read of all values; every read before that was correct. Its 0.2 build is `7c514a9`, with a zstd base; [a later run](#rechecks) has the idle policy of that release.

## Ninety minutes

Mean host RAM of QEMU and the service in MiB. Controls use 1,193 to 1,206, of which about 190 is not guest RAM.

| Requests/s | Build | To minute 15 | 30 | 45 | 60 | 75 | 90 | Rewritten / published | CPU (control) | In huge pages |
|--:|---|--:|--:|--:|--:|--:|--:|--:|---|--:|
| 0 | `ff33910` | 582 | 513 | 514 | 519 | 526 | 529 | 0.9 | 7.8% (6.2%) | 0% |
| 0 | `7c514a9` | 615 | 504 | 515 | 511 | 514 | 510 | 0.8 | 8.0% | 5% |
| 5 | `ff33910` | 730 | 759 | 785 | 809 | 822 | 827 | 3.0 | 22.8% (16.6%) | 9% |
| 5 | `7c514a9` | 735 | 711 | 752 | 770 | 781 | 785 | 1.4 | 21.3% | 6% |
| 100 | `ff33910` | 955 | 931 | 939 | 935 | 932 | 942 | 3.4 | 87.0% (81.1%) | 19% |
| 100 | `7c514a9` | 894 | 904 | 925 | 937 | 926 | 932 | 1.5 | 86.0% | 44% |

Compaction meets its target of 2 bytes per published byte; a first estimate of 1.0 came from too short a run, for the ratio still rises. After the first 15 minutes, 0.2 saves as much as `ff33910`, to within 2 MiB, or more.
That does not hold for a guest that [wakes up](wake-up-prefetching.md) every 15 minutes: from minute 15 to 45, `e246976` used 650 MiB against 625 at 0 requests/s, and 848 against 818 at 5.

## The saving decays

`7c514a9` missed the target of no decay under traffic: its saving fell from 48% of guest RAM to 41% at 5 requests/s, and from 29% to 26% at 100. Prefetching was the first suspect, but a build without it also rose, from 736 to 781 MiB in an hour.
Nor does the working set explain it. Around minute 80, the guest with 5 requests/s kept a constant 465 MiB in RAM, while `clear_refs` showed 73 to 298 MiB touched per threshold.

One cause was the idle period's backoff, `IDLE_PERIOD_FACTORS`. An eviction counts as early if an eighth of its pages return within eight of the chunk's *current* periods, so each step makes the next likelier, and
only a late return takes one back. A Zipf tail always supplies some returns. Two variants of `e246976` differ only in that constant, and ran for an hour:

| Factors | 5 requests/s, to minute 30, 45, 60 | 100 requests/s | Rewritten / published |
|---|---|---|---|
| 1, 1, 4, 16, 32 (the table above) | 711, 752, 770 | 904, 925, 937 | 1.4, 1.5 |
| 1, 1, 2, 2, 2 (`1b9a5b5`) | 734, 719, 732 | 883, 876, 879 | 1.3, 1.6 |
| All 1 (`1154485`) | 716, 715, 707 | 868, 853, 869 | 1.5, 1.4 |

At 5 requests/s they took 5.8 and 6.9 points of CPU more than their control, where `7c514a9` took 4.7. Either variant gives up the protection against a scan every three to eight thresholds, [which then faults its memory in each time](idle-detection.md).
One with a window of two thresholds ran for only 20 minutes, too few to tell.

## Detecting scans

The backoff exists for scans, which bring much of a chunk back at once, while skewed traffic brings back a few pages at a time. So `b44521a` counts half of a chunk's pages within one threshold as a scan.
Two scans within eight thresholds raise the idle period to eight, until the next eviction. In the simulation, a guest reads another scattered sixteenth of its pages in each threshold.
Under the backoff, its evicted share fell from 74% to 18% and then to nothing; now it stays above half.
The price is that nothing keeps a chunk in RAM if its scans are partial, slow, or more than eight thresholds apart, and that any eviction from it admits two more scans.
With `coldpool-sim idle aligned --size-mib 512 --threshold 4s --scan-every N`, under 1% of the scanned pages are evicted again after the second scan for N = 3, 20% to 44% for 6, and all for 12.

Thirty guests ran for 90 minutes on 18 cores, from which the hypervisor took about a tenth of the time. Cells are mean host RAM in MiB, for minutes 15 to 30 and 75 to 90. Two builds had three guests at each rate.

| Build | 0 requests/s | 5 | 100 | CPU at 5 (control: 18.6%) |
|---|---|---|---|--:|
| `ff33910` | 546, 553; 548, 555; 549, 554 | 772, 818; 775, 832; 776, 834 | 964, 1,023; 921, 984; 874, 947 | 26.0% |
| The backoff (`0266e89`) | 513, 517 | 725, 785 | 959, 999 | 25.0% |
| **Scans (`b44521a`)** | 493, 483; 509, 497; 487, 482 | 715, 705; 727, 725; 719, 707 | 910, 972; 934, 995; 868, 949 | 30.0% |
| Prefetched pages count as a scan too (`fed9b2e`) | 469, 465 | 708, 709 | 881, 940 | 28.7% |
| No longer period at all (`da461da`) | 478, 472 | 716, 723 | 904, 966 | 29.7% |

The decay is gone at 5 requests/s. That costs 95 faults/s instead of 52, five points of CPU under TCG, and a request p99 of 118 ms instead of 105. Counting prefetched pages is within the noise, and had only one guest per rate.

**The saving still decays at 100 requests/s**, also without any longer period, so the guess that the backoff was the only cause is wrong. These guests kept 95% of a core busy, and took 22 to 33 faults/s in all.

## Rechecks

A trace of each burst showed where the [limit on a busy guest's loss](idle-detection.md#one-limit-on-the-loss) went. On the loaded machine a fault cost about 1 ms. Coarse probes of hot chunks then took 1.0 to 1.3 points
of a limit of 1.25% to 1.4%, and left fine probes 0 to 2 faults/s. The first suspect, a `madvise` of 6 ms in the fault thread, turned out to be the first touch of a huge page. Three changes followed:

| Change | Idea | Gain by itself, simulated |
|---|---|---|
| A reserve (`a779802`) | Fine probes that find cold pages get at least half of the limit | 19% of the scattered pages leave in an hour instead of 6%, at a handling time of 1 ms. None under Zipf reads |
| One recheck (`f75e699`) | A restored page was cold once, so probe such pages by themselves | Under Zipf reads beside many hot chunks, the evicted share falls from 80% to 74% in an hour, instead of from 54% to 28% |
| **Two rechecks (`87e0923`)** | A rarely used page fails one by chance, and then waits for a probe of all pages | From 83% to 81% |

The simulation also showed that bursts which start early exceeded the limit, with 63 in 45 thresholds and a loss of 2.05%; `06996f1` deducts the overlap. Two bitmaps take a chunk's metadata to 616 bytes,
so a page is now charged 26 bytes instead of 25. Letting each refault pay for a probe fault was not built, because it gives up the limit on slow hosts.

Mean host RAM in MiB at 100 requests/s, for minutes 15 to 30 and 75 to 90. Each pair of the second column is from its own machine with 8 shared cores, where a fault cost 130 to 600 µs. The guests of the last column shared the loaded machine.

| Build | Three machines | The loaded machine |
|---|---|---|
| `ff33910` | 923, 992; 940, 986; 934, 992 | 988, 978 |
| Scans (`696b44d`) | 896, 933; 925, 938; 910, 937 | 949, 947 |
| The reserve | 909, 941; 921, 943; 919, 940 | 952, 971 |
| One recheck | 900, 904; 927, 902; 915, 913 | 966, 935; 949, 937; 932, 907 |
| Two rechecks, without `06996f1` and started later | 894, 906; 854, 867; 892, 912 | |

So the older policy decayed far less than in the run above, and on the loaded machine not at all. There, guests had probably been evicted while they waited for 29 others to boot, and then rose to their steady state.
The reserve gains nothing on these guests. It stays for the starvation that the trace showed. Rechecks save about 30 MiB.

`87e0923` then ran on three more machines with 6 shared cores. Every value was verified in all of these runs.

| Build | 0 requests/s | 5 | 100 |
|---|---|---|---|
| `ff33910` | 530, 539; 531, 542; 542, 549 | 723, 805; 770, 841; 752, 817 | 955, 995; 939, 994; 953, 995 |
| `87e0923` | 491, 482; 485, 478; 494, 493 | 682, 696; 714, 722; 672, 686 | 887, 909; 857, 883; 905, 920 |

**A rise of 8 to 26 MiB remains under traffic**, against 40 to 82. At 5 requests/s it ends by minute 45; at 100 it does not clearly end. The guests' data does not seem to grow: an eviction at minute 90
stored 214 to 266 MiB at any rate, though up to 120 MiB had already returned. They take 76 to 96 faults/s, so the next suspect is the limit of 80 probe faults/s. Request p99 is 2 to 8 ms above `ff33910`'s.

Twelve runs of `coldpool-sim idle --throughput` on `9749040`, with scattered and unaligned layouts, lost 0.1% to 1.3%.

## Read-only passes

A 2 GiB guest with 900 MiB evicted and settled, under `f7d34b6`. The figure is the peak RSS of guest RAM and the staging area.

| Pass | Service running | Service killed |
|---|--:|--:|
| Migration | 21 MiB | 21 MiB |
| `savevm` | 24 MiB | 21 MiB |
| `dump-guest-memory` | 21 MiB | 21 MiB |

Nothing was published or spilled. On saturated cores `7c514a9` reached 41 MiB, and 21 MiB for a guest with only 157 MiB evicted, which is 13%: the windows have a minimum size. `f7d34b6` needed 11 MiB for that guest.
About 12 MiB stay in RAM after a pass. They keep their references for eight thresholds, or 16 s without idle tracking, and are compressed again if they leave later.
A first test dumped to `/dev/null`, which reads no memory and so could not fail.

## Huge pages

At minute 34, 69 of the 70 chunks that were entirely in RAM were huge pages at 100 requests/s, and 48 of 52 at 5. The other hot pages share their chunks with cold ones.

In the emulated host, a KVM guest read 16 chunks in a loop, each with one page of zeros, at a threshold of 8 s. With `7c514a9`, KVM's `pages_2m` was back at 15 within 10 s of an eviction and then stayed at 13 to 16, as probes came and went.
With `ff33910` it was 0 throughout.
