# Advice through process_madvise gave stale bytes or zeros

## Symptom

An independent model tester of the request record gave advice on evicted memory through the C library's `process_madvise`. `MADV_GUARD_INSTALL` and
`MADV_GUARD_REMOVE` left the old content, and after `MADV_DOFORK` a child read zeros.

## Cause

The library interposed only `madvise`. Since Linux 6.13, `process_madvise` takes any advice for the caller's own address space, and `posix_madvise` always passed
its value on.

## Fix

Both functions, and `syscall(SYS_process_madvise)`, now give each range to the library's `madvise`. The kernel itself says whether a pidfd means the caller:
only then does it accept `MADV_NORMAL` for no range. A second probe with an invalid pidfd has it check the array.

## Cost

Up to two more system calls per `process_madvise`. [`IORING_OP_MADVISE`](advice-through-io-uring.md) remains invisible, like an inline system call.

## Tests

`other_advice_functions_keep_the_content_of_evicted_pages` in `tests/run/other_callers.rs` fails without the fix.
