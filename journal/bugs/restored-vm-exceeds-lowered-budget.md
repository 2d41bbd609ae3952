# A restored VM kept a host above a lowered budget

Found by `packaging/test/run`, which failed there. It was a regression of [the fix that protects restored VMs](wrong-results-of-restore.md).

## Symptom

After a restart with a budget of 48 MiB, two restored VMs kept 84 MiB committed.

## Cause

A restored VM reports its resident memory as its minimum until `resume`. The service asks for nothing below a minimum, and the client could not have told a
reclaim for another VM from one for a deficit.

## Fix

The new message `ReclaimRestored` lifts that protection for one reclaim. The service sends it only for the part of a deficit that remains once every client is at its
minimum, under the budget or a quota. It takes a quarter at a time, so that all restored VMs share the loss. `--min-resident` still holds.

## What remains

A restored VM thus still spills in that one case. Both ways were built: without it the budget breaks, which ranks higher than a wait.
`known_issue_deficit_makes_a_restored_vm_spill` shows it.

## Cost

One message and one capability. Released clients have no such protection, and need neither.

## Tests

`kernel/restored_vms.rs`: `restored_vms_spill_until_a_lowered_budget_holds`, `restored_vm_spills_until_a_lowered_quota_holds` and
`restored_vm_keeps_its_memory_if_another_vm_can_end_the_deficit`.
