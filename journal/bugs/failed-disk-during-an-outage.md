# A VM that cannot spill waits while the service is down

Found by independent model testers of the spill path. Open.

## Symptom

A VM's allowance and its spill space together cover its size. If the disk fails during an outage, the VM can use only its allowance, and no service can give it more.
It [waits](waiting-for-memory.md), says so on standard error, and keeps every page.

## Attempt

A build let such a VM raise its own allowance by 1 MiB whenever it was blocked, its disk had failed and it had no connection.
A VM of 96 MiB in a budget of 48 MiB then rewrote its RAM with random data:

| | Result | Growth of its anonymous memory |
|---|---|---|
| Waiting | Unfinished after 20 s | 19 MiB |
| Raising the allowance | Finished in 0.7 s | 97 MiB, twice the budget |

All VMs of a host share the spill disk, so all would do that at once, up to `max_overcommit` times the budget. The kernel would then kill some, which is worse than a wait.
A VM cannot learn without the service which part of the budget is free. Compression in the client was not built: it would not help with such data.

## Test

`known_issue_vm_beside_a_failed_disk_waits_while_the_service_is_down`.
