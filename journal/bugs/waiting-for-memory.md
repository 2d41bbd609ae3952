# A fault without memory destroyed its VM

## How it showed

Independent model testers of the spill path saw the same end in a dozen different failures: after 20 s without memory, a fault poisoned its page,
and the VM died although every page was intact. A failed spill disk on a full host was enough.

## Cause

`GRANT_TIMEOUT` was deliberate: a guest that stops had seemed better than one that hangs. But a waiting guest can be saved by a repaired disk, a
larger budget or another VM's exit, and a dead one cannot.

## Fix

A fault waits without a timeout. After 5 s the control thread writes the cause to standard error, outside the lock, and later the end of the wait.
That includes waits for a segment's release and for a slow disk, which were reported nowhere. `status` had shown the cause only as `not evicting`,
where any refusal or eviction mode hid it. It now has a field of its own, a metric and an alert.

The timeout had also been the only way out of the queue for a fault whose page was mapped or unregistered meanwhile. The control thread now removes those.

## Cost

A VM that will never get memory hangs until an operator acts. No format or message changed.

## Tests

`vm_beside_a_failed_disk_waits_visibly_and_continues_when_the_budget_grows`. These replace tests that asserted the stop:
`oldest_fault_gets_a_grant_first_and_the_others_wait_without_a_timeout`, `thin_spilling_reserves_no_disk_and_a_failed_write_blocks_that_vm_alone`
and `vm_whose_resident_pages_are_all_pinned_waits_within_the_budget`.
