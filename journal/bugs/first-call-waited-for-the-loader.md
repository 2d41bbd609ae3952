# A first call waited for the loader's lock

Found by an independent model tester of `run`.

## Symptom

A library's constructor, under `dlopen`, waited for a thread that made the process's first `fork`, `system` or `fopen`. Both hung for good. Release 0.2.0 had that with `open` and `fcntl`.

## Cause

Each replaced function looked up its original at its first use, and `dlsym` takes the loader's lock.

## Fix

Each lookup has a constructor, so all happen when the library is loaded.

## Test

`deadlocks::a_first_call_does_not_wait_for_the_loader`
