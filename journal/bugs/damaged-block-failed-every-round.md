# A damaged block that was copied whole failed every round

Found by an independent model tester who poisoned a page of a segment in the emulated host. It is a gap in [the handling of damage in RAM](damage-in-ram-not-handled.md).

## Symptom

The garbage of all other segments of the same round stayed: 10.3 MiB were stored instead of 2.9 MiB.

## Cause

A round named its unreadable source only if it decoded the block. After a failed copy of a whole block, all sources got the same delay, and met again in the next round.

## Fix

Both kinds of read record their source.

## Cost

None.

## Test

`kernel/corruption.rs`: `segment_with_a_damaged_block_that_is_copied_whole_does_not_keep_the_garbage_of_others`.
