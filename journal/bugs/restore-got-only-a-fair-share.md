# A restore got only a fair share of a full host

Found by an independent model tester of the service.

## Symptom

Two VMs of about 60 MiB shared a budget of 96. `restore` left pages of one on the disk and failed, however often it was repeated, although the other could spill.

## Cause

A restored VM reports its size as its minimum, and [a reported minimum displaces others only up to an equal share](minimum-displaced-other-domains.md). The service did not remember
that the operator had asked. The client also waited for all of a region's memory within one timeout of 3 s, however fast the grants came.

## Fix

The command records the VM's admitted demand, up to which its minimum may displace others until the next command. A client cannot set that itself.
It ends earlier [if the restore fails](failed-restore-displaces-neighbors.md). The client keeps waiting for [as long as its allowance grows](restore-failed-beside-a-slow-neighbor.md). A restart of the service forgets the record, but the VM keeps what it holds.

## Cost

A `restore` of a large VM can push the other VMs down to their minimums, as that of a small one always could. Only new clients wait longer.

## A VM that barely fits

In a budget of 64 MiB, which leaves an allowance of 52, 6 of 25 restores of 48 MiB failed. Those pages and the client's overhead take all of that allowance,
and a restore needs room for a segment beside its pages. With 0.8 MiB less, 174 of 174 restores succeeded, and with 2.4 MiB less 204 of 204. So that is no bug.

## Test

`kernel/restored_vms.rs`: `restore_makes_another_vm_spill_below_its_fair_share`.
