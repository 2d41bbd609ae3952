# A deleted user or a busy port kept the service from restarting

Found by an independent model tester of the operator's tools, at c2a0c93.

## Symptom

With an unchanged file, every start failed once an account in `users` had been deleted, or another program had taken the metrics port.

## Cause

A start treated the state of the host like an invalid file.

## Fix

If VMs are running, a start logs these errors, leaves the account out, and retries the port. Without VMs, and in a reload or `--check`, they still fail.

## Cost

None, now that [the lookup is repeated](failed-account-lookup-at-start.md).

## Test

`operator/service_faults.rs`: `service_with_vms_starts_despite_a_deleted_user_and_a_busy_port`. It fails at c2a0c93.
