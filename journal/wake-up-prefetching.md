# Wake-up prefetching

## Problem

A cold guest's first table scan took 32,000 faults and 8 s instead of 0.8 s, and 5,000 random keys took 9,600 faults and 3.5 s instead of 0.8 s. The target was half
of the time above the control's. Cheaper faults did not get there: without prefetching, `7c514a9` kept 0.91 of the scan's excess and 0.69 of the keys'. Readahead does not help, because the guest's
allocator scatters a table over its RAM. [The benchmark](running-guests.md) has the method.

## Options

`evaluate_prefetch.py` runs policies over recorded faults, with prefetching that takes no time. Cells are faults / pages restored in vain, in a guest's second wake-up.

| Policy | Key reads | Scan |
|---|---|---|
| None | 7,868 / 0 | 30,551 / 0 |
| The 8 cold pages of a first-pass block | 4,169 / 25,484 | 5,141 / 10,577 |
| Window of 16 pages | 2,953 / 35,905 | 3,286 / 20,329 |
| **Window of 64** | 1,214 / 63,904 | 1,227 / 44,274 |
| The whole chunk | 210 / 89,923 | 233 / 79,123 |
| Pages of the chunk that went cold together | 340 / 67,935 | 322 / 36,759 |
| The next 128 pages of the earlier wake-up | 5,006 / 3,668 | 2,165 / 647 |

The earlier wake-up wastes least, but the first one has none, and it does not predict random keys. Settling rearranges blocks, and "went cold together" needs a time per page.
Windows need only a counter per chunk. So while refaults come faster than one per millisecond, the third in a chunk queues its window of 64 pages for the readahead workers (`fdf1df3`).
[Uniform faults are exempt](parallel-faults.md#prefetching-for-uniform-faults). The pages keep their references, so evicting them again compresses nothing.

## What it gains by itself

```sh
tools/running-guests/run.py corpus recording build --rates 5 --traffic-seconds 120 --idle-seconds 360 --cycles 2 --record-faults
tools/running-guests/evaluate_prefetch.py recording/build-5 1
tools/running-guests/replay.py recording/build-5 other-build
```

Record with a build that does not prefetch, or the trace lacks the prefetched pages: `7c514a9` with the condition in `Prefetcher::record_fault` set to false, which is also "no prefetching" below.
The replay needs the guest's 1 GiB of RAM, so no trace is committed. Its builds alternated three times; on saturated cores they ran side by side, twice.

| Replay | Keys, s | Scan, s | Faults of both | CPU-s | MiB restored | Scan on saturated cores, s |
|---|---|---|---|---|---|---|
| `ff33910` | 1.68 to 1.80 | 4.5 to 4.8 | 39,700 | 5.2 to 5.5 | 156 | 1.4, 2.1 |
| No prefetching | 1.05 to 1.18 | 3.2 to 3.4 | 39,200 | 5.0 to 5.2 | 161 | 2.9, 3.2 |
| `7c514a9` | 0.64 to 0.79 | 1.4 to 1.9 | 5,400 to 10,600 | 9.1 to 9.8 | 357 to 380 | 4.3, 4.6 |

Real guests, with `--rates 5 --evict`, on 12 cores that other work shared. Cells are the time above the control's, as a fraction of `ff33910`'s in the same cycle.

| Build | Wake-ups | Keys | Scan |
|---|---|---|---|
| No prefetching | 9 | 0.57 to 1.05, median 0.69 | 0.61 to 1.96, median 0.91 |
| `7c514a9` | The same 9 | 0.36 to 0.73, median 0.38 | 0.19 to 0.49, median 0.24 |
| `9de4354` | The 6 of 16 in which its vCPU waited under 0.2 s for a core in each step | 0.31, 0.38, 0.40, 0.42, 0.44, 1.79 | 0.34, 0.39, 0.42, 0.43, 0.45, 0.49 |
| `9de4354` | The other 10 | 0.33 to 2.98, median 0.64 | 0.38 to 2.70, median 1.43 |
| `9de4354` | All 16 | Median 0.58 | Median 0.52 |

In the cycle with 1.79, both guests had under 1,700 faults, and the difference was 0.2 s. The target is met only with idle cores.

## Neighboring windows

A scan reads a window faster than a worker loads it, so the guest waits for one window after another. The variants also queue the neighbors when a fault lands in a window that is being loaded.
All ran side by side on 32 reserved cores with Linux 6.18, in three runs of `--rates 5 --cycles 3 --traffic-seconds 30 --idle-seconds 20 --evict`. Cells are the median and the range of the nine wake-ups, as fractions of `ff33910`'s time above the control.

| Neighbors | Keys | Scan | Host RAM right afterwards, MiB |
|---|---|---|--:|
| **None**: `5c50c5a` with `MAX_NEIGHBOR_DISTANCE` 0 | 0.33 (0.20 to 0.48) | 0.39 (0.29 to 0.46) | 924 |
| Two on each side (`5c50c5a`) | 0.34 (0.13 to 0.50) | 0.28 (0.17 to 0.34) | 1,022 |
| That, with workers at nice -10 as in `a0a1e11` | 0.28 (0.11 to 0.43) | 0.25 (0.20 to 0.34) | 980 |
| The whole chunk (`ed3a2e0`) | 0.24 (0.16 to 0.44) | 0.20 (0.17 to 0.32) | 1,033 |

The control uses about 1,180 MiB, and `ff33910` 641. The target of a half holds in every wake-up without neighbors. The whole chunk comes near a quarter, but gives up two fifths of the saving that remains,
and only fine probes regain it. Memory is the purpose of the pool, so no neighbors are queued.

Nine wake-ups of `9749040` on 8 shared cores gave 0.31 (0.21 to 1.10) for the keys, and 0.40 (0.26 to 0.67) for the scan.

## Wrong guesses and open problems

- **"Prefetching only uses idle cores."** Its workers have the guest's priority and count the cores of their affinity mask. On saturated cores they take the vCPU's time, and the scan is up to 2.7 times
  as far above the control as `ff33910`'s. The nine wake-ups after a natural idle period all met busy cores, and none reached the target. `2809cea` suspends prefetching after a worker has waited for a core.
  It is not adopted, and has no valid measurement on saturated cores: in its one complete run, a second benchmark wrote to the same log.
  Why `ff33910` also beats the build without prefetching there was not examined.
- **"A wrong guess is cheap to undo."** It costs no compression, but only a fine probe finds the page again. After its first wake-up, an otherwise idle guest of `e246976` used 916, 720, 654, 642 and 627 MiB in steps
  of two minutes, against 670, 626, 611, 597 and 586 for `ff33910`.
- **The scan lost ground.** `9de4354` leaves about 8,000 of its faults, and `7c514a9` left 3,600. The locality score, the expiry of windows, the workers' changes, an LZ4 base and the machine's load all differ; they were not separated.
- Prefetched pages do not [count as a scan](running-guests.md#detecting-scans), so a periodic scan that starts prefetching does not lengthen the idle period. It pays for a wake-up each time.
- A VM with two cores stopped prefetching once it had a second fault worker, even an idle one. `9a6cc3d` counts only busy ones.
- The first tests required half as many faults, and failed without idle cores. They now require untouched pages to come back.
