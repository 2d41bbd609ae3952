# VMs that shared a segment were shown as isolated

Found by an independent model tester of isolation, at c2a0c93.

## Symptom

After `isolate_vms` was set and the ledger lost, `NOT ISOLATED` disappeared, although one VM could still read the other's pages.

## Cause

The status called every private scope isolated, and a client without a record always gets one.

## Fix

A VM is isolated only if its segments have its own identity. The ledger records that identity, so the note also survives a restart while the VM is paused.

## Cost

None.

## Test

`operator/recovery.rs`: `vms_that_share_segments_are_not_shown_as_isolated_without_a_ledger`. It fails at c2a0c93.
