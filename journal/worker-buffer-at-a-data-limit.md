# A new worker panics at an exhausted data limit

Found by an independent model tester of the client. It is open, and has no test.

## Symptom

A spilling VM exhausted an `RLIMIT_DATA` of 256 MiB, and then read evicted pages from 16 threads. The client panicked in 28 of 28 runs. The VM aborted in 25,
and ran on without its supervisor thread in 3. With `RUST_BACKTRACE=1` it hung in 5 of 6. Limits of 352 MiB and more passed.

## Cause

The [address reserve](address-space-limit.md) does not cover the buffers of all workers, and `Loader::new` panics if it cannot map one.
By reading, the supervisor's unwinding then joins its live workers before it can abort.

## Fix

None has been tried. `Loader::new` could return the error, which `spawn_worker` already handles, and a panicking thread could abort before it joins others.
