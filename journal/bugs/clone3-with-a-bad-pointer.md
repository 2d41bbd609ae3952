# clone3 with a bad pointer crashed the program

## Symptom

A model that checked the fixes of `coldpool run` found that `syscall(SYS_clone3)` with an unmapped argument raised `SIGSEGV`
instead of failing with `EFAULT`.

## Cause

The [fix for forks without handlers](fork-without-handlers.md) read the flags through the program's pointer.

## Fix

The kernel reads the address first, as the mask of an `rt_sigprocmask` with an invalid operation. After `EFAULT`, the call is
forwarded unchanged. `process_vm_readv` was rejected, because a seccomp filter may forbid it.

## Cost

One system call per `clone3` through `syscall`.

## Tests

`clone3_with_an_unmapped_argument_fails_with_efault` in `tests/run/forking.rs` fails without the fix.
