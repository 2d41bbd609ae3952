# `compact` skipped segments that its rounds could have held

Found by an independent model tester of the operator's tools, in a soak with clients of three releases.

## Symptom

With a budget of 220 MiB and six running VMs, `compact` exited with 1 in 18 of 28 runs. The log said that a round's outputs exceeded its reserved memory.

## Cause

The mixed releases were a wrong guess: it failed as often with current clients alone, and never with a budget of 1,000 MiB. A round assumed that half of each requested segment
was garbage, and it started beside other rounds even if its first segment did not fit. A requested segment gets only one turn.

## Fix

A round counts each requested segment as wholly live, and waits for the other rounds if it would not fit beside them. None of 20 runs failed then.

## Cost

On a small or full host, `compact` needs more rounds.

## Test

`kernel/compaction_requests.rs`: `compact_takes_no_more_segments_into_a_round_than_its_memory_can_hold`.
