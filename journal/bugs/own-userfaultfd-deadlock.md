# Calls that waited for the program's userfaultfd deadlocked

## Symptom

An independent model tester of `coldpool run` found that `mlock` of memory that the program's own userfaultfd serves hung
when the handler discarded other advised memory.

## Cause

The call ran under the library's lock. So did `munmap`, `mremap` and, for 50 ms after `UFFDIO_REGISTER`, `MADV_DONTNEED`,
which wait for the handler if it asks for events.

## Fix

These calls run without the lock once their range is unpooled, and registration skips the range until they return. One call
that unmaps or discards both pooled memory and memory of such a handler still holds the lock.

## Cost

A change takes the lock twice.

## Tests

`the_handler_of_another_userfaultfd_can_change_mappings_while_a_call_waits_for_it` in `tests/run/deadlocks.rs` hangs on
c2a0c93.
