# A full standard error blocked a VM

## Symptom

An independent model tester of `coldpool run` found that a VM did not start while the service was down and its standard error
was a full pipe.

## Cause

The warning was written under the library's lock. The client also writes under the pager's.

## Fix

All three libraries print through one function, which polls the descriptor and drops the line if it is not writable. That
also avoids `SIGPIPE`.

## Cost

Such lines are lost. The poll does not help with [a log file whose disk hangs](log-file-blocked-the-control-thread.md).

## Tests

`a_vm_with_a_full_standard_error_starts_without_the_service_and_joins_later` in `tests/run/deadlocks.rs` hangs on c2a0c93.
