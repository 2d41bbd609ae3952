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
| **LZ4, level 12** (later, on another build of the corpus) | 485 | | | |
| zstd 3 | 400 | 5.5 | 6.9 | 14.7 |
| zstd 12 | 381 | 53 | 8.0 | 14.3 |
| zstd 19 | 376 | 174 | 7.5 | 13.6 |

The guess was that a base, stored once, could favour speed. But a VM pays for a 25th of it: by these sizes, raw pages lower the net ratio from
5.57 to 4.94 and LZ4 to 5.41, to save 3 µs of a fault. So zstd came first. It lost the default to LZ4 when [a storm](encoding-time.md#the-storm) proved 18% faster with that.
The tables below are from zstd bases. Blocks of several pages were not built for bases, since a fault would decode all of them.

## When to find deltas

| Deltas | First pass, MiB | Encoding, s per GiB |
|---|--:|--:|
| Only at settling | 741.3 | 2.00 |
| **In both stages** | 667.3 | 2.38 |

A tenth less memory costs about 6% of an eviction's CPU time. Reading a page's eight index buckets before searching any overlaps their cache
misses, and took first-pass encoding from 2.70 to 2.43 s per GiB. The search is per base, so it covers only the bases that have had an equal page, once there is one.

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

Distinct pages, 8 threads on a loaded machine:

| Codec and content | Input | Wall time, s | CPU time, s | Peak RSS, MiB |
|---|---|--:|--:|--:|
| zstd, decimal numbers | 2 GiB | 15.5 | 87 | 119 |
| | 20 GiB | 144 | 859 | 784 |
| LZ4, 64 random words repeated | 2 GiB | 14.4 | 38 | 130 |
| | 20 GiB | 150 | 433 | 800 |
