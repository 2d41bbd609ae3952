# A full host could not add a base

Found by an independent model tester of the operator's tools.

## Symptom

The reload failed with "the budget has 0 B left beside the VMs", for a base of 6.5 MiB in a budget of 128 MiB. So a host that needed a base most could neither add nor replace one.

## Cause

A base could take only memory that no VM used, and the VMs of an overcommitted host use all of it.

## Fix

With a spill directory and in the mode `on`, new bases may also take an eighth of what the VMs hold above their minimums. The VMs compress and spill for it.
A larger base still fails the reload, because it would put much of every guest on the disk.

## Cost

Adding a base can make VMs spill. So can a restart that finds a base only in paused VMs.

## Test

`kernel/added_bases.rs`: `vms_of_a_full_host_spill_for_a_small_base_and_not_for_a_large_one`, which fails without the fix.
