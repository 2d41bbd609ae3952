# A VM that changed its uid first was neither pooled nor charged

## Symptom

An independent model tester of `coldpool run` found that such a VM never connected, and that `coldpool_connect` returned
`EACCES`.

## Cause

A change of the uid makes a process non-dumpable, and its pagemap then belongs to root.

## Fix

The preload library and `libcoldpool.so` open the pagemap when they are loaded, and again in a forked child. If the program
has closed that descriptor, or uses the Rust crate, the client still connects, and registration fails with the remedy, which
`status` shows under `run`. Making the process dumpable for a moment was rejected, because another process of its uid could
attach meanwhile.

## Cost

One descriptor in each process that loads a library. It was first numbered from 100, where bash undoes `exec 100<file`.

## Tests

`a_program_that_changes_its_uid_first_is_pooled_or_else_charged` in `tests/run/host_process.rs` fails on c2a0c93.
