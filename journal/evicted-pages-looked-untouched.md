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

Another model tester found that `syscall(SYS_mincore)` was missed, which is fixed, and that pooling resumes when the
pagemap's first descriptor is closed although a duplicate is open. The client's own descriptors have the same inode, so a
search cannot tell them apart; see `known_issue_a_duplicate_of_a_closed_pagemap_omits_evicted_pages`.
