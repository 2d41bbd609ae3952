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

## Attempt

In a prototype, the client reported only the metadata that it can count: 2 bytes for each page of its regions, and 54 for each spill slot. That was 8 MiB for the untouched backend,
and the neighbor kept all 56 MiB in one run. But the neighbor in the known issue's test still fell below 48 MiB. And after one write to each 2 MiB of the backend, the process had grown by 68 MiB
of page states and page tables while that figure stayed at 8. The service then showed a budget that was kept, where the measurement shows 101 MiB of 96. So it was dropped.

## Cost

The VM needs the new client.

## Tests

`run/hotplug.rs`: `untouched_metadata_of_refused_ram_gets_no_share_of_the_budget`, which fails without the fix, and `known_issue_metadata_of_refused_ram_makes_another_vm_spill`,
whose VM now has 32 MiB outside its regions.
