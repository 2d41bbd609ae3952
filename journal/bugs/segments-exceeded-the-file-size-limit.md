# Compaction failed again and again under `RLIMIT_FSIZE`

A lead of an independent model tester who checked a record of requests. Release 0.2.0 does not look at that limit either.

## Symptom

With a limit of 2 MiB on the service, every round for a sharing VM of 128 MiB ended with "File too large". `compact` skipped all 40 MiB, and blamed a paused VM or the budget.

## Cause

The limit also applies to memfds, and only the working reserve bounded a segment. A failed round is repeated with the same plan, after a delay that grows to 5 minutes.

## Fix

The configuration takes the limit at each start and reload. It bounds credits, the open segment of a publication, and the outputs of a round.
A bound in the writer alone would not do: the core would take those outputs for small ones, and merge them without end.
The error of `compact` also points to the log.

A limit that is below 1 MiB, or is lowered without a reload, still fails rounds. They are repeated, because it may be raised again.

## Cost

None without a limit. With one, a VM reaches its 224 segments sooner.

## Test

`kernel/compaction_requests.rs`: `segments_stay_within_the_file_size_limit_of_the_service`.
