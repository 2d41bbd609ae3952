# A fault in a signal handler deadlocked a VM

## Symptom

An independent model tester of `coldpool run` found that all faults stopped if a handler touched an evicted page while its
thread was in `munmap`, `mprotect` or `coldpool_unregister_region`.

## Cause

The interrupted thread held the pager's lock, which the fault needs.

## Fix

A thread of the program blocks signals while it holds the pager's lock or the preload library's.

## Cost

Two system calls per interposed call on advised memory, discards included. The thread's signals wait for a restore.

## Tests

`a_signal_handler_can_fault_and_discard_during_a_change_of_mappings` in `tests/run/deadlocks.rs` hangs on c2a0c93.

## What remains

Another model tester found that `mprotect`, `MADV_FREE` and `_Fork` deadlock in a handler that interrupts `malloc`, because
the library allocates. The last two did not on c2a0c93, where they could lose data instead. `_Fork` no longer allocates
unless the child inherits pooled memory; `a_fork_without_handlers_and_inherited_ram_leaves_the_heap_alone` checks that. The
rest needs an allocator of the library's own and a permanent registration thread, which was not attempted.
`known_issue_changes_of_advised_memory_use_the_heap` shows it.
