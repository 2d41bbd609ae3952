# `doctor` and `serve --check` hung with the spill disk

Found by an independent model tester of the operator's tools.

## Symptom

With the spill disk frozen, `doctor --config` printed nothing and survived `SIGKILL`.

## Cause

Both commands created a spill file in their own process, without a timeout.

## Fix

They use the service's [child process](spill-disk-blocked-restart.md), and fail the check after 10 s.

## Cost

That child stays until the disk answers.

## Test

`kernel/restart_with_failed_disk.rs`: `doctor_and_the_check_of_a_file_fail_in_time_while_the_disk_hangs`.
