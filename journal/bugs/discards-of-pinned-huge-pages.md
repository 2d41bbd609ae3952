# Discards beside pinned huge pages exceeded the budget

## How it showed

An independent model tester of outages paused the service. A VM then discarded and rewrote blocks of 2 MiB, while direct I/O pinned other pages of its huge pages.
The kernel counted 327 to 343 MiB in a budget of 336, against 314 to 316 MiB without the discards.

## Cause

A discarded page [stays allocated until its huge page is split](unsplit-huge-pages-after-a-balloon.md), and kept its charge for that. But a write to its address
allocates another page, and that fault took the same charge. With one pin in each huge page, a VM could so use twice its allowance.

## Fix

When a split fails, the discarded pages are charged apart from the page table until one succeeds. A write then needs memory like any other.
A fault that comes before the first attempt to split makes that attempt itself. Where such pages take a VM beyond its own size, they raise its demand like a buffer,
so it reserves spill space and spills.

The tester's load now peaks at 315 to 318 MiB, in 7 runs. Two longer runs without the fix reached 348 and 368 MiB.

## Cost

The first fault in a chunk that was partly discarded just before scans its page table and advises it at least twice. That was not timed.
The tester's VM no longer has the uncharged memory, and is slower. In 220 s on saturated cores, it finished about 350 transfers (a debug build) instead of about 2,000 (a release build),
and a transfer waited up to 215 s instead of 110. Neither finished its rewrite of all memory in that time. That had [another cause](refills-slowed-the-pin-reserve.md).
A VM whose spill file is missing or cannot grow [counts no more than its size](pinned-huge-pages-without-a-spill-file.md), since it could only wait for the pins, perhaps for its own.

## Tests

`rewritten_part_of_a_pinned_huge_page_stays_within_the_allowance` and `rewritten_part_of_a_pinned_huge_page_stays_within_an_allowance_above_the_size_of_the_vm`.
