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

The tester's load now peaks at 315 to 316 MiB, in 4 of 4 runs.

## Cost

The first fault in a chunk that was partly discarded just before scans its page table and advises it at least twice. That was not timed.
A VM whose spill file is missing or cannot grow is charged no more than its size, since it could only wait for the pins, perhaps for its own.

## Tests

`rewritten_part_of_a_pinned_huge_page_stays_within_the_allowance` and `rewritten_part_of_a_pinned_huge_page_stays_within_an_allowance_above_the_size_of_the_vm`.
