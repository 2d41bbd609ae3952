# Closing the client started a thread

Found by an independent model tester of the client APIs.

## Symptom

A VMM that connected and then denied `clone` to its own thread, as the manual advises, died of `SIGSYS` in `coldpool_close`. Release 0.2.0 did not.

## Cause

[The fix for a hung disk](hung-disk-blocked-close.md) closed the spill file in a new thread.

## Fix

The guard thread, which exists from the start and ends last, closes it. That costs nothing.

The tester also found `prlimit64`, `rt_sigprocmask` and `mprotect` on the thread that registers a region. Other fixes need them on that thread,
so they stay, and the changelog has the upgrade step.

## Test

`handler_failure::thread_that_may_not_start_threads_closes_the_client`
