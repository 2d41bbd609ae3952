# A test evicted during a discard's grace period

## Symptom

On a loaded machine, `other_advice_through_io_uring_gives_the_content_of_plain_memory` failed once with "too little was evicted". No byte was wrong.

## Cause

The test forks, which takes its memory out of the pool for a moment, then advises `MADV_FREE`, writes, and evicts. Usually the advice came before the memory was pooled again,
so the client never saw it. If it came later, the pages were in their [grace period](rewritten-discards.md) of at least 200 ms, in which no eviction takes them.
With a wait for the pooling before the advice, the test failed three times of three.

## Fix

The test waits until the memory is pooled, so that it always checks the case that it is named for, and repeats the eviction until the grace period has ended.

## What remains

`coldpool evict` reports success although it leaves such pages in RAM.
