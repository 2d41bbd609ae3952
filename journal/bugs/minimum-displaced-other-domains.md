# One VM displaced other domains

Found by an independent model tester of isolation, at c2a0c93.

## Symptom

A large `--min-resident` on an untouched VM made other domains spill down to their minimums. A domain with a quota of 10% took all of `max_overcommit`.

## Cause

A reported minimum counted as far as the client held it, and shares were measured above the minimum. So after each grant the client again seemed to have nothing. A quota bounded only RAM.

## Fix

Shares are measured above the minimum that follows from the VM's size and segments, or that admission has confirmed. A raised minimum is confirmed only within an equal share.
The first attempt also confirmed a larger one that fitted beside the others' use, and the test failed, because that use is up to 200 ms old.
An unconfirmed minimum then still took the memory that the host keeps free, and others spilled 1 to 2 MiB; its unused part now takes only headroom.
A domain's guests stay within `max_overcommit` times its quota.

A VM whose faults wait and that cannot spill had relied on the same mistake. It is now funded explicitly, down to the others' minimums, one VM at a time, if its RSS bears out what it reports.

## Cost

A domain whose guests exceed `max_overcommit` times its quota gets no further VM.

## Test

`kernel/admission_limits.rs`: `resident_minimum_above_an_equal_share_makes_no_other_vm_spill` and `domain_gets_no_more_of_max_overcommit_than_of_the_budget`. `budget_model/progress.rs` has the blocked VMs.
