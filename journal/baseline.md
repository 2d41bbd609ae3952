# The baseline

Commit `bfb00e76f2abd963739cbef03da3aae59fbd3ac7`, tagged `baseline`, is the first that does the whole job: the demo
evicts the 18-guest corpus, kills the service and reads every byte back. Later versions are measured against it.

Its protocol predates the first release, so its clients and service talk only to each other. To compare, let the
current benchmark drive its program:

```sh
git worktree add ../baseline baseline && cargo build --release --manifest-path ../baseline/Cargo.toml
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

Latency was not measured for the baseline. These are the phases of `3a7c6cc` whose p99 from arrival passed 2 ms, in µs:

| Phase | Access p99 | From arrival | Floor, from arrival |
|---|---|---|---|
| Unpinned, busy host | 461, 831, 1,589 | 2,114, 2,261, 5,997 | 1,614, 1,884, 2,097 |
| Pinned, busy host | 410, 391, 420 | 2,884, 2,753, 3,097 | 1,827, 1,704, 1,507 |
| Pinned, storm with a restart | 500, 436, 469 | 2,114, 2,114, 2,032 | 1,442, 1,303, 2,114 |

The second row is 0.8 ms worse than in [an earlier run](fault-latency.md) on another machine of the same kind. The event loop's nice
value of -10 is one change between them; the cause has not been looked for.

## Against KSM and zram

Three runs of the `peer` row on 8 cores of a shared host, one domain:

| | KSM + zram lz4 | coldpool, first pass | coldpool, settled |
|---|---|---|---|
| Net ratio | 3.33 in each | 5.51 in each | 7.74, 7.72, 7.73 |
| MiB per CPU-second | 127, 139, 115 | 215, 189, 190 | 40, 38, 35 |
| Sequential restore, MiB/s | 639, 488, 491 | 680, 613, 645 | 909, 700, 688 |

## Interfaces

The worst gap is one VM with 1 GiB of random bytes, which takes 6 s to evict, ten times as long as zeros. Other runs of the same
program took 3.1 and 3.8 s. The cores were 84% idle: the VM had one batch in flight.
[single-vm-eviction.md](single-vm-eviction.md) has the causes and what became of the gap.
