# `capacity` promised memory that VMs did not get

Found by an independent model tester of the operator's tools, at c2a0c93.

## Symptom

`capacity --domain` gave the host's `available_bytes`, and accepted a VM for which the disk had no space. The allowance of paused VMs counted as available.

## Cause

Only `admissible_bytes` was computed by domain, and its disk space followed from the budget, although a domain reserves all that exceeds its quota. Available memory was the capacity less the reported use.

## Fix

Both figures are computed under the quota and under the budget. A VM counts with its minimum, and with its whole allowance once it has left a reclaim unanswered.
The service does not know that a VM is paused before it asks it for memory.

## Cost

`available_bytes` is lower by the unused part of each VM's minimum.

## Test

`kernel/admission_limits.rs`: the tests `available_memory_...`. `budget_model`: `admissible_size_includes_the_disk_space_that_a_quota_requires`.
