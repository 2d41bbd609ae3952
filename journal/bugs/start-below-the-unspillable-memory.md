# A service that starts with too low a budget exceeds it

Found by the developers, when they compared the limits of the guarantees with the known issues. Open.

## Symptom

Two VMs with 104 MiB of segments kept 141 MiB committed after a start with a budget of 100. The service admits nothing and adds no segment meanwhile.

## Cause

Segments and the VMs' floors cannot be spilled. A reload to such a limit is refused, but a start cannot be: the memory would stay in use, and the VMs would also lack their service.

## Attempt

In a prototype, the service asked isolated VMs to pay a lasting deficit with their segments. The client decoded the sparsest one in steps, spilled its pages and closed it. One run each, all with a budget of 100 MiB:

| VMs | Committed without it | With it | Spilled |
|---|--:|--:|--:|
| 2 isolated of 160 MiB | 141 MiB | 100 MiB | 103 MiB |
| 12 isolated of 48 MiB | 305 MiB | 115 MiB | 522 MiB, and no segment is left |
| The same in a domain that shares pages | Not run | 299 MiB | 0 |
| The same without `spill_dir` | Not run | 660 MiB | 0 |

It reaches the budget only in the first case. The floors remain, a shared segment needs all of its holders to act, and without a disk the pages have nowhere to go.
The test's VM was also still above its budget after 5 s. A wrong digit in the budget moved the whole compressed pool to the disk, which the check of a reload exists to prevent,
and unpooled memory would cause the same kind of deficit. So it was dropped.

[Records on disk](../disk-tier.md) have since closed the first case, also in a domain that shares pages. Segments that several VMs hold remain.

## Test

`kernel/uncharged_memory.rs`: `known_issue_start_with_a_budget_below_the_segments_exceeds_it`.
