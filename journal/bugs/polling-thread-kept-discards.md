# An io_uring's polling thread kept discarded pages in RAM

Found by an independent model tester of the core.

## Symptom

Through the APIs, pages that were rewritten after `MADV_FREE` never left RAM while a ring with `IORING_SETUP_SQPOLL` kept polling. On a full host the VM stalled.

## Cause

[The grace period](rewritten-discards.md) waits until each thread has slept or gained user time. That thread does neither.

## Fix

The grace period skips it. It never runs `madvise`: `io_madvise_prep` sets `REQ_F_FORCE_ASYNC`, so a worker does, and workers are still waited for.

## Test

`rewritten_discards::rewritten_pages_are_evicted_beside_the_polling_thread_of_an_io_uring`
