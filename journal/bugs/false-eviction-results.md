# Evictions reported what they had not done

## How it showed

An independent model tester who recorded commands and their results found four false answers.

## Cause

| Answer | Cause |
|---|---|
| `evict` exited with 0 beside a `restore`, with every page resident | Eviction passes over a region that is being restored, and a later command's result replaces an earlier one's |
| `evict` exited with 0 on a full host, with most pages resident | The client freed each segment of incompressible pages behind the eviction, so that they could be spilled |
| `evict` reported a mismatch on a healthy host | The client had declined two correct segments for lack of headroom |
| `evict_range` returned more pages than the range has | A page that returns from the disk is queued again, even if the call has counted it |

## Fix

An operator's eviction waits for restores in progress, and fails if a later one cancels it, or if freeing segments brings back more than 4 MiB.
Keeping those segments instead would have left the VM with memory that it cannot spill. A declined segment is retried like a refusal.
A call keeps a bitmap of the pages that it has counted.

That first fix let up to 4 MiB return without a failure: 2.6 MiB did, of a VM of 24 MiB with 3 MiB of incompressible pages on a full host. A limit of 0 would have failed good evictions,
because any eviction of a rewritten VM can free the last pages of old segments. Now the eviction waits for a release in progress, and evicts the returned pages once more. It fails if one returns twice,
or if more than 4 MiB return.

## Cost

`evict` exits with 1 in cases where it exited with 0. The bitmap takes less than a byte per page during the call.

## Tests

`evict_waits_for_an_earlier_restore_and_fails_if_a_later_one_cancels_it`, `evict_fails_if_incompressible_pages_return_on_a_full_host`,
`evict_does_not_succeed_while_a_few_mib_have_returned_on_a_full_host`,
`batch_whose_segment_has_no_room_is_repeated` and `page_that_leaves_twice_during_one_call_counts_once`.
