# Running VMs never got a new spill floor or directory

Found by an independent model tester of the operator's tools, at c2a0c93.

## Symptom

After a reload, `capacity` promised VMs that `run` refused. After a restart during a stall of the disk, VMs had a floor of 0 for good and filled the disk.

## Cause

A client learned the policy only in the handshake and with a file that it requested. A floor that was not known yet was sent as 0.

## Fix

Each client gets a file with the policy when the settings change and after it reconnects, four at a time. An unknown floor is sent as the largest one.

## Cost

One short-lived file per VM and restart. A client of 0.2.0 takes the new floor, but keeps its file.

## Test

`kernel/spill_settings.rs`: `running_vm_gets_a_new_floor_and_a_new_directory`, `floor_holds_after_a_start_with_a_hung_disk`. Each fails at c2a0c93.
