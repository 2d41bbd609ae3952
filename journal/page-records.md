# One record per page

Segment format 2 (`e361425`) replaced the blocks of 8 pages. [The dense codec](dense-codec.md) has its own entry; this one is about the container, the fast tier and rewriting.

## Problem

A block made every fault decode its neighbours, and a partly dead block cost a new encoding. Settling decoded each page twice, to sketch it and to encode it.
The first pass paid for zstd, although its result was thrown away five minutes later.

## Result

`coldpool-sim bench --rows ratio` on the 8 held-out guests (4,171 MiB), one run each, at `73e9986` and with 0.3.0. The machine had a load above 100, so only sizes and CPU times count.

| Domain | Stage | Segments, MiB: 0.3.0, now | Net ratio: 0.3.0, now | CPU-s per GiB: 0.3.0, now |
|---|---|---|---|---|
| Isolated, with bases | First pass | 744, 1,192 | 4.87, 3.19 | 6.1, 4.6 |
| | Settled | 627, 577 | 5.65, **6.05** | 20.5, 12.5 |
| Isolated | First pass | 1,475, 2,036 | 2.77, 2.01 | 6.8, 5.5 |
| | Settled | 1,194, 1,103 | 3.40, 3.67 | 31.2, 19.2 |
| Sharing | First pass | 910, 1,291 | 4.41, 3.14 | 5.9, 4.5 |
| | Settled | 709, 698 | 5.59, 5.66 | 24.2, 15.1 |

Both stages together take 0.64 of the CPU time of 0.3.0. The goal was 0.6.

`estimate` on the same guests, isolated and with bases, predicted 1,183 and 574 MiB, which is within 1% of both stages.

Under churn on a nearly full budget of 1 GiB, four VMs of 64 MiB took 499 µs of CPU per page that they rewrote in random order, and 229 µs in address order. Compaction still wrote 12 bytes per
byte published, as it did with blocks, because that follows from the 5% of garbage that a full host tolerates. How many of those pages it encoded was not counted. That is one run.

## The codecs of eviction

One thread, 100 requests of 512 consecutive pages from all over the corpus, with bases, without deduplication. The times include fingerprints, base lookups and the pages that equal a base page.

| Codec | Bytes per page | Encoding, µs | Decoding in order, µs |
|---|--:|--:|--:|
| LZ4 | 1,273 | 7.8 to 8.5 | 3.3 |
| zstd level 1, per page | 955 | 11 to 15 | 4.8 to 6.2 |
| Dense, with references within the request | 655 | 36 | 10.3 |
| Blocks of 8 pages with zstd, as clients of 0.3.0 now get them | 879 | 12.5 to 14.3 | 5.0 |

The plan was LZ4 alone. Three things were wrong with that:

- LZ4 has no entropy coder, so hexadecimal text would count as incompressible and be spilled. A page that LZ4 leaves at 7/8 is tried with zstd.
- Segments cannot be spilled. With LZ4 alone, four tests of full hosts failed: a VM could not be restored, a base found no room, and a VM reached its limit of segments.
  So a host that is short of memory gets zstd.
- zstd per page lacks the deltas against a base that the first pass of 0.3.0 had. `full_host_keeps_its_budget_and_a_quota_and_makes_progress` still failed in two of three runs.
  So eviction uses the dense codec once segments approach their limit, where speed no longer matters because the next request would be refused.

`Budget::select_codec` has the thresholds. They were set to pass those tests and to keep LZ4 in a storm on a host that is overcommitted 1.4 times, and were not tuned further.

## Metadata

| Choice | Alternative | Why |
|---|---|---|
| Groups of 8 descriptors with one offset: 2.5 bytes per page | An offset per page: 4 bytes, and a tag | Several workers append to one file, in any order. Groups of 8 also keep the page indexes of format 1, so publication serves both |
| A checksum of 3 bytes | None, since the client has its own | A copy decodes nothing, and would carry damage into a segment that other VMs are offered |
| One `pread` of the table per 512 pages, cached by the reader | The table in the client's heap, or mapped | In a sharing domain, each client would hold the tables of all its segments. A mapping turns a memory error into a signal |
| The saving of each base, 4 bytes per segment | Counters in the service | They would be lost in a restart |

The alternatives were rejected by these arguments, not built. A random fault therefore takes two reads for its record, and up to two for each reference.
A sequence reads ahead, up to 32 KiB.

The saving of a base is an estimate: it assumes that a page would otherwise take as much as the base's page does. It ignores that the page might have found references in its own segment,
so it is too high for similar pages. It was not calibrated against a pool without the base.

## The bound must not depend on the cache

A client validates in order, with a warm cache, and faults at random. If the reader only counted what it decodes, a client would accept a chain that it can never read again.
So each cached page keeps its closure. The comparison of copied records, which decodes nothing, walks the closure for the same reason.

Reading 40,000 dense pages in order decodes 1.16 records per page with a cache of 32 pages, and 1.11 with 128. The smaller one fits the client's fixed overhead.

## Dead records that live ones refer to

A copy drops a dead record on which one record depends, and encodes that one against the references of both. No closure can grow that way. It keeps a dead record with more dependents.

| Rule for the kept records | Result after 3/8 of the pages of a full host were discarded |
|---|---|
| Not garbage, up to 25% of the live bytes | The pool shrank by less than a quarter, and `publication_stops_before_segments_and_minimums_fill_the_budget` failed |
| Not garbage, up to 8% | It still failed under load: the 8% came on top of the 14% of garbage that a scope may keep |
| **Garbage. A source is encoded again once they are half of its garbage** | The bound on garbage is that of format 1 |

The wrong guess was that such records are rare. In that test they are 6% to 8% of a copy, and the records that lose a reference grow by another 4%. The test now discards 14 pages of 32 instead of 12 for the second reason.

## Segment boundaries

A VM's segments are at most 1/64 of its size, and filling them one after the other cost 7% to 11% of the ratio. So a round fills several at once, and a page follows its references (`placement.rs`).
A round is divided among workers only in parts of 512 MiB. `estimate` uses the same code, because without it the test of a small pool was off by 10%.

## Clients of 0.3.0

They get blocks with equal base pages and one zstd frame. The filters' encoders, the deltas and the sketches are gone; `0b8de0d` has them. A settled block of 0.3.0 is copied
while more than half of its pages live, since this build could not encode them as well. In a sharing domain, the two formats never share a round.

## What stands in the way

A full host, 300 VMs of 256 MiB on 32 quiet cores, at `637ba50`, three runs. That commit precedes the dense codec in eviction, the last rule for garbage and the new sizes of settling rounds.

| Phase | 0.3.0, s | Format 2, s | CPU-s of service and clients | Idle cores |
|---|--:|--:|---|--:|
| First storm | 10.7 | 8.9 | 95, 125 | 21% |
| Second storm | 11.7 | 12.8 | 120, 141 | 35% |
| Settle | 61 | 91 to 109 | 667, 244; 0.3.0 took 1,192, 318 | 70% |
| Wake | 20 | 22 | | |
| Read | 31 | 50 to 54 | 103, 1,200; 0.3.0 took 22, 830 | |

- **The codec was not what limited a storm.** LZ4 is 14% of the samples, and `_raw_spin_unlock_irqrestore` in the kernel 18%. A free codec would not reach 0.4 of the old time.
- **Settling waited.** A round uses one worker, and too few rounds ran at once.
- **Reading on a full host is slower.** In a profile of 8 VMs, the clients' decoding took about 1.7 times the samples of 0.3.0. The likely cause is that four fault workers and the control thread each decode the references
  with a cache of their own. Spinning on the client's lock nearly doubled too.
- **Waking on a full host encodes too much.** The service's workers took 2.5 times the samples. The candidates are early settling, and encoding a source again because kept records exceed the 5% of garbage that a full host tolerates.
  The profile does not separate the two. Neither should start while the cores are busy.
