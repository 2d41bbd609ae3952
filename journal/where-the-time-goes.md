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
