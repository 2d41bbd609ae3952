# `pthread_cancel` ended a thread inside the client

Found by an independent model tester of `coldpool run`.

## Symptom

A thread with a pending cancellation died inside `mprotect` or `fork`, which are no cancellation points. The next `munmap` of advised memory then hung for good.

## Cause

The client sleeps and opens files on the caller's thread, and both are cancellation points. The unwinding left the library's lock held.

## Fix

Cancellation is disabled wherever signals are blocked, and in every function of the C API. That needs no system call.

## Tests

`host_process::a_pending_cancellation_does_not_end_a_thread_inside_the_library`, and `error_codes.c`
