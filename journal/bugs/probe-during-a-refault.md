# A page that was read once lost its stored copy

## How it showed

The script of an independent model tester reads 1,536 evicted pages once, with the service down, and evicts them again. In 1 of 16 runs on two
saturated cores, one page stayed in RAM.

## Cause

A touch of a staged page counts as proof that the page is hot, and drops its stored copy. If a probe staged the page between its refault and the
end of the access that caused it, that same access was the touch. Without the service, the page could then not leave RAM.

## Fix

A touch of one of the 32 most recently faulted pages, which one instruction can need, proves nothing.

Keeping every copy while the service is down was rejected: under pressure, dropping the copy is what keeps a hot page from being evicted as a clean one.

## Cost

A hot page of a VM that rarely faults keeps its copy until its chunk's copies expire. A thread that loses its core for more than 32 faults of
others can still lose a copy, and that page then needs the service or the disk to leave RAM.

## Test

`access_that_is_repeated_after_its_refault_keeps_the_stored_copy`.
