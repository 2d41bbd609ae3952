# The service reclaimed and granted the same memory without end

Found by the progress property of the budget model, in code of c2a0c93.

## Symptom

After a restart, the service took 256 KiB from an idle VM and granted it back, for as long as nothing else changed. The first run of the model did not end.

## Cause

The VM had less than half of the mean headroom, so the planner reclaimed for it. The mean included another VM's memory at a level that was not reclaimed, and the only victim was the VM itself.

## Fix

Headroom is evened out only if the victim has more than twice as much as the receiver.

## Cost

None known.

## Test

`budget_model`: `budget_holds_through_a_crash_during_a_publication` fails with "the messages do not end" without the fix.
