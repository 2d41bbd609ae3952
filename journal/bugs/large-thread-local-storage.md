# Large thread-local variables crashed the client

## Symptom

An independent model tester of the clients found that a program with 512 KiB of them got `SIGSEGV` at its first advice.

## Cause

The C library takes them out of each thread's stack, and the client's stacks had that fixed size.

## Fix

The client adds the `PT_TLS` sizes of the loaded objects to its stacks.

## Cost

None.

## Tests

`a_program_with_large_thread_local_variables_is_pooled` in `tests/run/host_process.rs`.
