# Evicting and restoring one large VM on several threads

## Problem

The targets for one VM with real pages on 16 cores are 1.5 GiB/s of eviction and 3 GiB/s of explicit restore. Release 0.3.0 evicted at
0.22 GiB/s with 92% of the host idle. One thread restored, and the control thread decoded every page that it validated.

## Design

`runtime/parallel.rs` runs one closure on its caller and on temporary bulk workers, which share a queue of items (`e1bf7a3`).

| Decision | Reason |
|---|---|
| The caller works too, and waits only for workers that have joined | Nothing depends on a thread's start, so a task limit or a shortage costs only speed |
| The supervisor starts the workers, as it does all others | `std::thread::scope` was rejected: a seccomp filter may kill a program's thread for `clone`, and nobody would notice a killed worker. A scope of `rayon` waits for tasks that need a worker |
| Only VMs of 2 GiB or more, with at least 384 pages per thread | A storm of small VMs has more threads than cores already |
| Each worker is charged 576 KiB of the buffer limit | Fourteen fit beside the largest request. An isolated VM's request and segment would fill the limit, so its batches shrink by 9% to leave room for four |
| A restore runs a parallel pass over each 256 MiB, and then the serial one | The workers skip spilled pages and failures, and stop when memory is short. So waiting, timeouts and errors stay on one thread, unchanged |
| A restore that lacks memory waits up to 2 s for the workers to exit | Otherwise their own memory could fail it while the service is down |
| Workers decode outside the lock, and compare and map under it | Staged bytes are read, and discards are ordered, as before. A hold covers 16 compared or 64 mapped pages |

## What each step gains

`tools/measure-large-vm.py BINARY_DIRECTORY pages.bin --vm-mib 2048`, with an isolated VM and huge pages. One release build without LTO,
in which a temporary switch turned the workers off, ran alternately three times. **It had four cores, and the machine's load was 120 to 230**, so
the rates say little. The VM had three workers.

| Step | Workers | GiB/s | CPU s/GiB of the VM | Of which the control thread |
|---|---|---|---|---|
| Restore | None | 0.48, 0.41, 0.42 | 3.00, 2.94, 2.74 | 1.10, 1.07, 1.02 |
| | Three | 0.57, 0.54, 0.54 | 2.93, 3.14, 2.84 | 0.55, 0.62, 0.57 |
| Validation of an eviction | None | 0.33, 0.28, 0.31 | 1.92, 1.98, 2.05 | 1.92, 1.98, 2.05 |
| | Three | 0.30, 0.33, 0.29 | 2.66, 2.55, 2.30 | 1.48, 1.51, 1.38 |

The service took 3.7 CPU s/GiB to evict without workers, and 3.9 to 4.0 with them. The validation of relocations was not measured alone.

So parallel restores cost no CPU time. **Parallel validation costs 0.5 CPU s/GiB, and gains nothing on busy cores.** A storm of large VMs
pays that for nothing. The remedy would be to validate alone when the service's last answer was slow; it was not built.

## On 16 reserved cores

`taskset -c 0-15 python3 tools/measure-large-vm.py BINARY_DIRECTORY pages.bin --rounds 1`, with a VM of 4 GiB, on AMD EPYC with Linux 6.18. Release 0.3.0 ran once, and `6cceaa4`
three times, each after a run of [the main job](where-the-time-goes.md). The format changed between them too.

| Step | Release | GiB/s | Target | CPU s/GiB of the service | Of the VM | Of which the control thread |
|---|---|---|--:|---|---|---|
| Evict | 0.3.0 | 0.31 | | 4.24 | 3.03 | 3.03 |
| | `6cceaa4` | **0.51, 0.50, 0.40** | 1.5 | 3.25, 3.24, 4.01 | 2.86, 2.96, 3.67 | 1.37, 1.43, 1.76 |
| Restore | 0.3.0 | 0.50 | | 1.09 | 2.70 | 0.71 |
| | `6cceaa4` | **1.46, 1.33, 1.33** | 3 | 0.08, 0.11, 0.10 | 2.42, 2.34, 2.79 | 0.14, 0.16, 0.20 |

**Both targets are missed.** An eviction keeps three of the 16 cores busy, and a restore fewer than four. The control thread runs for 70% of an eviction, and its 1.4 s/GiB alone limit it to 0.7 GiB/s.
So the prediction of 1 GiB/s below was twice too high. The control thread no longer limits a restore; what does was not traced.

## The limit

1.5 GiB/s leaves 2.5 µs per page, and 3 GiB/s leaves 1.3 µs; at 3 GHz those are 7,600 and 3,800 cycles. These costs are from `perf` on the same
loaded cores, and rounded. The counts of system calls are from the code.

| Work of an eviction | CPU s/GiB | System calls | Runs |
|---|---|---|---|
| Stage, and split the huge page | 0.15 | About ten per 2 MiB | Under the lock |
| Copy and fingerprint | 0.25 | None | On the control thread; the copy under the lock |
| Read the request, and encode it | 3.3 | One `pread` per 64 pages | On one worker of the service per 512 pages: five or six |
| Write the segment | 0.7 | One `pwrite` per 96 KiB | Under the inode's lock; the figure includes spinning |
| Read, decode and compare | 1.2 | Up to one `pread` per page | On five threads; the comparison, 0.13, under the lock |
| Change the states, and free the pages | 0.3 | One `madvise` per MiB | Under the lock |

The sum of 6 s/GiB would allow 2.7 GiB/s on 16 cores. A restore's 2.3 s/GiB outside the control thread would allow 6.5 GiB/s on 15 threads. It makes
one `madvise` and one `UFFDIO_MOVE` per 64 pages.

## What stands in the way

- **Staging and copying do not overlap with encoding.** They take 0.4 s/GiB, and the service then at least 0.6, which predicts 1 GiB/s at these
  costs. Overlap needs a second request buffer. Within the buffer limit of 24 MiB, an isolated VM's batches would then have 7 MiB.
- **One batch keeps six of the service's workers busy.** Tasks of 256 pages would double that, until the inode's lock limits them. Four cores cannot show whether it helps.
- **The lock is held for 0.75 s/GiB of an eviction.** That alone limits it to 1.3 GiB/s at these costs. The steps take the core's lock, so more shards do not help yet.
- **The control thread works during a restore**, for 0.55 s/GiB. It frees the emptied segments and answers the compaction round that the eviction started.

## Not built, and a wrong guess

- Copying and fingerprinting on workers. The copy must hold the lock, and XXH3 of a page that is still in the cache is only 0.1 s/GiB.
- The first reading of a profile said that an isolated VM creates a request buffer for every batch. The percentages of `perf report --children --percentage relative`
  had misled; `strace` showed one buffer for 184 batches.
