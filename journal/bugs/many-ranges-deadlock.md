# More than 1,024 advised ranges deadlocked a VM

## Symptom

An independent model tester of `coldpool run` found that a VM with two RAM blocks hung after about a thousand small changes
to its mappings.

## Cause

The lock-free filter merged the excess ranges into its last slot. That slot then covered the client's heap, so the client's
own `free` waited for the library's lock.

## Fix

The filter's array grows, so it is always exact. Letting the client's threads bypass it would not have been enough: a thread
of the program also frees memory while it holds the lock.

## Cost

Outgrown arrays are leaked, in total less than the present one.

## Tests

`more_ranges_than_regions_can_surround_the_heap_of_the_client` in `tests/run/deadlocks.rs` hangs on c2a0c93.
