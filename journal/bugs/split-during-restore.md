# A split during a restore ended eviction

## Symptom

An independent model tester of the client found that the lower part of a region was never evicted again if it was split off
during a restore of the upper part.

## Cause

The restore raised a count on the region, and lowered it on whichever part then had its address.

## Fix

Both parts inherit the count, and the restore lowers it on all parts of the original region.

## Cost

None.

## Tests

`restore_protects_both_parts_of_a_split_region_until_it_ends` in the client's `pager/tests.rs`.
