# The baseline

The baseline is commit `bfb00e7`; its tag `baseline` is lost. It is the first that does the whole job: the demo
evicts the 18-guest corpus, kills the service and reads every byte back. Later versions are measured against it.

Its protocol predates the first release, so its clients and service talk only to each other. To compare, let the
current benchmark drive its program:

```sh
git worktree add ../baseline bfb00e7 && cargo build --release --manifest-path ../baseline/Cargo.toml
target/release/coldpool-sim bench --dumps corpus --coldpool ../baseline/target/release/coldpool
```

## Against the baseline

Corpus seed 2, on 32 cores with reserved CPU and Linux 6.18. The baseline and `3a7c6cc` alternated, three runs each.

| Measure | Baseline | `3a7c6cc` |
|---|---|---|
| Storm, 18 guests, 16 cores, GiB/s | 2.02, 2.20, 1.94 | 2.73, 2.92, 2.80 |
| The same, MiB per CPU-second | 161, 176, 153 | 201, 216, 208 |
| The same, 32 cores | 2.31, 2.32, 2.27 | 3.21, 3.30, 3.39 |
| The same, one domain per guest, 16 cores | 2.17, 2.18, 2.23 | 2.41, 2.54, 2.35 |
| Storm, 300 VMs, 16 cores | 1.93, 2.09, 2.02 | 3.16, 3.08, 2.85 |
| Restore after the first pass, MiB/s | 735, 720, 747 | 1,191, 1,118, 1,089 |
| Restore when settled, MiB/s | 539, 569, 529 | 1,146, 926, 937 |
| First touch against plain memory, 4 KiB pages | 0.69, 0.75, 0.74 | 1.10, 1.15, 1.13 |
| The same, huge pages | 0.50, 0.48, 0.48 | 0.88, 0.94, 1.00 |

On a shared host with Linux 7.3, one run each, the net ratio went from 8.15 to 8.10 when settled and from 5.52 to 5.51 after the first
pass. A VM that is idle again after evicting 16 MiB went from 8.1 to 1.2 MiB. The 16-core storm reached only 2.35 GiB/s there, and its
worst p99 access time was 1,925 µs.

## Against release 0.1.0

On the same kind of machine, `1d82d46` and `0adec85` alternated, three runs each.

| Measure | `1d82d46` | `0adec85` |
|---|---|---|
| Storm, 18 guests, 16 cores, GiB/s | 2.64, 3.17, 2.76 | 2.99, 3.00, 3.43 |
| The same, 32 cores | 3.34, 3.37, 3.14 | 3.74, 3.83, 4.10 |
| The same, one domain per guest, 16 cores | 2.50, 2.59, 2.19 | 2.40, 2.54, 2.66 |
| Storm, 300 VMs, 16 cores | 3.21, 3.53, 2.87 | 3.48, 3.76, 3.81 |
| Restore after the first pass, MiB/s | 1,075, 1,324, 1,006 | 1,180, 1,361, 1,388 |
| Restore when settled, MiB/s | 1,049, 1,088, 933 | 1,140, 1,237, 1,393 |
| First touch against plain memory, huge pages | not run | 0.83, 0.88, 0.82 |

## Latency

Latency was not measured for the baseline. These are the phases of `3a7c6cc` whose p99 from arrival passed 2 ms, in µs:

| Phase | Access p99 | From arrival | Floor, from arrival |
|---|---|---|---|
| Unpinned, busy host | 461, 831, 1,589 | 2,114, 2,261, 5,997 | 1,614, 1,884, 2,097 |
| Pinned, busy host | 410, 391, 420 | 2,884, 2,753, 3,097 | 1,827, 1,704, 1,507 |
| Pinned, storm with a restart | 500, 436, 469 | 2,114, 2,114, 2,032 | 1,442, 1,303, 2,114 |

[fault-latency.md](fault-latency.md#the-causes) has the causes. The same phases at `0adec85`, and the one other that passed 2 ms:

| Phase | Access p99 | From arrival | Floor, from arrival |
|---|---|---|---|
| Unpinned, busy host | 623, 406, 467 | **2,228**, 926, 983 | 1,573, 1,384, 1,057 |
| Pinned, busy host | 354, 367, 373 | 721, 1,827, 1,081 | 1,409, 1,409, 1,368 |
| Pinned, storm with a restart | 467, 489, 467 | 1,647, 1,671, 1,548 | 2,007, 1,942, 2,359 |
| Unpinned, storm | 1,278, 909, 881 | 2,490, 1,696, 1,638 | 2,441, 1,409, 1,311 |

In the first run, the virtual cores waited 31 s for the hypervisor, against 6 and 14 s in the others. Three more runs on another such machine met the limit in
every phase: at most 1,982 µs, except for 2,073 against a floor of 2,310. Over the six runs, 71 of 72 phases met it, and no p99 access time passed 1,278 µs.

In one run on a shared host with Linux 7.3,
every phase was under 2 ms or within 0.5 ms of the floor, but the p99 access time of unpinned VMs in a storm was 2.6 to 2.7 ms, and the floor's 2.4 to 2.6.

## Release 0.2 against both

The mixed corpus (8,259 MiB), on 32 reserved cores with Linux 6.18. The three builds alternated, and the benchmarks of `35daab5` drove the two old programs.
Those have no bases, and isolate through one domain per VM. In the first run of each cell, other tenants of the machine took CPU time.

| Measure | `bfb00e7` | `ff33910` | `957fa1c` |
|---|---|---|---|
| Net ratio, isolated with bases: first pass, settled | | | 4.49, 5.31 |
| The same without a base | 2.82, 3.37 | 2.81, 3.36 | 2.70, 3.34 |
| The same in one domain | 4.69, 6.16 | 4.68, 6.14 | 4.67, 6.07 |
| CPU-s to evict and settle a GiB, with bases | | | 25.7, 27.8, 28.1 |
| The same without a base | 47.7, 38.0, 42.2 | 37.4, 38.3, 38.6 | 39.2, 36.7, 38.4 |
| Storm on 16 cores, GiB/s, with bases | | | 2.44, 2.38, 2.45 |
| The same without a base | 1.36, 1.55, 1.52 | 2.01, 2.31, 2.20 | 2.47, 2.21, 2.30 |
| The same in one domain | 1.31, 1.52, 1.50 | 2.76, 2.60, 2.71 | 2.57, 2.50, 2.73 |
| 200 VMs, idle host: mean access time above the floor, µs | 168, 127, 119 | 151, 123, 122 | 62, 58, 55 |
| The same, p99 | 590, 442, 420 | 586, 426, 416 | 270, 255, 239 |
| The same in a storm, p99 from arrival | 8,978, 1,073, 1,114 | 85,983, 1,499, 1,204 | 565, 590, 590 |

One more run of `957fa1c` had all phases, pinned and unpinned. The access p99 was at most 0.50 ms, and 0.37 ms with the service killed. From arrival it was at most 0.68 ms, except for 1.7 ms on a busy host.

### The release commit

`9749040` alternated with both in the same way, on a new build of the corpus (8,263 MiB). It has two runs, because the time limit of the measurement ended before its third.
The virtual cores waited 152, 2 and 11 s for the hypervisor in the rounds of the old programs, and 78 and 42 s in those of `9749040`.

| Measure | `bfb00e7` | `ff33910` | `9749040` |
|---|---|---|---|
| Net ratio, isolated with bases: first pass, settled | | | 4.47, 5.34 |
| The same without a base | 2.86, 3.42 | 2.85, 3.41 | 2.74, 3.41 |
| The same in one domain | 4.69, 6.15 | 4.68, 6.13 | 4.66, 6.09 |
| CPU-s to evict and settle a GiB, with bases | | | 30.3, 27.1 |
| The same without a base | 46.3, 39.6, 41.8 | 42.6, 38.6, 38.2 | 40.2, 35.2 |
| Storm on 16 cores, GiB/s, with bases | | | 2.62, 2.69 |
| The same without a base | 1.54, 1.91, 1.85 | 2.09, 2.54, 2.57 | 2.46, 2.43 |
| The same in one domain | 1.42, 1.78, 1.75 | 2.57, 3.21, 3.05 | 2.83, 3.15 |
| 200 VMs, idle host: mean access time above the floor, µs | 141, 124, 114 | 140, 111, 128 | 68, 66 |
| The same, p99 | 496, 434, 422 | 498, 383, 440 | 291, 274 |
| The same in a storm, p99 from arrival | 2,408, 1,008, 1,114 | 1,573, 1,352, 1,155 | 618, 618 |
| 16 random readers, 16 cores: thousands of faults/s | | 17.5, 18.1, 15.2 | 78.3, 67.7 |

The other rows ran only with `9749040`. The two spikes ran at the same time, on 8 cores each.

| Measure | `9749040` | Its floor |
|---|---|---|
| A storm on 10 cores: p99 from arrival, µs | 1,679, 3,178 | 827, 754 |
| 1,000 VMs, uniform, at the full rate: access p99, µs | 5,439, 4,882 | 614, 737 |
| 1,000 VMs, Zipf: thousands of reads/s | 161, 161 | |
| The same, access p99, µs | 1,737, 1,679 | 389, 475 |
| One reader in order, MiB/s | 468, 451 | |
| The slowest other count | 557, 491 | |
| A spike at 1.7 times the budget: p99, ms | 0.92, 0.72 | |
| The same with the service dead | 0.64, 0.51 | |
| Beside a disk of 200 IOPS: p99, ms | 0.21, 0.26 | 0.14, 0.21 without disk faults |

A spike of `cc657b1` on pieces of `/usr` without a base, also on 8 reserved cores, had 1.20, 2.39 and 0.75 ms. So the limit of 2 ms does not hold for every content.

## Against KSM and zram

Three runs of the `peer` row at `0adec85`, on 8 cores of shared hosts, one domain:

| | KSM + zram lz4 | coldpool, first pass | coldpool, settled |
|---|---|---|---|
| Net ratio | 3.33 in each | 5.51 in each | 7.80, 7.77, 7.77 |
| MiB per CPU-second | 112, 102, 108 | 202, 202, 205 | 44, 43, 41 |
| Sequential restore, MiB/s | 539, 590, 519 | 833, 833, 714 | 1,058, 1,154, 574 |
| Fault p99, µs | 88, 97, 90 | 393, 2,228, 889 | 444, 561, 2,179 |

The peer evicted at 115 to 139 MiB per CPU-second on other days. Cells above 2 ms also occur before the short sleeps of the fault thread (up to 3.2 ms at
`1918dc0`), and the hosts stole up to 17% of the CPU time. zram serves a fault in the faulting thread, so it wakes no other core.

## One tebibyte in release 0.2

During the work on release 0.2, the `terabyte` row ran with 1,000 VMs and a budget of 64 GiB on 8 cores: 10,814 segments, 11.1 GiB of host memory, and restarts of 6.1 and 6.5 s.
At `397f2e7` only 500 VMs completed, with a restart of 3.85 s. One run with a budget of 24 GiB refused the 239th VM for lack of budget, which did not recur.

## Interfaces

At `3a7c6cc`, the worst gap was one VM with 1 GiB of random bytes, which took 6 s to evict, ten times as long as zeros. Other runs of the same
program took 3.1 and 3.8 s. The cores were 84% idle: the VM had one batch in flight.
[single-vm-eviction.md](single-vm-eviction.md) has the causes and what became of the gap.

## The fault scenarios at `ff33910`

`coldpool-sim faults SCENARIO` with its defaults, on a VM with 8 AMD EPYC cores, 32 GiB and Linux 7.3. The round, the crash points and the
reference race shared its cores, as in `tools/check-promises`.

| Scenario | Size | Result |
|---|---|---|
| `round` | 2 hosts of 12 VMs of 64 MiB | 1,516 failures and 1.001 × 10⁹ checked page reads in 718 s, with no violation. 48 VMs stopped on a damaged spill file, and no other. |
| `storm` | 300 VMs of 80 MiB, 124 times the working reserve | Drained in 18 to 32 s in nine runs on five such VMs, with up to 26 refusals for `budget`. Peak 98.0% of the budget. |
| `storm --parent-cgroup /sys/fs/cgroup/memory` | The same, under cgroup version 1 | Drained in 29 s. The cgroup peaked at 98.2% of the budget and never reached its limit. |
| `overcommit` | 32 VMs of 256 MiB, budget 4 GiB | Rewritten in 21 s, with 5.7 GiB spilled. Peak 83% of the budget. |
| `reference-race` | 2,000 holders of one segment | 10,902 publications, 5,452 kills and 2,714 exits. All 31 segments seen were freed and uncharged. |
| `crash-points` | 159 system calls | 155 kills at a call, with no violation. The number of calls varies with timing: four runs made fewer, and were killed after their last. |
| `recovery` | 300 VMs, 30 of them paused | Deduplication resumed after 1.18 to 1.33 s with each kind of ledger damage, on four such VMs. |

## Six guests at `ff33910`

From `tools/check-guests`. The six guests have 1 GiB each and an idle threshold of 10 s. A run takes 15 minutes on 14 AMD EPYC cores with Linux 7.3 and QEMU 7.2. In this
one the older build was release 0.1.0. Swap the two commits to let newer clients meet the older service.

| Stage | Host memory | Of which memfds |
|---|---|---|
| Booted, eviction off | 3,652 MiB | 9 MiB |
| Idle for 60 s | 1,085 MiB | 614 MiB |
| Service killed; every query repeated, with the same answers | 1,711 MiB | 468 MiB |
| Upgraded, and idle again | 1,100 MiB | 503 MiB |
| Killed again; same answers | 1,731 MiB | 538 MiB |
| Rolled back, and idle again | 1,324 MiB | 505 MiB |

After each replacement, all six guests held the 8,192 random pages, and the segments stored each of them once.

## Memory in release 0.2.0

Row `ratio`, on 8,263 MiB of non-zero pages. The two bases take 482 MiB. The net ratio charges each VM a 25th of one base, as on a host
with 300 VMs from a dozen images. The CPU time of the settled stage is that of settling alone. No two builds of the corpus are equal, and
[others gave ratios up to 4% higher or lower](block-size.md#the-margin-of-one-domain).

| Sharing | Stage | Host memory, MiB | Segments, MiB | Net ratio | With whole bases | CPU time, s per GiB |
| --- | --- | --: | --: | --: | --: | --: |
| isolated with bases | first pass | 2177 | 1631 | 4.47 | 3.80 | 6.66 |
| isolated with bases | settled | 1876 | 1330 | 5.34 | 4.40 | 22.0 |
| isolated | first pass | 3018 | 2955 | 2.74 | | 6.77 |
| isolated | settled | 2423 | 2359 | 3.41 | | 31.0 |
| one domain | first pass | 1772 | 1702 | 4.66 | | 5.45 |
| one domain | settled | 1358 | 1284 | 6.09 | | 20.9 |

Measured on 32 cores of AMD EPYC, 126 GiB, Linux 6.18.

Defaults were tuned on every other guest in name order, starting with the first. Net ratios of each half alone, on another build of the corpus:

| Half | With bases, first pass | With bases, settled | The same with whole bases | Isolated, settled | One domain, settled |
|---|--:|--:|--:|--:|--:|
| Tuning | 4.98 | 6.32 | 3.82 | 3.62 | 6.24 |
| Held out | 4.33 | 4.95 | 3.37 | 3.21 | 4.93 |

## Running guests in release 0.2.0

By the method of [the manual](../docs/benchmarks.md#running-guests).

| Requests/s | Guest RAM saved, minutes 15 to 30 | 75 to 90 | CPU (control) | Bytes rewritten per byte published |
|--:|--:|--:|---|--:|
| 0 | 68% | 69% | 7% (5%) | 0.8 |
| 5 | 52% | 50% | 20% (14%) | 1.1 |
| 100 | 30% | 28% | 93% (90%) | 1.7 |

Medians of three machines, each with 6 shared cores of AMD EPYC and Linux 7.3.

With idle cores, an evicted guest reads 5,000 random keys in 1.2 s and scans a table of 100 MB in 2.9 s; its control takes under 0.5 s for each.
Those are medians of nine wake-ups on 32 cores with Linux 6.18. On saturated cores the scan takes
15 s or more, longer than without prefetching. Unused prefetched pages hold up to 400 MiB at first, and some stay for over ten minutes.

## Targets that release 0.2.0 missed

| Target | Where it is missed | Cause |
|---|---|---|
| p99 from arrival under 2 ms in a storm | 1.7 and 3.2 ms under `taskset -c 0-9`, where the floor takes 0.8 ms | [Guests and fault workers queue on the cores that the storm leaves](fault-latency.md#scheduling-in-a-storm) |
| Half of release 0.1's mean access time above the floor | 200 VMs: 67 µs against 128 | [Decoding and system calls with cold caches](fault-latency.md#what-a-fault-costs-now) |
| p99 access time under 2 ms | 32 threads of one VM on 8 shared cores | [Probably the hypervisor, which is slow to back fresh memory](parallel-faults.md#prefetching-for-uniform-faults) |
| p99 access time of 200 µs | 200 VMs | [Each fault decodes a block of up to 8 pages](fault-latency.md#what-a-fault-costs-now) |
| 200,000 faults/s, within 1 ms of the floor's p99 | Both loads | [CPU time, and the two threads of the busiest VM](fault-latency.md#what-a-fault-costs-now) |
| Restoring in order at 3 GiB/s | Every thread count | [A settled page decodes nearly a block of its own](parallel-faults.md#parallel-readers) |
| A settled ratio of 6.1 in one domain | 6.09 on this build of the corpus | [Blocks are smaller than in release 0.1, for faster faults](block-size.md#the-margin-of-one-domain) |
| A storm of 3 GiB/s on 16 cores | Isolated VMs with bases | [Every page is encoded, and decoded again to validate it](encoding-time.md) |
| A saving that does not decay | Running guests under traffic, by 1 to 2 points in an hour | [Probably the limit on their probe faults](running-guests.md#rechecks) |
| A wake-up with half the delay of release 0.1 | Hosts without idle cores | [Prefetching competes with the vCPU](wake-up-prefetching.md#wrong-guesses-and-open-problems) |
| First touch at 0.9 of plain memory's speed | Huge pages | [One round trip per window](readahead.md#huge-pages) |
| Restart with 1 TiB in 5 s | 8 cores | [The index is rebuilt from 136 million fingerprints](#one-tebibyte-in-release-02) |
| A pool within 1.25 times its compacted size | The peaks of 2 runs in 10 at an overcommit of 1.4 | [Each move of the hot sets turns a fifth of the pool into garbage](memory-pressure.md#results) |
| Under 0.1% of the budget spilled | 1 run in 9 at an overcommit of 1.7 | [Not traced](memory-pressure.md#less-garbage-on-a-full-host) |
| 20 B of metadata per page | The corpus, whose VMs are small | Fixed costs; the `terabyte` row meets it |

## Release 0.3.0 against 0.2.0

Three alternating runs of `bench --brief --rows ratio,storm,latency` on 32 shared cores
of AMD EPYC. Its dumps are 3 GiB of a `tar` archive of `/usr` and build files, cut into 16 parts. Its VMs use the Rust API, so it does not cover the allocator of `run`.

| | 0.2.0 | 0.3.0 |
|---|---|---|
| p99 access time at 20,000 faults/s, µs | 301, 301, 305 | 317, 324, 311 |
| The same in a storm | 672, 565, 582 | 782, 606, 692 |
| The same from the access's arrival | 1,745, 2,851, 1,933 | 2,556, 2,277, 1,638 |
| Storm on 16 cores, GiB/s | 2.12, 2.13, 2.33 | 1.95, 2.20, 2.05 |
| Settled ratio of isolated VMs | 2.53, 2.52, 2.38 | 2.53, 2.53, 2.53 |

With a budget of 4 GiB, both admit 14 untouched VMs of 256 MiB, or 32 with `spill_dir` and `max_overcommit = 2`.
