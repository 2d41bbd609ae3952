# A reload of an unchanged file was refused just after a restart

Found by an independent model tester of the operator's tools.

## Symptom

On a full host, 9 of 9 reloads directly after a restart failed with "cannot add the bases", although the VMs' copy of that base was in RAM and charged.

## Cause

The check for new bases left out only a copy that had been verified.

## Fix

It also leaves out one that is being verified, and during the recovery one of the same size in the ledger. If that copy turns out to be damaged or of another base, the base is loaded as at any start.

## Cost

None.

## Test

`core/bases.rs`: `base_whose_copy_is_charged_but_not_yet_verified_needs_no_more_memory`.
