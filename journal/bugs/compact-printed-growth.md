# `compact` reported that the pool had nearly doubled

Found by an independent model tester of the operator's tools.

## Symptom

In a domain that shares pages, with running guests, it printed 37.8 MiB before and 70.0 MiB now. A moment later `status` had half of that.

## Cause

Such a VM closes no segment while it awaits an answer that may refer to it. It can finish its relocation first, which ends the request while both copies are charged.

## Fix

If the pool is larger than before, the command waits up to 5 s for it to shrink. Keeping the request open in the service was rejected: a holder may decline a move and never release.

## Cost

Up to 5 s, when new evictions have really enlarged the pool. The figure can still include some old segments.

## Test

`kernel/compaction_requests.rs`: `compact_prints_the_size_after_a_late_release_of_the_old_segment`.
