# Block encoding

## Problem

After exact deduplication (1.83x on 18 guests), every further byte saved comes from the codec. A fault decodes one
whole block, so that should take about 50 µs and rarely over 100 µs. The first pass runs while pages still occupy RAM
and must be fast. Settling runs in the background and may be slow.

## Method

The corpus is the RAM of 18 Debian guests (web, database and Java), about 2.3 million non-zero pages, of which
1.24 million are distinct. Parameters were tuned on one corpus seed. The tables give a second seed unless they say
"tuning seed". A ratio is non-zero input bytes over encoded block bytes, without tables or fingerprints. "Shared" is one
domain for all guests and "separate" is one domain per guest. Every measured block was decoded and compared, except in
the prototype that produced the list of rejected ideas.

Times are from a busy AMD EPYC (Zen 5) VM with zstd 1.6.0 and vary by about 20% between runs. A block's decode time is
the least of three passes over 64 blocks, with the encoded bytes in the CPU cache; it leaves out the read and the
checksum. Means and percentiles weight each block by its pages. Comparisons use a sample of 1/3 to 1/11 of the blocks;
between different arrangements, sampling moves a ratio by about 0.3%.

## Result

All blocks, no sampling:

| Effort | Shared | Separate | Encode per distinct page | Decode per block, shared | Decode per block, separate |
|---|---|---|---|---|---|
| Fast | 5.82 | 3.00 | 11 µs | mean 36 µs, p99 63 µs | mean 36 µs, p99 64 µs |
| Dense | 8.84 | 3.80 | 66-70 µs, plus 18 µs to sketch and arrange | mean 52 µs, p99 91 µs | mean 51 µs, p99 99 µs |

Settling costs 22 CPU-seconds per GiB of distinct pages, or 12 per GiB of guest memory in the shared domain.
Most of its gain comes from the choice of pages in a block: see [similar-pages.md](similar-pages.md).

## Filters

A breakdown by content showed where zstd spent its bytes: text records with tokens, heaps full of pointers, kernel
structures that differ between guests only in addresses, and machine code. Each got a reversible filter, chosen per page.
The table gives the loss when one filter is removed from Dense.

| Filter | Shared | Separate |
|---|---|---|
| Hexadecimal strings, packed into a second zstd frame | 5.7% | 2.6% |
| Self-relative pointers | 3.4% | 1.6% |
| Delta against an earlier page of the block | 2.4% | 0.3% |
| Delta against an earlier word (strides of 8 to 64 bytes) | 1.2% | 1.4% |
| Absolute x86 call targets | 0.1% | 1.1% |
| All five | 13.8% | 8.0% |

The filters overlap: before the pointer filter existed, the page delta alone gained 5.6% (tuning seed).

Every generated record in the corpus has a 32-digit token, so the hex filter will gain less on most real guests. Data
unrelated to the corpus shows the other end. The filters gain little there, and cost at most 0.1%:

| Input, distinct pages only | Dense without filters | With filters | With filters, arranged |
|---|---|---|---|
| Heap of CPython holding syntax trees | 8.43 | 8.59 | 8.62 |
| The Rust compiler's shared library | 2.51 | 2.56 | 2.57 |
| Archive of documentation, C headers and the package database | 1.98 | 1.97 | 2.83 |

### Rejected (tuning seed, shared unless stated)

| Idea | Result |
|---|---|
| XOR or subtraction of whole pages instead of numbered differences | 1.6% and 1.4% worse. Their zero runs repeat between guests but their values do not, so zstd needs a match for each run. Numbered differences give all copies one code string. |
| Zigzag coding of the differences | no change |
| Transposing the differences into byte planes | 0.4% worse |
| Delta records in zstd frames of their own | 0.3% better, for one more frame to decode |
| More than 254 differences per page | no change |
| Trying 8 base pages instead of 1 | 0.1% better |
| Strides up to 1 KiB instead of 64 bytes | 0.1% better |
| Hex positions in a side stream instead of inline markers | 1.0% worse: a marker becomes part of the match of the text around it |
| Back references to repeated hex strings | 0.1% worse than leaving them to zstd |
| Hex runs from 8 or 12 digits instead of 16 | no change |
| Pointer distances up to 256 B, 1 KiB or 32 KiB instead of 4 KiB | 0.8% worse, 0.2% worse, no change |
| x86 jumps as well as calls | no change (separate) |
| x86 RIP-relative loads as well as calls | 0.5% better (separate), but the decoder would stop at far more opcodes in the blocks that are already the slowest |

Not tried: brotli, LZMA, dictionaries, and a trial encoding of each block with and without filters.

## Fast effort

Configurations alternate on the same pages in one thread. Times are per distinct page, in the shared domain.

| Configuration | Ratio | Encode | Decode |
|---|---|---|---|
| **8 pages, level 1, minimum match 6, hash log 13, hex filter** | 5.80 | 14.6 µs | 4.9 µs |
| Without the hex filter | 5.46 | 13.4 µs | 4.6 µs |
| 4 pages | 5.66 | 15.9 µs | 5.2 µs |
| 16 pages | 5.89 | 13.9 µs | 4.6 µs |
| Minimum match 5 | 5.85 | 15.1 µs | 4.9 µs |
| Minimum match 7 | 5.74 | 14.4 µs | 4.7 µs |
| Level 3 | 5.92 | 21.3 µs | 5.0 µs |
| Level -1 | 5.03 | 12.7 µs | 3.8 µs |

Sixteen pages save 5% of the time per page, but they put the p99 of a block at about 120 µs, and the validation of a
deduplicated page decodes its neighbours too. The pointer filter would gain 4% here for about a quarter more encoding time,
and settling recovers that gain anyway.

Wrong guesses: that the hex filter would pay for its time by shortening zstd's input (it costs 8% for a gain of 6%), and
that skipping match positions with Huffman coding left on would be much faster (it lost 4% and saved 3% of the time).

## Dense effort

| zstd level | Shared | Separate | CPU-seconds per GiB of distinct pages, with sketches |
|---|---|---|---|
| 1 | 8.39 | 3.55 | 10 |
| 3 | 8.56 | 3.65 | 12 |
| 6 | 8.81 | 3.78 | 18 |
| **8, minimum match 4** | 8.86 | 3.80 | 22 |
| 16 | 9.20 | 3.99 | 160 |

Level 16 would take 11 CPU-hours instead of 1.5 to settle a host's 460 GiB, and its short matches raise the p99 decode
time to 107-123 µs. On the tuning seed, the optimal parser with a shallow search fell between the two (up to 3% better
than level 9 for three to five times the time), and zstd's block splitter gained 0.5% but added about 10 µs to the p99.

## Memory

An encoder holds 261 KiB at Fast and 749 KiB at Dense, and uses a few tens of KiB of stack. A decoder holds zstd's
94 KiB context and a 128 KiB buffer, of which a block of 16 pages touches at most half.

## Specification of format 1

The group table has one entry of 14 bytes per block. An entry of zeros is a block without pages.

| Offset | Bytes | Field | Value |
|---|---|---|---|
| 0 | 4 | `offset` | File offset of the block |
| 4 | 4 | `length` | At most 4,096 × `page_count` |
| 8 | 4 | `checksum` | Low 32 bits of the block's XXH3-64, with the seed `offset << 16 \| encoding << 8 \| page_count` |
| 12 | 1 | `encoding` | |
| 13 | 1 | `page_count` | At most `pages_per_block` |

A block decodes without any other block of a segment.

| Code | Name | Content |
|---|---|---|
| 0 | Raw | The pages |
| 1 | Zstd | One zstd frame of the pages |
| 2 | Filtered | One zstd frame with the main stream, then one with the hex stream unless that is empty |
| 3 | Base-relative | [References to bases](#base-relative-blocks), then an inner block of another encoding |

The main stream has one record per page: a tag byte, a parameter and a body. The last record must end both streams.

| Tag | Parameter | Body |
|---|---|---|
| 0 | | The page |
| 1 | | The page with absolute call targets |
| 2 | `base`, 4 bytes | The page with self-relative pointers |
| 3 | `distance`, 1 byte | A delta against the word at the same offset, `distance` pages earlier in the block |
| 4 | `stride`, 1 byte | A delta against the word `stride` words earlier in the page, or zero where there is none |
| 128, 129, 130 | As for 0, 1, 2 | As for 0, 1, 2, with packed hexadecimal strings |

| Filter | Definition |
|---|---|
| Calls | A scan finds each byte `0xe8` that has four more bytes after it in the page, and continues after those four. If they are an integer that fits in 25 signed bits, the offset of the `0xe8` in the block is added, modulo 2²⁵. |
| Pointers | For each aligned 32-bit word, let `d = word - (base + offset in the page)`, modulo 2³². If −4096 ≤ `d` < 4096, the word is stored as `0x9d9d8000 + d`. The filter is not used on a page that already has a word in that range. |
| Delta | 512 one-byte codes, then up to 254 differences of 64 bits. Code 0 is the difference zero, 255 is the next unused difference, and any other `n` is the `n`-th, counted from 1. A 64-bit word is its prediction plus its difference, modulo 2⁶⁴. |
| Hex | `0xf5, n` with `n` > 0 stands for the next `n` bytes of the hex stream, written as `2n` lowercase digits, high nibble first. `0xf5, 0` stands for `0xf5`, and any other byte for itself. The body ends after 4,096 decoded bytes. |

### Base-relative blocks

    inner encoding (1 byte) | base count (1 byte) | base identities (8 bytes each) | one reference per page | inner block

A reference is a selector byte and, unless that is 0, the index of a base page in 3 bytes. Bases are counted from 0.

| Selector | The page is |
|---|---|
| 0 | The next page of the inner block |
| `2n + 1` | That page of base `n` |
| `2n + 2` | A delta against that page of base `n`. Its record, padded with zeros, is the next page of the inner block. |

The segment's list includes every base that one of its blocks names, and a reader holds those bases for as long as it holds the segment.
