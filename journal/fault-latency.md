# Fault latency: the handler and the block size

## Roofline

A fault on a settled page costs the userfaultfd round trip and one block. The round trip takes 20 µs if the handler runs on
the guest's core, and 80 to 140 µs if two idle virtual cores must wake. The block takes 52 µs in a loop, but about 75 µs
in a fault, where the decoder's tables and the segment are not in the cache. zstd is 30% of the handler's CPU time, the
filters are 10%, and most of the rest is the kernel.

So the median cannot fall far below 100 µs with these blocks, and the p99 is three times that: the busiest VM of a Zipf
load keeps its one handler 20% busy, and faults queue. A p99 of 200 µs needs blocks of about 4 pages.

## Handler policy and block size

Commits `51f9f0a` (lost), with 16 pages, and `d15cf73` (lost), with 8, switched the policy at run time. The figures are from the `latency` row
on a quiet 32-core VM with Linux 6.18: medians of three runs, in µs, as access p50 / access p99 / p99 from arrival.

| Handler, settled blocks | Idle, unpinned | Idle, pinned | Busy, pinned | Storm, pinned |
|---|---|---|---|---|
| Floor | 23 / 111 / 180 | 20 / 74 / 141 | 19 / 92 / 1,876 | 24 / 162 / 1,139 |
| Nice -20, spins 100 µs after a burst, 16 pages | 119 / 371 / 481 | 96 / 319 / 420 | 93 / 375 / 2,392 | 114 / 459 / 1,663 |
| Never spins | 113 / 342 / 449 | 92 / 293 / 393 | 88 / 305 / 2,474 | 110 / 403 / 1,507 |
| `SCHED_FIFO`, never spins | 158 / 338 / 444 | 97 / 295 / 393 | 92 / 289 / 2,343 | 108 / 362 / 1,565 |
| Nice -20, spins, 8 pages | 89 / 285 / 379 | 73 / 242 / 322 | 71 / 311 / 2,212 | 88 / 350 / 1,475 |

The guess was that spinning caused the tail on a busy host, since a handler that has yielded is not woken by the next fault.
It costs 30 to 70 µs of access p99, but gains about 350 µs from arrival on a busy host with unpinned VMs (1,974 against 2,327),
and it stayed until the short sleeps below replaced it. `SCHED_FIFO` gains little and needs a privilege.

Blocks of 8 pages gain a quarter of the latency and 8% of the restore speed, for 5% more memory
([similar-pages.md](similar-pages.md)). Memory is the purpose of the pool, and access times are far below 2 ms either way, so
blocks have 16 pages.

## The tail beside CPU-bound threads

From the scheduled arrival, p99 should be under 2 ms or within 0.5 ms of the floor. With a CPU-bound thread on the guest's core,
the floor itself takes 1.1 to 2 ms, because the guest thread often waits for that thread's slice before it even faults. At `3a7c6cc`,
pinned VMs on a busy host took 2.75 to 3.1 ms.

### The wrong guess: decoding

Arrivals queue while the guest waits, and the queue drains at 100 µs per fault instead of 20, so shorter blocks seemed the cure.
Commit `a659646` (lost) swept their geometry. On the tuning seed, in one thread:

| Pages per block, limit on complexity | Stored B per distinct page | Decode, mean / p99, µs |
|---|--:|--:|
| **16, 24,000** | 847 | 41 / 71 |
| 16, 12,000 | 900 | 29 / 58 |
| 16, 8,000 | 951 | 23 / 51 |
| 8, 24,000 | 890 | 26 / 50 |
| 8, 8,000 | 949 | 18 / 34 |
| 6, 24,000 | 915 | 21 / 43 |
| 4, 24,000 | 961 | 15 / 31 |

Fewer pages beat a lower complexity, and a minimum match of 5 or 6 changed no decode time. But with blocks of 2 pages, the p99 from
arrival was still 2.5 to 3.1 ms against a floor of 1.8 to 1.9. Decoding was not the cause.

### The causes

Plotting the slow accesses over time showed three others.

1. **The benchmark.** A quarter of them fell in the first 100 ms, while other VMs on the same core still listed their absent pages.
   The floor has no such step. All VMs now begin at one time. Earlier, guest threads also compared each page with the dump, and the floor's
   with zeros; both now hash it, which was worth about 0.3 ms, in `f3fe5a4` (lost) against `5c439f7` (lost).
2. **Surveys.** Most of the rest came every 200 ms, when the service starts compaction rounds and every holder scans its page table.
   With surveys switched off, the p99 was 1.72 to 1.84 ms instead of 2.16 to 2.95. They are now
   [rarer](compaction-policy.md), and the scan and its message are cheaper.
3. **The tick.** In a scheduler trace, a woken guest thread that EEVDF does not pick at once stays runnable behind the CPU-bound
   thread until the next tick, 4 ms at 250 Hz. Any other thread that waits there with an earlier deadline, such as a control thread that has
   yielded, also keeps later wake-ups from preempting. But the fault thread's short slice lets it preempt whenever it wakes, and
   when it sleeps again, the scheduler picks anew.

So after a refault, the fault thread sleeps for 100, 300 and 600 µs before it sleeps for good. The floor does not, and coldpool's p99 on
a busy host is now below it.

### Variants

On a quiet 32-core VM with Linux 6.18, 2 s per phase, p99 from arrival in µs. The first table is from `a659646` (lost) with pinned VMs, in two runs:

| Variant | Busy host | Storm | Storm with a restart |
|---|---|---|---|
| Floor | 1,450-1,573 | 1,458, 1,802 | 2,114-2,294 |
| Frequent surveys | 1,647-2,114 | 2,130, 2,261 | 2,081-2,572 |
| Rare surveys, as in all rows below | 1,532-2,097 | 2,097, 2,261 | 2,277-3,031 |
| No spinning | 1,622-1,950 | 2,163, 2,212 | 1,982-2,834 |
| 10 ms slices for control threads and workers | 2,523-3,031 | 1,614, 1,843 | 1,401-1,966 |
| 200 µs slice for the event loop | 885-1,688 | 2,048, 2,097 | 2,179-2,785 |
| That, no spinning, and the three sleeps | 494-786 | 1,827, 1,851 | 1,679-2,540 |

The second starts from that last row, in `e25f475` (lost). Each range covers three runs with pinned and three with unpinned VMs:

| Variant | Busy host | Storm | Storm with a restart |
|---|---|---|---|
| Floor | 1,012-1,827 | 1,696-2,146 | 1,458-3,162 |
| Default slices for workers | 582-1,032 | 1,630-2,064 | 1,548-2,343 |
| **10 ms slices for workers** | 614-1,024 | 1,671-1,991 | 1,409-1,909 |
| For control threads too | 659-2,056 | 1,212-1,917 | 1,253-1,942 |
| Sleeps only after refaults under 3 ms apart | 627-885 | 1,597-2,040 | 1,425-2,376 |
| Spinning as well, default slice for the event loop | 537-823 | 1,663-2,884 | 1,712-2,408 |
| Sleeps of 300, 600 and 1,200 µs, default slice for the event loop | 569-709 | 1,450-3,064 | 1,270-2,081 |
| No sleeps | 1,466-1,966 | 1,688-2,621 | 1,466-2,343 |

On a loaded machine with Linux 7.3, one sleep of 100 or 300 µs, or nice -10 or -5 for the fault thread, gained nothing from arrival.
Slices of 100 to 1,000 µs for background threads, instead of yields, tripled the p99 in a storm.

The sleeps cost 10 to 35 µs of median access time, and CPU time that a saturated host lacks: at 200,000 faults/s, they raised the p99 access
time from 4-10 ms to 34-38 ms. At first, a fault thread that woke 400 µs late therefore omitted them for its next 32 refaults. On a slower
machine, that load then ran at 188,000 faults/s, against 145,000 with every sleep and 193,000 to 198,000 with none.

Faults that decode nothing, such as probes, still spin.

## Decoding only up to the page

zstd must decode a whole block, but the filters can stop at the page that faulted. That takes a settled block from 37.6 to 32.9 µs
in a loop (three runs within 0.3 µs).

## 200,000 faults/s

A fault takes about 100 µs of CPU in all, so that rate needs 20 cores, and one handler serves at most about 10,000 faults/s. With a
Zipf load the busiest of 1,000 VMs gets 13,000, and its queue grows without bound. Decoding outside the pager's lock, on the readahead
workers, would let a VM use one core per faulting vCPU. It has not been built.

### Suspending the short sleeps

The short sleeps made this load worse, despite their first backoff. On the quiet machine, the uniform load's p99 access time was 23 to 27 ms, against 4 to 10 ms
without them, and the Zipf load reached 120,000 faults/s, against 157,000 at `3a7c6cc`.

The share of sleeps that end late shows why. These ranges cover three 8-core machines on shared hosts with Linux 7.3, with a quarter of the VMs, and
5,000 or 40,000 faults/s:

| Phase | Over 100 µs late | Over 150 µs | Over 400 µs |
|---|--:|--:|--:|
| Busy host | 2-8% | 0.5-2.5% | 0-0.2% |
| Storm, with or without a restart | 7-23% | 2-8% | 0.2-1.7% |
| 40,000 faults/s | 25-44% | 9-26% | 0.2-4.1% |

Lateness of 400 µs hardly separates a storm from saturation, and the share above 150 µs does. So a late sleep now adds 8 to a score and a punctual one
subtracts 1, which rises once one sleep in nine is late. At 32, the next 256 refaults get no sleeps. An idle host can trigger this too, since its
cores wake slowly, but it needs no sleeps.

That alone did little for the Zipf load. Its busiest thread always has a next fault, so its sleeps are cut short and never late; the cost is probably that of
arming their timers. A refault within 100 µs of the last events therefore adds 1. On the three machines, as means of three runs at 40,000, 40,000 and 50,000 faults/s, with a Zipf
exponent of 1.1:

| Variant | Zipf, 1,000 faults/s | Uniform, access p99, ms |
|---|---|---|
| First backoff | 27.4, 31.4, 32.9 | 15.2, 8.7, 13.6 |
| No sleeps | 29.8, 34.4, 36.2 | 7.3, 3.0, 5.3 |
| Score of late sleeps alone (limit 24, 128 refaults) | 28.6, 31.8, 36.0 | 10.2, 8.7, 6.6 |
| That, and no sleeps after four closely spaced events | 30.4, 34.4, 37.4 | 8.6, 5.3, 9.1 |
| That score, and spinning after four such events | 30.5, 34.9, 38.3 | 11.5, 8.0, 7.9 |

The separate rule for four events would also drop the sleeps while a guest works off the arrivals that queued during one tick, so close refaults joined the score
instead. The 8-core machines were too noisy to tell those two apart. Refaults that are a few ms apart are no signal: VMs of the uniform load
have fewer per second than the busiest VMs at 20,000 faults/s.

On the quiet 32-core machine, the first backoff (`df0a470`) and the score (`f679ef4`'s change on top of it) ran alternately:

| Figure | First backoff | Score |
|---|---|---|
| Uniform, access p50, µs | 4,358, 4,882, 4,784 | 528, 498, 475 |
| Uniform, access p99, ms | 22.8, 24.8, 23.5 | 10.1, 9.8, 11.0 |
| Zipf, 1,000 faults/s | 114, 140, 120 | 193, 163, 149 |
| Zipf, access p99, ms | 8.5, 6.9, 8.9 | 2.4, 1.9, 2.2 |
| `latency`, worst phase, p99 from arrival, µs | 2,212, 1,688, 1,704 | 1,802, 1,729, 1,737 |
| Unpinned, busy host | 1,614, 750, 741 | 1,106, 1,253, 905 |
| Pinned, busy host | 680, 635, 639 | 737, 750, 647 |

The busy phases looked worse, so they ran twelve more times each, for 2 s. The medians were 1,467 against 1,098 µs unpinned (ranges 692-2,163 and 700-1,589), and
651 against 693 µs pinned (541-1,319 and 444-934), so the difference is within the noise.

## Removing the short sleeps

With smaller blocks and parallel faults, commit `0d15bdf` switched the sleeps at run time. Isolated VMs of the mixed corpus with zstd bases, on reserved cores with Linux 6.18, in µs:

| Load | Floor | With the sleeps | Without |
|---|--:|--:|--:|
| 200 VMs, 32 cores: access mean | 35 | 127, 118 | 98, 105 |
| The same on 10 cores | 36 | 155, 148 | 116, 126 |
| A storm on 10 cores: p99 from arrival | 2,073 | 1,556, 1,442 | 1,425, 1,327 |
| 1,000 VMs, uniform: access p99 | 479 | 13,566 | 2,703 |
| 1,000 VMs, Zipf: access p99 | 344 | 1,327 | 1,294 |

Each of 1,000 VMs had to find out by itself that the host was saturated, which took much of the run. The sleeps and their score are gone, and one rule remains: poll for 100 µs after close events.
The price is the busy host, where the p99 from arrival is again about 0.4 ms above the floor's. Dropping the poll too changed nothing here, but slows a single fast reader.

Letting `UFFDIO_COPY` wake a lone fault, which saves a system call, made no difference: 215 µs both ways, as means of four runs on 8 cores.

## What a fault costs now

In a profile of the uniform load on 32 cores, fault workers took 40% of the machine and guest threads 24%. That is 64 and 38 µs per fault, or more if the profile outlasted the load.

| Part of a worker's time | Share |
|---|--:|
| zstd, with cold tables | 26% |
| Two to four `pread` calls on cold pages | 16% |
| Copy and wake | 15% |
| `epoll_wait` and `read` | 14% |
| Checksums, filters and bookkeeping | 29% |

Loading the page is 45%, or about 30 µs, which is the roofline of the mean above the floor. Scattered faults used to scan 64 readahead streams several times, for a tenth of the workers' time; they now visit a list of addresses.

At 200,000 faults/s, 32 cores have 160 µs per fault. Guest and worker need two thirds of that or more, and the floor's own mean access time rises from 35 to 150 µs, so there is little idle time to absorb a burst.
Under the Zipf load, the busiest VM gets 13,000 faults/s on two threads, so each access must take under 154 µs. The floor's take 111, which leaves 43 µs for all that coldpool adds.
The two designs that missed this target are one handler per VM with blocks of 16 pages (`ff33910`), and parallel workers with blocks of 8 (`f610a7b`).

## Results

`35daab5` is `ff33910` with today's benchmarks and one domain per VM. It ran alternately with `f7d34b6`, which has bases, on 32 reserved cores with Linux 6.18. Each cell has the three runs.

| Measure | `35daab5` | `f7d34b6` | Its floor |
|---|---|---|---|
| 200 VMs: access mean above the floor, µs | 137, 136, 121 | 67, 67, 62 | |
| A storm on 32 cores: p99 from arrival, µs | 1,155, 1,540, 1,253 | 745, 623, 623 | 528, 2,245, 481 |
| A storm on 10 cores: p99 from arrival, µs | | 2,966, 1,704, 2,064 | 1,384, 1,999, 1,343 |
| 1,000 VMs, uniform: access p99, µs | | 3,604, 3,539, 4,686 | 590, 561, 725 |
| 1,000 VMs, Zipf: thousands of reads/s | | 171, 165, 165 | |
| 16 random readers, 16 cores: thousands of faults/s | 16.4, 16.4, 14.7 | 67.5, 73.2, 87.5 | |
| One reader in order, MiB/s | | 418, 391, 495 | |
| The slowest other count, which is two | | 435, 391, 536 | |
| First touch of huge pages, against plain memory | | 0.65, 0.64, 0.69 | |

The mean has just halved. The storm on 10 cores misses 2 ms in two runs of three, although `0d15bdf` met it with and without the sleeps, and `ff33910` had missed it with 2.2 to 3.7 ms.
Its roofline is the floor, which itself varies from 1.3 to 2.1 ms. The first touch of huge pages reached 0.83 at `ff33910` in an earlier measurement; the cause of the difference is unknown.

`24f4b89`, which has the larger blocks, alternated with `35daab5` in the same way, on another build of the corpus:

| Measure | `35daab5` | `24f4b89` | Its floor |
|---|---|---|---|
| 200 VMs: access mean above the floor, µs | 117, 137, 142 | 68, 67, 64 | |
| A storm on 32 cores: access p99, µs | 774, 811, 807 | 479, 465, 643 | 369, 365, 383 |
| A storm on 10 cores: p99 from arrival, µs | 2,327, 2,114, 2,998 | 1,229, 2,130, 2,753 | 1,966, 1,147, 1,016 |
| 1,000 VMs, uniform: access p99, µs | | 3,932, 3,293, 4,588 | 561, 453, 668 |
| 1,000 VMs, Zipf: thousands of reads/s | | 162, 170, 162 | |
| 16 random readers, 16 cores: thousands of faults/s | 16.8, 17.2, 15.2 | 69.3, 81.3, 69.7 | |
| One reader in order, MiB/s | | 471, 503, 464 | |
| The slowest other count | | 493, 548, 560 | |

All phases ran once with `f7d34b6`, on 8 shared cores with Linux 7.3 and slices of two dumps. The cells are access p99 / p99 from arrival, with the floor's in parentheses, in µs.

| Phase | Unpinned | Pinned |
|---|---|---|
| Idle host | 522 / 762 (340 / 569) | 672 / 979 (255 / 510) |
| Busy host | 848 / 2,032 (406 / 1,622) | 942 / 2,556 (430 / 2,114) |
| Storm | 1,073 / 2,130 (401 / 881) | 774 / 1,729 (285 / 1,245) |
| Service stopped | 602 / 1,040 (516 / 856) | 786 / 1,638 (259 / 725) |
| Service killed | 664 / 1,262 (354 / 668) | 713 / 1,655 (244 / 713) |
| Service restarted | 1,171 / 2,490 (598 / 1,630) | 1,012 / 2,916 (412 / 1,442) |

## Scheduling in a storm

No variant below was adopted. The one that removes the tail is unsafe, and its safe part cost a tenth of the storm's throughput.

### The cause

The guess was that guests wait behind the storm's threads. A trace of 2 s (`perf record -e sched:sched_switch -e sched:sched_wakeup`, 10 shared cores, Linux 7.3) showed otherwise.
Of 77,323 wake-ups of guest threads, 611 waited over 1 ms for a core; of 40,138 wake-ups of fault workers, 11 did.

| Threads | Share of all cores' time | Share of those 611 waits |
|---|--:|--:|
| Fault workers | 21% | 43% |
| Other guest threads | 11% | 22% |
| Control threads of the storm's VMs | 17% | 18% |
| The service's encoders | 38% | 5% |

So guests and fault workers queue on a few cores, while encoders occupy the others. Probably a waking thread finds no idle core, and stays beside its waker.
A core that runs only `SCHED_IDLE` threads counts as idle for that choice.

### Variants

Commit `cc657b1` switches them at run time. The dumps were pieces of `/usr`, without bases. Three hosts of 10 cores each ran side by side on 32 reserved cores with Linux 6.18, so each cell has three simultaneous runs.
The rows are in the order of time. The first and last two show a drift of a factor of two or more, which hides any small gain.

| Variant | p99 from arrival, µs | Storm, GiB/s |
|---|---|---|
| Floor | 3,424, 2,998, 3,620 | 0.56, 0.50, 0.58 |
| Unchanged | 3,440, 3,604, 4,259 | 0.58, 0.60, 0.56 |
| Fault workers at nice -10 | 2,703, 2,342, 2,244 | 0.59, 0.58, 0.58 |
| At nice -5 | 2,539, 2,785, 2,490 | 0.61, 0.59, 0.62 |
| At nice 0 | 2,457, 1,761, 1,892 | 0.64, 0.73, 0.71 |
| Under `SCHED_FIFO` | 5,046, 3,801, 2,359 | 0.42, 0.42, 0.43 |
| Slices of 10 ms for the clients' background threads, and no delay after a long yield | 1,548, 1,867, 1,548 | 0.70, 0.69, 0.73 |
| Those slices, and `SCHED_BATCH` for all background threads | 1,507, 2,129, 1,785 | 0.71, 0.65, 0.64 |
| **`SCHED_IDLE` for all background threads** | 643, 655, 692 | 0.70, 0.51, 0.59 |
| One sleep of 200 µs after each fault | 1,990, 2,195, 1,679 | 0.64, 0.66, 0.66 |
| Slices of 10 ms, no delay, and nice -5 | 1,925, 1,548, 1,646 | 0.71, 0.73, 0.76 |
| Slices of 10 ms, no delay, and `SCHED_FIFO` | 4,980, 6,455, 12,976 | 0.42, 0.45, 0.49 |
| Unchanged | 2,007, 1,966, 1,720 | 0.61, 0.62, 0.65 |
| Floor | 1,138, 819, 1,187 | 0.71, 0.66, 0.61 |

`SCHED_IDLE` meets even the goal of 1 ms. But the clients' threads take the lock that faults need, and [would starve with it](yielding-to-faults.md) on a busy host.
The delay after a long yield is what keeps background work alive on such a host, which these runs did not include.

### `SCHED_IDLE` for the encoders alone

In `fd5a8f1`, a monitor thread gives the encoders that policy, and takes it back for 400 ms whenever they get less than a tenth of a core each. It alternated with its parent, `13b5707`.
A `spike` ran on other cores, and the hypervisor was overloaded: the virtual cores waited for it as the last row shows.

| Measure | `13b5707` | `fd5a8f1` |
|---|---|---|
| Storm on 10 cores: p99 from arrival, µs | 7,373, 3,342, 2,933 | 2,490, 2,441, 1,122 |
| Its floor | 3,260, 9,437, 2,736 | 4,882, 4,030, 573 |
| That storm, GiB/s | 0.60, 0.66, 0.68 | 0.56, 0.55, 0.61 |
| Row `storm` on 14 cores, mean of two, GiB/s | 0.48, 0.85, 0.85 | 0.91, 0.72, 1.12 |
| Wait for the hypervisor in 171 s, s | 1,130, 380, 372 | 344, 778, 128 |

The tail is shorter in every pair, but the floor varies by more, and the storm beside the faults is 7 to 17% slower. It is the best candidate for another attempt, which needs a quiet machine and a run beside CPU-bound guests.

### The same switches at 200,000 faults/s

`cc657b1` on 32 reserved cores, with the same dumps. The list ran twice on one fleet, and again the drift exceeds the differences. No variant reaches the full Zipf rate, or comes within 1 ms of the uniform floor.

| Variant | Uniform: access p99, µs | Zipf: thousands of reads/s | Zipf: access p99, µs |
|---|---|---|---|
| Floor, once | 647 | 200 | 602 |
| Unchanged | 12,189, 3,997 | 168, 170 | 2,719, 1,826 |
| A second fault worker only above 1,000 refaults/s | 7,110, 3,981 | 168, 159 | 2,293, 1,564 |
| No polling | 8,159, 3,391 | 145, 151 | 2,039, 1,515 |
| Nice -10 | 6,324, 3,801 | 189, 177 | 1,671, 1,335 |
| Nice 0 | 9,633, 6,193 | 146, 193 | 2,023, 1,458 |
| A slice of 1 ms | 6,619, 4,046 | 177, 173 | 1,884, 1,892 |
| `SCHED_FIFO` | 21,102, 8,290 | 143, 140 | 2,260, 2,654 |
| The first two, and nice -5 | 2,260, 7,798 | 168, 160 | 1,114, 1,384 |

Polling gains about 14% of the Zipf rate even on a saturated host. A profile on shared cores is flat: the largest symbol, zstd's sequence decoder, has 11% of the fault workers' time.
Fewer system calls and a smaller decoder state were not tried.
