# A back-out missed a VM that had spilled again

Found by an independent model tester of [the check that ends a back-out](back-out-left-vms-on-disk.md).

## Symptom

With a budget of 200 MiB and VMs of 128, 96 and 16 MiB, the first guest grew after its own `restore` and spilled 51 MiB. Every `restore` still exited with 0, in 3 of 3 runs.

## Cause

`check_back_out` took any page outside RAM for a sign that more restores follow.

## Fix

Only the pages of a VM that has not been restored are such a sign. Once there are none, the command repeats the restore of each VM that has pages outside RAM, and fails if any stay there.

Failing without that repetition was rejected. A VM whose restore has failed looks the same, so after the operator has made room, the repeated loop would end at its first VM and never reach that one.

A test across a restart then showed that a restored VM could reconnect with pages outside RAM while the command waited for it. So each poll repeats that check, and a VM counts as unknown until its first report.

## Cost

In the mode `off`, that `restore` also waits for the other restored VMs that have pages outside RAM, each for up to `--timeout` if it is paused.

## Test

`operator/back_out.rs`: `back_out_fails_if_a_vm_has_spilled_since_its_restore`, `back_out_succeeds_when_it_is_repeated_after_a_failed_restore`
and `back_out_does_not_succeed_if_a_restored_vm_reconnects_with_pages_outside_ram`.
