# A command that had timed out overrode a later one

Found by an independent model tester of the operator's tools, at c2a0c93.

## Symptom

After a pause of the service, `mode off` exited with 0, but an earlier `mode on` that had failed took effect after it.

## Cause

Queued connections ran in any order, even those whose sender had exited.

## Fix

The event loop drops a request whose peer has closed the connection.

## Cost

None.

## Test

`operator/service_faults.rs`: `command_that_timed_out_is_not_executed_later`. It fails at c2a0c93.
