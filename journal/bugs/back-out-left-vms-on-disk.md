# A back-out succeeded although VMs still depended on their spill files

Found by an independent model tester of the operator's tools. Release 0.2.0 has it too.

## Symptom

Four VMs of 160 MiB had touched a quarter of their RAM, in a budget of 400 MiB. `mode off` and every `restore` exited with 0, and the service was stopped.
A VM that then used all of its RAM kept only 65 to 71 MiB resident, and read the rest from disk until it was restarted.

## Cause

`restore` brings back pages, and does not raise an allowance for memory that is untouched. Without a service, no allowance grows.

## Fix

In the mode `off`, the `restore` that leaves no page of the host outside RAM waits up to 5 s for every allowance to cover its VM's demand. Otherwise it fails and names the remedy.
The pages stay in RAM either way. `status --json` has each VM's `demand_bytes`.

Failing each `restore` would end the documented loop at the first VM, also where an operator only wants the pages back. Lifting the limit of a restored VM would break the budget during a restart.

## Cost

On an overcommitted host, the last `restore` of a back-out now exits with 1 after 5 s.

## Test

`operator/back_out.rs`: `back_out_succeeds_only_if_the_vms_can_use_all_their_ram_without_the_service`.
