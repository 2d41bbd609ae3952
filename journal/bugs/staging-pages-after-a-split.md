# Staging pages left behind by a split

Found by an independent model tester of `coldpool run`.

## Symptom

A program split its RAM with `madvise` while an idle eviction waited for the service. Evicted pages then stayed in the staging area,
uncharged. A later eviction reported them, or aborted the VM if the guest had discarded a page there.

## Cause

A job's ranges lie in one region only when it is queued. Eviction looked up each page by its address, but freed the staging area only in
the region of the range's first page. The comparison of clean pages had the same mistake. A commit also took the first and last address
of a step for its bounds, although pages that return from the disk are not queued in ascending order. That may explain the leftovers
that were seen under spilling, and [the earlier incident](leftover-staging-page.md); neither was reproduced.

## Fix

Freeing the staging area and searching for a run of pages now cover every region that a range overlaps, and a commit uses the lowest
and highest address. There is no cost.

## Test

`region_splits::split_during_an_eviction_leaves_no_page_in_the_staging_area`
