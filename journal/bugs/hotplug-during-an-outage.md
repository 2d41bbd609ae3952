# RAM that was plugged in during an outage exceeded the budget

## Symptom

An independent model tester of the clients plugged a DIMM of 256 MiB into a guest on a full host while the service was dead or
paused. The guest ran on, but the kernel counted up to 859 MiB in a budget of 720.

## Cause

Only the service could admit a region, and the advice succeeds without it. So the DIMM was unpooled, and nothing limited it.

## Fix

Under `run`, a VM that has started and has pooled RAM now admits new RAM by itself once the service is gone, or has been silent for
500 ms. It reserves spill space for all that its allowance cannot hold, keeping the disk's floor, and then spills as usual. It asks
for the admission when the service answers again, and keeps the region whatever the verdict.

A VM at its minimum lacks the allowance for the metadata of the new pages, so it borrows that. The next grants repay it, and the
client never states it as allowance or returns it, so that the service's figure stays exact. See also [the loan's end](hotplug-loan-outlives-its-ram.md). Reconnecting with a higher claim was rejected, since a
service lowers a claim that it cannot verify.

The client does not do this in the modes `observe` and `off`, or after `restore`. Nor does it for RAM that was refused or released
earlier, as for postcopy: that is charged as unpooled memory, and spilling it would stall the guest. A first version told the two
apart by how much of the range was populated, which preallocation defeats.

## Later finds

An independent model tester of outages found three more ways past the budget.

- Beside a paused service, each backend waited out the silence anew: 32 took 23 s, and 4 took 56 s with release 0.2.0. The silence now counts
  from the unanswered `Admit`, even if that was for an earlier backend.
- A backend that was plugged in within 5 s of a reservation that did not fit stayed unpooled for the whole outage, because the disk still counted as full.
  The client now tries the reservation. A backend whose one attempt fails still waits for the service.
- Nothing limited the RAM until its verdict. [That fix](plugged-ram-before-its-admission.md) replaced the wait for a silence.

## Cost

The loan exceeds the budget by up to 1.4% of the new RAM and 12 MiB. Without a usable spill file, or with the disk at its floor, the RAM is unpooled as before.

## Tests

Those of `tests/run/hotplug.rs` fail without the fixes.
`borrowed_allowance_is_never_reported_or_returned_and_grants_repay_it` checks the loan.
