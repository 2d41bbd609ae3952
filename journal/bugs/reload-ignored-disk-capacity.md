# A reload lowered a limit below what the spill disk could cover

Found by an independent model tester of the operator's tools.

## Symptom

Four VMs of 96 MiB ran beside a spill disk of 150 MiB. A reload lowered the budget from 600 to 160 MiB and exited with 0. The allowances stayed at 312 MiB. A quota did the same.

## Cause

The check summed the minimums that the VMs report, and those assume unlimited spill space until a reservation has failed.

## Fix

The VMs' demand, less the disk space that they have or can reserve under the new file's `spill_dir` and `spill_free_floor`, must fit the new limit too.

## Cost

While the disk is full or has failed, a limit can be lowered only as far as the present reservations cover.

## Test

`kernel/spill_settings.rs`: `reload_fails_if_the_disk_cannot_cover_the_lower_budget_or_quota`.
