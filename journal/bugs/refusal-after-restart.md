# VMs that fit were refused just after a restart

Found by an independent model tester of the service, at c2a0c93.

## Symptom

For up to 500 ms after a restart of an overcommitted host, `coldpool run` exited with 75.

## Cause

The disk's capacity is its free space plus the reported reservations. It was computed only at each measurement, and the first one precedes all reports.

## Fix

A client's first report computes the capacity again.

## Cost

None.

## Test

`kernel/spill_settings.rs`: `reservations_count_as_capacity_directly_after_a_restart`. It fails at c2a0c93.
