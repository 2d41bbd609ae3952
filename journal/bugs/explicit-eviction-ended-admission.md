# Explicit evictions of incompressible pages ended admission

Found by an independent model reviewer of [the fix for idle pages](incompressible-pages-in-a-sharing-domain.md).

## Symptom

VMs of 16 MiB wrote random data, and the operator evicted each. The host refused further ones far below `max_overcommit`.

## Cause

An explicit eviction stored every batch. Segments cannot be spilled, so they took the memory that later VMs needed for their minimums.

## Fix

The service estimates those minimums from the guest memory that `max_overcommit` still admits, at the mean size of the present VMs. Once the room for segments is smaller,
`Incompressible` carries a flag, and a client with a spill file drops the batch in any eviction. It goes on with the other pages, and `evict` fails with the reason.
For guests of 2 GiB that reserves under 4% of the budget. The tester's script now admits 12 of 12 VMs.

The first version had no exemption. With guests of 8 MiB the estimate exceeds the whole budget, so an eviction on an empty host stored nothing, and an existing test failed.
Segments may now always take a tenth of the capacity.

## Cost

Such an eviction is incomplete. Without `max_overcommit` the host promises no number of VMs, and reserves nothing. The clients of earlier releases still store these pages.

## Test

`kernel/incompressible_pages.rs`: `explicit_evictions_of_sharing_vms_leave_room_for_vms_up_to_max_overcommit`, and the same for isolated VMs.
