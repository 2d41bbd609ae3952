# Restored VMs spilled a little for one whose restore had failed

Found by an independent model tester of [the fix for a lowered budget](restored-vm-exceeds-lowered-budget.md).

## Symptom

During a back-out on an overcommitted host, the last restore failed, and that guest then used its memory. Two restored VMs spilled 384 KiB each, and another `restore` of them failed.

## Cause

The failed VM's resident memory is protected too, so the minimums filled the budget. A deficit of 4 KiB then went to the largest restored VM.

## Fix

A VM whose restore is incomplete pays first, also just after it has declined an ordinary reclaim. Judging that by its spilled pages alone failed in 5 of 6 runs:
a trace showed that the deficit came while its pages were still in segments. With both kinds, 6 of 6 pass.

## Cost

None.

## Test

`budget_model/progress.rs`: `vm_whose_restore_is_incomplete_pays_a_small_deficit_before_a_larger_restored_one`.
