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
| **Nice -20, spins 100 µs after a burst, 16 pages** | 119 / 371 / 481 | 96 / 319 / 420 | 93 / 375 / 2,392 | 114 / 459 / 1,663 |
| Never spins | 113 / 342 / 449 | 92 / 293 / 393 | 88 / 305 / 2,474 | 110 / 403 / 1,507 |
| `SCHED_FIFO`, never spins | 158 / 338 / 444 | 97 / 295 / 393 | 92 / 289 / 2,343 | 108 / 362 / 1,565 |
| Nice -20, spins, 8 pages | 89 / 285 / 379 | 73 / 242 / 322 | 71 / 311 / 2,212 | 88 / 350 / 1,475 |

The guess was that spinning caused the tail on a busy host, since a handler that has yielded is not woken by the next fault.
It costs 30 to 70 µs of access p99, but gains about 350 µs from arrival on a busy host with unpinned VMs (1,974 against 2,327),
and it stays. `SCHED_FIFO` gains little and needs a privilege.

Blocks of 8 pages gain a quarter of the latency and 8% of the restore speed, for 5% more memory
([similar-pages.md](similar-pages.md)). Memory is the purpose of the pool, and access times are far below 2 ms either way, so
blocks have 16 pages.

## The miss: pinned VMs beside CPU-bound ones

From the scheduled arrival, p99 should be under 2 ms or within 0.5 ms of the floor. With a CPU-bound thread on the guest's core,
the floor itself takes 1.1 to 2 ms, because the guest thread often waits for that thread's slice before it even faults. Arrivals
queue meanwhile, and the queue drains at 100 µs per fault instead of 20.

One cause was the benchmark. Its guest threads compared each page with the dump, and the floor's threads with zeros, and the scheduler
makes a thread wait in proportion to the CPU time that it uses. Both now hash the page and check the hashes afterwards. That took the
p99 from 2,230-2,700 to 1,710-2,460 µs for unpinned VMs, and from 2,030-2,470 to 2,000-2,360 for pinned ones (six runs each,
`f3fe5a4` against `5c439f7`).

What remains is decoding. On a noisy 32-core VM with Linux 7.3, where the floor was 2.1 to 3.1 ms, three runs each (`69e9b44`):

| Pages per settled block | Access p50, µs | p99 from arrival above the floor, µs | Net ratio, one domain | One per guest |
|--:|--:|---|--:|--:|
| 16 | 134 | 672, 770, 574 | 8.20 | 3.65 |
| 8 | 101 | 868, 1,081, 524 | 7.83 | 3.59 |
| 4 | 77 | 426, 491, 377 | 7.28 | 3.45 |

Only 4 pages met the limit, for 13% more memory. A lower `MAX_BLOCK_COMPLEXITY` should be tried
first: it shortens only the blocks that are slow to decode.

## 200,000 faults/s

A fault takes about 100 µs of CPU in all, so that rate needs 20 cores, and one handler serves at most about 10,000 faults/s. With a
Zipf load the busiest of 1,000 VMs gets 13,000, and its queue grows without bound. Decoding outside the pager's lock, on the readahead
workers, would let a VM use one core per faulting vCPU. It has not been built.
