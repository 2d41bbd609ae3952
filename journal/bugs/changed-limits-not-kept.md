# A removed spill directory or a lowered budget did not take effect

Found by an independent model tester of the operator's tools, at c2a0c93.

## Symptom

After `spill_dir` was removed, the service admitted more guest memory than the budget. A reload accepted a budget below the segments or the loaded bases, and memory never fell to it.

## Cause

Admission added up minimums, and those of VMs that still had a spill file were small. No reload compared a limit with what cannot be spilled.

## Fix

Without `spill_dir`, admission adds up demands. That alone still left 132 MiB on disk in a host where everything fitted, because half of the memory above the minimums was withheld; it is now half of that above the demands.
A reload that lowers the budget or a quota below segments, minimums, bases and unpooled memory fails and names that size.

## Cost

Such a reload used to succeed. The operator now stops or moves VMs, or removes bases, first. A start cannot refuse, since the running VMs need the service.

## Test

`kernel/admission_limits.rs`: `host_that_loses_its_spill_directory_admits_no_more_than_the_budget` and the two tests `reload_fails_if_...`.
