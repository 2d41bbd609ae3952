# A freeze waits for a write whose only descriptor was closed

Found by an independent model tester of [the fix for reused descriptors](reused-descriptor-deadlocked-a-freeze.md).

## Symptom

A program writes from spilled memory to the spill file system, and closes its last descriptor there during the call. With the service down, a freeze did not complete within 45 s. No byte is lost.

## Cause

The client writes through a mapping for an unidentified call only if the program has a file on that file system. `/proc` does not show a file that only a running call holds.

## Attempt

In one build that condition was always true, [by mistake](spilling-waited-for-the-mount-lock.md). The freeze then completed in 3 of 3 runs. But beside a completely frozen disk, a `fork` of a program without any file there waited for the thaw, and the client's threads with it.
That needs no unusual call, so the condition stays.

## Test

`known_issue_freeze_waits_for_a_write_whose_only_descriptor_was_closed` in `tests/kernel/spill_reservations.rs`.
