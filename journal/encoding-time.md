# The CPU time of eviction and settling

## Problem

With bases, a storm on 16 cores should free 3 GiB/s, and evicting and settling a GiB should take 30 CPU-seconds. The first design (`ce50cf9`) had zstd bases and
reached 2.1 to 2.6 GiB/s and 32 to 37 s, on two reserved machines of one type. Its wrong guess was that CPU time carries over from the tuning machine, which needed 27.5 s.

## Roofline

3 GiB/s on 16 cores that are 90% busy allow 18.3 µs per page. A profile of the first design had 26.4 µs, grouped roughly:

| Work per non-zero page | µs |
|---|--:|
| zstd on the pages that no base has, about 60% | 7.0 |
| Decoding base pages, for validation and for deltas | 4.5 |
| Decoding the other pages, for validation | 2.5 |
| Searching the bases, mostly cache misses | 3.2 |
| Copies, hashes and comparisons | 3.0 |
| The hex filter | 0.6 |
| Page tables, system calls and scheduling | 5.6 |

zstd in both directions and the kernel's part are 15 µs, so the goal of 4.5 GiB/s (12 µs) needs a first pass without entropy coding, whose ratio is below 4.2.
Settling took 94 µs per page: 27 in zstd's search, 29 in decoding, 9 in filters and 6 in sketches. The goal of 15 s per GiB allows 38.

## Settling

Commit `25fd3c1` has the switches and `examples/codec.rs`, which alternates variants on the same blocks, so that load affects all alike.
Its times are per page that no base has, on a loaded machine.

| Change | Size | Encoding, µs |
|---|--:|--:|
| Level 6, which selects `lazy2` and 16 attempts for blocks up to 16 KiB | | 79.1 |
| `lazy`, rows, 16 attempts | 0 | 75.5 |
| **`lazy`, hash chains, 8 attempts** | +0.17% | 70.0 |
| The same with 4 attempts | +0.63% | 67.6 |
| `greedy`, rows, 8 attempts | +1.35% | 60.1 |
| **No delta or pointer filter for a page without a zero byte** | +0.03% | -2.3% |
| The same for fewer than 64 zero bytes | +0.57% | -3.4% |

| Other changes | Gain per non-zero page, by the profile |
|---|---|
| **A base page is recognized by its fingerprint, and decoded neither for a sketch nor for its new block** | 4 µs |
| **Sketches hash only runs without 0x00 and 0xff**, with the same result | 3 µs |
| **The filters are compiled for each vector width** | 2 µs |
| Four cached source blocks in the client's validation | 1.5 µs. Dropped: its 400 KiB are not in the client's fixed overhead |

Together with that cache they took settling from 25.0, 25.7 and 26.2 s per GiB to 21.1, 21.6 and 22.3.

## The storm

Three alternating runs on 16 of 32 reserved cores:

| Design | GiB/s | Net ratio, first pass | Settled | With whole bases |
|---|---|--:|--:|--:|
| zstd bases | 2.34, 2.56, 2.41 | 4.69 | 5.49 | 4.67 |
| Base pages are not read from the request, lookups are batched, and only bases with an equal page are searched for deltas | 2.17, 2.39, 2.46 | 4.69 | 5.49 | 4.67 |
| That, and **LZ4 bases** at level 12 | 2.82, 2.69, 3.03 | | 5.37 | 4.41 |
| That, and a minimum match of 7 | 2.79, 2.53, 3.03 | 4.52 | 5.37 | 4.41 |
| LZ4 bases, a minimum match of 6, and no Huffman coding | 3.30, 2.84, 2.78 | 4.16 | 5.37 | 4.41 |

The second row was expected to gain 6% and gained nothing with two bases. It stays for settling, and because twelve bases would otherwise cost 96 cache misses
per page. LZ4 was expected to gain 11% and gained 18%: a 4 KiB frame costs zstd more in tables and mispredicted branches than a hot loop shows.

| First pass, alone | Size | Encoding and decoding |
|---|--:|--:|
| **Minimum match 6** instead of 5 | +1.4% | -5% |
| Minimum match 7 | +2.8% | -8% |
| No Huffman coding | +12% | -17% |
| Minimum match 6 and a step of 2 | +22% | -28% |
| **No hex filter** | +0.8% | -5%, by the profile |

LZ4 became the default on those figures, and because it shortens four in ten faults. It costs 2% of the net ratio. The gain in a storm did not recur: on two other
reserved machines LZ4 reached 2.61, 2.25 and 2.43 GiB/s at `f7d34b6`, and 2.44, 2.38 and 2.45 at `957fa1c`, where a single run with zstd bases had 2.47.
**Both designs miss 3 GiB/s**, which needs 18.3 µs per page; they take 21 to 22. Evicting and settling takes 26 to 30 CPU-seconds per GiB with either.
`base build --dense` keeps zstd. Not built: LZ4 for the pages of the golden dump and zstd for those that are only on the disk.
