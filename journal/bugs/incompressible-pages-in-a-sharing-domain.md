# Incompressible pages of a sharing domain ended admission

Found by an independent model tester of the request record. It is what remained of [the same bug in isolated VMs](incompressible-idle-pages.md).

## Symptom

VMs of one sharing domain wrote random data and went idle. Their segments filled the budget, later VMs ran from the disk, and small ones were refused far below `max_overcommit`.

## Cause

Segments cannot be spilled. A sharing VM committed every idle batch, because another VM might have the same pages, and it cannot tell a match from a new copy.

## Fix

The service can. It sends `Incompressible` before a batch whose new pages take 7/8 of its size, once the domain's segments exceed a quarter of its guests.
A VM with a spill file then drops that batch if it is an idle one, as an isolated VM does. A batch that matches stored pages is committed as before.

The first version took the mean page size of the segment, which combines concurrent requests. An independent model tester of the fix found that 60 to 78% of the random pages
were then stored. Each request now has its own size: `request_is_judged_by_its_own_pages_in_a_segment_that_it_shares`.

Two other designs were dropped before they were built. Dropping every such batch would never store the first copy of identical encrypted or compressed files.
Reserving the minimums of future VMs would stop compression on hosts of very small VMs, and would still leave hot pages on the disk.

## Cost

One message and one capability. Identical incompressible pages beyond that quarter are not shared. The clients of earlier releases still store them.

[Explicit evictions](explicit-eviction-ended-admission.md) were fixed later.

## Tests

`kernel/incompressible_pages.rs`: `idle_incompressible_pages_leave_room_for_vms_up_to_max_overcommit`, which fails without the fix, and
`idle_incompressible_pages_with_a_match_leave_ram_beyond_the_share_of_their_domain`.
