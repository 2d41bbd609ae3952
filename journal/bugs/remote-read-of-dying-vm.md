# A read from another process returns zeros if the VM dies meanwhile

## Symptom

An independent model tester of `coldpool run` found that `process_vm_readv` of a VM that is killed during the call reports
success, with zeros for the evicted pages.

## Cause

The reader keeps the address space alive, but not the userfaultfd. After its release, `handle_userfault` deliberately repeats
the fault instead of returning `VM_FAULT_SIGBUS`, so that a handler may close its descriptor when it is done. The repeated
fault finds ordinary anonymous memory.

## Fix

A killed VM runs no code, so [a helper process](vhost-sent-zeros.md) keeps the userfaultfd open and poisons the pages that the reader accesses.
The call then stops at that page. That entry has the cost and what remains.

## Tests

`a_remote_read_that_outlasts_the_vm_fails` in `tests/run/kernel_accesses.rs`.
