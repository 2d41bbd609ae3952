# A failed move to a new spill directory deadlocked a freeze

Found by an independent model tester of the client's fixes, in 2 of 9 runs.

## Symptom

`spill_dir` had changed to a disk without room, so the VMs stayed on the old one, which also held their images. A slow `fsfreeze` of that disk then never returned.

## Cause

The client abandons a call that hangs for 2 s in order to move. From then on that call no longer counted as hanging, so after the move had failed,
nothing started [the mapped writes](freeze-deadlock.md) that let a freeze complete.

## Fix

An abandoned call counts for as long as the spill file is on its disk. That costs one `fstat` for each check while such a call exists.

## Test

`spill_reservations::mapped_write_begins_although_a_move_from_the_frozen_disk_has_failed`
