# A VM that starts during an outage is not limited

Found by the developers, when they compared the limits of the guarantees with the known issues. Open.

## Symptom

Under `run`, a VM that starts while the service is down or hung uses all of its RAM until it joins the pool. One of 128 MiB exceeds a budget of 96.
It is charged as soon as it connects, and then spills its excess if it is admitted.

## Cause

The service has handed out the budget in advance, and only it can open a spill file. The new VM has neither an allowance nor a disk, and must start within 2 s all the same.

## Attempt

A prototype treated such a start like [a hotplug during an outage](hotplug-during-an-outage.md). The client opened a spill file itself, in a directory that the experiment named, and borrowed its floor.
That kept the test's VM within the budget. But no client can learn what is free without the service, so it can take only its floor, even on an empty host.
A VM of 256 MiB in an unused budget of 1 GiB, one run each:

| | Resident | Writing all RAM | Reading it, two passes |
|---|--:|--:|--:|
| As it is | 257 MiB | 0.5 s | 0.4 s, 0.4 s |
| Prototype | 7 MiB | 2.5 s | 2.6 s, 3.0 s |

That was a sequential load. Every guest that starts before the service would run from its disk until the service appears, which may be never. The floor and the metadata
still exceed the budget, and each tenant's VMM would need write access to the spill directory. So it was dropped. Making the start wait keeps the budget, but lets a dead service keep guests from running.

## Test

`run/service_lifecycle.rs`: `known_issue_vm_that_starts_during_an_outage_exceeds_the_budget`.
