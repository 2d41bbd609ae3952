# A renamed spill directory made a reload fail

Found by an independent model tester of [the check of lowered limits](reload-ignored-disk-capacity.md), which caused it.

## Symptom

One reload lowered the budget from 170 to 140 MiB and moved `spill_dir` within its file system. It was refused in 2 of 2 runs, with "207.2 MiB must stay in RAM". Release 0.2.0 accepts it.

## Cause

`check_lowered_limits` counted the present reservations only if both paths were equal, whereas the clients compare devices and keep their files.

## Fix

Each check of the spill directory also returns its device, and the reservations count if that is the device of the latest successful check.

## Cost

One `stat` for each check, in the process that already waits for the disk.

## Test

`kernel/spill_settings.rs`: `reload_that_lowers_the_budget_counts_the_reservations_only_within_their_file_system`.
