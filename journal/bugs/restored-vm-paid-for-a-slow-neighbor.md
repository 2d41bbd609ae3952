# A restored VM paid a deficit that a slow neighbor could pay

Found by an independent model tester of [an earlier fix](reclaim-spilled-protected-pages.md).

## Symptom

After a restart of the service, ten neighbors wrote all their RAM at once on saturated cores. An idle restored VM spilled 2 to 3 MiB in 2 of 16 runs.

## Cause

That load did not show it again, in 16 earlier runs and 20 with 10 to 14 neighbors, most with a build that logged each `ReclaimRestored`. So which route it took is not known.
But an idle restored VM spills only for that message, and the service sent it as soon as a deficit exceeded what other clients could return at that moment. That was wrong in three cases,
which the budget model or real processes show every time.

| Case | The restored VM spilled |
|---|---|
| A neighbor reconnects after the recovery has ended | 11.5 MiB of 48 |
| A neighbor answers a reclaim with less than half, which counts as a refusal for 500 ms. The same total holds one that has stalled for 2.5 s, or whose disk has | For the whole deficit |
| All neighbors are at their minimums, and the service adds an entry of 4 KiB for a segment, as compaction does for a moment | At least 256 KiB each time |

The tester's load ends in the third state: the budget is committed in full, and the neighbors wait for their minimums.

## Fix

A restored VM pays at once only what would remain even if those clients gave up their memory, and only from 256 KiB. For the rest, the deficit must first last 10 s without falling.

## Cost

Beside a paused VM or a failed disk, a lowered limit is reached 10 s later. A deficit that lasts [still makes a restored VM spill](restored-vm-exceeds-lowered-budget.md).

## Tests

`kernel/restored_vms.rs`: `restored_vm_keeps_its_memory_if_the_other_vm_reconnects_late`, and `budget_model/restored_clients.rs`. Four of these five fail without the fix.
