# The service kept using a damaged base or segment

Found by a model that read the code at c2a0c93.

## Symptom

A base that was damaged in RAM stayed current until the service restarted. One corrupt segment failed every round of compaction that included it.

## Cause

A client's report of a page that failed to decode led only to a check of its segment. A round's error did not say which source was unreadable.

## Fix

Such a report, or a failed read in a round, has the holder's bases compared with their digests. A damaged copy is retired, and the base is loaded again.
A round marks the source that it cannot read, and the others go into the next round.

## Cost

Any client can make the service hash a base that it holds, once a minute.

## Test

`kernel/corruption.rs`: `running_service_replaces_a_damaged_base` and `segment_that_compaction_finds_corrupt_is_left_out_of_later_rounds`.
