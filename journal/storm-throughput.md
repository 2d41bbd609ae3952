# Storm throughput

## Problem

A storm should free 2.5 GiB/s on 16 cores, the service and all clients included. That allows 24 µs of CPU per page if
no core ever idles. The first working version took 30 to 33 µs and kept the cores 73% busy: 1.4 to 1.5 GiB/s.

The figures here are from the `storm` row on the tuning seed: 18 guests in one domain unless stated, on 16 cores of a
32-core VM whose other half ran unrelated work. Runs of one build differ by up to 10%.
[Benchmarks](../docs/benchmarks.md) has the figures from a quiet machine.

## Roofline

Per non-zero page of the corpus, of which 55% are distinct, as estimated from the profile:

| Work that the design requires | µs |
|---|--:|
| Encode the distinct pages | 7.8 |
| Decode every page again, to validate it | 4.7 |
| Read the page from RAM twice, to copy and to compare it, and hash it twice | 2.5 |
| Move the page to staging and free it | 1.5 |
| Sum | 16.5 |

That is 3.7 GiB/s on 16 cores. zstd is three quarters of it, and a faster level costs more ratio than it gains time
([block-encoding.md](block-encoding.md)).

## The request buffer

Each batch was a new sealed memfd, so that the service could map it and trust that it would not change. The profile
charged a fifth of all CPU time to that: allocating and writing the pages (8%), freeing them (3.5%), and mapping and
unmapping them in the client (3%) and the service (5%).

| Option | Result |
|---|---|
| Sealed memfd, read with `pread` (the baseline) | 1.4 to 1.5 GiB/s |
| Sealed memfd, mapped (`bdb4f9d`) | No gain. The guess was that the copies were the cost; it was the page allocator and the LRU locks. |
| **One buffer per client, reused** | 2.07 and 2.11 GiB/s, against 1.44 and 1.52; 168 MiB per CPU-second, against 124 and 134 |
| Buffers owned by the service and lent with a credit | Not built. An earlier borrower could keep its mapping, and read or change the next one's pages. |
| `vmsplice` of the staged pages into a pipe | Not built. A pipe holds 1 MiB, and the service needs the pages until it knows which are new. |

`F_SEAL_FUTURE_WRITE` leaves the client's mapping as the only way to write the buffer. The service can no longer trust
it, and copies each page before it encodes it.

Two smaller changes went in with it and were not timed apart; their shares of the earlier profile are given. The client
now sends the fingerprints, which it computes while each page is in the cache, so the service does not read duplicates
at all (4%). And a worker writes 8 blocks per call instead of one, because writers of one memfd exclude each other (2.5%).

The price is memory. A client that waits for its next credit keeps up to 16 MiB, within its allowance, and frees it when
the host is short. The other price is that a lying client can make a neighbour's batch fail once: the neighbour then
retries without matches.

## Idle cores

Requests that overlap in time share one segment, an epoch, and all their clients wait for its last block. With 18 VMs,
all joined the same epoch and ran in lockstep.

| Variant | 18 VMs, GiB/s | 300 VMs, GiB/s | 300 VMs, MiB per CPU-second |
|---|--:|--:|--:|
| Any number of requests per epoch, 2 credits per worker | 2.27 | 2.11 | 206 |
| At most 4 requests per epoch | 2.49 | 1.61 | 120 |
| 4 credits per worker | 2.31 | 2.42 | 204 |
| Both | 2.53 | 1.65 | 119 |
| Batches of 8 MiB, 8 per epoch, tasks of 256 pages | 2.04 | 1.38 | 105 |
| **A third of the publishing clients per epoch, 4 credits per worker** | 2.38 | 2.45 | 190 |

The wrong guess was that smaller batches would win by staying in the cache. Whatever makes more segments loses with 300
VMs, probably because clients run out of descriptors for shared segments and get duplicates instead.

The event loop was the other cause. It hashed each page several times with SipHash (2.1 to 2.27 GiB/s with a fast keyed
hasher), and all shards of the index doubled at the same moment, which stopped it for 70 ms. With the index's batched
probes and staggered growth, the last row became 2.31 and 2.51 GiB/s with 18 VMs, and 2.61 with 300.

## Overlapping batches

A client now [validates one batch while the service encodes the next](single-vm-eviction.md). That helps where cores were idle, and a storm
on 16 cores has few. Builds alternate, three runs each, on shared hosts; times are in seconds.

| Storm | Before | After | MiB per CPU-second, before | After |
|---|---|---|---|---|
| 18 guests, one domain, 16 cores | 3.59, 3.60, 3.91 | 3.18, 3.48, 3.59 | 172 to 183 | 174 to 195 |
| 18 guests, 18 domains, 16 cores | 3.97, 4.28, 4.30 | 4.14, 4.19, 4.32 | 143 to 155 | 142 to 148 |
| 300 VMs from three guests, 8 cores | 6.06, 7.24, 8.13 | 5.64, 6.56, 7.21 | 214 to 266 | 214 to 266 |

The first-pass ratio stayed at 5.55. It fell by 0.01 at first, because each client's allocator kept another 170 KiB of freed buffers.

## Less work per page

One thread, on the distinct pages of three guests. zstd takes 13.2 µs to encode a page and 4.6 µs to decode it, of about 26 µs in all.

| Change | Time saved per page | Stored bytes | Taken |
|---|--:|--:|---|
| XXH3 with AVX2, chosen at run time | 0.12 µs for each of three hashes | | Yes, though it is below the noise of a storm |
| Hash log 12 | 0.3 µs | +0.6% | No |
| Minimum match 7 | 0.4 µs | +1.4% | No |
| Both | 0.8 µs | +2.0% | No: the ratio would be at its goal of 5.4, with no margin |
| No Huffman coding of the hex stream | 0.1 µs | 0 | No |
| `memmem` to find hexadecimal runs | 0.6 µs slower | | No |

Two guesses from the profile were wrong. Context switches were 6% of it, but nine guests on 8 cores took 3.8 to 4.3 s without any yield, and 3.9 to 4.3 s
with them. Spinning on the segment's inode lock was 3%, but with a mutex around the write they took 4.2 to 4.4 s.

## What remains

Twice the peer is about 280 MiB per CPU-second, or 14 µs per page. With 55% of the pages distinct, zstd alone takes 11.9 µs, which leaves 2 µs for
the copies, hashes and page tables that take 4 µs at best. The goal needs a faster codec, which would miss the first-pass ratio, or no validation, which the
promises forbid.

In one domain the clients do half of the work, on one thread each. That probably limits 18 guests on 32 cores.
