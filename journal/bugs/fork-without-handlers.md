# A child of _Fork or clone lacked advised memory

## Symptom

An independent model tester of `coldpool run` found that such a child got `SIGSEGV` on memory without `MADV_DONTFORK`.

## Cause

Regions were restored for a child only by a `pthread_atfork` handler, which these functions do not run.

## Fix

The library interposes `_Fork`, `clone` and their forms through `syscall`. Its part in the child allocates nothing.

## Cost

`_Fork` is no longer async-signal-safe if the child inherits pooled memory. Otherwise its child forgets all advice.

## Tests

`a_child_that_runs_no_fork_handlers_inherits_evicted_pages` in `tests/run/forking.rs` fails on c2a0c93.
