# A multifd migration on saturated cores restored part of a cold guest

## Symptom

An independent model tester of the clients migrated a cold guest of 512 MiB with QEMU 10 and 8 channels, on four saturated cores. In 3 of 12 runs, 107 to 202 MiB
stayed resident. Two channels left at most 13 MiB. No byte was wrong.

## Cause

The first guess was that a channel that loses its core reads far behind the others, which resets [the sweep](missed-read-only-passes.md) in the middle of a pass. A sweep that tolerated 4 MiB of
such reads changed nothing, and was dropped.

A log of each reset showed that the sweep did follow the pass to its end. The workers that evict behind it had too little of a core, and were then 240 to 300 MiB behind. QEMU went on to its next
RAM block, the sweep started over there, and forgot what they had yet to evict.

## Fix

A sweep that starts over keeps those ranges, up to 64, and the workers take them first. With three migrations and six busy loops on three cores, 208 to 295 MiB stayed in 6 runs before, and 22 to 56 MiB in 9 runs after.

It costs nothing. On such cores the pages still leave late, since the pass is not slowed down.

## Test

`parts_behind_a_pass_are_evicted_although_it_has_ended` in `sweep.rs`.
