# Sparse snapshots omitted evicted pages

## Symptom

An independent model tester of `coldpool run` found that a snapshot which selects pages with `mincore` or the pagemap lacked
the evicted ones.

## Cause

A staged or evicted page is a hole in the page table. Only a hole faults on a userfaultfd in anonymous memory, so the
kernel's answer cannot be changed.

## Fix

Under `run`, `mincore` adds the pages that the client knows as touched. Reads of the pagemap cannot all be interposed, since
`fread` makes them internally, so opening it unpools all memory until it is closed.

The C and Rust libraries interpose nothing. Their users get `coldpool_mark_populated_pages` and
`Client::mark_populated_pages`, which complete the kernel's answer. A program that does not call them, and another process
that reads the pagemap, still see holes.

## Cost

Under `run`, `mincore` no longer tells what is in RAM, and a program that keeps its pagemap open saves nothing.

## Tests

`mincore_and_the_pagemap_include_evicted_pages_and_omit_discarded_ones` in `tests/run/plain_memory.rs` fails on c2a0c93.
`error_codes.c` checks the C function, and `known_issue_mincore_omits_an_evicted_page` shows what remains.

## Later finds

Another model tester found that `syscall(SYS_mincore)` was missed, and that pooling resumed when the pagemap's first descriptor
was closed although a duplicate was open. Both are fixed.

A search of the descriptors cannot tell a duplicate from the client's own, which have the same inode. The library instead puts an
open file description lock on one byte far beyond the data. The kernel keeps it until the last duplicate is closed, and a second
descriptor tests for it. That costs one descriptor for each open pagemap. If the program closes that one too, only the first
descriptor is followed. `memory_stays_unpooled_until_the_last_duplicate_of_the_pagemap_is_closed` fails without the lock.

## Why the kernel's answer cannot be changed

Read in Linux 6.12.124 and 7.3.11. `mincore_pte_range` reports an anonymous page only for a present entry, a swap entry in the swap cache, or a migration or
hardware poison entry. An empty entry and every marker count as absent. `handle_userfault` is reached for a missing page only from an empty entry, and minor faults
exist only for shared memory and hugetlb. So no entry both faults to the client and counts as present.
