# Public bases

Isolated VMs reached a net ratio of 3.4 on the mixed corpus. Real zram with zstd on Debian's Linux 6.12 reaches 2.57 (8,222 MiB in 3,150 MiB
plus metadata), which is also what a model of its size classes had predicted. About four in ten pages equal or resemble a page of the guest's public image.

Unless stated otherwise, sizes are the segments of the tuning half (3,984 MiB), by the method of [block size](block-size.md).
Commit `11e4bd0` has the switches for the codec and the stage of deltas; they were measured on top of `d35c8c8`.

## The codec of a base

| Codec | Both bases, MiB | Build, CPU-s | Read a base page, µs | Read any settled page, µs |
|---|--:|--:|--:|--:|
| Raw | 972 | 1.4 | 1.5 | 11.1 |
| LZ4 | 520 | 2.5 | 3.1 | 11.8 |
| zstd 3 | 400 | 5.5 | 6.9 | 14.7 |
| **zstd 12** | 381 | 53 | 8.0 | 14.3 |
| zstd 19 | 376 | 174 | 7.5 | 13.6 |

The guess was that a base, stored once, could favour speed. But a VM pays for a 25th of it: by these sizes, raw pages lower the net ratio from
5.57 to 4.94 and LZ4 to 5.41, to save 3 µs of a fault. Blocks of several pages were not built for bases, since a fault would decode all of them.

## When to find deltas

| Deltas | First pass, MiB | Encoding, s per GiB |
|---|--:|--:|
| Only at settling | 741.3 | 2.00 |
| **In both stages** | 667.3 | 2.38 |

A tenth less memory costs about 6% of an eviction's CPU time. Reading a page's eight index buckets before searching any overlaps their cache
misses, and took first-pass encoding from 2.70 to 2.43 s per GiB. The search is per base, so twelve bases cost more than these two.

## Inputs

| Bases | Size, MiB | Tuning half, MiB | Held-out half, MiB |
|---|--:|--:|--:|
| Root disks | 331 | 641.6 | |
| **Root disk and one golden dump, one base per image** | 381 | 533.6 | 758.5 |
| The same in one base for both | 371 | 533.4 | |
| Two golden dumps | 414 | 530.9 | |
| One golden dump and the APT lists | 464 | 531.1 | 755.2 |
| One golden dump and the files of all tenants' packages | 1,498 | 433.5 | 606.2 |

One base for all saves 2.5% of the bases and 9% of first-pass encoding time, but a new version of any image would then retire the base of every VM.
No further input pays at 25 VMs per image: even the tenants' own packages save 252 MiB and add 357 MiB of charge. None of these inputs reaches 6.2.

## Building is linear

Distinct pages of decimal numbers, 8 threads:

| Input | Wall time, s | CPU time, s | Peak RSS, MiB |
|---|--:|--:|--:|
| 2 GiB | 15.5 | 87 | 119 |
| 20 GiB | 144 | 859 | 784 |

## Missed targets

At `92b78fa`, three runs on 32 reserved cores, with a corpus that was built again:

| Measure | Target | Runs |
|---|--:|---|
| Storm on 16 cores, GiB/s | 3 | 2.08, 2.10, 2.42 |
| CPU-seconds to evict and settle a GiB | 30 | 33.9, 36.9, 35.3 |

The wrong guess was that CPU time carries over between machines. The tuning machine needed 24.5 s with 16-page blocks and 27.5 s with the final ones,
and evicted 3.4 GiB/s on 32 busy cores, so the remaining time went into decoding speed.

A storm of 3 GiB/s on 16 cores allows 5.3 CPU-seconds per GiB. It takes 6.0 to 7.1, and the cores are 90% busy, so the bound with this codec is
2.3 to 2.7 GiB/s. Encoding is about 40% of it. A base saves the compression of an equal page, but the client still reads and decodes that page to
validate it, and every other page pays for a search. Without bases the storm reaches 2.03 to 2.56 GiB/s. Deltas only at settling and LZ4 bases would,
by the tables above, save about 14% together, which is not enough, and would lower the first-pass ratio below its target of 4.2.

Settling took 21 s per GiB on the tuning machine: 7.4 to encode, 1.9 for sketches and arrangement, and much of the rest to decode. The service decodes
each source block for sketches and again for encoding, and the client decodes source and target; scattered pages decode a block more than once.
Level 3 saves 3 s and costs 3.2%, which misses two ratio targets. Not tried: skipping base pages by fingerprint before decoding them for a sketch,
and carrying their references into the new block without decoding.
