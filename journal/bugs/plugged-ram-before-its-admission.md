# Plugged RAM was unlimited until its admission

Found by an independent model tester of outages. It is what remained of [hotplugs during an outage](hotplug-during-an-outage.md).

## Symptom

QEMU added 512 MiB with `prealloc=on` on a full host. The kernel counted 1,293 MiB in a budget of 816 for up to 5 s, whether the service was paused or running.

## Cause

The advice returned after 40 ms, but the RAM joined the pool only with the verdict, or after 500 ms of silence. A running service takes seconds if it must reclaim first.
Each backend also waited until the previous one's excess was spilled. RAM that the service refused stayed unlimited for good.

## Fix

A running guest uses its new RAM whatever the verdict, so the client waits only 20 ms for one. It then covers the RAM with spill space and pools it. The advice waits for that,
but returns as soon as the registration depends on the service.

The earlier objection was that this keeps every backend that the service refuses. But unpooled, that backend takes its full size from the other VMs. So a refused one now stays pooled
too. The client asks again every 10 s. Meanwhile the service counts the size toward `max_overcommit` and the disk, within the domain's share of them.

| Service, backends | Peak before | Peak now |
|---|--:|--:|
| Paused, 1 x 512 MiB | 1,292 MiB | 790 MiB |
| Paused, 4 x 128 | 1,293 | 787 |
| Paused, 32 x 16 | 1,281 | 791 |
| Paused release 0.2.0, 4 x 128 | 1,293 | 789 |
| Running, 1 x 512 | 1,293 | 785 |
| Running, 4 x 128 | 1,195 | 782 |

Each figure is one run of QEMU 7.2 in a budget of 816 MiB.

Two related suspicions need no change of their own. RAM that is unplugged and plugged in again can pass for admitted memory that returns, but it is pooled and counted in either case.
A hotplug during an outage cannot pass a quota's RAM, since the VM keeps its allowance. It can pass the quota's share of `max_overcommit`, as any hotplug can.

## The loan

A backend of 32 GiB in a budget of 96 MiB showed that guest pages took the part of the loan that is meant for future spill slots: the VM reached 239 MiB. Those slots now count as
allocated, as far as the loan covers them. What exceeds the allowance is then real metadata, which grows as the RAM is used.

The VM also reported all of the metadata as used, which [displaced its neighbors](untouched-metadata-took-a-share.md).

## Cost

- No change of the protocol. A VM needs the new client.
- The advice waits for the reservation, and for up to 2 s on a spill disk that hangs. Preallocation runs at the speed of spilling or of the grants.
- A refused backend takes its size on the spill disk even if it stays untouched. The VM borrows allowance for its metadata, up to 1.4% of its size and 12 MiB.
- RAM that no spill space can cover still needs the service, and is unpooled until its admission. So is RAM that is plugged in while an older unpooled range waits for a paused service.

## Tests

`run/hotplug.rs`: `plugged_ram_is_limited_from_its_advice_beside_a_paused_service`, `guest_pages_do_not_occupy_the_loan_for_metadata` and
`plugged_ram_beyond_max_overcommit_is_limited_and_counts_toward_it`.
