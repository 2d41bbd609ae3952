# Segments were uncharged before they were closed

## How it showed

While a model developer repeated the mock service's tests on three saturated cores, `waking_vm_stays_within_its_allowance_while_the_service_hangs_in_a_delivery`
failed in one of four runs, with 151 MiB against an allowance of 137 MiB. The search for its cause found this bug, but the test failed again after the fix.
It read `smaps_rollup`, which counts a page twice that is staged during the walk: in ten runs that exceeded `RssAnon` by up to 4.5 MiB. The test now reads `RssAnon`, with the same bound.

## Cause

Closing a memfd frees its pages, so the control thread does it outside the pager's lock. It had already subtracted the segments of an isolated VM under that lock.
If it was preempted in between, faults took the same memory. A guest that rewrites or discards its memory leaves many segments unreferenced at once.
The reconnection had the same gap, and also omitted those segments from its handshake while they were open.

## Fix

The segment table charges removed segments until the control thread has closed them. A fault that is still decoding from one can keep that one open for longer.

## Cost

A fault at the allowance waits for the `close`.

## Test

`segments_stay_charged_until_they_are_closed` holds the first `close` while the guest writes all of its memory.
