# Without its record, a dead VM stayed charged while another VM had its pid

Found by an independent model tester who checked recorded loads.

## Symptom

The ledger was deleted and the service paused. A VM was killed, and its replacement got the same pid. The dead VM stayed charged, and the replacement was refused, in 2 of 2 runs.

## Cause

[An earlier fix](reused-pid-stayed-charged.md) takes a VM without a record for alive if its pid has a client's marker thread. Any client has one.

## Fix

The service notes the start time of a client's process when it first writes or loads its record, and compares that too. A time that it cannot read counts as equal,
so that a live VM stays charged.

## Cost

One read of `/proc/PID/stat` for each record.

## Test

`kernel/replaced_vms.rs`: `replacement_with_the_pid_of_a_lost_record_is_admitted`, in a pid namespace of its own. Without the fix, the replacement is refused.
