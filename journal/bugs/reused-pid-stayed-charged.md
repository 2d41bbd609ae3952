# Without its record, a dead VM stayed charged while its pid was in use

Found by an independent model tester who checked recorded loads, at c2a0c93.

## Symptom

With no VM left, the replacement exited with 75.

## Cause

Without a record to test for its lock, the service asked only whether the pid existed.

## Fix

It looks for a client's marker thread in that process.

## Cost

None.

## Test

`operator/recovery.rs`: `process_without_a_client_is_not_charged_for_having_the_pid_of_a_lost_record`. It fails at c2a0c93.
