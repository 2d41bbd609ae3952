# A read from another process returns zeros if the VM dies meanwhile

## Symptom

An independent model tester of `coldpool run` found that `process_vm_readv` of a VM that is killed during the call reports
success, with zeros for the evicted pages.

## Cause

The reader keeps the address space alive, but not the userfaultfd. After its release, `handle_userfault` deliberately repeats
the fault instead of returning `VM_FAULT_SIGBUS`, so that a handler may close its descriptor when it is done. The repeated
fault finds ordinary anonymous memory.

## Fix

None. A killed VM runs no code. Another process could keep the userfaultfd open and poison the pages, but the descriptor lets
its holder write guest memory, and the service can be dead too. A reader has to check that the VM is still alive after the
call.

## Cost

None.

## Tests

`known_issue_a_remote_read_that_outlasts_the_vm_returns_zeros` in `tests/run/kernel_accesses.rs`.
