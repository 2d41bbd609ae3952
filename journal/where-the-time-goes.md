# Where the time goes

The main job is `tools/full-host/run`: 300 isolated VMs with bases and huge pages, filled with real guest pages, at an overcommit of 1.4.
Every page that is read is checked. Each section has the tables of one commit.

## How the columns are measured

| Column | Source |
|---|---|
| Half, 90%, last | When that share of the VMs had finished the phase |
| Cores | `/proc/stat` until 90% had finished: user, kernel and idle. Disk waits were 1% or less, and steal time is stated below each table |
| vCPUs | Each guest thread's own clocks and `schedstat`: running, runnable without a core, and blocked in a fault or a call |
| VMs | One unfinished VM is sampled every 50 ms. A guest thread is runnable; or else a client thread is; or one is in uninterruptible sleep; or all sleep, waiting for the service or a timer |
| CPU-s | `/proc/PID/stat` of the service and the VMs. The guests' part comes from their threads' clocks |
| Tail | The CPU time of the last tenth of the VMs, over the mean |

## The limits

All are for 32 cores. `--plain` runs the same guests without a pool, and took 1.4 s to fill 37.5 GiB, 0.6 s to write 30 GiB and 0.7 s to read 75 GiB.
Its first fill after a boot took 9.5 s, while the hypervisor backed fresh memory.

| Phase | Limit | Counted as |
|---|---|---|
| Fill | 1.4 s per 37.5 GiB | Plain memory |
| Storm | 1.8 to 2.9 s per 37.5 GiB | 6 to 9.5 µs per page to compress with a fast codec, validate and free |
| Settle | 27 s per 75 GiB | 11.7 CPU-s per GiB to encode densely and validate |
| Wake | 1.9 s per 30 GiB | 0.5 GiB/s per core to decode and map only the pages that are written |
| Read | 3.4 s per 75 GiB | The same for the evicted half, and 1 s to read memory |

Only the first is measured on this hardware. The others come from single-process prototypes on Ice Lake cores, so they are estimates.

## Release 0.3.0, `0b8de0d`

32 reserved cores of AMD EPYC (family 25) with 128 GiB and Linux 6.18, in a virtual machine. No larger machine was available; hosts share nothing, so more machines would not make the job larger.
The two sizes alternated, three runs each. The tables show the run with the median total.

### 150 GiB in a budget of 107

The runs took 294, **304** and 306 s.

| Phase | Half, 90%, last, s | Limit, s | Over it | Cores: user, kernel, idle, % | vCPUs: running, queued, blocked, % | VMs: guest, client, uninterruptible, asleep, % | CPU-s: service, clients, guests | Tail | GiB after |
|---|---|--:|--:|---|---|---|---|--:|--:|
| Fill 75 GiB | 15.7, 16.9, 17.2 | 2.8 | 6x | 6, 28, **66** | 1, 1, 99 | 3, 4, **93**, 0 | 2, 119, 60 | 1.3 | 76.0 |
| Storm | 18.2, 18.3, 18.3 | 3.6 to 5.8 | 3x to 5x | 60, 28, 10 | | 0, 12, 0, **88** | 310, 203, 0 | 1.0 | 15.8 |
| Fill 75 GiB | 18.0, 18.9, 19.1 | 2.8 | 7x | 6, 38, **56** | 1, 1, 98 | 6, 5, **89**, 0 | 3, 161, 88 | 1.2 | 91.0 |
| Storm | 19.8, 20.0, 20.0 | 3.6 to 5.8 | 3x to 6x | 56, 33, 11 | | 0, 19, 0, **81** | 312, 251, 0 | 1.0 | 30.6 |
| Settle 150 GiB | 110.9 | 54 | 2.1x | 74, 11, 15 | | | 2,360, 648, 0 | | 25.5 |
| Wake: write 60 GiB | 29.4, 32.1, 32.9 | 3.8 | 9x | 44, **56**, 0 | 1, **73**, 26 | 54, 37, 1, 9 | 10, 838, 188 | 1.2 | 100.4 |
| Read 150 GiB | 53.0, 63.7, 66.5 | 6.8 | 10x | 39, **61**, 0 | 1, 41, 58 | 44, 45, 1, 10 | 72, 1,749, 283 | 1.1 | 97.2 |

| Scattered reads | Access p50, p99, maximum | p99 from arrival | Worst of the three runs | Client CPU per read |
|---|---|--:|--:|--:|
| 20,000/s, Zipf over 200 VMs | 83 µs, 0.28 ms, 2.9 ms | 0.40 ms | 0.40 ms | 83 µs |
| The same across a restart | 99 µs, 0.40 ms, 5.8 ms | 0.51 ms | 0.51 ms | |
| 200,000/s, uniform | 215 µs, 1.3 ms, 16 ms | 2.2 ms | 2.2 ms | 94 µs |

Steal time was 1% or less. The peak was 103.5 GiB. The wake-up wrote 1.1 to 5.1 GiB to disk, and its slowest access took 1.4 to 3.2 s. The read took 55, 63 and 67 s.

### 75 GiB in a budget of 54

`--vm-mib 256`. The runs took 169, **174** and 183 s.

| Phase | Half, 90%, last, s | Limit, s | Over it | Cores: user, kernel, idle, % | vCPUs: running, queued, blocked, % | VMs: guest, client, uninterruptible, asleep, % | CPU-s: service, clients, guests | Tail | GiB after |
|---|---|--:|--:|---|---|---|---|--:|--:|
| Fill 37.5 GiB | 7.8, 8.3, 8.4 | 1.4 | 6x | 7, 28, **66** | 1, 1, 99 | 3, 3, **93**, 0 | 1, 57, 30 | 1.1 | 38.4 |
| Storm | 10.6, 10.7, 10.7 | 1.8 to 2.9 | 4x to 6x | 53, 27, 20 | | 0, 11, 0, **89** | 154, 115, 0 | 1.0 | 8.3 |
| Fill 37.5 GiB | 7.8, 8.4, 8.5 | 1.4 | 6x | 7, 30, **63** | 1, 1, 99 | 5, 4, **90**, 0 | 2, 63, 32 | 1.1 | 45.9 |
| Storm | 11.5, 11.6, 11.7 | 1.8 to 2.9 | 4x to 7x | 48, 29, 23 | | 0, 19, 0, **81** | 154, 131, 0 | 1.0 | 15.8 |
| Settle 75 GiB | 60.7 | 27 | 2.2x | 67, 11, 22 | | | 1,192, 318, 0 | | 13.5 |
| Wake: write 30 GiB | 16.4, 19.0, 20.2 | 1.9 | 11x | 43, **54**, 3 | 1, **68**, 31 | 32, 26, 1, 41 | 36, 476, 106 | 1.1 | 48.5 |
| Read 75 GiB | 29.9, 33.2, 34.8 | 3.4 | 10x | 42, **58**, 0 | 1, 55, 44 | 61, 36, 0, 3 | 21, 923, 154 | 1.2 | 47.9 |

The p99 from arrival was 0.36, 0.47 and 2.0 ms for the three loads. In the worst run, with 7% of steal time, the last was 5.3 ms.

### What the tables say

- **There is hardly a tail.** The last VM ends at most 6% after the 90th percentile. The last tenth had 1.0 to 1.3 times the mean CPU time, so they had a little more work; none met a fault of the host.
- **The fill waits inside the kernel.** Two thirds of the cores idle while nine VMs in ten have a client thread in uninterruptible sleep. That is coordination, not work.
- **A storm is mostly work**, 26 to 29 µs per page, of which the service has 16. But nearly nine VMs in ten sleep on the service while up to a fifth of the cores idle.
- **Settling is work**, 20 CPU-s per GiB, since it decodes, sorts and encodes every page a second time. Up to a fifth of the cores idle here too.
- **Waking up and reading are work in the clients**: 53 to 61 µs for each page that the guest writes, against a limit of 8. They restore more than is used, decode a block for each page, and evict again.
  The guests mostly queue for a core behind that work.

## Page records, before the service's new scheduling, `637ba50`

75 GiB in a budget of 54, on 32 reserved cores. Three runs with `--perf` took 234, 215 and 226 s. They did not alternate with 0.3.0, whose column is from the section above,
and only these figures were kept. **The whole job was 30% slower than in 0.3.0.**

| Phase | Last VM, s | 0.3.0, s | Limit, s | Idle cores | Other figures |
|---|---|--:|--:|---|---|
| Fill 37.5 GiB | 2.1 and 2.3 | 8.4 | 1.4 | 1% | 9.5 s in the first run after the boot |
| Storm | 8.7 to 9.1 | 10.7 | 1.8 to 2.9 | 20% to 23% | 95 CPU-s in the service and 125 in the clients |
| Fill 37.5 GiB | 4.1 and 4.4 | 8.5 | 1.4 | | 8.3 s in the first run |
| Storm | 12.5 to 13.1 | 11.7 | 1.8 to 2.9 | 35% | |
| Settle 75 GiB | **91 to 109** | 60.7 | 27 | **69% to 74%** | About 667 and 244 CPU-s; ends at 12.8 GiB |
| Wake: write 30 GiB | 20.7 to 23.5 | 20.2 | 1.9 | | 3 GiB spilled |
| Read 75 GiB | **49.5 to 53.7** | 34.8 | 3.4 | | 2.4 to 2.8 GiB spilled |

The p99 from arrival at 200,000 reads/s was 2.4 to 2.9 ms, against 2.0.

- **The fill no longer waits** [for a lock of the kernel](first-touch-of-huge-pages.md).
- **The first storm costs the service 38% less CPU time, but as many cores idle.** Of all samples, 18% were in `_raw_spin_unlock_irqrestore`, 14% in LZ4 compression and 5% in decompression.
- **Settling does 40% less work and takes 50% to 80% longer.** With seven cores in ten idle, that is coordination.
- **The read has a tail.** Half of the VMs had finished after 29 s, as in 0.3.0. The last tenth had twice the mean CPU time, so they had more work.

## Page records with lanes of compaction, `6cceaa4`

75 GiB in a budget of 54, on the same kind of machine. **150 GiB was not run**, for lack of time. Release 0.3.0 and this commit alternated, three runs each, and every page was correct.
Later changes to settling, such as `f106cfd` and `d3986cb`, are not in these figures.

| | First run | Second run | Third run |
|---|---|---|---|
| 0.3.0 | 199 s. It came first after the boot, so its fills took 24 and 16 s | 177 s | 226 s, with 3.9% of steal time, and 6% to 9% in three phases |
| `6cceaa4` | **147 s** | 136 s | 154 s, with 0.9% of steal time |

The other four runs had at most 0.1% of steal time. The third run of `6cceaa4` used the script from which `tools/full-host` was ported, which has the same phases and fewer columns.
Only the second run of 0.3.0 was undisturbed, and it agrees with the 174 s above. **Against it, the job is 13% to 23% faster, but waking up and reading are slower.**

| Last VM in runs 1, 2 and 3, s | 0.3.0 | `6cceaa4` | Median run against the second of 0.3.0 |
|---|---|---|--:|
| First fill | 24.3, 8.4, 8.3 | 2.6, 2.5, 2.7 | -69% |
| First storm | 11.3, 10.7, 13.2 | 6.9, 7.0, 8.1 | -36% |
| Second fill | 16.3, 8.3, 9.2 | 5.4, 3.9, 4.5 | -35% |
| Second storm | 12.3, 11.7, 15.5 | 8.6, 7.6, 8.3 | -26% |
| Settle | 62.7, 63.7, 95.8 | 41.1, 37.4, 43.5 | -35% |
| Wake | 20.3, 19.9, 25.4 | 23.5, 21.5, 25.0 | **+18%** |
| Read | 32.2, 35.2, 39.6 | 39.5, 37.1, 42.8 | **+12%** |

The run with the median total:

| Phase | Half, 90%, last, s | Limit, s | Over it | Cores: user, kernel, idle, % | vCPUs: running, queued, blocked, % | VMs: guest, client, uninterruptible, asleep, % | CPU-s: service, clients, guests | Tail | GiB after |
|---|---|--:|--:|---|---|---|---|--:|--:|
| Fill 37.5 GiB | 2.1, 2.4, 2.6 | 1.4 | 1.9x | 32, 67, 1 | 4, 81, 14 | 84, 1, 0, 14 | 2, 29, 50 | 2.0 | 38.2 |
| Storm | 6.8, 6.9, 6.9 | 1.8 to 2.9 | 2.4x to 4x | 49, **43**, 8 | | 0, 23, 0, 77 | 89, **114**, 0 | 1.0 | 12.6 |
| Fill 37.5 GiB | 3.9, 5.1, 5.4 | 1.4 | 4x | 20, **76**, 3 | 4, 76, 20 | 57, 7, 0, 36 | 9, 59, 91 | 1.3 | 49.0 |
| Storm | 8.4, 8.5, 8.6 | 1.8 to 2.9 | 3x to 5x | 62, 32, 5 | | 0, 30, 0, 69 | 130, 126, 0 | 1.1 | 22.8 |
| Settle 75 GiB | 41.1 | 27 | 1.5x | 76, 11, 13 | | | 837, 304, 0 | | 13.0 |
| Wake: write 30 GiB | 18.5, 21.2, 23.5 | 1.9 | 12x | 48, **50**, 2 | 1, **68**, 31 | 36, 16, 0, 48 | 61, **558**, 111 | 1.2 | 47.0 |
| Read 75 GiB | 27.5, 35.9, 39.5 | 3.4 | 12x | 46, **53**, 0 | 1, 51, 48 | 51, 44, 2, 3 | 54, **1,024**, 146 | **1.6** | 45.8 |

| Scattered reads, runs 1, 2 and 3 | Release | Access p50, µs | Access p99, ms | p99 from arrival, ms | Maximum, ms |
|---|---|---|---|---|---|
| 20,000/s, Zipf over 200 VMs | 0.3.0 | 91, 91, 117 | 0.30, 0.28, 0.40 | 0.40, 0.36, 0.51 | 4.1, 4.5, 4.9 |
| | `6cceaa4` | 99, 83, 117 | 0.36, 0.30, 0.40 | 0.47, 0.40, 0.51 | 2.2, 2.9, 3.8 |
| The same across a restart | 0.3.0 | 99, 99, 128 | 0.36, 0.36, 0.47 | 0.47, 0.47, 0.61 | 4.1, 4.5, 11 |
| | `6cceaa4` | 117, 99, 140 | **0.56, 0.47, 0.61** | 0.72, 0.61, 0.94 | 4.5, 3.8, 6.9 |
| 200,000/s, uniform | 0.3.0 | 197, 215, 362 | 1.2, 1.3, 3.8 | 2.0, 2.4, 9.7 | 16, 30, 101 |
| | `6cceaa4` | 235, 215, 304 | 1.7, 1.4, 2.4 | 3.4, 2.4, 4.9 | 60, 25, 33 |

Percentiles are upper bounds of buckets that are 9% apart. The peak was 51.4 GiB, against 51.6 in 0.3.0. Disk waits were 1% or less.

### What the tables say

The first fill and settling are within twice their limits. In no fill, storm or settling were more than 13% of the cores idle, so what remains is work. No profile was taken of this commit.

- **A storm costs 21 µs per page**, against 28 in 0.3.0 and a limit of 6 to 9.5. The whole gain is the service's: the clients still take 12 µs, and the kernel has 43% of the cores. The second storm costs 26 µs; most of the difference is in the service.
- **The second fill ends near the budget**, at 49 of 54 GiB. The clients take twice the CPU time of the first fill, a third of the VMs sleep, and the kernel has three quarters of the cores.
- **Waking up costs the clients 66 to 75 µs for each written page**, against a limit of 8. The guests queue for a core behind that work, and half of the VMs wait for the service or a timer.
- **The read is work in the clients too, and it has a tail.** Half of the VMs finish as early as in 0.3.0, but the last ends 11 to 12 s later, against 5 to 7. The last tenth had 1.6 times the mean CPU time, so they had more work.

### Regressions

Against the two runs of 0.3.0 without steal time. Except for the first, their causes were not traced.

| | 0.3.0 | `6cceaa4` |
|---|--:|--:|
| Memory after the two storms, which [the fast tier](page-records.md) holds until it settles | 8.5 and 16.1 GiB | 12.6 and 23 GiB |
| Wake, and the clients' CPU time in it | 20 s, 467 to 471 CPU-s | 21.5 to 25.0 s, 517 to 592 CPU-s |
| Read, and the clients' CPU time in it | 32 to 35 s, 846 to 917 CPU-s | 37 to 43 s, 939 to 1,093 CPU-s |
| Written to disk in the wake and the read | 1.8 to 3.2 GiB | 3.6 to 5.1 GiB |
| Access p99 across a restart | 0.36 ms | 0.47 to 0.61 ms |
| Access p99 at 200,000 reads/s | 1.2 to 1.3 ms | 1.4 to 2.4 ms |

The settled pool is smaller, at 13.0 to 13.2 GiB against 13.7. The slowest access of the wake-up took 1.4 to 1.8 s, against 2.3 to 4.2.
Waking up and reading are now 43% of the job, and furthest from their limits, so they should be profiled next.

## Segments written by the VMs, and learned prefetching, `927abd5`

300 VMs with 75 GiB in a budget of 54, on 32 reserved cores of AMD EPYC (family 25) with Linux 6.18. **150 GiB was not run**, for lack of time, and no profile was taken.
Release 0.3.0 and this commit alternated, three runs each, and every page was correct. Later changes, such as `dd27a3b` and `e6c6c6a`, are not in these figures.

The first run of 0.3.0 came first after the boot, and had up to 23% of steal time in a phase, so that pair is not compared. No phase of another run had more than 4%, and the third pair had none.
The ratios are those of the medians, and in parentheses those of the second and third pairs.

| Last VM in runs 1, 2 and 3, s | 0.3.0 | `927abd5` | Ratio | Limit, s |
|---|---|---|---|--:|
| First fill | 26.5, 8.3, 8.8 | 1.9, 2.1, 1.8 | 0.22 (0.25, 0.20) | 1.4 |
| First storm | 26.5, 10.2, 10.8 | 5.0, 5.1, 4.6 | 0.46 (0.50, 0.43) | 1.8 to 2.9 |
| Second fill | 19.7, 9.3, 9.1 | 4.3, 3.5, 2.7 | 0.38 (0.38, 0.30) | 1.4 |
| Second storm | 23.9, 11.1, 12.3 | 5.2, 5.9, 4.4 | 0.42 (0.53, 0.36) | 1.8 to 2.9 |
| Settle | 121.1, 64.0, 61.4 | 38.8, 39.5, 33.2 | 0.61 (0.62, 0.54) | 27 |
| Wake | 27.5, 21.6, 19.8 | 6.1, 6.1, 5.3 | 0.28 (0.28, 0.27) | 1.9 |
| Read | 42.5, 37.2, 28.4 | 16.6, 15.8, 13.9 | 0.42 (0.42, 0.49) | 3.4 |
| The job, with 19 s of scattered reads | 307, 181, 170 | 97, 97, 85 | 0.54 (0.54, 0.50) | |

| Against the targets | 0.3.0 | `927abd5` | Ratio | Target |
|---|---|---|---|---|
| Both storms, s | 50.4, 21.3, 23.1 | 10.2, 11.0, 9.0 | 0.44 (0.52, 0.39) | 0.4: missed |
| Service and clients from the first fill until settled, CPU-s | 2,727, 2,224, 2,212 | 1,435, 1,486, 1,232 | 0.65 (0.67, 0.56) | 0.6: missed |
| Wake and read, s | 70.0, 58.8, 48.2 | 22.7, 21.9, 19.2 | 0.37 (0.37, 0.40) | 1/3: met by the wake alone |
| Client CPU per read at 200,000/s, µs | 93, 94, 91 | 87, 87, 86 | 0.93 (0.93, 0.94) | 0.7: missed |
| The same at 20,000/s | 91, 91, 79 | 90, 93, 76 | 0.99 (1.01, 0.97) | |

The first run, one of two with the median total:

| Phase | Half, 90%, last, s | Limit, s | Over it | Cores: user, kernel, idle, % | vCPUs: running, queued, blocked, % | VMs: guest, client, uninterruptible, asleep, % | CPU-s: service, clients, guests | Tail | GiB after |
|---|---|--:|--:|---|---|---|---|--:|--:|
| Fill 37.5 GiB | 1.8, 1.9, 1.9 | 1.4 | 1.4x | 33, 66, 1 | 5, 92, 2 | 97, 0, 0, 3 | 1, 8, 51 | 1.0 | 38.3 |
| Storm | 4.1, 4.8, 5.0 | 1.8 to 2.9 | 1.7x to 2.8x | 58, 32, 9 | | 0, 48, 0, 52 | 1, **139**, 0 | 1.3 | 12.7 |
| Fill 37.5 GiB | 3.4, 4.1, 4.3 | 1.4 | 3.1x | 19, **78**, 3 | 5, 77, 19 | 64, 11, 0, 25 | 1, 36, 91 | 1.4 | 49.2 |
| Storm | 4.2, 4.9, 5.2 | 1.8 to 2.9 | 1.8x to 2.9x | 59, 32, 9 | | 0, 48, 0, 52 | 1, **142**, 0 | 1.3 | 24.3 |
| Settle 75 GiB | 38.8 | 27 | 1.4x | 81, 9, 10 | | | 861, 244, 0 | | 12.9 |
| Wake: write 30 GiB | 5.5, 5.8, 6.1 | 1.9 | 3.2x | 69, 30, 0 | 1, **93**, 6 | 84, 13, 1, 2 | 3, **154**, 33 | 1.1 | 45.0 |
| Read 75 GiB | 12.2, 13.5, 16.6 | 3.4 | 4.9x | 56, 43, 0 | 0, 20, **80** | 33, 63, 2, 1 | 25, **443**, 33 | 1.4 | 47.2 |

| Scattered reads, runs 1, 2 and 3 | Release | Access p50, µs | Access p99, ms | p99 from arrival, ms | Maximum, ms | Steal, % |
|---|---|---|---|---|---|---|
| 20,000/s, Zipf over 200 VMs | 0.3.0 | 91, 99, 83 | 0.33, 0.33, 0.26 | 0.43, 0.43, 0.33 | 5.3, 2.9, 4.1 | 0 |
| | `927abd5` | 91, 99, 76 | 0.33, 0.36, 0.28 | 0.43, 0.47, 0.36 | 2.0, 3.8, 2.4 | 0 |
| The same across a restart | 0.3.0 | 108, 117, 83 | 0.43, 0.43, 0.30 | 0.56, 0.56, 0.40 | 5.8, 8.2, 2.9 | 0 |
| | `927abd5` | 99, 99, 70 | 0.36, 0.36, 0.28 | 0.51, 0.51, 0.40 | **12, 12, 12** | 0 |
| 200,000/s, uniform | 0.3.0 | 235, 235, 197 | 1.6, 1.4, 1.1 | 2.9, 2.7, 1.9 | 33, 18, 18 | 0, 1, 0 |
| | `927abd5` | 235, 235, 181 | 1.7, 1.9, 0.94 | **3.2, 3.4**, 1.4 | 18, 16, 15 | 3, 4, 0 |

The peak was 50.0 to 50.2 GiB, against 51.3 to 51.6. Disk waits were 1% or less. The slowest access of the wake-up took 0.3 to 0.6 s, against 1.4 to 2.5.

### What stands in the way

The first fill and settling are within twice their limits, and the storms within twice the upper estimate of theirs. In none of the seven phases were more than 11% of the cores idle, so what remains is work.

- **A storm costs 12 to 17 µs per page**, against 27 to 30 in 0.3.0 and a limit of 6 to 9.5. Nearly all of it is in the clients, which [write their own segments](written-segments.md), and the kernel has a third of the cores.
  Half of the VMs sleep, but only a tenth of the cores idle.
- **The second fill takes 1.9 to 3.1 times its limit.** It ends near the budget, and 1.5 to 2.1 GiB are evicted during it, so the clients take four times the CPU time of the first fill.
  The guests' own time also varied from 52 to 91 CPU-s, with the kernel's share of the cores. That was not traced.
- **Settling is 77% of the CPU time until the pool is settled**, at 13 to 15 CPU-s per GiB, so that target depends on [the dense encoder](dense-codec.md#the-limit-and-what-is-in-the-way).
- **Waking up costs the clients 17 to 20 µs for each written page**, against 58 to 68 in 0.3.0 and a limit of 8. No core idles, and most of the time is in user space. The guests queue for a core behind that work.
- **The read is furthest from its limit**: the clients take 36 to 42 µs for each page that was evicted at its start. The limit counts only restoring, but 75 GiB do not fit in the budget,
  so at least 30 GiB are [evicted again behind the readers](prefetching.md#evicting-behind-a-reader), and 2.7 to 3.3 GiB are written to disk. The guests are blocked for 80% of their time.
- **Only the read has a long tail**: 2.4 to 3.1 s after the 90th percentile, against at most 0.5 s in the other phases. The last tenth had 1.4 times the mean CPU time, so they had more work.
- **A scattered fault costs nearly what it did.** [Its profile](fault-cost.md#where-the-time-goes) shows cold caches.

### Regressions

| | 0.3.0 | `927abd5` |
|---|--:|--:|
| Memory after the two storms, until it settles | 8.5 and 16.2 GiB | 12.7 and 24.3 GiB |
| Written to disk in the read | 0.1 to 0.8 GiB | 2.7 to 3.3 GiB |
| Written to disk in the wake and the read together | 0.2 to 3.5 GiB | 3.2 to 3.8 GiB |
| Slowest access across a restart, not traced | 2.9 to 8.2 ms | 12 ms |

The p99 from arrival at 200,000 reads/s was worse in the two runs with steal time, and better in the one without, so these runs do not decide it. The settled pool is smaller, at 12.9 to 13.1 GiB against 13.7 to 13.8.
