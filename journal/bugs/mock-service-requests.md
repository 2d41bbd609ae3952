# The mock service answered too few requests

## How it showed

On the [emulated host](../emulated-host.md), a test hung in its set-up in about one run of 200. Its eviction sent two requests, and the mock service answered one.

## Cause

The first correction blamed a busy huge page, and counted pages instead of requests. That test has no huge pages.
Reading the client gave another way to a second request: after 10 s without an answer it takes the pages back, and asks again once the answer has come.
Counting pages does not help then, because the late answer already has all of them. Whether that happened on the emulated host is not known.
Forty runs of the scripted tests on three saturated cores did not fail.

## Fix

`MockService::evict_pages` answers until the eviction returns, and the set-ups use it. A test that scripts each answer still needs its own thread to run within those 10 s.

## Test

`pages_are_requested_again_after_an_answer_that_timed_out`.

## Two later corrections

An independent model reviewer noticed that `evict_pages` answered any number of requests, and so missed pages that are published twice. It now bounds their sum, unless the client's timeout has passed.

`reclaim_by_compression_frees_memory_and_never_spills` hung in 17 of 30 copies on three cores. It skipped every message between a credit and its request,
and the answer to its reclaim could be among them. It now serves both kinds in one loop, and passed in 30 of 30.
