# Fault latency: the handler and the block size

## Roofline

A fault on a settled page costs the userfaultfd round trip and one block. The round trip takes 20 µs if the handler runs on
the guest's core, and 80 to 140 µs if two idle virtual cores must wake. The block takes 52 µs in a loop, but about 75 µs
in a fault, where the decoder's tables and the segment are not in the cache. zstd is 30% of the handler's CPU time, the
filters are 10%, and most of the rest is the kernel.

So the median cannot fall far below 100 µs with these blocks, and the p99 is three times that: the busiest VM of a Zipf
load keeps its one handler 20% busy, and faults queue. A p99 of 200 µs needs blocks of about 4 pages.

## Handler policy and block size

Commits `51f9f0a` (16 pages) and `d15cf73` (8 pages) switch the policy at run time. The figures are from the `latency` row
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
Commit `a659646` sweeps their geometry. On the tuning seed, in one thread:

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
   with zeros; both now hash it, which was worth about 0.3 ms (`f3fe5a4` against `5c439f7`).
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

On a quiet 32-core VM with Linux 6.18, 2 s per phase, p99 from arrival in µs. The first table is from `a659646` with pinned VMs, in two runs:

| Variant | Busy host | Storm | Storm with a restart |
|---|---|---|---|
| Floor | 1,450-1,573 | 1,458, 1,802 | 2,114-2,294 |
| Frequent surveys | 1,647-2,114 | 2,130, 2,261 | 2,081-2,572 |
| Rare surveys, as in all rows below | 1,532-2,097 | 2,097, 2,261 | 2,277-3,031 |
| No spinning | 1,622-1,950 | 2,163, 2,212 | 1,982-2,834 |
| 10 ms slices for control threads and workers | 2,523-3,031 | 1,614, 1,843 | 1,401-1,966 |
| 200 µs slice for the event loop | 885-1,688 | 2,048, 2,097 | 2,179-2,785 |
| That, no spinning, and the three sleeps | 494-786 | 1,827, 1,851 | 1,679-2,540 |

The second starts from that last row (`e25f475`). Each range covers three runs with pinned and three with unpinned VMs:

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
time from 4-10 ms to 34-38 ms. A fault thread that wakes 400 µs late therefore omits them for its next 32 refaults. On a slower
machine, that load then ran at 188,000 faults/s, against 145,000 with every sleep and 193,000 to 198,000 with none.

Faults that decode nothing, such as probes, still spin.

## Decoding only up to the page

zstd must decode a whole block, but the filters can stop at the page that faulted. That takes a settled block from 37.6 to 32.9 µs
in a loop (three runs within 0.3 µs).

## 200,000 faults/s

A fault takes about 100 µs of CPU in all, so that rate needs 20 cores, and one handler serves at most about 10,000 faults/s. With a
Zipf load the busiest of 1,000 VMs gets 13,000, and its queue grows without bound. Decoding outside the pager's lock, on the readahead
workers, would let a VM use one core per faulting vCPU. It has not been built.

The short sleeps made this load worse, despite their backoff. On the quiet machine, the uniform load's p99 access time is 23 to 27 ms, against 4 to 10 ms
without them, and the Zipf load reaches 120,000 faults/s, against 157,000 at `3a7c6cc`. The likely reason: at nice -20, fault threads still wake
promptly on a saturated host, where it is the guests that wait, so lateness is a weak signal. The limit at 20,000 faults/s took precedence.
