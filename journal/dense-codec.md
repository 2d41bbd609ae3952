# The dense codec

## Problem

Blocks of 8 similar pages made a fault decode its neighbours, and a restore decode each page twice. With one record per page, a page can still be coded against up to
three similar pages. The result should be at least 6% denser than release 0.3.0, take well under 8 CPU-seconds per GiB to encode, and let 8 cores restore 3 GiB/s.
[The manual](../docs/dense-payload.md) specifies what was chosen.

## Method

```sh
cargo run --release -p coldpool-segment --example dense -- measure --base debian12.base --base debian13.base GUEST.ram...
```

It encodes each guest as an isolated VM, with the service's placement and all metadata, and compares every decoded page. The net ratio adds 4 MiB and a 25th of a base per VM.
Parameters were tuned on every other guest of the corpus in name order (4,222 MiB, not counting zero pages), and the other half (4,171 MiB) is held out. The tables saw neither.
Times per page are per *encoded* page, which is distinct and in no base: 58% of all. "In order" has a cache of 64 pages and includes about 2 µs of copies and comparisons.
"Cold" is a random page with its references, after the L1 and L2 caches were overwritten.

The machine (AMD EPYC, Zen 5, 3.2 GHz, no performance counters) had a load of 50 to 400 on 32 threads. Equal runs differ by 30% in time, so only times from concurrent runs compare. Sizes are exact.

## Result

Held-out guests of 1 GiB, whose segments have at most 16 MiB. The rows of the two dense designs ran concurrently.

| Design | Stored, MiB | Net ratio | Without bases | Encoding, CPU-s per GiB | In order, µs | Cold, mean and p99 µs | Lines of Rust |
|---|--:|--:|--:|--:|--:|--:|--:|
| Release 0.3.0, settled, by its `estimate` | 632 | 5.63 | 3.37 | | | | |
| One zstd frame per page, level 1 (`--per-page-zstd`) | 885 | 4.19 | 2.69 | 2.8 | 7.6 | 15, 36 | |
| zstd with the references as its prefix (`f0bf588`) | 632 | 5.62 | 3.34 | 10.1 | 8.5 | 27, 74 | 1,145 |
| **Pre-trained tables** (`2a07d19`) | 576 | 6.08 | 3.67 | 7.8 | 11.3 | 30, 78 | 2,837 |

The lines leave out tests and the trainer's 314. The zstd design has an earlier selection of references, and its metadata is rounded to 14 bytes per record and 3 per reference.
The later work on the encoder, including its parser, gained 1% and a fifth of its time.

zstd only equals 0.3.0, so the tables stay, although they decode a third slower: 6.6 µs per non-zero page in order, of the 10.2 that 3 GiB/s on 8 cores allow for everything.
Without bases it is about 11 µs, which misses that limit on this loaded machine. In runs that were not concurrent, a cold page took 24 µs against zstd's 16.

The real service agrees. One run each of `coldpool-sim bench --rows ratio --brief` on the held-out guests, on three loaded cores:

| Build | Segments, MiB | Net ratio | First pass, CPU-s per GiB | Settling, CPU-s per GiB |
|---|--:|--:|--:|--:|
| 0.3.0 | 627 | 5.65 | 6.4 | 21.6 |
| `637ba50` | 575 | 6.08 | 4.2 | 12.7 |

The gain of 7.6% needs runs that cover a VM, and a history as long. Below about 64 MiB of pages it falls under 6%:

| Limit | Net ratio | Beside 0.3.0's 5.63 |
|---|--:|--:|
| 512 MiB of pages per segment and run | 6.11 | +8.6% |
| Segments of 16 MiB, all open | 6.08 | +8.1% |
| Segments of 4 MiB, as for a VM of 256 MiB, all open | 6.05 | +7.4% |
| 64 MiB of pages per segment and run | 5.99 | +6.4% |
| 16 MiB of pages per segment and run | 5.90 | +4.8% |
| A history of 8,192 pages | 5.98 | +6.3% |
| A history of 1,024 pages; the service gives at least 1,600 | 5.89 | +4.6% |

`fuzz/run dense` found nothing in 114,000 inputs, with AddressSanitizer. A decoder written in Python by the rules of the manual read the fixture `v2-dense.segment`; it is not kept.

## Segment boundaries cost 7%, unless several segments are open

An isolated VM accepts segments of 1/64 of its size, and a record refers only to its own segment. The prototype had no boundaries, and 0.3.0 arranged a whole round before it cut it.
Similar pages are often far apart: a file in the page cache, and its records in a heap. MiB with zstd:

| Segments | Tuning | Held out |
|---|--:|--:|
| One per VM | 590 | 630 |
| 16 MiB (a VM of 1 GiB), cut in address order | 634 | 642 |
| 4 MiB (a VM of 256 MiB), cut in address order | 659 | 653 |
| **16 MiB, all open at once** | 593 | 632 |
| **4 MiB, all open at once** | 602 | 635 |

With all of a run's segments open, a page goes to the one that has its best references, and otherwise to a default that changes every 2,048 pages (`f0bf588`). That needs no second pass and no change to the
bound of [owned segments](owned-segments.md). Larger segments would gain the same, but a VM reserves room for its largest one.

The same distance makes the encoder's history matter. With 8,192 pages instead of all, the tuning half takes 569 MiB instead of 533. A page of history costs 536 bytes, beside 0.7 MiB per encoder.

## The bit stream

| Design | Tuning, MiB | Encoding, µs | In order, µs |
|---|--:|--:|--:|
| zstd, `lazy`, references as its prefix (`f0bf588`) | 593 | 58 | 7.5 |
| tANS in one pass, with the real previous bytes and the predicted byte as contexts; 16 models per family | 538 | 71 | 17.0 |
| One loop each for lengths, offsets, literals in four lanes, and copies; 32 models for each kind of symbol | 534 | | |
| **That, with a length's low 3 bits in its symbol**, and a faster parser and choice of models (`c7e3c6d`) | 537 | 61 | 11.2 |
| The same with 16 models (+0.6% on three guests) | | 59 | 11.0 |
| The same with 8 models (+1.9%) | | 53 | 11.0 |

The times are from one concurrent run on three guests. The single pass was not committed.

The wrong guess was that richer contexts for literals would pay for a serial decoder. Each literal then waits for two dependent loads, about 25 cycles, and each run ends in a mispredicted branch.
Separate models for tokens, lengths and offsets gained as much as those contexts. The split loops were still bound by latency, about 70 cycles per sequence, because the next context needs the
position modulo 8, which waited for the extra bits. Moving those 3 bits into the symbol made it about 50.

Loading a model's tables before their use takes a cold fault from 53 to 29 µs, and in-order decoding from 14.8 to 13.6. The decoder's tables take 2.7 MB of read-only data, which all VMs share, and the encoder's 5.1 MB.
A build script expands them, so no process builds or copies them.

| Filter removed | Size |
|---|--:|
| x86 calls | +0.7% |
| Self-relative pointers | +1.1% |
| Both predictors (a reference's words, and earlier words) | +2.4% |

The filter for hexadecimal strings was not ported; the models are trained on such strings instead. That choice was not measured.

## Training

k-means assigns 60,000 pages to models, and each model's 4,096 contexts to its 4 or 8 tables. It takes under a minute on three cores.

| Change | Tuning, MiB |
|---|--:|
| Public files, golden guests and one image | 536.6 |
| **And generated numbers and tokens** | 535.1 |
| Four times the pages | 535.0 |
| Three times the smoothing; a quarter of it | 535.5; 536.5 |

A page's own order-0 table, with an estimated header, would have saved 0.2% where it wins. So the distance between public and tenant data costs little.

## The encoder

It samples one in 32 strings of 12 bytes, and one in four cells with a pointer. An index of those features proposes 8 earlier pages, and the base's index one more. A Bloom filter per page tells which
features each has, and a greedy set cover takes up to three, at a price for the decoding time that each adds to a fault. The bound is 16 records.

Each row is measured alone on the tuning half, or on three of its guests (*).

| Change | Size | Other effect |
|---|--:|---|
| 7 references | -0.01% | |
| A quarter of the price of decoding time | -2.1% | 3.4 records per fault instead of 2.1, and 1.60 per page in order instead of 1.34 |
| That, with 7 references and 32 records | -3.2% | A p99 of 215 µs instead of 103 |
| Twice the price | +2.8% | 1.8 records per fault |
| A price only for pages outside the cache | +4.2% | 4.4 records per fault: chains of neighbours use up the bound |
| **Dropping references that the parser did not use** | -0.4% | 2.03 records per fault instead of 2.11 |
| Half the features* | +0.7% | |
| 6 buckets of index per page instead of 16* (**12** were chosen) | +0.2% | |
| **At most 48 features of a page in the index** | +0.4% with 32 | Incompressible pages no longer flush the index, which a test showed |
| **Bloom filters of 256 bytes instead of 512** | not measured alone | Their false positives made unrelated pages references, until the expected number was subtracted |
| **No search of the base if one page has 75% of the features, and a page's address guessed from its first half** | 0 | |
| Chains of depth 1 or 8 instead of **3** | +2.0%; -0.8% | |
| No lazy matching | +2.4% | |
| **One in 4 positions of a reference in the chains**, instead of one in 2 | +0.3% | |
| **A hash of 5 bytes** instead of 4* | -0.3% | Fewer useless candidates |
| **Models chosen from 128 literals and 64 other symbols**, and not from twice as many with a second opinion | +0.4% | |
| **Predictors also for pages with few zeros*** | -0.6% | |
| A literal's price by the kind of page | 0 | |

## The limit, and what is in the way

An encoded page has about 190 sequences and 600 literals. 8 CPU-seconds per GiB allow 52 µs for it, or 165,000 cycles. The least that this design needs, at 3 instructions per cycle and 20 cycles per misprediction:

| Step | Estimated limit, µs | Measured under load, µs |
|---|--:|--:|
| Features, index and Bloom filters: about 150 cache misses | 3 | 6 |
| The base's index, copies and filters | 4 | 9 |
| Hash chains: 6,500 insertions | 2 | 4 |
| Parsing: 500 searches and 500 mispredictions | 8 | 11 |
| Symbols, and the choice of four models | 4 | 9 |
| Writing 1,100 symbols | 3 | 8 |
| All | 24 | 47 |

The measured column is a profile, scaled to the mean. The last two steps mostly wait for tables, since 192 models do not fit the L2 cache; 8 models per family would save about 8 µs and cost 1.9%.

Decoding takes about 9 µs per record, against 6.3 for zstd, and its loop over sequences is still a chain of dependent loads. Two lanes of sequences would overlap them, but need a new kind of record.

The aim of 20% needs 482 MiB on the tuning half. Of today's 531, a quarter is nearly random, 12% is machine code without a similar page, and 2% is metadata. The deepest setting above reaches 516.
Not built: optimal parsing, and an index of a base's unaligned strings, which needs a new base format.
