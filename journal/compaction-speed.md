# The speed of compaction

## Problem

On an idle host, compaction should run as fast as a storm. At `716a98d`, a settled pool that lost 90% of its pages to refaults took 4.1 to 4.5 s to compact
and 3.3 s to fill, and a live byte took about six times as long as in a storm. A profile in steps of 100 ms, beside the log of each round's phases, showed:

- **The event loop freed the segments.** The service has a segment's last descriptor, and closing it frees the pages. That took about 300 ms after
  each large round, in which no worker got a task and no client an answer.
- **Live blocks were decoded three times and encoded once.** After exits, nine tenths of the live pages are in blocks without a dead page. The two remaining VMs of the
  corpus then spent 1.4 s each on one thread, comparing equal pages.
- **One round ran on 4 of 16 cores, after the others.** The shared segment of a settled pool keeps most of its pages, so it is
  [settled again](compaction-policy.md#garbage-in-settled-segments), which was not treated as urgent. It took 3.2 of 4.9 s.
- **Holders zeroed buffers.** Each `Relocate` message allocated two readers for blocks of 32 pages, and the allocator returned them to the kernel in between.

## Each change

Seconds until the last segment is freed, by `coldpool-sim longrun garbage`. Each row adds one commit to the row above, and the builds alternated. The dumps (tuning seed) ran on 16 cores, and
the 300 synthetic VMs of 64 MiB on 8.

| Change | Dumps, exit | Dumps, settled, refault | Synthetic, exit | Synthetic, refault |
|---|--:|--:|--:|--:|
| None (`d8f5e9b`) | 2.15, 2.16, 2.30 | 4.11, 4.19, 4.31 | 2.53, 3.08, 3.25 | 7.25, 7.79, 8.28 |
| Workers close released segments (`2e8172d`) | 1.67, 2.13, 2.18 | 3.69, 3.88, 4.21 | 2.24, 2.33, 2.56 | **6.63, 6.77, 6.93** |
| Whole blocks are copied and compared undecoded (`a2c3f30`) | **0.95, 1.00, 1.01** | | **1.11, 1.14, 1.38** | 7.02, 7.23, 7.31 |
| Readers touch only the memory that a block needs (`f1649b5`) | | 3.78, 3.85, 4.22 | 1.17, 1.19, 1.27 | **6.15, 6.31, 6.79** |
| All workers settle a sparse segment, in a fourth round (`9c22450`) | | **2.28, 2.37, 2.39** | 1.12, 1.22, 1.35 | 5.83, 6.05, 6.47 |
| A whole block is kept even if its pages have different holders (`498ed39`) | | | **0.96, 1.01, 1.06** | **5.72, 5.81, 6.13** |

Copying whole blocks made the synthetic refaults 6% slower, where almost no block is whole. The cause was not found. In one run with three rounds per domain instead of four, the settled row took 2.65 s.

A holder still compares bytes. If the old and the new block have the same encoding, page count and stored bytes, and the page has the same index in both, they decode to the same page, which the holder
validated when it committed the old reference. Otherwise it decodes both. A released client decodes both in any case.

## Roofline

An instrumented build counted the blocks (second seed). The least work is to decode each old block that has a live page once in the service and once in each of its holders, to decode each new block once in
each of its holders, and to encode each live page that is not in a whole block. The prices are those of [the codec](block-encoding.md): 36 µs to decode a fast block and 52 µs a dense one, 11 µs to encode a
page fast and 84 µs to sketch and encode it densely. They leave out reads, checksums, cache misses and the kernel's work on pages.

| Scenario | Old blocks, service (least, actual) | Old blocks, holders | New blocks, holders | Pages encoded | Codec, CPU-s | Measured, CPU-s | Codec on all cores, s | Measured from the first round, s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Dumps, refault | 93k, 109k | 144k | 48k | 157k | 12 | 18 to 19 | 0.75 | 1.4 to 1.5 |
| Dumps, settled, refault | 74k, 96k | 140k | 53k | 167k | 19 | 26 to 27 | 1.2 | 2.1 to 2.3 |
| Dumps, exit | 4.0k, 4.0k | 7.9k | 3.1k | 12k | 0.7 | 3.9 to 4.5 | 0.04 | 0.6 to 0.8 |
| Synthetic, refault | 181k, 187k | 237k | 86k | 277k | 21 | 33 to 35 | 2.6 | 4.4 to 4.8 |

The holders' figures are the actual counts. After refaults, a storm's rate per live byte is out of reach: the storm spends 0.33 s on a tenth of the dumps, and the codec alone needs 0.75 s, because a block of 8 pages is decoded for about 1.5 live ones.
The cores are then 78% to 93% busy from the first round on. After exits, what remains is mostly the kernel's freeing and allocation of pages, and the two holders' single threads.

A later profile of the refault row (tuning seed, `8964a55`) looked for a small change that closes the gap. zstd had 60% of the busy samples, and the kernel 16%, spread over reads, writes and scheduling.
No other function had more than about 2%, the most being the growth of the holders' vectors. So nothing was changed.

## Costs

**Fault latency.** The `latency` row shows no change beyond its noise. Over its twelve phases, the median p99 was 535, 635 and 705 µs before, and 651, 672 and 674 µs after. But it seldom settles a sparse segment, so a
patched `garbage refault --dumps DIR` added 8,000 faults/s for the time of the compaction:

| p99 of a fault, ms | Before | After |
|---|--:|--:|
| Pool that is not settled | 1.12, 1.26 | 1.04, 1.13 |
| Settled pool | 0.65, 0.68, 0.68, 0.79, 0.92 | 0.75, 1.06, 1.38, 1.57, 1.96 |

So the p99 of a settled pool about doubles for two seconds, in which all cores are now busy, as they are in a storm (1.1 to 1.3 ms). Half of the workers gave 0.79 and 1.60 ms, and took 2.8 and 3.1 s instead of 2.7.

**Write amplification** of `churn` rose by 1% with 300 VMs, and not with fewer:

| VMs | Before | After |
|--:|--:|--:|
| 30 | 3.82, 3.85, 3.88 | 3.80, 3.87, 3.88 (three rounds per domain) |
| 100 | 4.88, 5.00, 5.08 | 4.84, 4.99, 5.04 (three rounds per domain) |
| 300 | 5.52, 5.54, 5.55 | 5.57, 5.61, 5.63 (three rounds per domain); 5.52, 5.56, 5.56, 5.58, 5.59, 5.66, 5.70 (four) |

**Closing in the background** broke two assumptions, both found by reading. A round that ended before its sources were freed let the next one start without their memory, and `coldpool compact` report a size that included them, so a
round now stays active until then (`f0b2428`). And an admission was refused at once although the memory was about to return (`cc6b454`).

A paused holder seemed to keep more memory, 276 to 425 MiB against 252 to 327. Ten alternating pairs of runs gave 277 to 406 MiB, and 292 to 402 MiB before the changes.

The soak held 700 MiB more at `2149dba` than at `716a98d`, because its VMs evicted 11% less. In minutes 5 to 7.5 of one run each, the host had 3,775 MiB at `716a98d`, 3,802 MiB with only the
changes of compaction, and 4,474 MiB with those of the client too. The cause was in [the idle policy](idle-detection.md#wrong-guesses-1); 200 to 400 MiB of the difference remain.

What `full-budget` rewrites varies more than three runs show. It was 110 to 135 MiB at `692e397`, against 92 to 104 MiB on record. Half an hour later on the same machine, alternating runs gave 67 to 99 MiB at `06ff147`
and 76 to 86 MiB at `8964a55`.

## Not tried

- Decoding a block only up to its last live page. zstd has no call that returns a prefix of one of its blocks, and the output of a call that fails for lack of room is unspecified.
- Decoding each source block once when its pages go to several owners. It would save 4% to 23% of the service's decodes, and under 5% of the CPU time.
- Several threads per holder. They help only when fewer VMs than cores remain, and take CPU time from the guest.
- Letting a holder check the new page against its 32-bit checksum instead of the old page. That would save two fifths of the codec time, but is no comparison of bytes.
- A shorter wait for the end of a burst, which is a fifth of the time after refaults. It [saves writes](compaction-policy.md#fewer-surveys).
