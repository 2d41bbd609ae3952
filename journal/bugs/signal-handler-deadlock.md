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

## Handlers that interrupt malloc

Another model tester found that `mprotect`, `MADV_FREE` and `_Fork` deadlock in a handler that interrupts `malloc`, because
the library allocates. The last two did not on c2a0c93, where they could lose data instead. `_Fork` no longer allocates
unless the child inherits pooled memory; `a_fork_without_handlers_and_inherited_ram_leaves_the_heap_alone` checks that.

A first attempt served the calling thread from 64 static slots. It covered only `MADV_FREE`: a split region keeps its blocks, and
the caller waits for the client's threads, which can share its `malloc` arena. Three changes removed the cause:

- The library has its own heap of eight `dlmalloc` arenas. A locked arena is skipped, and a block that is freed meanwhile is
  queued. So no thread waits, not even in a child that inherits a locked arena.
- The registration thread stays, because `pthread_create` calls `calloc`.
- A release polls for the control thread's answer, because a thread's first `recv` registers a destructor, which calls `calloc`.

That costs one parked thread per VM, and 1 MiB of address space per arena in use.
`changes_of_advised_memory_do_not_use_the_heap` and `madv_free_does_not_call_malloc` lock the heap for all threads, and fail
without the fix.

## What remains

The C library still allocates whenever a thread starts: for the first advice, for a worker that a fault on a spilled page needs,
and to [identify a hidden mount](hung-file-server.md). The library also uses `malloc` if no arena is unlocked and can grow.
