# `compact` failed just after a restart if isolated VMs used a base

Found by an independent model tester of the service's fixes.

## Symptom

On an idle host, `compact` exited with 1 in 23 of 23 runs, and the log said that the outputs "exceed the reserved 0 bytes". A second command succeeded.

## Cause

A restarted service knows only the size of an isolated VM's segment until a round fetches it, and plans memory for one page per KiB. A segment of references to a base has hundreds of times that many,
so their layout took all of the round's memory. That first round also failed if the base was still being verified.

## Fix

In both cases the round returns the segment with its request, and the next one is planned from its real content.

## Cost

One more round after a restart, for a segment with more than one page per KiB.

## Test

`operator/base_delivery.rs`: `compact_succeeds_directly_after_a_restart_for_an_isolated_vm_that_uses_a_base`.
