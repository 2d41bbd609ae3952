# The untouched metadata of refused RAM took a share of the budget

Found by the developers, as a cost of [pooling refused hotplugs](plugged-ram-before-its-admission.md). Partly fixed.

## Symptom

A VM plugged in 16 GiB that a budget of 96 MiB refused, and touched none of it. Its neighbor fell from 56 MiB resident to 28.

## Cause

The VM borrows allowance for all the metadata that the RAM could need. It reported that loan twice: as unpooled memory, and as used, for which the service grants a fair share.

## Fix

The reported use omits the loan. The VM then got 7 MiB instead of 30, and its neighbor kept 49. A VM that uses the RAM still asks for more as it spills, and those grants repay the loan.

## What remains

The service charges the loan as far as the process has resident memory outside its regions, and cannot tell metadata from the VMM's own memory. In that run, 22 MiB of code and heap passed for it.
Metadata that is really touched can still exceed the budget. Leaving the backend unpooled avoids both, but costs its full size once it is used.

## Cost

The VM needs the new client.

## Tests

`run/hotplug.rs`: `untouched_metadata_of_refused_ram_gets_no_share_of_the_budget`, which fails without the fix, and `known_issue_metadata_of_refused_ram_makes_another_vm_spill`,
whose VM now has 32 MiB outside its regions.
