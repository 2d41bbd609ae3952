# A restore failed beside a neighbor that spilled slowly

Found by the developers: `restore_makes_another_vm_spill_below_its_fair_share` failed on saturated cores, and for a while it repeated the command to pass.

## Symptom

`restore` reported that the pages did not fit, although the other VM was making room.

## Cause

The command shared the limits of the API's call, which [fails if grants average less than 4 MiB/s](calls-that-overran-their-timeouts.md), or stop for 3 s.
That bounds the time for which a thread of the VMM is blocked. But the command has a thread of its own, and the operator has `--timeout`.

## Fix

The command fails only after 10 s in which the allowance has reached no new maximum. The maximum ensures an end even if the allowance rises and falls.
It waits within one pass: between two passes the VM protects only its resident pages, so the service could take back what it has gathered.
The API's call keeps its limits, and the test restores once again.

## Cost

A restore that cannot fit fails after 10 s instead of 3 s. A VM needs the new client.

## Test

`kernel/explicit_restores.rs`: `restore_command_waits_for_as_long_as_its_grants_trickle`, which grants 256 KiB/s for 12 s, and fails without the fix.
