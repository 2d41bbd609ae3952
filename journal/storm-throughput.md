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

`F_SEAL_FUTURE_WRITE` leaves the client's mapping as the only way to write the buffer, so the client can still validate
against it. The service can no longer trust it, and copies each page before it encodes it.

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

## What remains

A VM has one batch in flight, so it alone evicts 300 to 500 MiB/s, and a storm of 18 unequal VMs ends with a few of
them on idle cores. That is probably why 32 cores do not double the rate. A second batch in flight would hide the
wait for the service, for twice the buffer and a more complex abort.
