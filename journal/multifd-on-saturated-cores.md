# A multifd migration on saturated cores restores part of a cold guest

Open, and without a test, because the cause is unknown and the symptom depends on scheduling.

An independent model tester of the clients migrated a cold guest of 512 MiB with QEMU 10 and 8 channels, on four saturated cores. In 3 of 12 runs, 107 to 202 MiB
stayed resident. Two channels left at most 13 MiB. No byte was wrong, and idle tracking or `evict` frees the pages again.

The guess was that a channel that loses its core reads far behind the others, which resets [the sweep](missed-read-only-passes.md). A sweep that tolerated 4 MiB of
such reads changed nothing: 4 of 16 runs left over 100 MiB with it, and 4 of 16 without. It was dropped.
