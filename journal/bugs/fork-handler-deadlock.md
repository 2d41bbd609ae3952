# The program's fork handlers deadlocked

## Symptom

An independent model tester of `coldpool run` found that `fork` hung if a handler that was registered before the first advice
changed advised memory.

## Cause

The library held its lock from its own handler before the fork to the one after it, and older handlers run in between.

## Fix

No lock is held across the fork. The parent only suspends registrations, and the child replaces the library's state with a
copy that was made beforehand.

A reentrant lock would have missed a handler that waits for another thread. Registering the library's handlers first would
have run them while an allocator holds its locks.

## Cost

A child that is forked at the instant when another thread changes the set of advised ranges forgets the advice. Its content
is intact.

## Tests

`fork_handlers_that_precede_the_first_advice_can_change_mappings` in `tests/run/deadlocks.rs` hangs on c2a0c93.
