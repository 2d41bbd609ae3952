# `capacity` accepted VMs that the mode `observe` refused

Found by an independent model tester of the operator's tools.

## Symptom

With a budget of 128 MiB and a spill directory, `capacity` promised 256 MiB. Such a VM was refused, and ran unpooled beyond the budget.

## Cause

An observed VM asks for its full size, but the prediction assumed spill space in every mode.

## Fix

It assumes none in the mode `observe`.

## Cost

None.

## Test

`kernel/fixed_size_vms.rs`: `largest_admissible_vm_is_admitted_in_the_mode_observe`, which fails without the fix.
