# A forked child's client hung or crashed

## Symptom

An independent model tester of `coldpool run` found that some children that pooled inherited memory hung or crashed if the
parent's client was alive at the fork.

## Cause

`parking_lot` queues the waiters of all locks in one table per process. The child inherits entries that point into the stacks
of the parent's threads, which its own threads reuse. This comes from reading the code, and was not traced in a debugger.

## Fix

The client has a mutex and a condition variable on plain futexes, in `coldpool-linux/src/sync.rs`. The standard mutex lacks
the handoff by which background work gives way to faults. Emptying the table in the child was rejected, since a thread of the
parent may have held one of its locks.

## Cost

The effect on fault latency was not measured.

## Tests

`children_pool_their_memory_while_the_threads_of_the_parent_wait_for_locks` in `tests/run/forking.rs` hung in one of three runs
on c2a0c93.
