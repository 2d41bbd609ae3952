# A process never ended after pthread_exit

## Symptom

An independent model tester of `coldpool run` found that a process whose own threads had all exited ran on, with all signals
blocked.

## Cause

The C library calls `exit` when the last thread ends, and the client's threads never do.

## Fix

The supervisor calls `exit` when the main thread is a zombie and the kernel's thread count equals that of the library's
threads.

## Cost

One descriptor, and one read of `/proc/self/stat` per second. The exit is up to a second late.

## Tests

`the_process_exits_with_the_last_thread_of_the_program` in `tests/run/host_process.rs` fails on c2a0c93.
