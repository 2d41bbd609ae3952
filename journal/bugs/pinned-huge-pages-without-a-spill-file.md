# Discards beside pinned huge pages in a VM that cannot spill

Left by [the fix for VMs that can](discards-of-pinned-huge-pages.md). Fixed as far as the service can make room, and otherwise open.

## How it showed

A pin keeps a huge page whole, so a page that is discarded from it and written again exists twice. A VM whose spill file is missing or cannot grow counted at most its size.
With one pin in each huge page, a VM of 64 MiB took 128 MiB, and the service knew nothing of that.

## Fix

The VM reports those pages as used, and raises its demand by them. The service grants them like other memory that is in use, and takes them from other VMs if need be.
No fault waits for that grant.

## What remains

Without a service, or on a host where no VM can give memory back, the excess is beyond the budget until the pins end. It is at most the size of the VM's huge pages.

A build made faults wait instead. A VM of 256 MiB without a spill file ran 256 scattered direct transfers, and discarded and rewrote blocks of 2 MiB, for 32 s without a service:

| | Peak in a budget of 290 MiB | Blocks rewritten | Longest wait for one |
|---|---|---|---|
| No fault waits | 387 MiB, and rising | 184 | 2.2 s |
| Faults wait | 271 MiB | 11 | 30 s, and unfinished |

The transfers presumably never left a huge page without a pin. With the long-term pins of the test, that build's VM had not finished after 40 s either.
A guest that freezes in an outage, with its full allowance, is worse than the excess, so that build was dropped.

## Tests

`service_charges_the_rewritten_part_of_a_pinned_huge_page_in_a_vm_that_cannot_spill`, and
`known_issue_vm_that_cannot_spill_exceeds_its_allowance_beside_pinned_huge_pages` for what remains.
