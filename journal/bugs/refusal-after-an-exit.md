# The replacement of an exited VM was refused

Seen by an independent model tester of release 0.2, and reproduced by the model that fixed it.

## Symptom

A VM that fitted was refused for up to 200 ms after another had exited. It repeated every time if the old VM was disconnected, as one is that hangs through a restart of the service.
A connected VM's replacement was admitted in 48 of 48 attempts, with and without sharing and spilling.

## Cause

No event says when a disconnected client exits, so the service polls its ledger record. An admission was judged between two polls. The segments of an exited VM can also
outlast it by a compaction round.

## Fix

While a client is disconnected, and for 500 ms after an exit, a request that does not fit is judged again after every event for up to 500 ms.

A stale measurement of the disk was suspected too, since a client's first report adds the present reservations to the last free space. Ten replacements on full ext4 and XFS disks
were all admitted: a new VM's request for its spill file measures the disk again before its admission. [A measurement during a reservation](disk-space-reserved-twice.md) did refuse VMs.

One run of 1,000 VMs had also refused the 239th for lack of budget. That never recurred. Clients on saturated cores then counted as unreclaimable after 500 ms, and now do after 2.5 s.

## Cost

Such a refusal takes up to 500 ms.

## Test

`kernel/replaced_vms.rs`: `replacement_of_a_disconnected_vm_is_admitted_directly_after_its_exit`, which fails without the fix.
