# A ledger record that was overwritten within 20 ms passed for current

Found by a model review of the ledger, at c2a0c93.

## Symptom

A privileged process copied a record and wrote it back within 20 ms of the service's write. After a restart, a paused VM was undercharged by the grants in between.

## Cause

The only evidence of a foreign write was the file's change time, which needs a tolerance for a service that is preempted.

## Fix

After each write, and before the grant is sent, the file gets an extended attribute whose name has the record's write time. A record that is older than an attribute counts as lost.
The time is in the name, because `cp -a` restores an attribute's value but removes no other attribute. The check of the change time stays, for records of earlier releases.

A second call had been rejected before, because a kill between the two calls seemed to look like a stale copy. It does not: a kill leaves the record newer than the attribute, and a copy leaves it older.

## Cost

Three more system calls for each write of a record. A runtime directory without user attributes keeps the window; tmpfs has them since Linux 6.6.

## Test

`runtime/ledger.rs`: `record_that_is_overwritten_within_20_ms_is_rejected` and `record_is_current_without_its_attribute_and_after_the_clock_was_set_back`.
