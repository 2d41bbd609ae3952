# Memory that new threads scanned was evicted behind every scan

## How it showed

A model reviewer of [the fix for repeated migrations](missed-read-only-passes.md) suspected it, and a unit test of the pass history confirmed it.
Release 0.2.0 kept such memory from the third scan on. A first test, with 40 real scans of 32 MiB, passed without the fix: presumably each scan leaves
its last readahead window in RAM, so that a small range soon stays whole.

## Cause

The exit of the previous pass's thread erased a chunk's history, so that each migration would count as the first.

## Fix

The history survives, and remembers how many passes came before that exit. One thread still gets two passes, and all threads together get 16, as the main thread does.

## Cost

A program with a new thread for each scan pays for 16 scans instead of 2. The 17th migration in a row, each within the idle threshold of the last, restores the guest.

## Tests

`memory_stays_after_two_passes_of_one_thread_or_sixteen_of_ever_new_ones`, beside `third_migration_leaves_the_guest_evicted`.
