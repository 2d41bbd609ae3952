# `compact` succeeded although it had left segments behind

Found by `vm_that_shares_with_hundreds_of_others_holds_few_descriptors`, which failed once on a loaded machine.

## Symptom

After `compact`, the pool took 4.8 MiB instead of 3.3 MiB, and no segment counted as skipped. With 4 copies of the test on 3 cores, 8 of 24 runs ended above 3.5 MiB, and one above the test's limit.

## Cause

The first guess was that the test measured before the VMs had closed their old segments. But the service counted the same size, and in 5 of those runs it stayed. A trace of the rounds showed two causes:

- A source counted as served once its round had ended, although a holder had not been offered its moves. That holder was at its limit of segments, or had come after the query.
- The output of a round takes over the index entries of its pages, also from segments outside the round. Those were not marked as having duplicates, so their own round copied the same pages again.

## Fix

Such a source keeps its request for up to 8 rounds, and then counts as skipped. A segment with fewer index entries than pages looks for copies when its round comes. That starts no round by itself.
Keeping the request of every source that still exists was rejected, because a holder may be about to release it.

With both changes, 24 of 24 runs under the same load ended at 3.32 MiB or less.

## Cost

`compact` can take more rounds, and exits with 1 if a VM stays unable to take new segments.

## Test

`kernel/compaction_requests.rs`: `compact_goes_on_for_a_vm_that_became_a_holder_during_the_round`. The limit of segments and the index entries show only by chance, in the unchanged `vm_that_shares_with_hundreds_of_others_holds_few_descriptors`.
