# Segments took the memory of a restored VM for good

Found by an independent model tester of [the fix for a lowered budget](restored-vm-exceeds-lowered-budget.md).

## Symptom

A full host restarted its service while two VMs were stopped. A restored VM then had 23 of 128 MiB on the disk, and more after each such restart.
After it had spilled for an unpooled VM, the neighbours' segments grew from 70 to 120 MiB once that VM was gone.

## Cause

Segments may take what the VMs' floors leave. A VM that had not reported had no floor, although it holds segments of its own. The minimums then exceeded the budget, and the restored VM paid.
What it gave up lowered its floor, so segments took that too.

## Fix

Segments leave the whole allowance of an unreported VM, and what a restored VM has spilled for a deficit. The service counts that amount itself, since a reported one would let any client stop all compression.

In the first version, a VM beside a paused one could not compress at all, and `restart_with_a_paused_vm_and_a_lost_or_stale_ledger_does_not_overgrant` failed in 12 of 24 parallel runs.
Counting that memory toward the margin of 1/16 cured that, but the restored VM spilled 4 to 6 MiB again. A VM's first segment is now exempt instead.

## Cost

Compression stops earlier beside such VMs. A restart forgets what a restored VM has given up. On a full host its pages return only with [another `restore`](restore-got-only-a-fair-share.md).

## Tests

`budget_model/progress.rs`: `allowance_of_a_client_that_has_not_reported_is_no_room_for_segments` and `memory_that_a_restored_vm_has_given_up_is_no_room_for_segments`. Both fail without the fix.
