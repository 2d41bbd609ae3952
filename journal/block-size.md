# Block size: ratio against decoding time

A fault decodes its whole block. With 16-page blocks, a random read of a settled page took 27 µs in a hot loop, half of what the
latency target allows for a whole fault. The ratios without a base (3.44) and in one domain (6.35) had only 4% to spare over 3.3 and 6.1.

Commit `328c92e` has the variants and the measuring program, `examples/codec.rs`. The input is the tuning half of the mixed corpus
(3,984 MiB), isolated, with bases. Sizes are segments with their tables. Times are thread CPU time on a loaded machine, and vary by 10%.

## Arrangement

| Rule | MiB | Random read, µs |
|---|--:|--:|
| 16 pages, complexity limit 24,000 (before) | 524.3 | 27.2 |
| Limit 12,000 | 536.8 | 21.5 |
| Limit 6,000 | 573.2 | 15.4 |
| Limit 24,000; base pages stay out of the graph and fill short blocks (also in all rows below) | 522.7 | 30.0 |
| The same with limit 12,000 | 534.2 | 22.8 |
| Merge if the edge's weight pays for the added decoding time | 546.0 | 18.7 |
| The saving also counts shared complexity | 534.6 | 19.3 |
| And a share of the smaller cluster's complexity | 526.5 | 22.3 |
| 12 features instead of 5 | 524.6 | 24.3 |
| Adjacency weight 300 instead of 700, and larger shares | 519.2 | 21.3 |
| Final shares, cost per saving 10 | 528.4 | 17.1 |
| The same with 8 pages | 530.4 | 14.0 |
| Cost per saving 6 | 540.4 | 12.3 |
| Cost per saving 4, adjacency weight 500 | 552.2 | 11.3 |
| **8 pages, 8 features, cost per saving 9** | 533.6 | 13.7 |

A limit on complexity is the wrong tool: it splits the blocks that gain most along with those that gain nothing. Weighing each merge halves
the read time for 1.8%, where the limit needs over 9%. Short blocks waste fingerprint slots, so the 8-page geometry costs almost nothing.
Eight features fit the memory that compaction already reserves per page. One base page takes 7 to 8 µs, which is near the floor for zstd.
From cost 10 to cost 6, one domain grows by 2%, which would miss its target.

## The margin of one domain

Each build of the corpus boots its guests anew, and the ratios vary more between builds than between designs. With a cost per saving of 9 and LZ4 bases, settled:

| Corpus, MiB | Isolated with bases | Isolated | One domain |
|--:|--:|--:|--:|
| 8,346 | 5.21 | | |
| 8,259 | 5.31 | 3.34 | **6.07** |
| 8,195 | 5.51 | 3.37 | 6.26 |

The second misses the target of 6.1, so the cost rose. Commit `e38fbcc` selects it through the environment. On the third corpus and 32 reserved cores:

| Cost per saving | Isolated with bases | Isolated | One domain | 200 VMs: mean access time above the floor, µs |
|--:|--:|--:|--:|---|
| 9 | 5.51 | 3.37 | 6.26 | 67, 59, 62 |
| **11** | 5.54 | 3.40 | 6.30 | 68, 61, 59 |
| 14 | 5.56 | 3.41 | 6.33 | 66 |

The gain of 0.7% would just cover the miss, but the second corpus no longer existed. The added decoding time is within the noise of a fault.

## Encoder

Each row differs from its reference (the first row above for filters, the eighth for levels) in one setting.

| Change | Size | Encoding time |
|---|--:|--:|
| Level 3 / 5 instead of 6 (against the fourth row) | +3.2% / +1.4% | -37% / -14% |
| Level 7 / 9 / 11 / 13 | -0.3% / -0.8% / -1.2% / -1.8% | +16% / +43% / 2.6x / 3.9x |
| Minimum match 5 | +0.7% | none |
| No word deltas | +4.7% | -15% |
| No pointer filter | +1.4% | -11% |
| No call filter | +0.6% | -5% |
| No hex filter | +1.1%; held-out half +0.8%; first pass +0.8% | -6%; first pass none |
| Row match finder and `lazy` for short blocks (against the last row) | +0.2% | -10%, within the noise |
| First pass: minimum match 5 instead of 6 (chosen) | -1.0% | +1% |
| First pass: level 3 | -1.2% | +16% |
| First pass: 4-page blocks, read in 14 µs instead of 21 | +1.9% | +7% |

The guess was that the hex filter pays only on generated records. It pays on both halves of the real data, so every filter stays.
[Later work](encoding-time.md) confined the filters to settling, and changed the zstd parameters.
A gear hash cut the time of sketches from 2.0 to 1.65 s per GiB at equal size; the guess had been a factor of three.
