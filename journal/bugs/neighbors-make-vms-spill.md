# A VM's use of memory slows the faults of other domains

Found by a model that compared the documents at c2a0c93: they promised that no client can affect another VM's faults, and also said that a large minimum makes others spill. It is open.

## Symptom

Two VMs of 64 MiB in different domains share a budget of 96 MiB. The first fits in RAM alone. Once the second has filled its memory, the first reads pages from disk.

## Cause

This is how an overcommitted host divides a shortage. Keeping the first VM's pages would make the second spill instead, so one of them affects the other whatever the order.
Only limits whose sum fits the budget avoid it, and quotas are those limits.

## What was done

A client once displaced others without bound, and [now only down to an equal share](minimum-displaced-other-domains.md). The promise had then been reworded from "affect" to "block", which hid the exception.
It has its first wording again.

## Test

`kernel/faulty_neighbors.rs`: `known_issue_vm_that_uses_its_memory_makes_the_faults_of_another_domain_read_from_disk`.
