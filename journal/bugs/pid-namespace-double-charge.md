# After a change of pid namespace, every VM was charged twice

Found by an independent model tester of the service, at c2a0c93.

## Symptom

A service that moved from a container to the host refused VMs for as long as the earlier ones ran.

## Cause

Their records had pid 0, so the service also charged an estimate for each process, and only a client without a record ended its estimate.

## Fix

A known client that reconnects with another pid ends that pid's estimate.

## Cost

None. A paused VM is charged twice until it resumes.

## Test

`operator/recovery.rs`: `vm_is_charged_once_after_the_service_has_left_its_pid_namespace`. It fails at c2a0c93.
