# A second migration published pages that it had only read

## Symptom

`migration_brings_back_at_most_a_tenth_and_publishes_nothing` once found 237,568 published bytes after its second pass, on a loaded machine. No byte was wrong.

## Cause

Every half threshold, the idle tracker drops the stored copies of pages that it will not stage soon. The pages of a second pass have returned early twice, so they all qualify.
The test met that review only if it was slow enough to last 60 s.

44 loaded runs did not fail. With a review at every tick and a delay before the last eviction, the test failed with 225,280 bytes, and passed with the fix.

## Fix

The review leaves copies alone for one threshold after a pass, as compaction does.

## Cost

A hot page keeps its copy for that much longer.

## Test

The test above, which is unchanged and meets the review only by chance.
