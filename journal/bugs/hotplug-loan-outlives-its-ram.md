# The loan of a hotplug outlived its RAM and the outage

## Symptom

An independent model tester of outages plugged in and unplugged 16 GiB while the service was dead. After the service's return the kernel
kept counting 367 MiB in a budget of 288, while `status` showed 280. The [fix for hotplugs during an outage](hotplug-during-an-outage.md) caused it.

## Cause

Only grants repaid the loan, and the service grants no more than a fair share. After an unplug, the loan for metadata became room for
guest pages. The service never learned of a loan for RAM that it refused to admit.

## Fix

The client keeps only the part of a loan that its floor needs, and spills what no longer fits. Its spill file is sized for the allowance
without the loan, so that it does not shrink in between. Once the late admission has its verdict, the client reports the rest of the loan as unpooled
memory. The service charges and shows that, and reclaims from other VMs for it.

## Cost

No change of the protocol. A VM spills after such an unplug.

## Tests

`an_unplug_ends_the_loan_for_its_ram` and `a_loan_that_no_grant_repays_is_charged` in `tests/run/hotplug.rs` time out without the fix.
