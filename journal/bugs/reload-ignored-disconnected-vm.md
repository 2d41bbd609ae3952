# A reload lowered the budget below the RAM of a disconnected VM

Found by an independent model tester of the operator's tools.

## Symptom

A VM of 256 MiB was stopped through a restart of the service. A reload lowered the budget from 400 to 64 MiB and exited with 0. Without a spill directory, the host then stayed at 298 MiB.

## Cause

The check summed the minimums that connected VMs report. It counted nothing for a VM that is known only from the ledger or from `/proc`.

## Fix

Such a VM counts with its whole charge, for the budget and for its quota.

## Cost

A reload that lowers a limit can fail until that VM has reconnected, although the VM could then spill.

## Test

`kernel/admission_limits.rs`: `reload_fails_if_a_disconnected_vm_exceeds_the_new_budget_or_quota`.
