# Wrong results of a restore

Found by independent model testers of the operator's tools, the client and the request record.

## Symptom

1. `restore_range` succeeded with pages still evicted.
2. `restore` could not undo an `evict` on an otherwise empty host.
3. Each `restore` of a back-out succeeded, by pushing the VMs that were restored before it to the disk.

## Cause

1. A batch committed between the load of a step and the return of its staged pages.
2. The restore demanded room for all pages beside the segments that it was about to free.
3. A restored VM may not compress, but obeyed reclaims, so it spilled.

## Fix

1. Staged pages return first, and a restore ends with a count of what is still missing.
2. It starts if the pages fit without their segments, and each group then waits for its own memory.
3. Until `resume`, a restored VM's resident memory is its minimum.

A restore can now fail after it has brought back part of the pages. Other VMs compress or spill for a restored one.

## Tests

`explicit_restores::restore_includes_the_pages_of_a_batch_that_commits_meanwhile`,
`explicit_restores::restore_undoes_an_eviction_although_pages_and_segments_do_not_fit_together` and
`explicit_restores::restored_vm_spills_for_no_reclaim_until_it_resumes`
